//! At-least-once queues that hold a message back, and queues that stop serving.

use e2e::{Outcome, Setup};
use verdict::Verdict::{StoreFailure, Violation};

use crate::clients::KILL;
use crate::plans::one_node;

fn run(mode: &str, workload: &str, rest: &str) -> Outcome {
    setup(mode, workload, rest).finish()
}

fn setup(mode: &str, workload: &str, rest: &str) -> Setup {
    let workload = format!("model = 'at-least-once-queue', rate = 100, redelivery = '500ms', {workload}");
    one_node(mode, None, &format!("workload = {{ {workload} }}\n{rest}"))
}

#[test]
fn as_root_lost_message_control() {
    run("loses", "keys = 1, duration = '2s'", "").assert_verdict(Violation);
}

#[test]
fn as_root_a_message_that_comes_within_the_plans_limit_was_not_lost() {
    run("delays", "keys = 1, duration = '2s'", "").assert_pass();
}

#[test]
fn as_root_a_message_that_comes_after_many_empty_answers_was_not_lost() {
    run("answers-empty", "keys = 1, duration = '2s', mix = { enqueue = 9, dequeue = 1 }", "").assert_pass();
}

#[test]
fn as_root_a_message_that_a_clock_jump_hides_for_longer_than_the_plans_limit_was_not_lost() {
    let jump = "{ at = '0s', until = '1s', fault.clock-jump = { nodes = 'n1', by = '+20s' } }";
    let faults = format!("faults.scripts = [{{ name = 'jump', start = '1s', steps = [{jump}] }}]");
    run("goes-astray", "keys = 1, duration = '3s'", &faults).assert_pass();
}

#[test]
fn as_root_a_lost_message_is_proved_during_the_load() {
    let outcome =
        setup("loses", "keys = 1, audit_queues = 0, duration = '1h'", "").flags(&["--fail-fast"]).finish();
    outcome.assert_verdict(Violation);
    assert!(outcome.verify());
    assert_eq!(e2e::check(&outcome.export("jsonl").unwrap()).verdict(), Violation);
}

/// The early drain gives up after 5 s, and the message comes after 10 s.
#[test]
fn as_root_a_message_that_outlasts_an_early_drain_and_is_delivered_was_not_lost() {
    let setup = setup(
        "delays",
        "keys = 1, duration = '11s', mix = { enqueue = 1, dequeue = 2 }, audit_queues = 0",
        "",
    );
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(setup.path("plan.toml"), plan.replace("timeout = '8s'", "timeout = '4s'")).unwrap();
    setup.finish().assert_pass();
}

/// The message is overdue within 3 s, and comes after 14 s, which is longer than the drain's limit.
#[test]
fn as_root_the_load_resumes_once_an_early_drain_has_outlasted_a_clock_jump() {
    let jump = "{ at = '0s', until = '1s', fault.clock-jump = { nodes = 'n1', by = '+9s' } }";
    let faults = format!("faults.scripts = [{{ name = 'jump', start = '1s', steps = [{jump}] }}]");
    setup("goes-astray", "keys = 1, duration = '5s'", &faults).flags(&["--fail-fast"]).finish().assert_pass();
}

#[test]
fn as_root_a_queue_that_refuses_dequeues_is_a_store_failure() {
    let outcome =
        setup("unreadable", "keys = 4, distribution = 'uniform', duration = '8s'", KILL).simulated().finish();
    outcome.assert_because(StoreFailure, &["no read of k0 succeeded"]);
}

#[test]
fn as_root_a_queue_that_only_the_drain_finds_unreadable_is_a_store_failure() {
    let outcome =
        setup("write-only", "keys = 2, duration = '2s', mix = { enqueue = 1 }", "").simulated().finish();
    outcome.assert_fails_with_its_control("no dequeue of k0 succeeded");
}

#[test]
fn as_root_a_drivers_only_queue_that_returns_late_is_a_store_failure() {
    let rest = format!("tester.home_keys = 'all'\n{KILL}");
    let outcome = setup("returns-late", "keys = 2, duration = '12s'", &rest).simulated().finish();
    outcome.assert_because(StoreFailure, &["of k0 succeeded"]);
}

/// The store refuses the final read of an audit queue for 5 s, which follows the drain.
#[test]
fn as_root_a_new_controller_does_not_drain_queues_that_are_drained() {
    let workload = "workload = { model = 'fifo-queue', rate = 200, keys = 1, duration = '2s' }";
    let setup = one_node("slow-audit", None, workload);
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(setup.path("plan.toml"), plan.replace("heal = '4s'", "heal = '10s'")).unwrap();
    let run = setup.start();
    let logs = run.folder().join("logs");
    let has_drained = |number: &u32| {
        let log = std::fs::read_to_string(logs.join(format!("controller-{number}.log")));
        log.is_ok_and(|log| log.contains("the queues are drained"))
    };
    let leader = run.wait_for("the drain", || (0..2).find(has_drained));
    run.process(&format!("controller-{leader}")).kill();
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!((0..4).filter(has_drained).collect::<Vec<_>>(), [leader]);
}

/// As when a machine dies, the store hears neither a FIN nor a reset from the driver's connections.
#[test]
fn as_root_a_delivery_that_a_dead_driver_holds_is_not_called_lost() {
    let workload = "keys = 1, duration = '6s', timeout = '5s', mix = { enqueue = 3, dequeue = 2 }";
    let run = setup("ties-one", workload, "tester.drivers = 1").under_load();
    let log = run.folder().join("logs/n1.log");
    run.wait_for("the delivery", || std::fs::read_to_string(&log).ok().filter(|it| it.contains("holding")));
    let driver = run.process("driver-0");
    driver.in_network(&format!(
        "nft 'add table ip dead; add chain ip dead out {{ type filter hook output priority 0; }}
              add rule ip dead out tcp dport 6379 tcp flags rst drop'
         kill -STOP {pid}; ss --kill --tcp dport = :6379; kill -KILL {pid}",
        pid = driver.pid
    ));
    run.finish().assert_pass();
}
