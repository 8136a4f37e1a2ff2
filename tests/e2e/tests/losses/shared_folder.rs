//! `/shared` lasts for the run, although the machines that have its copies are lost.

use std::collections::BTreeSet;
use std::process::Command;

use coordination::MachineName;
use e2e::eventually;

use crate::machine::Loss;
use crate::rack::Rack;
use crate::run::Run;

/// Like an incremental backup, it adds one file each time.
const ACTION: &str = "[store.actions]
    add = { inside = true, run = ['mktemp', '/shared/part-XXXXXXXX'], probe = ['test', '-f', '{{ output }}'] }";

#[tokio::test]
async fn as_root_the_shared_folder_outlives_a_restart_of_every_agent() {
    assert_survives(Loss::Kill, 3).await;
}

#[tokio::test]
async fn as_root_a_machine_that_comes_back_empty_gets_the_shared_folder_again() {
    assert_survives(Loss::Wipe, 1).await;
}

async fn assert_survives(loss: Loss, lost: usize) {
    let variables = ["--var=faults=action,kill", "--var=scheduler=rounds", "--var=damaged_disks=1"];
    let mut run = Run::of_longer_plan(Rack::up(1).await, ACTION, "10m", &variables).await;
    let machines = run.node_machines().await;
    let before = await_part_beyond(&BTreeSet::new(), &mut run, &machines).await;
    for machine in &machines[..lost] {
        run.lose(machine, loss).await;
    }
    let made = BTreeSet::from_iter(machines.iter().flat_map(|machine| parts(&mut run, machine)));
    machines[..lost].iter().for_each(|machine| run.rack.machine(machine).recover(loss));
    let after = await_part_beyond(&made, &mut run, &machines).await;
    assert!(after.is_superset(&before), "of {before:?} there are {after:?}");
}

fn parts(run: &mut Run, machine: &MachineName) -> BTreeSet<String> {
    let mut find = Command::new("find");
    find.arg(&run.rack.machine(machine).disk).args(["-path", "*/shared/current/part-*", "-printf", "%f\\n"]);
    String::from_utf8(find.output().unwrap().stdout).unwrap().lines().map(Into::into).collect()
}

/// The parts that all the `machines` have, once one of those is not among the `old`.
async fn await_part_beyond(
    old: &BTreeSet<String>,
    run: &mut Run,
    machines: &[MachineName],
) -> BTreeSet<String> {
    let mut common = BTreeSet::new();
    eventually("every machine has a new part", async || {
        common = machines.iter().map(|machine| parts(run, machine)).reduce(|all, one| &all & &one).unwrap();
        !common.is_subset(old)
    })
    .await;
    common
}
