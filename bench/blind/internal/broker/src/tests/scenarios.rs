//! The correct broker must survive each of these. Each bug's patch names the one that shows it to a client.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::clients::{Queue, under_load};
use super::cluster::{ALL, Cluster};
use super::{PREEMPTS, sleep_ms};
use crate::node::{NODES, NodeId, Settings};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The timers of minutes keep their true lengths, unless a scenario shortens them.
fn quick() -> Settings {
    Settings {
        heartbeat: ms(10),
        election_timeout: ms(80),
        call_timeout: ms(200),
        redelivery: ms(100),
        checkpoint_entries: 200,
        housekeeping_every: ms(20),
        ..Settings::default()
    }
}

fn preempt_threads() {
    PREEMPTS.store(true, Ordering::Relaxed);
}

fn rounds(settings: Settings, count: usize, round: impl Fn(&Cluster)) {
    let cluster = Cluster::new(settings);
    under_load(&cluster, || {
        for _ in 0..count {
            sleep_ms(150);
            round(&cluster);
            cluster.heal();
        }
    });
}

/// Damage to one replica shows only when it leads.
fn make_leader(cluster: &Cluster, id: NodeId) {
    for _ in 0..10 {
        if cluster.leader() == id {
            return;
        }
        cluster.stand(id);
        sleep_ms(50);
    }
}

fn one_message(settings: Settings) -> (Cluster, Queue) {
    let cluster = Cluster::new(settings);
    let mut queue = Queue::new(&cluster);
    assert!(queue.enqueue(cluster.leader()));
    (cluster, queue)
}

#[test]
fn no_faults() {
    rounds(Settings { election_timeout: ms(400), ..quick() }, 10, |_| {});
}

#[test]
fn random_faults() {
    preempt_threads();
    let settings = Settings {
        segment_age: ms(150),
        retention: ms(300),
        compact_every: ms(100),
        expire_sessions_every: ms(400),
        consumer_timeout: ms(150),
        rebalance_every: ms(900),
        dormant_after: ms(250),
        checkpoint_entries: 40,
        ..quick()
    };
    let crash_points = [
        ["create", "wal"],
        ["remove", "wal"],
        ["rename", "wal"],
        ["rename", "vote"],
        ["rename", "checkpoint"],
        ["sync", "names"],
        ["sync", "data"],
    ];
    rounds(settings, 40, |cluster| {
        for _ in 0..fastrand::u8(1..6) {
            let id = fastrand::usize(..NODES);
            match fastrand::u8(..8) {
                0 => cluster.isolate(id),
                1 => cluster.cut(id, fastrand::usize(..NODES)),
                2 => cluster.restart(&[id]),
                3 => cluster.machine(id).cut_power(),
                4 => ALL.into_iter().for_each(|id| cluster.machine(id).cut_power()),
                5 => cluster.machine(id).crash_at = fastrand::choice(crash_points),
                6 => cluster.machine(id).sync_ms = 1 << fastrand::u8(..9),
                _ => cluster.stand(id),
            }
            sleep_ms(fastrand::u64(..200));
        }
    });
}

#[test]
fn preempted_threads() {
    preempt_threads();
    rounds(quick(), 20, |_| {});
}

#[test]
fn preempted_threads_and_restarts() {
    preempt_threads();
    rounds(Settings { checkpoint_entries: 20, ..quick() }, 60, |cluster| {
        cluster.leader();
        sleep_ms(100);
        cluster.restart(&ALL);
    });
}

#[test]
fn preempted_threads_and_elections() {
    preempt_threads();
    rounds(quick(), 150, |cluster| {
        let [_, follower, _] = cluster.roles();
        cluster.machine(follower).sync_ms = fastrand::u64(..10);
        cluster.stand(follower);
        sleep_ms(50);
    });
}

#[test]
fn power_loss_at_a_slow_leader_with_one_follower() {
    rounds(quick(), 15, |cluster| {
        let [leader, follower, absent] = cluster.roles();
        cluster.isolate(absent);
        cluster.machine(leader).sync_ms = 20;
        sleep_ms(300);
        cluster.machine(leader).cut_power();
        cluster.machine(follower).kill();
        cluster.heal_links();
        cluster.restart(&[leader]);
        cluster.leader();
    });
}

