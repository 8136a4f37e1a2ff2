//! What the members of a witness read, and the anomalies that need no cycle.

use std::collections::BTreeSet;

use history::Value;
use history::transaction::{Isolation, Step, StepResult};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Transaction, has_appends, is_refused, writes_to};
use crate::Rejection;

pub(super) struct Witness<'a> {
    isolation: Isolation,
    pub members: &'a [Transaction<'a>],
    /// For each member, whether the witness shows its writes to have taken effect.
    pub is_committed: Vec<bool>,
    pub reads: Vec<Read<'a>>,
    pub has_appends: bool,
    /// The transaction of the whole group that writes each value to each key.
    writers: FxHashMap<(&'a Value, &'a Value), &'a Transaction<'a>>,
}

pub(super) struct Read<'a> {
    pub member: usize,
    pub key: Value,
    pub list: &'a [Value],
    /// What its own transaction had written to the key by then.
    pub own_writes: Vec<Value>,
}

impl<'a> Witness<'a> {
    pub fn new(
        isolation: Isolation,
        group: &'a [Transaction],
        members: &'a [Transaction],
    ) -> Result<Witness<'a>, Rejection> {
        let mut writers = FxHashMap::default();
        for op in group {
            for (key, value) in op.call.steps().iter().filter_map(Step::written) {
                if writers.insert((key, value), op).is_some() {
                    return Err(Rejection::NotUnique(value.clone()));
                }
            }
        }
        let (is_committed, has_appends) = (vec![false; members.len()], has_appends(isolation, group)?);
        let mut witness =
            Witness { isolation, members, is_committed, reads: Vec::new(), has_appends, writers };
        witness.add_results();
        witness.add_conditions();
        Ok(witness)
    }

    fn add_read(&mut self, member: usize, step: usize, key: Value, list: &'a [Value]) {
        let op = &self.members[member];
        let earlier = if is_refused(op) { &[] } else { &op.call.steps()[..step] };
        let own_writes = writes_to(&key, earlier);
        // Without snapshots, others may still append before this transaction's appends take their place.
        let may_move = self.has_appends && !self.isolation.has_snapshots();
        self.reads.push(match list.strip_suffix(&own_writes[..]).filter(|_| may_move) {
            Some(list) => Read { member, key, list, own_writes: Vec::new() },
            None => Read { member, key, list, own_writes },
        });
    }

    /// A range read's absent keys are listed only if some member names them, since no other can matter.
    fn add_results(&mut self) {
        let mut keys = BTreeSet::new();
        for (step, result) in self.members.iter().flat_map(steps_and_results) {
            if let Step::Read { key }
            | Step::Append { key, .. }
            | Step::Cas { key, .. }
            | Step::Write { key, .. } = step
                && let Value::Int(key) = key
            {
                keys.insert(*key);
            }
            if let Some(StepResult::Entries(entries)) = result {
                keys.extend(entries.iter().map(|(key, _)| *key));
            }
        }
        for (member, op) in self.members.iter().enumerate() {
            for (index, step) in steps_and_results(op).enumerate() {
                match step {
                    (Step::Read { key } | Step::Cas { key, .. }, Some(StepResult::List(list))) => {
                        self.add_read(member, index, key.clone(), list);
                    }
                    (Step::Range { from, to }, Some(StepResult::Entries(entries))) => {
                        for key in keys.range(from..).take_while(|key| *key < to) {
                            let entry =
                                entries.iter().find(|(returned, list)| returned == key && !list.is_empty());
                            self.add_read(
                                member,
                                index,
                                Value::Int(*key),
                                entry.map_or(&[], |(_, list)| list),
                            );
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// Finds the committed members. Their conditions are reads, which may show further members to have committed.
    fn add_conditions(&mut self) {
        let indexes: FxHashMap<_, _> = self.members.iter().map(|op| op.id).zip(0..).collect();
        let mut candidates: Vec<usize> =
            (0..self.members.len()).filter(|&one| self.members[one].is_ok()).collect();
        let mut examined = 0;
        while let Some(member) = candidates.pop() {
            let op = &self.members[member];
            if !self.is_committed[member] && !op.has_failed() && !is_refused(op) {
                self.is_committed[member] = true;
                for (index, step) in op.call.steps().iter().enumerate() {
                    if let Step::Cas { key, expect, .. } = step {
                        self.add_read(member, index, key.clone(), expect.as_slice());
                    }
                }
            }
            for read in &self.reads[examined..] {
                let writers = read.list.iter().filter_map(|value| self.writers.get(&(&read.key, value)));
                candidates.extend(writers.filter_map(|writer| indexes.get(&writer.id)));
            }
            examined = self.reads.len();
        }
    }

    pub fn has_anomalous_read(&self) -> bool {
        self.members.iter().any(|op| has_impossible_range(op) || is_falsely_refused(op))
            || self.reads.iter().any(|read| !self.is_possible(read))
            || self.reads.iter().any(|one| self.reads.iter().any(|other| self.disagree(one, other)))
    }

    /// Whether some state of the key, and the reader's own writes, could give this list.
    fn is_possible(&self, read: &Read) -> bool {
        let Some(mut rest) = read.list.strip_suffix(&read.own_writes[..]) else { return false };
        let mut seen = FxHashSet::from_iter([self.members[read.member].id]);
        // The list must consist of all the writes to the key of one other transaction after another.
        while let Some(value) = rest.first() {
            let Some(writer) = self.writers.get(&(&read.key, value)) else { return false };
            let writes: Vec<Value> = writes_to(&read.key, writer.call.steps());
            match rest.strip_prefix(&writes[..]) {
                Some(after) if seen.insert(writer.id) && !writer.has_failed() && !is_refused(writer) => {
                    rest = after
                }
                _ => return false,
            }
        }
        self.has_appends || read.list.len() <= 1
    }

    /// Both reads must be [possible](Self::is_possible).
    fn disagree(&self, one: &Read, other: &Read) -> bool {
        if one.key != other.key {
            return false;
        }
        let are_of_one_state = one.member == other.member && self.isolation.has_snapshots();
        if !self.has_appends {
            let are_external = one.own_writes.is_empty() && other.own_writes.is_empty();
            return are_of_one_state && are_external && one.list != other.list;
        }
        let external_length = |read: &Read| read.list.len() - read.own_writes.len();
        !(one.list.starts_with(other.list) || other.list.starts_with(one.list))
            || (are_of_one_state && external_length(one) != external_length(other))
    }
}

fn steps_and_results<'a>(
    op: &Transaction<'a>,
) -> impl Iterator<Item = (&'a Step, Option<&'a StepResult>)> + use<'a> {
    let reply = op.reply;
    op.call
        .steps()
        .iter()
        .enumerate()
        .map(move |(index, step)| (step, reply.map(|reply| &reply.results[index])))
}

/// Whether a range read returns a key that is outside its range, or one key twice.
fn has_impossible_range(op: &Transaction) -> bool {
    steps_and_results(op).any(|step| {
        let (Step::Range { from, to }, Some(StepResult::Entries(entries))) = step else { return false };
        let mut seen = FxHashSet::default();
        !entries.iter().all(|(key, list)| (from..to).contains(&key) && (list.is_empty() || seen.insert(key)))
    })
}

fn is_falsely_refused(op: &Transaction) -> bool {
    let fails = |step: (&Step, Option<&StepResult>)| matches!(step, (Step::Cas { expect, .. }, Some(StepResult::List(list))) if list != expect.as_slice());
    is_refused(op) && !steps_and_results(op).any(fails)
}
