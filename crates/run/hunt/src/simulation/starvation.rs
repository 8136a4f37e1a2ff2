//! Hunts on machines that are starved of CPU for a while.

use super::*;

/// Gives this `fate` to every run that begins before the hunt is so many `seconds` old.
fn after_a_spell(mut world: World, seconds: u64, fate: fn(&Plan, &mut ChaCha8Rng) -> Fate) -> World {
    world.fate = fate;
    let names = Vec::from_iter(world.machines.keys().cloned());
    while world.now_s < seconds {
        world.serve(&names);
        world.now_s += 1;
    }
    world
}

#[test]
fn a_hunt_that_was_starved_for_all_its_time_makes_that_up_and_passes() {
    let world = World::new(0, Settings { min_episodes: 50, ..settings(90) }, 1, 0.0);
    let (_, tally, conclusion) = after_a_spell(world, 90, |_, _| Fate::Starves).run(|_, _| Fate::Passes);
    assert!(conclusion.verdict == Verdict::Pass && tally.starved >= 8, "{:?}", conclusion.problems);
}

#[test]
fn a_hunt_that_has_earned_its_pass_ends_on_time() {
    let world = after_a_spell(World::new(0, settings(100), 1, 0.0), 1, |_, _| Fate::Starves);
    let (world, _, conclusion) = world.run(|_, _| Fate::Passes);
    assert!(conclusion.verdict == Verdict::Pass && world.now_s < 105, "{}", world.now_s);
}

#[test]
fn a_seed_that_always_starves_rules_out_a_pass_within_a_bound() {
    for seconds in [70, 1000] {
        let world = World::new(0, settings(seconds), 4, 0.0);
        let (world, _, conclusion) =
            world.run(|plan, _| if plan.seed == 101 { Fate::Starves } else { Fate::Passes });
        assert!(conclusion.problems[0].contains("runs of seed 101"), "{:?}", conclusion.problems);
        assert!(conclusion.verdict == Verdict::Invalid && world.now_s < 250);
    }
}

#[test]
fn a_failures_rate_is_taken_over_the_starved_runs_too() {
    let against = |failed, runs| {
        let failures = [(STALE.into(), failed)].into();
        Some(Build { failures, runs, episodes: runs * EPISODES_A_RUN, ..Build::default() })
    };
    // The first runs starve, and only those fail.
    let hunt = |against| {
        let world = World::new(0, Settings { against, ..settings(160) }, 40, 0.0);
        let world = after_a_spell(world, 20, |_, _| Fate::StarvesAndFails);
        world.run(|_, _| Fate::Passes)
    };
    let (_, tally, _) = hunt(against(1, 1));
    let (failed, runs) = (tally.findings[0].runs(), tally.runs() + tally.starved);
    assert_eq!(tally.figures().rate_of(STALE), FailureRate { failed, tries: runs * EPISODES_A_RUN });
    assert!(hunt(against(failed, runs)).2.changed.is_empty() && !hunt(against(1, 1000)).2.changed.is_empty());
}

#[test]
fn a_starved_hunt_names_the_shortfall_and_not_its_known_failure() {
    let against = Some(Build { failures: [(STALE.into(), 1)].into(), ..Build::default() });
    let (_, tally, _) =
        World::new(0, Settings { against, ..settings(20) }, 1, 0.0).run(|_, _| Fate::StarvesAndFails);
    assert_eq!(tally.last_setback.as_deref(), Some("too few operations"));
}

#[test]
fn starved_trials_are_made_again_and_use_none_of_the_time_for_shrinking() {
    let world = World::new(0, Settings { shrink: Some(Duration::from_secs(900)), ..settings(1) }, 4, 0.0);
    let world = after_a_spell(world, 1, |_, _| Fate::Fails);
    let (_, tally, _) = after_a_spell(world, 930, |_, _| Fate::Starves).run(|_, _| Fate::Fails);
    let reduction = tally.reductions.values().next().unwrap();
    assert!(reduction.steps == Some(0) && reduction.fresh, "{reduction:?}");
}
