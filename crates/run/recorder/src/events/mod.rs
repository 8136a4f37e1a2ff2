//! Any process's end of the run's events: one stream that it writes, and a reader of all of them.
//!
//! An event stream is a stream with no workers, so it is replicated, fenced and sealed by the code that does so for
//! operations. A process opens its stream with its first event, and keeps its events in memory until recorders take them.

mod committer;
mod follower;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use coordination::{Coordinator, RoleContext, RoleName, watch};
use history::Interval;
use results::event_log::{EventLog, LogError, LoggedEvent, Pending, RunEvent};
use rpc::Dialer;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::committer::Committer;
use self::follower::Follower;
use crate::world::{RealWorld, World};
use crate::{Policy, Stopped, lock};

/// The [`EventLog`] of a real run.
pub struct RecordedLog {
    source: RoleName,
    outbox: Arc<Outbox>,
    follower: tokio::sync::Mutex<Follower>,
    /// Every event that has been read.
    events: Mutex<Vec<LoggedEvent>>,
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

    /// What this process knows without asking: the events that it has read, and its own that are not committed. The
    /// record may lack either, as when the recorders are lost or their disks are full.
    pub fn known(&self) -> Vec<LoggedEvent> {
        lock(&self.events).iter().chain(&*lock(&self.outbox.queue)).cloned().collect()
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
        Box::pin(async move {
            let mut follower = self.follower.lock().await;
            follower.catch_up(&self.events).await.map_err(|error| LogError(format!("{error:#}")))?;
            Ok(lock(&self.events).get(known..).unwrap_or_default().to_vec())
        })
    }
}
