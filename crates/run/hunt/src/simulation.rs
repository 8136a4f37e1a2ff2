//! Whole hunts in simulated time, from a seed, while machines die, are cut off or are preempted, messages are lost, and
//! the coordinator is replaced by one that has only the last committed ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Engine, Fault, Overrides, Plan, Script, Step};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shrink::{Origin, Schedule, Search};
use verdict::{Failure, Verdict};

use crate::*;

mod baselines;
mod both_engines;
mod starvation;

const PLAN: &str = "store = { nodes = 5, port = 1, command = ['db'], adapter.kind = 'refstore' }
    workload.duration = '20s'
    faults.kinds = ['kill']";
const STALE: &str = "register/stale-read";
const EPISODES_A_RUN: u64 = 7;
const SILENCE_LIMIT_S: u64 = 10;
const SEEDS: u64 = 100;

struct OnePlan(Plan);

impl Plans for OnePlan {
    fn with_seed(&self, seed: u64) -> Result<Plan, String> {
        Ok(Plan { seed, ..self.0.clone() })
    }
    fn inform(&self, _: &mut Plan) {}
    fn replay_in(&self, _: &mut Plan) {}
}

/// What becomes of a run.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Passes,
    Fails,
    IsInvalid,
    Starves,
    /// The run is starved throughout, and passes.
    PassesStarved,
    /// The run is invalid for a suspicion, from 3 s before its end.
    Garbles,
    Crashes,
    /// One of the run's steps never takes effect. It passes, or is invalid if no other step has that kind.
    MissesAStep,
    /// The run starves, and also has a failure that may be known.
    StarvesAndFails,
    /// The simulation ends at a call that is not emulated.
    CallsTooMuch,
}

impl Fate {
    fn rules_out_a_pass(self) -> bool {
        matches!(self, Fate::Fails | Fate::Garbles)
    }
}

struct Run {
    order: Order,
    fate: Fate,
    ends_s: u64,
    is_cancelled: bool,
    /// When its files will be on two machines, once it has been told to save them.
    saved_s: Option<u64>,
}

#[derive(Default)]
struct Machine {
    runs: BTreeMap<u64, Run>,
    heard_s: u64,
    away_until_s: u64,
}

struct World {
    rng: ChaCha8Rng,
    plans: OnePlan,
    settings: Settings,
    /// The chance of each kind of trouble, for each machine in each second.
    trouble: f64,
    fate: fn(&Plan, &mut ChaCha8Rng) -> Fate,
    machines: BTreeMap<String, Machine>,
    hunt: Hunt,
    committed: String,
    now_s: u64,
    /// The truth, by run number: each run's seed, and those that were saved, given up and counted.
    seeds: BTreeMap<u64, u64>,
    replays: BTreeSet<u64>,
    extra: BTreeSet<u64>,
    saved: BTreeSet<u64>,
    given_up: BTreeSet<u64>,
    counted: BTreeMap<u64, Fate>,
    /// Whether a report of a failing run has been committed.
    has_heard_of_failure: bool,
    shrunk: BTreeMap<u64, Plan>,
}

fn settings(seconds: u64) -> Settings {
    Settings {
        first_seed: 100,
        time: Duration::from_secs(seconds),
        jobs: Settings::MAX_JOBS,
        ..Settings::default()
    }
}

impl World {
    fn new(seed: u64, settings: Settings, machines: usize, trouble: f64) -> World {
        let plan = Plan::parse(PLAN, "plan.toml".as_ref(), &Overrides::default()).unwrap();
        let (seeds, saved, given_up, counted, shrunk) = Default::default();
        World {
            rng: ChaCha8Rng::seed_from_u64(seed),
            plans: OnePlan(plan),
            hunt: Hunt::new(settings.clone(), Ledger::default()),
            settings,
            trouble,
            fate: |_, _| Fate::Passes,
            machines: (0..machines).map(|number| (format!("m{number}"), Machine::default())).collect(),
            committed: serde_json::to_string(&Ledger::default()).unwrap(),
            now_s: 0,
            seeds,
            replays: BTreeSet::new(),
            extra: BTreeSet::new(),
            saved,
            given_up,
            counted,
            has_heard_of_failure: false,
            shrunk,
        }
    }

