//! The one order that a key's writes can have, and whether its reads and its clients' clocks agree with that.

use history::weak_reads::{Call, Data, Level, Settings};
use history::{Anomaly, Op, Value};
use rustc_hash::FxHashMap;

use super::{Effect, Step};
use crate::diagnosis::Held;

/// A rule that is broken.
pub(super) struct Violation {
    pub kind: Anomaly,
    pub explanation: String,
    /// The operations that the explanation names, as indexes into the history.
    pub named: Vec<u32>,
}

impl Violation {
    fn new(kind: Anomaly, explanation: String, named: &[&Step]) -> Violation {
        Violation { kind, explanation, named: named.iter().map(|step| step.index).collect() }
    }
}

/// The writes that took effect, as indexes into `ops`.
pub(super) fn order(settings: Settings, ops: &[Op], steps: &[Step]) -> Result<Vec<u32>, Violation> {
    let writes = steps.iter().filter_map(|step| Some((step.written()?, step))).collect();
    let mut versions = Versions { ops, steps, writes, sequence: Vec::new(), numbers: FxHashMap::default() };
    let revealed = match settings.data {
        Data::Register => versions.follow_swaps()?,
        Data::List => versions.follow_lists()?,
    };
    versions.check_time(revealed)?;
    versions.check_found()?;
    versions.add_unseen_swap();
    match settings.level {
        Level::Session => versions.check_sessions()?,
        Level::Stale => versions.check_stale_refusals()?,
    }
    Ok(versions.sequence.iter().map(|step| step.index).collect())
}

struct Versions<'s, 'a> {
    ops: &'a [Op],
    steps: &'s [Step<'a>],
    /// All that may have taken effect, by value.
    writes: FxHashMap<&'a Value, &'s Step<'a>>,
    sequence: Vec<&'s Step<'a>>,
    /// The place of each value in the `sequence`, from 1.
    numbers: FxHashMap<&'a Value, usize>,
}

impl<'s, 'a> Versions<'s, 'a> {
    /// Orders the swaps that were acknowledged or read, and those that they depend on. Returns how many there are.
    fn follow_swaps(&mut self) -> Result<usize, Violation> {
        let mut successors: FxHashMap<Option<&Value>, &Step> = FxHashMap::default();
        for step in self.steps.iter().filter(|step| step.is_ok) {
            let (mut needed, mut by) = (step.written().or_else(|| step.read()?.first()), step);
            while let Some(value) = needed {
                by = self.write_of(value, by)?;
                let Effect::Write { expect, .. } = by.effect else { break };
                needed = match successors.insert(expect, by) {
                    None => expect,
                    Some(rival) if rival.index == by.index => None,
                    Some(rival) => {
                        let explanation =
                            format!("Both {rival} and {by} took effect, so one undid the other.");
                        return Err(Violation::new(Anomaly::LostUpdate, explanation, &[rival, by]));
                    }
                };
            }
        }
        while let Some(next) = successors.remove(&self.sequence.last().and_then(|last| last.written())) {
            self.push(next);
        }
        match successors.into_values().min_by_key(|step| step.index) {
            None => Ok(self.sequence.len()),
            Some(step) => {
                let explanation =
                    format!("The swaps that lead up to {step} expect each other's values in a cycle.");
                Err(Violation::new(Anomaly::FutureRead, explanation, &[step]))
            }
        }
    }

    /// Orders the appends in the longest list, and returns how many those are. Other acknowledged ones follow by start.
    fn follow_lists(&mut self) -> Result<usize, Violation> {
        let reads = || self.steps.iter().filter_map(|step| Some((step, step.read()?)));
        if let Some((reader, longest)) = reads().max_by_key(|(_, list)| list.len()) {
            if let Some((other, _)) = reads().find(|(_, list)| !longest.starts_with(list)) {
                let explanation = format!("Of {other} and {reader}, neither list begins with the other.");
                return Err(Violation::new(Anomaly::Reordered, explanation, &[other, reader]));
            }
            for value in longest {
                if self.numbers.contains_key(value) {
                    return Err(Violation::new(
                        Anomaly::Duplicate,
                        format!("{value} is twice in {reader}."),
                        &[reader],
                    ));
                }
                self.push(self.write_of(value, reader)?);
            }
        }
        let is_unread = |step: &&Step| step.written().is_some_and(|value| !self.numbers.contains_key(value));
        let mut unread: Vec<&Step> = self.steps.iter().filter(|step| step.is_ok).filter(is_unread).collect();
        unread.sort_by_key(|step| step.op.earliest());
        let revealed = self.sequence.len();
        unread.into_iter().for_each(|step| self.push(step));
        Ok(revealed)
    }

    /// Rules 2 and 4. Operations have shown the order of the first `revealed` writes.
    fn check_time(&self, revealed: usize) -> Result<(), Violation> {
        // For each version, the write up to it that began last.
        let mut last_begun: Vec<&Step> = Vec::with_capacity(self.sequence.len());
        for (place, &write) in self.sequence.iter().enumerate() {
            let last = last_begun.last().copied().filter(|last| last.op.earliest() > write.op.earliest());
            match last.filter(|last| write.precedes(last)) {
                Some(last) if place < revealed => {
                    let explanation =
                        format!("The store put {last} before {write}, which had ended before it began.");
                    return Err(Violation::new(Anomaly::Reordered, explanation, &[last, write]));
                }
                Some(last) => {
                    let explanation = format!(
                        "The list lacks {write}, and holds {last}, which began after that had ended."
                    );
                    return Err(Violation::new(Anomaly::LostWrite, explanation, &[write, last]));
                }
                None => last_begun.push(last.unwrap_or(write)),
            }
        }
        for read in self.steps.iter().filter(|step| step.read().is_some()) {
            if let Some(write) = last_begun[..self.version(read)].last().filter(|write| read.precedes(write))
            {
                let explanation =
                    format!("The effect of {write} shows in {read}, which ended before it began.");
                return Err(Violation::new(Anomaly::FutureRead, explanation, &[write, read]));
            }
        }
        Ok(())
    }

