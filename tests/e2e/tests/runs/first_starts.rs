//! A crash in the middle of a store's first start is the store's to survive, if the plan says so.

use e2e::{Outcome, Setup};
use results::StoreFailureKind;
use verdict::Verdict;

/// A node sets its directory up in 100 file operations, which is more than any crash waits for. If it finds that half done,
/// it first does `if_half_made`. The store then gets the `flags`.
fn run(if_half_made: &str, flags: &str) -> Outcome {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            if [ ! -e /data/made ]; then
                mkdir /config/begun || {{ {if_half_made}; }}
                for step in $(seq 100); do : > /data/part-$step; done; : > /data/made
            fi
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data {flags}"""]
        store.persistence = "journal"
        store.ready.start = "15s"
        workload.duration = "2s"
        faults.first_start = "kill""#
    );
    Setup::new(&plan).finish()
}

#[test]
fn as_root_a_store_that_finishes_a_half_made_directory_passes() {
    let outcome = run("true", "");
    outcome.assert_pass();
    assert!(outcome.has_event("the store survived a kill of"), "{:#?}", outcome.result.events);
}

#[test]
fn as_root_a_store_that_refuses_a_half_made_directory_has_failed_and_is_still_tested() {
    let outcome = run("echo 'panic: half made'; exit 7", "");
    outcome
        .assert_because(Verdict::StoreFailure, &["crash in its first start", "exit code 7", "after kill of"]);
    let [failure] = &outcome.result.store_failures[..] else {
        panic!("{:#?}", outcome.result.store_failures)
    };
    assert_eq!(failure.kind, StoreFailureKind::FirstStart);
    assert!(failure.log.iter().any(|line| line.contains("half made")), "{failure:#?}");
    assert!(outcome.result.load.ok > 0 && outcome.result.run_verdict.reasons().len() == 1);
}

#[test]
fn as_root_a_plan_that_fails_with_no_crash_too_blames_no_store() {
    let outcome = run("true", "--no-such-flag");
    outcome.assert_verdict(Verdict::Invalid);
    assert_eq!(outcome.result.store_failures, []);
}

/// The start has three file operations and no log line, which is fewer than nearly any seed draws.
#[test]
fn a_start_with_few_steps_is_crashed_all_the_same() {
    let plan = r#"store.command = ["sh", "-c", """
            if [ ! -e /config/made ]; then
                mkdir /config/begun || { echo 'panic: half made'; exit 7; }
                : > /data/a; : > /data/b; : > /data/c; : > /config/made; sleep 4
            fi
            exec faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data"""]
        store.ready.start = "15s"
        workload.duration = "2s"
        faults.first_start = "kill""#;
    for seed in 1..=3 {
        let flags = ["--engine=simulated", "--rate=50", &format!("--seed={seed}")];
        let outcome = Setup::new(plan).flags(&flags).finish();
        outcome.assert_because(Verdict::StoreFailure, &["crash in its first start", "exit code 7"]);
        assert!(outcome.result.load.ok > 0 && outcome.result.run_verdict.reasons().len() == 1);
    }
}

#[test]
fn a_start_that_can_never_be_crashed_earns_no_pass() {
    let plan = r#"store.command = ["sleep", "3600"]
        faults.first_start = "kill""#;
    let outcome = Setup::new(plan).flags(&["--engine=simulated"]).finish();
    outcome.assert_because(Verdict::Invalid, &["no node reached", "faults.first_start"]);
}

/// In simulation, a node that finds its directory half made runs `if_half_made`. The plan has `more` lines.
fn simulate(if_half_made: &str, more: &str) -> Setup {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            if [ ! -e /config/made ]; then
                mkdir /config/begun || {{ {if_half_made}; }}
                for step in $(seq 100); do : > /data/part-$step; done; : > /config/made
            fi
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data"""]
        store.ready.start = "15s"
        workload.duration = "2s"
        faults.first_start = "kill"
        {more}"#
    );
    Setup::new(&plan).flags(&["--engine=simulated", "--rate=50", "--seed=1"])
}

#[test]
fn an_exit_that_the_plan_expects_is_no_failure_of_the_first_start() {
    let outcome = simulate("rmdir /config/begun; exit 75", "store.expected_exits = [{ code = 75 }]").finish();
    outcome.assert_pass();
    assert!(outcome.has_event("the store survived a kill of"), "{:#?}", outcome.result.events);
}

#[test]
fn an_exit_that_the_plan_expects_after_a_kill_is_no_failure_of_the_first_start() {
    let expected = "store.expected_exits = [{ code = 75, after = ['kill'] }]";
    simulate("rmdir /config/begun; exit 75", expected).finish().assert_pass();
}

#[test]
fn an_adapter_that_fails_after_the_crash_is_no_failure_of_the_first_start() {
    let outcome = simulate("true", "store.adapter = { kind = 'program', command = ['false'] }").finish();
    outcome.assert_because(Verdict::Invalid, &["the adapter failed after a crash"]);
}
