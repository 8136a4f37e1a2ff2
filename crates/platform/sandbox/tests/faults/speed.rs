//! Nodes whose clocks all run several times as fast, as seen by unmodified programs.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use history::NodeId;
use sandbox::{Action, Clock, ClockSpeed, NodeSpec};

use crate::rates::{WAIT_MILLIS, fresh_waits, running_at};
use crate::rig::*;

/// No wait may end early by the node's clock. Each must at some time be quicker than in true time, however busy the machine.
fn assert_waits_run_at(rig: &Rig, factor: i64) {
    let mut shortest = Vec::new();
    let are_hastened = eventually(|| {
        let waits = fresh_waits(rig);
        shortest.resize(waits.len(), i64::MAX);
        for ((name, seen, real), shortest) in waits.iter().zip(&mut shortest) {
            assert!((seen - real * factor).abs() <= 3 * factor, "{name}: {seen} ms seemed to pass in {real}");
            assert!(*seen >= WAIT_MILLIS - 1, "{name} ended after {seen} ms");
            *shortest = (*shortest).min(*real);
        }
        shortest.iter().all(|&real| real < WAIT_MILLIS * 3 / 4)
    });
    assert!(are_hastened, "{shortest:?}");
}

#[test]
fn every_kind_of_wait_follows_the_speed_and_a_rate_on_top_of_it() {
    let (rig, _program) =
        running_at(include_str!("rates.c"), Some(ClockSpeed { factor: 8, origin: SystemTime::now() }));
    assert_waits_run_at(&rig, 8);
    rig.act(&[N1], Action::SetClockRate { percent: -50 });
    assert_waits_run_at(&rig, 4);
}

#[test]
fn wall_clocks_gain_from_one_origin_through_a_restart_and_a_jump() {
    let origin = SystemTime::now() - Duration::from_secs(1000);
    let node = script("while date +%s%N; do sleep 0.2; done");
    let rig = Rig::running(
        2,
        NodeSpec { speed: Some(ClockSpeed { factor: 4, origin }), settable_clock: true, ..node },
    );
    let assert_ahead_by = |node: NodeId, seconds: u64| {
        let expected = || origin + origin.elapsed().unwrap() * 4 + Duration::from_secs(seconds);
        let earliest = expected();
        let line = rig.await_lines(node, rig.output(node).len() + 2).pop().unwrap();
        let seen = UNIX_EPOCH + Duration::from_nanos(line.parse().unwrap());
        assert!((earliest..=expected()).contains(&seen), "{node} saw {seen:?} after {earliest:?}");
    };
    assert_ahead_by(N1, 0);
    rig.act(&[N2], Action::Kill);
    rig.act(&[N2], Action::Start);
    assert_ahead_by(N2, 0);
    rig.act(&[N1], Action::SetClock(Clock::Offset { millis: 500_000 }));
    assert_ahead_by(N1, 500);
    assert_ahead_by(N2, 0);
}

/// A trapped wait blocks for init, and for its tracer, before it blocks for its timeout.
#[test]
fn frequent_waits_come_to_be_converted_with_no_trap() {
    let speed = Some(ClockSpeed { factor: 8, origin: SystemTime::now() });
    let (rig, _program) = running_at(include_str!("speed.c"), speed);
    // The others are made by the C library's own functions, whose code depends on its version.
    let by_syscall = [0, 1, 2, 4, 6];
    for percent in [0, -50, 50] {
        if percent != 0 {
            // A wait that is under way at the change would end early.
            rig.act(&[N1], Action::Kill);
            drop(rig.attempt(Action::SetClockRate { percent }));
            rig.act(&[N1], Action::Start);
        }
        let mut line = String::new();
        let are_converted = eventually(|| {
            line = rig.await_lines(N1, rig.output(N1).len() + 1).pop().unwrap();
            line.split(',').enumerate().all(|(kind, figures)| {
                let (millis, blocks) = figures.split_once(' ').expect(&line);
                millis.parse::<u32>().expect(&line) < 3 * 32 && (blocks == "1" || !by_syscall.contains(&kind))
            })
        });
        assert!(are_converted, "at {percent}%: {line}");
    }
}
