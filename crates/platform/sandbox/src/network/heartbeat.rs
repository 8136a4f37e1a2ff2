//! Detects outages of the private network that no injected fault explains.
//!
//! Misses are counted, and not timed, so a process that was kept off the CPU finds no outage when it runs
//! again.

use std::collections::BTreeMap;
use std::time::Instant;

use history::NodeId;

use super::echo::Echo;
use super::effect::LinkEffect;
use super::sample::heartbeat_targets;
use crate::Rule;
use crate::address::Endpoint;
use crate::health::{Cause, Problem, ProblemLog};

/// A rule can reach another sandbox one round before it reaches this one, and one datagram can be lost
/// anywhere.
const MAX_MISSES: u32 = 2;

/// The heartbeats that are unanswered, by sender and receiver.
#[derive(Default)]
pub struct Heartbeats(BTreeMap<(Endpoint, NodeId), Unanswered>);

#[derive(Clone, Copy)]
struct Unanswered {
    count: u32,
    /// When the first unanswered heartbeat was sent.
    since: Instant,
}

impl Heartbeats {
    /// Logs the pairs that have missed too many, and sends from each local endpoint to each node again.
    pub fn round(
        &mut self,
        echo: &Echo,
        local: &[Endpoint],
        nodes: u16,
        rules: &[Rule],
        log: &mut ProblemLog,
    ) {
        let (answered, mut unanswered) = (echo.take_heartbeats(), BTreeMap::new());
        for (index, &from) in local.iter().enumerate() {
            let is_open = |&node: &NodeId| {
                let to = Endpoint::Node(node);
                to != from
                    && [(from, to), (to, from)].iter().all(|&(a, b)| !LinkEffect::of(a, b, rules).has_fault())
            };
            let targets: Vec<NodeId> =
                heartbeat_targets(local, index, nodes).into_iter().filter(is_open).collect();
            let mut silent = BTreeMap::new();
            for &to in &targets {
                let before = self.0.get(&(from, to)).filter(|_| !answered(from, Endpoint::Node(to)));
                let Unanswered { count, since } =
                    before.copied().unwrap_or(Unanswered { count: 0, since: Instant::now() });
                if count > MAX_MISSES {
                    silent.insert(to, since);
                }
                unanswered.insert((from, to), Unanswered { count: count + 1, since });
                echo.send_heartbeat(from, Endpoint::Node(to));
            }
            record(from, targets.len(), &silent, log);
        }
        self.0 = unanswered;
    }
}

/// An endpoint that hears from none of several nodes is more likely at fault than all of them are.
fn record(from: Endpoint, targets: usize, silent: &BTreeMap<NodeId, Instant>, log: &mut ProblemLog) {
    for (&node, &since) in silent {
        let problem = match targets > 1 && silent.len() == targets {
            true => Problem::new(Cause::Network, format!("{from} could reach no node")),
            false => Problem::new(Cause::Network, format!("{node} did not answer {from}")).of_node(node),
        };
        log.record(problem, since);
    }
}
