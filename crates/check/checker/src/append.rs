//! Lists that only grow.
//!
//! Values are unique and a read returns them all, so the longest read *is* the order of the appends that
//! it shows. Each read goes after the last append that it shows. Acknowledged appends that no read shows
//! go last, and unacknowledged ones never happened. No other order can do better, so this model needs no
//! search, however many appends are pending.

use history::{Anomaly, KeyHistory, Moment, Op, Reply, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::budget::{Budget, Exhausted};
use crate::diagnosis::{Diagnosis, LOSS_UNDECIDED, Named};
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::values::{seen, written};

pub(crate) struct List<'a> {
    ops: &'a [Op],
    /// The appends that did not fail, by value.
    appends: FxHashMap<&'a Value, u32>,
}

impl<'a> Rules<'a> for List<'a> {
    const BYTES_PER_OP: usize = 280;

    fn new(history: KeyHistory<'a>) -> Self {
        let appends = (0..).zip(history.ops).filter_map(|(index, op)| Some((written(op)?, index))).collect();
        List { ops: history.ops, appends }
    }

    fn decide(&self, _: Budget) -> Result<Decision, Exhausted> {
        Ok(self.arrange(0..self.ops.len() as u32).map_or_else(Decision::Illegal, Decision::Legal))
    }

    fn refutes(&self, witness_ops: &[WitnessOp], _: Effort, _: Budget) -> Result<bool, Exhausted> {
        Ok(self.arrange(witness_ops.iter().map(|witness_op| witness_op.index)).is_err())
    }

    fn diagnose(&self, witness: &[Op]) -> Diagnosis {
        diagnose(witness, self.ops, true)
    }
}

impl List<'_> {
    /// An order of the `ok` operations among `required` and of the appends that they show, or else the suspects:
    /// operations that have no legal order.
    fn arrange(&self, required: impl Iterator<Item = u32>) -> Result<Vec<u32>, Vec<u32>> {
        let (mut reads, mut unshown): (Vec<u32>, Vec<u32>) =
            required.filter(|&index| self.op(index).is_ok()).partition(|&index| is_read(self.op(index)));
        reads.sort_by_key(|&read| (self.list(read).len(), self.op(read).earliest()));

        let mut order = Vec::with_capacity(reads.len() + unshown.len());
        let mut shown = FxHashSet::default();
        let mut previous = None;
        for &read in &reads {
            let known = previous.map_or(&[][..], |previous| self.list(previous));
            let news = self
                .list(read)
                .strip_prefix(known)
                .ok_or_else(|| previous.into_iter().chain([read]).collect::<Vec<_>>())?;
            for value in news {
                let append = self.appends.get(value).filter(|&&append| shown.insert(append));
                order.push(*append.ok_or_else(|| vec![read])?);
            }
            order.push(read);
            previous = Some(read);
        }
        unshown.retain(|append| !shown.contains(append));
        unshown.sort_by_key(|&append| self.op(append).earliest());
        order.extend(unshown);
        self.check_time_order(&order)?;
        Ok(order)
    }

    fn check_time_order(&self, order: &[u32]) -> Result<(), Vec<u32>> {
        // Going backwards finds the conflict that is nearest the front, which has the shortest lists.
        let (mut ceiling, mut ceiling_place) = (Moment::NEVER, 0);
        let mut conflict = None;
        for (place, op) in order.iter().map(|&index| self.op(index)).enumerate().rev() {
            if ceiling < op.earliest() {
                conflict = Some((place, ceiling_place));
            }
            if op.latest() <= ceiling {
                (ceiling, ceiling_place) = (op.latest(), place);
            }
        }
        let Some((first, second)) = conflict else { return Ok(()) };
        // The next read is the shortest that puts the first before the second.
        let read = order[first..].iter().find(|&&index| is_read(self.op(index)));
        Err([order[first], order[second]].into_iter().chain(read.copied()).collect())
    }

    fn op(&self, index: u32) -> &Op {
        &self.ops[index as usize]
    }

    fn list(&self, read: u32) -> &[Value] {
        seen(self.op(read))
    }
}

fn is_read(op: &Op) -> bool {
    matches!(op.reply(), Some(Reply::List(_)))
}

