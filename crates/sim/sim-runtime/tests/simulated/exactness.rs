//! Nothing of the real machine reaches a guest, and the seed decides the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use sim_supervisor::*;

use crate::rig::{Programs, Rig};

#[test]
fn a_guest_sees_a_fixed_processor_and_only_the_seeds_randomness() {
    let programs = Programs::build(&["machine"]);
    let [first, replay, other] = [1, 1, 2].map(|seed| Rig::of(&programs, 1, seed).run(0, "machine"));
    assert_eq!(first, replay);
    let same: Vec<_> =
        first.lines().zip(other.lines()).filter(|(one, other)| one == other).map(|pair| pair.0).collect();
    let fixed = [
        "model 306c3, core 0, rdrand 0",
        "avx2 1, avx512 0",
        "xcr0 7, rdpid 0, rdtscp 0, getcpu 0, carry 1, ticks 1000",
        "table f f, vdso 0",
    ];
    assert_eq!(same[..4], fixed);
    assert!(
        same.len() == 5 && same[4].starts_with("0x3000"),
        "only the addresses are the same too: {same:?}"
    );
}

#[test]
fn generated_code_sees_that_processor_too_or_else_the_supervisor_is_told() {
    let programs = Programs::build(&["machine"]);
    let mut rig = Rig::of(&programs, 1, 0);
    let output = rig.run(0, "machine generated");
    let can_trap = std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault");
    assert_eq!(matches!(rig.other_events[..], [Event::MayNotReplay { .. }]), !can_trap);
    assert!(!can_trap || output.contains(&format!("= {}\n", 0x306c3)), "{output}");
    assert_eq!(Rig::of(&programs, 1, 0).run(0, "machine generated").lines().last(), output.lines().last());
}

#[test]
fn all_registers_survive_calls_signals_and_other_threads() {
    let programs = Programs::build(&["registers"]);
    Rig::of(&programs, 1, 1).run(0, &format!("registers {}", is_x86_feature_detected!("avx512f")));
}

#[test]
fn a_race_between_two_locked_sections_shows_for_some_seeds_and_replays() {
    let programs = Programs::build(&["scenes"]);
    let lost = |seed| Rig::of(&programs, 1, seed).run(0, "scenes lost_update");
    let (seed, count) =
        (0..200).map(|seed| (seed, lost(seed))).find(|(_, count)| count != "0").expect("no update was lost");
    assert_eq!(lost(seed), count);
}

#[test]
fn a_busy_wait_is_interrupted_at_the_same_point_in_every_replay() {
    let programs = Programs::build(&["scenes"]);
    let run = |_| {
        let mut rig = Rig::of(&programs, 1, 1);
        let output = rig.run(0, "scenes busy_wait");
        assert!(rig.simulation.counters().busy_waits > 0);
        (output, rig.simulation.trace())
    };
    assert_eq!(BTreeSet::from_iter((0..4).map(run)).len(), 1);
}

#[test]
fn a_wait_that_counts_its_turns_beside_generated_code_is_preempted_exactly() {
    let programs = Programs::build(&["scenes"]);
    let run = |seed| {
        let mut rig = Rig::of(&programs, 1, seed);
        (rig.run(0, "scenes counted_wait"), rig.simulation.trace())
    };
    for seed in 0..5 {
        let first = run(seed);
        assert!(first.0.ends_with("\ncounted"), "{first:?}");
        assert_eq!(first, run(seed));
    }
}

#[test]
fn stopping_to_look_changes_nothing() {
    let programs = Programs::build(&["scenes"]);
    let trace = |interval| {
        let mut rig = Rig::of(&programs, 2, 1);
        for node in [0, 0, 1] {
            rig.spawn(node, Role::Store, "scenes lost_update");
        }
        while rig.exits.len() < 3 {
            rig.run_for(interval);
            rig.simulation.inspect(NodeIndex(0)).unwrap();
            rig.simulation.take_file_events(NodeIndex(1)).unwrap();
        }
        (rig.simulation.trace(), rig.simulation.counters())
    };
    assert_eq!(trace(Duration::from_secs(1)), trace(Duration::from_nanos(27_300)));
}

#[test]
fn the_first_difference_between_two_runs_is_named() {
    let calls = |input: &[u8]| {
        let config = Config { lists_calls: true, ..Config::new(1) };
        let programs = Programs::build(&[]);
        let mut rig = Rig::new(&config, [programs.node(0)]);
        let cat = rig.spawn(0, Role::Client, "cat");
        rig.run_for(Duration::from_secs(1));
        rig.simulation.write_stdin(cat, input);
        rig.run_for(Duration::from_secs(1));
        rig.simulation.take_calls()
    };
    assert!(first_difference(&calls(b"one"), &calls(b"one")).is_none());
    let difference = first_difference(&calls(b"one"), &calls(b"three")).unwrap();
    let shown = difference.calls.each_ref().map(|call| call.as_ref().map(|call| (&*call.name, call.result)));
    assert_eq!(shown, [Some(("read", 3)), Some(("read", 5))], "{difference}");
}
