//! An adapter that the host ends is an incident. One that ends by itself may have dropped a reply: see `clients`.

use e2e::{Outcome, Process, Run};
use nix::sys::signal::Signal;
use results::event_log::IncidentKind;
use verdict::Verdict;

use crate::plans::one_node;

fn adapters(run: &Run) -> Vec<Process> {
    let wrappers = run.agent().children().into_iter().filter(|it| it.command.contains(&"--adapter".into()));
    wrappers.flat_map(|wrapper| wrapper.children()).collect()
}

/// Kills the adapters' programs, and stops their successors for good.
fn with_adapters_ended_by_the_host(store: &str) -> Outcome {
    let plan = "workload = { mix = { read = 50, write = 50 }, rate = 200, keys = 5, duration = '8s' }";
    let run = one_node(store, Some("escapes"), plan).under_load();
    let first = adapters(&run);
    first.iter().for_each(Process::kill);
    let successors = run.wait_for("new adapters", || Some(adapters(&run)).filter(|new| !new.is_empty()));
    successors.iter().for_each(|adapter| adapter.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    let incidents = &outcome.result.incidents;
    assert!(incidents.iter().any(|incident| incident.kind == IncidentKind::AdapterKilled), "{incidents:#?}");
    outcome
}

#[test]
fn as_root_a_correct_store_passes_although_the_host_ends_its_adapters() {
    with_adapters_ended_by_the_host("honest").assert_pass();
}

#[test]
fn as_root_a_damaged_value_is_found_although_the_host_ends_the_adapters() {
    with_adapters_ended_by_the_host("garbles").assert_verdict(Verdict::Violation);
}
