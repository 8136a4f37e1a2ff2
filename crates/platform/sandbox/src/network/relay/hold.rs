//! Which frames one hold takes, and what it has taken.

use std::collections::{BTreeMap, BTreeSet};

use super::frame::{Flow, Frame};
use crate::HoldScope;
use crate::address::Endpoint;

/// Beyond this many, a new connection is held like an old one.
const MAX_NEW_FLOWS: usize = 1 << 18;

/// A sender and a receiver.
pub type Direction = (Endpoint, Endpoint);

#[derive(Default)]
pub struct Hold {
    /// In the order of their arrival.
    pub frames: Vec<Frame>,
    /// Kept after the release too, since the network between two machines may lose one.
    pub canaries: BTreeMap<Direction, Frame>,
    counts: BTreeMap<Endpoint, HeldCounts>,
    new_flows: BTreeSet<Flow>,
    chosen_flows: BTreeMap<Direction, Flow>,
}

/// What a hold has taken of one store's frames.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HeldCounts {
    pub packets: u64,
    pub resets: u64,
}

impl Hold {
    pub fn wants(&mut self, frame: &Frame, direction: Direction, scope: HoldScope) -> bool {
        let Some(segment) = frame.segment() else { return scope == HoldScope::Link };
        match scope {
            HoldScope::Link => true,
            HoldScope::OpenConnections => {
                if segment.is_handshake && self.new_flows.len() < MAX_NEW_FLOWS {
                    self.new_flows.insert(segment.flow);
                }
                !self.new_flows.contains(&segment.flow)
            }
            HoldScope::OneConnection => {
                if segment.has_data {
                    self.chosen_flows.entry(direction).or_insert(segment.flow);
                }
                self.chosen_flows.get(&direction) == Some(&segment.flow)
            }
        }
    }

    pub fn push(&mut self, frame: Frame, sender: Endpoint) {
        let counts = self.counts.entry(sender).or_default();
        counts.packets += 1;
        counts.resets += u64::from(frame.segment().is_some_and(|segment| segment.is_reset()));
        self.frames.push(frame);
    }

    pub fn counts(&self, sender: Endpoint) -> HeldCounts {
        self.counts.get(&sender).copied().unwrap_or_default()
    }
}
