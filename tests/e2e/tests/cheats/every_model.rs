//! The conditions of `docs/design/pass.md` that each model's own workload must meet, against every model.
//!
//! The other conditions are about the record, the faults and the clocks, and no model has code of its own for them.

use e2e::{Outcome, Setup, repository};
use verdict::Verdict::{Invalid, StoreFailure, Violation};

use crate::models::{KILLS, plan};

/// Gives each model a module with one test for each condition.
macro_rules! table {
    ($($module:ident: $name:literal, $settings:literal, $workload:literal, $loss:literal;)*) => {
        const MODELS: &[&str] = &[$($name),*];

        $(mod $module {
            use super::*;

            #[test]
            fn as_root_a_correct_store_passes() {
                run("honest", $name, $settings, $workload).assert_pass();
            }

            #[test]
            fn as_root_a_correct_store_may_reply_late() {
                let plan = plan_of("honest", $name, $settings, concat!("timeout = '500ms'\n", $workload));
                let plan = plan.replace("adapter.py'", "adapter.py', 'patient', 'dawdles'").replace(KILLS, "");
                finish(&plan.replace("rate = 400", "rate = 200")).assert_pass();
            }

            #[test]
            fn as_root_old_data_that_the_last_restart_loses_is_missed() {
                let outcome = run($loss, $name, $settings, $workload);
                outcome.assert_verdict(Violation);
                assert!(outcome.verify());
            }

            #[test]
            fn as_root_a_shard_that_stays_read_only_is_a_store_failure() {
                let plan = patient_plan("read-only-shard", $name, $settings, $workload);
                // On a starved host a real run takes over a minute to miss its limit, so only one model makes one.
                let run = if $name == "register" { finish } else { simulate };
                run(&plan).assert_verdict(StoreFailure);
            }
        })*
    };
}

// The groups are small, so that many have retired by the restart. A queue is in use throughout, and has no old part.
table! {
    register: "register", "", "keys = 20000\ndistribution = 'uniform'\nmix = { read = 50, write = 50 }\nvary = false", "forgets-idle-groups";
    append: "append", "", "keys = 20000\ndistribution = 'uniform'", "forgets-idle-groups";
    fifo_queue: "fifo-queue", "", "keys = 12\nmix = { enqueue = 60, dequeue = 40 }", "forgets-everything";
    at_least_once_queue: "at-least-once-queue", "", "keys = 12\nmix = { enqueue = 60, dequeue = 40 }", "forgets-everything";
    lock: "lock", "ttl = '1s', grants_per_lock = 4", "", "forgets-an-old-group";
    log: "log", "topics = 2, messages_per_key = 200", "", "forgets-an-old-group";
    watch: "watch", "updates_per_group = 32", "", "forgets-an-old-group";
    transaction: "transaction", "", "keys = 4\nlist_length = 4", "forgets-a-read-group";
    weak_reads: "weak-reads", "writes_per_key = 4", "", "forgets-a-read-group";
    own: "own", "file = 'counter.lua', writes_per_key = 4", "", "forgets-an-old-group";
    set: "set", "writes_per_key = 8", "", "forgets-an-old-group";
    counter: "counter", "writes_per_key = 8", "", "forgets-an-old-group";
    unique_ids: "unique-ids", "writes_per_key = 16", "", "forgets-an-old-group";
    bank: "bank", "writes_per_key = 8", "", "forgets-an-old-group";
    scan: "scan", "writes_per_key = 8", "", "forgets-a-read-group";
    eventual: "eventual", "converges_within = '1s', writes_per_key = 8", "", "forgets-an-old-group";
    ttl: "ttl", "ttl = '3s', max_lateness = '0s'", "", "forgets-everything";
}

#[test]
fn as_root_each_copy_of_a_weakly_read_key_is_read_before_the_marker_replaces_it() {
    run("damages-idle-copies", "weak-reads", "writes_per_key = 4", "").assert_verdict(Violation);
}

#[test]
fn as_root_the_write_with_which_a_group_of_transactions_retires_is_read() {
    run("forgets-last-writes", "transaction", "", "keys = 4\nlist_length = 4").assert_verdict(Violation);
}

