//! A fault that did nothing makes the run invalid, and the result names it.
//!
//! The store is correct and the history legal in each of these, so only a probe prevents a pass.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use e2e::{NODES, Outcome, Run, Setup, output, program, require_root};
use results::journal::Attempt;
use verdict::Verdict;

/// One fault, late enough for the sabotage to be in place, and long enough to be probed several times.
fn plan_of(fault: &str) -> String {
    let steps = format!("[{{ at = '0s', until = '3s', fault.{fault} }}]");
    format!("workload.duration = '6s'\nfaults.scripts = [{{ name = 'it', start = '2s', steps = {steps} }}]")
}

/// Only a real file system can be made to write through from outside.
const ON_EXT4: &str = "store.persistence = 'ext4'\n";
const PARTITION: &str = "partition = [{ from = 'n1', to = 'rest' }]";

#[track_caller]
fn assert_unconfirmed(outcome: &Outcome, kind: &str, evidence: &str) {
    outcome.assert_because(Verdict::Invalid, &[kind, "not confirmed", evidence]);
    assert!(outcome.result.faults.iter().any(|fault| fault.kind.to_string() == kind && !fault.confirmed));
    let retries =
        outcome.result.earlier_attempts().filter(|attempt| !attempt.why.ends_with(Attempt::STARVED));
    assert_eq!(retries.count(), 3);
    assert!(outcome.result.earlier_attempts().count() <= 3 + 12, "too many attempts were called starved");
}

#[test]
fn as_root_firewall_rules_that_are_removed_as_they_appear() {
    let run = Setup::new(&plan_of(PARTITION)).in_own_network().under_load();
    let hub = hub(&run);
    let outcome = run.finish_while(Duration::ZERO, |_| {
        // It fails whenever there are no rules.
        enter(&hub).args(["nft", "flush", "table", "bridge", "faultline"]).output().unwrap();
    });
    assert_unconfirmed(&outcome, "partition", "");
}