#[test]
fn two_candidates_and_a_slow_voter() {
    rounds(quick(), 15, |cluster| {
        let [first, second, voter] = cluster.roles();
        cluster.machine(voter).kill();
        sleep_ms(30);
        cluster.cut(first, second);
        cluster.cut(second, first);
        cluster.restart(&[first, second]);
        cluster.machine(voter).sync_ms = 15;
        cluster.restart(&[voter]);
        sleep_ms(900);
    });
}

#[test]
fn an_idle_queue() {
    let (_cluster, queue) = one_message(Settings { compact_every: ms(200), ..quick() });
    sleep_ms(700);
    queue.drain();
}

#[test]
fn an_abandoned_delivery() {
    let (cluster, queue) = one_message(Settings { consumer_timeout: ms(300), ..quick() });
    queue.reserve_and_lose_the_reply(cluster.leader());
    sleep_ms(700);
    queue.drain();
}

#[test]
fn a_restart_after_retention() {
    let (cluster, queue) = one_message(Settings { segment_age: ms(200), retention: ms(400), ..quick() });
    sleep_ms(900);
    cluster.restart(&ALL);
    queue.drain();
}

#[test]
fn restarts_while_sessions_expire() {
    rounds(Settings { expire_sessions_every: ms(200), ..quick() }, 15, |cluster| {
        let [_, follower, _] = cluster.roles();
        cluster.restart(&[follower]);
        sleep_ms(fastrand::u64(..500));
    });
}

#[test]
fn a_hand_over_to_a_slow_node() {
    rounds(Settings { rebalance_every: ms(400), ..quick() }, 10, |cluster| {
        make_leader(cluster, 1);
        cluster.machine(0).sync_ms = 20;
        sleep_ms(500);
    });
}

#[test]
fn a_partition_after_a_long_absence() {
    rounds(Settings { dormant_after: ms(400), ..quick() }, 4, |cluster| {
        let [leader, _, absent] = cluster.roles();
        cluster.machine(absent).kill();
        sleep_ms(600);
        cluster.isolate(leader);
        cluster.restart(&[absent]);
        sleep_ms(800);
    });
}

#[test]
fn power_loss_during_recovery() {
    rounds(quick(), 5, |cluster| {
        cluster.leader();
        sleep_ms(200);
        ALL.into_iter().for_each(|id| cluster.machine(id).crash_at = Some(["rename", "wal"]));
        cluster.restart(&ALL);
        sleep_ms(100);
    });
}

#[test]
fn power_loss_during_an_install() {
    rounds(Settings { checkpoint_entries: 40, ..quick() }, 5, |cluster| {
        let [_, _, absent] = cluster.roles();
        cluster.isolate(absent);
        sleep_ms(500);
        cluster.machine(absent).crash_at = Some(["rename", "checkpoint"]);
        cluster.heal_links();
        sleep_ms(400);
    });
}

#[test]
fn a_node_leads_that_was_away_during_a_restart() {
    rounds(Settings { checkpoint_entries: 40, ..quick() }, 6, |cluster| {
        let [_, follower, absent] = cluster.roles();
        cluster.isolate(absent);
        cluster.restart(&[follower]);
        sleep_ms(900);
        cluster.heal_links();
        sleep_ms(400);
        make_leader(cluster, absent);
    });
}

#[test]
fn a_deposed_leader_restarts_and_leads() {
    rounds(Settings { checkpoint_entries: 100_000, ..quick() }, 6, |cluster| {
        let leader = cluster.leader();
        cluster.isolate(leader);
        sleep_ms(500);
        cluster.heal_links();
        sleep_ms(400);
        cluster.restart(&[leader]);
        sleep_ms(200);
        make_leader(cluster, leader);
    });
}

#[test]
fn reads_while_a_long_log_is_applied() {
    rounds(Settings { checkpoint_entries: 100_000, ..quick() }, 30, |cluster| {
        // The third node keeps its session, so its reads need not wait for an entry of their own.
        let [leader, follower, _] = cluster.roles();
        sleep_ms(200);
        cluster.restart(&[leader, follower]);
        ALL.into_iter().for_each(|id| cluster.machine(id).sync_ms = 10);
        cluster.leader();
    });
}
