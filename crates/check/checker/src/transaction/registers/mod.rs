//! Groups with blind writes, as in Elle's `rw-register` histories.
//!
//! Nothing that such a group returns shows the order of a key's versions. Elle infers what it can and may miss an anomaly.
//! Here the `solver` searches for the order, so a pass has a certificate. A witness is a set of transactions that has no
//! order by itself, once the reads of other transactions' values are ignored.

mod solver;

use history::Value;
use history::transaction::{Isolation, Step};
use rustc_hash::{FxHashMap, FxHashSet};

use self::solver::{Cause, Link, Refutation};
use super::cycle::{Dependency, Reason, Source};
use super::reads::Reads;
use super::writes::{VersionId, Writes};
use super::{Group, Transaction, TxnId, diagnosis};
use crate::CheckResult;
use crate::budget::{Budget, Exhausted};

/// Some of a group's transactions. They, their keys and their versions are all numbered from 0.
struct Problem<'a> {
    isolation: Isolation,
    /// Each transaction's number in the group.
    members: Vec<TxnId>,
    transactions: Vec<Transaction<'a>>,
    /// Each key's name, and its initial version.
    keys: Vec<(&'a Value, usize)>,
    versions: Vec<Version>,
    /// The versions of each transaction.
    written: Vec<Vec<usize>>,
}

struct Version {
    key: usize,
    writer: Option<TxnId>,
    readers: Vec<TxnId>,
}

struct Registers<'g, 'a> {
    group: &'g Group<'a>,
    writes: &'g Writes<'a>,
    /// The versions that each transaction read.
    read: Vec<Vec<VersionId>>,
}

pub(super) fn has_blind_writes(transactions: &[Transaction]) -> bool {
    transactions.iter().flat_map(|txn| txn.steps).any(|step| matches!(step, Step::Write { .. }))
}

pub(super) fn decide<'a>(
    group: &Group<'a>,
    writes: &Writes<'a>,
    reads: &Reads,
    budget: Budget,
) -> Result<CheckResult, Exhausted> {
    let mut registers = Registers { group, writes, read: vec![Vec::new(); group.transactions.len()] };
    reads.external.iter().for_each(|read| registers.read[read.txn as usize].push(read.version));
    let whole = registers.among(&Vec::from_iter(0..group.transactions.len() as TxnId), group.isolation);
    match solver::solve(&whole, budget)? {
        Ok(order) => Ok(CheckResult::Legal { order: whole.in_group(order) }),
        Err(refutation) => registers.minimise(whole.in_group(refutation.core), budget),
    }
}

