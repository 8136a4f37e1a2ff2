//! A store that crashes or stays down has failed, whether or not its history is legal.

use std::fs;

use e2e::Setup;
use results::StoreFailureKind;
use verdict::Verdict;

const REFSTORE: &str =
    "faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data";

/// n2 exits with code 9, once, when the load's first writes have replaced the zeros in its log. An exit before the
/// load would make the run invalid.
fn exits_once() -> String {
    format!(
        r#"store.command = ["sh", "-c", """
            [ {{{{ node.number }}}} = 2 ] && mkdir /data/started || exec {REFSTORE}
            head -c 3000000 /dev/zero > /data/large
            timeout 1000 {REFSTORE} &
            until [ $(cat /data/*/log-* 2> /dev/null | tr -d '\\0' | wc -c) -gt 4000 ]; do sleep 0.1; done
            kill $!; wait
            echo 'panic: <index> out of range'; seq 30; exit 9"""]
        workload.duration = "4s"
        "#
    )
}

#[test]
fn as_root_a_crash_is_reported_in_every_format_with_its_log_and_its_disk() {
    let outcome = Setup::new(&(exits_once() + "tester.keep_disks = '2 MB'")).finish();
    outcome.assert_because(Verdict::StoreFailure, &["n2 crashed with exit code 9", "before any fault"]);
    let [crash] = &outcome.result.store_failures[..] else { panic!("{:#?}", outcome.result.store_failures) };
    assert_eq!((crash.kind, &crash.nodes[..]), (StoreFailureKind::Crash, &["n2".to_owned()][..]));
    assert_eq!(crash.log[0], "n2: panic: <index> out of range");
    assert_eq!(outcome.result.run_verdict.reasons().len(), 1, "the run went on to its final reads");

    let read = |name: &str| fs::read_to_string(outcome.folder().join(name)).unwrap();
    for name in ["junit.xml", "summary.md", "report.html"] {
        let text = read(name);
        assert!(
            text.contains("exit code 9") && text.contains("out of range") && !text.contains("<index>"),
            "{name}"
        );
    }
    let metrics = read("metrics.prom");
    assert!(
        metrics.lines().any(|line| line.contains(r#"kind="crash""#) && line.ends_with(" 1")),
        "{metrics}"
    );

    assert_eq!(crash.disks, ["disks/n2.tar.zst"]);
    let disk = zstd::decode_all(fs::File::open(outcome.folder().join(&crash.disks[0])).unwrap()).unwrap();
    let name = |entry: tar::Entry<_>| entry.path().unwrap().display().to_string();
    let files: Vec<String> = tar::Archive::new(&disk[..]).entries().unwrap().flatten().map(name).collect();
    assert!(files[0].starts_with("data/") && !files.contains(&"data/large".into()), "{files:?}");
    assert!(disk.len() < 2_100_000 && String::from_utf8_lossy(&disk).contains("/data/large (3000000 bytes)"));
}

#[test]
fn as_root_an_exit_that_the_plan_expects_is_listed_and_passes() {
    let outcome = Setup::new(&(exits_once() + "store.expected_exits = [{ code = 9 }]")).finish();
    outcome.assert_pass();
    assert!(outcome.result.unplanned[0].what.contains("exit code 9"), "{:#?}", outcome.result.unplanned);
}

/// The keys are many, so that later writes do not hide the loss.
#[test]
fn as_root_final_reads_find_a_loss_on_the_nodes_that_serve() {
    assert_loss_is_found("keys = 100000, distribution = 'uniform', mix = { write = 1 }");
}

#[test]
fn as_root_the_drain_finds_a_loss_on_the_nodes_that_serve() {
    assert_loss_is_found("model = 'at-least-once-queue', keys = 2, mix = { enqueue = 1 }");
}

/// After a kill n3 never runs again, and the other two restart as a new, empty cluster.
fn assert_loss_is_found(workload: &str) {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            mkdir /var/started && exec {REFSTORE}
            [ {{{{ node.number }}}} = 3 ] && exit 1
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2 --data=/var/new"""]
        store.ready.heal = "3s"
        tester.final_reads_timeout = "5s"
        workload = {{ duration = "3s", {workload} }}
        faults = {{ kinds = ["kill"], tune.kill.targets = ["all"] }}"#
    );
    let outcome = Setup::new(&plan).simulated().finish();
    outcome.assert_verdict(Verdict::Violation);
    let failures = &outcome.result.store_failures;
    let missed = failures.iter().find(|failure| failure.kind == StoreFailureKind::NoRecovery).unwrap();
    assert_eq!((missed.nodes.join(" "), missed.context()), ("n3".into(), "after kill of n1 n2 n3".into()));
}

/// The final reads could wait ten minutes for n3, which is longer than a test may take.
#[test]
fn as_root_a_run_ends_soon_after_a_node_fails_to_recover_and_still_reads_the_others() {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            mkdir /var/started && exec {REFSTORE}
            [ {{{{ node.number }}}} = 3 ] && exec sleep 1000
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2 --data=/var/new"""]
        store.ready.heal = "3s"
        tester.final_reads_timeout = "10m"
        workload = {{ duration = "100s", keys = 100000, distribution = "uniform", mix = {{ write = 1 }} }}
        faults = {{ kinds = ["kill"], tune.kill.targets = ["all"] }}"#
    );
    let outcome = Setup::new(&plan).simulated().finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.result.store_failures.iter().any(|failure| failure.kind == StoreFailureKind::NoRecovery));
    assert!(outcome.result.load.seconds < 100.0, "{:?}", outcome.result.load);
}

/// Linux never ends a timer early, so this store is correct.
#[test]
fn as_root_a_crash_at_a_timer_that_a_slow_clock_ended_early_is_not_the_stores() {
    let plan = format!(
        r#"store.command = ["python3", "-c", """
import signal, subprocess, time
subprocess.Popen('{REFSTORE}'.split())
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
while True:
    began = time.monotonic()
    signal.setitimer(signal.ITIMER_REAL, 0.5)
    signal.sigwait([signal.SIGALRM])
    assert time.monotonic() - began >= 0.5"""]
        faults.scripts = [{{ name = "slow", steps = [
            {{ at = "0s", until = "4s", fault.clock-rate = {{ nodes = "n1", percent = -10 }} }}] }}]"#
    );
    let outcome = Setup::new(&plan).finish();
    outcome.assert_because(Verdict::Invalid, &["used setitimer", "n1 crashed with exit code 1"]);
    assert_eq!(outcome.result.store_failures, []);
}
