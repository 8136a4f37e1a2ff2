//! Replaying a sequence of begins and commits.

use std::collections::BTreeMap;

use history::transaction::{Isolation, Step, StepResult};
use history::{Moment, Value};
use rustc_hash::FxHashSet;

use super::{Transaction, is_refused};
use crate::Rejection;

struct Store<'a> {
    keys: BTreeMap<&'a Value, KeyState>,
    /// At a level without snapshots, each key's earlier states, by their last values and their lengths.
    past: Option<FxHashSet<(&'a Value, Value, usize)>>,
}

#[derive(Default)]
struct KeyState {
    list: Vec<Value>,
    /// The place in the sequence, from 1, of the last commit that wrote it.
    committed_at: usize,
}

pub(super) fn replay(isolation: Isolation, ops: &[Transaction], sequence: &[u32]) -> Result<(), Rejection> {
    // The places of each transaction's begin and commit, from 1. Both are 0 if it is not listed.
    let mut places = vec![(0, 0); ops.len()];
    for (place, &index) in (1..).zip(sequence) {
        let (begin, commit) = places.get_mut(index as usize).ok_or(Rejection::OutOfRange(index))?;
        match *begin {
            0 => (*begin, *commit) = (place, place),
            _ if begin == commit && isolation.allows_overlap() => *commit = place,
            _ => return Err(Rejection::Repeated(ops[index as usize].id)),
        }
    }
    if let Some((op, _)) = ops.iter().zip(&places).find(|(op, (begin, _))| op.is_ok() && *begin == 0) {
        return Err(Rejection::Omitted(op.id));
    }

    let past = (!isolation.has_snapshots()).then(FxHashSet::default);
    let (mut store, mut last_begun) = (Store { keys: BTreeMap::new(), past }, Moment::BEGINNING);
    // The highest sequence number that each worker has begun.
    let mut sessions: BTreeMap<i64, u64> = BTreeMap::new();
    for (place, &index) in (1..).zip(sequence) {
        let (op, (begin, commit)) = (&ops[index as usize], places[index as usize]);
        if op.has_failed() {
            return Err(Rejection::Failed(op.id));
        }
        if place == begin {
            last_begun = last_begun.max(op.earliest());
            if isolation.respects_sessions() {
                let begun = sessions.entry(op.id.worker).or_default();
                *begun = op.id.seq.max(*begun);
            }
            if !store.begin(op) {
                return Err(Rejection::Disallowed(op.id));
            }
        }
        if place == commit {
            let is_overtaken =
                op.is_ok() && sessions.get(&op.id.worker).is_some_and(|&begun| begun > op.id.seq);
            if is_overtaken || isolation.respects_real_time() && op.latest() < last_begun {
                return Err(Rejection::TooLate(op.id));
            }
            if !is_refused(op) && !store.commit(op, begin, commit) {
                return Err(Rejection::Disallowed(op.id));
            }
        }
    }
    Ok(())
}

impl<'a> Store<'a> {
    /// Whether a transaction that runs on the present state gets its results, and is refused only if it should be.
    fn begin(&self, op: &Transaction) -> bool {
        let (steps, mut conditions_hold) = (op.call.steps(), true);
        for (index, step) in steps.iter().enumerate() {
            if let Step::Cas { key, expect, .. } = step {
                conditions_hold &= self.holds(key, &[], expect.as_slice());
            }
            let earlier = if is_refused(op) { &[] } else { &steps[..index] };
            let is_right = match (step, op.reply.map(|reply| &reply.results[index])) {
                (Step::Read { key } | Step::Cas { key, .. }, Some(StepResult::List(list))) => {
                    self.holds(key, earlier, list)
                }
                (Step::Range { from, to }, Some(StepResult::Entries(entries))) => {
                    self.range_holds(*from..*to, earlier, entries)
                }
                (_, result) => matches!(result, None | Some(StepResult::Written)),
            };
            if !is_right {
                return false;
            }
        }
        conditions_hold != is_refused(op)
    }

    /// Whether `key` holds `list` after the writes among `steps`. With no snapshots, they may follow any of its states so far.
    fn holds(&self, key: &Value, steps: &[Step], mut list: &[Value]) -> bool {
        for step in steps.iter().rev() {
            match (step, list.split_last()) {
                _ if step.written().is_none_or(|(to, _)| to != key) => {}
                (Step::Cas { value, .. } | Step::Write { value, .. }, Some((last, []))) => {
                    return last == value;
                }
                (Step::Append { value, .. }, Some((last, before))) if last == value => list = before,
                _ => return false,
            }
        }
        let held = self.keys.get(key).map_or(&[][..], |state| &state.list);
        let Some(past) = &self.past else {
            return held == list;
        };
        list.split_last().is_none_or(|(last, rest)| {
            held.starts_with(rest) && past.contains(&(key, last.clone(), list.len()))
        })
    }

    /// Whether `entries` are the keys in `range` that are present after the writes among `steps`, each once.
    fn range_holds(
        &self,
        range: std::ops::Range<i64>,
        steps: &[Step],
        entries: &[(i64, Vec<Value>)],
    ) -> bool {
        let committed = self.keys.range::<Value, _>(Value::Int(range.start)..).map(|(key, _)| *key);
        let committed = committed.take_while(|key| self.past.is_none() && **key < Value::Int(range.end));
        let own = steps.iter().filter_map(Step::written).map(|(key, _)| key);
        let in_range =
            |key: &Value| if let Value::Int(key) = key { range.contains(key).then_some(*key) } else { None };
        let mut present: Vec<i64> = committed.chain(own).filter_map(in_range).collect();
        present.sort_unstable();
        present.dedup();

        let entries = || entries.iter().filter(|(key, list)| !(list.is_empty() && range.contains(key)));
        let mut returned: Vec<i64> = entries().map(|(key, _)| *key).collect();
        returned.sort_unstable();
        let has_all = present.iter().all(|key| returned.binary_search(key).is_ok());
        has_all
            && returned.is_sorted_by(|one, next| one < next)
            && entries().all(|(key, list)| range.contains(key) && self.holds(&Value::Int(*key), steps, list))
    }

    /// Applies the transaction's writes, and tells whether no other transaction has written their keys since its
    /// begin.
    fn commit(&mut self, op: &Transaction<'a>, begin: usize, commit: usize) -> bool {
        let has_no_conflict = op.call.steps().iter().all(|step| {
            let Some((key, value)) = step.written() else { return true };
            let state = self.keys.entry(key).or_default();
            if !matches!(step, Step::Append { .. }) {
                state.list.clear();
            }
            state.list.push(value.clone());
            !(begin..commit).contains(&std::mem::replace(&mut state.committed_at, commit))
        });
        if let Some(past) = &mut self.past {
            let lists =
                op.call.steps().iter().filter_map(Step::written).map(|(key, _)| (key, &self.keys[key].list));
            past.extend(lists.filter_map(|(key, list)| Some((key, list.last()?.clone(), list.len()))));
        }
        has_no_conflict
    }
}
