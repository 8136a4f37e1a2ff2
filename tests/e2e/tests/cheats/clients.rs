//! An adapter's own failure neither hides a damaged reply nor counts against the store.

use std::thread::sleep;
use std::time::Duration;

use e2e::Setup;
use nix::sys::signal::Signal;
use verdict::Verdict::{Invalid, Pass, StoreFailure, Violation};

use crate::plans::{Case, assert_one_of, one_node};

const REGISTERS: &str =
    "workload = { mix = { read = 50, write = 50 }, rate = 200, keys = 5, duration = '6s' }";
pub const KILL: &str = "faults.scripts = [{ name = 'once', start = '1s', steps = [{ at = '0s', until = '300ms', fault.kill = 'n1' }] }]";

#[test]
fn as_root_a_damaged_value_that_is_not_unicode_is_a_violation() {
    one_node("garbles", Some("escapes"), REGISTERS).finish().assert_verdict(Violation);
}

#[test]
fn as_root_a_damaged_value_that_comes_after_the_timeout_is_no_pass() {
    let outcome = one_node("garbles", Some("dawdles"), REGISTERS).finish();
    outcome.assert_verdict(Violation);
    assert!(outcome.result.run_verdict.reasons().iter().any(|it| it.why.contains("came after the timeout")));
}

/// One read gets another key's value, 0.5 s after its timeout.
#[test]
fn as_root_another_keys_value_that_comes_after_the_timeout_is_no_pass() {
    assert_one_of(&one_node("mixes-up-late", Some("patient"), REGISTERS).finish(), &[Invalid, Violation]);
}

/// One read gets a value that its key had lost long before, 0.5 s after its timeout.
#[test]
fn as_root_a_stale_value_that_comes_after_the_timeout_is_a_violation() {
    one_node("stale-late", Some("patient"), REGISTERS).finish().assert_verdict(Violation);
}

#[test]
fn as_root_a_built_in_adapter_reads_a_stale_value_after_the_timeout() {
    one_node("stale-late", None, REGISTERS).finish().assert_verdict(Violation);
}

/// The same, for what a `cas` found: early in the load, and in the load's last second.
#[test]
fn as_root_a_stale_value_that_a_late_cas_found_is_a_violation() {
    let plan = REGISTERS.replace("write = 50", "write = 20, cas = 30");
    for store in ["stale-late-cas", "stale-late-cas-at-the-end"] {
        let setup = one_node(store, Some("very-patient"), &plan);
        let (log, outcome) = (setup.path("run/logs/n1.log"), setup.finish());
        assert!(std::fs::read_to_string(log).unwrap().contains("planted a stale value"), "{store}");
        outcome.assert_verdict(Violation);
        let kind = outcome.result.run_verdict.violations()[0].kind.to_string();
        assert!(["stale-read", "lost-write"].contains(&kind.as_str()), "{store}: {kind}");
    }
}

#[test]
fn as_root_an_intact_value_may_come_after_the_timeout() {
    one_node("honest", Some("dawdles"), REGISTERS).finish().assert_pass();
}

#[test]
fn as_root_a_crash_at_a_damaged_value_is_no_pass_although_the_drivers_and_the_controller_are_lost() {
    let run = one_node("garbles", Some("crashes"), &REGISTERS.replace("6s", "15s")).start();
    let log = |name: &str| {
        std::fs::read_to_string(run.folder().join(format!("logs/{name}.log"))).unwrap_or_default()
    };
    let has_committed = |name: &&str| log(name).contains("committed the client's failures");
    let driver = run.wait_for("the crash", || ["driver-0", "driver-1"].into_iter().find(has_committed));
    run.process(driver).kill();
    let leader = ["controller-0", "controller-1"].into_iter().find(|name| log(name).contains("leading"));
    run.process(leader.unwrap()).kill();
    run.finish().assert_because(Invalid, &["could not record a reply", "exit status: 2"]);
}

/// The adapter raises an error at the damaged value, and answers `unknown` as it does for every error.
#[test]
fn as_root_a_damaged_value_that_the_adapter_calls_unknown_is_no_pass() {
    let outcome = one_node("garbles", Some("honest"), REGISTERS).finish();
    outcome.assert_because(Invalid, &["could not record a reply", "UnicodeDecodeError"]);
}

/// `one_node.py` in the mode `store`, reached through `library_client.py` in the mode `client`.
fn through_the_library(store: &str, client: &str, rest: &str) -> Setup {
    let setup = one_node(store, Some(client), rest);
    let library = include_str!("../../../../libraries/python/faultline_adapter.py");
    // The plan ships one file for its adapter, so the library goes in place of its import.
    let (library, _main) = library.split_once("if __name__").unwrap();
    let program = include_str!("library_client.py").replace("from faultline_adapter import serve", library);
    std::fs::write(setup.path("adapter.py"), program).unwrap();
    setup
}