    fn run(mut self, fate: fn(&Plan, &mut ChaCha8Rng) -> Fate) -> (World, Tally, Conclusion) {
        self.fate = fate;
        let limit = self.settings.time + self.settings.shrink.unwrap_or_default() + Duration::from_secs(300);
        while !self.hunt.ledger().is_over {
            assert!(
                self.now() < limit + self.hunt.ledger().overtime.shrinking,
                "the hunt does not end: {:?}",
                self.hunt.ledger()
            );
            let names = Vec::from_iter(self.machines.keys().cloned());
            names.iter().for_each(|name| self.disturb(name));
            self.serve(&names);
            self.now_s += 1;
        }
        // As the concluding command does. A machine that is not in `machines` stays away.
        self.machines.keys().for_each(|name| self.hunt.note_heard(name));
        let tally = self.hunt.ledger().tally.clone();
        let counts = |(run, fate): &(&u64, &Fate)| match fate {
            Fate::Fails | Fate::Garbles => true,
            Fate::Crashes => !self.extra.contains(run),
            Fate::StarvesAndFails | Fate::MissesAStep | Fate::CallsTooMuch => false,
            Fate::IsInvalid if self.extra.contains(run) => false,
            _ => !self.replays.contains(run),
        };
        let (extra, own): (Vec<_>, Vec<_>) =
            self.counted.iter().filter(counts).partition(|(run, _)| self.extra.contains(run));
        let figures = |runs: Vec<_>| (runs.len() as u64, runs.len() as u64 * EPISODES_A_RUN);
        assert_eq!((tally.own_runs(), tally.coverage.episodes), figures(own));
        assert_eq!((tally.extra.runs(), tally.extra.coverage.episodes), figures(extra));
        let conclusion = tally.conclude(&self.settings);
        assert!(conclusion.verdict != Verdict::Pass || !self.has_heard_of_failure);
        (self, tally, conclusion)
    }

    fn now(&self) -> Duration {
        Duration::from_secs(self.now_s)
    }

    fn disturb(&mut self, name: &str) {
        let machine = self.machines.get_mut(name).unwrap();
        let [dies, is_cut_off, is_preempted] = [(); 3].map(|()| self.rng.random_bool(self.trouble));
        if dies || is_cut_off || is_preempted {
            machine.away_until_s = self.now_s + self.rng.random_range(0..3 * SILENCE_LIMIT_S);
        }
        if dies || is_preempted {
            machine.runs.clear();
        }
        if is_preempted || self.now_s > machine.heard_s + SILENCE_LIMIT_S {
            self.hunt
                .lose(name, &if is_preempted { Loss::Preempted } else { Loss::Lost("it was silent".into()) });
        }
    }

    /// One batch of the coordinator's.
    fn serve(&mut self, names: &[String]) {
        let (mut answers, mut has_heard, now) = (Vec::new(), false, self.now());
        self.hunt.capacity = (2 * names.len()).into();
        for name in names {
            let machine = self.machines.get_mut(name).unwrap();
            if self.now_s >= machine.away_until_s && !self.rng.random_bool(5.0 * self.trouble) {
                machine.heard_s = self.now_s;
                let states =
                    Vec::from_iter(machine.runs.iter().map(|(number, run)| (*number, run.state(self.now_s))));
                has_heard |= machine.runs.values().any(|run| run.has_failed(self.now_s));
                self.saved.extend(
                    machine.runs.iter().filter(|(_, run)| run.is_saved(self.now_s)).map(|(it, _)| *it),
                );
                answers.push((
                    name,
                    self.hunt.receive(name, states),
                    self.hunt.assign(now, name, 2, &self.plans),
                ));
            }
        }
        self.hunt.advance(now);
        let before: Ledger = serde_json::from_str(&self.committed).unwrap();
        if self.rng.random_bool(5.0 * self.trouble) {
            return self.hunt = Hunt::new(self.settings.clone(), before);
        }
        self.commit(&before);
        self.has_heard_of_failure |= has_heard;
        for (name, directives, orders) in answers {
            self.deliver(name, directives, orders);
        }
        if let Some(runs) = self.hunt.due_for_shrinking() {
            let all =
                runs.into_iter().map(|(run, signatures)| self.shrinking(run.number, signatures)).collect();
            self.hunt.begin_shrinking(all);
        }
    }

