//! Checks each violated key again without trusting the clocks, once any of them has broken the drift limit.
//!
//! A violation that holds is shown with the widened times, which are those of the run's export.

use std::io;

use anyhow::Result;
use history::{Anomaly, Moment, Op, OpId, Value};
use record::{Margin, SuspectClocks, Timed};
use rustc_hash::{FxHashMap, FxHashSet};
use verdict::{Listing, Violation};

use super::further::{self, Subject, Subjects};
use super::{Ending, Lookup, Recheck, UnresolvedKey, gather, number, violation_before};
use crate::KeyVerdict;
use crate::streaming::StoredVerdict;

/// A widened operation ends at its driver's next clock exchange, and ten of those take this many nanoseconds.
const WIDENING_ALLOWANCE: i128 = 1_000_000_000;

/// The witness of a violation that no order of the operations could excuse, if the whole record bears it out.
struct Untimed {
    key_verdict: KeyVerdict,
    margins: FxHashMap<OpId, Margin>,
    /// The values that the witness saw, and that nothing in the record has written. `None` if it needs no such value.
    unwritten: Option<FxHashSet<Value>>,
}

impl Recheck {
    /// Whether any violation has yet to be [checked under causal bounds](Self::uphold_so_far).
    pub fn has_timed_violations(&self) -> bool {
        self.violated.keys().any(|key| self.not_widened.contains(key))
    }

    /// Checks the violated keys under causal bounds, in the record up to `watermark`. Returns the first violations that hold,
    /// for the checker to commit, since without the record nobody could tell them from the others.
    ///
    /// Each key is checked once. A watermark is itself a causal bound, so no later operation is widened to before it.
    pub fn uphold_so_far(
        &mut self,
        clocks: &SuspectClocks,
        watermark: Moment,
        record: &impl Lookup,
    ) -> Result<Vec<Violation>> {
        let settled = Moment(watermark.0.saturating_sub(WIDENING_ALLOWANCE));
        let is_due = |key: &u64| self.violated.get(key).is_some_and(|it| it.is_violated_before(settled));
        let (mut upheld, mut due) = (Listing::default(), FxHashSet::default());
        for key in Vec::from_iter(self.not_widened.extract_if(is_due)) {
            match self.violated[&key].kind() {
                Some(kind) if self.is_proved_by_a_drain(kind) => {
                    self.violation(key).into_iter().for_each(|lost| upheld.add(lost))
                }
                _ => _ = due.insert(key),
            }
        }
        let histories = gather(!due.is_empty(), watermark, record, |timed| {
            due.contains(&timed.key).then(|| (timed.key_name(), clocks.widen(timed.op.clone(), timed.margin)))
        })?;
        for bucket in histories.into_buckets() {
            bucket.visit(|name, ops| {
                if let Some(mut key_verdict) = violation_before(&self.check_config, watermark, ops) {
                    self.defer_lost_write(&mut key_verdict);
                    if let KeyVerdict::Violated { kind, explanation, witness, .. } = key_verdict {
                        upheld.add(self.show(number(name), kind, explanation, &witness));
                    }
                }
                io::Result::Ok(())
            })?;
        }
        Ok(upheld
            .into_vec()
            .into_iter()
            .map(|violation| Violation { under_causal_bounds: true, ..violation })
            .collect())
    }

    /// An at-least-once queue's loss rests on no comparison of two clocks.
    fn is_proved_by_a_drain(&self, kind: Anomaly) -> bool {
        kind == Anomaly::LostWrite && self.check_config.model.properties().redelivers
    }

