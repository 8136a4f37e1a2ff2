//! Which hunts become what a later one is compared with.

use super::*;

fn gate_of(name: &str) -> Settings {
    let base = Build { name: name.into(), failures: [(STALE.into(), 1)].into(), ..Build::default() };
    Settings { against: Some(base), ..settings(100) }
}

fn is_recorded(settings: Settings, fate: fn(&Plan, &mut ChaCha8Rng) -> Fate) -> bool {
    let (world, ..) = World::new(0, settings, 2, 0.0).run(fate);
    world.hunt.ledger().why_no_baseline("main", &world.settings).is_none()
}

#[test]
fn only_a_whole_and_valid_hunt_is_recorded() {
    let one_fails: fn(&Plan, &mut ChaCha8Rng) -> Fate =
        |plan, _| if plan.seed == 101 { Fate::Fails } else { Fate::Passes };
    assert!(is_recorded(gate_of("main"), one_fails) && is_recorded(settings(100), one_fails));
    assert!(!is_recorded(Settings { min_episodes: 1000, ..gate_of("main") }, one_fails));
    assert!(!is_recorded(Settings { min_episodes: 1000, ..settings(100) }, one_fails));
    assert!(is_recorded(Settings { min_episodes: 1000, ..settings(100) }, |_, _| Fate::Fails));
    assert!(!is_recorded(Settings { fail_fast: true, ..settings(100) }, one_fails));
    assert!(!is_recorded(settings(100), |_, _| Fate::Garbles));
    let clean = |name: &str| Settings {
        against: Some(Build { name: name.into(), ..Build::default() }),
        ..settings(100)
    };
    assert!(is_recorded(clean("v1"), one_fails) && !is_recorded(clean("main"), one_fails));
}

#[test]
fn a_gate_that_was_cancelled_after_its_first_run_is_not_recorded() {
    let mut world = World::new(0, gate_of("main"), 1, 0.0);
    world.fate = |_, _| Fate::Fails;
    while world.hunt.ledger().tally.runs() == 0 {
        world.serve(&["m0".to_owned()]);
        world.now_s += 1;
    }
    world.hunt.interrupt();
    let (world, ..) = world.run(|_, _| Fate::Fails);
    assert!(world.hunt.ledger().why_no_baseline("main", &world.settings).unwrap().contains("interrupted"));
}

#[test]
fn known_bug_kn_1_a_known_failure_that_spoils_far_more_keys_is_new() {
    let World { mut hunt, plans, .. } = World::new(0, settings(100), 0, 0.0);
    let order = hunt.assign(Duration::ZERO, "a", 1, &plans).remove(0);
    let run = Run { order, fate: Fate::Fails, ends_s: 20, is_cancelled: false, saved_s: None };
    let [before, now] = [(20, 2), (10, 30)].map(|(runs, keys)| {
        let (mut build, mut summary) = (Build::default(), run.summary(Fate::Fails));
        summary.failures[0].count = keys;
        (0..runs).for_each(|_| build.add_runs(&Build::of_run(&summary)));
        build
    });
    assert!(before.change_in(&now, STALE).is_some());
}