    fn commit(&mut self, before: &Ledger) {
        self.shrunk.extend(self.hunt.take_shrunk_plans());
        let ledger = self.hunt.ledger();
        self.committed = serde_json::to_string(ledger).unwrap();
        self.given_up.extend(ledger.given_up.keys());
        assert!(ledger.tally.findings.len() >= before.tally.findings.len(), "a finding was withdrawn");
        assert!(!ledger.has_forgotten(before), "the ledger went backwards");
        let has_new_finding = ledger.tally.findings.len() > before.tally.findings.len();
        assert!(!has_new_finding || before.has_forgotten(ledger), "a restore would lose a finding unnoticed");
        let named =
            ledger.tally.findings.iter().map(|it| it.run).chain(ledger.tally.kept.iter().map(|it| it.name));
        named.for_each(|run| {
            assert!(self.saved.contains(&run.number), "{run} was announced, and is not saved")
        });
    }

    fn deliver(&mut self, name: &str, directives: Vec<(u64, Directive)>, orders: Vec<Order>) {
        let (machine, is_lost) =
            (self.machines.get_mut(name).unwrap(), self.rng.random_bool(5.0 * self.trouble));
        for (number, directive) in directives {
            let run = machine.runs.get_mut(&number).unwrap();
            if let Directive::Counted { .. } = directive {
                assert!(self.counted.insert(number, run.fate).is_none(), "run {number} was counted twice");
                assert!(
                    run.fate.rules_out_a_pass() || !self.given_up.contains(&number),
                    "a lost run was counted"
                );
            }
            match directive {
                _ if is_lost => {}
                Directive::Cancel => run.is_cancelled |= !run.has_failed(self.now_s),
                Directive::Save => run.saved_s = run.saved_s.or(Some(self.now_s + 3)),
                Directive::Counted { .. } | Directive::Discard => drop(machine.runs.remove(&number)),
            }
        }
        for order in orders {
            assert!(self.seeds.insert(order.number, order.plan.seed).is_none(), "a number was used twice");
            let is_replay = self.settings.both_engines && order.plan.faults.kinds.is_empty();
            self.extra.extend(order.is_extra.then_some(order.number));
            self.replays.extend(is_replay.then_some(order.number));
            let fate = (self.fate)(&order.plan, &mut self.rng);
            let divisor = if fate == Fate::Fails { 2 } else { 1 } * if order.is_extra { 2 } else { 1 };
            let ends_s = self.now_s + order.plan.workload.duration.as_secs() / divisor;
            let run = (order.number, Run { order, fate, ends_s, is_cancelled: false, saved_s: None });
            machine.runs.extend((!is_lost).then_some(run));
        }
    }

    /// The failed run had killed each node in turn.
    fn shrinking(&self, run: u64, signatures: Vec<String>) -> Shrinking {
        let scripts = kills_in_turn();
        let origin = Origin {
            schedules: vec![Schedule::of(scripts.iter().enumerate())],
            shown_after: Duration::from_secs(9),
        };
        let search = Search::new(self.plans.0.clone(), origin, self.hunt.time_to_shrink(self.now()));
        Shrinking { run, signatures, original_steps: 5, goes_on: false, search }
    }
}

fn kills_in_turn() -> Vec<Script> {
    let kill = |node| {
        Step::new(
            Duration::ZERO,
            Duration::from_millis(150),
            Fault::Kill(format!("n{node}").parse().unwrap()),
        )
    };

    Vec::from_iter((1..=5).map(|node| Script { steps: vec![kill(node)], ..Script::default() }))
}

impl Run {
    fn has_failed(&self, now_s: u64) -> bool {
        self.fate.rules_out_a_pass() && !self.is_cancelled && now_s + 3 >= self.ends_s
    }

    fn is_saved(&self, now_s: u64) -> bool {
        self.saved_s.is_some_and(|saved_s| now_s >= saved_s)
    }

    fn state(&self, now_s: u64) -> RunState {
        match self.fate {
            _ if self.is_cancelled => RunState::Cancelled,
            _ if now_s < self.ends_s => RunState::Running { has_failed: self.has_failed(now_s) },
            fate => {
                let saved = if self.is_saved(now_s) { Saved::Yes } else { Saved::No };
                RunState::Finished { summary: Box::new(self.summary(fate)), saved }
            }
        }
    }

