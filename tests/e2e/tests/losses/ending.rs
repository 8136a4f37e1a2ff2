//! Machines are lost after the load, while the verdict is reached and archived.

use coordination::{MachineName, RoleKind};
use e2e::eventually;
use nix::sys::signal::Signal;
use results::Phase;
use verdict::Verdict;

use crate::machine::Loss;
use crate::rack::Rack;
use crate::run::{Run, Subject};

/// When the machines are lost.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Moment {
    FinalReads,
    /// The controller has the checker's results, but neither its evidence nor the record.
    Concluded,
    /// The controller has a result, and has not archived it.
    Saving,
}

#[tokio::test]
async fn as_root_the_controller_a_checker_and_a_recorder_are_wiped_during_the_final_reads() {
    let kinds = [RoleKind::Controller, RoleKind::Checker, RoleKind::Recorder];
    struck(Subject::Forgetful, Moment::FinalReads, &kinds).await.assert_expected_verdict().await;
}

#[tokio::test]
async fn as_root_a_checker_and_a_recorder_are_wiped_once_the_checker_has_concluded() {
    let kinds = [RoleKind::Checker, RoleKind::Recorder];
    let mut run = struck(Subject::Forgetful, Moment::Concluded, &kinds).await;
    let result = run.assert_expected_verdict().await;
    let is_controller = |told: &verdict::Event| told.what.starts_with("controller");
    assert!(!result.events.iter().any(is_controller), "it cost a controller too: {:#?}", result.events);
}

#[tokio::test]
async fn as_root_the_controller_is_wiped_once_the_checker_has_concluded() {
    struck(Subject::Correct, Moment::Concluded, &[RoleKind::Controller])
        .await
        .assert_expected_verdict()
        .await;
}

#[tokio::test]
async fn as_root_the_controller_a_checker_and_a_recorder_are_wiped_during_the_filing() {
    let kinds = [RoleKind::Controller, RoleKind::Checker, RoleKind::Recorder];
    struck(Subject::Correct, Moment::Saving, &kinds).await.assert_expected_verdict().await;
}

/// The checker has seen it all and found it legal, but nobody could ever confirm that.
#[tokio::test]
async fn as_root_a_record_that_is_lost_once_the_checker_has_concluded_is_no_pass() {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, "8s").await;
    let machines = run.roles(RoleKind::Recorder).await.into_iter().map(|role| role.machine).collect();
    strike(&mut run, Moment::Concluded, machines).await;
    assert_eq!(run.result().await.run_verdict.verdict(), Verdict::Incomplete);
    run.assert_checks_again_as(Verdict::Incomplete);
}

async fn struck(subject: Subject, moment: Moment, kinds: &[RoleKind]) -> Run {
    let mut run = Run::under_load(Rack::up(1).await, subject, "8s").await;
    let mut machines = Vec::new();
    for &kind in kinds {
        machines.push(run.key_role(kind).await.machine);
    }
    strike(&mut run, moment, machines).await;
    run
}

/// The last steps take milliseconds. They are lengthened by stopping the agent of a store node, which the
/// controller waits some seconds for: before the verdict for its resource usage, and after it for its logs.
///
/// The final reads don't end until that agent has reported the node's exits to the nemesis. So for a later moment it is
/// stopped once they have ended, and is cut off from the controller beforehand, so that the stop can't come too late.
async fn strike(run: &mut Run, moment: Moment, machines: Vec<MachineName>) {
    let (slow, controller) = (run.node_machine().await, run.key_role(RoleKind::Controller).await);
    let analysis =
        run.folder_on(&controller.machine).join(format!("work/{}/findings-0.json", controller.name));
    assert_ne!(run.key_role(RoleKind::Nemesis).await.machine, controller.machine);
    run.reach(Phase::Healing).await;
    run.rack
        .machine(&slow)
        .drop_packets(&format!("ip saddr {} tcp dport 7400", controller.address.socket.ip()));
    run.reach(if moment == Moment::FinalReads { Phase::Reading } else { Phase::Checking }).await;
    run.rack.machine(&slow).signal(Signal::SIGSTOP);
    match moment {
        Moment::FinalReads => {}
        Moment::Concluded => eventually("the checker concludes", async || analysis.exists()).await,
        Moment::Saving => run.reach(Phase::Saving).await,
    }
    // A wipe can take seconds, in which the controller would fetch what it needs from the machines still to come.
    for loss in [Loss::Freeze, Loss::Wipe] {
        for machine in &machines {
            run.lose(machine, loss).await;
        }
    }
    assert!(run.phase().await < Phase::Done, "the blow came too late");
    run.rack.machine(&slow).stop_dropping_packets();
    run.rack.machine(&slow).signal(Signal::SIGCONT);
}
