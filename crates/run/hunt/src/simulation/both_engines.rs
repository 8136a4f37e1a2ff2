//! Hunts that make simulated runs beside their real ones.

use super::*;

type Fates = fn(&Plan, &mut ChaCha8Rng) -> Fate;

fn both(seconds: u64) -> Settings {
    Settings { both_engines: true, ..settings(seconds) }
}

fn hunt(settings: Settings, fates: Fates) -> (World, Tally, Conclusion) {
    World::new(0, settings, 4, 0.0).run(fates)
}

fn if_simulated(plan: &Plan, fate: Fate) -> Fate {
    if plan.engine.is_simulated() { fate } else { Fate::Passes }
}

/// The engines of a hunt's first runs on one machine, with their seeds.
fn first_runs(settings: Settings, slots: Slots) -> (Vec<u64>, Vec<u64>) {
    let World { mut hunt, plans, .. } = World::new(0, settings, 0, 0.0);
    hunt.capacity = slots;
    let orders = hunt.assign(Duration::ZERO, "a", slots, &plans);
    let on = |engine| orders.iter().filter(|it| it.plan.engine == engine).map(|it| it.plan.seed).collect();
    (on(Engine::Real), on(Engine::Simulated))
}

#[test]
fn most_cores_simulate_and_one_run_is_always_real() {
    let split = |settings, cores: usize| {
        let (real, simulated) = first_runs(settings, Slots { real: cores.div_ceil(2), simulated: cores });
        (real.len(), simulated.len())
    };
    assert_eq!(
        [1, 2, 4, 8, 32].map(|cores| split(both(100), cores)),
        [(1, 0), (1, 1), (1, 2), (1, 6), (4, 24)]
    );
    assert_eq!(split(Settings { real_episodes_first: 1, ..both(100) }, 32), (16, 0));
    assert_eq!(split(Settings { cannot_simulate: Some("why".into()), ..both(100) }, 32), (16, 0));
    assert_eq!(first_runs(both(100), 3.into()), (vec![100], vec![101, 102]));
}

#[test]
fn simulations_make_room_for_one_real_replay_at_a_time() {
    let World { mut hunt, plans, .. } = World::new(0, both(100), 0, 0.0);
    hunt.capacity = Slots { real: 4, simulated: 8 };
    let mut orders = hunt.assign(Duration::ZERO, "a", hunt.capacity, &plans);
    let mut later = Vec::<Order>::new();
    let mut after = |fate| {
        let run =
            Run { order: orders.pop().unwrap(), fate, ends_s: 0, is_cancelled: false, saved_s: Some(0) };
        let running =
            orders.iter().chain(&later).map(|it| (it.number, RunState::Running { has_failed: false }));
        hunt.receive("a", running.chain([(run.order.number, run.state(0))]).collect());
        let begun = hunt.assign(Duration::ZERO, "a", hunt.capacity, &plans);
        later.extend(begun.iter().cloned());
        Vec::from_iter(begun.iter().map(|it| it.plan.engine))
    };
    let begun = [Fate::Fails, Fate::Passes, Fate::Passes].map(&mut after);
    assert_eq!(begun, [vec![], vec![Engine::Real], vec![Engine::Simulated]]);
}

#[test]
fn a_starved_real_run_ends_the_simulations_only_on_a_single_machine() {
    for machines in [1, 4] {
        let (_, tally, conclusion) = World::new(0, both(2000), machines, 0.0).run(|plan, rng| {
            if plan.engine.is_real() { sometimes(0.05, Fate::Starves, rng) } else { Fate::Passes }
        });
        assert!(tally.starved > 0 && conclusion.verdict == Verdict::Pass, "{tally:?}");
        assert_eq!(tally.extra.problem.is_some(), machines == 1);
    }
}

