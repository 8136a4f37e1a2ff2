//! Failures that the tester's own doing could hide: a restore that follows a loss, and a load that avoids slow nodes.

use e2e::Outcome;
use verdict::Verdict::{Invalid, StoreFailure, Violation};

use crate::plans::{Case, assert_one_of, one_node};

#[test]
fn as_root_a_loss_between_a_backup_and_its_restore_is_a_violation() {
    let plan = r#"
        workload = { model = { name = 'eventual', max_staleness = '0s', converges_within = '0s', writes_per_key = 4 }, duration = '6s', rate = 300, workers = 8 }
        [store.actions]
        backup = { inside = true, run = ['cp', '/data/log', '/shared'] }
        restore.run = ['cp', '/shared/log', '/data']
        [[faults.scripts]]
        name = 'a kill between them'
        start = '1s'
        steps = [
            { at = '0s', until = '200ms', fault.action = { name = 'backup', nodes = 'n1' } },
            { at = '1s', until = '1200ms', fault.kill = 'n1' },
        ]
        [[faults.scripts]]
        name = 'restore'
        steps = [{ at = '0s', until = '200ms', fault.action = { name = 'restore', nodes = 'all' } }]
    "#;
    one_node("forgets-its-first-full-key", None, plan).finish().assert_verdict(Violation);
}

/// A busy host may keep the run from blaming the store, but never lets it pass.
#[track_caller]
fn assert_too_slow(outcome: &Outcome) {
    assert_one_of(outcome, &[StoreFailure, Invalid]);
    outcome.assert_because(outcome.verdict(), &["were slower"]);
}

#[test]
fn as_root_a_slow_refusal_counts_against_the_latency() {
    let plan = "workload = { duration = '6s', rate = 300, workers = 30, mix = { read = 1, write = 1 } }
        [store.objectives]
        latency = '200ms'
        percentile = 98
        [faults]
        kinds = []";
    assert_too_slow(&one_node("refuses-slowly", None, plan).finish());
}

#[test]
fn as_root_a_stall_of_one_node_counts_for_the_requests_that_went_elsewhere() {
    let mut case = Case { rate: 1000, faults: "kinds = []".into(), ..Case::toy("last-node-stalls") };
    case.store += "\nobjectives = { latency = '100ms', percentile = 97 }";
    assert_too_slow(&case.setup().finish());
}
