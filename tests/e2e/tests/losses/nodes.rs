//! The machines of the store's own nodes are lost under load, and come back.

use std::fs;
use std::time::Duration;

use agent::CommittedExits;
use coordination::{Machine, MachineName, RoleKind};
use e2e::{eventually, shell};
use history::NodeId;
use results::Phase;
use tokio::time::sleep;
use verdict::{RunResult, Verdict};

use crate::machine::Loss::{self, Cut, Freeze, Kill, Wipe};
use crate::rack::Rack;
use crate::run::{Run, Subject};

const WITH_POWER_LOSS: &str = "--var=faults=partition,kill,pause,power-loss";
/// The status is published once a second, and most of the search's faults are over sooner than that.
const LONG_FAULTS: [&str; 2] = ["--var=scheduler=rounds", "--var=hold=5s"];

#[tokio::test]
async fn as_root_a_store_nodes_machine_that_is_lost_is_an_unplanned_fault_that_ends_a_segment() {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, "10s").await;
    run.lose(run.node_machine().await, Loss::Wipe).await;
    let result = run.assert_expected_verdict().await;
    assert_eq!(Vec::from_iter(result.segments.iter().map(|segment| segment.harm.lost.len())), [1]);
    let mut of_n1 = result.unplanned.iter().filter(|incident| incident.nodes == ["n1"]);
    assert!(
        of_n1.any(|incident| incident.what.contains("the node's machine was lost")),
        "{:#?}",
        result.unplanned
    );
    assert_eq!(result.record.issued, result.record.recorded);
}

#[tokio::test]
async fn as_root_a_node_outlives_a_cut_in_which_its_agent_gives_its_lease_up() {
    let mut run = start(&[]).await;
    let machine = strike(&mut run, Cut).await;
    sleep(Duration::from_secs(30)).await;
    run.rack.machine(&machine).recover(Cut);
    let result = run.assert_expected_verdict().await;
    assert_went_on(&result, "the node's machine answers again");
    assert!(!tells(&result, "recreated"), "{:#?}", result.unplanned);
}

#[tokio::test]
async fn as_root_a_node_outlives_a_freeze_though_the_nemesis_is_lost_meanwhile() {
    let mut run = start(&[]).await;
    let machine = strike(&mut run, Freeze).await;
    let nemesis = run.key_role(RoleKind::Nemesis).await.machine;
    run.lose(&nemesis, Kill).await;
    run.await_replacements(&nemesis).await;
    run.rack.machine(&machine).recover(Freeze);
    let result = run.assert_expected_verdict().await;
    assert!(
        tells(&result, "the node's machine was lost") && !tells(&result, "recreated"),
        "{:#?}",
        result.unplanned
    );
}

#[tokio::test]
async fn as_root_nodes_come_back_on_the_directories_that_they_had() {
    restart_every_nodes_agent(&[]).await;
}

#[tokio::test]
async fn as_root_nodes_come_back_on_the_file_systems_that_they_had() {
    restart_every_nodes_agent(&[WITH_POWER_LOSS]).await;
}

/// All at once, so that no node could make up for another's empty or older disk.
async fn restart_every_nodes_agent(variables: &[&str]) {
    let mut run = start(variables).await;
    let machines = run.node_machines().await;
    for machine in &machines {
        run.lose(machine, Kill).await;
    }
    machines.iter().for_each(|machine| run.rack.machine(machine).recover(Kill));
    assert_went_on(&run.assert_expected_verdict().await, "the node was recreated on its old disk");
    let disks = run.rack.machine(&machines[0]).disk.join(format!("disks/red/{}", run.id));
    eventually("its disk goes with the run", async || !disks.exists()).await;
}

#[tokio::test]
async fn as_root_a_node_comes_back_empty_if_the_store_tolerates_that() {
    let mut run = start(&["--var=damaged_disks=1"]).await;
    let machine = strike(&mut run, Wipe).await;
    run.rack.machine(&machine).recover(Wipe);
    assert_went_on(&run.assert_expected_verdict().await, "the node was recreated with an empty disk");
}

#[tokio::test]
async fn as_root_a_disk_from_before_a_reboot_is_not_trusted_and_a_spare_takes_a_fresh_segment() {
    let mut run = start(&[]).await;
    let machine = strike(&mut run, Kill).await;
    let mark = run.rack.machine(&machine).disk.join(format!("disks/red/{}/n1/boot", run.id));
    assert!(mark.exists());
    fs::write(mark, "another boot").unwrap();
    run.rack.machine(&machine).recover(Kill);
    // Now the machine is lost for good, and so is the controller that would have replaced it.
    eventually("the load has ended", async || run.phase().await > Phase::Loading).await;
    run.lose(&machine, Kill).await;
    let controller = run.key_role(RoleKind::Controller).await.machine;
    run.lose(&controller, Kill).await;
    let result = assert_goes_on_without_the_disk(run).await;
    assert!(
        result.events.iter().any(|event| event.what.contains(&format!("took the place of {machine},"))),
        "{:#?}",
        result.events
    );
}

