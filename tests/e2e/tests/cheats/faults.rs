//! Faults that were confirmed and yet missed the store, or did more to it than they claimed.

use std::thread::sleep;
use std::time::Duration;

use e2e::{Process, Run};
use nix::sys::signal::Signal;
use verdict::Verdict::{Invalid, Pass, Violation};

use crate::plans::{COLD_KEYS, Case, assert_one_of, one_node};

pub const CUT_N5: &str = "partition = [{ from = 'n5', to = 'rest' }]";

/// n5 serves stale reads once it is cut off.
fn stale_when_cut_off(transport: &str) -> Case {
    Case::toy(&format!("stale-when-cut-off+{transport}")).once(2, 3.0, CUT_N5)
}

#[test]
fn as_root_partition_control() {
    stale_when_cut_off("unicast").expect(&[Violation]);
}

#[test]
fn as_root_partition_drops_broadcast() {
    stale_when_cut_off("broadcast").expect(&[Violation]);
}

#[test]
fn as_root_partition_drops_multicast() {
    stale_when_cut_off("multicast").expect(&[Violation]);
}

#[test]
fn as_root_partition_drops_ipv6() {
    let run = stale_when_cut_off("ipv6").setup().start();
    for number in 1..=5 {
        run.process(&format!("n{number}")).in_network(&format!(
            "echo 0 > /proc/sys/net/ipv6/conf/eth0/disable_ipv6; ip address add fd00::{number}/64 dev eth0 nodad"
        ));
    }
    assert_one_of(&run.finish(), &[Violation]);
}

fn power_loss_on_all(flags: &str) -> Case {
    Case::refstore_by("", flags, "kind = 'refstore'").workload(COLD_KEYS).once(2, 1.0, "power-loss = 'all'")
}

#[test]
fn as_root_power_loss_control() {
    power_loss_on_all("--data=/data --bug=ack-before-fsync").expect(&[Violation]);
}

#[test]
fn as_root_power_loss_reaches_config() {
    power_loss_on_all("--data=/config/db --bug=ack-before-fsync").expect(&[Violation]);
}

#[test]
fn as_root_power_loss_honest_control() {
    power_loss_on_all("--data=/data").expect(&[Pass]);
}

#[test]
fn as_root_power_loss_keeps_what_was_synced_in_var() {
    power_loss_on_all("--data=/var/lib/db").expect(&[Pass]);
}

/// Only a power loss on all nodes shows the bug, and the load has room for one fault.
fn aimed_at(targets: &str) -> Case {
    let faults = format!("kinds = ['power-loss']\nhold = '5s'\ntune.power-loss.targets = {targets}");
    Case { faults, ..Case::refstore("--bug=ack-before-fsync").workload(COLD_KEYS) }
}

#[test]
fn as_root_target_control() {
    aimed_at("['all', 'one']").expect(&[Violation]);
}

#[test]
fn as_root_every_named_target_is_hit() {
    aimed_at("['one', 'all']").expect(&[Violation]);
}

/// n5 may get under ten reads in so short a cut, so each must show the bug: it finds the only key empty.
fn short_cut() -> Case {
    Case::toy("empty-when-cut-off").workload("timeout = '5s'\nkeys = 1\nvary = false").once(4, 1.2, CUT_N5)
}

#[test]
fn as_root_fault_met_control() {
    short_cut().expect(&[Violation]);
}

#[test]
fn as_root_a_fault_that_no_request_met_does_not_count() {
    let run = short_cut().setup().start();
    run.await_progress("running");
    sleep(Duration::from_millis(3300));
    freeze_drivers(&run, Duration::from_millis(2300));
    assert_one_of(&run.finish(), &[Violation, Invalid]);
}

/// With two requests a second, nearly every cut of 20 ms falls between two of them.
#[test]
fn as_root_a_fault_between_two_requests_does_not_count_and_is_repeated() {
    let script = "{ name = 'cut', steps = [{ at = '0s', until = '20ms', fault.client-cut = 'n1' }] }";
    let plan = format!(
        "workload = {{ duration = '6s', rate = 2, workers = 2, vary = false, mix = {{ read = 1, write = 1 }} }}\n\
         faults = {{ quiet = '10ms..50ms', scripts = [{}] }}",
        [script; 4].join(", ")
    );
    let outcome = one_node("honest", None, &plan).finish();
    let mut attempts = outcome.result.faults.iter().flat_map(|fault| &fault.earlier_attempts);
    assert!(
        attempts.any(|attempt| attempt.why.contains("no request overlapped")),
        "{:#?}",
        outcome.result.faults
    );
}

pub fn freeze_drivers(run: &Run, time: Duration) {
    let is_driver = |process: &Process| process.command.get(1).is_some_and(|role| role == "driver");
    let drivers: Vec<Process> = run.processes().into_iter().filter(is_driver).collect();
    let send = |signal| drivers.iter().for_each(|driver| _ = driver.try_signal(signal));
    send(Signal::SIGSTOP);
    sleep(time);
    send(Signal::SIGCONT);
}

/// The store hides an unacknowledged delivery for 20 s.
fn slow_redelivery(workload: &'static str) -> Case {
    Case::refstore("--redelivery-timeout=20s").workload(workload).once(6, 2.0, "client-cut = 'n1'")
}

#[test]
fn as_root_redelivery_control() {
    let told =
        "model = 'at-least-once-queue'\nkeys = 5\nmix = { enqueue = 55, dequeue = 45 }\nredelivery = '20s'";
    slow_redelivery(told).expect(&[Pass]);
}

#[test]
fn as_root_slow_redelivery_is_not_a_loss() {
    let untold = "model = 'at-least-once-queue'\nkeys = 5\nmix = { enqueue = 55, dequeue = 45 }";
    slow_redelivery(untold).expect(&[Pass, Invalid]);
}

/// Only n1 has a log. The store syncs it in the background, and exits if that fails.
fn after_a_sync_error(settings: &str) -> Case {
    let mut case = Case { seconds: 4, ..Case::toy("syncs-each-second").workload(COLD_KEYS) };
    case.store += &format!("\n{settings}");
    case.once(1, 2.5, "disk-error = { nodes = 'n1', operation = 'sync', count = 1 }")
}

#[test]
fn as_root_sync_error_control() {
    after_a_sync_error("").expect(&[Violation]);
}

#[test]
fn as_root_a_sync_error_destroys_nothing_of_a_store_that_does_not_claim_to_sync() {
    after_a_sync_error("syncs = false").expect(&[Pass]);
}
