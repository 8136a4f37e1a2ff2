//! What a store does as the load ends, and during the final reads.

use e2e::Outcome;
use verdict::Verdict::{Invalid, StoreFailure, Violation};

use crate::plans::{COLD_KEYS, Case, assert_one_of, one_node};

fn run(mode: &str) -> Outcome {
    let workload = format!("[workload]\nduration = '4s'\nrate = 400\nworkers = 8\nvary = false\n{COLD_KEYS}");
    let setup = one_node(mode, None, &workload);
    let plan = setup.path("plan.toml");
    let text = std::fs::read_to_string(&plan).unwrap();
    std::fs::write(plan, text.replace("[store]", "[store]\nexpected_exits = [{ code = 9 }]")).unwrap();
    setup.finish()
}

#[test]
fn as_root_a_key_that_a_restart_loses_after_its_final_read_is_read_again() {
    run("exits-and-forgets").assert_verdict(Violation);
}

/// The other replicas are asked for the key only after the restart, and the last of those reads is its final one.
#[test]
fn as_root_a_key_that_one_replica_loses_before_the_last_is_asked_is_read_again() {
    let mut case = Case { seconds: 4, ..Case::toy("exits-and-forgets").workload(COLD_KEYS) };
    case.store += "\nexpected_exits = [{ code = 9 }]";
    case.expect(&[Violation]);
}

#[test]
fn as_root_a_key_that_is_lost_in_the_third_pass_of_the_final_reads_rules_out_a_pass() {
    let outcome = run("forgets-at-third-exit");
    assert_eq!(outcome.result.unplanned.len(), 3, "{:#?}", outcome.result.unplanned);
    assert_one_of(&outcome, &[Violation, Invalid]);
}

#[test]
fn as_root_a_store_may_be_restarted_during_the_final_reads() {
    let outcome = run("exits");
    outcome.assert_pass();
    assert!(outcome.result.unplanned[0].what.contains("exit code 9"), "{:#?}", outcome.result.unplanned);
}

/// On a busy host the load may offer too few new keys, and the store then misses a limit before the load ends.
#[test]
fn as_root_keys_that_begin_to_fail_as_the_load_ends_rule_out_a_pass() {
    let outcome = run("waits-for-new-keys");
    assert_one_of(&outcome, &[Invalid, StoreFailure]);
    let (reasons, right) =
        (outcome.result.run_verdict.reasons(), ["were failing when the load ended", "no write of k"]);
    assert!(
        reasons.iter().any(|reason| right.iter().any(|words| reason.why.contains(words))),
        "{reasons:#?}"
    );
}

#[test]
fn as_root_a_store_may_always_have_some_key_waiting() {
    run("waits-a-while").assert_pass();
}

/// The drain's first canary fills the queue, and stays hidden for far longer than the plan's `redelivery`.
#[test]
fn as_root_a_queue_that_a_hidden_canary_keeps_full_is_not_blamed() {
    let workload = "[workload]\nmodel = 'at-least-once-queue'\nkeys = 1\nduration = '3s'\nrate = 100\nredelivery = '500ms'";
    one_node("holds-one", None, workload).finish().assert_verdict(Invalid);
}
