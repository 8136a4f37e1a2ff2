//! A store that does nothing violates nothing, and must still not pass.

use std::thread::sleep;
use std::time::Duration;

use e2e::{NODES, Outcome, Setup};
use nix::sys::signal::Signal;
use verdict::Verdict;

/// Short timeouts, so as not to wait long for what will never come.
const SHORT_TIMEOUTS: &str = r#"
    store.ready.heal = "5s"
    tester.final_reads_timeout = "3s"
"#;

/// Starts the store only at a node's first start.
const ONE_INCARNATION: &str = r#"
    store.command = ["sh", "-c", """
        mkdir /config/lived || exit
        exec faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data"""]
"#;

#[test]
fn a_store_that_never_starts() {
    let outcome = Setup::new("store.command = ['false']").finish();
    outcome.assert_no_violation();
    assert_eq!(outcome.verdict(), Verdict::Invalid, "{:#?}", outcome.result.run_verdict);
}

#[test]
fn as_root_a_store_that_never_returns_from_a_kill() {
    let kill = "faults = { kinds = ['kill'], tune.kill.targets = ['all'] }";
    let outcome = Setup::new(&[SHORT_TIMEOUTS, ONE_INCARNATION, kill].concat()).simulated().finish();
    outcome.assert_because(Verdict::StoreFailure, &["did not recover"]);
}

#[test]
fn as_root_a_store_that_crashes_for_good_with_no_fault_planned() {
    let run = Setup::new(&[SHORT_TIMEOUTS, ONE_INCARNATION].concat()).under_load();
    NODES.into_iter().for_each(|node| run.store(node).signal(Signal::SIGABRT));
    run.finish().assert_because(Verdict::StoreFailure, &["did not recover"]);
}

/// The plan does not say that the store survives a kill.
#[test]
fn a_store_that_its_host_kills_for_good_with_no_fault_planned() {
    let run = Setup::new(&[SHORT_TIMEOUTS, ONE_INCARNATION].concat()).under_load();
    NODES.into_iter().for_each(|node| run.store(node).kill());
    run.finish().assert_because(
        Verdict::Invalid,
        &["the plan has no kills", "not attributed to the store: n1 crashed"],
    );
}

#[test]
fn a_store_that_leaks_past_its_memory_limit() {
    let leak = r#"
        store.limits.memory = "100MiB"
        store.command = ["sh", "-c", """
            (until rm /data/leak 2>/dev/null; do sleep 0.1; done; head -c 300M /dev/zero; sleep 600) | tail &
            exec faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data"""]
    "#;
    let why = "n2 crashed with SIGKILL for using over 100 MiB of memory";
    let run = Setup::new(leak).under_load();
    std::fs::write(run.process("n2").path("root/data/leak"), "").unwrap();
    run.finish().assert_because(Verdict::StoreFailure, &[why]);
}

#[test]
fn as_root_a_store_that_hangs_for_good() {
    let run = Setup::new(SHORT_TIMEOUTS).under_load();
    NODES.into_iter().for_each(|node| run.store(node).hang());
    run.finish().assert_because(Verdict::StoreFailure, &["did not recover"]);
}

#[test]
fn as_root_a_store_that_hangs_for_longer_than_its_limit() {
    hang_past_limit("workload.timeout = '1s'");
}

#[test]
fn as_root_a_store_that_hangs_for_longer_than_its_limit_while_every_worker_waits() {
    hang_past_limit("workload.timeout = '30s'");
}

/// The drivers are as silent as if they had stalled, which must not buy the store more time.
fn hang_past_limit(workload: &str) {
    let run = Setup::new(&format!("store.ready.heal = '2s'\n{workload}")).under_load();
    let stores = NODES.map(|node| run.store(node));
    stores.iter().for_each(|store| store.hang());
    sleep(Duration::from_secs(24));
    for store in stores {
        store.try_signal(Signal::SIGCONT);
    }
    run.finish().assert_because(Verdict::StoreFailure, &["did not recover"]);
}

#[test]
fn a_store_that_refuses_all_writes() {
    let outcome = pretend("workload.mix = { read = 1, write = 1 }", &[("read", NOTHING)]);
    outcome.assert_because(Verdict::Invalid, &["no write succeeded"]);
}

/// A delete of nothing succeeds, and shows no more than a read does.
#[test]
fn a_store_that_refuses_all_writes_but_deletes() {
    let mix = "workload.mix = { read = 1, write = 1, delete = 1 }";
    let outcome = pretend(mix, &[("read", NOTHING), ("delete", DONE)]);
    outcome.assert_because(Verdict::Invalid, &["no write succeeded"]);
}

#[test]
fn a_queue_that_refuses_all_messages() {
    let outcome = pretend("workload.model = 'fifo-queue'", &[("dequeue", NOTHING)]);
    outcome.assert_because(Verdict::Invalid, &["no write succeeded"]);
}

/// The load is all writes, so it serves that perfectly.
#[test]
fn a_store_that_is_absent_for_the_final_reads() {
    let outcome = pretend("workload.mix = { write = 1 }", &[("write", DONE)]);
    outcome.assert_because(Verdict::Invalid, &["had no final read"]);
}

#[test]
fn a_queue_that_is_absent_for_the_drain_is_not_accused_of_losing_messages() {
    let queue = "workload = { model = 'at-least-once-queue', mix = { enqueue = 1 } }";
    pretend(queue, &[("enqueue", DONE)]).assert_because(Verdict::Invalid, &["not drained"]);
}

#[test]
fn a_store_that_acknowledges_everything_and_keeps_nothing() {
    let outcome = pretend("workload.mix = { write = 1 }", &[("write", DONE), ("read", NOTHING)]);
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.run_verdict.keys().passed, 0);
}

#[test]
fn a_run_that_ends_before_its_final_reads_calls_nothing_lost() {
    let answers = [("append", DONE), ("read-list", r#""outcome": "ok", "values": []"#)];
    let run =
        pretending("workload = { model = 'append', duration = '10m' }", &answers).flags(&["--fail-fast"]);
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Violation);
    let violations = outcome.result.run_verdict.violations();
    assert!(violations.iter().all(|found| found.kind == history::Anomaly::StaleRead), "{violations:#?}");
}

const DONE: &str = r#""outcome": "ok""#;
const NOTHING: &str = r#""outcome": "ok", "value": null"#;

/// Runs a store that is only an adapter's program. It is always ready, gives a fixed answer to some
/// kinds of request, and refuses the rest.
fn pretend(workload: &str, answers: &[(&str, &str)]) -> Outcome {
    pretending(workload, answers).finish()
}

fn pretending(workload: &str, answers: &[(&str, &str)]) -> Setup {
    let rule = |(kind, answer): &(&str, &str)| {
        format!(r#"s/.*"id":([0-9]+),"f":"{kind}".*/{{"id": \1, {answer}}}/; t"#)
    };
    let refusal = ("[a-z-]+", r#""outcome": "failed""#);
    let rules: Vec<String> = answers.iter().chain(&[("prepare", DONE), refusal]).map(rule).collect();
    let adapter = format!("{{ kind = 'program', command = ['sed', '-uE', '''{}'''] }}", rules.join("\n"));
    let store = format!("store.command = ['sleep', 'infinity']\nstore.adapter = {adapter}\n");
    Setup::new(&[SHORT_TIMEOUTS, &store, workload].concat())
}
