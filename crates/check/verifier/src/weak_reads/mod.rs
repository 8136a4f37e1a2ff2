//! The `weak-reads` model. The rules are numbered as in `docs/models/weak-reads.md`.
//!
//! A certificate is a sequence of writes, which is checked against the rules. A witness leaves only one sequence
//! worth trying, so it is confirmed by the failure of that one.

use fixedbitset::FixedBitSet;
use history::weak_reads::{Call, Data, Level, Reply, Settings};
use history::{Moment, Op, Outcome, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rejection;
use crate::typed::{BrokenRule, Rules, Typed, require};

type WeakOp<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[WeakOp], certificate: &[u32]) -> Result<(), Rejection> {
        writes_by_value(self, ops)?;
        let (mut sequence, mut listed) = (Vec::new(), FixedBitSet::with_capacity(ops.len()));
        for &index in certificate {
            let op = ops.get(index as usize).ok_or(Rejection::OutOfRange(index))?;
            if listed.put(index as usize) {
                return Err(Rejection::Repeated(op.id));
            }
            sequence.push(op);
        }
        Ok(check(self, ops, &sequence)?)
    }

    fn confirm_witness(&self, ops: &[WeakOp], witness: &[WeakOp]) -> Result<(), Rejection> {
        // A write that the witness leaves out may have taken effect at any time after its start, or never.
        let shown: FxHashSet<_> = witness.iter().map(|op| op.id).collect();
        let left_out = || ops.iter().filter(|op| written(op).is_some() && !shown.contains(&op.id));
        let unknown: Vec<Op> =
            left_out().map(|op| Op { outcome: Outcome::Unknown, ..op.op.clone() }).collect();
        let unknown = left_out().zip(&unknown).map(|(typed, op)| Typed { op, call: typed.call, reply: None });
        let relaxed: Vec<_> = witness.iter().map(|op| Typed { ..*op }).chain(unknown).collect();

        writes_by_value(self, ops)?;
        let writes = writes_by_value(self, &relaxed)?;
        let sequence = match self.data {
            Data::Register => chain(&relaxed, &writes),
            Data::List => longest_list_first(&relaxed, &writes),
        };
        check(self, &relaxed, &sequence).map_or(Ok(()), |()| Err(Rejection::Legal))
    }
}

type Writes<'a> = FxHashMap<&'a Value, &'a WeakOp<'a>>;

/// Fails unless each call suits the key's data, and no value is offered twice.
fn writes_by_value<'a>(settings: &Settings, ops: &'a [WeakOp]) -> Result<Writes<'a>, Rejection> {
    let mut offers = Writes::default();
    for op in ops {
        if matches!(op.call, Call::Read { .. } | Call::Cas { .. }) != (settings.data == Data::Register) {
            return Err(Rejection::Malformed(op.id));
        }
        if let Call::Cas { value, .. } | Call::Append { value, .. } = op.call
            && offers.insert(value, op).is_some()
        {
            return Err(Rejection::NotUnique(value.clone()));
        }
    }
    offers.retain(|_, op| written(op).is_some());
    Ok(offers)
}

fn written<'a>(op: &WeakOp<'a>) -> Option<&'a Value> {
    let (Call::Cas { value, .. } | Call::Append { value, .. }) = op.call else { return None };
    (!op.has_failed() && !matches!(op.reply, Some(Reply::Refused | Reply::Found(_)))).then_some(value)
}

fn seen<'a>(op: &WeakOp<'a>) -> Option<&'a [Value]> {
    match op.reply? {
        Reply::Value(value) | Reply::Found(value) => Some(value.as_slice()),
        Reply::List(values) => Some(values),
        Reply::Written | Reply::Refused => None,
    }
}

fn expected<'a>(op: &WeakOp<'a>) -> Option<&'a Value> {
    if let Call::Cas { expect, .. } = op.call { expect.as_ref() } else { None }
}

