//! The rules of Jepsen's sets, counters and banks, whose reads may be stale.
//!
//! The reader of such a file applies these rules itself, and passes on only the reads that decide them. A certificate
//! therefore says nothing of the other reads, so a pass is confirmed by applying the rules again here, to every read.
//! `docs/reference/histories.md` states them. Times are positions in the file, so there is no skew.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use history::{GroupModel, Op, OpId, Operations, Outcome, Value, bank, counter, set};

/// An operation, and whether its file marks it as a final read.
pub type Marked = (Op, bool);

/// A read of one key that breaks its workload's rule. `None` too for a model that has no such rule.
pub fn illegal_stale_read(model: GroupModel, ops: &[Marked]) -> Option<OpId> {
    let has_final_reads = ops.iter().any(|(op, is_final)| *is_final && is_read(op));
    let read = match model {
        GroupModel::Set(_) => of_set(ops),
        GroupModel::Counter(_) => of_counter(ops, has_final_reads),
        GroupModel::Bank(settings) => of_bank(ops, settings.overdrafts, has_final_reads),
        _ => None,
    };
    read.map(|read| read.id)
}

fn is_read(op: &Op) -> bool {
    op.call_of::<set::Settings>().is_some_and(set::Settings::observes)
        || op.call_of::<counter::Settings>().is_some_and(counter::Settings::observes)
        || op.call_of::<bank::Settings>().is_some_and(bank::Settings::observes)
}

/// An operation that was not acknowledged never ends.
fn end(op: &Op) -> i64 {
    if let Outcome::Ok { end, .. } = op.outcome { end.0 } else { i64::MAX }
}

fn possible(ops: &[Marked]) -> impl Iterator<Item = &Op> {
    ops.iter().map(|(op, _)| op).filter(|op| op.outcome != Outcome::Failed)
}

fn of_set(ops: &[Marked]) -> Option<&Op> {
    fn values(op: &Op) -> &[Value] {
        if let Some(set::Reply::Values(values)) = op.reply_of::<set::Settings>() { values } else { &[] }
    }
    fn lower<'a>(times: &mut BTreeMap<&'a Value, i64>, value: &'a Value, time: i64) {
        times.entry(value).and_modify(|earliest| *earliest = time.min(*earliest)).or_insert(time);
    }
    // From when each value can be in the set, and from when it must be.
    let (mut attempted, mut known) = (BTreeMap::new(), BTreeMap::new());
    for op in possible(ops) {
        if let Some(set::Call::Add { value }) = op.call_of::<set::Settings>() {
            lower(&mut attempted, value, op.start.0);
            lower(&mut known, value, end(op));
        }
        values(op).iter().for_each(|value| lower(&mut known, value, end(op)));
    }
    let mut reads = ops.iter().filter(|(op, _)| op.is_ok() && is_read(op));
    let last_start = reads.clone().map(|(read, _)| read.start.0).max()?;
    let is_legal = |(read, is_final): &Marked| {
        let seen = BTreeSet::from_iter(values(read));
        let may_be_stale = !is_final && read.start.0 < last_start;
        seen.len() == values(read).len()
            && seen.iter().all(|value| attempted.get(value).is_some_and(|&start| start < end(read)))
            && (may_be_stale
                || known.iter().all(|(value, &since)| read.start.0 < since || seen.contains(value)))
    };
    reads.find(|read| !is_legal(read)).map(|(read, _)| read)
}

fn of_counter(ops: &[Marked], has_final_reads: bool) -> Option<&Op> {
    let changes = Changes::of(possible(ops).filter_map(|op| match op.call_of::<counter::Settings>()? {
        counter::Call::Add { amount } => Some((op, i128::from(*amount))),
        counter::Call::Read => None,
    }));
    let mut counted =
        ops.iter().filter(|(op, is_final)| is_read(op) && *is_final == has_final_reads).map(|it| &it.0);
    counted.find(|read| {
        matches!(read.reply_of::<counter::Settings>(), Some(&counter::Reply::Count(count))
            if !changes.sums(read.start.0, end(read)).contains(&count.into()))
    })
}

