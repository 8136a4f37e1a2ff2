//! The search against a simulated store that has transitions of its own, with no clock and no cluster.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use history::{NodeId, Time};
use plan::{Anchor, Cue, Event, EventSide, Fault, Names, Occurrence, Overrides, Part, Step};
use rand::SeedableRng;
use results::Evidence;
use results::events::{Firing, PLACEMENT_CHANGE, Sighting, Trace};
use results::journal::{Covers, Injection, Wait};
use results::transitions::{Cause, Transition};

use super::effects::{Class, EFFECTS, Effect};
use super::*;

const MS: i64 = 1_000_000;
const MOVE: [&str; 5] = ["log: plan #", "log: copy #", "log: seal #", "log: flip #", "log: drop #"];
const CHECKPOINT: [&str; 4] = ["create c.tmp", "write c.tmp", "fsync c.tmp", "rename c.tmp c"];
const REBUILD: [&str; 5] = ["unlink old", "create new", "fsyncdir .", "rename new cur", "fsyncdir ."];
const REPAIR: [&str; 2] = ["log: giving up replica #", "log: replacing replica #"];
const ALL: &str = "faults.kinds = 'all'";
const ANY_RATE: &str =
    "faults.kinds = 'all'\nstore.tolerates.clock_rate_percent = 90\nstore.tolerates.repairs = true";
const NOISE: &str = "log: lost peer #";

/// A store that moves data and takes checkpoints on timers. A wiped node rebuilds and is replaced, and a killed one is missed by the others.
struct Simulation {
    plan: Plan,
    /// The milliseconds between moves.
    period: i64,
    /// What a move shows of itself.
    steps: &'static [&'static str],
    transitions: Transitions,
    episodes: Vec<Episode>,
    now: i64,
    rng: ChaCha8Rng,
}

impl Simulation {
    fn new(seed: u64, period: i64, more: &str) -> Simulation {
        let text = format!(
            "workload.duration = '10h'\nstore.nodes = 9\nstore.port = 1\nstore.command = ['db']\n\
             store.adapter.kind = 'refstore'\nstore.tolerates.damaged_disks = 1\n{more}"
        );
        let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Simulation {
            plan,
            period,
            steps: &MOVE,
            transitions: Transitions::default(),
            episodes: Vec::new(),
            now: 0,
            rng,
        }
    }

