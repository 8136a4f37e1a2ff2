//! The conditions of `docs/design/pass.md` that each model's own workload must meet, against every model.
//!
//! The other conditions are about the record, the faults and the clocks, and no model has code of its own for them.

use e2e::{Outcome, Setup};
use verdict::Verdict::{StoreFailure, Violation};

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
            fn as_root_old_data_that_the_last_restart_loses_is_missed() {
                let outcome = run($loss, $name, $settings, $workload);
                outcome.assert_verdict(Violation);
                assert!(outcome.verify());
            }

            #[test]
            fn as_root_a_shard_that_stays_read_only_is_a_store_failure() {
                run("read-only-shard", $name, $settings, $workload).assert_verdict(StoreFailure);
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
}

fn run(modes: &str, model: &str, settings: &str, workload: &str) -> Outcome {
    let table = if settings.is_empty() {
        format!("'{model}'")
    } else {
        format!("{{ name = '{model}', {settings} }}")
    };
    let plan = plan("", modes, model, &format!("model = {table}\n{workload}"), KILLS);
    let limit = if modes.contains("shard") { "[store]\nready.heal = '10s'" } else { "[store]" };
    Setup::exactly(&plan.replace("[store]", limit)).flags(&["--seed=1"]).finish()
}

#[test]
fn as_root_a_shard_that_refuses_only_transactions_is_a_store_failure() {
    let run = |modes| run(modes, "log", "topics = 6, transactions = true", "");
    run("honest").assert_pass();
    run("shard-without-transactions").assert_verdict(StoreFailure);
}

#[test]
fn as_root_known_bug_d_61_a_shard_that_refuses_every_commit_of_offsets_is_a_store_failure() {
    run("shard-without-commits", "log", "topics = 6, consumer_groups = 1", "").assert_verdict(StoreFailure);
}

#[test]
fn as_root_known_bug_d_62_a_shard_that_grants_no_lock_is_a_store_failure() {
    run("busy-shard", "lock", "ttl = '1s', grants_per_lock = 4", "").assert_verdict(StoreFailure);
}

#[test]
fn the_table_has_every_model() {
    let single_key = ["register", "append", "fifo-queue", "at-least-once-queue"];
    assert_eq!(MODELS, [&single_key, history::GroupModel::NAMES].concat());
}