    /// Rule 6, for a refusal that says what it found.
    fn check_found(&self) -> Result<(), Violation> {
        let is_false =
            |step: &&Step| matches!(step.effect, Effect::Found { expect, found } if expect == found.first());
        self.steps.iter().find(is_false).map_or(Ok(()), |refusal| {
            let explanation = format!("The key held what was expected, according to {refusal}.");
            Err(Violation::new(Anomaly::FalseRefusal, explanation, &[refusal]))
        })
    }

    /// An unknown swap from the last value may explain a refusal, and the one that began first explains the most.
    fn add_unseen_swap(&mut self) {
        let last = self.sequence.last().and_then(|last| last.written());
        if self.steps.iter().any(|step| matches!(step.effect, Effect::Refusal(expect) if expect == last)) {
            let follows =
                |step: &&Step| matches!(step.effect, Effect::Write { expect, .. } if expect == last);
            let first = self.steps.iter().filter(follows).min_by_key(|step| step.op.earliest());
            first.into_iter().for_each(|step| self.push(step));
        }
    }

    /// Rule 6. `newest` is the step that showed the session its newest state.
    fn check_refusal(&self, refusal: &Step, expect: Option<&Value>, newest: &Step) -> Result<(), Violation> {
        let known = self.session_floor(newest);
        let held = self.sequence[..known].last().and_then(|write| write.written());
        let writes = self.sequence.get(..known + usize::from(held == expect));
        if writes.is_some_and(|writes| writes.iter().all(|write| !refusal.precedes(write))) {
            return Ok(());
        }
        let explanation = format!(
            "At {refusal}, the key held {} as far as that session had seen, and no other write had begun.",
            Held(held)
        );
        Err(Violation::new(Anomaly::FalseRefusal, explanation, &[refusal, newest]))
    }

    /// Rule 6 where a read may show the empty key, so that only a refused swap from that needs a write.
    fn check_stale_refusals(&self) -> Result<(), Violation> {
        let is_false = |step: &&Step| {
            matches!(step.effect, Effect::Refusal(None))
                && self.sequence.first().is_none_or(|write| step.precedes(write))
        };
        self.steps.iter().find(is_false).map_or(Ok(()), |refusal| {
            let explanation = format!("At {refusal}, no write of the key had begun.");
            Err(Violation::new(Anomaly::FalseRefusal, explanation, &[refusal]))
        })
    }

    /// Rules 5 and 6.
    fn check_sessions(&self) -> Result<(), Violation> {
        let mut steps: Vec<&Step> = self.steps.iter().filter(|step| step.is_ok).collect();
        steps.sort_by_key(|step| step.place_in_session());
        for session in steps.chunk_by(|one, next| one.place_in_session().0 == next.place_in_session().0) {
            let mut newest = session[0];
            for &step in session {
                if let Effect::Refusal(expect) = step.effect {
                    self.check_refusal(step, expect, newest)?;
                } else if self.version(step) >= self.session_floor(newest) {
                    if !matches!(step.effect, Effect::Found { .. }) {
                        newest = step;
                    }
                } else if step.read().is_some() {
                    let promise =
                        if newest.read().is_some() { "monotonic reads" } else { "read-your-writes" };
                    let explanation = format!(
                        "In one session, {step} came after {newest} and shows an older state, against {promise}."
                    );
                    return Err(Violation::new(Anomaly::SessionRegression, explanation, &[step, newest]));
                }
            }
        }
        Ok(())
    }

    fn push(&mut self, write: &'s Step<'a>) {
        self.sequence.push(write);
        self.numbers.extend(write.written().map(|value| (value, self.sequence.len())));
    }

    /// The version of an acknowledged step, once the sequence is complete.
    fn version(&self, step: &Step) -> usize {
        step.written().or_else(|| step.read()?.last()).map_or(0, |value| self.numbers[value])
    }

    /// The oldest version that a read may show after this step of its session. A refusal may have been decided
    /// at another replica than the session's.
    fn session_floor(&self, step: &Step) -> usize {
        if let Effect::Found { .. } = step.effect { 0 } else { self.version(step) }
    }

    /// The write of a `value` that the `observer` shows the key to have held.
    fn write_of(&self, value: &Value, observer: &Step) -> Result<&'s Step<'a>, Violation> {
        self.writes.get(value).copied().ok_or_else(|| {
            let offers = |op: &&Op| {
                matches!(op.call_of::<Settings>(), Some(Call::Cas { value: offered, .. } | Call::Append { value: offered, .. }) if offered == value)
            };
            let (kind, why) = match self.ops.iter().find(offers) {
                Some(op) => (Anomaly::AbortedRead, format!("the store had said that its write ({}) took no effect", op.id)),
                None => (Anomaly::CorruptValue, "no client ever sent it to this key".to_owned()),
            };
            Violation::new(kind, format!("The key held {value} according to {observer}, although {why}."), &[observer])
        })
    }
}
