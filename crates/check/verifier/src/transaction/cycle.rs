//! The dependencies among the members of a witness. Every legal sequence respects each of them, whatever other
//! transactions it holds, so a cycle can't be excused by anything that the witness leaves out.
//!
//! Every legal sequence also has one of any two committed writers of a key commit before the other begins. So a
//! witness is illegal too if both orders of such a pair lead to a cycle, at once or after more such pairs.
//! Likewise, a blind write commits before the writer of a value that was read begins, or after the reader begins.

use std::collections::BTreeSet;

use history::Value;
use history::transaction::{Isolation, Step};
use rustc_hash::FxHashMap;

use super::reads::Witness;
use crate::Rejection;

/// How many nodes and edges the sorts of all cases may visit: a few seconds' worth.
const MAX_VISITS: usize = 200_000_000;

/// Member `m` begins at node `2m`. It commits at `2m + 1` if transactions may overlap, and otherwise at `2m` too.
struct Graph {
    commit_offset: usize,
    nodes: usize,
    visits: usize,
    edges: BTreeSet<Edge>,
    /// Pairs of edges, one of which must hold, from reads and the blind writes that they did not see.
    choices: Vec<[Edge; 2]>,
}

type Edge = (usize, usize);

/// A committed member's write.
struct Write<'a> {
    member: usize,
    step: &'a Step,
    value: &'a Value,
}

/// Whether every order of each key's writers has a cycle. The witness must have no anomalous read.
pub(super) fn is_inevitable(isolation: Isolation, witness: &Witness) -> Result<bool, Rejection> {
    let Witness { members, is_committed, .. } = witness;
    let mut graph = Graph {
        commit_offset: isolation.allows_overlap().into(),
        nodes: 2 * members.len(),
        visits: 0,
        edges: BTreeSet::new(),
        choices: Vec::new(),
    };
    let mut writes: FxHashMap<&Value, Vec<Write>> = FxHashMap::default();
    for (member, op) in members.iter().enumerate().filter(|(member, op)| op.is_ok() || is_committed[*member])
    {
        if isolation.allows_overlap() {
            graph.begin_before_commit(member, member);
        }
        for (earlier, other) in members.iter().enumerate() {
            let is_earlier_in_session =
                other.is_ok() && other.id.worker == op.id.worker && other.id.seq < op.id.seq;
            if isolation.respects_real_time() && other.precedes(op)
                || isolation.respects_sessions() && is_earlier_in_session
            {
                graph.commit_before_begin(earlier, member);
            }
        }
        for step in op.call.steps().iter().filter(|_| is_committed[member]) {
            if let Some((key, value)) = step.written() {
                writes.entry(key).or_default().push(Write { member, step, value });
            }
        }
    }

    for read in &witness.reads {
        let Some(writes) = writes.get(&read.key) else { continue };
        let position = |write: &Write| read.list.iter().position(|value| value == write.value);
        let positions: Vec<Option<usize>> = writes.iter().map(position).collect();
        let is_writer = writes.iter().any(|write| write.member == read.member);
        let source = writes.iter().find(|write| read.own_writes.is_empty() && position(write).is_some());
        for (write, position) in writes.iter().zip(&positions) {
            let follows_read = match write.step {
                Step::Cas { expect, .. } => read.own_writes.is_empty() && read.list == expect.as_slice(),
                Step::Write { .. } => read.list.is_empty(),
                _ => position.is_none(),
            };
            match (position, follows_read) {
                _ if write.member == read.member => {}
                (Some(_), _) => graph.commit_before_begin(write.member, read.member),
                (None, _) if !isolation.has_snapshots() => {}
                // Two transactions that write one key don't overlap.
                (None, true) if is_writer => graph.commit_before_begin(read.member, write.member),
                (None, true) => graph.begin_before_commit(read.member, write.member),
                (None, false) => {
                    let is_blind = matches!(write.step, Step::Write { .. });
                    if let Some(source) = source.filter(|source| is_blind && source.member != write.member) {
                        let commit = 2 * write.member + graph.commit_offset;
                        graph.choices.push([(commit, 2 * source.member), (2 * read.member, commit)]);
                    }
                }
            }
            for (later, later_position) in writes.iter().zip(&positions).filter(|_| witness.has_appends) {
                if position.is_some_and(|position| later_position.is_none_or(|later| position < later)) {
                    graph.commit_before_begin(write.member, later.member);
                }
            }
        }
    }
    let writers = writes.values().map(|writes| writes.iter().map(|write| write.member).collect());
    graph.has_cycle_in_every_case(&writers.collect::<Vec<_>>())
}

