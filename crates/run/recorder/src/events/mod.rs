//! Any process's end of the run's events: one stream that it writes, and a reader of all of them.
//!
//! An event stream is a stream with no workers, so it is replicated, fenced and sealed by the code that does so for
//! operations. A process opens its stream with its first event, and keeps its events in memory until recorders take them.

mod committer;
mod follower;
mod packed;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use coordination::{Coordinator, RoleContext, RoleName, watch};
use history::Interval;
use results::event_log::{EventLog, LogError, LoggedEvent, Pending, RunEvent};
use rpc::Dialer;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::committer::Committer;
use self::follower::Follower;
use self::packed::PackedEvents;
use crate::world::{RealWorld, World};
use crate::{Policy, Stopped, lock};

/// The [`EventLog`] of a real run.
pub struct RecordedLog {
    source: RoleName,
    outbox: Arc<Outbox>,
    follower: tokio::sync::Mutex<Follower>,
    /// Every event that has been read.
    events: Mutex<PackedEvents>,
    _committer: AbortOnDropHandle<()>,
}

/// What a log shares with its [`Committer`].
#[derive(Default)]
struct Outbox {
    /// The events that are not committed, oldest first.
    queue: Mutex<VecDeque<LoggedEvent>>,
    progress: watch::Sender<Progress>,
    appended: Notify,
    flushing: Notify,
}

#[derive(Default)]
struct Progress {
    appended: u64,
    committed: u64,
    stopped: Option<Stopped>,
}

impl RecordedLog {
    pub fn open(context: &RoleContext, policy: Policy) -> RecordedLog {
        RecordedLog::open_in(RealWorld::around(context), policy, context.name.clone(), crate::salt(context))
    }

    /// For a process that only reads, and need not be a role of the run. `store` is the run's.
    pub fn reader(store: &Coordinator, dialer: &Dialer) -> RecordedLog {
        let name = "reader".parse().expect("that is a valid name");
        RecordedLog::open_in(Arc::new(RealWorld::of_run(store, dialer)), Policy::default(), name, 0)
    }

    pub(crate) fn open_in(world: Arc<dyn World>, policy: Policy, source: RoleName, salt: u32) -> RecordedLog {
        let outbox = Arc::new(Outbox::default());
        let committer = Committer { world: world.clone(), policy, outbox: outbox.clone() };
        RecordedLog {
            _committer: AbortOnDropHandle::new(tokio::spawn(committer.run(source.clone(), salt))),
            follower: Follower::new(world).into(),
            events: Mutex::default(),
            source,
            outbox,
        }
    }

    /// The events that this process knows without asking, and that a record with the first so many of each source may lack,
    /// as when the recorders are lost or their disks are full. They are those that it has read, and its own that are not
    /// committed.
    pub fn known_beyond(&self, recorded: &BTreeMap<String, usize>) -> Vec<LoggedEvent> {
        let (events, mut known) = (lock(&self.events), Vec::new());
        let mut next = if events.are_among(recorded) { events.count() } else { 0 };
        while next < events.count() {
            let page = events.page_from(next);
            next += page.len();
            known.extend(page.into_iter().filter(|logged| !logged.repeats_episode()));
        }
        drop(events);
        known.extend(lock(&self.outbox.queue).iter().cloned());
        known
    }

    /// Returns if events can no longer be written although the record is still open. The process must then end, or what
    /// it sees would be lost unnoticed.
    pub async fn broken(&self) -> anyhow::Error {
        let is_broken = |progress: &Progress| matches!(progress.stopped, Some(Stopped::Broken(_)));
        let mut progress = self.outbox.progress.subscribe();
        let progress = progress.wait_for(is_broken).await.expect("the outbox has the sender");
        progress.stopped.clone().expect("it has just been matched").into()
    }
}

impl EventLog for RecordedLog {
    fn append(&self, during: Interval, event: RunEvent) {
        let mut queue = lock(&self.outbox.queue);
        queue.push_back(LoggedEvent { source: self.source.to_string(), during, event });
        self.outbox.progress.send_modify(|progress| progress.appended += 1);
        self.outbox.appended.notify_one();
    }

    fn flush(&self) -> Pending<'_, ()> {
        let mut progress = self.outbox.progress.subscribe();
        let wanted = progress.borrow().appended;
        Box::pin(async move {
            if progress.borrow().committed < wanted {
                self.outbox.flushing.notify_one();
            }
            let is_decided = |progress: &Progress| progress.committed >= wanted || progress.stopped.is_some();
            let progress = progress.wait_for(is_decided).await.expect("the outbox has the sender");
            match &progress.stopped {
                Some(why) if progress.committed < wanted => Err(LogError(why.to_string())),
                _ => Ok(()),
            }
        })
    }

    fn read(&self, known: usize) -> Pending<'_, Vec<LoggedEvent>> {
        Box::pin(async move { Ok(self.read_where(known, |_| true).await?.0) })
    }

    fn read_where(
        &self,
        mut known: usize,
        is_wanted: fn(&LoggedEvent) -> bool,
    ) -> Pending<'_, (Vec<LoggedEvent>, usize)> {
        Box::pin(async move {
            let caught_up = self.follower.lock().await.catch_up(&self.events).await;
            caught_up.map_err(|error| LogError(format!("{error:#}")))?;
            let (mut wanted, count) = (Vec::new(), lock(&self.events).count());
            while known < count {
                let page = lock(&self.events).page_from(known);
                known += page.len();
                wanted.extend(page.into_iter().filter(is_wanted));
                if known < count {
                    // The process must go on renewing its lease, and answering.
                    tokio::task::yield_now().await;
                }
            }
            Ok((wanted, known))
        })
    }
}
