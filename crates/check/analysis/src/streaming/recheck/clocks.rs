//! Checks each violated key again without trusting the clocks, once any of them has broken the drift limit.
//!
//! A violation that holds is shown with the widened times, which are those of the run's export.

use std::io;

use anyhow::Result;
use history::{Anomaly, Op, OpId, Value};
use record::{Margin, SuspectClocks};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Ending, Lookup, Recheck, UnresolvedKey, gather, number};
use crate::KeyVerdict;

/// The witness of a violation that no order of the operations could excuse, if the whole record bears it out.
struct Untimed {
    key_verdict: KeyVerdict,
    margins: FxHashMap<OpId, Margin>,
    /// The values that the witness saw, and that nothing in the record has written. `None` if it needs no such value.
    unwritten: Option<FxHashSet<Value>>,
}

impl Recheck {
    /// Replaces each violation with one that holds whatever the clocks did, or makes its key unknown.
    pub(super) fn doubt(
        &self,
        clocks: &SuspectClocks,
        decided: &mut [(UnresolvedKey, KeyVerdict)],
        ending: &Ending,
        record: &impl Lookup,
    ) -> Result<()> {
        let is_group = self.check_config.model.group().is_some();
        let (mut is_drained, mut untimed) = (FxHashMap::default(), FxHashMap::default());
        for (UnresolvedKey { key, fits, has_final_read, .. }, key_verdict) in decided.iter_mut() {
            if !matches!(key_verdict, KeyVerdict::Violated { .. }) {
                continue;
            }
            let violation = std::mem::replace(key_verdict, withdrawal(clocks));
            if *fits && !ending.drained_at.contains_key(key) {
                // A group is drained by its own final read, and a queue only by the run's whole drain.
                is_drained.insert(*key, if is_group { *has_final_read } else { ending.drained });
            } else if let Some(violation) = self.untimed(violation) {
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
        let mut upheld: FxHashMap<_, _> =
            untimed.into_iter().filter_map(|(key, untimed)| Some((key, untimed.uphold(clocks)?))).collect();
        upheld.retain(|_, key_verdict| key_verdict.is_violated_before(ending.watermark));
        for bucket in histories.into_buckets() {
            bucket.visit(|name, ops| {
                let key = number(name);
                let key_verdict = self.decide(ending.watermark, is_drained[&key], ops);
                if matches!(key_verdict, KeyVerdict::Violated { .. }) {
                    upheld.insert(key, key_verdict);
                }
                io::Result::Ok(())
            })?;
        }
        for (unresolved_key, key_verdict) in decided {
            if let Some(violation) = upheld.remove(&unresolved_key.key) {
                *key_verdict = violation;
            }
        }
        Ok(())
    }

    fn untimed(&self, key_verdict: KeyVerdict) -> Option<Untimed> {
        let KeyVerdict::Violated { kind, witness, .. } = &key_verdict else { return None };
        let unwritten = match kind {
            Anomaly::LostWrite if self.check_config.model.properties().redelivers => None,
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
