//! The `log` model. The rules are numbered as in `docs/models/log.md`.
//!
//! The history names every offset, so there is no certificate. One function applies the rules to some *shown*
//! operations, and looks in the *whole* history only for the conditions that depend on an absence. So whatever it
//! finds in a witness, it would find in the whole history, and no operation that is left out can excuse it.

mod index;

use std::collections::BTreeMap;
use std::time::Duration;

use history::log::{Call, Offset, Partition, Reply, Settings};
use history::{Moment, OpId};
use rustc_hash::{FxHashMap, FxHashSet};

use self::index::{Fetch, Index, LogOp, Placement, is_void, transaction};
use crate::Rejection;
use crate::typed::{BrokenRule, Rules, require};

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[LogOp], _: &[u32]) -> Result<(), Rejection> {
        let whole = Index::new(ops)?;
        Ok(check(&self.for_passes(), &whole, &whole)?)
    }

    fn confirm_witness(&self, ops: &[LogOp], witness: &[LogOp]) -> Result<(), Rejection> {
        match check(&self.for_witnesses(), &Index::new(witness)?, &Index::new(ops)?) {
            Ok(()) => Err(Rejection::Legal),
            Err(_) => Ok(()),
        }
    }
}

/// An offset at which a value is placed.
struct Entry {
    offset: Offset,
    /// The `lo` of the value's send, or the first moment if that is not shown.
    sent: Moment,
    /// The greatest `sent` at this offset or a lower one.
    last_sent: Moment,
    /// The least `hi` of the operations that place it.
    placed: Moment,
}

struct Check<'a> {
    settings: &'a Settings,
    shown: &'a Index<'a>,
    whole: &'a Index<'a>,
    /// Each partition's entries, by offset.
    tables: BTreeMap<Partition, Vec<Entry>>,
    /// When each unknown transaction was first confirmed.
    confirmed: FxHashMap<OpId, Moment>,
    /// When each commit was first the only source of a read of a partition.
    applied: FxHashMap<(OpId, Partition), Moment>,
}

fn check(settings: &Settings, shown: &Index, whole: &Index) -> Result<(), BrokenRule> {
    let mut check = Check {
        settings,
        shown,
        whole,
        tables: BTreeMap::new(),
        confirmed: FxHashMap::default(),
        applied: FxHashMap::default(),
    };
    check.offsets_increase()?;
    for (partition, placements) in &shown.placements {
        check.build_table(*partition, placements)?;
    }
    check.unknown_sends_are_in_order()?;
    shown.fetches.iter().try_for_each(|fetch| check.nothing_is_skipped(fetch))?;
    check.committed_offsets_have_sources()?;
    check.no_commit_is_lost()?;
    check.no_transaction_is_fractured()
}