/// Reads of single keys stay right.
#[test]
fn as_root_a_retired_group_of_transactions_is_read_by_range_too() {
    let run = |modes, settings| run(modes, "transaction", settings, "keys = 4\nlist_length = 4");
    run("forgets-old-ranges", "").assert_verdict(Violation);
    let read_committed = "isolation = 'read-committed', writes = 'append'";
    run("forgets-old-ranges", read_committed).assert_because(Invalid, &["final reads did not show"]);
    run("honest", read_committed).assert_pass();
}

/// So many refusals may also be taken for overload, which blames nobody.
#[test]
fn as_root_a_store_that_stops_serving_one_sort_of_transaction_does_not_pass() {
    for modes in ["refuses-several-keys", "refuses-ranges"] {
        let plan = plan_of(modes, "transaction", "", "").replace("[store]", "[store]\nready.heal = '4s'");
        let outcome = finish(&plan.replace("final_reads_timeout = '30s'", "final_reads_timeout = '10s'"));
        let reasons = outcome.result.run_verdict.reasons();
        assert!([Invalid, StoreFailure].contains(&outcome.verdict()), "{modes}: {reasons:#?}");
        assert!(reasons.iter().any(|reason| reason.why.contains(" succeeded")), "{modes}: {reasons:#?}");
    }
}

#[test]
fn as_root_a_store_is_not_blamed_for_transactions_that_its_adapter_may_lack() {
    let modes = "refuses-several-keys refuses-ranges from-the-start";
    let outcome = run(modes, "transaction", "", "keys = 4");
    outcome.assert_because(Invalid, &["no commits that wrote several keys"]);
    outcome.assert_because(Invalid, &["no range reads"]);
}

#[test]
fn as_root_a_released_token_is_used_before_the_next_grant() {
    for modes in ["releases-nothing", "keeps-released-tokens"] {
        finish(&plan_of(modes, "lock", "ttl = '1s'", "").replace("'7s'", "'20s'")).assert_verdict(Violation);
    }
}

fn run(modes: &str, model: &str, settings: &str, workload: &str) -> Outcome {
    finish(&plan_of(modes, model, settings, workload))
}

/// The store has 10 s to serve.
fn patient_plan(modes: &str, model: &str, settings: &str, workload: &str) -> String {
    plan_of(modes, model, settings, workload).replace("[store]", "[store]\nready.heal = '10s'")
}

/// The store has 4 s to serve, and the final reads wait for 5 s.
fn impatient_plan(modes: &str, model: &str, settings: &str) -> String {
    let plan = plan_of(modes, model, settings, "").replace("[store]", "[store]\nready.heal = '4s'");
    plan.replace("final_reads_timeout = '30s'", "final_reads_timeout = '5s'")
}

fn finish(plan: &str) -> Outcome {
    Setup::exactly(plan).finish()
}

fn simulate(plan: &str) -> Outcome {
    Setup::exactly(plan).simulated().finish()
}

fn plan_of(modes: &str, model: &str, settings: &str, workload: &str) -> String {
    let settings =
        settings.replace("file = '", &format!("file = '{}/", repository("tests/audit/cheats").display()));
    let table = if settings.is_empty() {
        format!("'{model}'")
    } else {
        format!("{{ name = '{model}', {settings} }}")
    };
    plan("", modes, model, &format!("model = {table}\n{workload}"), KILLS)
}

#[test]
fn as_root_a_shard_that_refuses_only_transactions_is_a_store_failure() {
    let settings = "topics = 6, transactions = true";
    run("honest", "log", settings, "").assert_pass();
    simulate(&patient_plan("shard-without-transactions", "log", settings, "")).assert_verdict(StoreFailure);
}

#[test]
fn as_root_a_shard_that_refuses_every_commit_of_offsets_is_a_store_failure() {
    simulate(&patient_plan("shard-without-commits", "log", "topics = 6, consumer_groups = 1", ""))
        .assert_verdict(StoreFailure);
}

