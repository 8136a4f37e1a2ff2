//! Waits and timers that are under way when the clock changes. Each must end, and not before its deadline.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use sandbox::{Action, Clock, NodeSpec};
use tempfile::TempDir;

use crate::controls::{compile, shipping};
use crate::rig::*;

const HOUR_MILLIS: i64 = 3_600_000;
const WALL_WAYS: usize = 5;
const MONOTONIC_WAYS: usize = 14;

fn rate(percent: i32) -> Action {
    Action::SetClockRate { percent }
}

fn offset(millis: i64) -> Action {
    Action::SetClock(if millis == 0 { Clock::True } else { Clock::Offset { millis } })
}

/// A node whose waits on `clock` have begun, after the faults `before`.
fn asleep(clock: &str, millis: i64, before: &[Action]) -> (Rig, TempDir) {
    let folder = compile("asleep", include_str!("asleep.c"), "-pthread");
    let store = script(&format!("exec asleep {clock} {millis}"));
    let node = NodeSpec { settable_clock: true, variable_clock_rate: clock != "wall", ..store };
    let rig = Rig::running(1, shipping(&folder, "asleep", node));
    before.iter().for_each(|fault| rig.act(&[N1], fault.clone()));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| rig.output(N1).contains(&"asleep".to_owned())));
    (rig, folder)
}

#[track_caller]
fn assert_all_end_in_time(rig: &Rig, ways: usize) {
    let mut lines = rig.await_lines(N1, 1 + ways);
    lines.retain(|line| line != "ok");
    assert_eq!(lines, ["asleep"]);
}

#[test]
fn every_wait_and_timer_outlasts_the_slowing_of_its_clock() {
    for (before, after) in [(vec![], rate(-50)), (vec![rate(50)], rate(0))] {
        let (rig, _program) = asleep("monotonic", 1500, &before);
        // A slew lasts as long as its fault did.
        sleep(Duration::from_millis(300));
        rig.act(&[N1], after);
        assert_all_end_in_time(&rig, MONOTONIC_WAYS);
    }
}

/// A wipe resets the uptime, so the store's `CLOCK_BOOTTIME` is no longer init's. The fault outlasts the wipe.
#[test]
fn a_deadline_by_an_uptime_that_has_been_reset_outlasts_the_slowing_of_its_clock() {
    let source = r#"static long now(void) { struct timespec time; clock_gettime(CLOCK_BOOTTIME, &time);
            return time.tv_sec * 1000000000 + time.tv_nsec; }
        int main(void) { while (access("go", F_OK)) now(), usleep(1000);
            long due = now() + 1500000000, ticks; struct timespec at = {due / 1000000000, due % 1000000000};
            int timer = timerfd_create(CLOCK_BOOTTIME, 0);
            timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, at}, 0), write(1, "asleep\n", 7);
            fork() ? read(timer, &ticks, 8) : clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &at, 0);
            dprintf(1, now() >= due ? "ok\n" : "early\n"), pause(); }"#;
    let program = compile("store", source, "-w -include stdio.h -include unistd.h -include sys/timerfd.h");
    let node = NodeSpec { variable_clock_rate: true, ..script("exec store") };
    let rig = Rig::running(1, shipping(&program, "store", node));
    [rate(50), Action::Kill, Action::Wipe, Action::Start].into_iter().for_each(|it| rig.act(&[N1], it));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    rig.await_lines(N1, 1);
    drop(rig.attempt(rate(-50)));
    assert_all_end_in_time(&rig, 2);
}

/// A wait that began afresh at each change would never end.
#[test]
fn every_wait_and_timer_ends_although_the_rate_keeps_changing() {
    let (rig, _program) = asleep("monotonic", 1500, &[]);
    let mut rates = [-60, 20, 0].into_iter().cycle();
    assert!(eventually(|| {
        rig.act(&[N1], rate(rates.next().unwrap()));
        rig.output(N1).len() > MONOTONIC_WAYS
    }));
    assert_all_end_in_time(&rig, MONOTONIC_WAYS);
}

#[test]
fn every_wait_and_timer_outlasts_a_slowing_that_comes_during_a_pause() {
    for paused_millis in [0, 1600] {
        let (rig, _program) = asleep("monotonic", 1500, &[]);
        fs::write(rig.inside(N1, "/data/paused"), "").unwrap();
        rig.act(&[N1], Action::Pause);
        assert_refuted(rig.attempt(rate(-50)), "no thread has read a clock");
        sleep(Duration::from_millis(paused_millis));
        assert_confirmed(rig.probe(sandbox::Condition::Paused));
        rig.act(&[N1], Action::Resume);
        assert_all_end_in_time(&rig, MONOTONIC_WAYS);
    }
}

/// As in Linux, the waits go on until the clock has come back.
#[test]
fn every_wall_clock_wait_and_timer_outlasts_a_jump_back() {
    for before in [0, HOUR_MILLIS] {
        let (rig, _program) = asleep("wall", 3000, &[offset(before)]);
        let began = fs::metadata(rig.inside(N1, "/data/go")).unwrap().modified().unwrap();
        rig.act(&[N1], offset(before - HOUR_MILLIS));
        let was_too_late = began.elapsed().unwrap() > Duration::from_secs(3);
        sleep(Duration::from_millis(3100));
        assert!(was_too_late || rig.output(N1) == ["asleep"], "{:?}", rig.output(N1));
        rig.act(&[N1], offset(before));
        rig.await_lines(N1, 1 + WALL_WAYS);
    }
}

#[test]
fn a_jump_past_their_deadline_ends_every_wall_clock_wait_and_timer() {
    let (rig, _program) = asleep("wall", HOUR_MILLIS, &[]);
    rig.act(&[N1], offset(2 * HOUR_MILLIS));
    assert_all_end_in_time(&rig, WALL_WAYS);
}

/// A thread may find the clock moved back between the end of its wait and its next reading.
#[test]
fn every_wall_clock_wait_and_timer_ends_under_a_strobe() {
    let (rig, _program) = asleep("wall", 1000, &[]);
    rig.act(
        &[N1],
        Action::SetClock(Clock::Strobe { millis: -HOUR_MILLIS, period: Duration::from_millis(1) }),
    );
    rig.await_lines(N1, 1 + WALL_WAYS);
}

/// Its threads get so little of a core that one may not run between two jumps, or may be ending as init turns to it.
#[test]
fn every_wall_clock_wait_of_a_starved_store_ends_under_a_strobe() {
    let folder = compile("asleep", include_str!("asleep.c"), "-pthread");
    let store = script("touch go; (while :; do :; done) & exec nice -n 10 asleep wall 2000");
    let rig = Rig::running(1, shipping(&folder, "asleep", NodeSpec { settable_clock: true, ..store }));
    rig.await_lines(N1, 1);
    let strobe = Clock::Strobe { millis: -HOUR_MILLIS, period: Duration::from_millis(1) };
    rig.act(&[N1], Action::SetClock(strobe));
    rig.await_lines(N1, 1 + WALL_WAYS);
}
