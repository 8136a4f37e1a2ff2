//! A script that is being drawn.
//!
//! Its faults fall on slots, which become roles. Slot 0 is the leader of one shard, and the others are that shard's
//! followers.

use std::fmt::Debug;
use std::time::Duration;

use history::NodeId;
use plan::{
    Anchor, Cue, Cut, Event, Fault, FaultKind, Names, Occurrence, Party, Plan, Role, Script, Shape, Step,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use results::journal::Nodes;

use super::choices::{Axis, Tally, label};
use super::interruptions::Activity;
use super::knowledge::{ELECTION, Knowledge, whole_milliseconds};
use super::rare_steps::await_rare_steps;
use crate::faults;

pub(super) const LEADER: NodeId = NodeId(0);
/// The follower that the last episode kept out.
pub(super) const VICTIM: NodeId = NodeId(1);
/// How much likelier a kind is to be picked while the run has yet to confirm it.
const UNCONFIRMED_BOOST: f64 = 4.0;
/// How long a few requests would take at one a second.
const FEW_REQUESTS: Duration = Duration::from_secs(40);
/// Up to this many uses are added to a kind's own, so that the order of picks varies.
const PICK_NOISE: f64 = 3.0;

pub(super) struct Draft<'a> {
    pub plan: &'a Plan,
    pub knowledge: &'a Knowledge,
    pub rng: ChaCha8Rng,
    /// The kinds that this episode may use.
    kinds: Vec<FaultKind>,
    /// The choices of the earlier episodes, and of this one so far.
    tally: Tally,
    shard: usize,
    replicas: u16,
    /// Whether the adapter says who leads, so that a step can wait for an election.
    pub names_leader: bool,
    /// How much too fast every clock may run throughout the episode.
    pub haste_percent: Option<u8>,
    damaged: Nodes,
    script: Script,
}

/// A step of a [`Draft`].
#[derive(Clone)]
pub(super) struct Injected {
    index: usize,
    pub start: Cue,
    pub end: Cue,
}