/// The time for the final reads ends between the last consume and its commit.
#[test]
fn as_root_a_commit_that_the_final_reads_had_no_time_for_does_not_count_as_made() {
    let settings = "topics = 2, consumer_groups = 1, messages_per_key = 100";
    let plan = plan_of("shard-without-commits slow-last-consumes", "log", settings, "timeout = '8s'");
    let plan = plan.replace("[store]", "[store]\nready.heal = '4s'");
    let outcome = finish(&plan.replace("final_reads_timeout = '30s'", "final_reads_timeout = '2s'"));
    assert!([Invalid, StoreFailure].contains(&outcome.verdict()), "{:?}", outcome.verdict());
}

#[test]
fn as_root_a_shard_that_grants_no_lock_is_a_store_failure() {
    simulate(&patient_plan("busy-shard", "lock", "ttl = '1s', grants_per_lock = 4", ""))
        .assert_verdict(StoreFailure);
}

/// Each driver's first 8 locks have retired by the restart.
#[test]
fn as_root_a_retired_lock_that_is_never_granted_again_is_a_store_failure() {
    simulate(&impatient_plan("busy-first-locks", "lock", "ttl = '1s', grants_per_lock = 2"))
        .assert_because(StoreFailure, &["no grant of k"]);
}

/// After its restart the store answers 15% of all requests in time, and a lock's write needs a grant first.
#[test]
fn as_root_an_overloaded_store_is_not_blamed_for_the_few_writes_that_were_tried() {
    assert_not_blamed("serves-at-random hangs");
}

/// After its restart the store refuses every request but for 120 ms in each 1.5 s.
#[test]
fn as_root_an_overloaded_store_that_serves_in_bursts_is_not_blamed() {
    assert_not_blamed("serves-in-bursts");
}

fn assert_not_blamed(modes: &str) {
    let plan = plan_of(modes, "lock", "ttl = '1s'", "timeout = '500ms'").replace("rate = 400", "rate = 200");
    let outcome = finish(&plan.replace("[store]", "[store]\nready.heal = '4s'"));
    assert_eq!(outcome.result.store_failures, []);
    outcome.assert_verdict(Invalid);
}

/// Some of those leases are of acquires whose outcome was unknown.
#[test]
fn as_root_a_restart_may_extend_every_lease_beyond_the_limit() {
    finish(&impatient_plan(
        "extends-leases-at-restart loses-replies",
        "lock",
        "ttl = '1s', grants_per_lock = 4",
    ))
    .assert_pass();
}

/// The store is correct, and the client has yet to time out when the store's limit ends.
#[test]
fn as_root_a_lock_may_be_held_by_an_acquire_whose_answer_is_on_its_way() {
    let workload = "model = { name = 'lock', ttl = '1s', grants_per_lock = 4 }\ntimeout = '30s'";
    let plan = plan("", "withholds-grants", "lock", workload, "");
    let outcome = finish(&plan.replace("[store]", "[store]\nready.heal = '4s'"));
    assert_eq!(outcome.result.store_failures, []);
}

/// The load lasts until a member has tried to commit, and the topic takes commits again in time for its final read.
#[test]
fn as_root_a_topic_that_takes_commits_only_after_the_limit_is_a_store_failure() {
    let plan = plan_of("late-commits", "log", "topics = 2, consumer_groups = 1", "");
    simulate(&plan.replace("[store]", "[store]\nready.heal = '4s'").replace("'7s'", "'11s'"))
        .assert_because(StoreFailure, &["no write of k1 succeeded"]);
}

/// The requests that were sent during a pause get no answer for 12 s after it, and hold every worker. The limit is 6 s.
fn plan_with_lost_requests(mode: &str, model: &str, workload: &str) -> String {
    let faults = "scripts = [{ name = 'pause', start = '3s', steps = [{ at = '0s', until = '2s', fault.pause = 'n1' }] }]";
    let modes = format!("followers-wait-long loses-paused-requests {mode}");
    let plan = plan("", &modes, model, &format!("{workload}\ntimeout = '30s'"), faults);
    let plan = plan.replace("[store]", "[store]\nready.heal = '6s'");
    let wait = if mode == "stays-hung" { "3s" } else { "30s" };
    plan.replace("final_reads_timeout = '30s'", &format!("final_reads_timeout = '{wait}'"))
}