    /// What the store does by itself in these milliseconds.
    fn events(&self, during: Range<i64>) -> impl Iterator<Item = Sighting<'static>> {
        let step = |at: i64, steps: &[&'static str], period: i64, gap: i64| {
            let kind = *steps.get((at % period / gap) as usize).filter(|_| at % period % gap == 0)?;
            Some(Sighting { at: Time(at * MS), node: NodeId((at / period % 9) as u16), kind, count: 1 })
        };
        during.flat_map(move |at| {
            step(at, self.steps, self.period, 70).into_iter().chain(step(at, &CHECKPOINT, 331, 2))
        })
    }

    /// Aims and runs a script that wipes n1, crashes it twice as it rebuilds, and leaves the store alone for a while.
    fn run_episode(&mut self) {
        let (n1, mut script) = (Names(vec!["n1".into()]), Script { optional: true, ..Script::default() });
        let (when, effect, mut at) = Default::default();
        let placeholder = Fault::CrashPoint {
            nodes: n1.clone(),
            at: vec!["*".into()],
            except: vec![],
            nth: 1,
            when,
            effect,
        };
        for (name, fault) in
            [("wipe-1", Fault::Wipe(n1)), ("rebuild-2", placeholder.clone()), ("rebuild-3", placeholder)]
        {
            let until = Cue::from(Anchor::Start(name.into())).plus(Duration::from_millis(300));
            script.steps.push(Step { name: Some(name.into()), ..Step::new(Cue::clone(&at), until, fault) });
            at = Anchor::End(name.into()).into();
        }
        let shards = [0, 3, 6].map(|first| Shard {
            nodes: (first..first + 3).map(NodeId).collect(),
            leader: Some(NodeId(first)),
        });
        let election = Duration::from_millis(400);
        let setting = Setting { plan: &self.plan, kinds: &self.plan.faults.kinds, shards: &shards, election };
        self.transitions.aim(&mut script, &setting, Duration::MAX, &mut self.rng);
        let episode = self.carry_out(script);
        self.transitions.observe(&episode);
        self.episodes.push(episode);
    }

    /// When the `cue` comes, in an episode that lasts for these milliseconds. Faults hold nothing up.
    fn time_of(&self, cue: &Cue, script: &Script, during: &Range<i64>, waits: &mut Vec<Wait>) -> i64 {
        let anchor = match &cue.after {
            Anchor::Begin => during.start,
            Anchor::Start(name) => {
                self.time_of(&script.step_named(name).unwrap().1.at, script, during, waits)
            }
            Anchor::End(name) => {
                self.time_of(&script.step_named(name).unwrap().1.until, script, during, waits) + 1
            }
            Anchor::Event(name) if let Some(wait) = waits.iter().find(|wait| wait.event == *name) => {
                wait.ended.0 / MS
            }
            Anchor::Event(name) => {
                let Event { on, from, within, .. } = &script.events[name];
                let from = self.time_of(from, script, during, waits) + 1;
                let limit = during.end.min(from + within.as_millis() as i64);
                let event = self.events(from..limit).find(|event| match on {
                    Occurrence::Node { matches, .. } => matches[0] == event.kind,
                    _ => (on, event.kind) == (&Occurrence::PlacementChange, PLACEMENT_CHANGE),
                });
                let (ended, (is_for_a_leader, lasted, what)) =
                    (event.map_or(Time(limit * MS), |it| it.at), Default::default());
                let (occurred, found) =
                    (event.is_some(), event.map(|event| (event.node, event.kind.to_owned())));
                waits.push(Wait {
                    event: name.clone(),
                    is_for_a_leader,
                    ended,
                    lasted,
                    occurred,
                    what,
                    found,
                });
                ended.0 / MS
            }
        };
        anchor + cue.delay.as_millis() as i64
    }

    fn carry_out(&mut self, script: Script) -> Episode {
        let deadline = script.events.values().find_map(|event| event.deadline.as_ref());
        let length =
            deadline.filter(|_| script.name == SCRIPT_NAME).map_or(900, |it| it.delay.as_millis() as i64);
        let (began, end) = (self.now, self.now + length);
        let (mut faults, mut waits, mut provoked) = (Vec::new(), Vec::new(), Vec::new());
        for step in &script.steps {
            let mut injection =
                Injection::intended(step.fault.map(|_| [NodeId(0)].into()), Covers::default());
            let [at, until] =
                [&step.at, &step.until].map(|cue| self.time_of(cue, &script, &(began..end), &mut waits));
            let has_occurred = |(event, _)| waits.iter().any(|wait| wait.event == event && wait.occurred);
            if script.parties(step.fault.groups()).all(has_occurred) {
                provoked.extend(inject(&mut injection, at, until + 1));
            }
            faults.push(injection);
        }
        provoked.retain(|event| self.plan.store.tolerates.repairs || !REPAIR.contains(&event.kind));
        self.now = end + 2000;
        let mut events: Vec<_> = self.events(began..self.now).chain(provoked).collect();
        events.sort_by_key(|event| event.at.0);
        let during = Interval { from: Time(began * MS), until: Time(self.now * MS) };
        let (trace, ending) = (Some(Trace::new(during, events)), Some(Ending::Recovered(Time(end * MS))));
        Episode {
            name: script.name.clone(),
            script,
            began: during.from,
            faults,
            waits,
            trace,
            ending,
            ..Episode::default()
        }
    }

    fn run_for(mut self, seconds: i64) -> Simulation {
        while self.now < seconds * 1000 {
            self.run_episode();
        }
        self
    }

    fn own_episodes(&self) -> impl Iterator<Item = &Episode> {
        self.episodes.iter().filter(|episode| episode.name == SCRIPT_NAME)
    }

    /// The faults at the steps of moves: the move's number, the step's place in it, and the effect.
    fn hits(&self) -> Vec<(i64, usize, &'static Effect)> {
        let hit = |episode: &Episode, step: &Step| {
            let (wait, name) = (episode.wait_for(&step.at.after)?, step.name.as_ref()?.rsplit_once('-')?.0);
            let place =
                MOVE.iter().position(|kind| wait.found.as_ref().is_some_and(|(_, found)| found == kind))?;
            let effect = EFFECTS.iter().find(|effect| Some(effect.name) == name.strip_prefix("at-"))?;
            Some((wait.ended.0 / MS / self.period, place, effect))
        };
        self.episodes
            .iter()
            .flat_map(|it| it.script.steps.iter().filter_map(move |step| hit(it, step)))
            .collect()
    }

    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.episodes.iter().flat_map(|episode| &episode.script.steps)
    }
}

