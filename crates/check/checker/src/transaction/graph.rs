//! The dependency graph of a group: which begins and commits must come before which.
//!
//! Where transactions may overlap, each has a node for its begin and one for its commit, so that every level
//! forbids exactly the cycles. A *junction* is a node that stands for the edges from all its sources to all its
//! targets, and keeps their number linear.

use std::collections::VecDeque;

use history::Moment;
use history::transaction::Isolation;

use super::{Transaction, TxnId};
use crate::budget::{Budget, Exhausted};

pub(super) type Node = u32;

/// Once it has a cycle, the search for a shorter one stops after following this many edges.
const MAX_EDGES_FOLLOWED: usize = 20_000_000;

#[derive(Clone)]
pub(super) struct Graph {
    /// 1 if a transaction's begin and commit are different nodes, else 0.
    split: u32,
    first_junction: Node,
    nodes: u32,
    edges: Vec<(Node, Node)>,
}

/// The edges of a graph, by their source.
pub(super) struct Successors {
    offsets: Vec<u32>,
    targets: Vec<Node>,
}

impl Graph {
    pub fn new(isolation: Isolation, transactions: usize) -> Graph {
        let split = u32::from(isolation.allows_overlap());
        let nodes = (transactions as u32) << split;
        let mut edges = Vec::with_capacity(8 * transactions);
        if isolation.allows_overlap() {
            edges.extend((0..nodes).step_by(2).map(|begin| (begin, begin + 1)));
        }
        Graph { split, first_junction: nodes, nodes, edges }
    }

    pub fn begin(&self, txn: TxnId) -> Node {
        txn << self.split
    }

    pub fn commit(&self, txn: TxnId) -> Node {
        self.begin(txn) + self.split
    }

    /// `None` for a junction.
    pub fn transaction(&self, node: Node) -> Option<TxnId> {
        (node < self.first_junction).then_some(node >> self.split)
    }

    pub fn add_junction(&mut self) -> Node {
        self.nodes += 1;
        self.nodes - 1
    }

    pub fn add(&mut self, from: Node, to: Node) {
        self.edges.push((from, to));
    }

    /// Orders the `included` transactions by real time or by session, if the level respects either.
    pub fn add_required_order(
        &mut self,
        isolation: Isolation,
        transactions: &[Transaction],
        included: impl Fn(TxnId) -> bool,
    ) {
        if isolation.respects_real_time() {
            self.add_real_time(transactions, included);
        } else if isolation.respects_sessions() {
            self.add_sessions(transactions, included);
        }
    }

    /// Orders each `ok` transaction before its worker's later ones, by a chain of junctions.
    fn add_sessions(&mut self, transactions: &[Transaction], included: impl Fn(TxnId) -> bool) {
        let mut members: Vec<_> = (0..).zip(transactions).filter(|&(id, _)| included(id)).collect();
        members.sort_unstable_by_key(|(_, txn)| txn.id);
        for session in members.chunk_by(|(_, one), (_, next)| one.id.worker == next.id.worker) {
            let mut earlier = self.add_junction();
            for &(id, txn) in session {
                self.add(earlier, self.begin(id));
                if txn.reply.is_some() {
                    let junction = self.add_junction();
                    self.add(earlier, junction);
                    self.add(self.commit(id), junction);
                    earlier = junction;
                }
            }
        }
    }

    /// Orders each pair of the `included` transactions of which one precedes the other, by a chain of junctions.
    fn add_real_time(&mut self, transactions: &[Transaction], included: impl Fn(TxnId) -> bool) {
        let members = || (0..).zip(transactions).filter(|&(id, _)| included(id));
        let mut ends: Vec<(Moment, TxnId)> = members().map(|(id, txn)| (txn.latest, id)).collect();
        ends.sort_unstable();
        let first = self.nodes;
        for &(_, id) in &ends {
            let junction = self.add_junction();
            self.add(self.commit(id), junction);
            if junction > first {
                self.add(junction - 1, junction);
            }
        }
        for (id, txn) in members() {
            let ended = ends.partition_point(|&(latest, _)| latest < txn.earliest) as u32;
            if ended > 0 {
                self.add(first + ended - 1, self.begin(id));
            }
        }
    }

    pub fn successors(&self) -> Successors {
        Successors::new(self.nodes, self.edges.iter().copied())
    }

    pub fn predecessors(&self) -> Successors {
        Successors::new(self.nodes, self.edges.iter().map(|&(from, to)| (to, from)))
    }

    pub fn nodes(&self) -> usize {
        self.nodes as usize
    }

    pub fn in_degrees(&self) -> Vec<u32> {
        let mut degrees = vec![0; self.nodes as usize];
        for &(_, to) in &self.edges {
            degrees[to as usize] += 1;
        }
        degrees
    }

