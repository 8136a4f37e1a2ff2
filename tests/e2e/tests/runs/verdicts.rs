//! With no interference, a run gives the expected verdict, and its folder proves it.

use std::collections::BTreeSet;
use std::fs;

use e2e::{Outcome, Setup, check, require_root};
use plan::FaultKind;
use verdict::Verdict;

pub const FOUR_FAULTS: &str = r#"faults.kinds = ["partition", "kill", "pause", "clock-jump"]"#;

/// Deletes that race with each other, so that no order can simply be read off the values.
const HARD_KEYS: &str =
    "workload = { keys = 2, rate = 2000, mix = { read = 40, write = 20, cas = 20, delete = 20 } }";

fn passes(model: &str) {
    let outcome = Setup::new(&format!("{FOUR_FAULTS}\n{model}")).flags(&["--duration=8s"]).finish();
    outcome.assert_pass();
    assert_eq!(confirmed_kinds(&outcome).len(), 4);
    assert_exports_check_the_same(&outcome);
}

#[test]
fn registers_pass() {
    passes("workload.mix = { read = 50, write = 30, cas = 17, delete = 3 }");
}

#[test]
fn lists_pass() {
    passes(r#"workload.model = "append""#);
}

#[test]
fn fifo_queues_pass() {
    passes(r#"workload.model = "fifo-queue""#);
}

#[test]
fn at_least_once_queues_pass() {
    passes(r#"workload.model = "at-least-once-queue""#);
}

#[test]
fn locks_pass() {
    passes(r#"workload.model = { name = "lock", ttl = "200ms" }"#);
}

#[test]
fn a_lock_that_accepts_an_old_token_is_caught() {
    let outcome = Setup::new("vars.bug = 'fence-checks-last-write'\nworkload.model = 'lock'").finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
    assert!(
        outcome
            .result
            .run_verdict
            .violations()
            .iter()
            .all(|found| found.kind == history::Anomaly::StaleToken)
    );
    assert_exports_check_the_same(&outcome);
}

/// As when each of a run's elections extends every lease.
#[test]
fn a_lease_that_outlasts_the_load_is_taken_over_in_the_final_reads() {
    let plan =
        "workload = { model = { name = 'lock', ttl = '4s' }, duration = '3s', workers = 60, keys = 15 }";
    Setup::new(plan).finish().assert_pass();
}

/// No lease expires within the run, so nothing shows that one ever would.
#[test]
fn locks_that_never_expire_do_not_pass() {
    let outcome = Setup::new(r#"workload.model = { name = "lock", ttl = "1h" }"#).finish();
    outcome.assert_verdict(Verdict::Invalid);
    assert_eq!(outcome.result.counts.get("takeovers"), 0);
}

#[test]
fn a_violation_has_a_witness_that_holds_wherever_it_is_checked() {
    let outcome = Setup::new(r#"vars.bug = "dropped-write:1/3""#).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
    assert!(outcome.result.timing.first_violation_s.is_some());
    assert!(outcome.result.run_verdict.violations().iter().all(|violation| !violation.witness.is_empty()));
    assert_exports_check_the_same(&outcome);
}

/// Only the final read can see this one. It is lost at the first chance, so at any rate.
#[test]
fn one_write_lost_on_a_key_that_nobody_reads_is_found() {
    let plan = r#"
        vars.bug = "dropped-write:always,once,cold"
        workload = { mix = { write = 1 }, keys = 1000000000, distribution = "uniform" }
    "#;
    let outcome = Setup::new(plan).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.run_verdict.keys().violated, 1);
}

#[test]
fn as_root_power_loss_tells_a_store_that_syncs_from_one_that_does_not() {
    require_root();
    let plan = r#"
        workload.keys = 1000
        faults = { kinds = ["power-loss"], tune.power-loss.targets = ["all"] }
    "#;
    let (careful, careless) =
        (Setup::new(plan).start(), Setup::new(plan).flags(&["--var=bug=ack-before-fsync"]).start());
    careful.finish().assert_pass();
    careless.finish().assert_verdict(Verdict::Violation);
}

#[test]
fn all_but_power_loss_works_without_root() {
    let outcome = Setup::new(FOUR_FAULTS).flags(&["--duration=8s"]).without_root().finish();
    outcome.assert_pass();
    assert_eq!(confirmed_kinds(&outcome).len(), 4);
}

/// The roles then have the agent's user, and with any capability could read its files through `/proc/PID/root`.
#[test]
fn without_root_no_thread_of_a_role_has_a_capability() {
    let run = Setup::new("workload.duration = '1h'").without_root().under_load();
    for role in ["driver-0", "controller-0"] {
        let threads = fs::read_dir(run.process(role).path("task")).unwrap().flatten();
        let statuses =
            Vec::from_iter(threads.flat_map(|thread| fs::read_to_string(thread.path().join("status"))));
        assert!(!statuses.is_empty());
        for status in statuses {
            assert!(status.contains("CapPrm:\t0000000000000000"), "{role}: {status}");
        }
    }
}

#[test]
fn keys_that_run_out_of_time_are_unknown_and_listed() {
    let outcome = Setup::new(&format!("{HARD_KEYS}\ntester.key_timeout = '1ns'")).finish();
    assert_keys_unknown(&outcome);
}

#[test]
fn keys_that_run_out_of_memory_are_unknown_and_listed() {
    let outcome = Setup::new(&format!("{HARD_KEYS}\ntester.key_memory = '1 B'")).finish();
    assert_keys_unknown(&outcome);
    let checked = e2e::faultline().arg("check").arg(outcome.folder()).output().unwrap();
    assert_eq!(checked.status.code(), Some(3), "a check of the run has the plan's limits");
}

fn assert_keys_unknown(outcome: &Outcome) {
    let run_verdict = &outcome.result.run_verdict;
    assert_eq!(run_verdict.verdict(), Verdict::Unknown, "{:#?}", run_verdict.reasons());
    assert_eq!(run_verdict.unknown_keys().len() as u64, run_verdict.keys().unknown);
    assert!(run_verdict.unknown_keys().iter().all(|unknown| !unknown.reason.is_empty()));
    assert!(!outcome.verify(), "faultline-verify confirms keys that were never decided");
}

fn confirmed_kinds(outcome: &Outcome) -> BTreeSet<FaultKind> {
    assert!(outcome.result.faults.iter().all(|fault| fault.confirmed && !fault.evidence.is_empty()));
    outcome.result.faults.iter().map(|fault| fault.kind).collect()
}

fn assert_exports_check_the_same(outcome: &Outcome) {
    let run = &outcome.result.run_verdict;
    let jepsen = (outcome.result.run.model == history::Model::Register).then_some("jepsen");
    for format in ["jsonl"].into_iter().chain(jepsen) {
        let export = check(&outcome.export(format).unwrap());
        assert_eq!((export.verdict(), export.keys()), (run.verdict(), run.keys()), "as {format}");
        assert_eq!(export.operations(), run.operations(), "as {format}");
    }
}
