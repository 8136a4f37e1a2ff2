//! The nemesis's part of the events from which availability is judged: when a recovery window opens and closes, when
//! the store was ready, and for how long the cluster was watched.
//!
//! Nothing here is handed to a successor. It logs its own heal, and the verdict takes the first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use history::{Interval, Time};
use parking_lot::Mutex;
use results::event_log::{EventLog, HealthEvent, LogError, LoggedEvent, RunEvent, ServiceEvent};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::wait_pace;

/// A nemesis that can't record goes on healing. What it then fails to log can only prevent a pass.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// A check that fails this shortly before one that succeeds may only have used a connection that a fault had broken.
const RECONNECT_TIME: Duration = Duration::from_millis(100);

pub(crate) struct Windows {
    cluster: Arc<dyn Cluster>,
    log: Arc<dyn EventLog>,
    appended: Notify,
    /// The load is paused for as long as a receiver lives.
    pauses: watch::Sender<()>,
    state: Mutex<State>,
}

struct State {
    is_open: bool,
    /// Whether a script opened it, and has yet to end.
    is_within_script: bool,
    opened: Time,
    /// When the store was first found ready in the open window.
    ready: Option<Time>,
    /// Until then, when the latest checks that said no were asked, and what they said. The oldest is first.
    refusals: VecDeque<(Time, String)>,
    watched: Interval,
    /// A window that a predecessor left open.
    inherited: Option<Inherited>,
    stopped_waiting: Option<Time>,
    /// When this nemesis first stopped waiting for a store that has not been ready since.
    overdue_since: Option<Time>,
}

#[derive(Clone, Copy)]
pub(crate) struct Inherited {
    pub opened: Time,
    /// Whether an operator action was waiting in it for the store to be ready.
    pub is_awaited_by_action: bool,
}

/// Keeps the load paused.
pub(crate) struct Paused {
    _pause: watch::Receiver<()>,
}

impl Windows {
    pub fn new(
        cluster: Arc<dyn Cluster>,
        log: Arc<dyn EventLog>,
        logged: &[LoggedEvent],
        has_episodes: bool,
    ) -> Windows {
        let (mut inherited, mut stopped_waiting, mut is_first) = (None::<Inherited>, None, !has_episodes);
        let mut within_script = None;
        for logged in logged {
            let opened =
                |is_awaited_by_action| Some(Inherited { opened: logged.during.from, is_awaited_by_action });
            match logged.event {
                RunEvent::Service(ServiceEvent::Healed) => {
                    (inherited, within_script) = (inherited.or(opened(false)), None)
                }
                RunEvent::Service(ServiceEvent::HealedWithinScript) => {
                    within_script = Some(logged.during.from)
                }
                RunEvent::Service(ServiceEvent::HealedWithinAction) => inherited = opened(true),
                RunEvent::Service(
                    ServiceEvent::Disturbed
                    | ServiceEvent::Interrupted
                    | ServiceEvent::RestartedAfterDiskFault { .. },
                ) => (inherited, within_script, is_first) = (None, None, false),
                RunEvent::Health(HealthEvent::ClusterWatched) => stopped_waiting = Some(logged.during.until),
                _ => {}
            }
        }
        let now = cluster.now().latest;
        if let Some(from) = within_script {
            // The predecessor may have injected the script's next fault, and been lost before that was recorded.
            log.append(Interval { from, until: now }, RunEvent::Service(ServiceEvent::Interrupted));
        }
        // The load begins only once the store is ready.
        let (ready, watched) = (is_first.then_some(now), Interval { from: now, until: now });
        let state = Mutex::new(State {
            is_open: is_first,
            is_within_script: false,
            opened: now,
            ready,
            refusals: VecDeque::new(),
            watched,
            inherited,
            stopped_waiting,
            overdue_since: None,
        });
        Windows { cluster, log, appended: Notify::new(), pauses: watch::Sender::new(()), state }
    }

    pub fn append(&self, during: Interval, event: ServiceEvent) {
        self.log_event(during, RunEvent::Service(event));
    }

    pub fn log_event(&self, during: Interval, event: RunEvent) {
        self.log.append(during, event);
        self.appended.notify_one();
    }

    pub fn append_now(&self, event: ServiceEvent) {
        let now = self.cluster.now();
        self.append(Interval { from: now.earliest, until: now.latest }, event);
    }

    pub async fn flush(&self) {
        if !matches!(timeout(FLUSH_TIMEOUT, self.log.flush()).await, Ok(Ok(()))) {
            tracing::warn!("the latest events could not be recorded within {FLUSH_TIMEOUT:?}");
        }
    }

    /// Flushes each event soon, so that a wait for the store need not.
    pub async fn keep_flushing(&self) -> ! {
        loop {
            self.appended.notified().await;
            self.flush().await;
        }
    }

