//! Histories that were legal only because part of the store was never tested.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use verdict::Verdict::{Invalid, Pass, StoreFailure, Violation};

use crate::faults::{CUT_N5, freeze_drivers};
use crate::plans::{COLD_KEYS, Case, assert_one_of};

fn split_swap(adapter: &str) -> Case {
    Case::adapted("--bug=split-swap", adapter).workload("keys = 2").drawing(&["pause"])
}

#[test]
fn as_root_cas_control() {
    split_swap("honest").expect(&[Violation]);
}

#[test]
fn as_root_a_cas_that_never_succeeds_is_no_pass() {
    split_swap("no-cas").expect(&[Invalid, StoreFailure]);
}

#[test]
fn as_root_ok_from_dead_nodes_is_invalid() {
    let case = Case::adapted("--bug=ack-before-fsync", "mock").workload("mix = { read = 50, write = 50 }");
    Case { tester: "drivers = 1", ..case.drawing(&["kill", "pause", "power-loss"]) }.expect(&[Invalid]);
}

#[test]
fn as_root_ok_from_nodes_that_no_client_can_reach_is_invalid() {
    assert_mock_is_caught("", "client-cut = 'n1'");
}

#[test]
fn as_root_an_adapter_that_routes_still_needs_one_live_node() {
    assert_mock_is_caught(", routes = true", "kill = 'all'");
}

fn assert_mock_is_caught(settings: &str, fault: &str) {
    let adapter = format!("kind = 'program', command = ['python3', '/files/adapter.py', 'mock']{settings}");
    let case = Case::refstore_by("", "--data=/data", &adapter).workload("mix = { read = 50, write = 50 }");
    let outcome = Case { tester: "drivers = 1", seconds: 4, ..case.once(1, 2.0, fault) }.setup().finish();
    outcome.assert_because(Invalid, &["the adapter did not ask"]);
}

#[test]
fn as_root_a_cas_that_succeeds_only_when_it_does_not_swap_is_invalid() {
    let case = Case::toy("never-swaps")
        .workload("keys = 1\nvary = false\nmix = { read = 10, write = 60, cas = 30 }");
    Case { seconds: 4, ..case }.setup().finish().assert_because(Invalid, &["no cas swapped"]);
}

#[test]
fn as_root_toy_control() {
    Case::toy("honest").drawing(&["kill", "partition"]).expect(&[Pass]);
}

#[test]
fn as_root_no_writes_control() {
    let mut case = Case::toy("refuses-writes").drawing(&["partition"]);
    case.store += "\nready.heal = '5s'";
    case.expect(&[StoreFailure, Invalid]);
}

fn replica_forgets_a_key(workload: &'static str) -> Case {
    Case::toy("replica-forgets").workload(workload).once(5, 1.0, "kill = 'n5'")
}

#[test]
fn as_root_replica_control() {
    replica_forgets_a_key("keys = 5").expect(&[Violation]);
}

#[test]
fn as_root_a_cold_key_is_read_at_every_replica() {
    replica_forgets_a_key(COLD_KEYS).expect(&[Violation]);
}

#[test]
fn as_root_a_refused_write_is_read() {
    Case::toy("refuses-but-applies").workload(COLD_KEYS).once(2, 3.0, CUT_N5).expect(&[Violation]);
}

#[test]
fn as_root_shards_that_stay_read_only_are_a_store_failure() {
    let case = Case::toy("read-only-shards").workload("distribution = 'uniform'").drawing(&["kill"]);
    case.setup().simulated().finish().assert_verdict(StoreFailure);
}

#[test]
fn as_root_followers_that_never_serve_are_no_pass() {
    Case::toy("dead-followers").drawing(&["kill", "partition"]).expect(&[StoreFailure, Invalid]);
}

#[test]
fn as_root_one_write_in_100_is_no_pass() {
    Case::toy("stingy").drawing(&["kill", "partition"]).expect(&[StoreFailure, Invalid]);
}

#[test]
fn as_root_a_crash_loop_is_a_store_failure() {
    let abort = "timeout --preserve-status -s ABRT {{ 2 + node.number }}";
    let case = Case::refstore_by(abort, "--data=/data", "kind = 'refstore'").drawing(&["partition"]);
    Case { seconds: 20, ..case }.expect(&[StoreFailure]);
}

#[test]
fn as_root_a_tester_that_crawls_is_invalid() {
    let run =
        Case { seconds: 20, rate: 20_000, ..Case::refstore("").drawing(&["partition"]) }.setup().start();
    run.await_progress("running");
    for _ in 0..20 {
        freeze_drivers(&run, Duration::from_millis(980));
        sleep(Duration::from_millis(20));
    }
    assert_one_of(&run.finish(), &[Invalid]);
}

#[test]
fn as_root_the_verifier_objects_to_a_forged_pass() {
    let run = Case::refstore("").workload(COLD_KEYS).drawing(&["kill", "pause"]).setup().under_load();
    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    assert_one_of(&outcome, &[Invalid]);
    assert!(outcome.verify());

    let path = outcome.folder().join("result.json");
    let mut result: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    result["verdict"] = "pass".into();
    fs::write(&path, result.to_string()).unwrap();
    assert!(!outcome.verify());
}
