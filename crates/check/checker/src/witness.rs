//! Cuts a violation down to a witness that is illegal, closed and minimal.
//!
//! To delete operations until the rest is "still illegal" proves nothing: without the write that a read
//! saw, any history is. So nothing here is ever deleted. An operation that leaves the witness becomes
//! *optional*, free to take effect or not, and the witness must stay illegal all the same. That can only
//! make a history easier to satisfy, so no step can invent a violation, and what remains is closed by
//! construction.

use history::{Call, Op, Outcome, Reply, Value};
use rustc_hash::FxHashMap;

use crate::budget::{Budget, Exhausted};
use crate::rules::{Effort, Rules, WitnessOp};
use crate::values::{seen, written};

/// A read that leaves the witness may leave thousands of writes behind. More than this many are removed in bulk.
const MAX_UNSEEN_WRITES: usize = 64;

/// The `suspects` must refute the history. The witness is sorted by start.
pub(crate) fn shrink<'a>(
    rules: &impl Rules<'a>,
    ops: &[Op],
    mut suspects: Vec<u32>,
    budget: Budget,
) -> Result<Vec<Op>, Exhausted> {
    let is_minimal = rules.minimal_witness(&suspects).map(|minimal| suspects = minimal).is_some();
    suspects.sort_unstable_by_key(|&index| (ops[index as usize].earliest(), index));
    suspects.dedup();
    let witness_ops = suspects.into_iter().map(WitnessOp::unchanged).collect();
    let mut draft = Draft { rules, ops, witness_ops, budget };
    if !is_minimal || !draft.missing_writes().is_empty() {
        draft.minimise()?;
    }
    let mut ops: Vec<Op> = draft.witness_ops.iter().map(|&witness_op| draft.show(witness_op)).collect();
    ops.sort_by_key(|op| (op.earliest(), op.id));
    Ok(ops)
}

/// Operations that refute the history. That holds after every step of shrinking.
struct Draft<'d, R> {
    rules: &'d R,
    ops: &'d [Op],
    witness_ops: Vec<WitnessOp>,
    budget: Budget,
}

impl<'a, 'd, R: Rules<'a>> Draft<'d, R> {
    fn minimise(&mut self) -> Result<(), Exhausted> {
        self.remove_in_bulk(0)?;
        self.waive_conditions()?;
        self.add_writes(Effort::Exact)?;
        loop {
            self.waive_conditions()?;
            if !self.remove_singly()? {
                return Ok(());
            }
            self.remove_unseen_writes()?;
        }
    }

    /// Takes `witness_ops` in place of the present ones, if they too refute the history.
    fn adopt(&mut self, witness_ops: Vec<WitnessOp>, effort: Effort) -> Result<bool, Exhausted> {
        self.budget.check_time()?;
        let refutes = self.rules.refutes(&witness_ops, effort, self.budget)?;
        if refutes {
            self.witness_ops = witness_ops;
        }
        Ok(refutes)
    }

    /// Tries halves, then quarters and so on, so that a few culprits among many suspects cost few tries. The first
    /// `kept` operations stay.
    fn remove_in_bulk(&mut self, kept: usize) -> Result<(), Exhausted> {
        let mut size = self.witness_ops.len() - kept;
        while size > 1 {
            size = size.div_ceil(2);
            let mut from = kept;
            while from < self.witness_ops.len() {
                let mut rest = self.witness_ops.clone();
                rest.drain(from..rest.len().min(from + size));
                if !self.adopt(rest, Effort::Quick)? {
                    from += size;
                }
            }
        }
        Ok(())
    }

    fn remove_unseen_writes(&mut self) -> Result<(), Exhausted> {
        let mentions = self.mentions();
        let (unseen, kept): (Vec<_>, Vec<_>) = self.witness_ops.iter().partition(|&&witness_op| {
            written(self.op(witness_op)).is_some_and(|value| mentions[value].sightings == 0)
        });
        if unseen.len() > MAX_UNSEEN_WRITES {
            self.witness_ops = [kept.as_slice(), &unseen].concat();
            self.remove_in_bulk(kept.len())?;
        }
        Ok(())
    }

