//! The writes that did not succeed, and that no later write of their key has followed with success.
//!
//! Each driver keeps a list of such keys to retry after the load, and the list is lost with it. The record is not, and has
//! even the writes that were in flight. This only decides what is retried, so it may list too much: a write that times out
//! can arrive after the success that followed it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use driver::session::Part;
use history::{Call, Moment, Reply};
use record::Timed;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::refused_locks::RefusedLocks;

/// A long run's faults leave very many cold keys with a failed write. Those that a driver was retrying are the latest.
const MAX_LISTED: usize = 1024;
/// How many of each driver's are remembered. A night retires millions of keys and queues whose last write failed.
const KEPT_A_DRIVER: usize = 16 * MAX_LISTED;

/// The last write of a key, or of a part of a group, by some driver.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedWrite {
    pub key: u64,
    pub part: Part,
    pub began: Moment,
    /// Whether the driver had logged that it was retrying the part.
    pub was_awaited: bool,
}

impl FailedWrite {
    /// As many of the `writes` as are retried: those that were awaited first, and then the latest.
    pub fn latest(writes: impl Iterator<Item = FailedWrite>) -> Vec<FailedWrite> {
        let mut writes = Vec::from_iter(writes);
        writes
            .sort_unstable_by_key(|write| (!write.was_awaited, Reverse(write.began), write.key, write.part));
        writes.truncate(MAX_LISTED);
        writes
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FailedWrites {
    workers_per_driver: u32,
    /// For each driver by its number, when its last such write began.
    by_part: FxHashMap<(u64, Part), Vec<(u32, Moment)>>,
    /// How many parts were left when the oldest were last forgotten.
    kept: usize,
    refused_locks: RefusedLocks,
}

impl FailedWrites {
    pub fn new(workers_per_driver: u32) -> FailedWrites {
        FailedWrites {
            workers_per_driver,
            by_part: FxHashMap::default(),
            kept: 0,
            refused_locks: RefusedLocks::default(),
        }
    }

    pub fn note(&mut self, ops: &[Timed]) {
        for Timed { key, op, .. } in ops {
            if let Call::Group(_) = op.call {
                self.refused_locks.note(*key, self.driver_of(op.id.worker), op);
            }
            if op.is_ok() && self.by_part.is_empty() {
                continue;
            }
            let mut note_part = |part| match op.is_ok() {
                true => self.served((*key, part), op.earliest()),
                false => self.failed((*key, part), op.id.worker, op.earliest()),
            };
            match (&op.call, op.reply()) {
                (Call::Read | Call::Dequeue, _) => {}
                (Call::Group(call), Some(Reply::Group(reply))) if !call.service(reply).write => {}
                (Call::Group(call), _) => driver::written_parts(call).into_iter().for_each(note_part),
                _ => note_part(0),
            }
        }
        if self.by_part.len() > 2 * self.kept.max(KEPT_A_DRIVER) {
            self.forget_the_oldest();
        }
    }

    fn forget_the_oldest(&mut self) {
        let mut starts = FxHashMap::<u32, Vec<Moment>>::default();
        self.by_part
            .values()
            .flatten()
            .for_each(|&(driver, began)| starts.entry(driver).or_default().push(began));
        let oldest_kept = |(driver, mut starts): (u32, Vec<Moment>)| {
            let place = starts.len().saturating_sub(KEPT_A_DRIVER);
            (driver, *starts.select_nth_unstable(place).1)
        };
        let oldest_kept = FxHashMap::from_iter(starts.into_iter().map(oldest_kept));
        self.by_part.retain(|_, failures| {
            failures.retain(|(driver, began)| *began >= oldest_kept[driver]);
            !failures.is_empty()
        });
        self.kept = self.by_part.len();
    }

    fn driver_of(&self, worker: i64) -> u32 {
        (worker / i64::from(self.workers_per_driver)) as u32
    }

    fn failed(&mut self, part: (u64, Part), worker: i64, began: Moment) {
        let driver = self.driver_of(worker);
        let failures = self.by_part.entry(part).or_default();
        match failures.iter_mut().find(|(other, _)| *other == driver) {
            Some((_, last)) => *last = began.max(*last),
            None => failures.push((driver, began)),
        }
    }

    fn served(&mut self, part: (u64, Part), began: Moment) {
        let Some(failures) = self.by_part.get_mut(&part) else { return };
        failures.retain(|&(_, failed)| failed > began);
        if failures.is_empty() {
            self.by_part.remove(&part);
        }
    }

    /// The [latest](FailedWrite::latest) writes of the drivers that are not `live`, of all keys `except` these.
    pub fn of_lost_drivers(
        &self,
        live: &BTreeSet<u32>,
        except: Range<u64>,
        awaited: &BTreeSet<(u64, Part)>,
    ) -> Vec<FailedWrite> {
        let failed = self.by_part.iter().filter_map(|(&part, failures)| {
            let lost = failures.iter().filter(|(driver, _)| !live.contains(driver));
            Some((part, lost.map(|&(_, began)| began).max()?))
        });
        let refused = self.refused_locks.of(|driver| !live.contains(driver)).into_iter();
        let writes = failed.chain(refused.map(|(lock, began)| ((lock, driver::LOCK_GRANT), began))).map(
            |((key, part), began)| FailedWrite {
                key,
                part,
                began,
                was_awaited: awaited.contains(&(key, part)),
            },
        );
        FailedWrite::latest(writes.filter(|write| !except.contains(&write.key)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use history::log::{self, Send};
    use history::{Listed, Op, OpId, Outcome, Skew, Time, lock};

    use super::*;

    const WORKERS: u32 = 4;
    const LOST: i64 = 3;
    const LIVE: i64 = 4;

    fn timed(key: u64, worker: i64, start: i64, call: Call, outcome: Outcome) -> Timed {
        let (id, start, skew) = (OpId { worker, seq: 0 }, Time(start), Skew(0));
        let op = Op { id, call, start, outcome, skew, host: None, node: None, revisions: None };
        Timed { key, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
    }

    fn ok() -> Outcome {
        Outcome::Ok { end: Time(100), reply: Reply::Done }
    }

    fn listed(ops: &[Timed], keys_below: u64) -> Vec<(u64, Part)> {
        let mut writes = FailedWrites::new(WORKERS);
        writes.note(ops);
        writes
            .of_lost_drivers(&[1].into(), keys_below..u64::MAX, &[].into())
            .iter()
            .map(|it| (it.key, it.part))
            .collect()
    }

    /// `None` is an unknown outcome.
    fn lists_the_grant(calls: &[(i64, lock::Call, Option<lock::Reply>)]) -> bool {
        let ops = Vec::from_iter((0..).zip(calls).map(|(start, &(worker, call, reply))| {
            let ok = |reply: lock::Reply| Outcome::Ok { end: Time(start), reply: reply.into() };
            timed(7, worker, start, call.into(), reply.map_or(Outcome::Unknown, ok))
        }));
        listed(&ops, u64::MAX).contains(&(7, driver::LOCK_GRANT))
    }

    #[test]
    fn a_lock_that_a_lost_driver_was_refused_is_listed_only_if_it_is_free() {
        let busy = |worker| (worker, lock::Call::Acquire, Some(lock::Reply::Busy));
        let granted = (LOST, lock::Call::Acquire, Some(lock::Reply::Granted { token: 1 }));
        let released = (LOST, lock::Call::Release { token: 1 }, Some(lock::Reply::Done));
        assert!(lists_the_grant(&[busy(LOST)]));
        assert!(lists_the_grant(&[granted, released, busy(LOST)]));
        assert!(!lists_the_grant(&[busy(LIVE)]));
        assert!(!lists_the_grant(&[granted, busy(LOST)]));
        assert!(!lists_the_grant(&[busy(LOST), granted]));
        assert!(!lists_the_grant(&[busy(LOST), granted, released]));
        assert!(!lists_the_grant(&[busy(LOST), (LOST, lock::Call::Acquire, None)]));
        assert!(!lists_the_grant(&[granted, (LOST, released.1, None), busy(LOST)]));
    }

    #[test]
    fn a_lost_drivers_failed_write_is_listed_until_a_later_write_of_its_key_succeeds() {
        let write = |key, worker, start, outcome| timed(key, worker, start, Call::Delete, outcome);
        let ops = [
            write(1, LOST, 10, Outcome::Failed),
            write(1, LIVE, 5, ok()),
            timed(1, LIVE, 20, Call::Read, ok()),
            write(2, LOST, 11, Outcome::Unknown),
            write(2, LIVE, 12, Outcome::Failed),
            write(3, LOST, 10, Outcome::Failed),
            write(3, LIVE, 20, ok()),
            write(4, LIVE, 10, Outcome::Failed),
            timed(5, LOST, 10, Call::Read, Outcome::Failed),
        ];
        assert_eq!(listed(&ops, u64::MAX), [(2, 0), (1, 0)]);
        assert_eq!(listed(&ops, 2), [(1, 0)]);
    }

    #[test]
    fn each_part_of_a_group_is_listed_alone() {
        let send = Send { messages: vec![(1, 7.into()), (2, 8.into())], transaction: None };
        let call = Call::Group(Arc::new(log::Settings::wrap_call(log::Call::Send(send))));
        assert_eq!(listed(&[timed(9, LOST, 10, call, Outcome::Failed)], u64::MAX), [(9, 1), (9, 2)]);
    }

    #[test]
    fn a_key_that_its_driver_was_retrying_is_listed_however_many_failed_later() {
        let mut writes = FailedWrites::new(WORKERS);
        writes.note(&Vec::from_iter(
            (0..5000).map(|key| timed(key, LOST, key as i64, Call::Delete, Outcome::Failed)),
        ));
        let listed = writes.of_lost_drivers(&[1].into(), 0..0, &[(7, 0), (9000, 0)].into());
        assert_eq!([listed[0].key, listed[1].key], [7, 4999]);
    }

    #[test]
    fn a_live_drivers_failures_take_bounded_memory_and_do_not_displace_a_lost_ones() {
        let mut writes = FailedWrites::new(WORKERS);
        writes.note(&[timed(0, LOST, 0, Call::Delete, Outcome::Failed)]);
        for key in 1..10 * KEPT_A_DRIVER as u64 {
            writes.note(&[timed(key, LIVE, key as i64, Call::Delete, Outcome::Failed)]);
        }
        assert!(writes.by_part.len() < 3 * KEPT_A_DRIVER);
        assert_eq!(writes.of_lost_drivers(&[1].into(), 0..0, &[].into())[0].key, 0);
    }

    #[test]
    fn only_the_latest_are_listed() {
        let write = |key| timed(key, LOST, key as i64, Call::Delete, Outcome::Failed);
        let keys = listed(&Vec::from_iter((0..5000).map(write)), u64::MAX);
        assert_eq!((keys.len(), keys[0]), (MAX_LISTED, (4999, 0)));
    }
}