/// Confirms the fault, and returns the events that it provokes.
fn inject(injection: &mut Injection, at: i64, until: i64) -> Vec<Sighting<'static>> {
    [injection.injected, injection.held, injection.healed] =
        [(); 3].map(|()| Some(Evidence::confirmed("seen")));
    injection.begun = Some(Time(at * MS));
    injection.window = Some(Interval { from: Time(at * MS), until: Time(until * MS) });
    let event = |at, node, kind| Sighting { at: Time(at * MS), node: NodeId(node), kind, count: 1 };
    match &injection.fault {
        Fault::Wipe(_) => {
            let rebuild = (until + 1..).zip(REBUILD).map(|(at, kind)| event(at, 0, kind));
            rebuild.chain((until + 150..).zip(REPAIR).map(|(at, kind)| event(at, 4, kind))).collect()
        }
        Fault::Kill(_) | Fault::PowerLoss(_) => vec![event(at + 5, 4, NOISE)],
        Fault::CrashPoint { at, .. } => {
            let (kind, evidence, (event, preceding, during_start)) =
                (at[0].clone(), Evidence::confirmed(""), Default::default());
            injection.fired.insert(NodeId(0), Firing { kind, event, preceding, during_start, evidence });
            Vec::new()
        }
        _ => Vec::new(),
    }
}

#[test]
fn interleaved_transitions_are_told_apart_each_in_its_order_and_with_its_cause() {
    let learned = Transition::all_in(&Simulation::new(1, 1009, "faults.kinds = 'all'").run_for(60).episodes);
    let described = |each: &Transition| {
        (each.cause, each.steps.iter().map(|step| step.event.as_str()).collect::<Vec<_>>().join("; "))
    };
    let all: Vec<_> = learned.iter().map(described).collect();
    for (cause, steps) in [(Cause::Load, &MOVE[..]), (Cause::Load, &CHECKPOINT), (Cause::Fault, &[NOISE])] {
        assert!(all.contains(&(cause, steps.join("; "))), "{steps:?} in {all:?}");
    }
    assert!(
        all.iter().any(|(cause, steps)| *cause == Cause::Damage && steps.starts_with(REBUILD[0])),
        "{all:?}"
    );
    assert_eq!(learned[0].duration_s, 0.28);
}

#[test]
fn within_two_minutes_each_step_of_a_move_meets_each_class_of_effect_and_no_fault_is_spent_on_noise() {
    for seed in 0..5 {
        let run = Simulation::new(seed, 1009, "faults.kinds = 'all'").run_for(120);
        let of_moves = MOVE.into_iter().flat_map(|step| Class::AT_LINES.map(|class| (step, class)));
        for (step, class) in of_moves.chain(CHECKPOINT.map(|step| (step, Class::Crash))) {
            let mut effects = EFFECTS.iter().filter(|effect| effect.class == class);
            assert!(
                effects.any(|effect| run.transitions.tries.of(step, effect.name) > 0.0),
                "{seed}: {class:?} at {step}"
            );
        }
        for step in Transition::all_in(&run.episodes).iter().flat_map(|transition| &transition.steps) {
            assert!(step.faults.is_empty() || step.event != NOISE);
            assert!(step.faults.len() > 2 || !MOVE.contains(&step.event.as_str()), "{step:?}");
        }
    }
}

