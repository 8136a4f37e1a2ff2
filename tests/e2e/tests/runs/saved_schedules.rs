//! A run's `schedule.toml` runs its faults again.
//!
//! A fault that an event timed waits for that event again. The store decides whether and where that comes, so such a fault
//! must hit the node of this run's event. Every other fault must hit the nodes that it hit before.

use std::fs;

use e2e::{Outcome, Setup};
use plan::{Party, Step};
use results::journal::{Episode, Injection};
use verdict::RunDir;

use crate::verdicts::FOUR_FAULTS;

fn standing_episodes(outcome: &Outcome) -> Vec<Episode> {
    let episodes = RunDir::at(outcome.folder()).facts().unwrap().journal.episodes;
    episodes.into_iter().filter(Episode::stands).collect()
}

/// A fault that met no request does not count, but it ran.
fn has_run(fault: &Injection) -> bool {
    fault.took_effect() || fault.is_forgone
}

/// Returns whether an event chose the fault's nodes.
fn assert_repeats(original: &Injection, episode: &Episode, step: &Step, repeated: &Injection) -> bool {
    let context = format!("{original} was repeated as {repeated:#?} in {episode:#?}");
    assert_eq!(repeated.fault.kind(), original.fault.kind(), "{context}");
    let wait = episode.wait_for(&step.at.after);
    if wait.is_some_and(|wait| !wait.occurred) {
        assert!(!has_run(repeated), "{context}");
        return false;
    }
    assert!(has_run(repeated), "{context}");
    if episode.script.parties(step.fault.groups()).next().is_none() {
        assert_eq!(repeated.fault.groups(), original.fault.groups(), "{context}");
        return false;
    }
    let (found, _) = wait.and_then(|wait| wait.found.clone()).expect(&context);
    for (names, nodes) in step.fault.groups().into_iter().zip(repeated.fault.groups()) {
        let names_the_node = episode.script.parties([names]).any(|(_, party)| party == Party::Node);
        assert_eq!(nodes.contains(&found), names_the_node, "{context}");
    }
    true
}

/// Returns how many faults were aimed by their events.
fn assert_runs_the_same_faults_again(flags: &[&str]) -> usize {
    let first = Setup::new(FOUR_FAULTS).flags(&["--duration=8s"]).flags(flags).finish();
    first.assert_pass();
    let again = Setup::exactly(&fs::read_to_string(first.folder().join("schedule.toml")).unwrap()).finish();
    again.assert_pass();

    let (first, again) = (standing_episodes(&first), standing_episodes(&again));
    let originals = Vec::from_iter(first.iter().flat_map(|episode| &episode.faults).filter(|it| has_run(it)));
    let steps =
        Vec::from_iter(again.iter().flat_map(|it| (0..it.faults.len()).map(move |index| (it, index))));
    assert!(originals.len() >= 4 && steps.len() == originals.len(), "{first:#?} {again:#?}");
    let pairs = originals.into_iter().zip(steps);
    let is_aimed = |(original, (episode, index)): &(&Injection, (&Episode, usize))| {
        assert_repeats(original, episode, &episode.script.steps[*index], &episode.faults[*index])
    };
    pairs.filter(is_aimed).count()
}

#[test]
fn the_saved_schedule_runs_the_same_faults_again() {
    assert_runs_the_same_faults_again(&[]);
}

#[test]
fn a_saved_fault_that_an_event_aimed_follows_that_event() {
    let aimed = |seed: u32| {
        assert_runs_the_same_faults_again(&["--engine=simulated", "--rate=100", &format!("--seed={seed}")])
    };
    assert!((1..=30).any(|seed| aimed(seed) > 0), "no repeated fault was aimed by an event");
}
