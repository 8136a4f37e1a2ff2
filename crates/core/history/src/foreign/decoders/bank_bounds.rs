//! How far a bank's transfers can have moved each balance since its first read.
//!
//! The opening balances are unknown and any read may be stale, so the first read may have any of the transfers that had
//! begun by its end. Bounds are enough to show a lost transfer, and take no search however many outcomes are unknown.

use std::collections::BTreeMap;

use super::stale_reads::Held;
use crate::bank::{Account, Call, Reply, Settings};

/// For each account, the least and the most by which it may exceed its balance in the read.
#[derive(Default)]
struct Excesses {
    ranges: BTreeMap<Account, [i128; 2]>,
    /// How many of the ranges lack 0.
    misfits: usize,
}

/// What a transfer's start or acknowledgement adds to one range, and when.
type Change = (i64, Account, [i128; 2]);

/// Whether `read` can have every transfer that had been acknowledged when it began.
pub(super) fn is_current(ops: &[Held<Settings>], first: &Held<Settings>, read: &Held<Settings>) -> bool {
    let mut excesses = Excesses::at_opening(ops, first, read);
    let begun = starts(ops).filter(|change| change.0 < read.origin.end.0);
    let acknowledged = acknowledgements(ops).filter(|change| change.0 < read.origin.start.0);
    begun.chain(acknowledged).for_each(|(_, account, range)| excesses.add(account, range));
    excesses.misfits == 0
}

/// Whether `read` can show the bank as it was at any one time, however long ago.
pub(super) fn is_snapshot(ops: &[Held<Settings>], first: &Held<Settings>, read: &Held<Settings>) -> bool {
    let mut excesses = Excesses::at_opening(ops, first, read);
    let mut changes: Vec<Change> =
        starts(ops).chain(acknowledgements(ops)).filter(|change| change.0 < read.origin.end.0).collect();
    changes.sort_unstable();
    excesses.misfits == 0
        || changes.chunk_by(|one, other| one.0 == other.0).any(|together| {
            together.iter().for_each(|&(_, account, range)| excesses.add(account, range));
            excesses.misfits == 0
        })
}

/// The first read with a balance that no choice of the transfers before it can give.
pub(super) fn first_unreachable(ops: &[Held<Settings>], first: &Held<Settings>) -> Option<usize> {
    let (mut reach, mut changes) = (Excesses::at_opening(ops, first, first), Vec::from_iter(starts(ops)));
    changes.sort_unstable();
    let mut changes = changes.into_iter().peekable();
    let mut previous = first;
    ops.iter().position(|read| {
        if read.call != Call::Read || read.reply.is_none() {
            return false;
        }
        while let Some((_, account, range)) = changes.next_if(|change| change.0 < read.origin.end.0) {
            reach.add(account, range);
        }
        reach.compare(std::mem::replace(&mut previous, read), read);
        reach.misfits > 0
    })
}

/// From its start, a transfer may have taken effect.
fn starts(ops: &[Held<Settings>]) -> impl Iterator<Item = Change> {
    postings(ops).map(|(op, account, amount)| (op.origin.start.0, account, [amount.min(0), amount.max(0)]))
}

/// From its acknowledgement, it has.
fn acknowledgements(ops: &[Held<Settings>]) -> impl Iterator<Item = Change> {
    let acknowledged = postings(ops).filter(|(op, ..)| op.reply.is_some());
    acknowledged.map(|(op, account, amount)| (op.origin.end.0, account, [amount.max(0), amount.min(0)]))
}

/// The debit and the credit of each transfer that did not fail.
fn postings(ops: &[Held<Settings>]) -> impl Iterator<Item = (&Held<Settings>, Account, i128)> {
    let transfers = ops.iter().filter(|op| !op.has_failed).filter_map(|op| match op.call {
        Call::Transfer { from, to, amount } if from != to => {
            Some([(op, from, -i128::from(amount)), (op, to, amount.into())])
        }
        _ => None,
    });
    transfers.flatten()
}

impl Excesses {
    fn at_opening(ops: &[Held<Settings>], first: &Held<Settings>, read: &Held<Settings>) -> Excesses {
        let mut excesses = Excesses::default();
        excesses.compare(first, read);
        let maybe_in_first = starts(ops).filter(|change| change.0 < first.origin.end.0);
        maybe_in_first.for_each(|(_, account, [least, most])| excesses.add(account, [-most, -least]));
        excesses
    }

    /// Makes them excesses over `read`, in place of an `earlier` one.
    fn compare(&mut self, earlier: &Held<Settings>, read: &Held<Settings>) {
        for (op, sign) in [(earlier, 1), (read, -1)] {
            let Some(Reply::Balances(balances)) = &op.reply else { continue };
            balances
                .iter()
                .for_each(|&(account, balance)| self.add(account, [sign * i128::from(balance); 2]));
        }
    }

    fn add(&mut self, account: Account, [least, most]: [i128; 2]) {
        let misfit = |[least, most]: [i128; 2]| usize::from(least > 0 || most < 0);
        let range = self.ranges.entry(account).or_default();
        self.misfits -= misfit(*range);
        *range = [range[0] + least, range[1] + most];
        self.misfits += misfit(*range);
    }
}
