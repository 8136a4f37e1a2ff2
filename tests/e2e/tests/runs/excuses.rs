//! An operation with an unknown outcome can explain a loss away. A run must not pass on that.

use e2e::Setup;
use history::Anomaly;
use verdict::Verdict;

/// The pause leaves the plan's one queue with more unknown dequeues than the store has failovers.
const ONE_QUEUE: &str = r#"
    workload = { model = "fifo-queue", keys = 1, timeout = "300ms", duration = "7s" }
    [[faults.scripts]]
    name = "pause"
    steps = [{ at = "0s", until = "1s", fault.pause = "all" }]
    [[faults.scripts]]
    name = "kill"
    steps = [{ at = "0s", until = "1s", fault.kill = "all" }]
"#;

#[test]
fn a_message_lost_at_a_failover_is_found_although_the_only_queue_has_unknown_dequeues() {
    let outcome = Setup::new(ONE_QUEUE).flags(&["--var=bug=queue-loses"]).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.result.run_verdict.violations().iter().all(|found| found.kind == Anomaly::LostWrite));
    assert!(outcome.verify());
}

/// Simulated, since a starved host stretches the timeout beyond the pause, which then leaves no unknown dequeue.
#[test]
fn a_fifo_queue_does_not_pass_if_every_loss_would_have_had_an_excuse() {
    let outcome =
        Setup::new(&ONE_QUEUE.replace("keys = 1", "keys = 1, audit_queues = 0")).simulated().finish();
    outcome.assert_verdict(Verdict::Invalid);
    let reasons = outcome.result.run_verdict.reasons();
    assert!(reasons.iter().any(|reason| reason.why.contains("lost to a kill")), "{reasons:#?}");
}
