//! Trapped system calls keep Linux's guarantees. The same program with no shim is the control.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use sandbox::{Action, Clock, NodeSpec, Persistence};

use crate::controls::{compile, shipping};
use crate::fuse::fuse;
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
    assert_eq!(rig.await_lines(N1, 1), ["ok"], "{case} under {faults:?}");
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
fn as_root_known_bug_n_18_a_signal_never_interrupts_a_sync() {
    assert_holds_on(NodeSpec { disk: fuse(Persistence::Journal), ..script("") }, "sync", "", &[]);
}

#[test]
fn known_bug_d_80_a_wait_that_is_asleep_when_the_clock_slows_lasts_until_its_deadline() {
    assert_holds("asleep", "", &[&[FAST, SLOW]]);
}
