//! The search, in simulated time, against a bug that needs three of eighteen steps and then shows only by chance.

use std::path::Path;

use plan::{Fault, Overrides, Script, Step};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const PLAN: &str = r#"
store = { nodes = 20, port = 1, command = ["store"], adapter.kind = "refstore" }
faults.quiet = "100ms"
"#;
/// Each step kills a node of its own, by which the bug knows it.
const NEEDED: [&str; 3] = ["n8", "n13", "n15"];
const LEAST_HOLD: Duration = Duration::from_millis(400);
const SEEDS: u64 = 20;

fn search(time: Duration) -> Search {
    let kill = |node| {
        Step::new(Duration::ZERO, Duration::from_secs(1), Fault::Kill(format!("n{node}").parse().unwrap()))
    };
    let script = |episode: usize| Script {
        steps: (1..=3).map(|step| kill(3 * episode + step)).collect(),
        ..Script::default()
    };
    let scripts: Vec<Script> = (0..6).map(script).collect();
    let last = |episodes| Schedule::of(scripts.iter().enumerate().skip(scripts.len() - episodes));
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    Search::new(
        plan,
        Origin { schedules: vec![last(3), last(1), last(6)], shown_after: Duration::from_secs(60) },
        time,
    )
}

fn steps(plan: &Plan) -> impl Iterator<Item = &Step> {
    plan.faults.scripts.iter().flat_map(|script| &script.steps)
}

fn provokes(plan: &Plan) -> bool {
    let kills = |node: &str, step: &Step| {
        step.fault.groups()[0].0 == [node] && step.fixed_length() >= Some(LEAST_HOLD)
    };
    NEEDED.iter().all(|node| steps(plan).any(|step| kills(node, step)))
}

/// Failures come at random, with the `chance` of the run's plan in each [`FIRST_LOAD`]. Returns how long the search took.
fn simulate(search: &mut Search, jobs: usize, seed: u64, chance: impl Fn(&Plan) -> f64) -> Duration {
    let (mut rng, mut now, mut running) = (SmallRng::seed_from_u64(seed), Duration::ZERO, Vec::new());
    let time = search.time;
    while now < time {
        while running.len() < jobs
            && let Some((trial, plan)) = search.propose(time - now, jobs)
        {
            let load = plan.workload.duration;
            let failed_after = {
                let loads = rng.random::<f64>().ln() / (1.0 - chance(&plan)).ln();
                let after = Duration::try_from_secs_f64(FIRST_LOAD.as_secs_f64() * loads).ok();
                after.filter(|&after| after < load)
            };
            running.push((now + failed_after.unwrap_or(load) + RUN_OVERHEAD, trial, failed_after));
        }
        running.sort_by_key(|&(end, ..)| std::cmp::Reverse(end));
        let Some((end, trial, failed_after)) = running.pop() else { break };
        now = end;
        search.observe(trial, failed_after);
        let obsolete: Vec<_> = running.extract_if(.., |(_, trial, _)| search.is_obsolete(*trial)).collect();
        obsolete.into_iter().for_each(|(_, trial, _)| search.abandon(trial));
    }
    now
}

/// How many of the seeds end with just the needed steps.
fn minimal(time: Duration, jobs: usize, chance: f64) -> u64 {
    let is_minimal = |&seed: &u64| {
        let mut search = search(time);
        simulate(&mut search, jobs, seed, |plan| if provokes(plan) { chance } else { 0.0 });
        search.best().is_some_and(|best| provokes(best.plan) && best.steps == NEEDED.len())
    };
    let minimal = (0..SEEDS).filter(is_minimal).count() as u64;
    println!("{minimal} of {SEEDS} minimal in {time:?} with {jobs} jobs and a chance of {chance}");
    minimal
}

#[test]
fn a_bug_that_always_shows_ends_with_its_own_steps_shortened_and_twenty_fresh_runs() {
    let mut search = search(Duration::from_secs(24 * 3600));
    let took = simulate(&mut search, 1, 0, |plan| provokes(plan).into());
    let best = search.best().unwrap();
    let holds: Vec<_> = steps(best.plan).map(|step| step.fixed_length().unwrap().as_millis()).collect();
    assert_eq!((holds, best.reproduced, best.tries), (vec![500; 3], 20, 20));
    assert!(best.fresh);
    assert!(took < search.time, "it ends by itself");
}

