//! With no bug on, no fault costs a right answer.

use std::time::Instant;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::cluster::{ALL, Cluster, TIMEOUT, sleep_ms};
use crate::load::{Load, Model};

const EVERY_MODEL: [Model; 6] =
    [Model::Register, Model::Register, Model::Swap, Model::Append, Model::Fifo, Model::AtLeastOnce];

/// Each kind of fault in turn, under load, half of them on top of a random directed partition.
/// `REFSTORE_SEED` draws another schedule.
fn survives_faults(options: &[&str], may_damage: usize) {
    let seed = std::env::var("REFSTORE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(options);
    let load = Load::start(&cluster, &EVERY_MODEL);
    for round in 0..10 {
        let mut nodes = ALL;
        nodes.shuffle(&mut rng);
        let (some, few) = (&nodes[..rng.random_range(1..=5)], &nodes[..may_damage]);
        if round % 2 == 1 {
            cluster.cut(|_, _| rng.random_ratio(1, 4));
        }
        match round % 5 {
            0 => cluster.isolate(&nodes[..2]),
            1 => pause(&cluster, some, rng.random_range(50..900)),
            2 => restart(&mut cluster, some, |_, _| ()),
            3 => restart(&mut cluster, few, Cluster::wipe),
            _ => restart(&mut cluster, few, |cluster, node| cluster.damage(node, &mut rng)),
        }
        sleep_ms(rng.random_range(300..900));
        cluster.heal();
        cluster.await_ready(&ALL);
        await_progress(&load);
    }
    assert_eq!(load.finish(&cluster), [""; 0]);
    assert!(!cluster.logs().contains("panicked"));
}

#[test]
fn five_replicas_survive_faults() {
    survives_faults(&[], 2);
}

#[test]
fn three_replicas_survive_faults() {
    survives_faults(&["--replicas", "3"], 1);
}

#[test]
fn a_wiped_node_does_not_help_elect_those_that_missed_a_write() {
    let mut cluster = Cluster::new(&["--groups", "1"]);
    cluster.isolate(&[3, 4]);
    cluster.retry_until_ok(0, "SET k v");
    cluster.kill(&[0, 1, 2]);
    cluster.wipe(2);
    cluster.heal();
    cluster.start(&[2]);
    for _ in 0..2 {
        assert!(cluster.client(3).call("GET k").unwrap().starts_with("-NOTLEADER"));
    }
    assert!(cluster.client(2).call("READY").unwrap().starts_with("-LOADING"));
    cluster.start(&[0, 1]);
    cluster.await_ready(&ALL);
    // Now only the node that was wiped, and those that lagged, can tell.
    cluster.kill(&[0, 1]);
    assert_eq!(cluster.retry_until_ok(2, "GET k"), "v");
}

#[test]
fn a_cluster_that_is_damaged_everywhere_does_not_start_again_empty() {
    let mut cluster = Cluster::new(&["--groups", "1"]);
    cluster.retry_until_ok(0, "SET k v");
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    restart(&mut cluster, &ALL, |cluster, node| (0..20).for_each(|_| cluster.damage(node, &mut rng)));
    cluster.retry_until_ok(0, "PING");
    for _ in 0..2 {
        assert!(cluster.client(0).call("GET k").unwrap().starts_with("-NOTLEADER"));
    }
}

pub fn pause(cluster: &Cluster, nodes: &[usize], milliseconds: u64) {
    cluster.signal(nodes, Signal::STOP);
    sleep_ms(milliseconds);
    cluster.signal(nodes, Signal::CONT);
}

pub fn restart(cluster: &mut Cluster, nodes: &[usize], mut meanwhile: impl FnMut(&Cluster, usize)) {
    cluster.kill(nodes);
    nodes.iter().for_each(|&node| meanwhile(cluster, node));
    cluster.start(nodes);
}

fn await_progress(load: &Load) {
    let (target, deadline) = (load.successes() + 300, Instant::now() + TIMEOUT);
    while load.successes() < target {
        assert!(Instant::now() < deadline, "the store is ready but serves nothing");
        sleep_ms(10);
    }
}
