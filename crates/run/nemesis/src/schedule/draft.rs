//! A script that is being drawn.
//!
//! Its faults fall on slots, which become roles. Slot 0 is the leader of one shard, the slots up to `replicas` are
//! that shard's other members, and each later slot is whichever node leads when it is first used.

use std::time::Duration;

use history::NodeId;
use plan::{Anchor, Cue, Cut, Event, Fault, FaultKind, Names, Occurrence, Plan, Role, Script, Shape, Step};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use results::journal::Nodes;

use super::knowledge::Knowledge;
use crate::faults;

pub(super) const LEADER: NodeId = NodeId(0);
/// How much likelier a kind is to be picked while the run has yet to confirm it.
const UNCONFIRMED_BOOST: f64 = 4.0;
/// Up to this many uses are added to a kind's own, so that the order of picks varies.
const PICK_NOISE: f64 = 3.0;
const PAST_ROLES: [Role; 4] = [Role::PreviousLeader, Role::Damaged, Role::Restarted, Role::Lagging];

pub(super) struct Draft<'a> {
    pub plan: &'a Plan,
    pub knowledge: &'a Knowledge,
    pub rng: ChaCha8Rng,
    /// The kinds that this episode may use.
    kinds: Vec<FaultKind>,
    replicas: u16,
    slots: u16,
    /// Whether the adapter says who leads, so that a step can wait for an election.
    names_leader: bool,
    damaged: Nodes,
    /// The steps that keep nodes from taking part, with those nodes.
    pub exclusions: Vec<(Nodes, Injected)>,
    script: Script,
}

/// A step of a [`Draft`].
#[derive(Clone)]
pub(super) struct Injected {
    index: usize,
    pub start: Cue,
    pub end: Cue,
    /// When a fault that this one replaces should be healed: once this one is in force, unless it must wait for that.
    pub takeover: Cue,
}

