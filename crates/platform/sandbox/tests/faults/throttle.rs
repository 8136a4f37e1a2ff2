//! A store that is starved of CPU.

use std::fs;
use std::time::{Duration, Instant};

use sandbox::{Action, Clock, Condition, NodeSpec, State};

use crate::rig::*;

const SPIN: &str = "while :; do : $EPOCHREALTIME; done";
const STARVE: Action = Action::SetCpuShare { percent: 5 };
const HEAL: Action = Action::SetCpuShare { percent: 100 };

fn is_runnable(process: u32) -> bool {
    fs::read_to_string(format!("/proc/{process}/status")).unwrap().contains("State:\tR")
}

/// A busy host can make a stop late, but not short.
#[test]
fn a_spinning_store_is_stopped_again_and_again_until_the_heal() {
    let rig = Rig::running(1, script(SPIN));
    let store = rig.store(N1);
    rig.act(&[N1], STARVE);
    for _ in 0..3 {
        assert!(eventually(|| !is_runnable(store)));
        let used = rig.sandbox.status(N1).unwrap().store_cpu;
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().store_cpu > used));
    }
    assert_confirmed(rig.probe(Condition::CpuStarved));
    rig.act(&[N1], HEAL);
    assert_refuted(rig.probe(Condition::CpuStarved), "all the CPU");
    let healed = Instant::now();
    while healed.elapsed() < Duration::from_millis(50) {
        assert!(is_runnable(store));
    }
}

#[test]
fn starvation_outlasts_other_faults_and_disturbs_none() {
    let program = "while date; do sleep 0.001; done >/dev/null";
    let rig =
        Rig::running(1, NodeSpec { settable_clock: true, variable_clock_rate: true, ..script(program) });
    rig.act(&[N1], Action::SetCpuShare { percent: 50 });
    for round in 1..=3 {
        rig.act(&[N1], Action::Pause);
        assert_refuted(rig.probe(Condition::CpuStarved), "paused");
        std::thread::sleep(Duration::from_millis(30));
        assert_confirmed(rig.probe(Condition::Paused));
        for action in
            [Action::Resume, Action::SetClock(Clock::Offset { millis: round }), Action::Kill, Action::Start]
        {
            rig.act(&[N1], action);
        }
        assert_confirmed(rig.probe(Condition::CpuStarved));
        assert_confirmed(rig.probe(Condition::Running));
    }
    rig.act(&[N1], Action::Pause);
    rig.act(&[N1], HEAL);
    assert_confirmed(rig.probe(Condition::Paused));
    let status = rig.sandbox.status(N1).unwrap();
    assert_eq!((status.state, status.unplanned_exits), (State::Paused, 0));
}

#[test]
fn as_root_sabotage_a_process_that_the_freezer_does_not_reach() {
    let rig = Rig::running(1, script(IDLE));
    let _escapee = rig.intrude(N1, IDLE);
    assert_refuted(rig.attempt(STARVE), "running at the end of its last");
}