    fn summary(&self, fate: Fate) -> Summary {
        let verdict = match fate {
            Fate::MissesAStep if self.order.plan.seed.is_multiple_of(2) => Verdict::Invalid,
            Fate::Passes | Fate::PassesStarved | Fate::MissesAStep => Verdict::Pass,
            Fate::Fails | Fate::StarvesAndFails => Verdict::Violation,
            Fate::Crashes => Verdict::StoreFailure,
            Fate::IsInvalid | Fate::Starves | Fate::Garbles | Fate::CallsTooMuch => Verdict::Invalid,
        };
        let known =
            self.order.plan.known_failures.iter().find(|it| it.signature == STALE).map(|it| it.note.clone());
        let is_known = fate == Fate::Fails && known.is_some();
        let failure = Failure { signature: STALE.into(), verdict, count: 1, example: String::new(), known };
        // A simulated crash is a lead whose control has failed.
        let (engine, failure) = (self.order.plan.engine, (verdict < Verdict::Invalid).then_some(failure));
        let is_lead = engine.is_simulated() && fate == Fate::Crashes;
        let verdict = if is_lead { Verdict::Invalid } else { verdict };
        let is_starved = matches!(fate, Fate::Starves | Fate::StarvesAndFails);
        let is_unfit = is_lead || fate == Fate::CallsTooMuch;
        let lead = |failure| {
            let mut lead = Lead::after(kills_in_turn(), failure);
            lead.stands = !is_lead;
            lead
        };
        Summary {
            engine,
            is_extra: false,
            simulator_problem: is_unfit.then(|| "n1 called msgget".into()),
            suspicion: (fate == Fate::Garbles || is_unfit).then(|| "a reply was unreadable".into()),
            leads: failure.iter().filter(|_| engine.is_simulated() && !is_known).map(lead).collect(),
            verdict,
            verdict_of_new_failures: if is_known { Verdict::Pass } else { verdict },
            verdict_in_a_gate: if is_known { Verdict::Pass } else { verdict },
            failures: Vec::from_iter(failure.filter(|_| !is_lead)),
            sightings: BTreeMap::new(),
            reason: (verdict != Verdict::Pass).then(|| "a reason".into()),
            hidden_reason: None,
            shortfall: Some("too few operations".into()),
            starved_for: self.order.plan.workload.duration
                * (is_starved || fate == Fate::PassesStarved).into(),
            vars: Default::default(),
            seen: Duration::from_secs(self.ends_s),
            has_begun_load: true,
            load: self.order.plan.workload.duration / 2,
            is_starved,
            missed_step: (fate == Fate::MissesAStep).then(|| "the second kill".into()),
            kinds_left_out: Default::default(),
            operations: Default::default(),
            coverage: Coverage { episodes: EPISODES_A_RUN, ..Coverage::default() },
        }
    }
}

fn sometimes(chance: f64, fate: Fate, rng: &mut ChaCha8Rng) -> Fate {
    if rng.random_bool(chance) { fate } else { Fate::Passes }
}

#[test]
fn a_correct_store_passes_through_any_trouble_and_each_lost_run_is_made_again() {
    let mut totals = [0; 3];
    for seed in 0..SEEDS {
        let world = World::new(seed, Settings { min_episodes: 100, ..settings(200) }, 8, 0.0005);
        let (world, tally, conclusion) = world.run(|_, rng| sometimes(0.01, Fate::Starves, rng));
        let has_lost_a_seed_thrice =
            conclusion.problems.iter().any(|problem| problem.starts_with("3 runs of seed"));
        assert!(
            conclusion.verdict == Verdict::Pass || has_lost_a_seed_thrice,
            "seed {seed}: {:?}",
            conclusion.problems
        );
        assert_eq!(world.seeds.len() as u64, tally.runs() + tally.lost + tally.starved + tally.preempted);
        let counted = Vec::from_iter(world.counted.keys().map(|number| world.seeds[number]));
        let times = |seed| counted.iter().filter(|other| **other == seed).count();
        assert!(has_lost_a_seed_thrice || (100..164).all(|seed| times(seed) == 1), "seed {seed}");
        totals = [
            totals[0] + tally.lost,
            totals[1] + tally.preempted,
            totals[2] + u64::from(has_lost_a_seed_thrice),
        ];
    }
    assert!(totals[0] > SEEDS && totals[1] > SEEDS / 2 && totals[2] < 3, "{totals:?}");
}

#[test]
fn a_rare_failure_is_announced_only_once_saved_and_rules_out_a_pass_even_if_its_run_is_lost() {
    let mut verdicts = BTreeSet::new();
    for seed in 0..4 * SEEDS {
        let (_, _, conclusion) =
            World::new(seed, settings(100), 4, 0.004).run(|_, rng| sometimes(0.03, Fate::Fails, rng));
        let was_unsaved =
            conclusion.problems.iter().any(|problem| problem.contains("before its evidence was saved"));
        verdicts.insert((conclusion.verdict, was_unsaved));
    }
    let expected = [(Verdict::Violation, false), (Verdict::Invalid, true), (Verdict::Pass, false)];
    assert!(verdicts.is_superset(&expected.into()), "{verdicts:?}");
}

