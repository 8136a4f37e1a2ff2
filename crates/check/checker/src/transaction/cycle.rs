//! The shortest cycle among a few transactions, with the reason for each of its dependencies.
//!
//! The graph of a whole group has only the edges between neighbouring versions, and no labels. This one has every
//! edge that `docs/models/transaction.md` lets a witness show, which cuts a chain of appends down to one step.
//! It needs nothing but the witness, so the report draws from it too.

use history::Value;
use history::transaction::{Isolation, Step, StepResult};
use rustc_hash::FxHashMap;

use super::graph::{Graph, Node};
use super::{Transaction, TxnId};
use crate::budget::{Budget, Exhausted};

/// An edge with its reason, in a hash table that may be growing.
const BYTES_PER_EDGE: usize = 3 * size_of::<Reason>();

/// Why one transaction must come before another. Both are indexes into the witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dependency {
    pub from: TxnId,
    pub to: TxnId,
    pub reason: Reason,
}

/// Ordered by how directly each can be seen in the witness.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The second read `value`, which the first wrote.
    WriteRead {
        key: Value,
        value: Value,
    },
    /// Both appended, and `reader` found the first one's `value` before the second one's `later`, or without it.
    WriteWrite {
        key: Value,
        value: Value,
        later: Value,
        reader: TxnId,
    },
    /// The first read `list`, which is older than the second one's `missed`.
    ReadWrite {
        key: Value,
        list: Vec<Value>,
        missed: Value,
        source: Source,
    },
    RealTime,
    /// One worker ran both, and the first was `ok`.
    Session,
    /// Both wrote the key blindly, and the first one's `value` is taken to come before the second one's `later`.
    Overwrite {
        key: Value,
        value: Value,
        later: Value,
    },
}

impl Reason {
    /// The reason for the order that a level requires of transactions whatever they read and wrote.
    pub(super) fn required_by(isolation: Isolation) -> Reason {
        if isolation.respects_sessions() { Reason::Session } else { Reason::RealTime }
    }
}

/// What else is known of the read in a [`Reason::ReadWrite`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// Its transaction also wrote the key, and so must have committed before the other began.
    Writer,
    Item,
    /// A range read that did not return the key.
    Range,
}

type Reasons = FxHashMap<(Node, Node), Reason>;

struct Read<'a> {
    txn: TxnId,
    list: &'a [Value],
    /// Whether its transaction had not yet written the key.
    is_external: bool,
    is_absence_from_range: bool,
}

struct Write<'a> {
    txn: TxnId,
    value: &'a Value,
    /// What a conditional write replaced.
    replaces: Option<&'a [Value]>,
}

/// What the transactions did to one key.
#[derive(Default)]
struct KeyAccesses<'a> {
    reads: Vec<Read<'a>>,
    writes: Vec<Write<'a>>,
}

/// Every `unknown` transaction in `witness` is taken to have committed. Blind writes have no cycle that needs no search.
pub(super) fn shortest(
    isolation: Isolation,
    witness: &[Transaction],
    mut budget: Budget,
) -> Result<Option<Vec<Dependency>>, Exhausted> {
    if super::registers::has_blind_writes(witness) {
        return Ok(None);
    }
    let (mut graph, reasons) = dependencies(isolation, witness, &mut budget)?;
    let mut cycle = graph.shortest_cycle(budget)?;
    if cycle.is_none() && (isolation.respects_real_time() || isolation.respects_sessions()) {
        graph.add_required_order(isolation, witness, |_| true);
        cycle = graph.shortest_cycle(budget)?;
    }
    let dependency = |(&first, &second): (&Node, &Node)| {
        let (from, to) = (graph.transaction(first)?, graph.transaction(second)?);
        let reason = reasons.get(&(first, second)).cloned().unwrap_or(Reason::required_by(isolation));
        (from != to).then_some(Dependency { from, to, reason })
    };
    Ok(cycle.map(|nodes| nodes.iter().zip(nodes.iter().cycle().skip(1)).filter_map(dependency).collect()))
}

/// The graph without real time, and the reason for each of its edges between two transactions.
pub(super) fn dependencies(
    isolation: Isolation,
    witness: &[Transaction],
    budget: &mut Budget,
) -> Result<(Graph, Reasons), Exhausted> {
    let mut graph = Graph::new(isolation, witness.len());
    let mut reasons = Reasons::default();
    for (key, accesses) in accesses_by_key(isolation, witness) {
        for dependency in accesses.dependencies(key) {
            // There may be an edge for each pair of transactions.
            budget.check_time()?;
            let Some(Dependency { from, to, reason }) = dependency.filter(|edge| edge.from != edge.to) else {
                continue;
            };
            let edge = match reason {
                Reason::ReadWrite { .. } if !isolation.has_snapshots() => continue,
                Reason::ReadWrite { source: Source::Item | Source::Range, .. } => {
                    (graph.begin(from), graph.commit(to))
                }
                _ => (graph.commit(from), graph.begin(to)),
            };
            if reasons.get(&edge).is_none_or(|known| reason < *known) {
                let list = if let Reason::ReadWrite { list, .. } = &reason { &list[..] } else { &[] };
                *budget = budget.reserve(BYTES_PER_EDGE + size_of_val(list))?;
                if reasons.insert(edge, reason).is_none() {
                    graph.add(edge.0, edge.1);
                }
            }
        }
    }
    Ok((graph, reasons))
}

