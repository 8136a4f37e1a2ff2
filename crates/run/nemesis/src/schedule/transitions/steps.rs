//! Writes hits into a script, as waits and steps, and reads back from an episode which of them were made.

use std::time::Duration;

use history::NodeId;
use plan::{
    Anchor, Connections, Cue, Cut, Event, Fault, FaultKind, HoldScope, Names, Occurrence, Party, Script,
    Shape, Step,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use results::events::{LEADER_CHANGE, LOG_LINES, PLACEMENT_CHANGE};
use results::journal::Episode;

use super::chains::LONGEST_EPISODE;
use super::effects::{Class, EFFECTS, Effect, Ending, LONG, SEVERAL_STEPS, Victims};
use super::needs::Hit;
use super::targets::Target;
use super::{Setting, Tries, actions_of_a_node};
use crate::faults::log_uniform;
use crate::schedule::draw;

/// A step that finds no room within this time has missed its event.
const PROMPT: Duration = Duration::from_millis(100);
/// Added to a fault that outlasts an election, for the clients to find the new leader and to read at the old one.
const CLIENTS_TIME: Duration = Duration::from_millis(150);
/// About how many file operations it takes to replace a few files safely.
const LONGEST_TASK: u32 = 12;
/// For how many more elections a fault waits for the next occurrence.
const OUTLASTING: [f64; 2] = [3.0, 4.0];
/// How many elections' time the clients get to see a move's harm, before a crash may undo it.
const READING: [f64; 2] = [0.4, 0.8];
const SUCCESSION: [f64; 2] = [1.05, 1.3];
/// What an effect that the store never met counts for.
const UNMET: f64 = 0.5;

pub(super) struct Steps<'a> {
    pub script: &'a mut Script,
    pub setting: &'a Setting<'a>,
    /// When every wait ends.
    pub deadline: Cue,
    pub rng: &'a mut ChaCha8Rng,
}

pub(super) fn count_tries(episode: &Episode, tries: &mut Tries) {
    let hit = |step: &Step| {
        let name = step.name.as_ref()?.strip_prefix("at-")?.rsplit_once('-')?.0;
        let first = if let Anchor::Start(other) = &step.at.after {
            episode.script.step_named(other)?.1
        } else {
            step
        };
        Some((
            &episode.wait_for(&first.at.after)?.found.as_ref()?.1,
            EFFECTS.iter().find(|it| it.name == name)?,
        ))
    };
    for (step, injection) in episode.script.steps.iter().zip(&episode.faults) {
        if let Some((kind, effect)) = hit(step) {
            tries.add(kind, effect.name, if injection.not_reached { UNMET } else { 1.0 });
        }
    }
}