#[test]
fn of_a_thousand_runs_with_a_known_failure_three_are_saved_and_all_are_counted() {
    let against = Some(Build { failures: [(STALE.into(), 1)].into(), ..Build::default() });
    let (world, tally, _) =
        World::new(0, Settings { against, ..settings(15) }, 500, 0.0).run(|_, _| Fate::Fails);
    assert_eq!((world.saved.len(), tally.findings[0].runs(), tally.most_machines), (3, 1000, 500));
}

#[test]
fn every_run_with_a_new_failure_or_a_suspicion_is_kept_and_a_thousand_end_the_hunt() {
    let world = World::new(0, settings(100_000), 20, 0.0);
    let (world, tally, conclusion) =
        world.run(|plan, _| [Fate::Fails, Fate::Garbles, Fate::Passes][plan.seed as usize % 3]);
    let kept = BTreeSet::from_iter(tally.kept.iter().map(|run| run.name.number));
    assert!(world.counted.iter().all(|(run, fate)| kept.contains(run) || *fate == Fate::Passes));
    assert!((1003..1043).contains(&kept.len()), "{}", kept.len());
    assert!(conclusion.problems[0].contains("ended early"), "{:?}", conclusion.problems);
}

#[test]
fn a_hunt_that_tested_too_little_or_had_an_invalid_run_does_not_pass() {
    let invalid = |settings, fate| {
        let (_, tally, conclusion) = World::new(0, settings, 2, 0.0).run(fate);
        assert_eq!(conclusion.verdict, Verdict::Invalid);
        (tally.starved, conclusion.problems.concat())
    };
    assert!(
        invalid(Settings { min_episodes: 1000, ..settings(100) }, |_, _| Fate::Passes)
            .1
            .contains("--min-episodes")
    );
    assert_eq!(
        invalid(settings(100), |plan, _| if plan.seed == 105 { Fate::IsInvalid } else { Fate::Passes }).0,
        0
    );
    assert_eq!(
        invalid(settings(100), |plan, _| if plan.seed == 101 { Fate::Starves } else { Fate::Passes }).0,
        10
    );
    let (_, why) =
        invalid(settings(20), |plan, _| if plan.seed == 100 { Fate::Starves } else { Fate::Passes });
    assert!(why.contains("every kind of fault"), "{why}");
    let (_, why) =
        invalid(settings(20), |plan, _| if plan.seed == 100 { Fate::Passes } else { Fate::Starves });
    assert!(why.contains("30 runs were lost or starved, and only 1"), "{why}");

    let mut hunt = Hunt::new(settings(20), Ledger::default());
    hunt.abandon(Duration::from_secs(20), &Loss::Preempted);
    assert!(hunt.ledger().is_over && hunt.ledger().tally.conclude(&settings(20)).verdict == Verdict::Invalid);
}

#[test]
fn a_failure_is_new_known_or_gone_against_an_earlier_build() {
    let hunt = |against, fate| World::new(0, Settings { against, ..settings(100) }, 2, 0.0).run(fate);
    let fails: fn(&Plan, &mut ChaCha8Rng) -> Fate = |_, rng| sometimes(0.5, Fate::Fails, rng);
    let [good, bad] = [|_: &Plan, _: &mut ChaCha8Rng| Fate::Passes, fails]
        .map(|fate| hunt(None, fate).0.hunt.ledger().as_build("earlier", Engine::Real, None));
    assert_eq!(hunt(Some(good), fails).2.verdict_of_new_failures, Verdict::Violation);
    let (_, _, known) = hunt(Some(bad.clone()), fails);
    assert_eq!(
        (known.verdict, known.verdict_of_new_failures, known.gone),
        (Verdict::Violation, Verdict::Pass, vec![])
    );
    let [gone] = &hunt(Some(bad), |_, _| Fate::Passes).2.gone[..] else { panic!("nothing is gone") };
    // The two hunts had about as many episodes, so each earlier sighting halves the chance of seeing none.
    let expected = 1.0 - 0.5_f64.powi(gone.runs_before as i32);
    assert!(gone.signature == STALE && (gone.confidence - expected).abs() < 0.005, "{gone:?}");
}

