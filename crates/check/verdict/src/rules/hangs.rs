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
    let mut reasons = BTreeMap::new();
    for Hang { driver, detail, .. } in hangs.iter().filter(|hang| !hang.is_explained(facts, &hangs)) {
        reasons.entry(driver).or_insert_with(|| {
            format!(
                "in {driver}, {detail}, and no fault at its node explains that. The client may have hung at a damaged \
                 reply. Make it give up a request after timeout_ms"
            )
        });
    }
    reasons.into_values().collect()
}

impl Hang<'_> {
    fn is_explained(&self, facts: &Facts, all: &[Hang]) -> bool {
        let has_cause = |episode: &Episode| {
            let mut spanning =
                episode.faults.iter().filter(|fault| self.is_spanned_by(facts, episode, fault));
            spanning.any(|fault| self.could_be_held_by(facts, episode, fault, all))
        };
        // The loss of a node's machine is no episode, and is noticed late.
        let took_the_node = |Incident { at, nodes, .. }: &Incident| {
            (self.wait.from.0..=(self.wait.until + INCIDENT_LAG).0).contains(&at.0)
                && self.node.is_none_or(|node| nodes.contains(&node.to_string()))
        };
        facts.journal.episodes.iter().any(has_cause) || facts.journal.incidents.iter().any(took_the_node)
    }

    /// Whether the fault, with the recovery from it, lasted from the call's timeout to the middle of its wait. A client with
    /// no timeout gets its reply within twice the length of a fault, since TCP doubles the time between retransmissions.
    fn is_spanned_by(&self, facts: &Facts, episode: &Episode, injection: &Injection) -> bool {
        let Injection { begun, healed_at, window, not_reached, is_forgone, .. } = injection;
        let Interval { from, until } = self.wait;
        let recovered = episode.ended().map(|ended| {
            let healed = healed_at.or(window.map(|window| window.until)).zip(episode.last_heal());
            healed.map_or(ended, |(healed, last_heal)| healed + ended.since(last_heal))
        });
        (!not_reached || *is_forgone)
            && begun.unwrap_or(episode.began).0 <= (from + facts.plan.workload.timeout).0
            && recovered.is_none_or(|at| at.0 >= (from + until.since(from) / 2).0)
    }

    fn could_be_held_by(
        &self,
        facts: &Facts,
        episode: &Episode,
        injection: &Injection,
        all: &[Hang],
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
        let mut held =
            all.iter().filter(|it| it.node == self.node && it.is_spanned_by(facts, episode, injection));
        let onset = injection.window.map_or(begun, |window| window.from) + facts.plan.longest_lull();
        match kind {
            // The node runs, and reaches its peers and its disk.
            ClockJump | ClockStrobe | ClockRate => false,
            _ if longest_hold(facts, injection) < self.wait.until.since(self.wait.from) / 2 => false,
            _ if is_victim && (kind.stops_node() || kind == ClientCut) => true,
            _ if held.clone().count() < 2 => false,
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
