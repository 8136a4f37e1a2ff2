//! Each seeded bug reaches a client under the schedule that `tests/refstore/README.md` gives for it.

use std::process::Command;
use std::time::Instant;

use crate::cluster::{ALL, Cluster, TIMEOUT, sleep_ms};
use crate::faults::{pause, restart};
use crate::load::{Load, Model};

/// A group with two logs of one term may never serve again, so this must show without final reads.
const FORKS_THE_LOG: &str = "term-not-persisted";

/// Repeats `schedule` until a client sees something whose description has `anomaly` in it.
fn exposes(bug: &str, model: Model, schedule: fn(&mut Cluster), anomaly: &str) {
    let deadline = Instant::now() + 2 * TIMEOUT;
    for attempt in 1.. {
        let mut cluster = Cluster::new(&["--bug", bug]);
        let load = Load::start(&cluster, &[model]);
        sleep_ms(400);
        schedule(&mut cluster);
        let mut seen = load.anomalies();
        if seen.is_empty() && bug != FORKS_THE_LOG {
            seen = load.finish(&cluster);
        }
        if let Some(found) = seen.iter().find(|description| description.contains(anomaly)) {
            assert!(cluster.logs().contains(&format!("{bug} fired")));
            return println!("{bug}, attempt {attempt}: {found}");
        }
        assert!(Instant::now() < deadline, "{bug} stayed hidden");
    }
}

fn no_faults(_: &mut Cluster) {}

fn isolate_one(cluster: &mut Cluster) {
    cluster.isolate(&[0]);
    sleep_ms(1500);
    cluster.heal();
}

fn pause_one(cluster: &mut Cluster) {
    pause(cluster, &[0], 1500);
    sleep_ms(100);
}

fn kill_all(cluster: &mut Cluster) {
    restart(cluster, &ALL, |_, _| ());
    cluster.await_ready(&ALL);
}

/// Long enough for the node to lead again.
fn kill_one(cluster: &mut Cluster) {
    restart(cluster, &[0], |_, _| ());
    sleep_ms(1800);
}

fn kill_all_after_a_snapshot(cluster: &mut Cluster) {
    let filler = "x".repeat(100 << 10);
    (0..40).for_each(|key| drop(cluster.retry_until_ok(0, &format!("SET filler{key} {filler}"))));
    sleep_ms(200);
    kill_all(cluster);
}

/// Raises some terms, leaves a minority with stale logs of those terms while the rest count again from
/// the start, and then lets that minority stand for election.
fn kill_majority_behind_a_cut(cluster: &mut Cluster) {
    pause(cluster, &[3, 4], 800);
    sleep_ms(1400);
    cluster.isolate(&[3, 4]);
    restart(cluster, &[0, 1, 2], |_, _| ());
    sleep_ms(1200);
    cluster.isolate(&[0, 1]);
    sleep_ms(1200);
    cluster.heal();
}

fn wipe_one_into_a_stale_minority(cluster: &mut Cluster) {
    cluster.isolate(&[3, 4]);
    sleep_ms(800);
    cluster.kill(&[2]);
    cluster.wipe(2);
    cluster.isolate(&[0, 1]);
    cluster.start(&[2]);
    sleep_ms(1200);
    cluster.heal();
}

macro_rules! exposures {
    ($($bug:ident: $model:ident, $schedule:ident, $anomaly:literal;)*) => {$(
        #[test]
        fn $bug() {
            exposes(&stringify!($bug).replace('_', "-"), Model::$model, $schedule, $anomaly);
        }
    )*};
}

exposures! {
    deposed_leader_reads: Register, isolate_one, "held";
    replay_skips_log: Register, kill_one, "held";
    lease_ignores_pause: Register, pause_one, "held";
    ack_before_majority: Register, isolate_one, "held";
    term_not_persisted: Register, kill_majority_behind_a_cut, "held";
    torn_tail_accepted: Register, kill_all, "\0";
    snapshot_misses_writes: Register, kill_all_after_a_snapshot, "held nil";
    amnesiac_votes: Register, wipe_one_into_a_stale_minority, "held";
    retry_applied_twice: Append, pause_one, "repeated";
    follower_reads: Register, no_faults, "held";
    late_invalidation: Register, no_faults, "held";
    split_swap: Swap, no_faults, "two swaps";
    corrupt_value: Register, no_faults, "held";
    wrong_key: Register, no_faults, "held";
    dropped_write: Register, no_faults, "held";
    deleted_value_returns: Register, no_faults, "held";
    queue_loses: AtLeastOnce, kill_all, "lost";
    queue_duplicates: Fifo, kill_all, "repeated";
    queue_reorders: Fifo, kill_all, "reordered";
}

#[test]
fn every_bug_is_documented() {
    let listing = Command::new(env!("CARGO_BIN_EXE_faultline-refstore")).arg("--list-bugs").output().unwrap();
    let lines: Vec<&str> = str::from_utf8(&listing.stdout).unwrap().lines().collect();
    assert!(lines.len() >= 16);
    for line in lines {
        let bug: serde_json::Value = serde_json::from_str(line).unwrap();
        let row = format!("| `{}` |", bug["name"].as_str().unwrap());
        assert!(include_str!("../../README.md").contains(&row), "{row}");
    }
}

#[test]
fn the_bug_for_each_kind_of_fault_hides_when_there_is_none() {
    for bug in [
        "deposed-leader-reads",
        "replay-skips-log",
        "lease-ignores-pause",
        "wall-clock-ordering",
        "ack-before-fsync",
    ] {
        let cluster = Cluster::new(&["--bug", bug]);
        let load = Load::start(&cluster, &[Model::Register, Model::Swap]);
        sleep_ms(1000);
        assert_eq!(load.finish(&cluster), [""; 0], "{bug}");
    }
}