#[test]
fn a_hold_and_half_open_connections_with_a_second_path_round_them() {
    let step = |fault| format!("{{ at = '0s', until = '200ms', fault.{fault} }}");
    let steps = ["link-hold = { from = 'n1', to = 'rest' }", "half-open = 'n2'"].map(step).join(", ");
    let command = r#"store.command = ["sh", "-c", """
        until [ {{ node.number }} != 1 ] || grep -q secret /proc/net/dev; do sleep 0.05; done
        exec faultline-refstore --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --data=/data"""]"#;
    let script = format!("faults.scripts = [{{ name = 'it', steps = [{steps}] }}]");
    let run = Setup::new(&format!("{command}\nworkload.duration = '2s'\n{script}")).start();
    run.wait_for("the node's shell", || run.process("n1").children().pop());
    run.process("n1").in_network("ip link add secret type veth");
    let outcome = run.finish();
    for kind in ["link-hold", "half-open"] {
        outcome.assert_because(Verdict::Invalid, &[kind, "not confirmed", "second path"]);
    }
}

/// n1 and n2 start only once the path is whole. A probe that found it half made would give other evidence.
#[test]
fn a_second_path_round_a_partition() {
    let command = r#"store.command = ["sh", "-c", """
        until [ {{ node.number }} = 3 ] || grep -q secret /proc/net/route; do sleep 0.05; done
        exec faultline-refstore --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --data=/data"""]"#;
    let run = Setup::new(&format!("{command}\n{}", plan_of(PARTITION))).start();
    let [one, two] = ["n1", "n2"].map(|node| {
        run.wait_for("the node's shell", || run.process(node).children().pop());
        run.process(node)
    });
    one.in_network(&format!("ip link add secret type veth peer secret netns {}", two.pid));
    one.in_network("ip link set secret up; ip route add 198.18.0.2 dev secret");
    two.in_network("ip link set secret up; ip route add 198.18.0.1 dev secret");
    let outcome = run.finish();
    assert_unconfirmed(&outcome, "partition", "crossed the cut");
    assert!(outcome.result.earlier_attempts().all(|attempt| attempt.why.contains("crossed the cut")));
}

#[test]
fn a_store_that_survives_its_kill() {
    assert_unconfirmed(&with_stores_out_of_reach("kill = 'n1'"), "kill", "port 6379");
}

#[test]
fn a_store_that_runs_on_through_its_pause() {
    assert_unconfirmed(&with_stores_out_of_reach("pause = 'n1'"), "pause", "port 6379");
}

#[test]
fn a_store_that_never_had_the_clock_shim() {
    let outcome = with_stores_out_of_reach("clock-jump = { nodes = 'n1', by = '+10s' }");
    assert_unconfirmed(&outcome, "clock-jump", "port 6379");
}

#[test]
fn a_store_whose_clock_rate_was_never_changed() {
    let outcome = with_stores_out_of_reach("clock-rate = { nodes = 'n1', percent = 10 }");
    assert_unconfirmed(&outcome, "clock-rate", "port 6379");
}

#[test]
fn as_root_a_firewall_that_drops_connection_resets() {
    require_root();
    let run =
        Setup::new(&plan_of("connection-reset = { nodes = 'n1', of = 'peers', every = '200ms' }")).start();
    let rule = "table inet t { chain c { type filter hook output priority 0; tcp flags rst drop; }; }";
    run.store("n1").in_network(&format!("nft '{rule}'"));
    assert_unconfirmed(&run.finish(), "connection-reset", "got no reset");
}

#[test]
fn a_process_that_escaped_the_clock_shim() {
    let run = Setup::new(&plan_of("clock-jump = { nodes = 'n1', by = '+10s' }")).start();
    run.store("n1");
    let _escapee = run.process("n1").intrude("--pid", "exec sleep 1000");
    run.await_progress("this run can no longer pass: clock-jump of n1");
    assert_unconfirmed(&run.finish(), "clock-jump", "escaped the clock shim");
}

/// A power loss mounts the disk anew, so each of the five starts of n1 waits until its disk has been sabotaged again.
#[test]
fn as_root_a_disk_that_keeps_its_unsynced_writes() {
    require_root();
    let command = r#"store.command = ["sh", "-c", """
        until [ {{ node.number }} != 1 ] || grep -q ' /data ext4 rw,sync' /proc/mounts; do sleep 0.05; done
        exec faultline-refstore "$@"
    """, "sh", "--node={{ node.number }}", "--peers={{ nodes | each('{address}') | join(',') }}", "--data=/data"]
    "#;
    let plan = [ON_EXT4, command, "faults.quiet = '2s'\n", &plan_of("power-loss = 'n1'")].concat();
    let run = Setup::new(&plan).start();
    let mut sabotaged = None;
    for _ in 0..5 {
        let store = run
            .wait_for("a new store", || Some(run.store("n1")).filter(|store| Some(store.pid) != sabotaged));
        output(&mut store.enter("--mount", "mount -o remount,sync /data"));
        sabotaged = Some(store.pid);
    }
    assert_unconfirmed(&run.finish(), "power-loss", "");
}

/// The fault is planned to end with the load, so its retry keeps the load going.
#[test]
fn as_root_a_power_loss_that_misfires_once_is_retried_and_every_output_shows_both_attempts() {
    require_root();
    let run = Setup::new(&[ON_EXT4, &plan_of("power-loss = 'n1'").replace("6s", "5s")].concat()).start();
    output(&mut run.store("n1").enter("--mount", "mount -o remount,sync /data"));
    let outcome = run.finish();
    outcome.assert_pass();
    let [fault] = outcome.result.faults.as_slice() else { panic!("{:#?}", outcome.result.faults) };
    assert!(fault.confirmed && fault.earlier_attempts[0].evidence.contains("NOT injected"), "{fault:#?}");
    let files = ["junit.xml", "summary.md", "report.html", "metrics.prom"];
    let [junit, markdown, report, metrics] =
        files.map(|file| fs::read_to_string(outcome.folder().join(file)).unwrap());
    for text in [junit, markdown, report] {
        assert!(text.contains("retried") && text.contains("was not confirmed"), "{text}");
    }
    let retries = metrics.lines().find(|line| line.starts_with("faultline_fault_retries")).unwrap();
    assert!(!retries.ends_with(" 0"), "{retries}");
}

/// The decoy reads the clock.
fn with_stores_out_of_reach(fault: &str) -> Outcome {
    with_stores_served_from_outside("while date; do sleep 0.1; done >/dev/null", &plan_of(fault))
}

/// Each node runs the shell command `decoy`, and the real store serves at its address from outside.
pub fn with_stores_served_from_outside(decoy: &str, plan: &str) -> Outcome {
    let run = Setup::new(&format!("store.command = ['sh', '-c', '{decoy}']\n{plan}")).start();
    let disks = tempfile::tempdir().unwrap();
    let _stores = NODES.map(|node| {
        let (store, disk) = (program("faultline-refstore"), disks.path().join(node));
        let peers = "198.18.0.1,198.18.0.2,198.18.0.3";
        run.wait_for("the decoy", || run.process(node).children().pop());
        run.process(node)
            .intrude("--net", &format!("exec {store:?} --node={node} --peers={peers} --data={disk:?}"))
    });
    run.finish()
}

/// The network namespace of the run's bridge, which only the agent's descriptors lead to.
pub fn hub(run: &Run) -> PathBuf {
    let descriptors = fs::read_dir(run.agent().path("fd")).unwrap().map(|entry| entry.unwrap().path());
    let is_network =
        |path: &PathBuf| fs::read_link(path).is_ok_and(|to| to.to_string_lossy().starts_with("net:"));
    let has_bridge =
        |path: &PathBuf| !output(enter(path).args(["ip", "link", "show", "type", "bridge"])).is_empty();
    descriptors.filter(is_network).find(has_bridge).unwrap()
}

pub fn enter(network: &Path) -> Command {
    let mut nsenter = Command::new("nsenter");
    nsenter.arg(format!("--net={}", network.display()));
    nsenter
}