#[test]
fn a_plan_that_a_simulation_refuses_or_whose_rate_is_too_heavy_gets_the_real_hunt() {
    let with_latency: fn(&mut Plan) = |plan| plan.store.objectives.latency = Some(Duration::from_millis(100));
    let heavy: fn(&mut Plan) = |plan| (plan.workload.rate, plan.workload.vary) = (40_000, false);
    for (change, why) in [(with_latency, "objective for latency"), (heavy, "rate is fixed")] {
        let [real, both] = [settings(100), both(100)].map(|settings| {
            let mut world = World::new(0, settings, 4, 0.0);
            change(&mut world.plans.0);
            world.run(|_, _| Fate::Passes)
        });
        assert_eq!((both.2.verdict, &both.0.seeds), (Verdict::Pass, &real.0.seeds));
        assert!(both.1.extra.problem.as_ref().unwrap().contains(why), "{:?}", both.1.extra);
    }
}

#[test]
fn simulated_episodes_earn_no_pass() {
    let (_, tally, conclusion) = hunt(both(100), |_, _| Fate::Passes);
    assert!(conclusion.verdict == Verdict::Pass && tally.extra.runs() > 5 * tally.own_runs(), "{tally:?}");
    let min_episodes = tally.coverage.episodes + 1;
    let (.., short) = hunt(Settings { min_episodes, ..both(100) }, |_, _| Fate::Passes);
    assert!(short.verdict == Verdict::Invalid && short.problems[0].contains("--min-episodes"));

    let (.., starved) =
        hunt(both(20), |plan, _| if plan.engine.is_real() { Fate::Starves } else { Fate::Passes });
    assert!(starved.problems[0].contains("no run was completed"), "{:?}", starved.problems);
    let (.., no_first) = hunt(both(20), |plan, _| match (plan.engine, plan.seed) {
        (Engine::Real, 100) => Fate::Starves,
        _ => Fate::Passes,
    });
    assert!(no_first.problems[0].contains("every kind of fault"), "{:?}", no_first.problems);
}

#[test]
fn a_simulated_run_that_tests_too_little_costs_no_pass_and_a_suspicious_one_does() {
    let (_, tally, conclusion) = hunt(both(100), |plan, _| if_simulated(plan, Fate::IsInvalid));
    assert!(conclusion.verdict == Verdict::Pass && tally.extra.fell_short > 10, "{tally:?}");
    assert_eq!(hunt(both(100), |plan, _| if_simulated(plan, Fate::Garbles)).2.verdict, Verdict::Invalid);
}

#[test]
fn a_missing_call_in_mid_hunt_gives_the_cores_back_to_real_runs() {
    let (_, real, _) = hunt(settings(600), |_, _| Fate::Passes);
    let (_, tally, conclusion) =
        hunt(
            both(600),
            |plan, _| if plan.seed >= 110 { if_simulated(plan, Fate::CallsTooMuch) } else { Fate::Passes },
        );
    assert_eq!(
        (conclusion.verdict, tally.extra.problem.as_deref()),
        (Verdict::Pass, Some("n1 called msgget"))
    );
    assert!(tally.extra.runs() > 0 && !tally.extra.unfit.is_empty());
    assert!(tally.own_runs() + 12 >= real.runs(), "{} and {}", tally.own_runs(), real.runs());
}

#[test]
fn a_crash_whose_control_fails_is_dropped_only_once_its_real_replays_have_passed() {
    fn verdict<const FATE_OF_REPLAYS: usize>() -> Verdict {
        let fates: Fates = |plan, _| match plan.faults.kinds.is_empty() {
            true => [Fate::Passes, Fate::Crashes, Fate::Garbles, Fate::IsInvalid][FATE_OF_REPLAYS],
            false => if_simulated(plan, Fate::Crashes),
        };
        hunt(both(10), fates).2.verdict
    }
    assert_eq!(
        [verdict::<0>(), verdict::<1>(), verdict::<2>(), verdict::<3>()],
        [Verdict::Pass, Verdict::StoreFailure, Verdict::Invalid, Verdict::Invalid]
    );
}