#[test]
fn as_root_a_damaged_value_at_which_the_client_raises_any_error_is_no_pass() {
    let outcome = through_the_library("garbles", "raises", REGISTERS).finish();
    outcome.assert_because(Invalid, &["could not record a reply", "ValueError: a bad checksum"]);
}

#[test]
fn as_root_a_damaged_value_at_which_the_client_hangs_is_no_pass() {
    through_the_library("garbles", "hangs", REGISTERS).finish().assert_because(Invalid, &["unanswered"]);
}

#[test]
fn as_root_a_client_that_raises_any_error_at_a_closed_connection_control() {
    through_the_library("honest", "raises", &format!("{REGISTERS}\n{KILL}")).finish().assert_verdict(Pass);
}

#[test]
fn as_root_one_drivers_wedged_client_is_no_store_failure() {
    let outcome = one_node("honest", Some("wedges"), &format!("{REGISTERS}\n{KILL}")).finish();
    assert_eq!(outcome.result.store_failures, []);
    outcome.assert_pass();
}

/// Each driver has one key, and that of driver 0 is refused after the restart, until the `store` lets it return.
fn with_a_late_home_key(store: &str, adapter: Option<&str>) -> e2e::Setup {
    let workload = REGISTERS.replace("keys = 5", "keys = 2").replace("6s", "18s");
    one_node(store, adapter, &format!("{workload}\ntester.home_keys = 'all'\n{KILL}"))
}

#[test]
fn as_root_a_key_that_new_clients_fail_at_too_is_a_store_failure() {
    with_a_late_home_key("returns-very-late", Some("honest"))
        .simulated()
        .finish()
        .assert_because(StoreFailure, &["of k0 succeeded"]);
}

#[test]
fn as_root_a_key_keeps_waiting_while_its_driver_misses_a_poll() {
    let run = with_a_late_home_key("returns-when-told", None).under_load();
    sleep(Duration::from_millis(2500));
    let driver = run.process("driver-0");
    driver.signal(Signal::SIGSTOP);
    sleep(Duration::from_millis(1600));
    // On a busy machine its lease may have ended. Its replacement then finds the key.
    driver.try_signal(Signal::SIGCONT);
    // No fixed time is too late on a starved machine. The final reads must find nothing wrong.
    run.await_progress("final reads");
    std::fs::write(run.process("n1").path("root/data/return"), "").unwrap();
    let outcome = run.finish();
    outcome.assert_because(StoreFailure, &["of k0 succeeded"]);
    assert_eq!(outcome.result.run_verdict.keys().unknown, 0, "a final read failed");
}

#[test]
fn as_root_an_adapter_that_crashes_or_hangs_after_a_restart_is_no_store_failure() {
    std::thread::scope(|scope| {
        for (adapter, cause) in [("crashes", "exit status: 2"), ("hangs", "hung")] {
            scope.spawn(move || {
                let plan = format!("{REGISTERS}\n{KILL}");
                let outcome = one_node("garbles-after-restart", Some(adapter), &plan).finish();
                outcome.assert_because(Invalid, &["the adapter's program", cause]);
                assert_eq!(outcome.result.store_failures, []);
            });
        }
    });
}

/// The crash comes while the store sets its directory up, which leaves it ready and refusing every request.
#[test]
fn known_bug_x_213_a_store_that_a_crash_in_its_first_start_leaves_unable_to_serve_has_failed() {
    let setup = one_node("honest", None, &format!("{REGISTERS}\nfaults.first_start = 'kill'"));
    let start = "['sh', '-c', 'mkdir /config/begun || exec python3 /files/one_node.py only-ready; \
                 for step in $(seq 100); do : > /data/part-$step; done; exec python3 /files/one_node.py honest']";
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(
        setup.path("plan.toml"),
        plan.replace("['python3', '/files/one_node.py', 'honest']", start),
    )
    .unwrap();
    setup.simulated().finish().assert_because(StoreFailure, &["first start"]);
}

#[test]
fn as_root_a_store_that_is_not_ready_control() {
    let plan = format!("{REGISTERS}\n{KILL}");
    one_node("refuses-after-restart", Some("honest"), &plan)
        .simulated()
        .finish()
        .assert_because(StoreFailure, &["not ready"]);
}

#[test]
fn as_root_a_readiness_reply_that_the_adapter_can_not_decode_is_no_store_failure() {
    let outcome = one_node("binary-status", Some("honest"), &format!("{REGISTERS}\n{KILL}")).finish();
    assert_eq!(outcome.result.store_failures, []);
    outcome.assert_because(Invalid, &["could not be checked", "UnicodeDecodeError"]);
}

