//! A topological order of the dependency graph, which is the certificate.
//!
//! Under snapshot isolation the graph leaves one rule out: writers of a key whose appends nobody read have no
//! known order, and yet must not overlap. Their begins are put off until nothing else can go. One that can then
//! commit at once is always safe to take. Failing that, the caller's ranking is a guess. If a guess is wrong,
//! `exclusion` searches.

use rustc_hash::{FxHashMap, FxHashSet};

use super::graph::{Graph, Node, Successors};
use super::{KeyId, TxnId};
use crate::budget::{Budget, Exhausted};

/// For each transaction that has any, the keys on which it must not overlap others that are listed with them.
pub(super) type Exclusions = FxHashMap<TxnId, Vec<KeyId>>;

/// Every transaction, at its begin and its commit. A guess takes the one of lowest `rank`. `None` if the graph has a
/// cycle or a guess was wrong.
pub(super) fn order<R: Ord>(
    graph: &Graph,
    exclusions: &Exclusions,
    rank: impl Fn(TxnId) -> R,
    budget: Budget,
) -> Result<Option<Vec<TxnId>>, Exhausted> {
    let in_degrees = graph.in_degrees();
    let nodes = in_degrees.len();
    let mut schedule = Schedule {
        graph,
        exclusions,
        successors: graph.successors(),
        ready: (0..nodes as Node).rev().filter(|&node| in_degrees[node as usize] == 0).collect(),
        in_degrees,
        deferred: Vec::new(),
        held: FxHashSet::default(),
        order: Vec::with_capacity(nodes),
        taken: 0,
    };
    schedule.take_ready();
    while !schedule.deferred.is_empty() {
        budget.check_time()?;
        if !schedule.take_safe_begins() && !schedule.guess_begin(&rank) {
            break;
        }
    }
    Ok((schedule.taken == nodes).then_some(schedule.order))
}

struct Schedule<'a> {
    graph: &'a Graph,
    exclusions: &'a Exclusions,
    successors: Successors,
    /// Counts only the edges from nodes that have not been taken.
    in_degrees: Vec<u32>,
    ready: Vec<Node>,
    /// Transactions with exclusions whose begins are ready.
    deferred: Vec<TxnId>,
    /// The exclusions of the transactions that have begun and not committed.
    held: FxHashSet<KeyId>,
    order: Vec<TxnId>,
    taken: usize,
}

impl Schedule<'_> {
    fn take_ready(&mut self) {
        while let Some(node) = self.ready.pop() {
            let excluding = self.graph.transaction(node).and_then(|txn| self.exclusions.get_key_value(&txn));
            match excluding {
                Some((&txn, _)) if node == self.graph.begin(txn) => self.deferred.push(txn),
                Some((_, keys)) => {
                    for key in keys {
                        self.held.remove(key);
                    }
                    self.take(node);
                }
                None => self.take(node),
            }
        }
    }

    fn take(&mut self, node: Node) {
        self.taken += 1;
        self.order.extend(self.graph.transaction(node));
        for &next in self.successors.of(node) {
            self.in_degrees[next as usize] -= 1;
            if self.in_degrees[next as usize] == 0 {
                self.ready.push(next);
            }
        }
    }

    /// Whether any deferred transaction could begin and commit at once.
    fn take_safe_begins(&mut self) -> bool {
        let before = self.taken;
        for txn in std::mem::take(&mut self.deferred) {
            if self.in_degrees[self.graph.commit(txn) as usize] == 1 && self.may_begin(txn) {
                self.begin(txn);
            } else {
                self.deferred.push(txn);
            }
        }
        self.taken > before
    }

    /// Whether any deferred transaction could begin.
    fn guess_begin<R: Ord>(&mut self, rank: impl Fn(TxnId) -> R) -> bool {
        let candidates = self.deferred.iter().copied().filter(|&txn| self.may_begin(txn));
        let Some(first) = candidates.min_by_key(|&txn| rank(txn)) else {
            return false;
        };
        self.deferred.retain(|&txn| txn != first);
        self.begin(first);
        true
    }

    fn may_begin(&self, txn: TxnId) -> bool {
        !self.exclusions[&txn].iter().any(|key| self.held.contains(key))
    }

    fn begin(&mut self, txn: TxnId) {
        self.held.extend(&self.exclusions[&txn]);
        self.take(self.graph.begin(txn));
        self.take_ready();
    }
}