#[test]
fn a_bug_that_shows_only_sometimes_is_shrunk_all_the_same() {
    let minutes = |minutes: u64| Duration::from_secs(60 * minutes);
    assert!(minimal(minutes(5), 16, 0.9) >= SEEDS * 9 / 10);
    assert!(minimal(minutes(15), 16, 0.5) >= SEEDS * 8 / 10);
    assert!(minimal(minutes(30), 16, 0.2) >= SEEDS * 6 / 10);
}

#[test]
fn one_lucky_run_seldom_replaces_a_reliable_schedule() {
    let is_reliable = |&seed: &u64| {
        let mut search = search(Duration::from_secs(3600));
        simulate(&mut search, 4, seed, |plan| if provokes(plan) { 0.95 } else { 0.03 });
        provokes(search.best().unwrap().plan)
    };
    let reliable = (0..SEEDS).filter(is_reliable).count() as u64;
    println!("{reliable} of {SEEDS} reliable");
    assert!(reliable >= SEEDS * 8 / 10);
}

#[test]
fn a_failure_that_never_returns_gives_no_plan() {
    let mut search = search(Duration::from_secs(600));
    simulate(&mut search, 4, 0, |_| 0.0);
    assert!(search.best().is_none());
}

#[test]
fn a_failure_that_needs_no_fault_ends_with_no_step() {
    let mut search = search(Duration::from_secs(600));
    simulate(&mut search, 2, 0, |_| 1.0);
    assert_eq!(search.best().unwrap().steps, 0);
}

#[test]
fn the_run_that_found_a_plan_is_not_called_fresh() {
    let mut search = search(Duration::from_secs(600));
    let (trial, _) = search.propose(search.time, 1).unwrap();
    search.observe(trial, Some(Duration::from_secs(1)));
    let best = search.best().unwrap();
    assert_eq!((best.reproduced, best.tries, best.fresh), (1, 1, false));
}

#[test]
fn a_shrunk_plan_keeps_the_limit_on_power_losses_unless_a_script_of_the_original_may_exceed_it() {
    let cut = |node: &str| Step::new(Duration::ZERO, LEAST_HOLD, Fault::PowerLoss(node.parse().unwrap()));
    let script = Script { steps: vec![cut("n1"), cut("n2")], ..Script::default() };
    let text = format!("{PLAN}faults.kinds = ['power-loss']\nfaults.tune.power-loss.targets = ['one']");
    let mut original = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let shrink = |plan: &Plan| Schedule::of([(0, &script)]).plan(plan, FIRST_LOAD);
    let is_limited = |plan: &Plan| plan.faults.limits_power_cuts_of(&plan.faults.scripts[0]);

    let saved = shrink(&original).to_toml().unwrap();
    let shrunk = Plan::parse(&saved, Path::new("shrunk.toml"), &Overrides::default()).unwrap();
    assert!(is_limited(&shrunk) && is_limited(&shrink(&shrunk)));
    original.faults.scripts.push(script.clone());
    assert!(!is_limited(&shrink(&original)));
}

#[test]
fn a_shrunk_plan_keeps_the_targets_of_kills_for_the_crash_points_that_were_drawn() {
    let kill = Step::new(Duration::ZERO, LEAST_HOLD, Fault::Kill("all".parse().unwrap()));
    let script = Script { steps: vec![kill], ..Script::default() };
    let text = format!("{PLAN}faults.kinds = ['kill', 'crash-point']\nfaults.tune.kill.targets = ['one']");
    let mut original = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let is_limited_when_shrunk = |plan: &Plan| {
        let saved = Schedule::of([(0, &script)]).plan(plan, FIRST_LOAD).to_toml().unwrap();
        let faults = Plan::parse(&saved, Path::new("shrunk.toml"), &Overrides::default()).unwrap().faults;
        faults.limits_crash_points_as_kills() && faults.limits_crash_points_of(&faults.scripts[0])
    };
    assert!(is_limited_when_shrunk(&original));
    original.faults.scripts.push(script.clone());
    assert!(!is_limited_when_shrunk(&original));
}

