//! What each running step demands of a node's processes.
//!
//! Steps may overlap on one node: a power loss while it is paused, or a crash point that is armed while it is down. So no
//! step restarts a node by itself. It releases its hold, and the node is started or resumed if the remaining holds allow.

use std::collections::BTreeMap;

use history::NodeId;
use parking_lot::Mutex;
use results::journal::Nodes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hold {
    /// The store stays down.
    Down,
    /// The store stays frozen, or down if another step stops it.
    Paused,
    /// The store may run. If the fault makes it stop, the watchdog leaves it down.
    MayStop,
}

/// What a node needs once a hold on it has been released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Revival {
    Start,
    Resume,
    StartIfStopped,
}

/// The holds, by node and by the step's index in its episode.
#[derive(Default)]
pub(crate) struct Holds(Mutex<BTreeMap<(NodeId, usize), Hold>>);

impl Holds {
    /// Replaces any hold that `step` has on these nodes.
    pub fn take(&self, step: usize, hold: Hold, nodes: &Nodes) {
        let mut holds = self.0.lock();
        holds.extend(nodes.iter().map(|node| ((*node, step), hold)));
        // Whichever came first, a node that is both paused and down must not run until both have ended.
        let down: Nodes =
            holds.iter().filter(|(_, hold)| **hold == Hold::Down).map(|((node, _), _)| *node).collect();
        for (_, hold) in
            holds.iter_mut().filter(|((node, _), hold)| **hold == Hold::Paused && down.contains(node))
        {
            *hold = Hold::Down;
        }
    }

    pub fn release(&self, step: usize) -> BTreeMap<Revival, Nodes> {
        let mut holds = self.0.lock();
        let released: Vec<_> = holds.extract_if(.., |(_, holder), _| *holder == step).collect();
        let mut revivals = BTreeMap::<Revival, Nodes>::new();
        for ((node, _), hold) in released {
            let others: Vec<Hold> =
                holds.range((node, 0)..=(node, usize::MAX)).map(|(_, hold)| *hold).collect();
            let revival = match hold {
                Hold::Down if !others.contains(&Hold::Down) => Revival::Start,
                Hold::Paused if others.iter().all(|other| *other == Hold::MayStop) => Revival::Resume,
                Hold::MayStop if others.is_empty() => Revival::StartIfStopped,
                _ => continue,
            };
            revivals.entry(revival).or_default().insert(node);
        }
        revivals
    }

    pub fn of(&self, step: usize, node: NodeId) -> Option<Hold> {
        self.0.lock().get(&(node, step)).copied()
    }

    pub fn is_held_by_another(&self, step: usize, node: NodeId) -> bool {
        self.0.lock().keys().any(|(held, holder)| *held == node && *holder != step)
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.0.lock().iter().any(|((held, _), hold)| *held == node && *hold == Hold::Down)
    }

    pub fn held_nodes(&self) -> Nodes {
        self.0.lock().keys().map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_paused_and_down_starts_only_when_both_have_ended_in_whatever_order() {
        let node = Nodes::from([NodeId(0)]);
        for taken in [[Hold::Paused, Hold::Down], [Hold::Down, Hold::Paused]] {
            for [first, last] in [[0, 1], [1, 0]] {
                let holds = Holds::default();
                taken.iter().enumerate().for_each(|(step, hold)| holds.take(step, *hold, &node));
                assert_eq!(holds.release(first), BTreeMap::new());
                assert_eq!(holds.release(last), [(Revival::Start, node.clone())].into());
            }
        }
    }
}
