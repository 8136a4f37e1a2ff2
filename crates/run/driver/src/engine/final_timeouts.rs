//! How long a request of the final reads or the drain may take. It does no I/O.
//!
//! The plan's short timeout keeps a load going beside sick nodes. Afterwards it would only waste a slow node's answers, and
//! each dequeue that times out can explain a loss. But a long one makes each request that the store ignores cost more. So a
//! node's timeout begins at a small part of `final_reads_timeout`, and grows with the signs that a wait would pay.

use std::time::Duration;

use history::NodeId;
use plan::{Adapter, Plan, Serves};
use record::Answer;
use rustc_hash::FxHashMap;

/// A node must serve so many requests within the shortest timeout. If it holds more, each may take longer in proportion.
pub const REQUESTS_A_TIMEOUT: usize = 8;
/// The shortest timeout is this part of the plan's `final_reads_timeout`, up to this long.
const SHORTEST: (u32, Duration) = (30, Duration::from_secs(1));
/// A silent node is asked at least so many times in turn before it is given up.
const MIN_TRIES: u32 = 4;

/// The least time that a request of the final reads or the drain gets, for registers, lists and queues.
pub fn shortest_final_timeout(plan: &Plan) -> Duration {
    (plan.tester.final_reads_timeout / SHORTEST.0).min(SHORTEST.1).max(plan.workload.timeout)
}

pub struct FinalTimeouts {
    pub shortest: Duration,
    longest: Duration,
    /// For a store that has not recovered.
    longest_if_unrecovered: Duration,
    /// Where only the leader serves, a follower may rightly never answer.
    backs_off: bool,
    nodes: FxHashMap<NodeId, Slowest>,
}

/// The longest that a node's requests have taken.
#[derive(Clone, Copy, Default)]
struct Slowest {
    answer: Duration,
    /// Of those that have had no answer since the last that did.
    unanswered: Duration,
}

impl FinalTimeouts {
    pub fn new(plan: &Plan) -> FinalTimeouts {
        let shortest = shortest_final_timeout(plan);
        let [longest, longest_if_unrecovered] =
            [false, true].map(|is_unrecovered| match plan.store.adapter {
                // A program's client may keep the timeout that it was made with.
                Adapter::Program { .. } => shortest,
                _ => shortest.max(crate::final_reads_timeout(plan, is_unrecovered) / MIN_TRIES),
            });
        let (backs_off, nodes) = (plan.serves() == Serves::All, FxHashMap::default());
        FinalTimeouts { shortest, longest, longest_if_unrecovered, backs_off, nodes }
    }

    pub fn longest(&self, is_unrecovered: bool) -> Duration {
        if is_unrecovered { self.longest_if_unrecovered } else { self.longest }
    }

    /// What a request to the `node` should get, if that may hold so many at once. It may exceed the [`longest`](Self::longest).
    pub fn wanted(&self, node: NodeId, depth: usize) -> Duration {
        let Slowest { answer, unanswered } = self.nodes.get(&node).copied().unwrap_or_default();
        let in_turn = self.shortest * depth.max(REQUESTS_A_TIMEOUT) as u32 / REQUESTS_A_TIMEOUT as u32;
        in_turn.max(2 * answer).max(2 * unanswered)
    }

    /// A request to the `node` has ended, and `took` so long.
    pub fn note(&mut self, node: NodeId, took: Duration, answer: &Answer) {
        let slowest = self.nodes.entry(node).or_default();
        match answer {
            Answer::Ok(_) => {
                *slowest = Slowest { answer: slowest.answer.max(took), unanswered: Duration::ZERO }
            }
            Answer::Unknown if self.backs_off => slowest.unanswered = slowest.unanswered.max(took),
            Answer::Unknown | Answer::Failed => {}
        }
    }
}
