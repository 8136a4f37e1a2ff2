//! Emptying the queues, so that a message that was never delivered can be called lost.
//!
//! That is a grave thing to be wrong about, and one empty answer does not show it: the node may lag,
//! or a dequeue that timed out may be hiding the message. So the queues count as drained only after
//! two *clean sweeps* with the redelivery timeout between them. In a clean sweep, every node of
//! every queue answers that it is empty, and no dequeue delivers anything or ends unknown. Two late
//! dequeues could still fool both, so before a drain every driver outwaits its `stragglers`.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::{Model, NodeId, OpId, Reply, Value};
use plan::Workload;
use record::Answer;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::crew::Crew;
use crate::intent::Intent;
use crate::lanes::Lanes;
use crate::order::{Order, Source};

/// A store's timer may fire late.
const REDELIVERY_SLACK: Duration = Duration::from_millis(500);
/// A full queue recruits more consumers, up to this many waiting their turn.
const MOST_RECRUITS: usize = 64;

/// Whether the queues were shown to be empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drained {
    Yes,
    No { why: String },
}

/// Gives up when it has gone on for as long as `patience`, waits aside, without a new message.
pub async fn drain(crew: &mut Crew, workload: &Workload, patience: Duration) -> anyhow::Result<Drained> {
    let pause = match workload.model {
        Model::AtLeastOnceQueue => workload.redelivery + REDELIVERY_SLACK,
        _ => Duration::ZERO,
    };
    let mut sweep = Sweep::new(patience + pause);
    let mut follows_a_clean_one = false;
    loop {
        sweep.begin(workload.keys, crew.survey().await);
        crew.run(&mut sweep).await?;
        if let Some((key, node)) = sweep.to_ask.front() {
            return Ok(Drained::No { why: format!("{node} did not come to say that {key} is empty") });
        }
        if sweep.is_clean && follows_a_clean_one {
            return Ok(Drained::Yes);
        }
        if sweep.is_clean {
            sleep(pause).await;
        }
        follows_a_clean_one = sweep.is_clean;
    }
}

/// Asks each node of each queue until it answers that the queue is empty.
struct Sweep {
    to_ask: VecDeque<(Key, NodeId)>,
    in_flight: usize,
    is_clean: bool,
    /// A store that delivers the same messages for ever makes no progress.
    delivered: FxHashSet<i64>,
    patience: Duration,
    last_progress: Instant,
}

impl Sweep {
    fn new(patience: Duration) -> Sweep {
        let (to_ask, delivered) = Default::default();
        Sweep { to_ask, in_flight: 0, is_clean: false, delivered, patience, last_progress: Instant::now() }
    }

    fn begin(&mut self, keys: u64, lanes: &Lanes) {
        let nodes_of = |key| lanes.nodes_of(key).iter().map(move |&node| (key, node));
        self.to_ask = (0..keys).map(Key).flat_map(nodes_of).collect();
        self.is_clean = true;
    }
}

impl Source for Sweep {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Order> {
        let (key, node) = self.to_ask.pop_front()?;
        let Some(pass) = lanes.only(node, key, Intent::Dequeue, now) else {
            self.to_ask.push_back((key, node));
            return None;
        };
        self.in_flight += 1;
        Some(Order { key, intent: Intent::Dequeue, pass, is_final: true, at_home: false, chases: false })
    }

    fn settle(&mut self, order: &Order, _: OpId, answer: &Answer, now: Instant) {
        self.in_flight -= 1;
        if *answer == Answer::Ok(Reply::Saw(None)) {
            return;
        }
        let again = (order.key, order.pass.lane.node);
        self.to_ask.push_back(again);
        self.is_clean &= *answer == Answer::Failed;
        if let Answer::Ok(Reply::Saw(Some(Value::Int(value)))) = answer
            && self.delivered.insert(*value)
        {
            self.last_progress = now;
            if self.to_ask.len() < MOST_RECRUITS {
                self.to_ask.push_back(again);
            }
        }
    }

    fn is_over(&self, now: Instant) -> bool {
        (self.to_ask.is_empty() && self.in_flight == 0) || now - self.last_progress > self.patience
    }
}