impl<'a> Draft<'a> {
    pub fn new(
        name: &str,
        plan: &'a Plan,
        knowledge: &'a Knowledge,
        kinds: Vec<FaultKind>,
        shard: &adapters::Shard,
        rng: ChaCha8Rng,
    ) -> Draft<'a> {
        let (replicas, names_leader) = (shard.nodes.len() as u16, shard.leader.is_some());
        let script = Script { name: name.to_owned(), optional: true, ..Script::default() };
        Draft {
            plan,
            knowledge,
            rng,
            kinds,
            replicas,
            slots: replicas,
            names_leader,
            damaged: Nodes::new(),
            exclusions: Vec::new(),
            script,
        }
    }

    /// `None` if no step was drawn.
    pub fn finish(mut self, shard: usize) -> Option<Script> {
        let past_role = *PAST_ROLES.choose(&mut self.rng)?;
        let role = |slot: u16| match slot {
            0 => Role::Leader,
            _ if slot >= self.replicas => Role::CurrentLeader,
            1 => past_role,
            _ => Role::Follower,
        };
        self.script.roles = (0..self.slots).map(|slot| (self.name_of(NodeId(slot)), role(slot))).collect();
        self.script.prune();
        let script = Script { shard: Some(shard), ..self.script };
        Some(script).filter(|script| !script.steps.is_empty())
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

    /// A slot for whichever node leads when a step first uses it.
    pub fn current_leader(&mut self) -> NodeId {
        self.slots += 1;
        NodeId(self.slots - 1)
    }

    fn name_of(&self, NodeId(slot): NodeId) -> String {
        match slot {
            0 => "L".to_owned(),
            _ if slot < self.replicas => format!("F{slot}"),
            _ => format!("L{}", slot - self.replicas + 2),
        }
    }

    /// The empty set stands for `rest`.
    fn names(&self, nodes: &Nodes) -> Names {
        let names = nodes.iter().map(|slot| self.name_of(*slot));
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

    /// Enough for clients to be served, and perhaps for a timeout.
    pub fn moment(&mut self) -> Duration {
        self.between(Duration::from_millis(60), self.knowledge.election_time())
    }

    /// Enough for every timeout, and for a node that is left out to fall far behind.
    pub fn long_time(&mut self) -> Duration {
        let election = self.knowledge.election_time();
        self.between(election * 3 / 2, self.plan.faults.hold.most.max(election * 3))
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
        let is_late = victims.iter().any(|slot| slot.0 >= self.replicas);
        self.kinds.contains(&kind)
            && !victims.is_empty()
            && affected <= self.plan.store.max_victims(kind).into()
            && !is_damaged_twice
            && (!is_late || kind.can_follow_the_leader() && !damages)
    }

    pub fn allows_shape(&self, shape: Shape) -> bool {
        self.plan.faults.shapes.as_ref().is_none_or(|shapes| shapes.contains(&shape))
    }

    /// One of the `kinds` that is allowed on `victims`: mostly the one that is furthest behind its weight in this
    /// pattern. A run has only a few episodes of each, so independent draws would often leave a kind out.
    pub fn pick(&mut self, kinds: &[(FaultKind, f64)], victims: &Nodes) -> Option<FaultKind> {
        let allowed: Vec<_> = kinds.iter().filter(|(kind, _)| self.allows(*kind, victims)).collect();
        let use_by_weight = |&(kind, weight): &(FaultKind, f64)| {
            let drafted = self.script.steps.iter().filter(|step| step.fault.kind() == kind).count() as u32;
            let uses = f64::from(self.knowledge.steps_of(&self.script.name, kind) + drafted);
            let boost = if self.knowledge.has_confirmed(kind) { 1.0 } else { UNCONFIRMED_BOOST };
            ((uses + self.rng.random_range(0.0..PICK_NOISE)) / (weight * boost), kind)
        };
        let ranked = allowed.into_iter().map(use_by_weight);
        ranked.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, kind)| kind)
    }

    /// A fault with its size drawn by its kind's module. A partition cuts `victims` off from the other replicas, or from all other nodes.
    pub fn fault(&mut self, kind: FaultKind, victims: &Nodes) -> Fault<Nodes> {
        match kind {
            FaultKind::Partition => self.isolation(victims),
            _ => super::draw::fault(self.plan, kind, victims.clone(), Shape::Isolate, &mut self.rng),
        }
    }

    fn isolation(&mut self, victims: &Nodes) -> Fault<Nodes> {
        let is_late = victims.iter().any(|slot| slot.0 >= self.replicas);
        // A node outside the shard may be what elects its leader, as Kafka's controllers and Patroni's etcd are.
        let from_all_nodes = is_late || self.replicas < self.plan.store.nodes && self.chance(0.5);
        let others = if from_all_nodes { Nodes::new() } else { &self.all() - victims };
        let cut = |from: &Nodes, to: &Nodes, one_way| Cut { from: from.clone(), to: to.clone(), one_way };
        Fault::Partition(vec![match self.rng.random_range(0..10) {
            0 if self.allows_shape(Shape::OneWay) => cut(victims, &others, true),
            1 if self.allows_shape(Shape::OneWay) => cut(&others, victims, true),
            _ => cut(victims, &others, false),
        }])
    }

    /// Injects `fault`. It is healed as soon as a probe can have seen it, unless [`heal`](Self::heal) says otherwise.
    pub fn inject(&mut self, fault: Fault<Nodes>, at: &Cue) -> Injected {
        if self.plan.store.is_damaged_by(fault.kind()) {
            self.damaged.extend(fault.groups().into_iter().flatten());
        }
        let index = self.script.steps.len();
        let name = format!("{}-{}", fault.kind(), index + 1);
        let (start, end) = (Cue::from(Anchor::Start(name.clone())), Cue::from(Anchor::End(name.clone())));
        let takeover = if fault.kind().is_network() { &start } else { at }.clone();
        // An operator action may have to wait for an election.
        let within = match fault.kind() {
            FaultKind::Action => self.knowledge.election_limit(self.plan).max(Duration::from_secs(1)),
            _ => Duration::from_secs(1),
        };
        let step = Step::new(at.clone(), start.plus(Step::SHORTEST), fault.map(|nodes| self.names(nodes)));
        self.script.steps.push(Step { name: Some(name), within: Some(within), ..step });
        Injected { index, start, end, takeover }
    }

    pub fn heal(&mut self, step: &Injected, until: &Cue) {
        let step = &mut self.script.steps[step.index];
        step.until = until.clone();
        if step.fixed_length().is_some_and(|length| length < Step::SHORTEST) {
            step.until = step.at.plus(Step::SHORTEST);
        }
    }

    pub fn is_healed_at(&self, step: &Injected, cue: &Cue) -> bool {
        self.script.steps[step.index].until == *cue
    }

    /// Injects `fault`, and heals it `length` after it has taken effect.
    pub fn hold(&mut self, fault: Fault<Nodes>, at: &Cue, length: Duration) -> Injected {
        let step = self.inject(fault, at);
        self.heal(&step, &step.start.plus(length.max(Step::SHORTEST)));
        step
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

    /// Whether a fault of `kind` could hold up one of the steps so far.
    pub fn conflicts_with(&self, kind: FaultKind) -> bool {
        self.script.steps.iter().any(|step| step.fault.kind().conflicts_with(kind))
    }

    /// Whether a partition so far may cut every link of `nodes`. It could not be injected while those are slow or lossy.
    pub fn may_isolate(&self, nodes: &Nodes) -> bool {
        let is_late = |isolated: &Nodes| isolated.iter().any(|slot| slot.0 >= self.replicas);
        let is_partition =
            |step: &Injected| self.script.steps[step.index].fault.kind() == FaultKind::Partition;
        let mut isolated = self.exclusions.iter().filter(|(_, step)| is_partition(step));
        nodes.len() == 1 && isolated.any(|(isolated, _)| isolated == nodes || is_late(isolated))
    }

    /// The moments at which the steps so far are injected.
    pub fn injection_cues(&self) -> Vec<Cue> {
        self.script.steps.iter().map(|step| step.at.clone()).collect()
    }

    // Events.

    /// When one of `nodes` leads.
    pub fn leader_among(&mut self, nodes: &Nodes, from: &Cue) -> Cue {
        self.await_leader(Occurrence::LeaderAmong(self.names(nodes)), from)
    }

    /// When a node that is not one of `nodes` leads.
    pub fn leader_outside(&mut self, nodes: &Nodes, from: &Cue) -> Cue {
        self.await_leader(Occurrence::LeaderOutside(self.names(nodes)), from)
    }

    /// When the store has acknowledged a new write. One that needs every replica must first give up on those that are out.
    pub fn write_served(&mut self, from: &Cue) -> Cue {
        self.event("write", Occurrence::Write, from, self.knowledge.election_limit(self.plan))
    }

    /// When every node serves again. No step may be keeping one out.
    pub fn ready(&mut self, from: &Cue) -> Cue {
        let limit = self.knowledge.election_limit(self.plan) + self.knowledge.start_time() * 2;
        self.event("ready", Occurrence::Ready, from, limit)
    }

    fn await_leader(&mut self, on: Occurrence, from: &Cue) -> Cue {
        match self.names_leader {
            true => self.event("election", on, from, self.knowledge.election_limit(self.plan)),
            false => self.event("write", Occurrence::Write, from, self.plan.faults.hold.most),
        }
    }

    fn event(&mut self, name: &str, on: Occurrence, from: &Cue, within: Duration) -> Cue {
        let name = format!("{name}-{}", self.script.events.len() + 1);
        self.script.events.insert(name.clone(), Event { on, from: from.clone(), within, deadline: None });
        Anchor::Event(name).into()
    }

    /// A pause after `from`, with [these weights](Self::any_time). Any but the shortest mostly begins once the store has
    /// taken a write, since only then has it anything to lose or to be stale about.
    pub fn linger(&mut self, from: &Cue, [instant, moment, long]: [u32; 3]) -> Cue {
        if self.rng.random_ratio(instant, instant + moment + long) {
            return from.plus(self.instant());
        }
        let from = if self.chance(0.8) { self.write_served(from) } else { from.clone() };
        from.plus(self.any_time([0, moment, long]))
    }
}
