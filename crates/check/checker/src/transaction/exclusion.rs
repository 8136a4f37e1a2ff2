//! A complete search for an order in which no two writers of a key overlap, under snapshot isolation.
//!
//! The problem is NP-complete, so it is first split. With an edge from each writer's commit back to its begin, the
//! strongly connected components can run one after another, and only writers within one component can be forced to
//! overlap. There, each order of a pair that the dependencies force is taken, and the others are tried both ways.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::graph::{Graph, Node, Successors};
use super::schedule::{self, Exclusions};
use super::{KeyId, TxnId};
use crate::budget::{Budget, Exhausted};

/// A pair in the list, on the stack of steps, and as an edge in both directions of a graph.
const BYTES_PER_PAIR: usize = 96;
/// A guess costs a pass over the whole graph, and the search the square of a component's writers.
const MIN_WRITERS_TO_GUESS: usize = 32;

pub(super) enum Search {
    /// Every transaction, at its begin and its commit.
    Ordered(Vec<TxnId>),
    /// Transactions whose dependencies make two writers of a key overlap in every order.
    Overlapping(Vec<TxnId>),
}

/// `graph` must have no cycle. Where either of two writers may go first, the one of lower `rank` is tried first.
pub(super) fn search<R: Ord>(
    graph: &Graph,
    exclusions: &Exclusions,
    rank: impl Fn(TxnId) -> R,
    mut budget: Budget,
) -> Result<Search, Exhausted> {
    let mut merged = graph.clone();
    exclusions.keys().for_each(|&txn| merged.add(graph.commit(txn), graph.begin(txn)));
    let component = merged.components(&merged.successors());
    let mut writers_by_component: BTreeMap<u32, Vec<TxnId>> = BTreeMap::new();
    for &txn in exclusions.keys() {
        writers_by_component.entry(component[graph.begin(txn) as usize]).or_default().push(txn);
    }

    let (successors, mut ordered) = (graph.successors(), graph.clone());
    let mut walk = Walk { graph, successors, component: &component, visitor: vec![None; component.len()] };
    for (number, mut writers) in writers_by_component {
        if writers.len() >= MIN_WRITERS_TO_GUESS
            && let Some(orders) = guess(graph, &writers, exclusions, &rank, budget)?
        {
            orders
                .into_iter()
                .for_each(|(first, second)| ordered.add(graph.commit(first), graph.begin(second)));
            continue;
        }
        writers.sort_by_key(|&txn| (rank(txn), txn));
        let pairs = pairs(&writers, exclusions, &mut budget)?;
        if pairs.is_empty() {
            continue;
        }
        let mut precedence = walk.precedence(&writers, budget)?;
        let Some(orders) = order_pairs(&pairs, &mut precedence, budget)? else {
            let nodes = (0..).zip(&component).filter(|&(_, &of)| of == number);
            return Ok(Search::Overlapping(nodes.filter_map(|(node, _)| graph.transaction(node)).collect()));
        };
        for (first, second) in orders {
            ordered.add(graph.commit(writers[first]), graph.begin(writers[second]));
        }
    }

    // Without a cycle each node is a component, so this is a topological order.
    let place = ordered.components(&ordered.successors());
    let mut nodes: Vec<Node> = (0..place.len() as Node).collect();
    nodes.sort_unstable_by_key(|&node| (component[node as usize], place[node as usize]));
    Ok(Search::Ordered(nodes.into_iter().filter_map(|node| graph.transaction(node)).collect()))
}

/// Each of the `writers` with the next writer of each of its keys, if the guesses of [`schedule`] are right for these.
fn guess<R: Ord>(
    graph: &Graph,
    writers: &[TxnId],
    exclusions: &Exclusions,
    rank: impl Fn(TxnId) -> R,
    budget: Budget,
) -> Result<Option<Vec<(TxnId, TxnId)>>, Exhausted> {
    let mut own: Exclusions = writers.iter().map(|&txn| (txn, exclusions[&txn].clone())).collect();
    let Some(order) = schedule::order(graph, &own, rank, budget)? else { return Ok(None) };
    let (mut last_writer, mut orders) = (BTreeMap::<KeyId, TxnId>::new(), Vec::new());
    for txn in order {
        for key in own.remove(&txn).unwrap_or_default() {
            orders.extend(last_writer.insert(key, txn).map(|earlier| (earlier, txn)));
        }
    }
    Ok(Some(orders))
}

/// Two indexes into the writers of a component.
type Pair = (usize, usize);

/// The writers that share a key. Neighbours come first, since their order often settles that of the others.
fn pairs(writers: &[TxnId], exclusions: &Exclusions, budget: &mut Budget) -> Result<Vec<Pair>, Exhausted> {
    let (mut earlier, mut pairs) = (BTreeMap::<KeyId, Vec<usize>>::new(), Vec::new());
    for (second, txn) in writers.iter().enumerate() {
        for &key in &exclusions[txn] {
            let earlier = earlier.entry(key).or_default();
            *budget = budget.reserve(earlier.len() * BYTES_PER_PAIR)?;
            pairs.extend(earlier.iter().map(|&first| (first, second)));
            earlier.push(second);
        }
    }
    pairs.sort_unstable_by_key(|&(first, second)| (second - first, first));
    pairs.dedup();
    Ok(pairs)
}

