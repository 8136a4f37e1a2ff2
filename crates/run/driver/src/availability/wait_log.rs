//! Logs the driver's long [waits](crate::availability::waits), and the intervals in which it [probed alone](crate::availability::pause).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use coordination::watch;
use history::{Interval, NodeId};
use parking_lot::Mutex;
use results::event_log::{self, HealthEvent, RunEvent, ServiceEvent};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::availability::activity::placing;
use crate::availability::waits::{Kind, MIN_STALL, Report, State, Subject};
use crate::engine::context::WorkerContext;
use crate::{Host, Settings};

const TICK: Duration = Duration::from_millis(25);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct WaitLog {
    settings: Settings,
    host: Arc<dyn Host>,
    unreachable: Mutex<BTreeSet<NodeId>>,
    /// The latest unbroken interval of probing that has been appended to the log, and the latest that is durable.
    appended: watch::Sender<Option<Interval>>,
    durable: Mutex<Option<Interval>>,
    /// When the flush that is under way began.
    flushing_since: Mutex<Option<Instant>>,
}

pub struct Reach {
    /// Whether no node accepts a connection.
    pub is_cut_off: bool,
    /// The nodes that don't even refuse one.
    unreachable: BTreeSet<NodeId>,
}

impl WaitLog {
    pub fn new(settings: &Settings, host: Arc<dyn Host>) -> WaitLog {
        let (unreachable, appended, durable, flushing_since) = Default::default();
        WaitLog { settings: settings.clone(), host, unreachable, appended, durable, flushing_since }
    }

    /// The latest unbroken interval for which the log has this driver probing.
    pub fn probed(&self) -> Option<Interval> {
        *self.durable.lock()
    }

    pub async fn run(&self, context: &WorkerContext) -> ! {
        context.follower.fresh().await;
        tokio::select! {
            biased;
            never = self.keep_logging(context) => never,
            never = self.keep_flushing(context) => never,
            never = self.keep_reaching(context) => never,
        }
    }

    /// Returns once every wait so far is in the record.
    pub async fn flush(&self, context: &WorkerContext) -> anyhow::Result<()> {
        context.waits.lock().report_all(Instant::now());
        log_reports(context);
        Ok(context.log.flush().await?)
    }

    async fn keep_logging(&self, context: &WorkerContext) -> ! {
        let limit = self.settings.plan.store.ready.heal;
        // The interval of probing up to the last tick, and what of it has been appended.
        let (mut probing, mut logged, mut last_tick) = (None::<Interval>, None, Instant::now());
        loop {
            sleep(TICK).await;
            let now = Instant::now();
            // A probe is sent only once it is recorded, so a driver that can't record is not asking.
            let since = self.flushing_since.lock().unwrap_or(now).min(std::mem::replace(&mut last_tick, now));
            let is_clear = context.pause.clear_the_way(limit / 16, now);
            let is_probing = is_clear && now - since < MIN_STALL && context.follower.is_fresh();
            context.waits.lock().set_probing(is_probing, now);
            context.waits.lock().tick(context.activity.last_send(), now);
            log_reports(context);

            let time = context.follower.now().middle();
            if is_probing && probing.is_none() {
                log_controls(context);
            }
            let from = probing.map_or(time, |so_far| so_far.from);
            let so_far = if is_probing { Some(Interval { from, until: time }) } else { probing };
            probing = so_far.filter(|_| is_probing);
            let Some(so_far) = so_far else { continue };
            let piece = Interval { from: logged.unwrap_or(so_far.from), until: so_far.until };
            if !is_probing || piece.until.since(piece.from) >= limit / 16 {
                let (slot, unreachable) = (self.settings.slot(), self.unreachable.lock().clone());
                log_controls(context);
                context.log.append(piece, RunEvent::Health(HealthEvent::Probing { slot, unreachable }));
                self.appended.send_replace(Some(so_far));
                logged = is_probing.then_some(piece.until);
            }
        }
    }

