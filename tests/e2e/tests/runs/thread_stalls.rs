//! Stalled threads are a fault of the simulated engine, which a result lists and a saved schedule has.

use std::fs;

use e2e::Setup;
use plan::FaultKind;

use crate::simulated::assert_replays;

const STALLS: &str = "workload = { rate = 100, duration = '4s' }
    faults.scripts = [{ name = 'it', start = '1s', steps = [
        { at = '0s', until = '2s', fault.thread-stall = { nodes = 'all', by = '300ms' } },
        { at = '1s', until = '1500ms', fault.kill = 'n1' },
    ] }]";

#[test]
fn a_correct_store_passes_with_stalled_threads_and_the_run_replays() {
    let outcome = Setup::new(STALLS).flags(&["--engine", "simulated"]).finish();
    outcome.assert_pass();
    let fault = &outcome.result.faults[0];
    assert!(fault.kind == FaultKind::ThreadStall && fault.confirmed && fault.nodes.len() == 3, "{fault:?}");
    assert!(fs::read_to_string(outcome.folder().join("schedule.toml")).unwrap().contains("thread-stall"));
    assert_replays(&outcome);
}

#[test]
fn the_real_engine_refuses_a_script_that_needs_them() {
    assert!(Setup::new(STALLS).refusal().contains("only a simulation"));
}
