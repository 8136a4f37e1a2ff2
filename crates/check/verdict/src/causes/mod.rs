//! From a witness to its likely cause.
//!
//! A witness is the least that proves a violation, so it leaves out the request that caused one: a write whose outcome is
//! unknown proves nothing. It may also span dozens of faults that had no bearing on its key. This module reads the key's
//! other requests back from the record, and ranks the faults by how they touched those requests.
//!
//! The report shows the result, and shrinking tries it first. No verdict depends on it.

mod requests;
mod roles;
mod touch;

use std::cmp::Reverse;
use std::collections::BTreeMap;

pub use self::requests::{KeyRequests, Request, Witness};
pub use self::roles::{Role, Roles};
pub use self::touch::{InjectedFault, InjectedFaults, Touch};

/// A fault that may have caused a violation.
#[derive(Clone, Debug)]
pub struct Suspect<'a> {
    pub fault: InjectedFault<'a>,
    /// The strongest first, and at most one of each kind.
    pub grounds: Vec<Ground>,
}

/// A reason to suspect a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ground {
    pub kind: GroundKind,
    /// An index into [`KeyRequests::requests`].
    pub request: usize,
}

/// What a fault had to do with one request. The strongest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroundKind {
    /// The request is the key's last write before the wrong answer, and got no `ok` while the fault touched it.
    InterruptedLastWrite,
    /// The request is in the witness, and the fault was on its node.
    AtWitnessNode,
    /// The fault stopped the request's node, after that node's previous answer for the key and before this wrong one.
    StoppedNodeBefore,
    /// The request is an earlier write that got no `ok` while the fault touched it.
    InterruptedWrite,
    /// The request is in the witness, and the fault was on another node.
    DuringWitness,
    /// The fault was in force after the key's previous answer from any node, and before this wrong one.
    JustBefore,
    /// The fault stopped some node after the witness's first request.
    StoppedNodeSince,
}

impl GroundKind {
    fn weight(self) -> u32 {
        match self {
            GroundKind::InterruptedLastWrite => 8,
            GroundKind::AtWitnessNode => 5,
            GroundKind::StoppedNodeBefore => 4,
            GroundKind::InterruptedWrite | GroundKind::DuringWitness => 2,
            GroundKind::JustBefore | GroundKind::StoppedNodeSince => 1,
        }
    }
}

impl<'a> Suspect<'a> {
    /// The faults that touched a key's requests up to the end of its witness, the likeliest first.
    pub fn all(key: &KeyRequests, faults: &InjectedFaults<'a>) -> Vec<Suspect<'a>> {
        let mut suspects = BTreeMap::<usize, Suspect>::new();
        let mut accuse = |fault: InjectedFault<'a>, kind, request| {
            let suspect = suspects.entry(fault.number).or_insert(Suspect { fault, grounds: Vec::new() });
            suspect.grounds.push(Ground { kind, request });
        };
        let Some(last) = key.wrong_answer() else { return Vec::new() };
        accuse_overlapping(key, last, faults, &mut accuse);
        accuse_intervening(key, last, faults, &mut accuse);

        let mut suspects: Vec<Suspect> = suspects.into_values().collect();
        for Suspect { grounds, .. } in &mut suspects {
            grounds.sort_by_key(|ground| (ground.kind, Reverse(ground.request)));
            grounds.dedup_by_key(|ground| ground.kind);
        }
        suspects.sort_by_key(|suspect| Reverse((suspect.weight(), suspect.fault.number)));
        suspects
    }

    pub fn weight(&self) -> u32 {
        self.grounds.iter().map(|ground| ground.kind.weight()).sum()
    }

    /// The leading suspects of a ranked list: those with over half of the first one's weight.
    pub fn leading<'b>(ranked: &'b [Suspect<'a>]) -> &'b [Suspect<'a>] {
        &ranked[..ranked.partition_point(|suspect| 2 * suspect.weight() > ranked[0].weight())]
    }
}

/// The faults that were in force while a request was in flight.
fn accuse_overlapping<'a>(
    key: &KeyRequests,
    last: usize,
    faults: &InjectedFaults<'a>,
    accuse: &mut impl FnMut(InjectedFault<'a>, GroundKind, usize),
) {
    let shown = key.requests[last].span().until;
    let earlier = || key.requests.iter().enumerate().filter(|(_, request)| request.op.start.0 <= shown.0);
    // A write that failed at once, as at a node that is down, must not hide the unknown one before it.
    let last_write = earlier().rfind(|(_, request)| request.may_have_written()).map(|(index, _)| index);
    for (index, request) in earlier() {
        let touches = faults.touching(request);
        let closest = touches.first().map(|&(_, touch)| touch);
        for (fault, touch) in touches {
            if request.is_write() && !request.op.is_ok() && Some(touch) == closest {
                let is_last = Some(index) == last_write;
                let kind =
                    if is_last { GroundKind::InterruptedLastWrite } else { GroundKind::InterruptedWrite };
                accuse(fault, kind, index);
            }
            if request.in_witness {
                let at_node = touch <= Touch::Node;
                accuse(
                    fault,
                    if at_node { GroundKind::AtWitnessNode } else { GroundKind::DuringWitness },
                    index,
                );
            }
        }
    }
}

/// The faults that came between requests, and may have changed what the store holds.
fn accuse_intervening<'a>(
    key: &KeyRequests,
    last: usize,
    faults: &InjectedFaults<'a>,
    accuse: &mut impl FnMut(InjectedFault<'a>, GroundKind, usize),
) {
    let wrong = &key.requests[last].op;
    let first = key.requests.iter().position(|request| request.in_witness).unwrap_or(last);
    // The witness need not hold the first of several equal answers.
    let other_answers = || {
        let earlier = key.requests[..last].iter().rev().map(|request| &request.op);
        earlier.filter(|op| op.is_ok() && (op.reply() != wrong.reply() || op.call != wrong.call))
    };
    let began = key.requests[first].op.start;
    let since = |from| faults.during(history::Interval { from, until: wrong.start });
    let from_this_node = other_answers().find(|op| op.node == wrong.node).map_or(began, |op| op.start);
    for fault in since(from_this_node).filter(|fault| wrong.node.is_some_and(|node| fault.stopped(node))) {
        accuse(fault, GroundKind::StoppedNodeBefore, last);
    }
    for fault in since(other_answers().next().map_or(began, |op| op.start)) {
        accuse(fault, GroundKind::JustBefore, last);
    }
    for fault in since(began).filter(InjectedFault::stops_nodes) {
        accuse(fault, GroundKind::StoppedNodeSince, first);
    }
}

#[cfg(test)]
mod tests;