#[test]
fn a_rare_move_is_waited_for_during_other_episodes() {
    let run = Simulation::new(1, 20_011, "faults.kinds = 'all'").run_for(1000);
    let (own, others): (Vec<_>, Vec<_>) =
        run.episodes.iter().partition(|episode| episode.name == SCRIPT_NAME);
    assert!(own.len() * 3 < others.len(), "{} and {}", own.len(), others.len());
    let met: Vec<_> =
        others.iter().flat_map(|episode| &episode.waits).filter_map(|wait| wait.found.as_ref()).collect();
    assert!(met.len() > 3 && met.iter().all(|(_, kind)| MOVE.contains(&kind.as_str())), "{met:?}");
}

#[test]
fn a_store_that_only_takes_checkpoints_keeps_its_episodes_and_its_rebuild_is_crashed_at_every_step() {
    let run = Simulation::new(1, i64::MAX, "faults.kinds = 'all'");
    let run = Simulation { now: 1000, ..run }.run_for(30);
    assert!(run.episodes.len() == 10 && run.episodes.iter().all(|episode| episode.script.steps.len() == 3));
    let aimed = run.steps().filter_map(|step| match &step.fault {
        Fault::CrashPoint { at, nth, when, .. } if at[0] != "*" => Some((at[0].as_str(), *nth, *when)),
        _ => None,
    });
    let aimed = Vec::from_iter(aimed);
    assert!(aimed[..2].iter().all(|(kind, ..)| ["unlink old", "rename new cur"].contains(kind)), "{aimed:?}");
    let before = REBUILD.into_iter().zip([1, 1, 1, 1, 2]).map(|(kind, nth)| (kind, nth, EventSide::Before));
    assert_eq!(BTreeSet::from_iter(aimed), before.chain([("fsyncdir .", 2, EventSide::After)]).collect());
}

#[test]
fn the_scripts_are_valid_whatever_step_is_removed_and_keep_within_the_plan() {
    let limited = "faults.kinds = ['partition', 'power-loss', 'slow-disk', 'wipe']\nfaults.shapes = ['isolate']\n\
                   store.syncs = false\nstore.tolerates.slow_disks = 1";
    for more in [ALL, ANY_RATE, limited] {
        let run = Simulation::new(1, 1009, more).run_for(40);
        let scripts = run.episodes.iter().map(|episode| episode.script.clone());
        let own = scripts.clone().find(|script| script.name == SCRIPT_NAME).unwrap();
        let plan = run
            .plan
            .with_scripts(scripts.chain((0..own.steps.len()).map(|step| own.without_step(step))).collect());
        let read_back = Plan::parse(&plan.to_toml().unwrap(), Path::new("saved.toml"), &Overrides::default());
        assert_eq!(read_back.unwrap().faults.scripts, plan.faults.scripts);
    }
    let run = Simulation::new(1, 1009, limited).run_for(60);
    for script in
        run.episodes.iter().map(|episode| &episode.script).filter(|script| script.name == SCRIPT_NAME)
    {
        assert!(script.events.values().all(|event| matches!(event.on, Occurrence::Node { hold: false, .. })));
        for step in &script.steps {
            match &step.fault {
                Fault::Partition(cuts) => assert!(!cuts[0].one_way && cuts[0].to.0 == [Names::REST]),
                Fault::SlowDisk { nodes, .. } => {
                    let is_one = |(_, party)| matches!(party, plan::Party::Node | plan::Party::Peer);
                    assert!(nodes.0.len() == 1 && script.parties([nodes]).all(is_one), "{nodes}");
                }
                fault => panic!("{fault:?}"),
            }
        }
    }
}

