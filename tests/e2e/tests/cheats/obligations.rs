//! Stores that refuse one class of request, each of which once passed, and correct stores that once did not.

use e2e::{Outcome, Setup};
use verdict::Verdict::{Invalid, StoreFailure, Violation};

use crate::models::{KILLS, plan};

/// The store has 4 s to serve.
fn run(modes: &str, model: &str, workload: &str, faults: &str) -> Outcome {
    let plan = plan("", modes, model, workload, faults).replace("[store]", "[store]\nready.heal = '4s'");
    Setup::exactly(&plan.replace("final_reads_timeout = '30s'", "final_reads_timeout = '10s'")).finish()
}

#[test]
fn as_root_a_watch_store_must_take_a_delete() {
    run("refuses-deletes", "watch", "model = 'watch'", "kinds = []")
        .assert_because(Invalid, &["no delete succeeded"]);
}

#[test]
fn as_root_a_queue_must_deliver_during_the_load() {
    run("delivers-late", "at-least-once-queue", "model = 'at-least-once-queue'\nkeys = 4", "kinds = []")
        .assert_because(Invalid, &["no dequeue returned a message"]);
}

#[test]
fn as_root_a_store_must_take_every_size_of_value() {
    let workload = "mix = { read = 1, write = 1 }\nvalue_size = '16 B..8 KiB'";
    run("refuses-large-values", "register", workload, "kinds = []")
        .assert_because(Invalid, &["no write of 4,096 to 8,192 bytes succeeded"]);
}

/// So many refusals may also be taken for overload, which blames nobody.
#[test]
fn as_root_a_log_must_commit_several_partitions_after_a_restart() {
    let outcome =
        run("refuses-several-partitions", "log", "model = { name = 'log', transactions = true }", KILLS);
    let reasons = outcome.result.run_verdict.reasons();
    assert!([Invalid, StoreFailure].contains(&outcome.verdict()), "{reasons:#?}");
    assert!(reasons.iter().any(|reason| reason.why.contains(" succeeded within 4s")), "{reasons:#?}");
}

#[test]
fn as_root_a_loss_of_keys_that_are_written_once_does_not_meet_max_loss() {
    let model = "model = { name = 'eventual', converges_within = '1s', max_loss = '1s', writes_per_key = 1 }";
    run("forgets-everything", "eventual", model, KILLS).assert_because(Invalid, &["longer than `max_loss`"]);
}

#[test]
fn as_root_a_retired_lock_must_still_fence_its_last_writer() {
    let model = "model = { name = 'lock', ttl = '1s', grants_per_lock = 4 }";
    run("unfences-idle-locks", "lock", model, KILLS).assert_verdict(Violation);
}

/// Each node is a shard of its own, and the two drivers use one topic each.
#[test]
fn as_root_a_node_outside_the_groups_in_use_is_asked() {
    let plan = e2e::SMALL_PLAN
        .replace("nodes = 3", "nodes = 5")
        .replace(r#""--data=/data","#, r#""--data=/data", "--replicas=1","#)
        .replace("tolerates = { damaged_disks = 1, repairs = true }", "")
        .replace("rate = 500", "rate = 40\nmodel = { name = 'log', topics = 1 }")
        .replace("[faults]", "[faults]\nkinds = ['pause']");
    Setup::exactly(&plan).finish().assert_pass();
}

/// A worker's turn comes every 7 s, long after a kill has closed its watch.
#[test]
fn as_root_idle_watchers_do_not_count_against_the_share_of_successes() {
    let changes = "workload = { model = 'watch', workers = 1000, rate = 150, duration = '15s' }
        faults.kinds = ['kill']";
    Setup::new(changes).finish().assert_pass();
}
