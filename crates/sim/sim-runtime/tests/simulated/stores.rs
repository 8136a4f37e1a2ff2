//! Unmodified programs in Rust, Go, C and Python.

use sim_supervisor::*;

use crate::cluster::{Cluster, Store};
use crate::rig::{Programs, Rig};

const RATE: u32 = 20;

/// Returns the trace's hash, and the calls.
fn run_with_faults(store: &Store, programs: &Programs, seed: u64) -> (u64, Vec<TraceRecord>) {
    let mut cluster = Cluster::start(store, programs, &Config { lists_calls: true, ..Config::new(seed) });
    cluster.await_service(RATE);
    cluster.suffer_faults(RATE);
    assert!(cluster.failed > 0, "no fault had an effect");
    cluster.await_service(RATE);
    (cluster.rig.simulation.trace(), cluster.rig.simulation.take_calls())
}

fn serves_under_faults_and_replays(store: Store) {
    let programs = Programs::build(&["client"]);
    let [first, replay, other] = [1, 1, 2].map(|seed| run_with_faults(&store, &programs, seed));
    if let Some(difference) = first_difference(&first.1, &replay.1) {
        panic!("{difference}");
    }
    assert!(first.0 == replay.0 && first.0 != other.0);
}

#[test]
fn the_reference_store_serves_under_faults_and_replays() {
    serves_under_faults_and_replays(Store::refstore(3));
}

#[test]
fn etcd_serves_under_faults_and_replays() {
    serves_under_faults_and_replays(Store::etcd());
}

#[test]
fn redis_serves_under_faults_and_replays() {
    serves_under_faults_and_replays(Store::redis());
}

#[test]
fn a_python_program_runs_and_its_random_bytes_follow_the_seed() {
    let programs = Programs::build(&[]);
    let [first, replay, other] = [1, 1, 2].map(|seed| {
        let mut rig = Rig::of(&programs, 1, seed);
        rig.simulation
            .write_file(NodeIndex(0), "/config/adapter.py", include_bytes!("programs/adapter.py"))
            .unwrap();
        (rig.run(0, "/usr/bin/python3 /config/adapter.py"), rig.simulation.trace())
    });
    assert!(first.0.starts_with("echoed\n1800001000\n['a', 'b']\n[(7,)]\nba7816bf\n"), "{}", first.0);
    assert!(first == replay && first.0 != other.0);
}