impl Graph {
    fn commit_before_begin(&mut self, earlier: usize, later: usize) {
        if earlier != later {
            self.edges.insert((2 * earlier + self.commit_offset, 2 * later));
        }
    }

    fn begin_before_commit(&mut self, earlier: usize, later: usize) {
        self.edges.insert((2 * earlier, 2 * later + self.commit_offset));
    }

    /// A depth-first split into cases. `writers` has the committed writers of each key.
    fn has_cycle_in_every_case(&mut self, writers: &[BTreeSet<usize>]) -> Result<bool, Rejection> {
        // Each edge that the present case assumes, with the other case of its pair if that is still open.
        let mut assumed: Vec<(Edge, Option<Edge>)> = Vec::new();
        loop {
            let (edge, other) = match self.places()? {
                Some(places) => match self.split(writers, &places)? {
                    Some([one, other]) => (one, Some(other)),
                    None => return Ok(false),
                },
                None => loop {
                    let Some((refuted, other)) = assumed.pop() else { return Ok(true) };
                    self.edges.remove(&refuted);
                    if let Some(other) = other {
                        break (other, None);
                    }
                },
            };
            self.edges.insert(edge);
            assumed.push((edge, other));
        }
    }

    /// Some choice, or the two orders of some pair of writers, of which `places` breaks both. So neither is an edge
    /// yet. A pair with an order that is refuted at once is preferred, because it does not double the cases.
    fn split(
        &mut self,
        writers: &[BTreeSet<usize>],
        places: &[usize],
    ) -> Result<Option<[Edge; 2]>, Rejection> {
        let is_broken = |edges: &[Edge; 2]| edges.iter().all(|&(from, to)| places[to] < places[from]);
        let mut splits = Vec::from_iter(self.choices.iter().copied().filter(is_broken));
        for members in writers {
            let mut begins: Vec<usize> = members.iter().map(|member| 2 * member).collect();
            begins.sort_by_key(|&begin| places[begin]);
            let orders = begins.windows(2).map(|pair| {
                [(pair[0] + self.commit_offset, pair[1]), (pair[1] + self.commit_offset, pair[0])]
            });
            splits.extend(orders.filter(|&[(commit, next_begin), _]| places[next_begin] < places[commit]));
        }
        for &split in &splits {
            for edge in split {
                self.edges.insert(edge);
                let is_refuted = self.places()?.is_none();
                self.edges.remove(&edge);
                if is_refuted {
                    return Ok(Some(split));
                }
            }
        }
        Ok(splits.pop())
    }

    /// Each node's place in a topological order, or `None` if there is a cycle.
    fn places(&mut self) -> Result<Option<Vec<usize>>, Rejection> {
        if self.visits > MAX_VISITS {
            return Err(Rejection::TooHard);
        }
        self.visits += self.nodes + self.edges.len();
        // Removes nodes that have no predecessor. Any that are left lie on a cycle, or after one.
        let (mut predecessors, mut places, mut removed) = (vec![0; self.nodes], vec![0; self.nodes], 0);
        self.edges.iter().for_each(|&(_, to)| predecessors[to] += 1);
        let mut removable: Vec<usize> = (0..self.nodes).filter(|&node| predecessors[node] == 0).collect();
        while let Some(node) = removable.pop() {
            places[node] = removed;
            removed += 1;
            for &(_, to) in self.edges.range((node, 0)..(node + 1, 0)) {
                predecessors[to] -= 1;
                removable.extend((predecessors[to] == 0).then_some(to));
            }
        }
        Ok((removed == self.nodes).then_some(places))
    }
}