/// Depth-first walks that stay within a component.
struct Walk<'a> {
    graph: &'a Graph,
    successors: Successors,
    component: &'a [u32],
    /// For each node, the last writer whose walk reached it.
    visitor: Vec<Option<TxnId>>,
}

impl Walk<'_> {
    fn precedence(&mut self, writers: &[TxnId], budget: Budget) -> Result<Precedence, Exhausted> {
        let width = writers.len().div_ceil(64);
        let budget = budget.reserve(writers.len() * width * size_of::<u64>())?;
        let mut words = vec![0; writers.len() * width];
        for (&txn, row) in writers.iter().zip(words.chunks_mut(width)) {
            budget.check_time()?;
            let mut pending = vec![self.graph.begin(txn)];
            while let Some(node) = pending.pop() {
                for &next in self.successors.of(node) {
                    if self.component[next as usize] == self.component[node as usize]
                        && self.visitor[next as usize].replace(txn) != Some(txn)
                    {
                        pending.push(next);
                    }
                }
            }
            for (column, &other) in writers.iter().enumerate() {
                let is_reached = self.visitor[self.graph.commit(other) as usize] == Some(txn);
                row[column / 64] |= u64::from(is_reached) << (column % 64);
            }
        }
        Ok(Precedence { width, words, overwritten: Vec::new() })
    }
}

/// A bit matrix: whether a path leads from one writer's begin to another's commit.
struct Precedence {
    /// The words in a row.
    width: usize,
    words: Vec<u64>,
    /// Each word that was changed, and what it held, oldest first.
    overwritten: Vec<(usize, u64)>,
}

impl Precedence {
    /// Whether `first` can commit before `second` begins, without making a cycle.
    fn allows(&self, (first, second): Pair) -> bool {
        self.words[second * self.width + first / 64] >> (first % 64) & 1 == 0
    }

    /// Whatever begins before `first` commits now begins before every commit that follows the begin of `second`.
    fn order(&mut self, (first, second): Pair) {
        for row in 0..self.words.len() / self.width {
            if self.allows((first, row)) {
                continue;
            }
            for word in 0..self.width {
                let (index, added) = (row * self.width + word, self.words[second * self.width + word]);
                if added & !self.words[index] != 0 {
                    self.overwritten.push((index, self.words[index]));
                    self.words[index] |= added;
                }
            }
        }
    }

    fn undo_to(&mut self, changes: usize) {
        self.overwritten.drain(changes..).rev().for_each(|(index, word)| self.words[index] = word);
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.words[..]) + self.overwritten.capacity() * size_of::<(usize, u64)>()
    }
}

/// The order that was given to one pair.
struct Step {
    pair: usize,
    order: Pair,
    /// Whether the opposite order is still to be tried.
    is_guess: bool,
    changes_before: usize,
}

/// Each pair in an order that makes no cycle with the others, if there is one.
fn order_pairs(
    pairs: &[Pair],
    precedence: &mut Precedence,
    budget: Budget,
) -> Result<Option<Vec<Pair>>, Exhausted> {
    let opposite = |(first, second): Pair| (second, first);
    let (mut steps, mut is_ordered) = (Vec::<Step>::new(), vec![false; pairs.len()]);
    // Guessing first where the dead ends were keeps the guesses that had no part in them from multiplying.
    let mut dead_ends = vec![0_u64; pairs.len()];
    loop {
        budget.reserve(precedence.bytes())?.check_time()?;
        // Resuming after the last step keeps a run of forced orders linear.
        let resume = steps.last().map_or(0, |step| step.pair);
        let mut open = (resume..pairs.len()).chain(0..resume).filter(|&pair| !is_ordered[pair]);
        let forced = open.find_map(|pair| {
            let orders = [pairs[pair], opposite(pairs[pair])];
            orders.into_iter().find(|&order| !precedence.allows(opposite(order))).map(|order| (pair, order))
        });
        let (pair, order, is_guess) = match forced {
            Some((pair, order)) if precedence.allows(order) => (pair, order, false),
            Some((pair, _)) => {
                dead_ends[pair] += 1;
                let Some(guess) = steps.iter().rposition(|step| step.is_guess) else { return Ok(None) };
                let Step { pair, order, changes_before, .. } = steps[guess];
                precedence.undo_to(changes_before);
                steps.drain(guess..).for_each(|step| is_ordered[step.pair] = false);
                (pair, opposite(order), false)
            }
            None => match (0..pairs.len())
                .filter(|&pair| !is_ordered[pair])
                .min_by_key(|&pair| Reverse(dead_ends[pair]))
            {
                Some(pair) => (pair, pairs[pair], true),
                None => return Ok(Some(steps.iter().map(|step| step.order).collect())),
            },
        };
        steps.push(Step { pair, order, is_guess, changes_before: precedence.overwritten.len() });
        is_ordered[pair] = true;
        precedence.order(order);
    }
}