/// Unless `is_whole`, the key may have gone on beyond the end of `history`.
pub(crate) fn diagnose(witness: &[Op], history: &[Op], is_whole: bool) -> Diagnosis {
    let reads: Vec<&Op> = witness.iter().filter(|op| is_read(op)).collect();
    Diagnosis::of_unwritten(witness, history)
        .or_else(|| reads.iter().find_map(|read| repeated(read)))
        .or_else(|| reads.iter().find_map(|read| missing(read, witness, history, is_whole)))
        .unwrap_or_else(|| reordered(&reads, witness, is_whole))
}

/// Diagnoses a read that lacks a value which was there before the read began.
fn missing(read: &Op, witness: &[Op], history: &[Op], is_whole: bool) -> Option<Diagnosis> {
    let list: FxHashSet<&Value> = seen(read).iter().collect();
    let (proof, value) = witness.iter().filter(|op| op.precedes(read)).find_map(|op| {
        Some((op, written(op).into_iter().chain(seen(op)).find(|value| !list.contains(value))?))
    })?;
    let what = if is_read(proof) { "had already seen it" } else { "was acknowledged before that read began" };
    let explanation = format!(
        "{} returned a list without {value}, although {} {what}.",
        Named(read).capitalised(),
        Named(proof)
    );
    // A read that overlaps this one may have seen the value before it vanished, which a read that follows both would show.
    let showing = || history.iter().filter(|op| op.id != proof.id && seen(op).contains(value));
    let is_missed_after = |shown: Moment| history.iter().any(|op| is_read(op) && shown < op.earliest());
    let came_back = showing().any(|op| read.precedes(op))
        || showing()
            .map(Op::latest)
            .max()
            .is_some_and(|shown| shown >= read.earliest() && !is_missed_after(shown));
    let is_acknowledged = witness.iter().any(|op| op.is_ok() && written(op) == Some(value));
    Some(match (came_back || !is_acknowledged, is_whole) {
        (true, _) => Diagnosis::new(Anomaly::StaleRead, explanation),
        (false, true) => Diagnosis::new(Anomaly::LostWrite, explanation + " No later read has it either."),
        (false, false) => Diagnosis::new(Anomaly::StaleRead, explanation + LOSS_UNDECIDED),
    })
}

fn repeated(read: &Op) -> Option<Diagnosis> {
    let mut values = FxHashSet::default();
    let value = seen(read).iter().find(|&value| !values.insert(value))?;
    let explanation = format!(
        "{} returned a list that holds {value} twice, although it was appended once.",
        Named(read).capitalised()
    );
    Some(Diagnosis::new(Anomaly::Duplicate, explanation))
}

fn reordered(reads: &[&Op], witness: &[Op], is_whole: bool) -> Diagnosis {
    let read = reads[0];
    let subject = Named(read).capitalised();
    if let [_, other] = reads
        && let Some((place, (one, another))) =
            (1..).zip(seen(read).iter().zip(seen(other))).find(|(_, (a, b))| a != b)
    {
        let explanation = format!(
            "{subject} saw {one} at position {place} of the list, and {} saw {another} there.",
            Named(other)
        );
        return Diagnosis::new(Anomaly::Reordered, explanation);
    }
    let places: FxHashMap<&Value, usize> = seen(read).iter().zip(0..).collect();
    let place =
        |append: &&Op| written(append).and_then(|value| places.get(value)).map_or(usize::MAX, |&place| place);
    let mut appends: Vec<&Op> = witness.iter().filter(|op| !is_read(op)).collect();
    appends.sort_by_key(place);
    let mut latest_starter = appends[0];
    let overtaken = appends.into_iter().find(|&append| {
        latest_starter = std::cmp::max_by_key(latest_starter, append, |op| op.earliest());
        append.precedes(latest_starter)
    });
    let later = Named(latest_starter);
    match overtaken {
        Some(earlier) if place(&earlier) == usize::MAX => Diagnosis::new(
            if is_whole { Anomaly::LostWrite } else { Anomaly::Reordered },
            format!(
                "{subject} shows {later} but not {}, which was acknowledged before that began.{}",
                Named(earlier),
                if is_whole { "" } else { LOSS_UNDECIDED }
            ),
        ),
        Some(earlier) => Diagnosis::new(
            Anomaly::Reordered,
            format!(
                "{subject} shows {later} ahead of {}, which was acknowledged before that began.",
                Named(earlier)
            ),
        ),
        None => Diagnosis::new(
            Anomaly::Reordered,
            format!("{subject} returned a list that no order of the appends can make."),
        ),
    }
}
