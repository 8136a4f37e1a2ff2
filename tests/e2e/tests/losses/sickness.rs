//! Machines whose network is bad, though their agents are alive.

use std::time::Duration;

use coordination::{Member, RoleKind, State};
use e2e::{assert_whole, eventually};
use nix::sys::signal::Signal;
use results::Phase;
use verdict::Verdict;

use crate::rack::Rack;
use crate::run::{Run, Subject};

const BLOCKED_PORT: &str = "udp dport 7400";
const PACKET_LOSS: &str = "meta l4proto udp numgen random mod 100 < 15";

#[tokio::test]
async fn as_root_a_run_keeps_off_sick_machines_and_moves_off_one_that_turns_sick() {
    let mut rack = Rack::up(1).await;
    all_are_healthy(&rack).await;
    // The first two by name, which a run is given first.
    rack.machine("m1").drop_packets(BLOCKED_PORT);
    rack.machine("m10").drop_packets(PACKET_LOSS);
    let mut run = Run::of_plan(rack, Subject::Correct, "40s", &["--var=tester_machines=5"]).await;

    let machine = run.key_role(RoleKind::Driver).await.machine;
    run.lose_packets(&machine, BLOCKED_PORT).await;
    run.await_replacements(&machine).await;
    assert_eq!(run.phase().await, Phase::Loading, "the load ended before the roles had moved");
    let members = Member::all(&run.rack.store).await.unwrap();
    let mut sick: Vec<_> = members.iter().filter(|member| member.state() != State::Healthy).collect();
    assert!(sick.iter().all(|member| member.reasons()[0].0 == "network"), "{sick:#?}");
    sick.retain(|member| member.machine.name != machine);
    assert_eq!(sick.iter().map(|member| member.machine.name.as_str()).collect::<Vec<_>>(), ["m1", "m10"]);
    ["m1", "m10", machine.as_str()].iter().for_each(|name| run.rack.machine(name).stop_dropping_packets());

    let result = run.assert_expected_verdict().await;
    let told = |what: &str| result.events.iter().any(|event| event.what.contains(what));
    assert!(told(&format!("machine {machine} is sick (network: ")), "{:#?}", result.events);
    all_are_healthy(&run.rack).await;
}

async fn all_are_healthy(rack: &Rack) {
    let is_healthy = |member: &Member| member.state() == State::Healthy;
    eventually("all are healthy", async || Member::all(&rack.store).await.unwrap().iter().all(is_healthy))
        .await;
}

/// The agent's roles lose their leases and keep running. The reference stops answering, and the driver can't learn of
/// its successor. Each stall is a single loss, and not every one shows the bug.
#[tokio::test]
async fn as_root_a_stalled_agent_with_the_reference_and_a_driver_costs_no_verdict() {
    let more = ["--var=tester_machines=3", "--var=faults=clock-jump"];
    let mut run = Run::of_plan(Rack::up(1).await, Subject::Correct, "35s", &more).await;
    for _ in 0..2 {
        let machine = run.key_role(RoleKind::Clock).await.machine;
        run.rack.machine(&machine).signal(Signal::SIGSTOP);
        tokio::time::sleep(Duration::from_secs(7)).await;
        run.rack.machine(&machine).signal(Signal::SIGCONT);
        tokio::time::sleep(Duration::from_secs(8)).await;
    }
    let result = run.result().await;
    let reasons = result.run_verdict.reasons();
    assert!(reasons.iter().all(|reason| !reason.why.contains("last exchange of clocks")), "{reasons:#?}");
    // On a slow machine the two failovers leave too much of the load unsent for a pass.
    assert!(reasons.iter().all(|reason| reason.verdict == Verdict::Invalid), "{reasons:#?}");
    assert_whole(&result);
}
