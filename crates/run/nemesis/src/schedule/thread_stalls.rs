//! Stalls threads during most of a simulated run's episodes, and has the replicas lead in turn meanwhile.
//!
//! A race between two threads mostly needs a rare event in its window, such as a step-down, a catch-up or a checkpoint. The
//! episode's other faults bring those about, so the stalls begin before its first fault and end after its last heal.
//!
//! Most stalls are of a few milliseconds. That spans a message or a sync, and leaves the episode its course, so those caught
//! races several times as fast as stalls that span an election. journal/thread-stalls.md has the measurements.

use std::time::Duration;

use plan::{
    Anchor, Between, Cue, Event, Fault, FaultKind, Names, Occurrence, Plan, Role, Script, Step, Waits,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::knowledge::Knowledge;
use super::{Situation, Turn};
use crate::faults::log_uniform;

/// The stream of random numbers, which nothing else draws from a turn's seed.
const STREAM: u64 = 0x57 << 56;
/// The shares of the episodes that have stalls, and of those whose stalls are long.
const SHARE: f64 = 0.6;
const LONG_SHARE: f64 = 0.12;
const SHORT: Between = Between { least: Duration::from_millis(2), most: Duration::from_millis(30) };
/// A race is within one node, and the breakpoints cost CPU time on each.
const MAX_NODES: usize = 3;
/// How long the stalls go on before the first fault, and after the last heal.
const MARGINS: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(150));

const IN_TURN: &str = "leaders in turn";
const IN_TURN_SHARE: f64 = 0.15;
const HAND_OVERS: usize = 4;
/// For how long a new leader serves before its predecessor is back, and again before it is deposed itself.
const TERM: Between = Between { least: Duration::from_millis(60), most: Duration::from_millis(200) };

pub(super) fn maybe_stall_threads(mut turn: Turn, plan: &Plan, knowledge: &Knowledge) -> Turn {
    let mut rng = ChaCha8Rng::seed_from_u64(turn.seed);
    rng.set_stream(STREAM);
    if plan.lets_the_search_stall_threads() && (rng.random_bool(SHARE) || turn.script.name == IN_TURN) {
        let long = Between {
            least: SHORT.most,
            most: (2 * knowledge.plain_election_time()).min(plan.faults.hold.most).max(SHORT.most),
        };
        let is_long = rng.random_bool(LONG_SHARE);
        let sizes =
            plan.faults.tuned_size(FaultKind::ThreadStall).unwrap_or(if is_long { long } else { SHORT });
        lay_over(&mut turn.script, log_uniform(&mut rng, sizes.least, sizes.most), &mut rng);
    }
    turn
}

fn lay_over(script: &mut Script, by: Duration, rng: &mut ChaCha8Rng) -> Option<()> {
    // A stall could make an operator's command time out, which would count against the run.
    let is_hindered =
        |kind: FaultKind| kind == FaultKind::Action || kind.conflicts_with(FaultKind::ThreadStall);
    if script.steps.iter().any(|step| is_hindered(step.fault.kind())) {
        return None;
    }
    let roles = Vec::from_iter(script.fixed_roles().map(|(name, _)| name.clone()));
    let nodes = match roles.choose(rng) {
        // Long stalls on every replica would leave none to take over.
        Some(role) if by > SHORT.most => vec![role.clone()],
        Some(_) => roles.choose_multiple(rng, MAX_NODES).cloned().collect(),
        None => vec![Names::ALL.to_owned()],
    };
    let ends = script.steps.iter().filter_map(|step| Some(Cue::from(Anchor::End(step.name.clone()?))));
    let end = ends.max_by_key(|end| script.time_of(end, Waits::Longest))?;
    script.cues_mut().filter(|cue| cue.after == Anchor::Begin).for_each(|cue| cue.delay += MARGINS.0);
    let fault = Fault::ThreadStall { nodes: Names(nodes), by };
    script.steps.push(Step::new(Duration::ZERO, end.plus(MARGINS.1), fault));
    Some(())
}

/// Now and then, a script that deposes one leader after another, with no wait for a recovery between them. A step-down and a
/// take-over are where a store's threads race most, and what a race has left on one replica shows when that replica leads again.
pub(super) fn leaders_in_turn(
    plan: &Plan,
    knowledge: &Knowledge,
    situation: &Situation,
    rng: &mut ChaCha8Rng,
) -> Option<Script> {
    let [shard] = situation.shards else { return None };
    let can_elect = shard.leader.is_some() && shard.nodes.len() >= 3 && !knowledge.needs_calibration();
    let is_free = situation.under_way.is_empty() && !knowledge.choices.owes_exposure(0);
    if !(plan.lets_the_search_stall_threads() && can_elect && is_free && rng.random_bool(IN_TURN_SHARE)) {
        return None;
    }
    let kinds = [(FaultKind::Pause, 4), (FaultKind::Partition, 1), (FaultKind::Kill, 2)];
    let kinds =
        Vec::from_iter(kinds.into_iter().filter(|(kind, _)| {
            plan.faults.leaves_to_the_search(*kind) && plan.store.max_victims(*kind) > 0
        }));
    let mut script = Script { name: IN_TURN.to_owned(), optional: true, shard: Some(0), ..Script::default() };
    let mut at = Cue::default();
    for turn in 1..=HAND_OVERS {
        let (role, step, event) =
            (format!("L{turn}"), format!("deposed-{turn}"), format!("successor-{turn}"));
        let (leader, from) = (Names(vec![role.clone()]), Cue::from(Anchor::Start(step.clone())));
        let kind = kinds.choose_weighted(rng, |(_, weight)| *weight).ok()?.0;
        let rest = Names(vec![Names::REST.to_owned()]);
        let fault = match kind {
            FaultKind::Pause => Fault::Pause(leader.clone()),
            FaultKind::Kill => Fault::Kill(leader.clone()),
            _ => Fault::Partition(vec![plan::Cut { from: leader.clone(), to: rest, one_way: false }]),
        };
        let mut term = || log_uniform(rng, TERM.least, TERM.most);
        let (elected, back) = (Cue::from(Anchor::Event(event.clone())), Cue::from(Anchor::End(step.clone())));
        // A leader that restarts at once may win again, and then serves while it replays its log.
        let (on, from, until, next) = match kind {
            FaultKind::Kill => (Occurrence::Write, back, from.plus(Step::SHORTEST), elected),
            _ => (Occurrence::LeaderOutside(leader), from, elected.plus(term()), back),
        };
        let at = std::mem::replace(&mut at, next.plus(term()));
        script.roles.insert(role, Role::CurrentLeader);
        script.events.insert(
            event,
            Event {
                on,
                from,
                within: knowledge.election_limit(plan) + knowledge.start_time(),
                deadline: None,
            },
        );
        script.steps.push(Step { name: Some(step), ..Step::new(at, until, fault) });
    }
    let length = script.length() + knowledge.election_time() * (HAND_OVERS as u32 + 1);
    (length + plan.faults.quiet.most <= situation.time_left).then_some(script)
}
