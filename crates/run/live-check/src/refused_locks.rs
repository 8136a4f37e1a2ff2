//! The locks that a driver was refused although nobody could hold them.
//!
//! `busy` is an answer, so such a lock has no failed write. A lease may outlast its `ttl` by any amount, so a lock is listed
//! only if the whole record shows it free: a correct store must then grant it.

use std::collections::{BTreeMap, VecDeque};

use driver::LockHolder;
use driver::session::Answer;
use history::lock::{Call, Reply, Settings};
use history::{Moment, Op, Outcome};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Twice as many as a driver retries at a time. A lock that it is retrying is among the last that it was refused.
const MAX_REFUSALS: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RefusedLocks {
    /// Of each lock that may be held.
    holders: FxHashMap<u64, LockHolder>,
    /// By driver, the last free locks that it was refused and that have not been granted since, and when.
    refusals: BTreeMap<u32, VecDeque<(u64, Moment)>>,
}

impl RefusedLocks {
    pub fn note(&mut self, lock: u64, driver: u32, op: &Op) {
        let Some(&call @ (Call::Acquire | Call::Release { .. })) = op.call_of::<Settings>() else { return };
        let answer = match op.reply_of::<Settings>() {
            Some(&reply) => Answer::Ok(reply),
            None if op.outcome == Outcome::Failed => Answer::Failed,
            None => Answer::Unknown,
        };
        match self.holders.remove(&lock).unwrap_or(LockHolder::Nobody(None)).after(call, &answer) {
            LockHolder::Nobody(_) if answer == Answer::Ok(Reply::Busy) => {
                let refusals = self.refusals.entry(driver).or_default();
                refusals.retain(|&(other, _)| other != lock);
                refusals.push_front((lock, op.earliest()));
                refusals.truncate(MAX_REFUSALS);
            }
            LockHolder::Nobody(_) => {}
            holder => {
                self.holders.insert(lock, holder);
                if call == Call::Acquire && answer != Answer::Ok(Reply::Busy) {
                    self.refusals.values_mut().for_each(|it| it.retain(|&(other, _)| other != lock));
                }
            }
        }
    }

    /// Each lock that a driver for which `is_lost` holds was refused, and when it last was.
    pub fn of(&self, is_lost: impl Fn(&u32) -> bool) -> BTreeMap<u64, Moment> {
        self.refusals.iter().filter(|(driver, _)| is_lost(driver)).flat_map(|(_, it)| it).copied().collect()
    }
}