impl<'a> Registers<'_, 'a> {
    /// A member with an unknown outcome is left out unless another read from it.
    fn among(&self, members: &[TxnId], isolation: Isolation) -> Problem<'a> {
        let mut readers = FxHashMap::<VersionId, Vec<TxnId>>::default();
        let sources = members.iter().flat_map(|&txn| &self.read[txn as usize]);
        let sources: FxHashSet<_> =
            sources.filter_map(|&version| self.writes.version(version).writer).collect();
        let took_place =
            |txn: &TxnId| self.group.transactions[*txn as usize].reply.is_some() || sources.contains(txn);
        let members: Vec<TxnId> = members.iter().copied().filter(took_place).collect();
        for (txn, &member) in (0..).zip(&members) {
            self.read[member as usize]
                .iter()
                .for_each(|&version| readers.entry(version).or_default().push(txn));
        }

        let transactions = Vec::from_iter(members.iter().map(|&txn| self.group.transactions[txn as usize]));
        let (mut keys, mut key_numbers, mut versions, mut written) =
            (Vec::new(), FxHashMap::default(), Vec::new(), Vec::new());
        let mut add_version = |key, writer, id| {
            versions.push(Version { key, writer, readers: readers.remove(&id).unwrap_or_default() });
            versions.len() - 1
        };
        for (txn, Transaction { steps, .. }) in (0..).zip(&transactions) {
            let own = steps.iter().filter_map(Step::written).filter_map(|(name, value)| {
                let id = self.writes.key(name)?;
                let place = self.writes.place(id, value).filter(|place| place.index == 0)?;
                let key = *key_numbers.entry(id).or_insert_with(|| {
                    keys.push((name, add_version(keys.len(), None, self.writes.keys[id as usize].initial)));
                    keys.len() - 1
                });
                Some(add_version(key, Some(txn), place.version))
            });
            written.push(own.collect());
        }
        Problem { isolation, members, transactions, keys, versions, written }
    }

    /// A witness that needs no clock is the stronger evidence, so it is not cut down to one that needs real time.
    fn minimise(&self, mut members: Vec<TxnId>, budget: Budget) -> Result<CheckResult, Exhausted> {
        members.sort_by_key(|&txn| (self.group.ops[txn as usize].start.0, txn));
        let refute = |members: &[TxnId], isolation| {
            let problem = self.among(members, isolation);
            Ok(solver::solve(&problem, budget)?.err().map(|refutation| (problem, refutation)))
        };
        loop {
            let (problem, refutation) = match refute(&members, self.group.isolation.timeless())? {
                Some(timeless) => timeless,
                None => refute(&members, self.group.isolation)?.expect("the core of a refutation has one"),
            };
            let without = |spare| {
                refute(&[&members[..spare], &members[spare + 1..]].concat(), problem.isolation).transpose()
            };
            let Some((smaller, Refutation { core, .. })) =
                (0..members.len()).find_map(without).transpose()?
            else {
                let cycle =
                    Vec::from_iter(refutation.first_cycle.iter().map(|link| problem.dependency(link)));
                let mut diagnosis = diagnosis::of_cycle(&cycle);
                if refutation.has_choices {
                    diagnosis.explanation +=
                        " That assumes one order of the blind writes, and every other has a cycle too.";
                }
                return Ok(self.group.report(&problem.members, diagnosis));
            };
            members = smaller.in_group(core);
        }
    }
}

impl Problem<'_> {
    fn in_group(&self, transactions: impl IntoIterator<Item = TxnId>) -> Vec<TxnId> {
        transactions.into_iter().map(|txn| self.members[txn as usize]).collect()
    }

    fn dependency(&self, &Link { from, to, cause }: &Link) -> Dependency {
        let key = |version: &Version| self.keys[version.key].0.clone();
        let value = |version: &Version| {
            let steps = self.transactions[version.writer? as usize].steps.iter();
            steps
                .filter_map(Step::written)
                .rfind(|(name, _)| **name == key(version))
                .map(|(_, value)| value.clone())
        };
        let written = |version| value(version).expect("only an initial version has no value");
        let missed = |read: &Version, next| {
            let is_writer = self.written[from as usize].iter().any(|&own| self.versions[own].key == read.key);
            let source = if is_writer { Source::Writer } else { Source::Item };
            Reason::ReadWrite {
                key: key(read),
                list: Vec::from_iter(value(read)),
                missed: written(next),
                source,
            }
        };
        let reason = match cause {
            Cause::Read(pair) => missed(&self.versions[pair[0]], &self.versions[pair[1]]),
            Cause::Write(pair) => {
                let [first, next] = pair.map(|version| &self.versions[version]);
                let is_shared = |it: &&Version| {
                    it.key == first.key && it.readers.contains(&from) && it.readers.contains(&to)
                };
                match self.versions.iter().find(is_shared) {
                    Some(read) => missed(read, next),
                    None => {
                        Reason::Overwrite { key: key(first), value: written(first), later: written(next) }
                    }
                }
            }
            _ => match self.versions.iter().find(|it| it.writer == Some(from) && it.readers.contains(&to)) {
                Some(read) => Reason::WriteRead { key: key(read), value: written(read) },
                None => Reason::required_by(self.isolation),
            },
        };
        Dependency { from, to, reason }
    }
}
