//! Stores whose bug shows only to a final read at the right node, or at the right time.

use e2e::{Outcome, Setup};
use verdict::Verdict::{Invalid, Violation};

use crate::models::{KILLS, plan};

const LOG: &str = "model = { name = 'log', topics = 2, consumer_groups = 1 }";

fn run(modes: &str, model: &str, workload: &str, faults: &str) -> Outcome {
    Setup::exactly(&plan("", modes, model, workload, faults)).finish()
}

#[test]
fn as_root_a_queue_that_the_load_has_emptied_is_read_again() {
    run("refills-an-abandoned-queue", "fifo-queue", "model = 'fifo-queue'\nkeys = 4", KILLS)
        .assert_verdict(Violation);
}

#[test]
fn as_root_a_groups_offsets_are_read_at_every_node() {
    run("n3-lacks-offsets", "log", LOG, "kinds = []").assert_verdict(Violation);
}

#[test]
fn as_root_a_replica_that_the_last_open_leaves_out_is_missed() {
    run("drops-a-replica", "log", LOG, KILLS).assert_because(Invalid, &["named fewer replicas"]);
}

#[test]
fn as_root_a_log_that_refuses_most_commits_does_not_pass() {
    run("refuses-most-commits", "log", LOG, "kinds = []").assert_because(Invalid, &["commit succeeded"]);
}

#[test]
fn as_root_a_refusal_does_not_begin_the_time_to_converge_again() {
    let model = "model = { name = 'eventual', converges_within = '16s' }";
    run("refuses-some-settled-reads", "eventual", model, KILLS).assert_pass();
}

#[test]
fn as_root_an_unknown_write_may_land_during_the_settled_reads_but_not_at_one_node_alone() {
    let model = "model = { name = 'eventual', converges_within = '1s' }";
    run("holds-writes", "eventual", model, "kinds = []").assert_pass();
    run("holds-writes only-at-n3", "eventual", model, "kinds = []").assert_verdict(Violation);
}

/// At this rate a key has its 8 writes within 0.5 s, and never has 4,000.
#[test]
fn as_root_some_keys_outlive_the_loss_that_the_model_allows() {
    let model = "keys = 2\nmodel = { name = 'eventual', converges_within = '1s', max_loss = '1500ms', writes_per_key = 8 }";
    let kill = "scripts = [{ name = 'kill', start = '5s', steps = [{ at = '0s', until = '300ms', fault.kill = 'n1' }] }]";
    run("forgets-everything", "eventual", model, kill).assert_verdict(Violation);
    run("forgets-everything", "eventual", &model.replace("key = 8", "key = 4000"), kill)
        .assert_verdict(Violation);
}

/// The jump leaves less than the 2 s for which the store keeps a message.
#[test]
fn as_root_a_message_that_met_no_jump_is_owed_for_the_whole_retention() {
    let run = |modes, retention: &str, by: &str| {
        let step =
            format!("{{ at = '0s', until = '300ms', fault.clock-jump = {{ nodes = 'n1', by = '{by}' }} }}");
        let faults = format!("scripts = [{{ name = 'jump', start = '1s', steps = [{step}] }}]");
        let model = format!("model = {{ name = 'log', topics = 2, retention = '{retention}' }}");
        run(modes, "log", &model, &faults)
    };
    run("keeps-2-s wall-clock", "2s", "+1s").assert_pass();
    run("keeps-2-s", "4s", "+3s").assert_verdict(Violation);
}

#[test]
fn as_root_a_replica_must_converge_between_faults_too() {
    let model = "model = { name = 'eventual', converges_within = '500ms', writes_per_key = 8 }";
    run("n3-empty-until-restart", "eventual", model, KILLS).assert_verdict(Violation);
}

/// The promise is only for a store that has been left alone, so the load must stop before the settled reads.
#[test]
fn as_root_a_replica_that_lags_only_under_load_passes() {
    let model = "model = { name = 'eventual', converges_within = '1s', writes_per_key = 8 }";
    run("lags-under-load", "eventual", model, KILLS).assert_pass();
}

/// The third replica is read last, so no other reader comes after it to show that the older messages are still there.
#[test]
fn as_root_a_hole_in_one_replica_does_not_pass_for_retention() {
    let model = "model = { name = 'log', topics = 2, retention = '0s' }";
    run("n3-has-a-hole", "log", model, "kinds = []").assert_because(Invalid, &["skipped messages"]);
}

/// The dequeue is recorded as unknown, so the live checkers find the queue legal.
#[test]
fn as_root_a_second_delivery_is_a_violation_although_its_acknowledgement_is_refused() {
    let outcome = run("repeats-a-message-once", "fifo-queue", "model = 'fifo-queue'\nkeys = 4", "kinds = []");
    outcome.assert_verdict(Violation);
    assert!(outcome.verify());
    assert_eq!(e2e::check(&outcome.export("jsonl").unwrap()).verdict(), Violation);
}
