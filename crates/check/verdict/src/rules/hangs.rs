//! Whether a fault accounts for a call that an adapter's client never returned from.
//!
//! Otherwise the client may be stuck at a damaged reply, which the record then lacks. A node that clients can't reach sends
//! no reply, so that explains any hang. One that they can reach may have replied, so the hangs themselves must look like the
//! fault's: it holds more than one call, and it does so from its beginning unless the node may meet it only later.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, NodeId};
use plan::{Fault, FaultKind};
use results::event_log::ReplyEvent;
use results::journal::{Episode, Incident, Injection};

use super::clients::replies;
use crate::Facts;

/// How long after it began an unplanned outage of a node may be journalled.
const INCIDENT_LAG: Duration = Duration::from_secs(15);
/// No call is taken to need more messages or syncs in a row.
const MAX_HOPS: u32 = 20;

struct Hang<'a> {
    driver: &'a str,
    detail: &'a str,
    /// `None` if the call may have gone to any node.
    node: Option<NodeId>,
    wait: Interval,
}

/// One reason for each driver with such a call.
pub fn unexplained_hangs(facts: &Facts) -> Vec<String> {
    let hangs = Vec::from_iter(replies(facts).filter_map(|(driver, wait, event)| {
        let ReplyEvent::Unanswered { detail, node } = event else { return None };
        Some(Hang { driver, detail, node: node.filter(|_| !facts.plan.store.adapter.routes()), wait })
    }));
    let (explained, mut reasons) = (explained_by_faults(facts, &hangs), BTreeMap::new());
    let unexplained = hangs
        .iter()
        .zip(explained)
        .filter(|(hang, is_explained)| !is_explained && !hang.follows_a_loss(facts));
    for (Hang { driver, detail, .. }, _) in unexplained {
        reasons.entry(driver).or_insert_with(|| {
            format!(
                "in {driver}, {detail}, and no fault at its node explains that. The client may have hung at a damaged \
                 reply. Make it give up a request after timeout_ms"
            )
        });
    }
    reasons.into_values().collect()
}

/// For each of the `hangs`. A night may have tens of thousands, and as many faults, so each fault meets only those of its time.
fn explained_by_faults(facts: &Facts, hangs: &[Hang]) -> Vec<bool> {
    let mut by_start = Vec::from_iter(0..hangs.len());
    by_start.sort_by_key(|&index| hangs[index].wait.from.0);
    let mut explained = vec![false; hangs.len()];
    for episode in &facts.journal.episodes {
        for fault in episode.faults.iter().filter(|fault| !fault.not_reached || fault.is_forgone) {
            let spanned = spanned_by(facts, episode, fault, hangs, &by_start);
            let held = Vec::from_iter(spanned.iter().map(|&index| &hangs[index]));
            for index in spanned {
                explained[index] =
                    explained[index] || hangs[index].could_be_held_by(facts, episode, fault, &held);
            }
        }
    }
    explained
}

/// The indices of the `hangs` for which the fault, with the recovery from it, lasted from the call's timeout to the middle of
/// its wait. A client with no timeout gets its reply within twice the length of a fault, since TCP doubles the time between
/// retransmissions.
fn spanned_by(
    facts: &Facts,
    episode: &Episode,
    injection: &Injection,
    hangs: &[Hang],
    by_start: &[usize],
) -> Vec<usize> {
    let Injection { begun, healed_at, window, .. } = injection;
    let recovered = episode.ended().map_or(i64::MAX, |ended| {
        let healed = healed_at.or(window.map(|window| window.until)).zip(episode.last_heal());
        healed.map_or(ended, |(healed, last_heal)| healed + ended.since(last_heal)).0
    });
    let (begun, timeout) = (begun.unwrap_or(episode.began), facts.plan.workload.timeout);
    let later =
        &by_start[by_start.partition_point(|&index| (hangs[index].wait.from + timeout).0 < begun.0)..];
    let middle = |Interval { from, until }| from + until.since(from) / 2;
    let meanwhile = later.iter().copied().take_while(|&index| hangs[index].wait.from.0 <= recovered);
    meanwhile.filter(|&index| middle(hangs[index].wait).0 <= recovered).collect()
}

impl Hang<'_> {
    /// The loss of a node's machine is no episode, and is noticed late.
    fn follows_a_loss(&self, facts: &Facts) -> bool {
        let took_the_node = |Incident { at, nodes, .. }: &Incident| {
            (self.wait.from.0..=(self.wait.until + INCIDENT_LAG).0).contains(&at.0)
                && self.node.is_none_or(|node| nodes.contains(&node.to_string()))
        };
        facts.journal.incidents.iter().any(took_the_node)
    }

    /// The fault has `spanned` these hangs, among them this one.
    fn could_be_held_by(
        &self,
        facts: &Facts,
        episode: &Episode,
        injection: &Injection,
        spanned: &[&Hang],
    ) -> bool {
        use FaultKind::*;
        let kind = injection.fault.kind();
        let is_victim = match self.node {
            Some(node) => injection.affected().contains(&node),
            None => facts.plan.store.node_ids().all(|node| injection.affected().contains(&node)),
        };
        let is_on_a_cut = |node| {
            matches!(kind, Partition | LinkHold)
                && injection.fault.groups().iter().any(|side| side.contains(&node))
        };
        let begun = injection.begun.unwrap_or(episode.began);
        let mut held = spanned.iter().filter(|it| it.node == self.node);
        let onset = injection.window.map_or(begun, |window| window.from) + facts.plan.longest_lull();
        match kind {
            // The node runs, and reaches its peers and its disk.
            ClockJump | ClockStrobe | ClockRate => false,
            _ if longest_hold(facts, injection) < self.wait.until.since(self.wait.from) / 2 => false,
            _ if is_victim && (kind.stops_node() || kind == ClientCut) => true,
            _ if held.clone().nth(1).is_none() => false,
            Partition | LinkHold | Action | CrashPoint | SlowDisk | DiskFull if is_victim => true,
            _ => (is_victim || self.node.is_none_or(is_on_a_cut)) && held.any(|it| it.wait.from.0 <= onset.0),
        }
    }
}

/// For how long a fault that only slows each step of a call may hold it. A sync may wait behind one for every other worker.
fn longest_hold(facts: &Facts, injection: &Injection) -> Duration {
    match injection.fault {
        Fault::Delay { by, .. } => by.saturating_mul(MAX_HOPS),
        Fault::SlowDisk { by, .. } => by.saturating_mul(facts.plan.workload.workers.max(MAX_HOPS)),
        _ => Duration::MAX,
    }
}