#[test]
fn a_known_failure_that_has_become_far_more_frequent_is_new_unless_the_plan_lists_it() {
    let rare: fn(&Plan, &mut ChaCha8Rng) -> Fate = |_, rng| sometimes(0.05, Fate::Fails, rng);
    let world = |seed, against| World::new(seed, Settings { against, ..settings(200) }, 8, 0.0);
    let base = |seed| world(seed, None).run(rare).0.hunt.ledger().as_build("earlier", Engine::Real, None);
    let bases = Vec::from_iter((0..SEEDS).map(base).filter(|base| !base.failures.is_empty()));
    let is_stopped = |world: World, fate| world.run(fate).2.verdict_of_new_failures != Verdict::Pass;
    let stops = |fate| {
        (SEEDS..)
            .zip(&bases)
            .filter(|(seed, base)| is_stopped(world(*seed, Some((*base).clone())), fate))
            .count()
    };
    assert!(stops(rare) * 20 <= bases.len());
    assert_eq!(stops(|_, _| Fate::Fails), bases.len());

    let mut listed = world(0, Some(bases[0].clone()));
    listed.plans.0.known_failures.push(plan::KnownFailure { signature: STALE.into(), note: "KV-7".into() });
    assert!(!is_stopped(listed, |_, _| Fate::Fails));
}

#[test]
fn a_stale_read_is_compared_with_an_earlier_builds_lost_writes_and_not_the_reverse() {
    let gate = |signature: &str, runs| {
        let failures = [(signature.to_owned(), runs)].into();
        let against = Some(Build { failures, runs: 100, episodes: 100 * EPISODES_A_RUN, ..Build::default() });
        World::new(0, Settings { against, ..settings(100) }, 2, 0.0).run(|_, _| Fate::Fails).2
    };
    assert_eq!(gate("register/lost-write", 100).verdict_of_new_failures, Verdict::Pass);
    assert!(gate("register/lost-write", 1).changed.contains_key(STALE));
    assert_eq!(gate("register/lost-update", 100).verdict_of_new_failures, Verdict::Violation);
    let base = Build { failures: [(STALE.to_owned(), 1)].into(), ..Build::default() };
    assert_eq!(base.implied_signatures().count(), 0);
}

#[test]
fn a_fix_is_confirmed_only_by_all_the_runs_that_its_confidence_needs() {
    let fix = Fix {
        signatures: vec![STALE.into()],
        before: FailureRate { failed: 10, tries: 20 },
        runs: 16,
        fall: 1,
        varies: None,
        ends_at_recurrence: false,
    };
    // Not even an earlier build that had the failure excuses it.
    let against = Some(Build { failures: [(STALE.into(), 1)].into(), ..Build::default() });
    let confirm = |seed, seconds, fate| {
        let settings = Settings {
            fix: Some(fix.clone()),
            against: against.clone(),
            fail_fast: true,
            ..settings(seconds)
        };
        World::new(seed, settings, 2, 0.0005).run(fate).2.confirmation.unwrap()
    };
    for seed in 0..SEEDS {
        let fixed = confirm(seed, 1000, |_, _| Fate::Passes);
        assert!(fixed.confirmed && fixed.passed == 16 && fixed.confidence >= 0.999, "seed {seed}: {fixed:?}");
        assert!(!confirm(seed, 50, |_, _| Fate::Passes).confirmed);
        let unfixed =
            confirm(seed, 1000, |plan, _| if plan.seed == 115 { Fate::Fails } else { Fate::Passes });
        assert!(!unfixed.confirmed && unfixed.confidence == 0.0, "seed {seed}: {unfixed:?}");
    }
}

#[test]
fn a_finding_is_shrunk_to_the_step_that_it_needs_although_coordinators_are_replaced() {
    let needs_n3 = |plan: &Plan, _: &mut ChaCha8Rng| {
        let mut steps = plan.faults.scripts.iter().flat_map(|script| &script.steps);
        let fails = !plan.faults.kinds.is_empty() || steps.any(|step| step.fault.groups()[0].0 == ["n3"]);
        if fails { Fate::Fails } else { Fate::Passes }
    };
    for seed in 0..SEEDS / 5 {
        let settings = Settings { shrink: Some(Duration::from_secs(900)), ..settings(30) };
        let (world, tally, _) = World::new(seed, settings, 8, 0.001).run(needs_n3);
        let run = tally.findings[0].run.number;
        let Reduction { steps, reproduced, tries, fresh, .. } = tally.reductions[&run];
        assert_eq!((steps, reproduced, tries, fresh), (Some(1), 20, 20, true), "seed {seed}");
        assert_eq!(world.shrunk[&run].faults.scripts.len(), 1);
    }
}