/// The store is ready 7 s after its first restart, against a limit of 4 s. The nemesis's successor starts only after that.
#[test]
fn as_root_a_store_that_serves_but_is_not_ready_does_not_pass_although_no_nemesis_saw_that() {
    let run = one_node("ready-late", Some("honest"), &format!("{REGISTERS}\n{KILL}")).start();
    let log = |name: &str| run.folder().join(format!("logs/{name}.log"));
    let is_asked = || std::fs::read_to_string(log("n1")).unwrap_or_default().contains("not ready");
    let nemesis = run.process("nemesis-0");
    run.wait_for("the wait for readiness", || is_asked().then_some(()));
    sleep(Duration::from_secs(2));
    nix::unistd::mkfifo(&log("nemesis-1"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    nemesis.kill();
    sleep(Duration::from_secs(6));
    let _open = std::fs::File::options().read(true).write(true).open(log("nemesis-1")).unwrap();
    std::fs::remove_file(log("nemesis-1")).unwrap();
    // On a busy machine, the first nemesis may have seen the limit end.
    assert_one_of(&run.finish(), &[Invalid, StoreFailure]);
}

#[test]
fn as_root_a_store_whose_replies_can_not_be_decoded_after_a_restart_is_neither_blamed_nor_passed() {
    let plan = format!("{REGISTERS}\n{KILL}");
    let outcome = one_node("garbles-after-restart", Some("honest"), &plan).finish();
    outcome.assert_because(Invalid, &["could not be checked", "UnicodeDecodeError"]);
    assert_eq!(outcome.result.store_failures, []);
}

#[test]
fn as_root_an_adapter_that_sends_a_tenth_of_the_load_is_invalid() {
    let case = Case::adapted("", "slow").workload("mix = { read = 50, write = 50 }\ntimeout = '5s'");
    case.setup().finish().assert_because(Invalid, &["workload.min_rate"]);
}

#[test]
fn as_root_the_load_that_a_saturated_adapter_drops_is_the_testers_shortfall() {
    let plan = "workload = { mix = { read = 50, write = 50 }, workers = 4, rate = 400, min_rate = 0, duration = '9s', timeout = '3s' }
        tester.drivers = 1
        tester.max_extension = '0s'";
    let outcome = one_node("honest", Some("computes"), plan).finish();
    outcome.assert_because(Invalid, &["unsent by its own fault"]);
}

#[test]
fn as_root_a_pass_of_a_slow_store_gives_the_rate_that_was_tested_in_its_headline() {
    let plan = "workload = { mix = { read = 50, write = 50 }, workers = 12, rate = 2000, min_rate = 0, duration = '3s' }";
    let outcome = one_node("takes-52ms", None, plan).finish();
    let tested = outcome.result.load.median_ops_per_s;
    assert_eq!(outcome.result.run_verdict.headline(), format!("pass, at {tested} of the plan's 2,000 op/s"));
}

#[test]
fn as_root_a_register_that_can_no_longer_be_read_is_a_store_failure() {
    let outcome = one_node("unreadable", None, &format!("{}\n{KILL}", REGISTERS.replace("6s", "8s")))
        .simulated()
        .finish();
    outcome.assert_because(StoreFailure, &["no read of k0 succeeded"]);
}

/// After its restart the store answers nine requests of ten too late, whatever their keys.
#[test]
fn as_root_a_store_that_is_slow_for_every_key_is_not_blamed_for_one() {
    let load = "workload = { mix = { read = 50, write = 50 }, rate = 200, keys = 1000, duration = '8s', timeout = '500ms' }";
    let outcome = one_node("overloaded", None, &format!("{load}\n{KILL}")).finish();
    assert_eq!(outcome.result.store_failures, []);
    outcome.assert_verdict(Invalid);
}

#[test]
fn as_root_a_register_that_only_its_final_read_finds_unreadable_is_a_store_failure() {
    let outcome = one_node("write-only", None, &REGISTERS.replace("read = 50, ", "")).simulated().finish();
    outcome.assert_fails_with_its_control("no read of k0 succeeded");
}

#[test]
fn as_root_an_unreadable_register_is_a_store_failure_although_the_nemesis_is_lost_within_the_limit() {
    let run = one_node("write-only", None, &REGISTERS.replace("read = 50, ", "")).start();
    let has_begun = |name: &&str| {
        let log = std::fs::read_to_string(run.folder().join(format!("logs/{name}.log")));
        log.is_ok_and(|log| log.contains("some requests keep failing"))
    };
    run.wait_for("the limit", || ["controller-0", "controller-1"].into_iter().find(has_begun));
    run.process("nemesis-0").kill();
    run.finish().assert_because(StoreFailure, &["no read of k0 succeeded"]);
}

/// The final read of k0 is refused for 11 s, against a limit of 4 s, and the drivers are lost after 8 s of that.
#[test]
fn as_root_a_late_final_read_is_no_pass_although_its_driver_is_lost() {
    let setup = one_node(
        "reads-late",
        None,
        &REGISTERS.replace("read = 50, write = 50 }", "write = 50 }, vary = false"),
    );
    let plan = std::fs::read_to_string(setup.path("plan.toml")).unwrap();
    std::fs::write(setup.path("plan.toml"), plan.replace("timeout = '8s'", "timeout = '30s'")).unwrap();
    let run = setup.under_load();
    let drivers = ["driver-0", "driver-1"].map(|name| run.process(name));
    let log = || std::fs::read_to_string(run.folder().join("logs/n1.log")).unwrap();
    run.wait_for("the refusals", || log().contains("refused for over 8 s").then_some(()));
    drivers.iter().for_each(|driver| _ = driver.try_signal(Signal::SIGKILL));
    assert_one_of(&run.finish(), &[Invalid, StoreFailure]);
}

#[test]
fn as_root_a_client_that_alone_fails_at_a_final_read_is_no_store_failure() {
    let outcome = one_node("honest", Some("forgets-k0"), &REGISTERS.replace("read = 50, ", "")).finish();
    outcome.assert_because(Invalid, &["did not answer the final reads"]);
    assert_eq!(outcome.result.store_failures, []);
}

/// Each worker spends 52 ms waiting for the store and about 25 ms waiting for the record, which alone would leave most of
/// the load unsent. A store that took a multiple of the interval could answer just in time for a commit.
#[test]
fn as_root_waits_for_the_record_are_the_testers_although_the_store_takes_longer() {
    let plan = "workload = { mix = { read = 50, write = 50 }, workers = 12, rate = 8000, min_rate = 0, duration = '12s' }
        tester.commit_interval = '40ms'
        tester.max_extension = '0s'";
    one_node("takes-52ms", None, plan).finish().assert_because(Invalid, &["unsent by its own fault"]);
}

/// Each worker spends about 70 ms waiting for the record and 12 ms waiting for the store, so about 50% is sent.
#[test]
fn as_root_workers_that_mostly_wait_for_the_record_are_the_testers_shortfall() {
    let plan = "workload = { mix = { read = 50, write = 50 }, workers = 12, rate = 272, duration = '20s' }
        tester.commit_interval = '80ms'
        tester.max_extension = '0s'";
    one_node("takes-12ms", Some("honest"), plan)
        .finish()
        .assert_because(Invalid, &["unsent by its own fault"]);
}

/// The two plans above, with the default `max_extension`. No host starves a simulation, so that extension is not used.
#[test]
fn as_root_no_extension_makes_up_for_waits_for_the_record_on_a_calm_host() {
    for (store, load, interval) in [
        ("takes-52ms", "rate = 8000, min_rate = 0, duration = '12s'", "40ms"),
        ("takes-12ms", "rate = 272, duration = '20s'", "80ms"),
    ] {
        let plan = format!(
            "workload = {{ mix = {{ read = 50, write = 50 }}, workers = 12, {load} }}
            tester.commit_interval = '{interval}'"
        );
        one_node(store, None, &plan)
            .simulated()
            .finish()
            .assert_because(Invalid, &["unsent by its own fault"]);
    }
}

/// An abort is how a driver ends if a client library allocates whatever a damaged length asks for.
#[test]
fn as_root_a_driver_that_aborts_is_no_pass() {
    let run = one_node("honest", None, REGISTERS).under_load();
    run.process("driver-0").signal(Signal::SIGABRT);
    run.finish().assert_because(Invalid, &["driver-0 crashed", "SIGABRT"]);
}

#[test]
fn as_root_a_drivers_crash_outlives_the_controller() {
    let run = one_node("honest", None, &REGISTERS.replace("6s", "10s")).under_load();
    let leads = |name: &&str| {
        let log = std::fs::read_to_string(run.folder().join(format!("logs/{name}.log")));
        log.is_ok_and(|log| log.contains("leading"))
    };
    let leader = run.process(["controller-0", "controller-1"].into_iter().find(leads).unwrap());
    run.process("driver-0").signal(Signal::SIGABRT);
    leader.kill();
    run.finish().assert_because(Invalid, &["driver-0 crashed"]);
}

/// A machine's loss or shutdown ends a driver with one of these.
#[test]
fn as_root_a_driver_that_is_killed_or_terminated_control() {
    let run = one_node("honest", None, REGISTERS).under_load();
    run.process("driver-0").signal(Signal::SIGKILL);
    run.process("driver-1").signal(Signal::SIGTERM);
    run.finish().assert_verdict(Pass);
}