    /// The begins and commits on a cycle with the fewest transactions, in order.
    pub fn shortest_cycle(&self, budget: Budget) -> Result<Option<Vec<Node>>, Exhausted> {
        let successors = self.successors();
        let mut search = CycleSearch {
            graph: self,
            component: self.components(&successors),
            successors,
            reached: vec![(Node::MAX, 0); self.nodes as usize],
            followed: 0,
        };
        let mut best: Option<(u32, Vec<Node>)> = None;
        for start in 0..self.first_junction {
            let limit = best.as_ref().map_or(u32::MAX, |&(length, _)| length);
            if limit == 2 || (best.is_some() && search.followed > MAX_EDGES_FOLLOWED) {
                break;
            }
            if start % 64 == 0 {
                budget.check_time()?;
            }
            best = search.through(start, limit).or(best);
        }
        Ok(best.map(|(_, cycle)| cycle))
    }

    /// For each node, the number of its strongly connected component. No edge leads to a lower number (Kosaraju's algorithm).
    pub fn components(&self, successors: &Successors) -> Vec<u32> {
        let mut visited = vec![false; self.nodes as usize];
        let mut finished = Vec::with_capacity(visited.len());
        let mut path = Vec::new();
        for root in 0..self.nodes {
            if !std::mem::replace(&mut visited[root as usize], true) {
                path.push((root, successors.of(root).iter()));
            }
            while let Some((node, rest)) = path.last_mut() {
                if let Some(&next) = rest.find(|&&next| !visited[next as usize]) {
                    visited[next as usize] = true;
                    path.push((next, successors.of(next).iter()));
                } else {
                    finished.push(*node);
                    path.pop();
                }
            }
        }

        let predecessors = Successors::new(self.nodes, self.edges.iter().map(|&(from, to)| (to, from)));
        let mut component = vec![u32::MAX; visited.len()];
        let mut pending = Vec::new();
        for (number, &root) in (0..).zip(finished.iter().rev()) {
            pending.push(root);
            while let Some(node) = pending.pop() {
                if component[node as usize] == u32::MAX {
                    component[node as usize] = number;
                    pending.extend(predecessors.of(node));
                }
            }
        }
        component
    }
}

impl Successors {
    fn new(nodes: u32, edges: impl ExactSizeIterator<Item = (Node, Node)> + Clone) -> Successors {
        let mut offsets = vec![0; nodes as usize + 1];
        for (from, _) in edges.clone() {
            offsets[from as usize] += 1;
        }
        for node in 1..offsets.len() {
            offsets[node] += offsets[node - 1];
        }
        let mut targets = vec![0; edges.len()];
        for (from, to) in edges {
            offsets[from as usize] -= 1;
            targets[offsets[from as usize] as usize] = to;
        }
        Successors { offsets, targets }
    }

    pub fn of(&self, node: Node) -> &[Node] {
        &self.targets[self.offsets[node as usize] as usize..self.offsets[node as usize + 1] as usize]
    }
}

/// Breadth-first searches in which only an edge into another transaction has a length.
struct CycleSearch<'a> {
    graph: &'a Graph,
    successors: Successors,
    component: Vec<u32>,
    /// For each node, the start of the last search that reached it, and the node that it came from.
    reached: Vec<(Node, Node)>,
    followed: usize,
}

impl CycleSearch<'_> {
    /// The shortest cycle whose lowest node is `start`, with its length, if that is under `limit`.
    fn through(&mut self, start: Node, limit: u32) -> Option<(u32, Vec<Node>)> {
        let mut queue = VecDeque::from([(0, start, start)]);
        while let Some((length, node, from)) = queue.pop_front().filter(|&(length, ..)| length < limit) {
            if node == start && from != start {
                return Some((length, self.path(start, from)));
            }
            if self.reached[node as usize].0 == start {
                continue;
            }
            self.reached[node as usize] = (start, from);
            self.followed += self.successors.of(node).len();
            for &next in self.successors.of(node) {
                if next < start || self.component[next as usize] != self.component[start as usize] {
                    continue;
                }
                match self.graph.transaction(next) {
                    entered @ Some(_) if entered != self.graph.transaction(node) => {
                        queue.push_back((length + 1, next, node));
                    }
                    _ => queue.push_front((length, next, node)),
                }
            }
        }
        None
    }

    fn path(&self, start: Node, last: Node) -> Vec<Node> {
        let back = |&node: &Node| (node != start).then(|| self.reached[node as usize].1);
        let mut path: Vec<Node> = std::iter::successors(Some(last), back).collect();
        path.retain(|&node| self.graph.transaction(node).is_some());
        path.reverse();
        path
    }
}