impl Steps<'_> {
    pub fn cue(event: &str) -> Cue {
        Anchor::Event(event.to_owned()).into()
    }

    /// A time in this range of elections.
    pub fn elections(&mut self, range: [f64; 2]) -> Duration {
        let [least, most] =
            range.map(|elections| self.setting.election.mul_f64(elections).max(Step::SHORTEST));
        log_uniform(self.rng, least, most) + if range[0] > 1.0 { CLIENTS_TIME } else { Duration::ZERO }
    }

    /// Adds a wait for a `step` on any node, which is frozen there. Returns its name.
    pub fn wait_for(&mut self, step: &str, from: &Cue) -> String {
        self.event(step, from, LONGEST_EPISODE, self.setting.kinds.contains(&FaultKind::Pause))
    }

    fn event(&mut self, step: &str, from: &Cue, within: Duration, hold: bool) -> String {
        let on = match step {
            LEADER_CHANGE => Occurrence::LeaderChange,
            PLACEMENT_CHANGE => Occurrence::PlacementChange,
            _ => Occurrence::Node { nodes: named(Names::ALL), matches: vec![step.to_owned()], nth: 1, hold },
        };
        let (name, deadline) =
            (format!("step-{}", self.script.events.len() + 1), Some(self.deadline.clone()));
        self.script.events.insert(name.clone(), Event { on, from: from.clone(), within, deadline });
        name
    }

    /// Adds the `hit`, on the nodes of `event`. Returns when it is in force, and when the next may follow.
    pub fn add(&mut self, target: &Target, Hit { effect, .. }: Hit, event: &str, at: Cue) -> [Cue; 2] {
        let fault = self.fault(effect, event);
        let (index, victims) = (self.script.steps.len(), fault.groups()[0].clone());
        let length = self.elections(effect.length);
        let [start, end] = self.push(&format!("at-{}", effect.name), at, length, fault);
        let due = start.plus(length);
        if let Some(kind) = effect.last_kind() {
            let victims =
                if effect.ending == Ending::Reset { named(&Party::Node.of(event)) } else { victims };
            let fault = self.sized(kind, &victims);
            [self.script.steps[index].until, _] =
                self.push(&format!("after-{}", effect.name), due, Step::SHORTEST, fault);
        } else if effect.ending == Ending::NextOccurrence {
            let step = target.steps[self.rng.random_range(target.steps.len() / 3..target.steps.len())];
            let within = self.elections(OUTLASTING);
            self.script.steps[index].until = Steps::cue(&self.event(step, &due, within, false));
            return [start, due];
        }
        [start, end]
    }

    /// Exposes what the `target` has left, once the occurrence that had the `event` has completed.
    pub fn expose_completion(&mut self, target: &Target, event: &str) {
        let within = self.elections(OUTLASTING);
        let completed = self.event(target.steps[target.steps.len() - 1], &Steps::cue(event), within, false);
        self.expose(&completed, READING);
    }

    /// The same once a successor has had time to finish or undo what the node of the `event` had begun.
    pub fn expose_successor(&mut self, event: &str) {
        self.expose(event, SUCCESSION);
    }

    /// Crashes the leaders. Other replicas then show what they made of a move, the old leaders what they saved of it, and any
    /// clean-up comes late. A coordinator mostly rests between two moves, so this holds little up.
    fn expose(&mut self, event: &str, delay: [f64; 2]) {
        let is_allowed = |kind: &FaultKind| self.setting.allows(*kind, self.setting.plan.store.nodes);
        if let Some(kind) = [FaultKind::PowerLoss, FaultKind::Kill].into_iter().find(is_allowed) {
            let party = if self.rng.random() { Party::Leaders } else { Party::Others };
            let (fault, delay) = (self.sized(kind, &named(&party.of(event))), self.elections(delay));
            self.push("exposure", Steps::cue(event).plus(delay), Step::SHORTEST, fault);
        }
    }

    /// Begins the script with a fault of this `kind` on any one node.
    pub fn provoke(&mut self, kind: FaultKind) {
        let victim = Names(self.some_roles(1));
        let length = if kind.damages_disk() { Step::SHORTEST } else { self.elections(LONG) * 2 };
        let fault = self.between(kind, victim, named(Names::REST), false);
        self.push("provocation", Cue::default(), length, fault);
    }

    /// Returns the step's start and its end.
    fn push(&mut self, label: &str, at: Cue, length: Duration, fault: Fault<Names>) -> [Cue; 2] {
        let name = format!("{label}-{}", self.script.steps.len() + 1);
        let [start, end] = [Anchor::Start(name.clone()), Anchor::End(name.clone())].map(Cue::from);
        // A disk's fault begins only with the node's next request.
        let within = Some(match fault.kind() {
            kind if kind.needs_fuse() => PROMPT * 3,
            // This is also how long an action has to finish.
            FaultKind::Action => self.elections(SEVERAL_STEPS),
            _ => PROMPT,
        });
        self.script.steps.push(Step { name: Some(name), within, ..Step::new(at, start.plus(length), fault) });
        [start, end]
    }

    fn some_roles(&mut self, count: usize) -> Vec<String> {
        self.script.fixed_roles().map(|(name, _)| name.clone()).choose_multiple(self.rng, count)
    }

    fn fault(&mut self, effect: &Effect, event: &str) -> Fault<Names> {
        use Party::*;
        let of = |parties: &[Party]| Names(parties.iter().map(|party| party.of(event)).collect());
        let (node, rest) = (of(&[Node]), named(Names::REST));
        let (victims, others, one_way) = match effect.victims {
            Victims::Node => (node, rest, false),
            Victims::Peer => (of(&[Peer]), rest, false),
            Victims::NodeAndPeer => (of(&[Node, Peer]), rest, false),
            Victims::Group => (of(&[Node, Peer, Replicas]), rest, false),
            Victims::Leaders => (of(&[Leaders]), rest, false),
            Victims::Others => (of(&[Others]), rest, false),
            Victims::Bystander => (of(&[Bystander]), rest, false),
            // With `all`, the fault would be injected even if the event did not occur.
            Victims::All => (of(&[Node, Others]), rest, false),
            Victims::NodeAndSome => {
                let some = self.some_roles(usize::from(self.setting.plan.store.nodes / 2).saturating_sub(1));
                (Names([node.0, some].concat()), rest, false)
            }
            Victims::Inbound => (rest, node, true),
            Victims::Outbound => (node, rest, true),
            Victims::ToPeer => (node, of(&[Peer]), true),
            Victims::ToLeaders => (node, of(&[Leaders]), true),
            Victims::NodeFromLeaders => (node, of(&[Leaders]), false),
            Victims::NodeFromPeer => (node, of(&[Peer]), false),
            Victims::LeadersFromFollowers => (of(&[Leaders]), of(&[Followers]), false),
            Victims::BystanderFromFollowers => (of(&[Bystander]), of(&[Node, Followers]), false),
        };
        let mut fault = self.between(effect.kind, victims, others, one_way);
        if let (Class::Clock, Fault::ClockJump { by, .. }) = (effect.class, &mut fault) {
            // The heal is the jump back.
            by.nanos = by.nanos.abs();
        }
        fault
    }

    /// Only a fault on links has a second side.
    fn between(&mut self, kind: FaultKind, from: Names, to: Names, one_way: bool) -> Fault<Names> {
        match kind {
            FaultKind::Partition => Fault::Partition(vec![Cut { from, to, one_way }]),
            FaultKind::LinkHold => Fault::LinkHold { from, to, one_way, of: HoldScope::Link },
            _ => self.sized(kind, &from),
        }
    }

    /// A fault whose size suits one step, unless the plan has given it one.
    fn sized(&mut self, kind: FaultKind, victims: &Names) -> Fault<Names> {
        let plan = self.setting.plan;
        let mut fault =
            draw::fault(plan, kind, [NodeId(0)].into(), Shape::Isolate, self.rng).map(|_| victims.clone());
        match &mut fault {
            Fault::Action { name, .. } => {
                *name = actions_of_a_node(plan).into_iter().choose(self.rng).unwrap_or_default()
            }
            _ if plan.faults.tuned_size(kind).is_some() => {}
            Fault::CrashPoint { at, except, nth, .. } => {
                (*at, *except) = (vec!["*".to_owned()], vec![format!("{LOG_LINES}*")]);
                *nth = self.rng.random_range(1..=LONGEST_TASK);
            }
            Fault::SlowDisk { by, .. } => *by = self.elections([1.0, 2.0]),
            Fault::ConnectionReset { of, every, .. } => {
                (*of, *every) = (Connections::Peers, Duration::from_secs(1))
            }
            _ => {}
        }
        fault
    }
}

fn named(name: &str) -> Names {
    Names(vec![name.to_owned()])
}