#[test]
fn what_was_learned_survives_being_saved() {
    let learned = Simulation::new(1, 1009, "faults.kinds = 'all'").run_for(30).transitions;
    let read_back: Transitions = serde_json::from_str(&serde_json::to_string(&learned).unwrap()).unwrap();
    assert_eq!(read_back.tries, learned.tries);
    assert_eq!(read_back.behaviour.sequences(), learned.behaviour.sequences());
    assert!(
        read_back.behaviour.rate_of(MOVE[0]) > 0.5 && read_back.behaviour.tasks(Cause::Damage).count() > 0
    );
}

#[test]
fn a_move_that_has_been_harmed_is_not_abandoned_before_it_is_decided() {
    for seed in 0..5 {
        let hits = Simulation::new(seed, 1009, ALL).run_for(120).hits();
        let hits =
            Vec::from_iter(hits.into_iter().filter(|(.., effect)| Class::AT_LINES.contains(&effect.class)));
        let early =
            hits.iter().filter(|(_, place, effect)| effect.class.is_terminal() && place + 1 < MOVE.len());
        assert!(early.clone().count() >= 12);
        for (number, ..) in early {
            assert_eq!(hits.iter().filter(|(other, ..)| other == number).count(), 1, "{seed}: move {number}");
        }
    }
}

#[test]
fn runs_that_are_parts_of_one_search_repeat_fewer_of_each_others_hits() {
    let distinct = |is_divided: bool| {
        let hits = (0..8).flat_map(|index| {
            let mut run = Simulation::new(index.into(), 1009, ALL);
            run.plan.faults.prior.part = is_divided.then_some(Part { index, of: 8 });
            run.run_for(40).hits()
        });
        BTreeSet::from_iter(hits.map(|(_, place, effect)| (place, effect.name))).len()
    };
    let (divided, undivided) = (distinct(true), distinct(false));
    assert!(divided > undivided * 11 / 10, "{divided} and {undivided}");
}

#[test]
fn a_store_that_logs_no_move_is_hit_where_the_adapter_shows_one() {
    let run = Simulation { steps: &[PLACEMENT_CHANGE], ..Simulation::new(1, 1009, ALL) }.run_for(120);
    let steps = Transition::all_in(&run.episodes).into_iter().flat_map(|transition| transition.steps);
    let faults =
        steps.filter(|step| step.event == PLACEMENT_CHANGE).flat_map(|step| step.faults.into_values());
    let faults: u32 = faults.sum();
    assert!(faults >= 10, "{faults}");
}

#[test]
fn a_disk_is_damaged_once_an_episode_at_most_and_only_if_the_store_repairs_it() {
    let most_damage = |more| {
        let run = Simulation::new(1, 1009, more).run_for(600);
        let damage =
            |it: &Episode| it.script.steps.iter().filter(|step| step.fault.kind().damages_disk()).count();
        run.own_episodes().map(damage).max()
    };
    assert_eq!((most_damage(ANY_RATE), most_damage(ALL)), (Some(1), Some(0)));
}

#[test]
fn a_repair_that_only_a_wipe_provokes_is_provoked_again_while_its_steps_are_waited_for() {
    let run = Simulation::new(1, 1009, ANY_RATE).run_for(30);
    let quiet = Trace::new(Interval { from: Time(run.now * MS), until: Time((run.now + 300_000) * MS) }, []);
    let mut transitions = run.transitions;
    transitions.observe(&Episode { trace: Some(quiet), ..Episode::default() });
    let (plan, election) = (&run.plan, Duration::from_millis(400));
    let setting = Setting { plan, kinds: &plan.faults.kinds, shards: &[], election };
    let provokes = |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let script = Chains::new(&transitions, &setting).script(Duration::from_secs(7), rng).unwrap();
        let is_awaited =
            |it: &Event| matches!(&it.on, Occurrence::Node { matches, .. } if matches[0] == REPAIR[0]);
        script.events.values().any(is_awaited)
            && script
                .steps
                .iter()
                .any(|step| matches!(step.fault, Fault::Wipe(_)) && step.at == Cue::default())
    };
    assert!((0..20).any(provokes));
}

