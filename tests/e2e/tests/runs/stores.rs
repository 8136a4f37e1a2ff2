//! A real store, from its plan in `examples/` to its verdict. `make stores` runs the rest.

use std::fs;

use e2e::{Outcome, Setup, repository, require_root};
use history::Anomaly;
use verdict::Verdict;

fn run(example: &str) -> Outcome {
    run_with(example, &[])
}

pub fn run_with(example: &str, flags: &[&str]) -> Outcome {
    let examples = repository("examples");
    // The plan is run from a scratch folder, so what it ships is no longer beside it.
    let plan = fs::read_to_string(examples.join(example)).unwrap();
    let plan = plan.replace("\"adapters/", &format!("\"{}/adapters/", examples.display()));
    let plan = plan.replace("\"../", &format!("\"{}/../", examples.display()));
    let outcome = Setup::exactly(&plan).flags(&["--seed", "1"]).flags(flags).finish();
    let faults = &outcome.result.faults;
    assert!(!faults.is_empty() && faults.iter().all(|fault| fault.confirmed), "{faults:#?}");
    outcome
}

#[test]
fn as_root_etcd_passes_under_all_five_faults() {
    require_root();
    let outcome = run("etcd.toml");
    outcome.assert_pass();
    assert!(outcome.result.load.unknown > 0, "some operations should have timed out");
}

#[test]
fn serializable_reads_of_etcd_are_stale() {
    let outcome = run("etcd-serializable.toml");
    outcome.assert_verdict(Verdict::Violation);
    assert!(
        outcome.result.run_verdict.violations().iter().any(|violation| violation.kind == Anomaly::StaleRead)
    );
}

#[test]
fn etcd_passes_through_the_adapter_in_python() {
    run("etcd-program.toml").assert_pass();
}
