//! The rarer calls that take a deadline, and a wait whose thread init borrows to set a timer.

use std::fs;

use results::DeviationKind;
use sandbox::health::Cause;
use sandbox::{Action, Clock, NodeSpec};
use tempfile::TempDir;

use crate::controls::{compile, shipping};
use crate::rig::*;

const HOUR_MILLIS: i64 = 3_600_000;
const WALL_WAYS: [&str; 4] = ["receive", "send", "waitv", "wait"];

fn offset(millis: i64) -> Action {
    Action::SetClock(Clock::Offset { millis })
}

/// Runs deadlines.c once the `fault` is in force.
fn waiting(arguments: &str, fault: Option<Action>) -> (Rig, TempDir) {
    let folder = compile("deadlines", include_str!("deadlines.c"), "-pthread -lrt -luring");
    let variable_clock_rate = matches!(fault, Some(Action::SetClockRate { .. }));
    let store = script(&format!("exec deadlines {arguments} 2>&1"));
    let node = NodeSpec { settable_clock: true, variable_clock_rate, ..store };
    let rig = Rig::running(1, shipping(&folder, "deadlines", node));
    fault.into_iter().for_each(|fault| rig.act(&[N1], fault));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    (rig, folder)
}

#[track_caller]
fn assert_ends_on_time(arguments: &str, fault: Option<Action>) {
    let (rig, _program) = waiting(arguments, fault.clone());
    assert_eq!(rig.await_lines(N1, 2), ["waiting", "ok"], "{arguments} under {fault:?}");
}

/// Waits until the program sleeps in its wait, and not in a trap. A kernel that hides the place says only that it sleeps.
fn await_sleep(rig: &Rig) {
    rig.await_lines(N1, 1);
    let path = format!("/proc/{}/wchan", rig.store(N1));
    let is_awake = |place: String| place == "0" || place.contains("seccomp") || place.contains("ptrace");
    assert!(eventually(|| rig.output(N1).len() > 1 || !fs::read_to_string(&path).is_ok_and(is_awake)));
}

#[test]
fn a_message_queue_and_the_newer_futex_calls_time_out_by_the_nodes_clock() {
    for way in WALL_WAYS {
        for fault in [None, Some(offset(-HOUR_MILLIS)), Some(offset(HOUR_MILLIS))] {
            assert_ends_on_time(&format!("{way} wall 100"), fault);
        }
    }
    for way in ["waitv", "wait"] {
        assert_ends_on_time(&format!("{way} monotonic 300"), Some(Action::SetClockRate { percent: -50 }));
    }
}

#[test]
fn a_jump_past_their_deadline_ends_those_calls() {
    for way in WALL_WAYS {
        for before in [None, Some(offset(-HOUR_MILLIS))] {
            let (rig, _program) = waiting(&format!("{way} wall {HOUR_MILLIS}"), before);
            await_sleep(&rig);
            drop(rig.attempt(offset(2 * HOUR_MILLIS)));
            assert_eq!(rig.await_lines(N1, 2), ["waiting", "ok"], "{way}");
        }
    }
}

/// The program has one thread, so each jump has to borrow it for its POSIX timer.
#[test]
fn a_change_of_the_clock_ends_no_timed_wait_of_the_thread_that_sets_a_timer() {
    for way in ["epoll", "signal"] {
        let (rig, _program) = waiting(&format!("{way} monotonic 1000"), None);
        await_sleep(&rig);
        let mut offsets = [-HOUR_MILLIS, HOUR_MILLIS].into_iter().cycle();
        assert!(eventually(|| {
            drop(rig.attempt(offset(offsets.next().unwrap())));
            rig.output(N1).len() > 1
        }));
        assert_eq!(rig.output(N1), ["waiting", "ok"], "{way}");
    }
}

#[test]
fn a_rings_deadline_is_kept_while_the_clock_is_true() {
    assert_ends_on_time("ring wall 100", None);
}

#[test]
fn a_rings_deadline_is_reported_only_if_its_clock_is_wrong() {
    let (jump, slow) = (Some(offset(-HOUR_MILLIS)), Some(Action::SetClockRate { percent: -50 }));
    for (arguments, fault, is_reported) in [
        ("ring wall", &jump, true),
        ("ring monotonic", &slow, true),
        ("ring wall", &None, false),
        ("ring wall", &slow, false),
        ("ring monotonic", &jump, false),
        ("ring-length wall", &jump, false),
        ("ring-length monotonic", &slow, false),
    ] {
        let (rig, _program) = waiting(&format!("{arguments} 100"), fault.clone());
        rig.await_lines(N1, 2);
        let expected = Vec::from_iter(is_reported.then_some(Cause::Deviation));
        assert_eq!(rig.problems(), expected, "{arguments} under {fault:?}");
    }
}

#[test]
fn a_rings_deadline_is_reported_if_the_clock_jumps_later() {
    let (rig, _program) = waiting("ring wall 100", None);
    rig.await_lines(N1, 2);
    drop(rig.attempt(offset(HOUR_MILLIS)));
    assert_eq!(rig.problems(), [Cause::Deviation]);
}

#[test]
fn a_rings_deadline_is_reported_if_the_clock_slows_later() {
    let (rig, _program) = waiting("ring monotonic 100", Some(Action::SetClockRate { percent: 0 }));
    rig.await_lines(N1, 2);
    assert_eq!(rig.problems(), []);
    drop(rig.attempt(Action::SetClockRate { percent: -50 }));
    assert_eq!(rig.problems(), [Cause::Deviation]);
}

/// Init can read the requests of the first ring only.
#[test]
fn a_rings_deadline_is_by_the_nodes_clock_unless_that_is_reported() {
    use DeviationKind::{RingDeadline, UnreadRing};
    for (way, kind) in [("ring", RingDeadline), ("ring-polled", UnreadRing), ("ring-registered", UnreadRing)]
    {
        let (rig, _program) = waiting(&format!("{way} wall 100"), Some(offset(-HOUR_MILLIS)));
        let outcome = rig.await_lines(N1, 2).remove(1);
        assert!(
            outcome == "ok" || (outcome == "early" && rig.deviations().contains(&kind)),
            "{way}: {outcome}"
        );
    }
}

#[test]
fn a_ring_with_no_deadline_meets_no_deviation_at_a_jump() {
    let (rig, _program) = waiting("ring-length wall 100", Some(offset(-HOUR_MILLIS)));
    assert_eq!((rig.await_lines(N1, 2).remove(1), rig.deviations()), ("ok".into(), vec![]));
}

#[test]
fn a_sockets_timeout_is_reported_for_as_long_as_any_process_has_the_socket() {
    let source = r#"int main(void) { int shared = socket(AF_INET, SOCK_DGRAM, 0);
        setsockopt(shared, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000}, sizeof(struct timeval));
        if (FORKS && !fork()) pause();
        close(shared), usleep(2000), write(1, "\n", 1), pause(); }"#;
    for forks in [1, 0] {
        let folder =
            compile("store", source, &format!("-w -DFORKS={forks} -include unistd.h -include sys/socket.h"));
        let node = NodeSpec { variable_clock_rate: true, ..script("exec store") };
        let rig = Rig::running(1, shipping(&folder, "store", node));
        rig.await_lines(N1, 1);
        drop(rig.attempt(Action::SetClockRate { percent: -50 }));
        assert_eq!(rig.deviations(), vec![DeviationKind::EarlyTimer; forks]);
    }
}