    /// Replaces each violation with one that holds whatever the clocks did, or makes its key unknown.
    pub(super) fn doubt(
        &self,
        clocks: &SuspectClocks,
        decided: &mut [(UnresolvedKey, StoredVerdict)],
        ending: &Ending,
        record: &impl Lookup,
    ) -> Result<()> {
        let is_group = self.check_config.model.group().is_some();
        let (mut is_drained, mut untimed) = (FxHashMap::default(), FxHashMap::default());
        let mut long = Subjects::default();
        for (unresolved_key, key_verdict) in decided.iter_mut() {
            if key_verdict.kind().is_none() {
                continue;
            }
            let UnresolvedKey { key, operations, fits, has_final_read, .. } = &*unresolved_key;
            if self.is_long(*operations) {
                long.insert(*key, Subject::of(unresolved_key, self.check_config.model, ending));
            }
            let violation = std::mem::replace(key_verdict, withdrawal(clocks).into());
            if *fits && !ending.drained_at.contains_key(key) {
                // A group is drained by its own final read, and a queue only by the run's whole drain.
                is_drained.insert(*key, if is_group { *has_final_read } else { ending.drained });
            } else if let Some(violation) = self.untimed(violation.load()?) {
                untimed.insert(*key, violation);
            }
        }

        let any = !(is_drained.is_empty() && untimed.is_empty());
        let histories = gather(any, ending.watermark, record, |timed| {
            if let Some(untimed) = untimed.get_mut(&timed.key) {
                untimed.note(&timed.op, timed.margin);
            }
            let widened = || (timed.key_name(), clocks.widen(timed.op.clone(), timed.margin));
            is_drained.contains_key(&timed.key).then(widened)
        })?;
        let mut upheld: FxHashMap<_, StoredVerdict> = untimed
            .into_iter()
            .filter_map(|(key, untimed)| Some((key, untimed.uphold(clocks)?.into())))
            .collect();
        upheld.retain(|_, key_verdict| key_verdict.is_violated_before(ending.watermark));
        for bucket in histories.into_buckets() {
            bucket.visit(|name, ops| {
                let key = number(name);
                let key_verdict = self.decide(ending.watermark, is_drained[&key], ops);
                if matches!(key_verdict, KeyVerdict::Violated { .. }) {
                    upheld.insert(key, key_verdict.into());
                }
                io::Result::Ok(())
            })?;
        }
        long.retain(|key, _| !upheld.contains_key(key));
        upheld.extend(self.uphold_long(&long, ending, &Widened { record, clocks })?);
        for (unresolved_key, key_verdict) in decided {
            if let Some(violation) = upheld.remove(&unresolved_key.key) {
                *key_verdict = violation;
            }
        }
        Ok(())
    }

    /// The violations that `keys` show under causal bounds, without being held whole.
    fn uphold_long(
        &self,
        keys: &Subjects,
        ending: &Ending,
        widened: &Widened<impl Lookup>,
    ) -> Result<Vec<(u64, StoredVerdict)>> {
        if self.check_config.model.properties().overwrites && ending.watermark == Moment::NEVER {
            return further::first_violations(&self.check_config, keys, widened);
        }
        let (keys, shown) = (keys.keys().copied(), |timed: &Timed| widened.widen(timed).op);
        let found = self.check_projections(keys, ending.watermark, ending.drained, widened.record, shown)?;
        Ok(found.into_iter().map(|(key, (key_verdict, _))| (key, key_verdict.into())).collect())
    }

    fn untimed(&self, key_verdict: KeyVerdict) -> Option<Untimed> {
        let KeyVerdict::Violated { kind, witness, .. } = &key_verdict else { return None };
        let unwritten = match kind {
            _ if self.is_proved_by_a_drain(*kind) => None,
            _ if kind.depends_on_time() => return None,
            // During the run, a value's writer may have been placed after the part of the record that was checked.
            _ => Some(witness.iter().flat_map(checker::seen).cloned().collect()),
        };
        let margins = witness.iter().map(|op| (op.id, Margin::None)).collect();
        Some(Untimed { key_verdict, margins, unwritten })
    }
}

impl Untimed {
    fn note(&mut self, op: &Op, margin: Margin) {
        self.margins.entry(op.id).and_modify(|shown| *shown = margin);
        if let (Some(unwritten), Some(value)) = (&mut self.unwritten, checker::written(op)) {
            unwritten.remove(value);
        }
    }

    fn uphold(mut self, clocks: &SuspectClocks) -> Option<KeyVerdict> {
        if let KeyVerdict::Violated { witness, .. } = &mut self.key_verdict {
            witness.iter_mut().for_each(|op| *op = clocks.widen(op.clone(), self.margins[&op.id]));
        }
        self.unwritten.is_none_or(|values| !values.is_empty()).then_some(self.key_verdict)
    }
}

/// A record with the times that hold whatever the clocks did.
struct Widened<'a, R> {
    record: &'a R,
    clocks: &'a SuspectClocks,
}

impl<R> Widened<'_, R> {
    fn widen(&self, timed: &Timed) -> Timed {
        Timed { op: self.clocks.widen(timed.op.clone(), timed.margin), ..*timed }
    }
}

impl<R: Lookup> Lookup for Widened<'_, R> {
    fn fetch(&self, id: OpId, until: Moment) -> Result<Option<Timed>> {
        Ok(self.record.fetch(id, until)?.map(|timed| self.widen(&timed)))
    }

    fn scan(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        self.record.scan(until, &mut |timed| sink(&self.widen(timed)))
    }

    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        self.record.scan_by_time(&mut |timed, watermark| sink(&self.widen(timed), watermark))
    }
}

/// The verdict on a key whose violation rests on the clocks.
fn withdrawal(clocks: &SuspectClocks) -> KeyVerdict {
    let (stream, times) = (clocks.worst, history::count(clocks.contradictions, "time"));
    KeyVerdict::Unknown {
        reason: format!(
            "its history is illegal only if the tester's clocks were right, and the clock of {stream} or the \
             reference broke the drift limit {times}; check those machines' clocks, and run the plan again"
        ),
    }
}
