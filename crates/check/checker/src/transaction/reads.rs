//! Which version each transaction read from each key, and so which transactions committed.
//!
//! Every anomaly that needs no cycle is found here. A list is looked up value by value only where it extends
//! the longest one read from its key so far; the rest of it is compared with that list.

use history::Value;
use history::transaction::{Isolation, Reply, Step, StepResult};

use super::bad_read::{BadRead, Problem};
use super::writes::{Place, VersionId, Writes};
use super::{KeyId, Stop, Transaction, TxnId};
use crate::budget::Budget;

/// What a read and its edges cost. Range reads make their number more than linear in the history.
const BYTES_PER_READ: usize = 64;

pub(super) struct Reads<'a> {
    /// At a level with snapshots, at most one for a transaction and a key.
    pub external: Vec<Read>,
    /// For each transaction, whether it is known to have committed.
    pub committed: Vec<bool>,
    /// For each `unknown` transaction that committed, one that saw it.
    pub observers: Vec<Option<TxnId>>,
    /// The longest read of each key. These stay empty in a group without appends.
    pub longest: Vec<LongestRead<'a>>,
}

/// What a transaction found in a key, apart from its own writes.
pub(super) struct Read {
    pub txn: TxnId,
    pub version: VersionId,
    /// The version that the same transaction then committed to the key.
    pub replaced_by: Option<VersionId>,
}

#[derive(Clone, Default)]
pub(super) struct LongestRead<'a> {
    pub reader: Option<TxnId>,
    list: &'a [Value],
    /// One for each value of the list.
    places: Vec<Place>,
}

impl LongestRead<'_> {
    /// The versions that the list is made of, in order.
    pub fn versions(&self) -> impl Iterator<Item = VersionId> {
        self.places.iter().filter(|place| place.index == 0).map(|place| place.version)
    }
}

/// What the transaction being resolved has done to one key.
#[derive(Clone, Default)]
struct Access<'a> {
    is_touched: bool,
    read: Option<&'a [Value]>,
    /// Without snapshots, these take the place of `read`. They need not agree, nor show what its appends will follow.
    loose_reads: Vec<&'a [Value]>,
    written: Vec<&'a Value>,
}

struct Resolver<'a, 'w> {
    isolation: Isolation,
    transactions: &'w [Transaction<'a>],
    writes: &'w Writes<'a>,
    reads: Reads<'a>,
    /// For each version, whether its key's longest read has it.
    is_listed: Vec<bool>,
    /// Transactions whose reads are still to be resolved.
    pending: Vec<TxnId>,
    txn: TxnId,
    accesses: Vec<Access<'a>>,
    touched: Vec<KeyId>,
    /// For each key, what the range read being resolved returned.
    returned: Vec<&'a [Value]>,
}

impl<'a> Reads<'a> {
    pub fn resolve(
        isolation: Isolation,
        transactions: &[Transaction<'a>],
        writes: &Writes<'a>,
        budget: Budget,
    ) -> Result<Reads<'a>, Stop> {
        let keys = writes.keys.len();
        let acknowledged =
            (0..transactions.len() as TxnId).filter(|&id| transactions[id as usize].reply.is_some());
        let mut resolver = Resolver {
            isolation,
            transactions,
            writes,
            reads: Reads {
                external: Vec::with_capacity(4 * transactions.len()),
                committed: transactions
                    .iter()
                    .map(|txn| txn.reply.is_some() && txn.may_have_committed)
                    .collect(),
                observers: vec![None; transactions.len()],
                longest: vec![LongestRead::default(); keys],
            },
            is_listed: vec![false; writes.versions.len()],
            pending: acknowledged.rev().collect(),
            txn: 0,
            accesses: vec![Access::default(); keys],
            touched: Vec::new(),
            returned: vec![&[]; keys],
        };
        while let Some(txn) = resolver.pending.pop() {
            budget.reserve(resolver.reads.external.len() * BYTES_PER_READ)?;
            if let Err(problem) = resolver.resolve(txn) {
                return Err(Stop::BadRead(BadRead { reader: txn, problem }, resolver.reads.observers));
            }
        }
        Ok(resolver.reads)
    }
}

