//! Reading each of a list of keys, as fast as the store allows, until each has had an answer.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::{Model, NodeId, OpId};
use record::Answer;
use tokio::time::Instant;

use crate::intent::Intent;
use crate::lanes::Lanes;
use crate::order::{Order, Source};

/// How many keys that no node can take are passed over before the rest wait for the next turn.
const LOOK_AHEAD: usize = 64;

pub struct FinalReads {
    intent: Intent,
    /// Each with the node that last failed to read it.
    unread: VecDeque<(Key, Option<NodeId>)>,
    in_flight: usize,
    patience: Duration,
    last_progress: Instant,
}

impl FinalReads {
    /// Gives up when no read has succeeded for as long as `patience`.
    pub fn new(keys: Vec<u64>, model: Model, patience: Duration) -> FinalReads {
        let intent = if model == Model::Append { Intent::ReadList } else { Intent::Read };
        let unread = keys.into_iter().map(|key| (Key(key), None)).collect();
        FinalReads { intent, unread, in_flight: 0, patience, last_progress: Instant::now() }
    }

    pub fn unread(self) -> Vec<u64> {
        self.unread.into_iter().map(|(key, _)| key.0).collect()
    }
}

impl Source for FinalReads {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Order> {
        for _ in 0..self.unread.len().min(LOOK_AHEAD) {
            let (key, failed) = self.unread.pop_front()?;
            let pass = match failed {
                Some(node) => lanes.another(node, key, self.intent, now),
                None => lanes.any(key, self.intent, now),
            };
            if let Some(pass) = pass {
                self.in_flight += 1;
                return Some(Order {
                    key,
                    intent: self.intent,
                    pass,
                    is_final: true,
                    at_home: false,
                    chases: false,
                });
            }
            self.unread.push_back((key, failed));
        }
        None
    }

    fn settle(&mut self, order: &Order, _: OpId, answer: &Answer, now: Instant) {
        self.in_flight -= 1;
        match answer {
            Answer::Ok(_) => self.last_progress = now,
            Answer::Failed | Answer::Unknown => {
                self.unread.push_back((order.key, Some(order.pass.lane.node)))
            }
        }
    }

    fn is_over(&self, now: Instant) -> bool {
        (self.unread.is_empty() && self.in_flight == 0) || now - self.last_progress > self.patience
    }
}
