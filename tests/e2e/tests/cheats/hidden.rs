//! Failures that the tester's own doing could hide or feign: a restore that follows a loss, a load that avoids slow nodes, and
//! a slow adapter.

use e2e::{Outcome, Setup};
use verdict::Verdict::{Invalid, StoreFailure, Violation};

use crate::clients::KILL;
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
        tester.max_extension = '20s'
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
    case.tester = "max_extension = '20s'";
    assert_too_slow(&case.setup().finish());
}

#[test]
fn as_root_a_store_is_not_blamed_for_an_adapter_that_answers_every_call_too_late() {
    let plan = "workload = { duration = '8s', rate = 100, workers = 20, timeout = '500ms', mix = { read = 1, write = 1 } }
        tester.drivers = 1
        faults.scripts = [{ name = 'kill', start = '1s', steps = [{ at = '0s', until = '300ms', fault.kill = 'n1' }] }]";
    let outcome = one_node("honest", Some("lags-after-a-refusal"), plan).finish();
    outcome.assert_because(Invalid, &["only after the timeout"]);
}

/// The store serves at once after its restart, and the first yes to `prepare` comes 6 s later.
fn with_a_late_yes(store: &str, adapter: &str) -> Setup {
    let plan = format!(
        "workload = {{ duration = '3s', rate = 50, workers = 8, timeout = '8s', mix = {{ read = 1, write = 1 }} }}
         {KILL}\n[store.objectives]\nrecovery = '3s'"
    );
    with_limit("30s", one_node(store, Some(adapter), &plan))
}

fn with_limit(heal: &str, setup: Setup) -> Setup {
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(setup.path("plan.toml"), plan.replace("heal = '4s'", &format!("heal = '{heal}'")))
        .unwrap();
    setup
}

/// The store holds each request for the first 5 s after its restart, and soon has every worker waiting.
#[test]
fn as_root_a_store_that_holds_every_request_misses_the_limit_on_recovery() {
    let plan = format!(
        "workload = {{ duration = '3s', rate = 200, workers = 8, timeout = '8s', mix = {{ read = 1, write = 1 }} }}
         {KILL}\n[store.objectives]\nrecovery = '1s'"
    );
    with_limit("30s", one_node("holds-requests", None, &plan))
        .simulated()
        .finish()
        .assert_because(StoreFailure, &["to recover"]);
}

/// The drivers start another copy of the program when the store is overdue, and that takes three times the timeout.
#[test]
fn as_root_an_adapters_slow_start_does_not_excuse_a_store_that_never_serves_again() {
    let plan = format!(
        "workload = {{ duration = '3s', rate = 100, workers = 8, timeout = '1s', mix = {{ read = 1, write = 1 }} }}\n{KILL}"
    );
    let setup = one_node("only-ready-after-restart", Some("starts-slowly"), &plan);
    with_limit("8s", setup).simulated().finish().assert_because(StoreFailure, &["succeeded"]);
}

#[test]
fn as_root_a_store_that_holds_the_adapters_prepare_misses_the_limit_on_recovery() {
    with_a_late_yes("holds-ready", "very-patient")
        .simulated()
        .finish()
        .assert_because(StoreFailure, &["to recover"]);
}

#[test]
fn as_root_an_adapters_own_backoff_is_no_slow_recovery() {
    with_a_late_yes("honest", "backs-off").finish().assert_pass();
}

/// The 4,106 registers take 8 s, against a `ready.start` of 7 s and a `ready.heal` of 4 s.
#[test]
fn as_root_the_time_to_create_the_extra_registers_is_not_the_stores() {
    let plan = format!(
        "workload = {{ duration = '4s', rate = 50, keys = 10, workers = 8, mix = {{ read = 1, write = 1 }} }}
         tester.drivers = 1\n{KILL}"
    );
    one_node("honest", Some("creates-slowly"), &plan).finish().assert_pass();
}

#[test]
fn as_root_the_first_prepare_names_every_register() {
    let plan = format!(
        "workload = {{ duration = '4s', rate = 50, keys = 10, workers = 8, mix = {{ read = 1, write = 1 }} }}
         tester.drivers = 1\n{KILL}"
    );
    one_node("honest", Some("creates-once"), &plan).finish().assert_pass();
}

/// The adapter makes 20 requests a second in each of two drivers, while the store is idle.
#[test]
fn as_root_the_load_that_a_sleeping_adapter_drops_is_the_testers_shortfall() {
    let plan = "workload = { duration = '20s', rate = 100, workers = 8, timeout = '5s', mix = { read = 1, write = 1 } }";
    one_node("honest", Some("slow"), plan).finish().assert_because(Invalid, &["of a call on its own"]);
}

#[test]
fn as_root_a_node_whose_writes_hang_after_its_restart_has_not_recovered() {
    let mut case = Case { seconds: 5, ..Case::toy("last-node-holds-writes").once(2, 0.5, "kill = 'n5'") };
    case.store += "\nready.heal = '5s'";
    case.setup().simulated().finish().assert_because(StoreFailure, &["no write succeeded on n5"]);
}
