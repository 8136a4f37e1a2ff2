//! The real writer, recorder, stream manager and tail, in a simulated world.
//!
//! Everything runs on one thread under a paused clock, and every choice comes from one seed, so a
//! failure replays: `SEEDS=17..18 cargo test -p recorder simulation`. A fault strikes after a
//! random number of message hops, so over many seeds it falls between any two steps of the protocol.

mod actors;
mod collection;
mod disk;
mod environment;
mod events;
mod faults;
mod oracle;
mod partial_failures;
mod scenario;
mod timeouts;

use std::ops::Range;
use std::time::Duration;

use tokio::time::timeout;

use self::environment::{SeededBug, Simulation};
use self::faults::FaultMode;
use self::oracle::Outcome;
use crate::Policy;

const TWO_OF_TWO: Policy = policy(2, 2);
const TWO_OF_THREE: Policy = policy(3, 2);

const fn policy(copies: usize, quorum: usize) -> Policy {
    Policy {
        copies,
        quorum,
        commit_interval: Duration::from_millis(2),
        linger: Duration::from_millis(20),
        spread: true,
    }
}

fn seeds() -> Range<u64> {
    std::env::var("SEEDS").map_or(0..60, |range| {
        let (from, to) = range.split_once("..").expect("SEEDS looks like 0..1000");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

fn simulate(
    seed: u64,
    policy: Policy,
    fault_mode: FaultMode,
    seeded_bug: Option<SeededBug>,
) -> Result<Outcome, String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(async {
        let run = scenario::run(Simulation::new(seed, policy, seeded_bug), fault_mode);
        timeout(Duration::from_secs(600), run).await.unwrap_or(Err("the run hangs".into()))
    })
}

fn outcomes(policy: Policy, fault_mode: FaultMode) -> Vec<Outcome> {
    let outcome =
        |seed| simulate(seed, policy, fault_mode, None).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let outcomes: Vec<Outcome> = seeds().map(outcome).collect();
    let count = |of: fn(&Outcome) -> usize| outcomes.iter().map(of).sum::<usize>();
    println!(
        "{} runs, {} operations, {} faults, {} streams fenced, {} runs with a gap",
        outcomes.len(),
        count(|outcome| outcome.operations),
        count(|outcome| outcome.faults),
        count(|outcome| outcome.fenced),
        count(|outcome| usize::from(!outcome.gaps.is_empty())),
    );
    outcomes
}

fn loses_nothing(policy: Policy) {
    for (seed, outcome) in seeds().zip(outcomes(policy, FaultMode::OneAtATime)) {
        assert_eq!(outcome.gaps, [], "seed {seed}");
        assert_eq!(outcome.machines, policy.copies, "seed {seed}: copies were not restored");
        assert!(outcome.operations > 100, "seed {seed}: the load stalled");
        assert!(outcome.events > 100, "seed {seed}: the events stalled");
    }
}

fn notices_every_loss(policy: Policy) {
    let outcomes = outcomes(policy, FaultMode::Overlapping);
    let is_replay = outcomes.len() == 1;
    assert!(
        is_replay || outcomes.iter().any(|outcome| !outcome.gaps.is_empty()),
        "the overlapping faults are too mild"
    );
}

#[test]
fn two_of_two_loses_nothing_to_one_failure_at_a_time() {
    loses_nothing(TWO_OF_TWO);
}

#[test]
fn two_of_three_loses_nothing_to_one_failure_at_a_time() {
    loses_nothing(TWO_OF_THREE);
}

#[test]
fn two_of_two_notices_every_loss_in_a_storm() {
    notices_every_loss(TWO_OF_TWO);
}

#[test]
fn two_of_three_notices_every_loss_in_a_storm() {
    notices_every_loss(TWO_OF_THREE);
}

#[test]
fn a_seed_replays() {
    let run = |seed| simulate(seed, TWO_OF_TWO, FaultMode::Overlapping, None).unwrap();
    assert_eq!(run(1), run(1));
    assert_ne!(run(1).trace, run(2).trace);
}

/// Each seeded bug must be detected, or the tests above would prove nothing.
#[test]
fn seeded_bugs_are_caught() {
    for seeded_bug in
        [SeededBug::FenceIsForgotten, SeededBug::FenceTrustsTheDisk, SeededBug::WriteDoesNotCompare]
    {
        let objection =
            |seed, seeded_bug| simulate(seed, TWO_OF_TWO, FaultMode::Overlapping, seeded_bug).err();
        let caught = (0..300).find_map(|seed| Some((seed, objection(seed, Some(seeded_bug))?)));
        let (seed, why) = caught.unwrap_or_else(|| panic!("{seeded_bug:?} went unnoticed"));
        println!("{seeded_bug:?}: {why}");
        assert_eq!(objection(seed, None), None, "seed {seed} fails without {seeded_bug:?} too");
    }
}