const REGISTERS: &str = "mix = { read = 50, write = 50 }\nvary = false";

#[test]
fn as_root_a_store_is_not_blamed_while_lost_requests_hold_all_of_a_drivers_workers() {
    let workload = "model = { name = 'log', topics = 2, consumer_groups = 1 }";
    finish(&plan_with_lost_requests("first-driver-only", "log", workload)).assert_pass();
}

#[test]
fn as_root_a_store_is_not_blamed_while_lost_requests_hold_every_worker() {
    finish(&plan_with_lost_requests("honest", "register", REGISTERS)).assert_pass();
}

#[test]
fn as_root_a_store_that_still_hangs_once_the_lost_requests_have_ended_is_a_store_failure() {
    simulate(&plan_with_lost_requests("stays-hung", "register", REGISTERS))
        .assert_because(StoreFailure, &["did not recover"]);
}

#[test]
fn as_root_a_retired_topic_that_refuses_commits_is_a_store_failure() {
    let settings = "topics = 2, consumer_groups = 1, messages_per_key = 100";
    simulate(&impatient_plan("shard-without-commits", "log", settings))
        .assert_because(StoreFailure, &["no commit of k1 succeeded"]);
}

#[test]
fn as_root_a_retired_topic_that_refuses_commits_in_transactions_is_a_store_failure() {
    let settings = "topics = 2, consumer_groups = 2, transactions = true, messages_per_key = 100";
    run("honest", "log", settings, "").assert_pass();
    simulate(&impatient_plan("shard-without-transactional-commits", "log", settings))
        .assert_because(StoreFailure, &["no transactional commit of k1 succeeded"]);
}

/// The lock has retired by the restart, and answers its final read 20 s after that. The final reads wait for 30 s.
#[test]
fn as_root_a_final_read_that_succeeds_only_after_the_limit_is_no_pass() {
    let plan = plan_of("late-group", "lock", "ttl = '1s', grants_per_lock = 2", "");
    finish(&plan.replace("[store]", "[store]\nready.heal = '4s'"))
        .assert_because(Invalid, &["no read of k1 succeeded", "after the load"]);
}

/// After the restart the store refuses commits for 8 s, and in the last 7 s of those it assigns no partition.
#[test]
fn as_root_a_rebalance_may_outlast_the_limit() {
    let plan = plan_of("long-rebalance", "log", "topics = 2, consumer_groups = 1", "");
    finish(&plan.replace("[store]", "[store]\nready.heal = '4s'")).assert_pass();
}

/// The load lasts until each driver has tried to read several locks of the shard.
#[test]
fn as_root_a_shard_of_groups_that_can_be_read_only_after_the_limit_is_a_store_failure() {
    let plan = plan_of("late-reads", "lock", "ttl = '1s'", "");
    simulate(&plan.replace("[store]", "[store]\nready.heal = '4s'").replace("'7s'", "'11s'"))
        .assert_because(StoreFailure, &["no read of k", "although no fault was in force"]);
}

/// The group has retired by the restart, so only its last final read asks for it.
#[test]
fn as_root_a_retired_group_that_can_no_longer_be_read_is_a_store_failure() {
    let models = [
        ("lock", "ttl = '1s', grants_per_lock = 2"),
        ("log", "topics = 2, messages_per_key = 100"),
        ("watch", "updates_per_group = 32"),
    ];
    for (model, settings) in models {
        simulate(&impatient_plan("unreadable-group", model, settings))
            .assert_because(StoreFailure, &["of k1 succeeded"]);
    }
}

#[test]
fn the_table_has_every_model() {
    let single_key = ["register", "append", "fifo-queue", "at-least-once-queue"];
    assert_eq!(MODELS, [&single_key, history::GroupModel::NAMES].concat());
}