#[test]
fn a_simulated_finding_is_shrunk_to_a_plan_with_the_seeds_of_a_trial_that_failed() {
    // One variation in four fails, so the plan of any other trial would soon show.
    fn fails(plan: &Plan) -> bool {
        plan.variation.is_none_or(|variation| (plan.seed ^ variation).is_multiple_of(4))
    }
    for seed in 0..SEEDS / 5 {
        let settings =
            Settings { shrink: Some(Duration::from_secs(900)), engine: Engine::Simulated, ..settings(30) };
        let mut world = World::new(seed, settings, 8, 0.001);
        world.plans.0.engine = Engine::Simulated;
        let (world, tally, _) = world.run(|plan, _| if fails(plan) { Fate::Fails } else { Fate::Passes });
        let plan = &world.shrunk[&tally.findings[0].run.number];
        assert!(plan.variation.is_some() && fails(plan), "seed {seed}");
    }
}

#[test]
fn runs_that_are_under_way_together_have_different_parts_of_the_search() {
    let World { mut hunt, plans, .. } = World::new(0, settings(100), 0, 0.0);
    hunt.capacity = 6.into();
    let assign = |hunt: &mut Hunt, machine| {
        let parts =
            hunt.assign(Duration::ZERO, machine, 2, &plans).into_iter().map(|it| it.plan.faults.prior.part);
        Vec::from_iter(parts.flatten().map(|part| (part.index, part.of)))
    };
    assert_eq!(["a", "b"].map(|machine| assign(&mut hunt, machine)), [[(0, 6), (1, 6)], [(2, 6), (3, 6)]]);
    hunt.lose("a", &Loss::Preempted);
    assert_eq!(["c", "d"].map(|machine| assign(&mut hunt, machine)), [[(0, 6), (1, 6)], [(4, 6), (5, 6)]]);
}

#[test]
fn a_seed_is_given_up_after_three_losses_of_its_run_but_not_of_its_order() {
    for has_begun in [false, true] {
        let World { mut hunt, plans, .. } = World::new(0, settings(100), 0, 0.0);
        for number in 1..=3 {
            assert_eq!(hunt.assign(Duration::ZERO, "a", 1, &plans)[0].name(), RunName { number, seed: 100 });
            hunt.receive(
                "a",
                Vec::from_iter(has_begun.then_some((number, RunState::Running { has_failed: false }))),
            );
            hunt.receive("a", Vec::new());
        }
        assert_eq!(hunt.ledger().tally.problems.len(), usize::from(has_begun));
    }
}

#[test]
fn a_hunt_is_incomplete_until_a_lost_machine_has_handed_in_its_runs() {
    for (fate, verdict) in
        [(Fate::Passes, Verdict::Pass), (Fate::Fails, Verdict::Violation), (Fate::Garbles, Verdict::Invalid)]
    {
        let mut world = World::new(0, settings(100), 2, 0.0);
        let order = world.hunt.assign(Duration::ZERO, "cut-off", 1, &world.plans).remove(0);
        world.hunt.lose("cut-off", &Loss::Lost("it was silent".into()));
        let (World { mut hunt, settings, .. }, before, conclusion) = world.run(|_, _| Fate::Passes);
        assert_eq!([conclusion.verdict, conclusion.verdict_of_new_failures], [Verdict::Incomplete; 2]);

        hunt.note_heard("cut-off");
        let run = Run { order, fate, ends_s: 20, is_cancelled: false, saved_s: None };
        assert_eq!(hunt.add_late_run(run.order.name(), run.summary(fate)), fate != Fate::Passes);
        let after = &hunt.ledger().tally;
        assert_eq!((after.conclude(&settings).verdict, &after.coverage), (verdict, &before.coverage));
    }
}