impl Check<'_> {
    /// Rule 1. Two messages of a send at one offset also break rule 4, and are left to that.
    fn offsets_increase(&self) -> Result<(), BrokenRule> {
        for Fetch { op, from, messages, .. } in &self.shown.fetches {
            let increase = messages.is_sorted_by(|one, next| one.0 < next.0);
            require(increase && from.is_none_or(|from| from <= messages[0].0), 1, op)?;
        }
        for op in self.shown.ops.iter().filter(|op| self.settings.idempotent && !is_void(op)) {
            let (Call::Send(send), Some(Reply::Sent { offsets })) = (op.call, op.reply) else { continue };
            for (index, (partition, _)) in send.messages.iter().enumerate() {
                let previous = send.messages[..index].iter().rposition(|(other, _)| other == partition);
                require(previous.is_none_or(|previous| offsets[previous] < offsets[index]), 1, op)?;
            }
        }
        Ok(())
    }

    /// Rule 1, for the offsets that only fetches show.
    fn unknown_sends_are_in_order(&self) -> Result<(), BrokenRule> {
        let mut unknown =
            self.shown.ops.iter().filter(|op| self.settings.idempotent && !op.is_ok()).peekable();
        let offsets = unknown.peek().map(|_| self.shown.first_fetched_at()).unwrap_or_default();
        for op in unknown {
            let Call::Send(send) = op.call else { continue };
            let mut placed: Vec<_> =
                send.messages.iter().filter_map(|(of, value)| Some((of, offsets.get(value)?))).collect();
            placed.sort_by_key(|(partition, _)| *partition);
            require(placed.is_sorted(), 1, op)?;
        }
        Ok(())
    }

    /// Rules 2 to 6.
    fn build_table(&mut self, partition: Partition, placements: &[Placement]) -> Result<(), BrokenRule> {
        let (mut table, mut last_sent) = (Vec::with_capacity(placements.len()), Moment::BEGINNING);
        let mut only_fetched = FxHashSet::default();
        for at_one_offset in placements.chunk_by(|one, next| one.offset == next.offset) {
            let Placement { offset, ref value, op, .. } = at_one_offset[0];
            require(at_one_offset.iter().all(|other| other.value == *value), 4, op)?;
            let placed = at_one_offset.iter().map(|other| other.ended).fold(Moment::NEVER, Ord::min);

            let mut sent = op.earliest();
            if !matches!(op.call, Call::Send(_)) {
                let is_sent =
                    self.whole.messages.get(value).is_some_and(|message| message.partition == partition);
                require(is_sent, 2, op)?;
                let send = self.shown.messages.get(value).map(|message| message.send);
                require(!send.is_some_and(is_void), 3, op)?;
                let is_placed_elsewhere =
                    !only_fetched.insert(value) || send.is_some_and(|send| send.is_ok());
                require(!(is_placed_elsewhere && self.settings.idempotent), 5, op)?;
                sent = send.map_or(Moment::BEGINNING, |send| send.earliest());
                send.into_iter().for_each(|send| self.confirm(send, placed));
            }
            last_sent = last_sent.max(sent);
            require(last_sent <= placed, 6, op)?;
            table.push(Entry { offset, sent, last_sent, placed });
        }
        self.tables.insert(partition, table);
        Ok(())
    }

    fn confirm(&mut self, op: &LogOp, when: Moment) {
        if !op.is_ok() && transaction(op).is_some() {
            let first = self.confirmed.entry(op.id).or_insert(when);
            *first = when.min(*first);
        }
    }

    /// Rule 7.
    fn nothing_is_skipped(&self, fetch: &Fetch) -> Result<(), BrokenRule> {
        let table = &self.tables[&fetch.partition];
        let position = |offset| table.partition_point(|entry| entry.offset < offset);
        // A poll from an old offset covers all that retention has removed, so that prefix is passed over.
        let expired = table.partition_point(|entry| self.has_expired(entry.last_sent, fetch));
        let start = position(self.covers_from(fetch)).max(expired.min(position(fetch.first())));
        let mut returned = fetch.messages.iter().peekable();
        for entry in table[start..].iter().take_while(|entry| entry.offset <= fetch.last()) {
            let is_returned = returned.next_if(|(offset, _)| *offset == entry.offset).is_some();
            let may_expire = entry.offset < fetch.first() || self.settings.retention != Some(Duration::ZERO);
            require(is_returned || may_expire && self.has_expired(entry.sent, fetch), 7, fetch.op)?;
        }
        Ok(())
    }

    fn has_expired(&self, sent: Moment, fetch: &Fetch) -> bool {
        let Some(retention) = self.settings.retention else { return false };
        let (due, now) = (sent.0 + retention.as_nanos() as i128, fetch.op.latest());
        let jumps = self.settings.clock_jumps.as_slice();
        let begun = &jumps[..jumps.partition_point(|jump| jump.from.exact() <= now)];
        let (mut behind, mut ahead) = (0, 0);
        due <= now.0
            || begun.iter().rev().take_while(|jump| sent <= jump.until.exact()).any(|jump| {
                (behind, ahead) = (jump.by.min(behind), jump.by.max(ahead));
                due + i128::from(behind) <= now.0 + i128::from(ahead)
            })
    }

    fn covers_from(&self, fetch: &Fetch) -> Offset {
        fetch.from.unwrap_or_else(|| self.whole.resume_bound(fetch).min(fetch.first()))
    }

    /// Rule 8.
    fn committed_offsets_have_sources(&mut self) -> Result<(), BrokenRule> {
        for op in self.shown.ops {
            let (Call::Committed { group, .. }, Some(Reply::Committed { offsets })) = (op.call, op.reply)
            else {
                continue;
            };
            for &(partition, offset) in offsets {
                let mut sources = self.whole.sources(op, (*group, partition, offset));
                let source = sources.next().ok_or(BrokenRule(8, op.id))?;
                if sources.all(|other| other.id == source.id) {
                    self.confirm(source, op.latest());
                    let first = self.applied.entry((source.id, partition)).or_insert(Moment::NEVER);
                    *first = op.latest().min(*first);
                }
            }
        }
        Ok(())
    }

    /// Rule 9.
    fn no_commit_is_lost(&self) -> Result<(), BrokenRule> {
        for read in self.shown.ops {
            let (&Call::Committed { group, is_final: true }, Some(Reply::Committed { offsets })) =
                (read.call, read.reply)
            else {
                continue;
            };
            for (&(_, partition, offset), commits) in
                self.shown.commits.iter().filter(|(at, _)| at.0 == group)
            {
                let returned = offsets.iter().find(|(of, _)| *of == partition).map(|(_, offset)| *offset);
                if returned >= Some(offset) {
                    continue;
                }
                for commit in commits {
                    let confirmed = self.confirmed.get(&commit.id).copied().unwrap_or(commit.latest());
                    let sources = |offset| self.whole.sources(read, (group, partition, offset));
                    let follows_sources = returned.into_iter().flat_map(sources).all(|one| {
                        one.precedes(commit)
                            || self
                                .applied
                                .get(&(one.id, partition))
                                .is_some_and(|&by| by < commit.earliest())
                    });
                    require(!(confirmed < read.earliest() && follows_sources), 9, read)?;
                }
            }
        }
        Ok(())
    }

    /// Rule 10.
    fn no_transaction_is_fractured(&self) -> Result<(), BrokenRule> {
        if self.confirmed.is_empty() {
            return Ok(());
        }
        let offsets = self.whole.first_fetched_at();
        for op in self.shown.ops {
            let (Call::Send(send), Some(&confirmed)) = (op.call, self.confirmed.get(&op.id)) else {
                continue;
            };
            for (partition, value) in &send.messages {
                let table = self.tables.get(partition).map_or(&[][..], Vec::as_slice);
                let before = table.iter().rfind(|entry| entry.placed < op.earliest());
                let Some(after) = table.iter().find(|entry| confirmed < entry.sent) else { continue };
                let start = before.map_or(0, |entry| entry.offset);
                let is_in_time = offsets.get(value).is_some_and(|offset| *offset <= after.offset);
                require(is_in_time || self.first_uncovered(op, *partition, start) <= after.offset, 10, op)?;
            }
        }
        Ok(())
    }

    /// The first offset from `start` on at which no fetch would have had to return a message of `send`.
    fn first_uncovered(&self, send: &LogOp, partition: Partition, start: Offset) -> Offset {
        let cover = |fetch: &Fetch| match self.has_expired(send.earliest(), fetch) {
            false => Some((self.covers_from(fetch), fetch.last())),
            true => (self.settings.retention == Some(Duration::ZERO)).then(|| (fetch.first(), fetch.last())),
        };
        let fetches = self.shown.fetches.iter().filter(|fetch| fetch.partition == partition);
        let mut covers: Vec<_> = fetches.filter_map(cover).collect();
        covers.sort_unstable();
        let extend = |next: Offset, (from, last): (Offset, Offset)| {
            if from <= next { next.max(last.saturating_add(1)) } else { next }
        };
        covers.into_iter().fold(start, extend)
    }
}

#[cfg(test)]
mod tests;
