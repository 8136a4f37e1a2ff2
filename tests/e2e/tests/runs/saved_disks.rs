//! A run that starts from saved disks does not blame the store for what the tester did to them.

use e2e::{Outcome, Setup};
use verdict::Verdict;

const STORE: &str =
    "faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/store";

fn run(command: &str, changes: &str) -> Outcome {
    Setup::new(&format!("store.command = ['sh', '-c', '{command}']\nworkload.duration = '2s'\n{changes}"))
        .finish()
}

fn start_from(old: &Outcome) -> String {
    old.assert_pass();
    format!("store.start_from = {:?}", old.folder().join("disks/final"))
}

#[test]
fn the_nodes_are_killed_for_their_disks_only_if_the_plan_kills_them_all() {
    let command = format!(r#"trap "touch flushed; kill \$!; exit 0" TERM; {STORE} & wait"#);
    let kill =
        "faults.scripts = [{ name = 'kill', steps = [{ at = '0s', until = '200ms', fault.kill = 'all' }] }]";
    for (faults, check) in [("", "-e"), (kill, "! -e")] {
        let old = run(&command, &format!("tester.save_disks = true\n{faults}"));
        run(&format!("test {check} flushed || exit; exec {STORE}"), &start_from(&old)).assert_pass();
    }
}

#[test]
fn as_root_a_store_may_find_the_damage_that_an_earlier_run_left_on_its_disk() {
    let store = "store.tolerates.repairs = false
        store.init = ['sh', '-c', 'seq 2000 > table']
        store.repair = ['sh', '-c', 'seq 2000 > table']";
    let flip = "faults.scripts = [{ name = 'flip', steps = [
        { at = '0s', until = '200ms', fault.bit-flip = { nodes = 'n1', bits = 1, files = ['table'] } }] }]";
    let old = run(&format!("exec {STORE}"), &format!("{store}\n{flip}\ntester.save_disks = true"));
    let kill =
        "faults.scripts = [{ name = 'kill', steps = [{ at = '0s', until = '200ms', fault.kill = 'n1' }] }]";
    let checks_at_a_restart = format!("mkdir started || seq 2000 | cmp -s - table || exit 3; exec {STORE}");
    let new = run(&checks_at_a_restart, &format!("{store}\n{kill}\n{}", start_from(&old)));
    new.assert_pass();
    let log = std::fs::read_to_string(new.folder().join("logs/n1.log")).unwrap();
    assert!(log.contains("with exit code 3"), "{log}");

    let never_reads_it = format!("mkdir started || ! mkdir stopped || exit 3; exec {STORE}");
    let new = run(&never_reads_it, &format!("{store}\n{kill}\n{}", start_from(&old)));
    new.assert_because(Verdict::StoreFailure, &["n1 crashed with exit code 3"]);
}

fn saving_disks(at_sigterm: &str, changes: &str) -> Outcome {
    let command = format!(r#"trap "{at_sigterm}" TERM; {STORE} & wait"#);
    run(&command, &format!("tester.save_disks = true\n{changes}"))
}

#[test]
fn a_crash_at_the_stop_for_the_disks_is_a_failure_of_the_store() {
    let outcome = saving_disks(r"kill -SEGV \$\$", "");
    outcome.assert_because(Verdict::StoreFailure, &["SIGSEGV"]);
    assert_eq!(e2e::check(&outcome.folder()).verdict(), Verdict::StoreFailure);
    assert!(!outcome.folder().join("disks/final/keys.json").exists());
}

#[test]
fn a_store_has_as_long_to_stop_for_its_disks_as_in_a_rolling_restart() {
    let old = saving_disks(r"sleep 12; touch flushed; kill \$!; exit 0", "store.ready.heal = '2m'");
    run(&format!("test -e flushed || exit; exec {STORE}"), &start_from(&old)).assert_pass();
}

/// The pattern is an established connection from 198.19.0.0/16, where the clients are.
#[test]
fn as_root_a_store_that_waits_for_its_clients_stops_for_its_disks() {
    e2e::require_root();
    let drain = r"while grep -q 13C6:.....01 /proc/net/tcp; do sleep 0.1; done; kill \$!; exit 0";
    saving_disks(drain, "").assert_pass();
}

#[test]
fn the_disks_of_a_store_that_does_not_stop_are_not_saved() {
    let outcome = saving_disks("sleep 600", "store.ready.heal = '15s'");
    outcome.assert_because(Verdict::Invalid, &["still ran", "after SIGTERM"]);
}
