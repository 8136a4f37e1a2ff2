//! Trapped system calls keep Linux's guarantees. The same program with no shim is the control.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use results::DeviationKind;
use sandbox::{Action, Clock, Condition, NodeSpec, Persistence, State};

use crate::controls::{compile, shipping};
use crate::fuse::{DROP_ALL, Shell, fuse};
use crate::rig::*;

const AHEAD: Action = Action::SetClock(Clock::Offset { millis: 3_600_000 });
const BEHIND: Action = Action::SetClock(Clock::Offset { millis: -3_600_000 });
const FAST: Action = Action::SetClockRate { percent: 50 };
const SLOW: Action = Action::SetClockRate { percent: -50 };

/// Runs a case of shim.c once the faults are in force. The node has the shim only if there are any.
#[track_caller]
fn assert_holds_on(node: NodeSpec, case: &str, flags: &str, faults: &[Action]) {
    let folder = compile("shim", include_str!("shim.c"), &format!("-pthread -fexceptions {flags}"));
    let node = NodeSpec {
        program: program(&format!("shim {case} 2>&1; sleep 1000")),
        settable_clock: !faults.is_empty(),
        variable_clock_rate: faults.iter().any(|fault| matches!(fault, Action::SetClockRate { .. })),
        ..node
    };
    let rig = Rig::running(1, shipping(&folder, "shim", node));
    for fault in faults {
        rig.act(&[N1], fault.clone());
        if [FAST, SLOW].contains(fault) {
            // The clock is then 100 ms from the true one.
            sleep(Duration::from_millis(200));
        }
    }
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert_eq!(rig.await_outcome(N1), ["ok"], "{case} under {faults:?}");
}

#[track_caller]
fn assert_holds(case: &str, flags: &str, faults: &[&[Action]]) {
    for faults in [&[][..]].iter().chain(faults) {
        assert_holds_on(script(""), case, flags, faults);
    }
}

#[test]
fn a_jump_moves_every_wall_clock_that_is_read_by_a_system_call() {
    assert_holds("raw-reads", "", &[&[BEHIND]]);
}

#[test]
fn an_interrupted_sleep_is_told_its_time_left_by_the_nodes_clock() {
    assert_holds("interrupted-sleep", "", &[&[FAST], &[SLOW], &[SLOW, Action::SetClockRate { percent: 0 }]]);
}

#[test]
fn a_timer_fires_at_its_deadline_by_the_nodes_clock() {
    assert_holds("timers", "", &[&[SLOW], &[AHEAD], &[BEHIND]]);
}

#[test]
fn a_wait_for_a_mutex_that_inherits_priority_ends_at_its_deadline_by_the_nodes_clock() {
    assert_holds("mutex", "", &[&[BEHIND], &[AHEAD, FAST], &[SLOW]]);
}

#[test]
fn a_thread_that_is_cancelled_in_a_converted_wait_is_unwound() {
    for linking in ["", "-static"] {
        assert_holds("cancel", linking, &[&[AHEAD, SLOW]]);
    }
}

/// With more random bits in its addresses than is usual, a sanitized program may not start on any machine.
#[test]
fn a_program_that_is_built_with_a_sanitizer_starts() {
    for sanitizer in ["thread", "address"] {
        let folder = compile("checked", "int main(void) { return 0; }", &format!("-fsanitize={sanitizer}"));
        let store = script("setarch -R checked 2>&1; echo $?; sleep 1000");
        let rig = Rig::running(1, shipping(&folder, "checked", NodeSpec { settable_clock: true, ..store }));
        assert_eq!(rig.await_lines(N1, 1), ["0"], "{sanitizer}");
    }
}

#[test]
fn as_root_a_signal_never_interrupts_a_sync() {
    assert_holds_on(NodeSpec { disk: fuse(Persistence::Journal), ..script("") }, "sync", "", &[]);
}

#[test]
fn as_root_a_signal_interrupts_only_the_calls_that_it_does_in_linux() {
    for (case, linking) in [("calls", ""), ("calls-and-sigterm", "-static")] {
        assert_holds_on(
            NodeSpec { disk: fuse(Persistence::Journal), ..script("") },
            case,
            linking,
            &[AHEAD, SLOW],
        );
    }
}

#[test]
fn as_root_among_signals_a_power_loss_keeps_what_sync_saved_and_nothing_more() {
    let shell = Shell::on(fuse(Persistence::Journal));
    let store = r#"perl -MTime::HiRes=ualarm -e '$SIG{ALRM} = sub {}; ualarm 500, 500; open F, ">log";
        for (1..200) { syswrite F, "s"; syscall 162 and die $! } syswrite F, "u"; sleep 1 for 1..200; ualarm 0'"#;
    assert_eq!(shell.run(&store.replace('\n', "")), "0");
    shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
    assert_eq!(shell.run("cat log"), format!("0 {}", "s".repeat(200)));
}

#[test]
fn a_process_whose_signals_pass_through_init_behaves_as_any_other() {
    assert_holds("handler", "", &[&[AHEAD]]);
}