fn of_bank(ops: &[Marked], overdrafts: bool, has_final_reads: bool) -> Option<&Op> {
    let mut reads = ops.iter().filter_map(|(op, is_final)| match op.reply_of::<bank::Settings>()? {
        bank::Reply::Balances(balances) => Some((op, *is_final, balances)),
        bank::Reply::Done => None,
    });
    let (first, _, first_balances) = reads.clone().min_by_key(|(read, ..)| end(read))?;
    let (last, ..) = reads.clone().max_by_key(|(read, ..)| read.start.0)?;
    let mut postings: BTreeMap<bank::Account, Vec<(&Op, i128)>> = BTreeMap::new();
    postings
        .extend(reads.clone().flat_map(|(.., balances)| balances).map(|&(account, _)| (account, Vec::new())));
    for op in possible(ops) {
        if let Some(&bank::Call::Transfer { from, to, amount }) = op.call_of::<bank::Settings>()
            && from != to
        {
            postings.entry(from).or_default().push((op, -i128::from(amount)));
            postings.entry(to).or_default().push((op, amount.into()));
        }
    }
    let accounts =
        Vec::from_iter(postings.into_iter().map(|(account, it)| (account, Changes::of(it.into_iter()))));
    let by_account = |balances: &[(bank::Account, i64)]| {
        BTreeMap::from_iter(balances.iter().map(|&(account, balance)| (account, i128::from(balance))))
    };
    let opening = by_account(first_balances);
    let is_legal = |read: &Op, is_final: bool, listed: &[(bank::Account, i64)]| {
        let balances = by_account(listed);
        // The first read may be stale too, so it has any of the transfers that had begun by its end.
        let fits = |acknowledged_by: i64, begun_by: i64| {
            accounts.iter().all(|(account, changes)| {
                let (now, then) =
                    (changes.sums(acknowledged_by, begun_by), changes.sums(i64::MIN, end(first)));
                let moved = balances.get(account).unwrap_or(&0) - opening.get(account).unwrap_or(&0);
                (now.start() - then.end()..=now.end() - then.start()).contains(&moved)
            })
        };
        balances.len() == listed.len()
            && balances.values().sum::<i128>() == opening.values().sum::<i128>()
            && (overdrafts || balances.values().all(|&balance| balance >= 0))
            && fits(if is_final { read.start.0 } else { i64::MIN }, end(read))
            && (has_final_reads || read.id != last.id || (0..=end(read)).rev().any(|time| fits(time, time)))
    };
    reads.find(|&(read, is_final, balances)| !is_legal(read, is_final, balances)).map(|(read, ..)| read)
}

/// The changes to one number. Each list has, in order of time, the sums so far of the falls and of the rises.
struct Changes {
    begun: Vec<(i64, i128, i128)>,
    acknowledged: Vec<(i64, i128, i128)>,
}

impl Changes {
    fn of<'a>(changes: impl Iterator<Item = (&'a Op, i128)>) -> Changes {
        let changes = Vec::from_iter(changes);
        let running_sums = |time_of: fn(&Op) -> i64| {
            let mut timed = Vec::from_iter(changes.iter().map(|&(op, amount)| (time_of(op), amount)));
            timed.sort_unstable();
            let (mut falls, mut rises) = (0, 0);
            Vec::from_iter(timed.into_iter().map(|(time, amount)| {
                *(if amount < 0 { &mut falls } else { &mut rises }) += amount;
                (time, falls, rises)
            }))
        };
        Changes { begun: running_sums(|op| op.start.0), acknowledged: running_sums(end) }
    }

    /// The bounds on a sum of all that was acknowledged before one time, and of any that had begun before another.
    fn sums(&self, acknowledged_by: i64, begun_by: i64) -> RangeInclusive<i128> {
        let before = |sums: &[(i64, i128, i128)], time| {
            let earlier = &sums[..sums.partition_point(|&(at, ..)| at < time)];
            earlier.last().map_or((0, 0), |&(_, falls, rises)| (falls, rises))
        };
        let (possible, certain) =
            (before(&self.begun, begun_by), before(&self.acknowledged, acknowledged_by));
        possible.0 + certain.1..=possible.1 + certain.0
    }
}