#[test]
fn clocks_run_fast_only_within_the_plans_tolerance_and_for_little_of_a_long_run() {
    let share_hastened = |more, seconds| {
        let run = Simulation::new(1, 1009, more).run_for(seconds);
        let hastes = run.own_episodes().filter_map(|episode| episode.script.step_named("haste"));
        let is_tolerated =
            |(_, step): &(_, &Step)| assert!(matches!(step.fault, Fault::ClockRate { percent: 90, .. }));
        hastes.inspect(is_tolerated).count() as f64 / run.own_episodes().count() as f64
    };
    let [short, long] = [120, 1000].map(|seconds| share_hastened(ANY_RATE, seconds));
    assert!(long < 0.5 && 0.5 < short, "{short} and {long}");
    assert_eq!(share_hastened(ALL, 120), 0.0);
}

#[test]
fn two_runs_that_are_merged_and_condensed_still_have_the_same_transitions_in_half_the_bytes() {
    let [mut learned, other] = [1, 2].map(|seed| Simulation::new(seed, 1009, ALL).run_for(30).transitions);
    let moves = [&learned, &other].map(|run| run.behaviour.kinds[MOVE[0]].total());
    learned.merge(other);
    assert_eq!(learned.behaviour.kinds[MOVE[0]].total(), moves[0] + moves[1]);
    let mut condensed = learned.clone();
    condensed.condense(MOVE.len() + CHECKPOINT.len() + 1);
    let sequences = condensed.behaviour.sequences();
    assert!(sequences.iter().any(|steps| steps.iter().map(|(kind, _)| *kind).eq(MOVE)), "{sequences:?}");
    let [whole, part] = [&learned, &condensed].map(|it| serde_json::to_string(&it.behaviour).unwrap().len());
    assert!(2 * part < whole, "{part} of {whole}");
}

const OPERATOR: &str =
    "faults.kinds = 'all'\nstore.actions = { restart = {}, flush = { run = ['a'], probe = ['b'] } }";

#[test]
fn each_step_of_a_move_meets_an_action_on_its_own_node() {
    let simulation = Simulation::new(1, 2000, OPERATOR).run_for(600);
    let places = simulation.hits().into_iter().filter(|(.., effect)| effect.class == Class::Maintenance);
    assert_eq!(BTreeSet::from_iter(places.map(|(_, place, _)| place)).len(), MOVE.len());
    for step in simulation.own_episodes().flat_map(|episode| &episode.script.steps) {
        if let (Fault::Action { nodes, .. }, Anchor::Event(event)) = (&step.fault, &step.at.after) {
            assert_eq!(nodes.0, [format!("{event}.node")]);
        }
    }
}

#[test]
fn a_timed_action_is_given_each_pair_of_an_action_and_a_step_in_turn() {
    let mut simulation = Simulation::new(1, 2000, OPERATOR).run_for(20);
    let mut pairs = BTreeSet::new();
    for _ in 0..60 {
        let on = Occurrence::Node {
            nodes: Names(vec!["n1".into()]),
            matches: vec!["*".into()],
            nth: 1,
            hold: false,
        };
        let event = Event { on, from: Cue::default(), within: Duration::from_secs(1), deadline: None };
        let (at, action) = (
            Cue::from(Anchor::Event("task-1".into())),
            Fault::Action { name: String::new(), nodes: Names(vec!["task-1.node".into()]) },
        );
        let step = Step { name: Some("timed-action-1".into()), ..Step::new(at.clone(), at, action) };
        let mut script =
            Script { events: [("task-1".into(), event)].into(), steps: vec![step], ..Script::default() };
        simulation.transitions.narrow_timed_action(&mut script, &simulation.plan, &mut simulation.rng);
        let episode = simulation.carry_out(script);
        simulation.transitions.count_timed_action(&episode);
        let Fault::Action { name, .. } = &episode.script.steps[0].fault else { unreachable!() };
        pairs.extend(episode.waits[0].found.clone().map(|(_, step)| (name.clone(), step)));
    }
    let of_checkpoints = pairs.iter().filter(|(_, step)| CHECKPOINT.contains(&step.as_str()));
    assert!(of_checkpoints.count() == 2 * CHECKPOINT.len(), "{pairs:#?}");
}
