//! Which nodes belong to which episode of a batch, and whether the batch takes another. It does no I/O.
//!
//! No limit of the plan's rests on the episodes being apart. A store may move a replica at any time, and then two of them
//! meet as two steps of one script do.

use std::collections::BTreeMap;
use std::time::Duration;

use history::Time;
use plan::Plan;
use results::journal::{Episode, Injection, Nodes, Origin};

use crate::schedule::{Turn, damages_a_disk, keeps_to_its_shard};

/// For how long a batch takes more episodes, unless a node's long absence goes on. Its last episodes leave most shards
/// idle for a few seconds, and only then is the recovery of the whole store judged.
const ADMISSION_TIME: Duration = Duration::from_secs(10);

pub(super) struct Occupancy<'a> {
    plan: &'a Plan,
    began: Time,
    /// Whether the batch takes no more episodes, whatever the time.
    is_closed: bool,
    /// The episodes that have not ended, by their places in the journal.
    members: BTreeMap<usize, Member>,
    /// The nodes of episodes that have ended, each with the end of its `faults.quiet`.
    resting: Vec<(Nodes, Time)>,
}

pub(super) struct Member {
    pub turn: Turn,
    /// As it began, or else as its last step left it.
    pub episode: Episode,
    pub shard: usize,
    pub nodes: Nodes,
    /// When its last step ended.
    pub healed: Option<Time>,
    /// When its nodes were first seen to have served since then.
    pub served: Option<Time>,
}

impl Member {
    pub fn can_share(&self, plan: &Plan) -> bool {
        // A recovery can be timed only while no other fault is in force. A group that serves no client, such as one that
        // elects the leaders, is part of every shard's episodes.
        plan.store.objectives.recovery.is_none()
            && self.turn.is_dispensable()
            && keeps_to_its_shard(&self.turn.script)
            && self.nodes.iter().all(|node| plan.store.group_of(*node).serves)
    }

    fn is_absence(&self) -> bool {
        self.turn.origin == Origin::Ageing
    }

    /// Whether only the recovery of the whole store can end it. That undoes a fault that misfired, and only the store's
    /// readiness shows that a node has repaired its disk, or has caught up after a long absence.
    fn needs_whole_store(&self, plan: &Plan) -> bool {
        !self.episode.faults.iter().all(Injection::is_settled)
            || damages_a_disk(plan, &self.turn.script)
            || self.is_absence()
    }
}

impl<'a> Occupancy<'a> {
    pub fn new(plan: &'a Plan, began: Time) -> Occupancy<'a> {
        Occupancy { plan, began, is_closed: false, members: BTreeMap::new(), resting: Vec::new() }
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn add(&mut self, number: usize, member: Member) {
        self.is_closed |= !member.can_share(self.plan);
        self.members.insert(number, member);
    }

    /// The steps of this `episode` are over.
    pub fn note_heal(&mut self, number: usize, episode: Episode, now: Time) {
        let member = self.members.get_mut(&number).expect("an episode ends only after its steps");
        (member.episode, member.healed) = (episode, Some(now));
        self.is_closed |= member.needs_whole_store(self.plan);
    }

    /// Whether no step is running, so that the whole store must recover.
    pub fn is_healed(&self) -> bool {
        self.members.values().all(|member| member.healed.is_some())
    }

    pub fn awaits_service(&self) -> bool {
        self.members.values().any(|member| member.healed.is_some() && !member.needs_whole_store(self.plan))
    }

    pub fn takes_more(&self, now: Time) -> bool {
        // Those nodes may hang, and the store has a limit only once every fault is healed.
        let is_overdue =
            |member: &Member| member.healed.is_some_and(|at| now.since(at) > self.plan.store.ready.heal / 4);
        !self.is_closed
            && !self.members.values().any(is_overdue)
            && (now.since(self.began) < ADMISSION_TIME || self.members.values().any(Member::is_absence))
    }

    /// Notes the episodes whose nodes `serve` again since their heals, `as_of` then.
    pub fn note_service(&mut self, as_of: Time, serve: impl Fn(&Member, Time) -> bool) {
        for member in self.members.values_mut().filter(|member| member.served.is_none()) {
            member.served = member.healed.filter(|&healed| serve(member, healed)).map(|_| as_of);
        }
    }

    /// Removes an episode whose nodes have served, once each wait that had begun by then `is_settled`. The last episodes
    /// are left to the whole store's recovery.
    pub fn take_recovered(
        &mut self,
        now: Time,
        is_settled: impl Fn(&Member, Time) -> bool,
    ) -> Option<(usize, Member)> {
        let has_recovered = |member: &Member| {
            member.served.is_some_and(|at| !member.needs_whole_store(self.plan) && is_settled(member, at))
        };
        let (&number, _) =
            self.members.iter().find(|(_, member)| has_recovered(member) && !self.is_healed())?;
        let member = self.members.remove(&number)?;
        self.resting.retain(|(_, until)| until.0 > now.0);
        self.resting.push((member.nodes.clone(), now + member.turn.quiet));
        Some((number, member))
    }

    pub fn take_all(&mut self) -> BTreeMap<usize, Member> {
        std::mem::take(&mut self.members)
    }

    pub fn busy(&self, now: Time) -> Nodes {
        let resting = self.resting.iter().filter(|(_, until)| until.0 > now.0).map(|(nodes, _)| nodes);
        self.members.values().map(|member| &member.nodes).chain(resting).flatten().copied().collect()
    }

    pub fn episodes(&self) -> Vec<Episode> {
        self.members.values().map(|member| member.episode.clone()).collect()
    }

    /// A store may have given up the replicas of a node that is long absent, so that counts as damage too.
    pub fn has_damage(&self) -> bool {
        self.members
            .values()
            .any(|member| member.is_absence() || damages_a_disk(self.plan, &member.turn.script))
    }
}