    async fn keep_flushing(&self, context: &WorkerContext) -> ! {
        let mut appended = self.appended.subscribe();
        loop {
            appended.changed().await.expect("we are the sender");
            let probed = *appended.borrow_and_update();
            *self.flushing_since.lock() = Some(Instant::now());
            // A log that fails is a record that has failed, which ends the driver.
            if context.log.flush().await.is_ok() {
                (*self.durable.lock(), *self.flushing_since.lock()) = (probed, None);
            }
        }
    }

    async fn keep_reaching(&self, context: &WorkerContext) -> ! {
        loop {
            let mut is_needed = context.pause.since().is_some();
            while is_needed {
                let Reach { is_cut_off, unreachable } = self.reach().await;
                *self.unreachable.lock() = unreachable;
                context.waits.lock().set_cut_off(is_cut_off, Instant::now());
                sleep(if is_cut_off { 4 * TICK } else { self.settings.plan.store.ready.heal / 8 }).await;
                is_needed = is_cut_off || context.pause.since().is_some();
            }
            self.unreachable.lock().clear();
            sleep(4 * TICK).await;
        }
    }

    /// Opens a bare connection to each node.
    pub async fn reach(&self) -> Reach {
        let (target, mut attempts) = (&self.settings.target, JoinSet::new());
        for node in target.whole(None).nodes {
            let (host, address) = (self.host.clone(), target.address(node));
            attempts.spawn(async move {
                let outcome = timeout(CONNECT_TIMEOUT, host.connect(address)).await;
                (node, outcome.unwrap_or_else(|late| Err(late.into())))
            });
        }
        let outcomes = attempts.join_all().await;
        let is_silent = |error: &io::Error| error.kind() != io::ErrorKind::ConnectionRefused;
        let silent = outcomes.iter().filter(|(_, outcome)| outcome.as_ref().is_err_and(is_silent));
        let unreachable = silent.map(|&(node, _)| node).collect();
        Reach { is_cut_off: outcomes.iter().all(|(_, outcome)| outcome.is_err()), unreachable }
    }
}

fn log_controls(context: &WorkerContext) {
    let place = placing(context.follower.now().middle());
    let pieces = context.waits.lock().take_controls(Instant::now());
    for (from, until, controls) in pieces {
        let during = Interval { from: place(from), until: place(until) };
        context.log.append(during, RunEvent::Health(HealthEvent::Controls(controls)));
    }
}

fn log_reports(context: &WorkerContext) {
    let reports = context.waits.lock().take_reports();
    // The run's time may be unknown until something has been sent.
    if reports.is_empty() {
        return;
    }
    if reports.iter().any(|report| matches!(report.subject.kind, Kind::LastWrite | Kind::Final(_))) {
        log_controls(context);
    }
    let place = placing(context.follower.now().middle());
    for Report {
        subject,
        since,
        until,
        attempts,
        probes,
        probes_by_node,
        failures_by_class,
        sporadic_for,
        state,
    } in reports
    {
        let subject = logged(subject);
        let event = match state {
            State::Unserved => ServiceEvent::Unserved {
                subject,
                attempts,
                probes,
                probes_by_node,
                failures_by_class,
                sporadic_for,
            },
            State::Served => ServiceEvent::Served { subject },
            State::Released => ServiceEvent::Released { subject },
        };
        context.log.append(Interval { from: place(since), until: place(until) }, RunEvent::Service(event));
    }
}

fn logged(subject @ Subject { key, part, kind, node }: Subject) -> event_log::Subject {
    let key = key.filter(|_| !subject.is_hung_node());
    let (kind, is_final) = match kind {
        Kind::Write => ("write", false),
        Kind::Read => ("read", false),
        Kind::LastWrite => ("write", true),
        Kind::Final(kind) => (kind, true),
    };
    event_log::Subject { kind: kind.to_owned(), key: key.map(|key| key.0), part, node, is_final }
}
