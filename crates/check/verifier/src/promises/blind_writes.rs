//! The `eventual` and `ttl` models. The rules are numbered as on their pages in `docs/models`.
//!
//! Neither has an order to replay, so the rules themselves are applied: to all operations for a pass, and to the members
//! of a witness for a violation.

use std::collections::BTreeMap;
use std::time::Duration;

use history::eventual::{self, Call, Reply};
use history::{Moment, Value, ttl};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{bound_by, confirmed_if};
use crate::Rejection;
use crate::typed::{BrokenRule, Rules, Typed, require};

type Op<'a> = Typed<'a, Call, Reply>;
type TtlOp<'a> = Typed<'a, ttl::Call, ttl::Reply>;
type Writes<'a> = FxHashMap<&'a Value, (&'a history::Op, Moment)>;

impl Rules<Call, Reply> for eventual::Settings {
    fn confirm_certificate(&self, ops: &[Op], _: &[u32]) -> Result<(), Rejection> {
        require_unique(ops)?;
        Ok(converges(self, ops)?)
    }

    fn confirm_witness(&self, ops: &[Op], witness: &[Op]) -> Result<(), Rejection> {
        require_unique(ops)?;
        confirmed_if(converges(&self.for_witnesses(), &bound_by(ops, witness)).is_err())
    }
}

impl Rules<ttl::Call, ttl::Reply> for ttl::Settings {
    fn confirm_certificate(&self, ops: &[TtlOp], _: &[u32]) -> Result<(), Rejection> {
        let ops = unwrapped(ops);
        require_unique(&ops)?;
        Ok(expires(self, &ops)?)
    }

    fn confirm_witness(&self, ops: &[TtlOp], witness: &[TtlOp]) -> Result<(), Rejection> {
        require_unique(&unwrapped(ops))?;
        confirmed_if(expires(self, &unwrapped(&bound_by(ops, witness))).is_err())
    }
}

fn unwrapped<'a>(ops: &[TtlOp<'a>]) -> Vec<Op<'a>> {
    ops.iter()
        .map(|op| Typed { op: op.op, call: &op.call.0, reply: op.reply.map(|reply| &reply.0) })
        .collect()
}

fn require_unique(ops: &[Op]) -> Result<(), Rejection> {
    let mut values = FxHashSet::default();
    match ops.iter().filter_map(written).find(|value| !values.insert(*value)) {
        Some(value) => Err(Rejection::NotUnique(value.clone())),
        None => Ok(()),
    }
}

fn converges(settings: &eventual::Settings, ops: &[Op]) -> Result<(), BrokenRule> {
    let writes = writes(ops)?;
    let applied = ended_by_reads(writes.clone(), ops);
    let mut last_start = (usize::MAX, Greatest(Vec::new()));
    let mut by_end = Vec::from_iter(reads(ops));
    if !settings.restores.is_empty() {
        by_end.sort_by_key(|(read, _)| read.latest());
    }
    let last_begun = Greatest::of(writes.values().map(|(write, _)| (write.earliest(), write.earliest())));
    let (mut settled, mut last_seen) = (FxHashMap::default(), FxHashMap::default());
    for &(read, value) in by_end.iter().filter(|_| !settings.restores.is_empty()) {
        let last = last_seen.entry(value).or_insert(Moment::BEGINNING);
        *last = read.earliest().max(*last);
    }
    for (read, value) in by_end {
        let restores = settings.restores.as_slice().iter().take_while(|it| it.from.exact() <= read.latest());
        if last_start.0 != restores.clone().count() {
            let lag = settings.max_staleness.unwrap_or(settings.converges_within);
            let kept = writes.iter().filter(|&(&value, &(write, end))| {
                restores.clone().enumerate().all(|(index, it)| {
                    let (until, mut later) =
                        (it.until.exact(), settings.restores.as_slice()[index + 1..].iter());
                    end < earlier(it.backup.exact(), lag)
                        || write.earliest() > until
                        || last_seen.get(&Some(value)) > Some(&until)
                            && later.all(|it| it.backup.exact() > until)
                })
            });
            let spans = kept.map(|(_, (write, end))| (*end, write.earliest()));
            last_start = (restores.clone().count(), Greatest::of(spans));
        }
        let last_start = &last_start.1;
        let is_settled = *read.call == Call::SettledRead;
        if let Some(staleness) = if is_settled { Some(Duration::ZERO) } else { settings.max_staleness } {
            let due = last_start.before(earlier(read.earliest(), staleness));
            let kept = settings.max_loss.map_or(due, |loss| last_start.before(earlier(due?, loss)));
            require(kept <= value.map(|value| applied[value].1), 2, read)?;
        }
        if is_settled {
            let spread = value.filter(|value| !writes[value].0.is_ok()).map(|value| applied[value].1);
            let quiet_since = Some(earlier(read.earliest(), settings.converges_within));
            let others: &mut FxHashMap<_, _> =
                settled.entry(last_begun.before(Moment(read.latest().0 + 1))).or_default();
            let agrees = |(&theirs, &(their_spread, their_quiet))| {
                theirs == value || quiet_since <= their_spread || their_quiet <= spread
            };
            require(others.iter().all(agrees), 3, read)?;
            let (_, latest) = others.entry(value).or_insert((spread, None));
            *latest = quiet_since.max(*latest);
        }
    }
    Ok(())
}