    /// Removes each operation that the witness does not need, and returns whether there was any.
    fn remove_singly(&mut self) -> Result<bool, Exhausted> {
        let before = self.witness_ops.len();
        let mut mentions = self.mentions();
        for position in (0..before).rev() {
            let op = self.op(self.witness_ops[position]);
            if written(op)
                .is_some_and(|value| mentions[value].hangs_on(self.seen(self.witness_ops[position]), value))
            {
                continue;
            }
            let mut rest = self.witness_ops.clone();
            rest.remove(position);
            if self.adopt(rest, Effort::Exact)? {
                mentions = self.mentions();
            }
        }
        Ok(self.witness_ops.len() < before)
    }

    fn waive_conditions(&mut self) -> Result<(), Exhausted> {
        (0..self.witness_ops.len()).try_for_each(|position| self.waive_condition(position, Effort::Exact))
    }

    /// Shows a `cas` as a write if its condition is not needed. Then its whole ancestry can stay out.
    fn waive_condition(&mut self, position: usize, effort: Effort) -> Result<(), Exhausted> {
        let witness_op = self.witness_ops[position];
        let op = self.op(witness_op);
        if matches!(op.call, Call::Cas { .. }) && written(op).is_some() && !witness_op.as_write {
            let mut waived = self.witness_ops.clone();
            waived[position].as_write = true;
            self.adopt(waived, effort)?;
        }
        Ok(())
    }

    /// Adds a write of every value that the witness's operations saw, and of what those writes saw in their turn.
    fn add_writes(&mut self, effort: Effort) -> Result<(), Exhausted> {
        loop {
            let writes = self.missing_writes();
            if writes.is_empty() {
                return Ok(());
            }
            for index in writes {
                self.witness_ops.push(WitnessOp::unchanged(index));
                self.waive_condition(self.witness_ops.len() - 1, effort)?;
            }
        }
    }

    /// Of a value's several writes it prefers a plain one, and the last that began before it was seen.
    fn missing_writes(&self) -> Vec<u32> {
        let mut wanted = FxHashMap::default();
        for &witness_op in &self.witness_ops {
            wanted.extend(self.seen(witness_op).iter().map(|value| (value, (self.op(witness_op), None))));
        }
        for value in self.witness_ops.iter().filter_map(|&witness_op| written(self.op(witness_op))) {
            wanted.remove(value);
        }
        if wanted.is_empty() {
            return Vec::new();
        }
        for (index, op) in (0..).zip(self.ops) {
            if let Some((reader, best)) = written(op).and_then(|value| wanted.get_mut(value)) {
                let plain = !matches!(op.call, Call::Cas { .. });
                *best = (*best).max(Some((!reader.precedes(op), plain, op.earliest(), index)));
            }
        }
        let mut writes: Vec<u32> = wanted.into_values().filter_map(|(_, best)| Some(best?.3)).collect();
        writes.sort_unstable();
        writes
    }

    fn mentions(&self) -> FxHashMap<&'d Value, Mentions> {
        let mut mentions: FxHashMap<_, Mentions> = FxHashMap::default();
        for &witness_op in &self.witness_ops {
            for value in self.seen(witness_op) {
                mentions.entry(value).or_default().sightings += 1;
            }
            if let Some(value) = written(self.op(witness_op)) {
                mentions.entry(value).or_default().writes += 1;
            }
        }
        mentions
    }

    fn op(&self, witness_op: WitnessOp) -> &'d Op {
        &self.ops[witness_op.index as usize]
    }

    fn seen(&self, witness_op: WitnessOp) -> &'d [Value] {
        if witness_op.as_write { &[] } else { seen(self.op(witness_op)) }
    }

    fn show(&self, witness_op: WitnessOp) -> Op {
        let mut op = self.op(witness_op).clone();
        if let (true, Call::Cas { value, .. }) = (witness_op.as_write, &op.call) {
            op.call = Call::Write(value.clone());
            if let Outcome::Ok { reply, .. } = &mut op.outcome {
                *reply = Reply::Done;
            }
        }
        op
    }
}

/// How often the witness's operations see and write one value.
#[derive(Default)]
struct Mentions {
    sightings: usize,
    writes: usize,
}

impl Mentions {
    /// Whether others would be left seeing `value` with no write of it, if a write went that itself `saw`
    /// those values.
    fn hangs_on(&self, saw: &[Value], value: &Value) -> bool {
        self.writes == 1 && self.sightings > usize::from(saw.contains(value))
    }
}

#[cfg(test)]
mod tests;
