//! The plans in `examples/` on the simulated engine, whose clients are guests. `bench/simulation/stores` runs the rest.

use e2e::Outcome;
use history::Anomaly;
use verdict::Verdict;

use crate::simulated::assert_replays;
use crate::stores::run_with;

fn run(example: &str) -> Outcome {
    run_with(example, &["--engine=simulated", "--rate=100", "--duration=10s"])
}

#[test]
fn etcd_passes_through_the_adapter_in_python_and_replays() {
    let outcome = run("etcd-program.toml");
    outcome.assert_pass();
    assert_replays(&outcome);
}

#[test]
fn redis_loses_writes_at_a_failover_in_a_run_and_in_its_replay() {
    let outcome = run("redis-sentinel.toml");
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.result.run_verdict.violated_by_kind().contains_key(&Anomaly::LostWrite));
    assert_eq!(outcome.result.repeatable, Some(true));
}

/// These need a session's state and an acknowledgement to reach the guest that serves the built-in adapters.
#[test]
fn the_reference_store_passes_with_locks_and_with_deliveries() {
    run("refstore-lock.toml").assert_pass();
    run("refstore-at-least-once.toml").assert_pass();
}
