//! Rules 1 to 7: every operation agrees on which value is at which offset, and offsets respect time.

use std::collections::BTreeMap;

use history::log::{Offset, Partition};
use history::{Anomaly, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Violation;
use super::operations::{Ages, Fetch, Log, Read, Send};
use super::table::{Entry, Table, TableBuilder};
use crate::span::BEGINNING;

pub(super) type Claim<'a> = Entry<Message<'a>>;

/// What the operations of a key, or some of them, say that its partitions hold.
pub(super) struct Messages<'a> {
    log: &'a Log<'a>,
    pub sends: Vec<&'a Send<'a>>,
    pub fetches: Vec<&'a Fetch<'a>>,
    pub reads: Vec<&'a Read<'a>>,
    pub tables: BTreeMap<Partition, Table<Message<'a>>>,
    /// The claims that only fetches make. A healthy log has few.
    pub unacknowledged: Vec<(Partition, Claim<'a>)>,
}

/// A value at some offset. Two are equal if their values are.
#[derive(Clone, Copy)]
pub(super) struct Message<'a> {
    pub value: &'a Value,
    /// Whichever of the operations sent it to this partition.
    pub send: Option<&'a Send<'a>>,
    /// Whether that send was given this offset.
    is_acknowledged: bool,
}

impl PartialEq for Message<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.value == other.value
    }
}

impl Claim<'_> {
    /// The operation that a witness should use to place this message: its send if that was given this offset, since a
    /// witness often needs the send anyway.
    pub fn best_placer(&self) -> u32 {
        self.value.send.filter(|_| self.value.is_acknowledged).map_or(self.op, |send| send.op)
    }
}

