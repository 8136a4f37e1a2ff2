//! When the load is paused for a store that is overdue, and when a run that can't pass is ended.

use verdict::Verdict::{Invalid, Violation};

use crate::clients::KILL;
use crate::plans::one_node;

fn registers(duration: &str) -> String {
    format!("workload = {{ mix = {{ read = 1, write = 1 }}, rate = 200, keys = 5, duration = '{duration}' }}")
}

/// The store allows 40 connections. The 50 workers take them all during the pause, and then leave them idle.
#[test]
fn as_root_the_testers_idle_clients_do_not_lock_out_its_check_of_readiness() {
    let pause = KILL.replace("kill", "pause").replace("300ms", "900ms");
    one_node("few-connections", None, &format!("{}\n{pause}", registers("4s"))).finish().assert_pass();
}

/// Without `--fail-fast` the load would last an hour.
#[test]
fn as_root_a_run_whose_adapter_has_crashed_at_a_reply_says_so_and_fails_fast() {
    let run = one_node("garbles", Some("crashes"), &registers("1h")).flags(&["--fail-fast"]).start();
    run.await_progress("could not record a reply");
    run.finish().assert_because(Invalid, &["could not record a reply"]);
}

/// The store has an hour to become ready.
#[test]
fn as_root_a_run_that_fails_fast_does_not_wait_for_a_recovery_once_it_has_a_witness() {
    let setup = one_node("forgets-and-is-unready", None, &format!("{}\n{KILL}", registers("1h")));
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(setup.path("plan.toml"), plan.replace("ready.heal = '4s'", "ready.heal = '1h'")).unwrap();
    setup.flags(&["--fail-fast"]).finish().assert_verdict(Violation);
}
