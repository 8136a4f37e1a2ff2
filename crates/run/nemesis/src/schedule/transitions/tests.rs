//! The search against a simulated store that has transitions of its own, with no clock and no cluster.

use std::collections::BTreeSet;
use std::path::Path;

use history::{NodeId, Time};
use plan::{Anchor, Cue, EventSide, Fault, Names, Occurrence, Overrides, Step};
use rand::SeedableRng;
use results::Evidence;
use results::events::{Firing, Sighting, Trace};
use results::journal::{Covers, Injection, Wait};
use results::transitions::{Cause, Transition};

use super::effects::{Class, EFFECTS};
use super::*;

const MS: i64 = 1_000_000;
const MOVE: [&str; 5] = ["log: plan #", "log: copy #", "log: seal #", "log: flip #", "log: drop #"];
const CHECKPOINT: [&str; 4] = ["create c.tmp", "write c.tmp", "fsync c.tmp", "rename c.tmp c"];
const REBUILD: [&str; 5] = ["unlink old", "create new", "fsyncdir .", "rename new cur", "fsyncdir ."];
const NOISE: &str = "log: lost peer #";

/// A store that moves data and takes checkpoints on timers. A wiped node rebuilds, and a killed one is missed by the others.
struct Simulation {
    plan: Plan,
    /// The milliseconds between moves.
    period: i64,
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
        Simulation { plan, period, transitions: Transitions::default(), episodes: Vec::new(), now: 0, rng }
    }

    /// What the store does by itself in these milliseconds.
    fn events(&self, during: std::ops::Range<i64>) -> impl Iterator<Item = Sighting<'static>> {
        let step = |at: i64, steps: &[&'static str], period: i64, gap: i64| {
            let kind = *steps.get((at % period / gap) as usize).filter(|_| at % period % gap == 0)?;
            Some(Sighting { at: Time(at * MS), node: NodeId((at / period % 9) as u16), kind, count: 1 })
        };
        during.flat_map(move |at| {
            step(at, &MOVE, self.period, 70).into_iter().chain(step(at, &CHECKPOINT, 331, 2))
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

    fn carry_out(&mut self, script: Script) -> Episode {
        let (began, is_own) = (self.now, script.name == SCRIPT_NAME);
        let (mut faults, mut waits, mut provoked) = (Vec::new(), Vec::new(), Vec::new());
        let mut reached = BTreeMap::from([(Anchor::Begin, began)]);
        let end = began + if is_own { 4800 } else { 900 };
        for step in &script.steps {
            let mut injection =
                Injection::intended(step.fault.map(|_| [NodeId(0)].into()), Covers::default());
            let time_of = |cue: &Cue| Some(reached.get(&cue.after)? + cue.delay.as_millis() as i64);
            let mut at = time_of(&step.at);
            if let Anchor::Event(name) = &step.at.after {
                let Occurrence::Node { matches, .. } = &script.events[name].on else { unreachable!() };
                let from = time_of(&script.events[name].from).unwrap_or(end);
                let event =
                    self.events(from..end).find(|event| matches.iter().any(|kind| kind == event.kind));
                let (found, (lasted, what)) =
                    (event.map(|event| (event.node, event.kind.to_owned())), Default::default());
                let (ended, occurred) = (Time(0), found.is_some());
                waits.push(Wait {
                    event: name.clone(),
                    is_for_a_leader: false,
                    ended,
                    lasted,
                    occurred,
                    what,
                    found,
                });
                at = event.map(|event| event.at.0 / MS);
            }
            if let Some(at) = at {
                let until = at + step.until.delay.as_millis() as i64 + 1;
                reached.extend(step.name.clone().map(|name| (Anchor::End(name), until)));
                provoked.extend(inject(&mut injection, at, until));
            }
            faults.push(injection);
        }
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
        Fault::Wipe(_) => (until + 1..).zip(REBUILD).map(|(at, kind)| event(at, 0, kind)).collect(),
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
        let classes = [Class::NodeFails, Class::OthersFail, Class::MessageLost, Class::Stall];
        let of_moves = MOVE.into_iter().flat_map(|step| classes.map(|class| (step, class)));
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
    let run = Simulation { now: 1000, ..run }.run_for(12);
    assert!(run.episodes.len() == 4 && run.episodes.iter().all(|episode| episode.script.steps.len() == 3));
    let aimed = run.steps().filter_map(|step| match &step.fault {
        Fault::CrashPoint { at, nth, when, .. } if at[0] != "*" => Some((at[0].as_str(), *nth, *when)),
        _ => None,
    });
    let before = REBUILD.into_iter().zip([1, 1, 1, 1, 2]).map(|(kind, nth)| (kind, nth, EventSide::Before));
    assert_eq!(BTreeSet::from_iter(aimed), before.chain([("fsyncdir .", 2, EventSide::After)]).collect());
}

#[test]
fn the_scripts_are_valid_whatever_step_is_removed_and_keep_within_the_plan() {
    let limited = "faults.kinds = ['partition', 'power-loss', 'slow-disk', 'wipe']\nfaults.shapes = ['isolate']\n\
                   store.syncs = false\nstore.tolerates.slow_disks = 1";
    for more in ["faults.kinds = 'all'", limited] {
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
                Fault::SlowDisk { nodes, .. } => assert_eq!(nodes.0.len(), 1),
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