    /// Logs that the cluster is `healed`, unless a window is open. One that a script has left open goes on, and now owes more.
    pub fn open(&self, healed: ServiceEvent) {
        let mut state = self.state.lock();
        let is_new = !std::mem::replace(&mut state.is_open, true);
        if is_new {
            state.opened = self.cluster.now().earliest;
        }
        if is_new || state.is_within_script {
            state.is_within_script = healed == ServiceEvent::HealedWithinScript;
            self.append_now(healed);
        }
    }

    /// Logs why the window ends, if one is open. That happened at some time `since` then, or else now.
    pub fn close(&self, why: ServiceEvent, since: Option<Time>) {
        let (mut state, now) = (self.state.lock(), self.cluster.now());
        self.log_refusals(&mut state, since.unwrap_or(now.earliest));
        let inherited = state.inherited.take();
        if std::mem::take(&mut state.is_open) || inherited.is_some() {
            let opened = inherited.map_or(state.opened, |inherited| inherited.opened);
            let from = wait_pace::later(opened, since.unwrap_or(now.earliest));
            self.append(Interval { from, until: now.latest }, why);
        }
        (state.ready, state.overdue_since) = (None, None);
    }

    /// When this nemesis opened its latest window.
    pub fn opened(&self) -> Time {
        self.state.lock().opened
    }

    pub fn inherited(&self) -> Option<Inherited> {
        let state = self.state.lock();
        state.inherited.filter(|_| !state.is_open)
    }

    /// The store has said no to a check that was `asked` then.
    pub fn note_refusal(&self, asked: Time, detail: String) {
        let mut state = self.state.lock();
        if state.is_open && state.ready.is_none() && asked.0 >= state.opened.0 {
            state.refusals.push_back((asked, detail));
            while state.refusals.get(1).is_some_and(|(next, _)| asked.since(*next) >= RECONNECT_TIME) {
                state.refusals.pop_front();
            }
        }
    }

    /// Logs for how long the store said no, in a wait for readiness that `ended` then.
    fn log_refusals(&self, state: &mut State, ended: Time) {
        let last = state.refusals.drain(..).rfind(|(asked, _)| ended.since(*asked) >= RECONNECT_TIME);
        if let Some((until, detail)) = last {
            let refusal = ServiceEvent::Readiness { is_ready: false, detail };
            self.append(Interval { from: state.opened, until }, refusal);
        }
    }

    /// The store has said yes to a check that was `asked` then.
    pub fn note_ready(&self, asked: Time) {
        let (mut state, until) = (self.state.lock(), self.cluster.now().latest);
        state.overdue_since = None;
        if state.is_open || state.inherited.is_some() {
            self.log_refusals(&mut state, asked);
            state.ready = state.ready.or(state.is_open.then_some(until));
            let ready = ServiceEvent::Readiness { is_ready: true, detail: String::new() };
            self.append(Interval { from: asked, until }, ready);
        }
    }

    /// When the open window began, unless the store has been ready in it.
    pub fn unready_since(&self) -> Option<Time> {
        let state = self.state.lock();
        (state.is_open && state.ready.is_none()).then_some(state.opened)
    }

    pub fn ready_at(&self) -> Option<Time> {
        self.state.lock().ready
    }

    /// Returns the latest unbroken interval for which the cluster has been watched. Call it many times a second.
    pub fn watch(&self, is_outage: bool) -> Interval {
        let watched = &mut self.state.lock().watched;
        *watched = wait_pace::watch(*watched, is_outage, self.cluster.now().latest);
        *watched
    }

    pub fn log_watched(&self, watched: Interval) {
        self.log.append(watched, RunEvent::Health(HealthEvent::ClusterWatched));
    }

    /// Waits for as long as recording the events takes, so call it only while no fault is in force.
    pub async fn await_durable(&self) -> Result<(), LogError> {
        self.log.flush().await
    }

    pub fn pause_load(&self) -> Paused {
        Paused { _pause: self.pauses.subscribe() }
    }

    pub fn is_load_paused(&self) -> bool {
        !self.pauses.is_closed()
    }

    pub async fn stop_waiting(&self, detail: String) {
        self.append_now(ServiceEvent::StoppedWaiting { detail });
        self.flush().await;
        let (mut state, now) = (self.state.lock(), Some(self.cluster.now().latest));
        state.stopped_waiting = now;
        state.overdue_since = state.overdue_since.or(now.filter(|_| state.ready.is_none()));
    }

    pub fn overdue_since(&self) -> Option<Time> {
        self.state.lock().overdue_since
    }

    /// When the nemesis last did.
    pub fn stopped_waiting(&self) -> Option<Time> {
        self.state.lock().stopped_waiting
    }
}