#[test]
fn a_process_whose_signals_pass_through_init_can_be_paused_and_terminated() {
    let store = r#"exec perl -MPOSIX -MTime::HiRes=ualarm -e '$| = 1; $SIG{ALRM} = sub {}; $SIG{TERM} = sub { _exit 0 };
        ualarm 1000, 1000; print "ready\n"; while (1) { fork or exit; wait }'"#;
    let rig = Rig::running(1, NodeSpec { settable_clock: true, ..script(store) });
    rig.await_lines(N1, 1);
    let status = fs::read_to_string(format!("/proc/{}/status", rig.store(N1))).unwrap();
    assert!(status.contains(&format!("TracerPid:\t{}\n", rig.init(N1))), "{status}");
    for _ in 0..30 {
        rig.act(&[N1], Action::Pause);
        sleep(Duration::from_millis(10));
        assert_confirmed(rig.probe(Condition::Paused));
        rig.act(&[N1], Action::Resume);
    }
    rig.act(&[N1], Action::Terminate);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Stopped));
}

#[test]
fn a_wait_that_is_asleep_when_the_clock_slows_lasts_until_its_deadline() {
    assert_holds("asleep", "", &[&[FAST, SLOW]]);
}

#[test]
fn a_select_on_a_slow_clock_lasts_as_long_as_its_timeout() {
    assert_holds("select", "", &[&[SLOW]]);
}

#[test]
fn every_wait_lasts_as_long_as_its_timeout_however_short() {
    assert_holds("lengths", "", &[&[SLOW], &[FAST]]);
}

#[test]
fn a_select_is_told_its_time_left_by_the_nodes_clock() {
    assert_holds("select-left", "", &[&[SLOW], &[FAST]]);
}

#[test]
fn a_converted_wait_leaves_the_processors_flags_as_they_were() {
    assert_holds("flags", "", &[&[SLOW]]);
}

/// Runs a case of shim.c as `command` once the faults are in force.
fn running_under(command: &str, faults: &[Action]) -> (Rig, tempfile::TempDir) {
    let folder = compile("shim", include_str!("shim.c"), "-pthread -fexceptions");
    let variable_clock_rate = !faults.contains(&BEHIND);
    let node = NodeSpec { settable_clock: true, variable_clock_rate, ..script(command) };
    let rig = Rig::running(1, shipping(&folder, "shim", node));
    faults.iter().for_each(|fault| rig.act(&[N1], fault.clone()));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    (rig, folder)
}

#[test]
fn a_timer_on_a_slow_clock_repeats_no_sooner_than_its_interval_unless_that_is_reported() {
    assert_holds("interval", "", &[]);
    let (rig, _program) = running_under("shim interval 2>&1; sleep 1000", &[SLOW]);
    let outcome = rig.await_outcome(N1);
    assert!(outcome == ["ok"] || rig.deviations() == [DeviationKind::EarlyTimer], "{outcome:?}");
}

#[test]
fn a_timer_from_before_the_clock_slowed_is_reported_if_it_can_still_expire() {
    for (timer, is_reported) in [("interval", true), ("socket", true), ("closed", false), ("alarm", false)] {
        let (rig, _program) = running_under(&format!("exec shim hang {timer}"), &[]);
        assert_eq!((rig.await_outcome(N1), rig.deviations()), (vec!["ok".into()], vec![]));
        drop(rig.attempt(SLOW));
        assert_eq!(rig.deviations() == [DeviationKind::EarlyTimer], is_reported, "{timer}");
    }
}

/// Whether the exit of a store that sets a timer, outlasts it and aborts tells of a deviation.
fn is_crash_in_doubt(timer: &str, faults: &[Action]) -> bool {
    is_end_in_doubt(&format!("exec shim crash {timer}"), faults)
}

fn is_end_in_doubt(command: &str, faults: &[Action]) -> bool {
    let (rig, _program) = running_under(command, faults);
    let exits = || rig.sandbox.status(N1).unwrap().recent_exits;
    assert!(eventually(|| !exits().is_empty()), "{command}");
    met_deviation(&exits()[0])
}

#[test]
fn a_crash_on_a_slow_clock_is_in_doubt_if_its_process_has_a_timer_that_runs_in_true_time() {
    for timer in ["alarm", "setitimer", "socket", "io_uring", "interval"] {
        assert!(is_crash_in_doubt(timer, &[SLOW]), "{timer}");
    }
    assert!(is_end_in_doubt("shim crash setitimer; exit 1", &[SLOW]), "its wrapper's end");
}

#[test]
fn a_crash_on_an_offset_clock_is_in_doubt_only_if_the_store_has_a_ring_that_may_have_a_deadline() {
    assert!(is_crash_in_doubt("polled-ring", &[BEHIND]));
    assert!(is_end_in_doubt("shim crash polled-ring; exit 1", &[BEHIND]));
    assert!(!is_crash_in_doubt("polled-ring", &[]));
    assert!(!is_crash_in_doubt("io_uring", &[BEHIND]) && !is_crash_in_doubt("setitimer", &[BEHIND]));
}

#[test]
fn no_other_crash_is_in_doubt_for_a_timer() {
    for timer in ["once", "profiler", "disarm", "child", "living-child", "pending"] {
        assert!(!is_crash_in_doubt(timer, &[SLOW]), "{timer}");
    }
    assert!(!is_crash_in_doubt("setitimer", &[]) && !is_crash_in_doubt("setitimer", &[FAST]));
}

#[test]
fn the_early_timer_of_a_child_that_ended_well_excuses_no_crash() {
    assert!(!is_crash_in_doubt("ended-child", &[SLOW]));
}