impl<'a> Resolver<'a, '_> {
    fn resolve(&mut self, txn: TxnId) -> Result<(), Problem> {
        self.txn = txn;
        let Transaction { steps, reply, .. } = self.transactions[txn as usize];
        for (index, step) in steps.iter().enumerate() {
            match (step, reply.map(|reply| &reply.results[index])) {
                (Step::Read { key } | Step::Cas { key, .. }, Some(StepResult::List(list))) => {
                    self.read_named(key, list)?;
                }
                (&Step::Range { from, to }, Some(StepResult::Entries(entries))) => {
                    self.read_range(from, to, entries)?;
                }
                (Step::Cas { key, expect, value }, _) => {
                    self.read_named(key, expect.as_slice())?;
                    self.write(key, value);
                }
                (Step::Append { key, value } | Step::Write { key, value }, _) => self.write(key, value),
                // The reads of an `unknown` transaction.
                (Step::Read { .. } | Step::Range { .. }, _) => {}
            }
        }
        if reply.is_some_and(|reply| is_false_refusal(steps, reply)) {
            return Err(Problem::FalseRefusal);
        }
        while let Some(key) = self.touched.pop() {
            self.finish_access(key)?;
        }
        Ok(())
    }

    fn access(&mut self, key: KeyId) -> &mut Access<'a> {
        let access = &mut self.accesses[key as usize];
        if !std::mem::replace(&mut access.is_touched, true) {
            self.touched.push(key);
        }
        access
    }

    fn write(&mut self, name: &Value, value: &'a Value) {
        let key = self.writes.key(name).expect("every written key is indexed");
        if !self.writes.appends {
            self.access(key).written.clear();
        }
        self.access(key).written.push(value);
    }

    fn read_named(&mut self, name: &Value, list: &'a [Value]) -> Result<(), Problem> {
        self.written_key(name, list)?.map_or(Ok(()), |key| self.read(key, list))
    }

    /// `None` for a key that nobody writes, and which must therefore be empty.
    fn written_key(&self, name: &Value, list: &[Value]) -> Result<Option<KeyId>, Problem> {
        match (self.writes.key(name), list.first()) {
            (None, Some(value)) => Err(Problem::NeverWritten { key: name.clone(), value: value.clone() }),
            (key, _) => Ok(key),
        }
    }

    fn read_range(&mut self, from: i64, to: i64, entries: &'a [(i64, Vec<Value>)]) -> Result<(), Problem> {
        for (name, list) in entries {
            if !(from..to).contains(name) {
                return Err(Problem::OutOfRange { key: *name, from, to });
            }
            let key = self.written_key(&Value::Int(*name), list)?.filter(|_| !list.is_empty());
            if key.is_some_and(|key| !std::mem::replace(&mut self.returned[key as usize], list).is_empty()) {
                return Err(Problem::RepeatedKey { key: *name });
            }
        }
        self.writes.keys_in(from, to).try_for_each(|key| {
            let list = std::mem::take(&mut self.returned[key as usize]);
            self.read(key, list)
        })
    }

    /// Checks a read against its own transaction, and keeps the part of it that others wrote.
    fn read(&mut self, key: KeyId, list: &'a [Value]) -> Result<(), Problem> {
        let (appends, has_snapshots) = (self.writes.appends, self.isolation.has_snapshots());
        let access = self.access(key);
        let (external, own) = list.split_at(list.len().saturating_sub(access.written.len()));
        let is_consistent = own.iter().eq(access.written.iter().copied())
            && if !appends && !own.is_empty() {
                external.is_empty()
            } else if has_snapshots {
                *access.read.get_or_insert(external) == external
            } else {
                access.loose_reads.push(external);
                true
            };
        if is_consistent { Ok(()) } else { Err(Problem::Internal { key: self.name(key), list: list.into() }) }
    }

    fn finish_access(&mut self, key: KeyId) -> Result<(), Problem> {
        let access = &mut self.accesses[key as usize];
        let (read, written) = (access.read.take(), access.written.first().copied());
        access.is_touched = false;
        access.written.clear();
        for list in std::mem::take(&mut access.loose_reads) {
            let read = Read { replaced_by: None, ..self.external_read(key, list, written)? };
            self.reads.external.push(read);
        }
        let read = read.map(|list| self.external_read(key, list, written)).transpose()?;
        self.reads.external.extend(read);
        Ok(())
    }

    /// `written` is a value that the reader itself then wrote to the key.
    fn external_read(
        &mut self,
        key: KeyId,
        list: &'a [Value],
        written: Option<&Value>,
    ) -> Result<Read, Problem> {
        let own = written.and_then(|value| self.writes.place(key, value)).map(|place| place.version);
        let version = match list {
            [] => self.writes.keys[key as usize].initial,
            _ if self.writes.appends => self.version_of_list(key, list, written)?,
            [value] => match self.observe(key, value)? {
                place if self.is_last(place) || Some(place.version) == own => place.version,
                place => return Err(self.intermediate(place)),
            },
            _ => return Err(Problem::SeveralValues { key: self.name(key), list: list.into() }),
        };
        if Some(version) == own {
            return Err(Problem::Internal { key: self.name(key), list: list.into() });
        }
        Ok(Read { txn: self.txn, version, replaced_by: own })
    }

    fn version_of_list(
        &mut self,
        key: KeyId,
        list: &'a [Value],
        own: Option<&Value>,
    ) -> Result<VersionId, Problem> {
        if own.is_some_and(|own| list.contains(own)) {
            return Err(Problem::Internal { key: self.name(key), list: list.into() });
        }
        let longest = &self.reads.longest[key as usize];
        let (other, other_list) = (longest.reader, longest.list);
        let common = list.iter().zip(other_list).take_while(|(ours, theirs)| ours == theirs).count();
        if let Some(other) = other.filter(|_| common < list.len().min(other_list.len())) {
            // A value that nobody committed says more than the disagreement that it causes.
            list[common..].iter().try_for_each(|value| self.observe(key, value).map(drop))?;
            let (list, other_list) = (list.into(), other_list.into());
            return Err(Problem::IncompatibleOrder { key: self.name(key), list, other, other_list });
        }
        for value in &list[common..] {
            self.extend_longest(key, value)?;
        }
        let longest = &mut self.reads.longest[key as usize];
        if common < list.len() {
            (longest.reader, longest.list) = (Some(self.txn), list);
        }
        let last = longest.places[list.len() - 1];
        if self.is_last(last) { Ok(last.version) } else { Err(self.intermediate(last)) }
    }

    fn extend_longest(&mut self, key: KeyId, value: &Value) -> Result<(), Problem> {
        let place = self.observe(key, value)?;
        let places = &self.reads.longest[key as usize].places;
        let was_listed = std::mem::replace(&mut self.is_listed[place.version as usize], true);
        if was_listed && places.iter().rev().any(|&listed| listed == place) {
            return Err(Problem::RepeatedValue { key: self.name(key), value: value.clone() });
        }
        match places.last().filter(|&&last| !self.is_last(last)) {
            Some(&last) if place != (Place { index: last.index + 1, ..last }) => {
                return Err(self.intermediate(last));
            }
            None if place.index > 0 => return Err(self.intermediate(place)),
            _ => {}
        }
        self.reads.longest[key as usize].places.push(place);
        Ok(())
    }

    /// Looks up a value that was read, which shows that its writer committed.
    fn observe(&mut self, key: KeyId, value: &Value) -> Result<Place, Problem> {
        let Some(place) = self.writes.place(key, value) else {
            return Err(Problem::NeverWritten { key: self.name(key), value: value.clone() });
        };
        let writer = self.writer(place);
        if !self.transactions[writer as usize].may_have_committed {
            return Err(Problem::Aborted { key: self.name(key), value: value.clone(), writer });
        }
        if !std::mem::replace(&mut self.reads.committed[writer as usize], true) {
            self.reads.observers[writer as usize] = Some(self.txn);
            self.pending.push(writer);
        }
        Ok(place)
    }

    fn is_last(&self, place: Place) -> bool {
        place.index + 1 == self.writes.version(place.version).values
    }

    fn writer(&self, place: Place) -> TxnId {
        self.writes.version(place.version).writer.expect("an initial version has no values")
    }

    fn intermediate(&self, place: Place) -> Problem {
        Problem::Intermediate {
            key: self.name(self.writes.version(place.version).key),
            writer: self.writer(place),
        }
    }

    fn name(&self, key: KeyId) -> Value {
        self.writes.keys[key as usize].name.clone()
    }
}

fn is_false_refusal(steps: &[Step], reply: &Reply) -> bool {
    reply.refused
        && steps.iter().zip(&reply.results).all(|pair| match pair {
            (Step::Cas { expect, .. }, StepResult::List(found)) => found == expect.as_slice(),
            _ => true,
        })
}
