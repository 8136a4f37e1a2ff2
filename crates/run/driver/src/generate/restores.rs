//! What a driver has heard of the run's restores.
//!
//! A blind write after a restore would hide that the backup lacked its key. A read before each write can't prevent that,
//! since the restore may come between the two. So the nemesis announces each restore, and the load moves on to new keys.
//! The driver acknowledges the notice once its last call to an old key has ended, and the restore waits for that.
//!
//! A restore also hides what faults have lost since its backup, so the load reads the old keys before it acknowledges.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use coordination::{RoleContext, watch};
use parking_lot::Mutex;
use plan::Plan;
use results::journal::RestoreNotice;
use tokio::time::{Instant, sleep, timeout};

use crate::bounded::push_within;

/// The driver's lease decides whether an outage of the coordination store ends it.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The reads delay a restore by no more than this, since a fault may keep a node from answering.
const MAX_READING_TIME: Duration = Duration::from_secs(3);
/// Only the newest of more keys are read.
const MAX_KEYS_TO_READ: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Restores(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    heard: Heard,
    /// Has a receiver for each call that was begun since the last notice, and has not ended.
    calls: watch::Sender<()>,
    /// The keys that have come into use since the last notice, oldest first.
    used: VecDeque<Key>,
    unread: Vec<Unread>,
}

/// A key to read before the restore that has been announced.
pub struct Unread {
    pub key: Key,
    /// How many keys that restore still waits for.
    left: watch::Sender<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct Heard {
    /// How many restores have been announced.
    pub announced: usize,
    /// When the driver heard that the last of them was over. `None` until then.
    pub finished: Option<Instant>,
}

impl Restores {
    pub fn heard(&self) -> Heard {
        self.0.lock().heard
    }

    /// No restore that has yet to be [heard](Self::heard) of begins until the result is dropped.
    pub fn hold_back(&self) -> watch::Receiver<()> {
        self.0.lock().calls.subscribe()
    }

    pub fn note_new_key(&self, key: Key) {
        push_within(&mut self.0.lock().used, key, MAX_KEYS_TO_READ);
    }

    pub fn next_to_read(&self) -> Option<Unread> {
        self.0.lock().unread.pop()
    }

    /// A key that was not read is tried again, while its restore waits.
    pub fn note_read(&self, unread: Unread, was_read: bool) {
        if was_read {
            unread.left.send_modify(|left| *left -= 1);
        } else if !unread.left.is_closed() {
            self.0.lock().unread.push(unread);
        }
    }

    pub async fn follow(&self, plan: &Plan, context: &RoleContext) -> ! {
        if !plan.store.has_restore() {
            pending().await
        }
        let (mut changes, ack) =
            (context.store.watch(&agent::RESTORE_NOTICE), agent::RESTORE_ACKS.key(&context.name));
        loop {
            match changes.next().await.map(|entry| entry.map(|entry| entry.value)) {
                Ok(Some(notice)) => {
                    let (has_read_all, reads) =
                        (self.hear(notice).await, agent::RESTORE_READS.key(&context.name));
                    while has_read_all && context.store.put(&reads, &notice.number).await.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                    while !notice.is_over && context.store.put(&ack, &notice.number).await.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                }
                Ok(None) => {}
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Returns once every call has ended that was begun in ignorance of this restore, with whether all their keys have been
    /// read since.
    async fn hear(&self, RestoreNotice { number, is_over, is_urgent }: RestoreNotice) -> bool {
        let earlier = {
            let mut state = self.0.lock();
            let is_new = state.heard.announced != number;
            state.heard = Heard { announced: number, finished: is_over.then(Instant::now) };
            is_new.then(|| (std::mem::take(&mut state.calls), std::mem::take(&mut state.used)))
        };
        let Some((calls, keys)) = earlier else { return false };
        calls.closed().await;
        if is_urgent || is_over {
            return false;
        }
        let (is_whole, (left, mut progress)) = (keys.len() < MAX_KEYS_TO_READ, watch::channel(keys.len()));
        self.0.lock().unread = keys.into_iter().map(|key| Unread { key, left: left.clone() }).collect();
        let is_done = timeout(MAX_READING_TIME, progress.wait_for(|left| *left == 0)).await.is_ok();
        self.0.lock().unread.clear();
        is_whole && is_done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_notice_is_acknowledged_once_the_calls_before_it_have_ended() {
        let (restores, long) = (Restores::default(), Duration::from_secs(3600));
        let earlier = restores.hold_back();
        let mut hearing =
            std::pin::pin!(restores.hear(RestoreNotice { number: 1, is_over: false, is_urgent: false }));
        assert!(timeout(long, &mut hearing).await.is_err());
        assert_eq!(restores.heard().announced, 1);
        let _later = restores.hold_back();
        drop(earlier);
        assert!(timeout(long, hearing).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn the_keys_count_as_read_only_if_all_were_and_an_urgent_restore_waits_for_none() {
        for (is_urgent, outcomes, expected) in [
            (false, &[false, true, true][..], (true, Duration::ZERO)),
            (false, &[true, false], (false, MAX_READING_TIME)),
            (true, &[], (false, Duration::ZERO)),
        ] {
            let (restores, began) = (Restores::default(), Instant::now());
            [1, 2].into_iter().for_each(|key| restores.note_new_key(Key(key)));
            let reads = async {
                tokio::task::yield_now().await;
                outcomes
                    .iter()
                    .for_each(|&was_read| restores.note_read(restores.next_to_read().unwrap(), was_read));
            };
            let (has_read_all, ()) =
                tokio::join!(restores.hear(RestoreNotice { number: 1, is_over: false, is_urgent }), reads);
            assert_eq!((has_read_all, began.elapsed()), expected);
        }
    }
}
