//! Tracks each shard's leader, as the adapter reports it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use adapters::Shard;
use anyhow::{Result, ensure};
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::Plan;
use results::event_log::Roles;
use results::events::{LEADER_CHANGE, PLACEMENT_CHANGE, Sighting};
use results::journal::{LeaderChange, Nodes};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// Changes beyond this many in one episode are not journalled.
const MAX_CHANGES: usize = 64;
/// How long a deposed leader may go on saying that it leads, once it is woken or reconnected.
const STEP_DOWN_TIME: Duration = Duration::from_secs(2);
/// A survey says who leads until the next one is overdue.
const SURVEY_LIFETIME: Duration = Duration::from_secs(3);
const MAX_SURVEYS: usize = 256;

pub(crate) struct Leaders {
    cluster: Arc<dyn Cluster>,
    nodes: Nodes,
    state: Mutex<State>,
}

struct State {
    /// The shards, each with its last known leader.
    shards: Vec<Shard>,
    changes: Vec<LeaderChange>,
    /// The changes of leader and of placement, as events of the node that each concerns.
    sightings: Vec<Sighting<'static>>,
    /// The latest values of `shards`, oldest first, each from the first survey that found it to the last.
    surveys: VecDeque<(Interval, Vec<Shard>)>,
    /// By shard, the last survey that named a leader.
    named_at: BTreeMap<usize, Time>,
    /// By shard and node, the last survey that named it before it was last replaced.
    led_until: BTreeMap<(usize, NodeId), Time>,
}

impl Leaders {
    pub fn new(plan: &Plan, cluster: Arc<dyn Cluster>) -> Leaders {
        let whole = Shard { nodes: plan.store.node_ids().collect(), leader: None };
        let state = State {
            shards: vec![whole],
            changes: Vec::new(),
            sightings: Vec::new(),
            surveys: VecDeque::new(),
            named_at: BTreeMap::new(),
            led_until: BTreeMap::new(),
        };
        Leaders { cluster, nodes: plan.store.provisioned().collect(), state: Mutex::new(state) }
    }

    /// The shards as they are now. The caller bounds the wait.
    pub async fn survey(&self) -> Result<Vec<Shard>> {
        let shards = self.cluster.shards().await?;
        ensure!(
            !shards.is_empty() && shards.iter().all(|shard| !shard.nodes.is_empty()),
            "the adapter names no nodes"
        );
        let (at, mut state) = (self.cluster.now().latest, self.state.lock());
        let mut known = shards.clone();
        for (shard, known) in known.iter_mut().enumerate() {
            let from = state.shards.get(shard).and_then(|before| before.leader);
            if let Some(to) = known.leader.filter(|to| from != Some(*to) && state.changes.len() < MAX_CHANGES)
            {
                state.changes.push(LeaderChange { at, shard, from, to });
            }
            if known.leader.is_some()
                && let Some(named_at) = state.named_at.insert(shard, at)
                && let Some(replaced) = from.filter(|_| from != known.leader)
            {
                state.led_until.insert((shard, replaced), named_at);
            }
            known.leader = known.leader.or(from);
        }
        match state.surveys.back_mut() {
            Some((during, last)) if *last == known && at.since(during.until) <= SURVEY_LIFETIME => {
                during.until = at
            }
            _ => state.surveys.push_back((Interval { from: at, until: at }, known.clone())),
        }
        if state.surveys.len() > MAX_SURVEYS {
            state.surveys.pop_front();
        }
        let before = std::mem::replace(&mut state.shards, known);
        if before.len() == shards.len() && state.sightings.len() < MAX_CHANGES {
            for (old, new) in before.iter().zip(&shards) {
                let moved = moved_replica(old, new).map(|node| (node, PLACEMENT_CHANGE));
                let change = moved.or(new_leader(old, new).map(|node| (node, LEADER_CHANGE)));
                state.sightings.extend(change.map(|(node, kind)| Sighting { at, node, kind, count: 1 }));
            }
        }
        Ok(shards)
    }

    pub async fn keep_surveying(&self) -> ! {
        loop {
            sleep(SURVEY_INTERVAL).await;
            timeout(SURVEY_TIMEOUT, self.survey()).await.ok();
        }
    }

    /// The shards, each with the last leader that was named for it.
    pub fn last_known(&self) -> Vec<Shard> {
        self.state.lock().shards.clone()
    }

    /// Who leads, as far as is known. Any node of a shard with no known leader may.
    pub fn roles(&self) -> Roles {
        let shards = self.last_known();
        let may_lead: Nodes = shards.iter().flat_map(possible_leaders).collect();
        Roles { led: may_lead.clone(), may_have_led: may_lead, shards }
    }

    /// Who led at some time that was no earlier than `since`.
    pub fn roles_since(&self, since: Time) -> Roles {
        let State { surveys, shards, .. } = &*self.state.lock();
        let current = surveys.iter().rposition(|(during, _)| during.from.0 <= since.0);
        let Some(current) = current.filter(|it| since.since(surveys[*it].0.until) <= SURVEY_LIFETIME) else {
            return Roles { led: Nodes::new(), may_have_led: self.nodes.clone(), shards: shards.clone() };
        };
        let led = surveys[current].1.iter().filter_map(|shard| shard.leader).collect();
        let later = surveys.range(current..).flat_map(|(_, shards)| shards);
        Roles { led, may_have_led: later.flat_map(possible_leaders).collect(), shards: shards.clone() }
    }

    /// The last node to have led `shard` for the first time `since` then, unless one leader has now been named for
    /// [`STEP_DOWN_TIME`]. Any other node that is named may be a deposed leader.
    pub fn recent_successor(&self, shard: usize, since: Time) -> Option<NodeId> {
        let state = self.state.lock();
        let changes = || state.changes.iter().filter(|change| change.shard == shard && change.at.0 > since.0);
        changes().next_back().filter(|last| self.cluster.now().latest.since(last.at) < STEP_DOWN_TIME)?;
        let mut seen = Nodes::new();
        let named = changes().flat_map(|change| change.from.into_iter().chain([change.to]));
        named.filter(|node| seen.insert(*node)).last()
    }

    /// When another node was last seen to lead `shard` in place of `node`.
    pub fn replaced_at(&self, shard: usize, node: NodeId) -> Option<Time> {
        let changes = &self.state.lock().changes;
        changes.iter().rfind(|change| change.shard == shard && change.from == Some(node)).map(|last| last.at)
    }

    /// When `node` was last seen to lead `shard`, before [`Self::replaced_at`].
    pub fn led_until(&self, shard: usize, node: NodeId) -> Option<Time> {
        self.state.lock().led_until.get(&(shard, node)).copied()
    }

    /// The changes since the last call.
    pub fn take_changes(&self) -> Vec<LeaderChange> {
        std::mem::take(&mut self.state.lock().changes)
    }

    pub fn take_sightings(&self) -> Vec<Sighting<'static>> {
        std::mem::take(&mut self.state.lock().sightings)
    }
}

pub(crate) fn new_leader(old: &Shard, new: &Shard) -> Option<NodeId> {
    new.leader.filter(|leader| old.leader.is_some_and(|old| old != *leader))
}

/// A node that has joined the shard, or else one that has left it.
pub(crate) fn moved_replica(old: &Shard, new: &Shard) -> Option<NodeId> {
    let only_in =
        |one: &Shard, other: &Shard| one.nodes.iter().copied().find(|node| !other.nodes.contains(node));
    only_in(new, old).or(only_in(old, new))
}

fn possible_leaders(shard: &Shard) -> Vec<NodeId> {
    shard.leader.map_or(shard.nodes.clone(), |leader| vec![leader])
}