impl<'a> Messages<'a> {
    pub fn of(log: &'a Log<'a>, includes: impl Fn(u32) -> bool) -> Messages<'a> {
        let sends: Vec<&Send> = log.sends.iter().filter(|send| includes(send.op)).collect();
        let fetches: Vec<&Fetch> = log.fetches.iter().filter(|fetch| includes(fetch.op)).collect();
        let reads = log.reads.iter().filter(|read| includes(read.op)).collect();
        let mut acknowledged: BTreeMap<Partition, Vec<Claim>> = BTreeMap::new();
        for &send in &sends {
            let (op, end) = (send.op, log.span(send.op).end);
            for (partition, offset, value) in send.acknowledged() {
                let value = Message { value, send: Some(send), is_acknowledged: true };
                acknowledged.entry(partition).or_default().push(Entry { offset, value, op, end });
            }
        }
        let mut tables: BTreeMap<Partition, TableBuilder<Message>> = acknowledged
            .into_iter()
            .map(|(partition, claims)| (partition, TableBuilder::new(claims)))
            .collect();
        for &&Fetch { op, partition, messages, .. } in &fetches {
            let (table, end) = (tables.entry(partition).or_default(), log.span(op).end);
            for &(offset, ref value) in messages {
                table.place(Entry {
                    offset,
                    value: Message { value, send: None, is_acknowledged: false },
                    op,
                    end,
                });
            }
        }
        let mut tables = tables.into_iter().map(|(partition, table)| (partition, table.build())).collect();
        let unacknowledged = find_sends(&mut tables, &sends);
        Messages { log, sends, fetches, reads, tables, unacknowledged }
    }

    /// Rule 2, which holds only of a whole history.
    pub fn unsent_value(&self) -> Option<Violation> {
        let (partition, claim) = self.unacknowledged.iter().find(|(_, claim)| claim.value.send.is_none())?;
        let text =
            format!("{}, but no client sent that value to that partition", self.placed(*partition, claim));
        Some(Violation::new(Anomaly::CorruptValue, [claim.op], text))
    }

    /// The rules that a few operations break whatever the others did.
    pub fn violation(&self) -> Option<Violation> {
        self.violations().next()
    }

    /// One violation of each of those rules that is broken.
    pub fn violations(&self) -> impl Iterator<Item = Violation> {
        let rules: [fn(&Self) -> Option<Violation>; 7] = [
            Self::any_unordered_fetch,
            |messages| messages.sends.iter().find_map(|send| messages.unordered_send(send)),
            Self::aborted_read,
            |messages| messages.in_any_partition(Self::conflict),
            |messages| {
                messages.in_any_partition(Self::duplicate).or_else(|| messages.unordered_unknown_send())
            },
            |messages| messages.any_skipped_message(|_| true, |_| true),
            |messages| messages.in_any_partition(Self::inversion),
        ];
        rules.into_iter().filter_map(|rule| rule(self))
    }

    fn in_any_partition(
        &self,
        rule: fn(&Self, Partition, &Table<Message<'a>>) -> Option<Violation>,
    ) -> Option<Violation> {
        self.tables.iter().find_map(|(&partition, table)| rule(self, partition, table))
    }

    /// The operations with a fetch that breaks rule 1, 2 or 3.
    pub fn damaged_fetches(&self) -> FxHashSet<u32> {
        let unsent =
            self.unacknowledged.iter().filter(|(_, claim)| claim.value.send.is_none_or(|send| send.is_void));
        let unsent: FxHashSet<_> = unsent.map(|(partition, claim)| (*partition, claim.value.value)).collect();
        let is_damaged = |fetch: &&&Fetch| {
            self.unordered_fetch(fetch).is_some()
                || fetch.messages.iter().any(|(_, value)| unsent.contains(&(fetch.partition, value)))
        };
        self.fetches.iter().filter(is_damaged).map(|fetch| fetch.op).collect()
    }

    /// The operations with a fetch that breaks rule 2.
    pub fn corrupt_fetches(&self) -> FxHashSet<u32> {
        let unsent = self.unacknowledged.iter().filter(|(_, claim)| claim.value.send.is_none());
        let unsent: FxHashSet<_> = unsent.map(|(partition, claim)| (*partition, claim.value.value)).collect();
        let is_corrupt = |fetch: &&&Fetch| {
            fetch.messages.iter().any(|(_, value)| unsent.contains(&(fetch.partition, value)))
        };
        self.fetches.iter().filter(is_corrupt).map(|fetch| fetch.op).collect()
    }

    pub fn any_unordered_fetch(&self) -> Option<Violation> {
        self.fetches.iter().find_map(|fetch| self.unordered_fetch(fetch))
    }

    fn unordered_fetch(&self, fetch: &Fetch) -> Option<Violation> {
        let text = if fetch.first() < fetch.from {
            format!("offset {}, although its position was {}", fetch.first(), fetch.from)
        } else {
            let pair = fetch.messages.windows(2).find(|pair| pair[0].0 >= pair[1].0)?;
            format!("offset {} after offset {}", pair[1].0, pair[0].0)
        };
        let text = format!("in partition {}, {} returned {text}", fetch.partition, self.log.named(fetch.op));
        Some(Violation::new(Anomaly::Reordered, [fetch.op], text))
    }

    fn unordered_send(&self, send: &Send) -> Option<Violation> {
        if send.acknowledged().is_sorted_by(|a, b| (a.0, a.1) < (b.0, b.1)) {
            return None;
        }
        let mut given: Vec<(Partition, Offset)> = send.acknowledged().map(|it| (it.0, it.1)).collect();
        if self.log.settings.idempotent {
            given.sort_by_key(|&(partition, _)| partition);
        } else {
            given.sort_unstable();
        }
        let pair = given.windows(2).find(|pair| pair[0] >= pair[1])?;
        let ((partition, earlier), (_, later), name) = (pair[0], pair[1], self.log.named(send.op));
        let text =
            format!("in partition {partition}, {name} was given offset {later} after offset {earlier}");
        Some(Violation::new(Anomaly::Reordered, [send.op], text))
    }

    pub fn aborted_read(&self) -> Option<Violation> {
        self.unacknowledged.iter().find_map(|&(partition, ref claim)| {
            let send = claim.value.send.filter(|send| send.is_void)?;
            let fate = if send.is_transaction { "was aborted" } else { "had failed" };
            let text =
                format!("{}, although {} {fate}", self.placed(partition, claim), self.log.named(send.op));
            Some(Violation::new(Anomaly::AbortedRead, [send.op, claim.op], text))
        })
    }

    fn conflict(&self, partition: Partition, table: &Table<Message<'a>>) -> Option<Violation> {
        let (one, other) = table.first_conflict()?;
        let (first, second) = (self.placed(partition, one), self.log.named(other.op));
        let text = format!("{first}, and {second} had {} at the same offset", other.value.value);
        Some(Violation::new(Anomaly::OffsetConflict, [one.op, other.op], text))
    }

    fn duplicate(&self, partition: Partition, table: &Table<Message<'a>>) -> Option<Violation> {
        if !self.log.settings.idempotent {
            return None;
        }
        // A send is given one offset for each value, so one of the two copies is unacknowledged.
        let copies = self.unacknowledged.iter().filter(|(of, _)| *of == partition);
        let copies: FxHashMap<&Value, &Claim> = copies.map(|(_, claim)| (claim.value.value, claim)).collect();
        let (one, other) = table.entries.iter().find_map(|entry| {
            Some((entry, *copies.get(entry.value.value).filter(|copy| copy.offset != entry.offset)?))
        })?;
        let (first, second, offset) = (self.placed(partition, one), self.log.named(other.op), other.offset);
        let text =
            format!("{first}, and {second} had it at offset {offset}, although producers are idempotent");
        Some(Violation::new(Anomaly::Duplicate, [one.op, other.op], text))
    }

    /// Rule 1, for a send whose offsets only fetches show. No value is at two offsets by now.
    fn unordered_unknown_send(&self) -> Option<Violation> {
        if !self.log.settings.idempotent || self.unacknowledged.is_empty() {
            return None;
        }
        let claims: FxHashMap<(Partition, &Value), &Claim> =
            self.unacknowledged.iter().map(|(of, claim)| ((*of, claim.value.value), claim)).collect();
        self.sends.iter().filter(|send| send.offsets.is_empty()).find_map(|send| {
            let mut previous: FxHashMap<Partition, &Claim> = FxHashMap::default();
            send.messages.iter().find_map(|&(partition, ref value)| {
                let claim = *claims.get(&(partition, value))?;
                let earlier = previous.insert(partition, claim).filter(|it| it.offset > claim.offset)?;
                let text = format!(
                    "{}, and {}, although {} sent them in that order and producers are idempotent",
                    self.placed(partition, earlier),
                    self.placed(partition, claim),
                    self.log.named(send.op)
                );
                Some(Violation::new(Anomaly::Reordered, [send.op, earlier.op, claim.op], text))
            })
        })
    }

    /// Rule 7, for the acknowledged messages that one of the `damaged` fetches passed over.
    pub fn skipped_by(&self, damaged: &FxHashSet<u32>) -> Option<Violation> {
        let is_checked = |fetch: &Fetch| damaged.contains(&fetch.op) && self.unordered_fetch(fetch).is_none();
        self.any_skipped_message(is_checked, |claim| claim.value.is_acknowledged)
    }

    fn any_skipped_message(
        &self,
        is_checked: impl Fn(&Fetch) -> bool,
        is_owed: impl Fn(&Claim) -> bool,
    ) -> Option<Violation> {
        let ages = |table: &Table<Message>| {
            Ages::new(self.log, table.entries.iter().filter_map(|it| Some((it.offset, it.value.send?.op))))
        };
        let ages: BTreeMap<Partition, Ages> =
            self.tables.iter().map(|(&of, table)| (of, ages(table))).collect();
        let mut checked = self.fetches.iter().filter(|fetch| is_checked(fetch));
        checked.find_map(|fetch| self.skipped_message(fetch, &ages[&fetch.partition], &is_owed))
    }

    fn skipped_message(
        &self,
        fetch: &Fetch,
        ages: &Ages,
        is_owed: impl Fn(&Claim) -> bool,
    ) -> Option<Violation> {
        let returned = fetch.messages.iter().map(|&(offset, _)| offset);
        let owed = ages.first_owed(self.log, fetch)..=fetch.last();
        self.tables[&fetch.partition].missing(owed, returned).filter(|entry| is_owed(entry)).find_map(
            |entry| {
                let mut witness = vec![fetch.op, entry.best_placer()];
                if self.log.may_expire(fetch, entry.offset) {
                    let send = entry.value.send?.op;
                    witness.push((!self.log.has_expired(fetch, entry.offset, send)).then_some(send)?);
                }
                let placed = self.placed(fetch.partition, &Entry { op: witness[1], ..*entry });
                let (name, from, last) = (self.log.named(fetch.op), fetch.from, fetch.last());
                let text = format!("{placed}, but {name} read from offset {from} to {last} without it");
                Some(Violation::new(Anomaly::SkippedMessage, witness, text))
            },
        )
    }

    fn inversion(&self, partition: Partition, table: &Table<Message<'a>>) -> Option<Violation> {
        let start = |entry: &Claim| entry.value.send.map_or(BEGINNING, |send| self.log.span(send.op).start);
        let (newer, older) = table.first_inversion(table.entries.iter().map(start))?;
        let send = newer.value.send?.op;
        let text =
            format!("{} and finished before {} began", self.placed(partition, older), self.log.named(send));
        Some(if newer.offset == older.offset {
            Violation::new(Anomaly::FutureRead, [older.op, send], text)
        } else {
            let text =
                format!("{text}, whose value {} is at the lower offset {}", newer.value.value, newer.offset);
            Violation::new(Anomaly::Reordered, [older.op, send, newer.best_placer()], text)
        })
    }

    fn placed(&self, partition: Partition, claim: &Claim) -> String {
        let Entry { offset, value: Message { value, .. }, op, .. } = *claim;
        let verb = if self.log.is_send(op) { "wrote" } else { "returned" };
        format!("{} {verb} {value} at offset {offset} of partition {partition}", self.log.named(op))
    }
}

/// Gives each unacknowledged claim its send, and returns those claims.
fn find_sends<'a>(
    tables: &mut BTreeMap<Partition, Table<Message<'a>>>,
    sends: &[&'a Send<'a>],
) -> Vec<(Partition, Claim<'a>)> {
    let claims = tables.iter_mut().flat_map(|(&partition, table)| {
        table.entries.iter_mut().chain(&mut table.conflicts).map(move |claim| (partition, claim))
    });
    let claims: Vec<_> = claims.filter(|(_, claim)| !claim.value.is_acknowledged).collect();
    let mut senders: FxHashMap<(Partition, &Value), Option<&Send>> =
        claims.iter().map(|(partition, claim)| ((*partition, claim.value.value), None)).collect();
    for &send in sends {
        for (partition, value) in send.messages {
            senders.get_mut(&(*partition, value)).into_iter().for_each(|sender| *sender = Some(send));
        }
    }
    let with_send = |(partition, claim): (Partition, &mut Claim<'a>)| {
        claim.value.send = senders[&(partition, claim.value.value)];
        (partition, *claim)
    };
    claims.into_iter().map(with_send).collect()
}