/// Only the keys that are written. Without snapshots, a read does not show where its own transaction's appends will go, so
/// they are left out of it.
fn accesses_by_key<'a>(
    isolation: Isolation,
    witness: &[Transaction<'a>],
) -> FxHashMap<&'a Value, KeyAccesses<'a>> {
    let mut keys: FxHashMap<&Value, KeyAccesses> = FxHashMap::default();
    for (txn, member) in (0..).zip(witness).filter(|(_, member)| member.may_have_committed) {
        for step in member.steps {
            let Some((key, value)) = step.written() else { continue };
            let replaces = if let Step::Cas { expect, .. } = step { Some(expect.as_slice()) } else { None };
            keys.entry(key).or_default().writes.push(Write { txn, value, replaces });
        }
    }
    for (txn, member) in (0..).zip(witness) {
        let mut written: FxHashMap<&Value, usize> = FxHashMap::default();
        for (index, step) in member.steps.iter().enumerate() {
            let read = |key: &Value, list: &'a [Value], is_absence_from_range| {
                let own = written.get(key).copied().unwrap_or(0);
                let list =
                    if isolation.has_snapshots() { list } else { &list[..list.len().saturating_sub(own)] };
                Read { txn, list, is_external: own == 0, is_absence_from_range }
            };
            let single = match (step, member.reply.map(|reply| &reply.results[index])) {
                (Step::Read { key } | Step::Cas { key, .. }, Some(StepResult::List(list))) => {
                    Some((key, &list[..]))
                }
                (Step::Cas { key, expect, .. }, _) => Some((key, expect.as_slice())),
                (&Step::Range { from, to }, Some(StepResult::Entries(entries))) => {
                    for (&key, accesses) in &mut keys {
                        let &Value::Int(number) = key else { continue };
                        let entry = entries.iter().find(|entry| entry.0 == number && !entry.1.is_empty());
                        let list = entry.map_or(&[][..], |entry| &entry.1);
                        accesses
                            .reads
                            .extend((from..to).contains(&number).then(|| read(key, list, list.is_empty())));
                    }
                    None
                }
                _ => None,
            };
            if let Some((key, list)) = single {
                keys.entry(key).and_modify(|accesses| accesses.reads.push(read(key, list, false)));
            }
            if let Some((key, _)) = step.written().filter(|_| member.may_have_committed) {
                *written.entry(key).or_default() += 1;
            }
        }
    }
    keys
}

impl KeyAccesses<'_> {
    /// One item for each pair that is examined.
    fn dependencies(&self, key: &Value) -> impl Iterator<Item = Option<Dependency>> {
        let pairs = self.reads.iter().flat_map(|read| self.writes.iter().map(move |write| (read, write)));
        let of_reads = pairs.map(|(read, write)| self.between(key, read, write));
        let longest = self.reads.iter().max_by_key(|read| read.list.len());
        of_reads.chain(longest.into_iter().flat_map(|read| self.append_order(key, read)).map(Some))
    }

    fn between(&self, key: &Value, read: &Read, write: &Write) -> Option<Dependency> {
        let (key, value) = (key.clone(), write.value.clone());
        if read.list.contains(write.value) {
            return Some(Dependency {
                from: write.txn,
                to: read.txn,
                reason: Reason::WriteRead { key, value },
            });
        }
        if write.replaces.is_some_and(|replaced| !read.is_external || replaced != read.list) {
            return None;
        }
        let source = match read.is_absence_from_range {
            _ if self.writes.iter().any(|write| write.txn == read.txn) => Source::Writer,
            true => Source::Range,
            false => Source::Item,
        };
        let reason = Reason::ReadWrite { key, list: read.list.into(), missed: value, source };
        Some(Dependency { from: read.txn, to: write.txn, reason })
    }

    /// The order of appends that one read shows.
    fn append_order(&self, key: &Value, read: &Read) -> impl Iterator<Item = Dependency> {
        let positions: FxHashMap<&Value, usize> = read.list.iter().zip(0..).collect();
        let appends = self.writes.iter().filter(|write| write.replaces.is_none());
        let mut appends: Vec<(usize, &Write)> =
            appends.map(|write| (positions.get(write.value).copied().unwrap_or(usize::MAX), write)).collect();
        appends.sort_by_key(|(position, _)| *position);
        let (seen, all) = (appends.partition_point(|(position, _)| *position < usize::MAX), appends.len());
        let pairs = (0..seen).flat_map(move |first| (first + 1..all).map(move |second| (first, second)));
        pairs.map(move |(first, second)| {
            let (first, second) = (appends[first].1, appends[second].1);
            let (value, later) = (first.value.clone(), second.value.clone());
            let reason = Reason::WriteWrite { key: key.clone(), value, later, reader: read.txn };
            Dependency { from: first.txn, to: second.txn, reason }
        })
    }
}