fn expires(settings: &ttl::Settings, ops: &[Op]) -> Result<(), BrokenRule> {
    let writes = ended_by_reads(writes(ops)?, ops);
    let spans = || writes.values().map(|(write, end)| (*end, write.earliest()));
    let absences =
        reads(ops).filter(|(_, value)| value.is_none()).map(|(read, _)| (read.latest(), read.earliest()));
    let (last_write, last_change) = (Greatest::of(spans()), Greatest::of(spans().chain(absences)));
    let (mut last_read, mut expiries) = (FxHashMap::default(), BTreeMap::new());
    for (read, value) in reads(ops) {
        let Some(value) = value else {
            // Of the reads that follow the same write, the first to end has the fewest explanations.
            if let Some(since) = last_write.before(read.earliest()) {
                let first = expiries.entry(since).or_insert(read);
                *first = std::cmp::min_by_key(*first, read, |it| it.latest());
            }
            continue;
        };
        let (write, written) = writes[value];
        let last = last_read.entry(value).or_insert(Moment::BEGINNING);
        *last = read.earliest().max(*last);
        require(last_change.before(read.earliest()) <= Some(written), 2, read)?;
        require(settings.faults_extend || earlier(read.earliest(), settings.max_ttl()) <= written, 4, read)?;
        let may_be_new = !write.is_ok() && earlier(read.earliest(), settings.max_ttl()) <= written;
        require(*read.call != Call::SettledRead || may_be_new, 5, read)?;
    }
    let lives = writes.iter().map(|(value, (write, end))| {
        let expiry = Moment(write.earliest().0 + settings.min_ttl().as_nanos() as i128);
        (last_read.get(value).map_or(expiry, |&read| expiry.max(read)), write.latest().min(*end))
    });
    require_a_write_for_each(&expiries, lives.collect())
}

/// Rule 3 of `ttl`. `expiries` has reads of `null`, each by the start of the last write before it. `lives` has for each
/// write when its value may first be gone, and by when it took effect.
fn require_a_write_for_each(
    expiries: &BTreeMap<Moment, &Op>,
    mut lives: Vec<(Moment, Moment)>,
) -> Result<(), BrokenRule> {
    lives.sort_unstable();
    // No two reads of a series can share one of these.
    let prompt = Greatest::of(lives.iter().copied().filter(|(gone, applied)| applied < gone));
    // The reads so far, each with the most by which the reads of a series that it ends outnumber their writes.
    let mut deficits: Vec<(&Op, isize)> = Vec::new();
    for (&since, &read) in expiries {
        if prompt.before(Moment(read.latest().0 + 1)) >= Some(since) {
            continue;
        }
        let own = Vec::from_iter(
            lives.iter().filter(|&&(gone, applied)| gone <= read.latest() && applied >= since),
        );
        let carried =
            deficits.iter().filter(|(earlier, _)| earlier.latest() < since).map(|(earlier, deficit)| {
                deficit + own.partition_point(|(gone, _)| *gone <= earlier.latest()) as isize
            });
        let deficit = carried.fold(0, isize::max) + 1 - own.len() as isize;
        require(deficit <= 0, 3, read)?;
        deficits.push((read, deficit));
    }
    Ok(())
}

/// A write has taken effect by the end of any read of its value.
fn ended_by_reads<'a>(mut writes: Writes<'a>, ops: &[Op<'a>]) -> Writes<'a> {
    for (read, value) in reads(ops) {
        if let Some((_, end)) = value.and_then(|value| writes.get_mut(value)) {
            *end = read.latest().min(*end);
        }
    }
    writes
}

/// By its value, each write that did not fail, and by when it must have taken effect. Applies rule 1.
fn writes<'a>(ops: &[Op<'a>]) -> Result<Writes<'a>, BrokenRule> {
    let entry = |op: &Op<'a>| Some((written(op)?, (op.op, op.reply.map_or(Moment::NEVER, |_| op.latest()))));
    let writes: FxHashMap<_, _> = ops.iter().filter(|op| !op.has_failed()).filter_map(entry).collect();
    for (read, value) in reads(ops) {
        let is_sent = |value| writes.get(value).is_some_and(|(write, _)| !read.precedes(write));
        require(value.is_none_or(is_sent), 1, read)?;
    }
    Ok(writes)
}

fn written<'a>(op: &Op<'a>) -> Option<&'a Value> {
    if let Call::Write { value } = op.call { Some(value) } else { None }
}

fn reads<'o, 'a>(ops: &'o [Op<'a>]) -> impl Iterator<Item = (&'o Op<'a>, Option<&'a Value>)> {
    ops.iter()
        .filter_map(|op| if let Reply::Value(value) = op.reply? { Some((op, value.as_ref())) } else { None })
}

fn earlier(moment: Moment, by: Duration) -> Moment {
    Moment(moment.0 - by.as_nanos() as i128)
}

/// Pairs of moments, sorted by the first, with a running maximum of the second.
struct Greatest(Vec<(Moment, Moment)>);

impl Greatest {
    fn of(pairs: impl Iterator<Item = (Moment, Moment)>) -> Greatest {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable();
        (1..pairs.len()).for_each(|index| pairs[index].1 = pairs[index].1.max(pairs[index - 1].1));
        Greatest(pairs)
    }

    /// The greatest second moment among the pairs whose first is before `moment`.
    fn before(&self, moment: Moment) -> Option<Moment> {
        self.0[..self.0.partition_point(|&(first, _)| first < moment)].last().map(|&(_, greatest)| greatest)
    }
}
