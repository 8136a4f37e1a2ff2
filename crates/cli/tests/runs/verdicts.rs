//! With nobody interfering, a run gives the verdict that its store deserves, and its folder proves it.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use plan::FaultKind;
use verdict::Verdict;

use crate::harness::{FAULTLINE, Outcome, Setup, output, require_root};

const FOUR_FAULTS: &str = r#"faults.kinds = ["partition", "kill", "pause", "clock-jump"]"#;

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
fn a_violation_has_a_witness_that_holds_wherever_it_is_checked() {
    let outcome = Setup::new(r#"vars.bug = "dropped-write""#).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
    assert!(outcome.result.timing.first_violation_s.is_some());
    assert!(outcome.result.judgement.violations().iter().all(|violation| !violation.witness.is_empty()));
    assert_exports_check_the_same(&outcome);
}

/// Only the final read can see this one.
#[test]
fn one_write_lost_on_a_key_that_nobody_reads_is_found() {
    let plan = r#"
        vars.bug = "dropped-write:once,cold"
        workload = { mix = { write = 1 }, keys = 1000000000, distribution = "uniform" }
    "#;
    let outcome = Setup::new(plan).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.judgement.keys().violated, 1);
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
fn the_saved_schedule_runs_the_same_faults_again() {
    let first = Setup::new(FOUR_FAULTS).flags(&["--duration=8s"]).finish();
    first.assert_pass();
    let again = Setup::exactly(&fs::read_to_string(first.folder().join("schedule.toml")).unwrap()).finish();
    again.assert_pass();
    let faults = |outcome: &Outcome| -> Vec<_> {
        outcome.result.faults.iter().map(|fault| (fault.kind, fault.nodes.clone())).collect()
    };
    assert_eq!(faults(&first), faults(&again));
}

fn confirmed_kinds(outcome: &Outcome) -> BTreeSet<FaultKind> {
    assert!(outcome.result.faults.iter().all(|fault| fault.confirmed && !fault.evidence.is_empty()));
    outcome.result.faults.iter().map(|fault| fault.kind).collect()
}

fn assert_exports_check_the_same(outcome: &Outcome) {
    let run = &outcome.result.judgement;
    let jepsen = (outcome.result.run.model == history::Model::Register).then_some("jepsen");
    for format in ["jsonl"].into_iter().chain(jepsen) {
        let (folder, file) = (outcome.folder(), outcome.beside(format));
        output(Command::new(FAULTLINE).arg("export").arg(folder).args(["--to", format, "--out"]).arg(&file));
        let export = outcome.check(&file);
        assert_eq!((export.verdict(), export.keys()), (run.verdict(), run.keys()), "as {format}");
        assert_eq!(export.operations(), run.operations(), "as {format}");
    }
}