#[test]
fn a_drawn_script_keeps_its_limit_on_power_losses_beside_one_of_the_plans_own() {
    let cuts = |nodes: [&str; 2]| {
        let cut = |node: &str| Step::new(Duration::ZERO, LEAST_HOLD, Fault::PowerLoss(node.parse().unwrap()));
        Script { steps: nodes.map(cut).into(), ..Script::default() }
    };
    let text = format!("{PLAN}faults.kinds = ['power-loss']\nfaults.tune.power-loss.targets = ['one']");
    let mut original = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    original.faults.scripts.push(cuts(["n1", "n1"]));
    let shrunk = Schedule::of([(0, &cuts(["n1", "n2"]))]).plan(&original, FIRST_LOAD);
    assert!(shrunk.faults.limits_power_cuts_of(&shrunk.faults.scripts[0]));

    let both = Schedule::of([(0, &cuts(["n1", "n1"])), (1, &cuts(["n1", "n2"]))]).plan(&original, FIRST_LOAD);
    let saved =
        Plan::parse(&both.to_toml().unwrap(), Path::new("shrunk.toml"), &Overrides::default()).unwrap();
    let again = Schedule::of(saved.faults.scripts.iter().enumerate()).plan(&saved, FIRST_LOAD);
    for Plan { faults, .. } in [saved, again] {
        let is_limited: Vec<_> =
            faults.scripts.iter().map(|script| faults.limits_power_cuts_of(script)).collect();
        assert_eq!(is_limited, [false, true]);
    }
}

#[test]
fn a_first_guess_of_one_step_is_tried_again_after_a_longer_schedule_has_failed() {
    let (mut search, left) = (search(Duration::from_secs(600)), Duration::from_secs(600));
    let whole = search.origin.schedules[0].clone();
    search.origin.schedules.insert(0, whole.without(&whole.ids().skip(1).collect()));
    let [(guess, _), (longer, _)] = [(); 2].map(|()| search.propose(left, 2).unwrap());
    search.observe(guess, None);
    search.observe(longer, Some(Duration::from_secs(5)));
    let [again, other] = [(); 2].map(|()| steps(&search.propose(left, 2).unwrap().1).count());
    assert!(again == 1 && other > 1);
}

/// Makes the search's runs one at a time, of which the nth fails if `fails(n)`.
fn script(search: &mut Search, runs: usize, fails: impl Fn(usize) -> bool) {
    for number in 0..runs {
        let Some((trial, _)) = search.propose(search.time, 1) else { return };
        search.observe(trial, fails(number).then_some(Duration::from_secs(1)));
    }
}

#[test]
fn a_plan_that_failed_only_in_the_run_that_found_it_is_never_reproduced() {
    for runs in [1, 2, 3, 10, 1000] {
        let mut search = search(Duration::from_secs(600));
        script(&mut search, runs, |number| number == 0);
        let best = search.best().unwrap();
        assert!(!is_reproduced(best.reproduced, best.fresh), "after {runs} runs");
    }
}

#[test]
fn the_first_plan_to_fail_is_run_again_before_it_is_reduced() {
    let mut search = search(Duration::from_secs(600));
    script(&mut search, 2, |_| true);
    let best = search.best().unwrap();
    assert_eq!((best.steps, best.reproduced, best.tries, best.fresh), (9, 2, 2, false));
    assert!(is_reproduced(best.reproduced, best.fresh));
}

#[test]
fn a_plan_that_has_failed_once_is_run_again_however_little_time_is_left() {
    let mut search = search(FIRST_LOAD);
    script(&mut search, 1, |_| true);
    let (trial, _) = search.propose(Duration::from_secs(5), 1).unwrap();
    assert!(search.is_of_the_best(trial));
}

#[test]
fn a_smaller_plan_that_passes_its_fresh_runs_gives_way_to_the_last_that_failed_again() {
    let mut search = search(Duration::from_secs(600));
    script(&mut search, 1000, |number| number < 4);
    assert_eq!(search.improvements.len(), 2);
    let best = search.best().unwrap();
    assert_eq!((best.steps, best.reproduced, best.fresh), (9, 2, false));
}
