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
use coordination::RoleContext;
use parking_lot::Mutex;
use plan::Plan;
use results::journal::RestoreNotice;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::written::push_within;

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
    unread: Vec<(Key, watch::Receiver<()>)>,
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

    /// A key to read before the restore that has been announced, which waits while the receiver is held.
    pub fn next_to_read(&self) -> Option<(Key, watch::Receiver<()>)> {
        self.0.lock().unread.pop()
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
                    self.hear(notice).await;
                    while !notice.is_over && context.store.put(&ack, &notice.number).await.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                }
                Ok(None) => {}
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Returns once every call has ended that was begun in ignorance of this restore, and their keys have been read.
    async fn hear(&self, RestoreNotice { number, is_over }: RestoreNotice) {
        let earlier = {
            let mut state = self.0.lock();
            let is_new = state.heard.announced != number;
            state.heard = Heard { announced: number, finished: is_over.then(Instant::now) };
            is_new.then(|| (std::mem::take(&mut state.calls), std::mem::take(&mut state.used)))
        };
        let Some((calls, keys)) = earlier else { return };
        calls.closed().await;
        let reads = watch::Sender::new(());
        self.0.lock().unread = keys.into_iter().map(|key| (key, reads.subscribe())).collect();
        timeout(MAX_READING_TIME, reads.closed()).await.ok();
        self.0.lock().unread.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_notice_is_acknowledged_once_the_calls_before_it_have_ended() {
        let (restores, long) = (Restores::default(), Duration::from_secs(3600));
        let earlier = restores.hold_back();
        let mut hearing = std::pin::pin!(restores.hear(RestoreNotice { number: 1, is_over: false }));
        assert!(timeout(long, &mut hearing).await.is_err());
        assert_eq!(restores.heard().announced, 1);
        let _later = restores.hold_back();
        drop(earlier);
        assert!(timeout(long, hearing).await.is_ok());
    }
}