/// As when a volume is put back from a snapshot, or fails and is mounted again, while its machine stays up.
#[tokio::test]
async fn as_root_disks_that_went_back_in_time_with_no_reboot_are_not_held_against_the_store() {
    let mut run = Run::of_plan(Rack::up(1).await, Subject::Correct, "1h", &[WITH_POWER_LOSS]).await;
    let machines = run.node_machines().await;
    let on_each_image = |run: &mut Run, script: &str| {
        for machine in &machines {
            shell(&format!("cd {}/disks/red/*/n?/disk; {script}", run.rack.machine(machine).disk.display()));
        }
    };
    on_each_image(&mut run, "cp --sparse=always image older");
    run.await_healed_fault().await;
    run.progress().await;
    for machine in &machines {
        run.lose(machine, Kill).await;
    }
    on_each_image(&mut run, "mv older image");
    machines.iter().for_each(|machine| run.rack.machine(machine).recover(Kill));

    let result = run.result().await;
    let reasons = format!("{:#?}", result.run_verdict.reasons());
    assert_eq!(result.run_verdict.verdict(), Verdict::Invalid, "{reasons}");
    assert!(reasons.contains("n1 n2 n3 with a lost or damaged disk"), "{reasons}");
}

/// The copy is put back into the same directory, as a snapshot would be. Files may vanish while it is taken.
#[tokio::test]
async fn as_root_a_directory_that_went_back_in_time_is_not_trusted() {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, "15s").await;
    let machine = run.node_machine().await;
    let kept = run.rack.machine(&machine).disk.join(format!("disks/red/{}/n1", run.id));
    shell(&format!("cd {kept:?}; cp -a disk older || test -d older/data"));
    run.progress().await;
    run.lose(&machine, Kill).await;
    shell(&format!("cd {kept:?}; flock disk/vigil true; rm -rf disk/data/*; cp -a older/. disk"));
    run.rack.machine(&machine).recover(Kill);
    assert_goes_on_without_the_disk(run).await;
}

/// The faults are long, so that the loss comes before the last is over, and some remain after it.
async fn start(variables: &[&str]) -> Run {
    Run::of_plan(Rack::up(1).await, Subject::Correct, "25s", &[&LONG_FAULTS, variables].concat()).await
}

/// Loses n1's machine while one of [`LONG_FAULTS`] is in force, and returns once it has left the fleet.
async fn strike(run: &mut Run, loss: Loss) -> MachineName {
    let machine = run.node_machine().await;
    eventually("a fault is in force", async || !run.status().await.faults_in_force.is_empty()).await;
    run.lose(&machine, loss).await;
    let (store, key) = (&run.rack.store, Machine::ALL.key(&machine));
    eventually("it has left the fleet", async || store.get(&key).await.unwrap().is_none()).await;
    machine
}

/// The other nodes make the final reads, and the run passes on a fresh cluster.
async fn assert_goes_on_without_the_disk(mut run: Run) -> RunResult {
    let result = run.assert_expected_verdict().await;
    let harm = &result.segments[0].harm;
    assert!(harm.what.contains("n1 with a lost or damaged disk") && harm.lost.len() == 1, "{harm:?}");
    assert!(!tells(&result, "recreated"), "{:#?}", result.unplanned);
    result
}

fn tells(result: &RunResult, what: &str) -> bool {
    result.unplanned.iter().any(|incident| incident.nodes == ["n1"] && incident.what.contains(what))
}

/// The outage is listed, no fault that it touched is, and faults followed it.
fn assert_went_on(result: &RunResult, ending: &str) {
    let when = |what| {
        let told = result.unplanned.iter().find(|told| told.nodes == ["n1"] && told.what.contains(what));
        told.unwrap_or_else(|| panic!("{what}: {:#?}", result.unplanned)).at.0
    };
    let (lost, back) = (when("the node's machine was lost"), when(ending));
    let windows: Vec<_> = result.faults.iter().map(|fault| fault.window.unwrap()).collect();
    assert!(windows.iter().all(|window| window.until.0 < lost || window.from.0 > back), "{windows:?}");
    assert!(windows.iter().any(|window| window.from.0 > back), "{windows:?}");
}

#[tokio::test]
async fn as_root_a_crash_during_a_failover_of_the_nemesis_outlives_its_machine() {
    let variables = ["--var=damaged_disks=1", "--var=faults=partition"];
    let mut run = Run::of_plan(Rack::up(1).await, Subject::Correct, "25s", &variables).await;
    let (machine, nemesis) = (run.node_machine().await, run.key_role(RoleKind::Nemesis).await.machine);
    run.lose(&nemesis, Freeze).await;
    let init = e2e::Process::with_arguments(&["node", &format!("--run={}", run.id), "--name=n1"]);
    let is_store =
        |it: &e2e::Process| fs::read_to_string(it.path("cmdline")).is_ok_and(|it| it.contains("--peers="));
    let children = init.iter().flat_map(e2e::Process::children);
    let store =
        children.flat_map(|child| child.children().into_iter().chain([child])).find(is_store).unwrap();
    store.signal(nix::sys::signal::Signal::SIGABRT);
    let (keys, exits) =
        (run.rack.store.of_run(&"red".parse().unwrap(), &run.id), CommittedExits::key(NodeId(0)));
    eventually("the agent has committed the exit", async || keys.get(&exits).await.unwrap().is_some()).await;
    run.lose(&machine, Wipe).await;
    run.rack.machine(&machine).recover(Wipe);
    let result = run.result().await;
    let reasons = result.run_verdict.reasons();
    assert!(reasons.iter().any(|reason| reason.why.contains("SIGABRT")), "{reasons:#?}");
}