impl<'a> Draft<'a> {
    /// `members` is the shard with the index `shard`.
    pub fn new(
        plan: &'a Plan,
        knowledge: &'a Knowledge,
        tally: Tally,
        kinds: Vec<FaultKind>,
        (shard, members): (usize, &adapters::Shard),
        rng: ChaCha8Rng,
    ) -> Draft<'a> {
        let (replicas, names_leader) = (members.nodes.len() as u16, members.leader.is_some());
        let script = Script { optional: true, shard: Some(shard), ..Script::default() };
        Draft {
            plan,
            knowledge,
            rng,
            kinds,
            tally,
            shard,
            replicas,
            names_leader,
            haste_percent: None,
            damaged: Nodes::new(),
            script,
        }
    }

    /// Adds the steps that last for the whole episode. Call it last.
    pub fn end_at(&mut self, end: &Cue) {
        await_rare_steps(self, end);
        self.hasten_until(end);
    }

    /// `None` if no step was drawn.
    pub fn finish(self, name: &str) -> Option<Script> {
        let role = |slot: NodeId| match slot.0 {
            0 => Role::Leader,
            1 => self.knowledge.last_victim(self.shard),
            _ => Role::Follower,
        };
        let roles = self.all().into_iter().map(|slot| (name_of(slot), role(slot))).collect();
        Some(Script { name: name.to_owned(), roles, ..self.script }).filter(|script| !script.steps.is_empty())
    }

    // Choices.

    /// The one of the weighted `values` that the choices so far have been combined with least.
    pub fn choose<T: Debug>(&mut self, axis: Axis, values: impl IntoIterator<Item = (T, f64)>) -> Option<T> {
        let value = self.tally.neediest(self.shard, axis, values, &mut self.rng)?;
        Some(self.note(axis, value))
    }

    pub fn owes_exposure(&self) -> bool {
        self.tally.owes_exposure(self.shard)
    }

    /// Records a choice that was made some other way.
    pub fn note<T: Debug>(&mut self, axis: Axis, value: T) -> T {
        let label = label(axis, &value);
        self.tally.count(self.shard, &label);
        self.script.choices.push(label);
        value
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    // Nodes.

    pub fn all(&self) -> Nodes {
        (0..self.replicas).map(NodeId).collect()
    }

    pub fn followers(&self) -> Nodes {
        (1..self.replicas).map(NodeId).collect()
    }

    pub fn majority(&self) -> usize {
        usize::from(self.replicas / 2 + 1)
    }

    pub fn some_of(&mut self, nodes: &Nodes, count: usize) -> Nodes {
        nodes.iter().copied().choose_multiple(&mut self.rng, count).into_iter().collect()
    }

    /// The leader, one follower, a minority, a majority or all.
    pub fn any_target(&mut self) -> Nodes {
        let (all, followers, majority) = (self.all(), self.followers(), self.majority());
        let nodes = match self.rng.random_range(0..8) {
            0..3 => Nodes::new(),
            3..5 => self.some_of(&followers, 1),
            5 => self.some_of(&all, all.len() - majority),
            6 => self.some_of(&all, majority),
            _ => all,
        };
        if nodes.is_empty() { [LEADER].into() } else { nodes }
    }

    /// The empty set stands for `rest`.
    fn names(&self, nodes: &Nodes) -> Names {
        let names = nodes.iter().map(|slot| name_of(*slot));
        Names(if nodes.is_empty() { vec![Names::REST.to_owned()] } else { names.collect() })
    }

    // Times. Each is as likely to be in any one power of ten of its range as in another.

    pub fn between(&mut self, least: Duration, most: Duration) -> Duration {
        faults::log_uniform(&mut self.rng, least, most.max(least))
    }

    /// Enough for a few messages or syncs, and too little for a timeout.
    pub fn instant(&mut self) -> Duration {
        self.between(Duration::from_millis(1), Duration::from_millis(60))
    }

    /// Enough for some tens of requests.
    pub fn few_writes(&mut self) -> Duration {
        let least = FEW_REQUESTS.checked_div(self.plan.workload.rate).unwrap_or_default();
        let least = least.clamp(Duration::from_millis(40), Duration::from_millis(250));
        self.between(least, least * 2)
    }

    /// Enough for clients to find a new leader, and to read what it holds.
    pub fn moment(&mut self) -> Duration {
        let least = Duration::from_millis(180).max(self.knowledge.plain_election_time() / 4);
        self.between(least, least * 3 / 2)
    }

    /// Enough for every timeout, and for a node that is left out to fall far behind.
    pub fn long_time(&mut self) -> Duration {
        let election = self.knowledge.election_time();
        self.between(election * 3 / 2, self.plan.faults.hold.most.max(election * 3))
    }

    /// How long a checkpoint is worth waiting for.
    pub fn checkpoint_limit(&self) -> Duration {
        self.plan.faults.hold.most.max(whole_milliseconds(self.knowledge.election_time() * 2))
    }

    /// One of the three, with these weights.
    pub fn any_time(&mut self, [instant, moment, long]: [u32; 3]) -> Duration {
        match self.rng.random_range(0..instant + moment + long) {
            lot if lot < instant => self.instant(),
            lot if lot < instant + moment => self.moment(),
            _ => self.long_time(),
        }
    }

    // Faults.

    /// Whether a fault of `kind` on `victims` is within what the plan allows.
    pub fn allows(&self, kind: FaultKind, victims: &Nodes) -> bool {
        let damages = self.plan.store.is_damaged_by(kind);
        let affected = victims.len() + if damages { self.damaged.len() } else { 0 };
        // A disk that has just been wiped may have nothing on it to damage.
        let is_damaged_twice = damages && !self.damaged.is_disjoint(victims);
        self.kinds.contains(&kind)
            && !victims.is_empty()
            && affected <= self.plan.store.max_victims(kind).into()
            && !is_damaged_twice
    }

    /// `weight` if the plan allows the fault, and otherwise 0.
    pub fn weight(&self, kind: FaultKind, victims: &Nodes, weight: f64) -> f64 {
        if self.allows(kind, victims) { weight } else { 0.0 }
    }

    /// Counts a fault against the damage that the store tolerates, even before its step is drawn.
    pub fn count_damage(&mut self, kind: FaultKind, victims: &Nodes) {
        if self.plan.store.is_damaged_by(kind) {
            self.damaged.extend(victims);
        }
    }

    pub fn allows_shape(&self, shape: Shape) -> bool {
        self.plan.faults.shapes.as_ref().is_none_or(|shapes| shapes.contains(&shape))
    }

    /// One of the `kinds` that is allowed on `victims`: mostly the one that is furthest behind its weight in the
    /// whole run. Independent draws would often leave a kind out.
    pub fn pick(&mut self, kinds: &[(FaultKind, f64)], victims: &Nodes) -> Option<FaultKind> {
        let allowed: Vec<_> = kinds.iter().filter(|(kind, _)| self.allows(*kind, victims)).collect();
        let use_by_weight = |&(kind, weight): &(FaultKind, f64)| {
            let drafted = self.script.steps.iter().filter(|step| step.fault.kind() == kind).count() as u32;
            let uses = f64::from(self.knowledge.steps_of(kind) + drafted);
            let boost = if self.knowledge.has_confirmed(kind) { 1.0 } else { UNCONFIRMED_BOOST };
            ((uses + self.rng.random_range(0.0..PICK_NOISE)) / (weight * boost), kind)
        };
        let ranked = allowed.into_iter().map(use_by_weight);
        ranked.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, kind)| kind)
    }

    /// A fault with its size drawn by its kind's module. A partition cuts `victims` off from [their peers](Self::peers_of).
    pub fn fault(&mut self, kind: FaultKind, victims: &Nodes) -> Fault<Nodes> {
        match kind {
            FaultKind::Partition => Fault::Partition(vec![Cut {
                from: victims.clone(),
                to: self.peers_of(victims),
                one_way: false,
            }]),
            _ => match super::draw::fault(self.plan, kind, victims.clone(), Shape::Isolate, &mut self.rng) {
                // A script can name only the shard's replicas.
                Fault::LinkHold { from, to, one_way, of } => {
                    Fault::LinkHold { from: &from & &self.all(), to: &to & &self.all(), one_way, of }
                }
                fault => fault,
            },
        }
    }

    /// The other replicas, or all other nodes. One outside the shard may be what elects its leader, as Kafka's controllers
    /// and Patroni's etcd are.
    pub fn peers_of(&mut self, victims: &Nodes) -> Nodes {
        let is_every_node = self.replicas < self.plan.store.nodes && self.chance(0.5);
        if is_every_node { Nodes::new() } else { &self.all() - victims }
    }

    /// Injects `fault`. It is healed as soon as a probe can have seen it, unless [`heal`](Self::heal) says otherwise.
    pub fn inject(&mut self, fault: Fault<Nodes>, at: &Cue) -> Injected {
        self.inject_as(fault.kind().name(), fault, at)
    }

    /// The same, in a step that has this `name` and a number.
    pub fn inject_as(&mut self, name: &str, fault: Fault<Nodes>, at: &Cue) -> Injected {
        fault.groups().into_iter().for_each(|victims| self.count_damage(fault.kind(), victims));
        let index = self.script.steps.len();
        let name = format!("{name}-{}", index + 1);
        let (start, end) = (Cue::from(Anchor::Start(name.clone())), Cue::from(Anchor::End(name.clone())));
        // An operator action may have to wait for an election.
        let within = match fault.kind() {
            FaultKind::Action => self.knowledge.election_limit(self.plan).max(Duration::from_secs(1)),
            _ => Duration::from_secs(1),
        };
        let step = Step::new(at.clone(), start.plus(Step::SHORTEST), fault.map(|nodes| self.names(nodes)));
        self.script.steps.push(Step { name: Some(name), within: Some(within), ..step });
        Injected { index, start, end }
    }

    /// Injects `fault` at the `event`, on the node that had it. If none has, nothing is injected.
    pub fn inject_at_node_of(&mut self, event: &Cue, name: &str, fault: Fault<Nodes>) -> Injected {
        let injected = self.inject_as(name, fault, event);
        if let (Anchor::Event(event), step) = (&event.after, &mut self.script.steps[injected.index]) {
            step.fault = step.fault.map(|_| Names(vec![Party::Node.of(event)]));
        }
        injected
    }

    /// Has `step` begin only `at` that cue.
    pub fn put_off(&mut self, step: &Injected, at: &Cue) {
        self.script.steps[step.index].at = at.clone();
    }

    pub fn heal(&mut self, step: &Injected, until: &Cue) {
        let step = &mut self.script.steps[step.index];
        step.until = until.clone();
        if step.fixed_length().is_some_and(|length| length < Step::SHORTEST) {
            step.until = step.at.plus(Step::SHORTEST);
        }
    }

    /// Injects `fault`, and heals it `length` after it has taken effect.
    pub fn hold(&mut self, fault: Fault<Nodes>, at: &Cue, length: Duration) -> Injected {
        let step = self.inject(fault, at);
        self.heal(&step, &step.start.plus(length.max(Step::SHORTEST)));
        step
    }

    /// Keeps `fault` in force between two cues, unless the second comes first.
    pub fn hold_between(&mut self, fault: Fault<Nodes>, at: &Cue, until: &Cue) {
        let step = self.inject(fault, at);
        self.heal(&step, until);
        self.set_deadline(&step, until);
    }

    /// For each step of `kind` on `node`, when it is injected and when it has been healed.
    pub fn spans_of(&self, kind: FaultKind, node: NodeId) -> Vec<(Cue, Cue)> {
        let is_such = |step: &&Step| {
            step.fault.kind() == kind
                && step.fault.groups().iter().any(|names| names.0.contains(&name_of(node)))
        };
        let span = |step: &Step| Some((step.at.clone(), Anchor::End(step.name.clone()?).into()));
        self.script.steps.iter().filter(is_such).filter_map(span).collect()
    }

    /// Draws a fault of `kind` on `victims`, and [holds](Self::hold) it.
    pub fn apply(&mut self, kind: FaultKind, victims: &Nodes, at: &Cue, length: Duration) -> Injected {
        let fault = self.fault(kind, victims);
        self.hold(fault, at, length)
    }

    /// Sets how long `step` may take to affect the store.
    pub fn limit_wait(&mut self, step: &Injected, limit: Duration) {
        self.script.steps[step.index].within = Some(limit);
    }

    /// Gives `step` up if it has not affected the store by then.
    pub fn set_deadline(&mut self, step: &Injected, deadline: &Cue) {
        self.script.steps[step.index].deadline = Some(deadline.clone());
    }

    /// Lets `step` wait for the store until `deadline`, however long that takes.
    pub fn wait_until(&mut self, step: &Injected, deadline: &Cue) {
        self.limit_wait(step, self.plan.store.ready.heal);
        self.set_deadline(step, deadline);
    }

    // Events.

    /// When one of `nodes` has finished a checkpoint, and so may have dropped the log before it. If the store is not known
    /// to make any, it is a quarter of `limit` after `from`.
    pub fn checkpoint(&mut self, nodes: &Nodes, from: &Cue, limit: Duration) -> Cue {
        let matches = self.knowledge.checkpoint_events();
        if matches.is_empty() {
            return from.plus(limit / 4);
        }
        self.event(
            "checkpoint",
            Occurrence::Node { nodes: self.names(nodes), matches, nth: 1, hold: false },
            from,
            limit,
        )
    }

    /// When one of `nodes` begins a checkpoint, or else at the `deadline`.
    pub fn checkpoint_begun(&mut self, nodes: &Nodes, from: &Cue, deadline: &Cue) -> Option<Cue> {
        let matches = Some(self.knowledge.task_events(&["create "])).filter(|kinds| !kinds.is_empty())?;
        let on = Occurrence::Node { nodes: self.names(nodes), matches, nth: 1, hold: false };
        let (within, deadline) = (self.checkpoint_limit(), Some(deadline.clone()));
        Some(self.add_event("task", Event { on, from: from.clone(), within, deadline }))
    }

    /// When one of `nodes` reaches a step of this `activity`, where it waits for the faults that begin then. The wait is a
    /// placeholder for any event, and has the activity's name.
    pub fn step_of(&mut self, activity: Activity, nodes: &Nodes, from: &Cue, deadline: &Cue) -> Cue {
        let (matches, hold) = (vec!["*".to_owned()], self.kinds.contains(&FaultKind::Pause));
        let on = Occurrence::Node { nodes: self.names(nodes), matches, nth: 1, hold };
        let (within, deadline) = (self.plan.store.ready.heal, Some(deadline.clone()));
        self.add_event(activity.name(), Event { on, from: from.clone(), within, deadline })
    }

    /// When one of `nodes` has written to a file, or else after `limit`.
    pub fn file_written(&mut self, nodes: &Nodes, from: &Cue, limit: Duration) -> Cue {
        if self.knowledge.written_files().next().is_none() {
            return from.plus(limit);
        }
        let (nodes, matches) = (self.names(nodes), vec!["write *".to_owned()]);
        self.event("file", Occurrence::Node { nodes, matches, nth: 1, hold: false }, from, limit)
    }

    /// When `nodes` have elected a leader, and when that has acknowledged a write. A correct store `may_be_stuck` instead.
    pub fn takeover(&mut self, nodes: &Nodes, from: &Cue, may_be_stuck: bool) -> (Cue, Cue) {
        let elected = match (self.names_leader, may_be_stuck) {
            (false, _) => self.quorum_served(from),
            (true, true) => self.leader_if_any(nodes, from),
            (true, false) => self.leader_among(nodes, from),
        };
        let served = if self.names_leader { self.write_served(&elected) } else { elected.clone() };
        (elected, served)
    }

    /// When one of `nodes` leads.
    pub fn leader_among(&mut self, nodes: &Nodes, from: &Cue) -> Cue {
        self.event(
            ELECTION,
            Occurrence::LeaderAmong(self.names(nodes)),
            from,
            self.knowledge.election_limit(self.plan),
        )
    }

    /// The same where a correct store may rightly elect none of them, so the wait is shorter.
    fn leader_if_any(&mut self, nodes: &Nodes, from: &Cue) -> Cue {
        let limit =
            whole_milliseconds(self.knowledge.plain_election_time() * 7 / 4).min(self.plan.store.ready.heal);
        self.event("any-election", Occurrence::LeaderAmong(self.names(nodes)), from, limit)
    }

    /// When a new quorum has acknowledged a write, after any election that it needs.
    pub fn quorum_served(&mut self, from: &Cue) -> Cue {
        let limit = match self.names_leader {
            true => self.knowledge.election_limit(self.plan) * 5 / 4,
            false => self.plan.faults.hold.most,
        };
        self.event("write", Occurrence::Write, from, whole_milliseconds(limit))
    }

    /// When the store has acknowledged a new write. One that needs every replica must first give up on those that are out.
    pub fn write_served(&mut self, from: &Cue) -> Cue {
        match self.names_leader {
            true => self.event("write", Occurrence::Write, from, self.knowledge.election_limit(self.plan)),
            false => self.quorum_served(from),
        }
    }

    /// When the store has acknowledged a write, although faults may prevent that for up to `limit`.
    pub fn write_within(&mut self, from: &Cue, limit: Duration) -> Cue {
        self.event("write", Occurrence::Write, from, limit)
    }

    /// When the load has been idle for `length`.
    pub fn idle(&mut self, from: &Cue, length: Duration) -> Cue {
        self.event("idle", Occurrence::Idle, from, length)
    }

    /// As [`ready`](Self::ready), for a store that may need up to `limit`.
    pub fn ready_within(&mut self, from: &Cue, limit: Duration) -> Cue {
        self.event("ready", Occurrence::Ready, from, limit)
    }

    /// When every node serves again. No step may be keeping one out.
    pub fn ready(&mut self, from: &Cue) -> Cue {
        let limit = self.knowledge.election_limit(self.plan) + self.knowledge.start_time() * 2;
        self.event("ready", Occurrence::Ready, from, limit)
    }

    /// The earlier of `limit` after `from`, and the event `later`, whose wait began no later than `from`.
    pub fn sooner(&mut self, later: &Cue, from: &Cue, limit: Duration) -> Cue {
        match &later.after {
            Anchor::Event(name) => self.event("limit", self.script.events[name].on.clone(), from, limit),
            _ => later.clone(),
        }
    }

    fn event(&mut self, name: &str, on: Occurrence, from: &Cue, within: Duration) -> Cue {
        self.add_event(name, Event { on, from: from.clone(), within, deadline: None })
    }

    fn add_event(&mut self, name: &str, event: Event) -> Cue {
        let name = format!("{name}-{}", self.script.events.len() + 1);
        self.script.events.insert(name.clone(), event);
        Anchor::Event(name).into()
    }
}

fn name_of(slot: NodeId) -> String {
    if slot == LEADER { "L".to_owned() } else { format!("F{}", slot.0) }
}