#[test]
fn a_hunt_depends_on_a_machine_that_has_left_until_that_has_listed_its_runs() {
    let World { mut hunt, plans, .. } = World::new(0, settings(100), 0, 0.0);
    let leave = |hunt: &mut Hunt| {
        hunt.assign(Duration::ZERO, "a", 1, &plans);
        hunt.lose("a", &Loss::Preempted);
        assert!(hunt.ledger().depends_on("a"));
    };
    for (kept, is_unheard) in [(vec![1], true), (vec![1, 2], true), (vec![], false)] {
        leave(&mut hunt);
        hunt.note_kept_by("a", kept.into_iter().collect());
        assert!(!hunt.ledger().depends_on("a") && hunt.ledger().tally.unheard.contains("a") == is_unheard);
    }
}

#[test]
fn a_late_runs_known_failure_does_not_hide_its_suspicion() {
    let mut world = World::new(0, settings(100), 2, 0.0);
    let order = world.hunt.assign(Duration::ZERO, "cut-off", 1, &world.plans).remove(0);
    world.hunt.lose("cut-off", &Loss::Lost("it was silent".into()));
    let (World { mut hunt, .. }, ..) = world.run(|_, _| Fate::Passes);

    let run = Run { order, fate: Fate::Fails, ends_s: 20, is_cancelled: false, saved_s: None };
    let mut summary =
        Summary { suspicion: Some("a reply was unreadable".into()), ..run.summary(Fate::Fails) };
    summary.failures[0].known = Some("KV-7".into());
    hunt.add_late_run(run.order.name(), summary);
    assert_eq!(hunt.ledger().tally.problems.len(), 1);
}

#[test]
fn a_suspicion_rules_out_a_pass_even_if_its_run_is_lost_or_preempted() {
    let was_unsaved = |seed| {
        let world = World::new(seed, settings(100), 4, 0.004);
        let (_, _, conclusion) = world.run(|_, rng| sometimes(0.03, Fate::Garbles, rng));
        conclusion.problems.iter().any(|problem| problem.contains("before its evidence was saved"))
    };
    assert!((0..4 * SEEDS).filter(|seed| was_unsaved(*seed)).count() > 0);
}

#[test]
fn only_the_first_run_that_declares_an_action_must_carry_it_out() {
    struct LaterSeedsRestart(Plan);
    impl Plans for LaterSeedsRestart {
        fn with_seed(&self, seed: u64) -> Result<Plan, String> {
            let mut plan = Plan { seed, ..self.0.clone() };
            plan.store.actions.extend((seed > 100).then(|| ("restart".to_owned(), Default::default())));
            Ok(plan)
        }
        fn inform(&self, _: &mut Plan) {}
        fn replay_in(&self, _: &mut Plan) {}
    }
    let mut world = World::new(0, settings(100), 1, 0.0);
    let orders = world.hunt.assign(Duration::ZERO, "machine", 4, &LaterSeedsRestart(world.plans.0.clone()));
    let required = Vec::from_iter(orders.iter().map(|order| order.plan.store.required_actions().len()));
    assert_eq!(required, [0, 1, 0, 0]);
}

#[test]
fn a_starved_run_is_made_again_although_it_had_a_known_failure_and_that_failure_stands() {
    let against = Some(Build { failures: [(STALE.into(), 1)].into(), ..Build::default() });
    let world = World::new(0, Settings { against, ..settings(200) }, 2, 0.0);
    let (_, tally, conclusion) = world.run(|_, rng| sometimes(0.1, Fate::StarvesAndFails, rng));
    assert_eq!((conclusion.verdict, conclusion.verdict_of_new_failures), (Verdict::Violation, Verdict::Pass));
    assert_eq!(tally.starved, tally.findings[0].runs());
}

#[test]
fn a_run_that_missed_a_step_of_the_shrunk_plan_confirms_no_fix() {
    let fix = Fix {
        signatures: vec![STALE.into()],
        before: FailureRate { failed: 10, tries: 20 },
        runs: 16,
        fall: 1,
        varies: None,
        ends_at_recurrence: false,
    };
    let confirm =
        |fate| World::new(0, Settings { fix: Some(fix.clone()), ..settings(1000) }, 2, 0.0).run(fate);
    let (world, _, never) = confirm(|_, _| Fate::MissesAStep);
    assert_eq!((never.verdict, never.confirmation.unwrap().passed), (Verdict::Invalid, 0));
    assert!(never.problems[0].contains("the second kill") && world.now_s < 200, "{:?}", never.problems);
    let often = confirm(|_, rng| sometimes(0.5, Fate::MissesAStep, rng)).2.confirmation.unwrap();
    assert!(often.confirmed && often.passed == 16, "{often:?}");
}
