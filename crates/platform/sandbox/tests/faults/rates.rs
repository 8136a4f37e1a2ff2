//! A monotonic clock that runs fast or slow, as seen by an unmodified program.

use std::fs;
use std::os::unix::fs::FileExt;

use sandbox::{Action, Condition, NodeSpec};
use tempfile::TempDir;

use crate::rig::*;

/// What each of rates.c's waits asks for.
const WAIT_MILLIS: i64 = 120;

fn variable(store: &str) -> NodeSpec {
    NodeSpec { variable_clock_rate: true, ..script(store) }
}

fn running_the_program() -> (Rig, TempDir) {
    let folder = open_folder();
    fs::write(folder.path().join("rates.c"), include_str!("rates.c")).unwrap();
    shell(&format!("cd {}; cc -pthread -static -o rates rates.c", folder.path().display()));
    let mut node = variable("exec /files/rates");
    node.program.shipped.insert("rates".into(), folder.path().join("rates"));
    (Rig::running(1, node), folder)
}

/// For each wait that began after this call: its name, and the milliseconds that it took by the node's clock and in truth.
fn fresh_waits(rig: &Rig) -> Vec<(String, i64, i64)> {
    let lines = rig.await_lines(N1, rig.output(N1).len() + 2);
    let parse = |line: &str| match line.split(' ').collect::<Vec<_>>()[..] {
        [name, seen, real] => (name.to_owned(), seen.parse().unwrap(), real.parse().unwrap()),
        _ => panic!("{line}"),
    };
    lines.last().unwrap().split(',').map(parse).collect()
}

/// A busy machine can lengthen any wait, so each is given a few tries to be as short as it should.
fn assert_waits_run_at(rig: &Rig, percent: i64) {
    let mut shortest = Vec::new();
    let are_punctual = eventually(|| {
        let waits = fresh_waits(rig);
        shortest.resize(waits.len(), i64::MAX);
        for ((name, seen, real), shortest) in waits.iter().zip(&mut shortest) {
            assert!(
                (seen - real * (100 + percent) / 100).abs() <= 3,
                "{name}: {seen} ms seemed to pass in {real}"
            );
            assert!(*seen >= WAIT_MILLIS - 1, "{name} ended after {seen} ms");
            *shortest = (*shortest).min(*seen);
        }
        shortest.iter().all(|&seen| seen < WAIT_MILLIS * 5 / 4)
    });
    assert!(are_punctual, "{shortest:?}");
}

#[test]
fn every_kind_of_wait_matches_a_fast_or_slow_clock_and_the_heal_slews_back() {
    for percent in [50, -50] {
        let (rig, _program) = running_the_program();
        rig.act(&[N1], Action::SetClockRate { percent });
        assert_waits_run_at(&rig, percent.into());
        rig.act(&[N1], Action::SetClockRate { percent: 0 });
        assert!(eventually(|| fresh_waits(&rig).iter().all(|(_, seen, real)| (seen - real).abs() <= 3)));
        assert_waits_run_at(&rig, 0);
    }
}

/// The program aborts if any of its monotonic clocks goes back.
#[test]
fn no_clock_goes_back_while_the_rate_keeps_changing() {
    let (rig, _program) = running_the_program();
    for percent in [90, -90, 0, -90, 90, 0].repeat(50) {
        rig.act(&[N1], Action::SetClockRate { percent });
    }
    assert_confirmed(rig.probe(Condition::Running));
}

#[test]
fn a_store_that_reads_no_clock_is_no_witness_of_a_rate() {
    let rig = Rig::running(1, variable(IDLE));
    rig.act(&[N1], Action::Pause);
    assert_refuted(rig.attempt(Action::SetClockRate { percent: 10 }), "no thread has read a clock");
    assert_refuted(rig.probe(Condition::ClockRate { percent: 0 }), "is set to");
}

#[test]
fn sabotage_a_shim_that_is_given_no_rate() {
    let (rig, _program) = running_the_program();
    rig.act(&[N1], Action::SetClockRate { percent: -10 });
    // The state is the file's second page, and the rate is its ninth word.
    let page = fs::File::options().write(true).open(rig.inside(N1, "/dev/.faultline-clock")).unwrap();
    page.write_all_at(&[0; 8], 4096 + 8 * 8).unwrap();
    assert_refuted(rig.probe(Condition::ClockRate { percent: -10 }), "something else has changed");
}