/// Whether `ops` are legal with this sequence, in which no operation is repeated.
fn check(settings: &Settings, ops: &[WeakOp], sequence: &[&WeakOp]) -> Result<(), BrokenRule> {
    // `begun[n]` is the latest start among the first n writes.
    let (mut values, mut begun) = (Vec::new(), vec![Moment::BEGINNING]);
    for op in sequence {
        require(op.latest() >= begun[values.len()], 2, op)?;
        require(settings.data == Data::List || expected(op) == values.last().copied(), 3, op)?;
        begun.push(begun[values.len()].max(op.earliest()));
        values.push(written(op).ok_or(BrokenRule(1, op.id))?);
    }
    let versions: FxHashMap<&Value, usize> = values.iter().copied().zip(1..).collect();

    let mut by_seq: Vec<&WeakOp> = ops.iter().filter(|op| op.is_ok()).collect();
    by_seq.sort_by_key(|op| op.id);
    let mut sessions = FxHashMap::default();
    for op in by_seq {
        let newest: &mut usize = sessions.entry((op.id.worker, op.call.session())).or_default();
        if let Some(value) = written(op) {
            *newest = *versions.get(value).ok_or(BrokenRule(1, op.id))?.max(newest);
        } else if let Some(seen) = seen(op) {
            let version = seen.last().map_or(Some(&0), |value| versions.get(value));
            let version = *version.ok_or(BrokenRule(4, op.id))?;
            require(
                settings.data == Data::Register || seen.iter().eq(values[..version].iter().copied()),
                4,
                op,
            )?;
            require(op.latest() >= begun[version], 4, op)?;
            require(settings.level == Level::Stale || version >= *newest, 5, op)?;
            match op.reply {
                Some(Reply::Found(found)) => require(found.as_ref() != expected(op), 6, op)?,
                _ => *newest = version.max(*newest),
            }
        } else {
            // Values are unique, so if the oldest version that a read could show is the expected one, the next is not.
            let oldest = if settings.level == Level::Stale { 0 } else { *newest };
            let compared = oldest + usize::from(values[..oldest].last().copied() == expected(op));
            require(begun.get(compared).is_some_and(|begun| op.latest() >= *begun), 6, op)?;
        }
    }
    Ok(())
}

/// A register's sequence must hold each write that is acknowledged or read, and those that they expect, in the order
/// of their conditions. Any other write could only come last, where it can only explain a refusal, and the
/// one that began first does that best.
fn chain<'a>(ops: &'a [WeakOp], writes: &Writes<'a>) -> Vec<&'a WeakOp<'a>> {
    let shown_value = |op: &WeakOp<'a>| written(op).or(seen(op).and_then(<[_]>::first));
    let mut needed: Vec<&Value> = ops.iter().filter(|op| op.is_ok()).filter_map(shown_value).collect();
    let (mut successors, mut visited) = (FxHashMap::default(), FxHashSet::default());
    while let Some(value) = needed.pop() {
        if let Some(write) = writes.get(value).filter(|_| visited.insert(value)) {
            // If two expect one value, no sequence holds both, so either will do.
            successors.insert(expected(write), *write);
            needed.extend(expected(write));
        }
    }
    let mut chain: Vec<_> =
        std::iter::successors(successors.remove(&None), |write| successors.remove(&written(write))).collect();
    let last = chain.last().and_then(|write| written(write));
    let unseen = writes.values().filter(|write| !write.is_ok() && expected(write) == last);
    chain.extend(unseen.min_by_key(|write| write.earliest()));
    chain
}

/// A list's sequence must begin with its longest read. The other acknowledged appends follow, and the order of their
/// starts is as good as any.
fn longest_list_first<'a>(ops: &'a [WeakOp], writes: &Writes<'a>) -> Vec<&'a WeakOp<'a>> {
    let longest = ops.iter().filter_map(seen).max_by_key(|list| list.len()).unwrap_or_default();
    let mut unplaced = writes.clone();
    let mut sequence: Vec<_> = longest.iter().filter_map(|value| unplaced.remove(value)).collect();
    let read = sequence.len();
    sequence.extend(unplaced.into_values().filter(|op| op.is_ok()));
    sequence[read..].sort_by_key(|op| op.earliest());
    sequence
}

#[cfg(test)]
mod tests;