#[test]
fn a_simulated_violation_stands_and_is_replayed_on_the_real_engine_through_any_trouble() {
    // The first kill is five episodes before the violation.
    let recurs: Fates = |plan, _| {
        let mut steps = plan.faults.scripts.iter().flat_map(|it| &it.steps);
        if steps.any(|step| step.fault.groups()[0].0 == ["n1"]) {
            Fate::Fails
        } else {
            if_simulated(plan, Fate::Fails)
        }
    };
    for seed in 0..SEEDS / 5 {
        let hunt = |fates| World::new(seed, both(100), 4, 0.0005).run(fates);
        let (_, tally, conclusion) = hunt(|plan, _| if_simulated(plan, Fate::Fails));
        assert_eq!((conclusion.verdict, tally.findings[0].own.runs), (Verdict::Violation, 0));
        assert_eq!(tally.leads[0].replays, 3, "seed {seed}");
        let (_, tally, _) = hunt(recurs);
        assert!(tally.has_reproduced(&tally.leads[0]) && tally.findings[0].engine_of_run.is_simulated());
    }
}

#[test]
fn a_correct_store_passes_on_both_engines_through_any_trouble() {
    for seed in 0..SEEDS / 2 {
        let (.., conclusion) = World::new(seed, both(200), 8, 0.0005).run(|_, _| Fate::Passes);
        assert_eq!(conclusion.verdict, Verdict::Pass, "seed {seed}: {:?}", conclusion.problems);
    }
}

#[test]
fn a_gate_compares_each_engines_rate_with_that_engines_alone() {
    let only_simulated: Fates = |plan, _| if_simulated(plan, Fate::Fails);
    let base = hunt(both(200), only_simulated).0.hunt.ledger().as_build("earlier", Engine::Real, None);
    assert!(base.had_both_engines && base.failures.is_empty());
    let gate = |settings, fates| hunt(Settings { against: Some(base.clone()), ..settings }, fates).2;

    // The share of simulated runs changes the rate over both engines, and not the bug.
    for jobs in [2, 8] {
        assert_eq!(
            gate(Settings { jobs, ..both(200) }, only_simulated).verdict_of_new_failures,
            Verdict::Pass
        );
    }
    assert!(gate(both(200), |_, _| Fate::Fails).changed.contains_key(STALE));
    assert_eq!(gate(both(200), |_, _| Fate::Passes).gone[0].signature, STALE);
    assert_eq!(gate(settings(200), |_, _| Fate::Passes).gone, [], "a real hunt could not have seen it");
}

#[test]
fn the_last_simulations_are_cancelled_unless_final_reads_decide_whether_a_failure_is_known() {
    let is_cancelled = |signature: &str, is_of_base: bool| {
        let base = Build { failures: [(signature.into(), 1)].into(), ..Build::default() };
        let settings = Settings { against: is_of_base.then(|| base.clone()), ..both(100) };
        let World { mut hunt, mut plans, .. } = World::new(0, settings, 0, 0.0);
        plans.0.known_failures.extend(base.known_failures(false).filter(|_| !is_of_base));
        hunt.capacity = 2.into();
        let mut orders = hunt.assign(Duration::ZERO, "a", hunt.capacity, &plans);
        let extra = (orders.pop().unwrap().number, RunState::Running { has_failed: false });
        let real = Run {
            order: orders.remove(0),
            fate: Fate::Passes,
            ends_s: 0,
            is_cancelled: false,
            saved_s: Some(0),
        };
        hunt.advance(Duration::from_secs(100));
        hunt.receive("a", vec![(real.order.number, real.state(0)), extra.clone()])
            .contains(&(extra.0, Directive::Cancel))
    };
    for is_of_base in [false, true] {
        let known = ["register/lost-write", "queue/false-empty", "queue/duplicate"];
        assert_eq!(known.map(|signature| is_cancelled(signature, is_of_base)), [false, false, true]);
    }
}

#[test]
fn only_the_real_share_of_a_hunts_jobs_sets_its_pace() {
    let own =
        |settings| [3, 12].map(|jobs| Hunt::most_own_jobs(&Settings { jobs, ..Settings::clone(settings) }));
    let (on_both, real) = (both(100), Settings { cannot_simulate: Some("why".into()), ..both(100) });
    assert_eq!([own(&on_both), own(&real)], [[1, 3], [3, 12]]);
}
