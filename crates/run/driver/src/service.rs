//! The driver's main loop: it sets up, and then serves the controller's requests.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use adapters::{Adapter, Key, Retries, Unsupported};
use anyhow::{Context, anyhow};
use clock_sync::Follower;
use coordination::timeouts::{DRIVER_CLOCK_TIMEOUT, HEARTBEAT_TTL};
use coordination::{ActiveTime, Coordinator, RoleContext};
use history::{Interval, NodeId, Time};
use plan::HomeKeys;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use recorder::{RecordedLog, Writer};
use results::Payloads;
use results::event_log::{EventLog, IncidentKind, RunEvent};
use rpc::Router;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Mutex, MutexGuard, Notify, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::info;

use crate::activity::{Activity, RecentActivity, placing};
use crate::delays::Delays;
use crate::lanes::Lanes;
use crate::outstanding::Outstanding;
use crate::overtime::Overtime;
use crate::pause::Pause;
use crate::progress::Scoreboard;
use crate::readiness::{CHECKING_DRIVERS, ReadinessCheck};
use crate::replies::Replies;
use crate::requests::WhenTaken;
use crate::restores::Restores;
use crate::saved_keys::OldKeys;
use crate::served::Served;
use crate::shared_queues::SharedQueues;
use crate::suspension::Suspension;
use crate::unacknowledged::Unacknowledged;
use crate::wait_log::WaitLog;
use crate::wait_time::WaitTime;
use crate::waits::{self, Kind, Part, Subject, Waits};
use crate::wide_skew::WideSkew;
use crate::worker::WorkerContext;
use crate::workload::{Resources, Workload};
use crate::workloads::{self, Compactions};
use crate::{
    Begin, Close, Disturbances, Drain, Drained, HangUp, HasUnanswered, Pacing, Poll, Prepare, Prepared,
    Progress, Publish, ReadFinally, Reconnect, RetiredQueues, RetryUnserved, RetryWrites, Search, Searched,
    Settings, Shares, Stop, Suspend, Undelivered, UntriedWrites, stragglers,
};

/// The timeout for one attempt to prepare the store, and the pause between two attempts.
const PREPARE_RETRIES: Retries =
    Retries { pause: Duration::from_millis(20), first_wait: Duration::from_secs(10) };
/// How long a poll waits for the latest service to be recorded. After that it reports the last that was.
const RECORDING_WAIT: Duration = Duration::from_millis(100);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns only with an error: a driver that can't record, or can't tell the time, must die and be replaced.
pub async fn serve(context: RoleContext) -> anyhow::Result<()> {
    let Settings { plan, target, .. } = context.settings()?;
    let launcher = Some(Arc::new(sandbox::Launcher::inherited()?));
    let (members, mut changes) = (target.members.clone(), context.store.watch(&agent::TOPOLOGY));
    let follow_membership = async {
        loop {
            match changes.next().await {
                Ok(Some(topology)) => members.set(topology.value.serving(&plan.store)),
                Ok(None) => {}
                // The driver's lease decides whether an outage of the coordination store ends it.
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    tokio::select! {
        failed = serve_as_given(context, adapters::past_saved_keys(adapters::open(&plan.store.adapter, target.with_own_keys(&plan), launcher.clone())?, &plan.store), launcher) => failed,
        never = follow_membership => never,
    }
}

/// As [`serve`], with this adapter in place of the plan's.
pub async fn serve_with(context: RoleContext, adapter: Arc<dyn Adapter>) -> anyhow::Result<()> {
    serve_as_given(context, adapter, None).await
}

/// Without a `launcher`, the plan's own check of readiness can't be run.
async fn serve_as_given(
    context: RoleContext,
    adapter: Arc<dyn Adapter>,
    launcher: Option<Arc<sandbox::Launcher>>,
) -> anyhow::Result<()> {
    allow_many_connections()?;
    let (fatal, mut errors) = mpsc::channel(1);
    let driver = Arc::new(Driver::new(&context, adapter, launcher.clone(), fatal).await?);
    let router = Router::new(driver.clone())
        .on(Driver::prepare)
        .on(Driver::begin)
        .on(Driver::pace)
        .on(Driver::take_share)
        .on(Driver::suspend)
        .on(Driver::poll)
        .on(Driver::publish)
        .on(Driver::undelivered)
        .on(Driver::retire_queues)
        .on(Driver::when_taken)
        .on(Driver::stop)
        .on(Driver::retry_unserved)
        .on(Driver::retry_writes)
        .on(Driver::untried_writes)
        .on(Driver::read_finally)
        .on(Driver::note_disturbances)
        .on(Driver::hang_up)
        .on(Driver::drain)
        .on(Driver::search)
        .on(Driver::has_unanswered)
        .on(Driver::reconnect)
        .on(Driver::close);
    let WorkerContext { replies, follower, outstanding, delays, log, taken, .. } = &*driver.worker_context;
    let is_fifo = driver.settings.plan.workload.model == history::Model::FifoQueue;
    let check_readiness = async {
        if let Some(launcher) = launcher.filter(|_| driver.settings.slot() < CHECKING_DRIVERS) {
            let (plan, worker_context) = (&driver.settings.plan, &*driver.worker_context);
            let check = ReadinessCheck { plan, store: &context.store, worker_context, launcher };
            driver.stopping.run_until_cancelled(check.run(&driver.paced)).await;
        }
        pending().await
    };
    let work = async {
        let failed = tokio::select! {
            never = context.listener.serve(router) => never,
            never = outstanding.detect_stalls() => never,
            never = follower.detect_cut_off(&context) => never,
            failed = driver.keep_stream(context.active_time()) => failed,
            error = driver.log.broken() => Err(error),
            never = driver.record_service() => never,
            never = driver.wait_log.run(&driver.worker_context) => never,
            never = driver.keep_renewing_clients() => never,
            never = check_readiness => never,
            never = taken.follow_drivers(&context), if is_fifo => never,
            never = driver.restores.follow(&driver.settings.plan, &context) => never,
            Some(error) = errors.recv() => Err(error),
        };
        timeout(HEARTBEAT_TTL, replies.flush()).await.ok();
        failed
    };
    let lag = async {
        follower.fresh().await;
        let limit = driver.settings.plan.store.objectives.latency;
        let (log, adapter) = (&*driver.worker_context.log, &driver.worker_context.adapter);
        crate::lag::keep_logging(limit, log, || follower.now().middle(), || adapter.take_stop()).await
    };
    tokio::select! {
        failed = work => failed,
        never = lag => never,
        never = delays.keep_logging(&**log, || follower.now().middle()) => never,
        never = replies.keep_logging(&*driver.worker_context.log, follower) => never,
    }
}

fn allow_many_connections() -> anyhow::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("can't raise the limit on open files")
}

struct Driver {
    settings: Settings,
    store: Coordinator,
    launcher: Option<Arc<sandbox::Launcher>>,
    /// As [`Lanes::lost`].
    lost_nodes: Arc<parking_lot::Mutex<BTreeSet<NodeId>>>,
    worker_context: Arc<WorkerContext>,
    log: Arc<RecordedLog>,
    writer: Writer,
    scoreboard: Scoreboard,
    compactions: Arc<parking_lot::Mutex<Compactions>>,
    restores: Restores,
    /// Locked by the phase in progress, and `None` once the stream is closing.
    workload: Mutex<Option<Box<dyn Workload>>>,
    /// The stamp of the last exchange that was written to the stream.
    exchanged: watch::Sender<Time>,
    /// The latest service that the record would show even if this driver died now.
    recorded: watch::Sender<Option<Served<Instant>>>,
    wait_log: WaitLog,
    /// Whether a last retry has gone unserved. The run can't pass then, so no more are made.
    has_unserved_write: AtomicBool,
    /// The parts whose writes were waiting when the load ended, until they are retried.
    last_writes: parking_lot::Mutex<Vec<(Key, Part)>>,
    /// Those that could not be, since this driver was cut off.
    untried: parking_lot::Mutex<Vec<(u64, Part)>>,
    paced: Notify,
    polled: Notify,
    begun: AtomicBool,
    has_hung_up: AtomicBool,
    is_skew_over_limit: AtomicBool,
    suspension: Suspension,
    stopping: CancellationToken,
    closing: CancellationToken,
    closed: CancellationToken,
    fatal: mpsc::Sender<anyhow::Error>,
}

impl Driver {
    async fn new(
        context: &RoleContext,
        adapter: Arc<dyn Adapter>,
        launcher: Option<Arc<sandbox::Launcher>>,
        fatal: mpsc::Sender<anyhow::Error>,
    ) -> anyhow::Result<Driver> {
        let settings: Settings = context.settings()?;
        let Settings { plan, target, .. } = &settings;
        let (clock, numbers) = (settings.clock(), settings.workers()?);
        let log = Arc::new(RecordedLog::open(context, settings.policy));
        let (replies, payloads) = (Replies::default(), Payloads::of(&plan.workload));
        replies.note_panics();
        adapter.report_failures_to({
            let replies = replies.clone();
            Box::new(move |failure| replies.note_failure(failure))
        });
        let worker_context = Arc::new(WorkerContext {
            adapter,
            log: log.clone(),
            replies,
            late_replies: Default::default(),
            reservation: (!plan.workload.model.properties().redelivers).then_some(plan.workload.redelivery),
            taken: Default::default(),
            overtime: Overtime::new(plan, settings.workers()?.count()),
            follower: Follower::of_run(
                &context.store,
                &context.dialer,
                clock,
                plan.tester.clock_error.delay,
            )?,
            clock,
            payloads,
            old_keys: OldKeys::of(
                plan.store.saved_keys(&context.folder)?,
                settings.slot(),
                plan.role_counts().drivers,
            ),
            checks_revisions: plan.checks_revisions(),
            keep_payloads: plan.tester.keep_payloads,
            settling: Default::default(),
            shared_queues: SharedQueues::new(plan).map(Into::into),
            timeout: plan.workload.timeout,
            commit_interval: settings.policy.commit_interval,
            records_ahead: !plan.record_ahead().is_zero(),
            activity: Activity::default(),
            outstanding: Outstanding::new(),
            delays: Delays::new(
                plan.store.objectives.latency,
                plan.workload.timeout,
                (plan.serves() == plan::Serves::All).then_some(plan.workload.leader_share),
            ),
            unacknowledged: Unacknowledged::default(),
            served: parking_lot::Mutex::default(),
            waits: parking_lot::Mutex::new(Waits::new(plan, Instant::now())),
            pause: Pause::default(),
            awaiting_store: WaitTime::default(),
            flushing: Default::default(),
            saturation: Default::default(),
            share: 1.0.into(),
        });
        let writer = Writer::open(context, settings.policy, settings.recorded_workers()?, clock).await?;
        let handles: Vec<_> = numbers.map(|number| writer.handle(number)).collect();
        let rng = SmallRng::from_rng(&mut settings.rng());
        let lanes = Lanes::new(
            worker_context.adapter.clone(),
            target.whole(None),
            &plan.workload,
            handles.len().try_into()?,
            rng,
        );
        let lost_nodes = lanes.lost.clone();
        let (scoreboard, restores) = (Scoreboard::default(), Restores::default());
        let resources = Resources {
            settings: settings.clone(),
            worker_context: worker_context.clone(),
            writer: writer.clone(),
            handles,
            lanes,
            scoreboard: scoreboard.clone(),
            restores: restores.clone(),
        };
        let compactions = Arc::default();
        let (exchanged, recorded, polled, begun, stopping, closing, closed) = Default::default();
        let workload = Mutex::new(Some(workloads::open(resources, Arc::clone(&compactions))));
        Ok(Driver {
            wait_log: WaitLog::new(&settings),
            store: context.store.clone(),
            launcher,
            lost_nodes,
            settings,
            worker_context,
            log,
            writer,
            scoreboard,
            compactions,
            restores,
            workload,
            exchanged,
            recorded,
            has_unserved_write: AtomicBool::new(false),
            last_writes: Default::default(),
            untried: Default::default(),
            paced: Notify::new(),
            polled,
            begun,
            has_hung_up: AtomicBool::new(false),
            is_skew_over_limit: AtomicBool::new(false),
            suspension: Suspension::new(&stopping),
            stopping,
            closing,
            closed,
            fatal,
        })
    }

    /// Writes the clock's exchanges into the stream, and at the end closes it.
    async fn keep_stream(&self, time: &ActiveTime) -> anyhow::Result<()> {
        let mut exchanges = self.worker_context.follower.exchanges();
        let plan = &self.settings.plan;
        let mut wide_skew = WideSkew::new(plan.tester.skew_limit, plan.workload.duration);
        let mut write = |exchange: clock::Exchange| {
            self.writer.exchange(exchange);
            if let Some(during) = wide_skew.push(exchange) {
                self.log.append(during, RunEvent::incident(IncidentKind::WideSkew, WideSkew::WHAT));
            }
            if self.begun.load(Ordering::Relaxed) && wide_skew.gives_up(exchange.stamp) {
                self.is_skew_over_limit.store(true, Ordering::Relaxed);
            }
        };
        loop {
            tokio::select! {
                next = time.timeout(DRIVER_CLOCK_TIMEOUT, exchanges.recv()) => {
                    let next = next.with_context(|| format!("no clock has answered for {DRIVER_CLOCK_TIMEOUT:?}"))?;
                    let exchange = next.context("the clock's follower has died")?;
                    write(exchange);
                    self.exchanged.send_replace(exchange.stamp);
                }
                stopped = self.writer.stopped() => return Err(stopped.into()),
                () = self.closing.cancelled() => break,
            }
        }
        // The last operations have no bounds until an exchange follows them.
        let closed_at = self.worker_context.follower.stamp().await;
        while let Ok(exchange) = exchanges.try_recv() {
            write(exchange);
        }
        self.writer.close(closed_at).await?;
        let recorder::Waits { median, p99, longest, failovers, .. } = self.writer.waits();
        info!(?median, ?p99, ?longest, failovers, "starts waited to be recorded");
        self.closed.cancel();
        pending().await
    }

    /// A successful operation is reported only once a later clock exchange is recorded, since until then it
    /// has no upper time bound. A driver that reported it sooner, and then died, could end the load too
    /// early.
    async fn record_service(&self) -> ! {
        loop {
            self.polled.notified().await;
            let WorkerContext { served, waits, adapter, .. } = &*self.worker_context;
            let served = served.lock().snapshot(&waits.lock(), &**adapter);
            if self.record_exchange().await.is_ok() {
                self.recorded.send_replace(Some(served));
            }
        }
    }

    /// Returns once the record has a clock exchange that follows everything so far.
    async fn record_exchange(&self) -> anyhow::Result<()> {
        let stamp = self.worker_context.follower.stamp().await;
        self.exchanged.subscribe().wait_for(|written| written.0 >= stamp.0).await.ok();
        Ok(self.writer.clone().flush().await?)
    }

    /// A recorder gives out a frame only once the next has told it that the first was acknowledged.
    async fn publish(self: Arc<Self>, _: Publish) -> anyhow::Result<()> {
        self.record_exchange().await?;
        self.record_exchange().await
    }

    async fn pace(self: Arc<Self>, Pacing { is_paused }: Pacing) -> anyhow::Result<()> {
        let WorkerContext { pause, adapter, .. } = &*self.worker_context;
        if is_paused && pause.since().is_none() && !self.stopping.is_cancelled() {
            adapter.renew();
            let adapter = adapter.clone();
            tokio::spawn(async move { adapter.close_idle_connections().await });
        }
        pause.set(is_paused, Instant::now());
        self.paced.notify_one();
        Ok(())
    }

    async fn take_share(self: Arc<Self>, Shares(shares): Shares) -> anyhow::Result<f64> {
        let WorkerContext { share, saturation, adapter, .. } = &*self.worker_context;
        *share.lock() = *shares.get(self.settings.slot() as usize).context("this slot has no share")?;
        Ok(saturation.busy_share(&**adapter))
    }

    /// A client that never reconnects fails just as it would if the store were down. So while nothing succeeds, the
    /// store is given several new clients within its limit.
    async fn keep_renewing_clients(&self) -> ! {
        let WorkerContext { served, adapter, .. } = &*self.worker_context;
        let interval = MIN_RENEWAL_INTERVAL.max(self.settings.plan.store.ready.heal / 4);
        while self.stopping.run_until_cancelled(sleep(interval)).await.is_some() {
            if served.lock().has_failed_for(interval) {
                served.lock().needs_new_clients = true;
                adapter.renew();
            }
        }
        served.lock().needs_new_clients = false;
        pending().await
    }

    async fn prepare(self: Arc<Self>, Prepare { within }: Prepare) -> anyhow::Result<Prepared> {
        let attempt = || async {
            match self.worker_context.adapter.prepare().await {
                Err(error) if error.is::<Unsupported>() => Ok(Prepared::Never { why: error.to_string() }),
                outcome => outcome.map(|()| Prepared::Yes),
            }
        };
        let Settings { plan, target, .. } = &self.settings;
        let prepared = match adapters::prepare_all_registers(plan, target, self.launcher.clone()).await {
            Ok(()) => PREPARE_RETRIES.run(within, attempt).await,
            Err(error) => Err(error),
        };
        Ok(prepared.unwrap_or_else(|error| Prepared::No { why: format!("{error:#}") }))
    }

    async fn begin(self: Arc<Self>, Begin { since }: Begin) -> anyhow::Result<RecentActivity> {
        if !self.begun.swap(true, Ordering::Relaxed) {
            self.paced.notify_one();
            let driver = self.clone();
            let load = tokio::spawn(async move { driver.load(since).await });
            tokio::spawn(async move { self.or_die(async { load.await? }.await) });
            return Ok(RecentActivity::default());
        }
        let mut recorded = self.recorded.subscribe();
        self.polled.notify_one();
        timeout(RECORDING_WAIT, recorded.changed()).await.ok();
        let now = || self.worker_context.follower.now().middle();
        let served =
            recorded.borrow().as_ref().map(|served| served.placed(placing(now()))).unwrap_or_default();
        let lacks_probes = self.worker_context.waits.lock().lacks_probes(Instant::now());
        let counted = |it: Interval| if lacks_probes { Interval { until: it.from, ..it } } else { it };
        Ok(RecentActivity {
            served,
            probed: self.wait_log.probed().map(counted),
            is_paused: self.worker_context.pause.since().is_some(),
            ..self.worker_context.activity.recent(&self.worker_context.outstanding, now)
        })
    }

    async fn load(&self, since: Time) -> anyhow::Result<()> {
        self.barrier().await?;
        self.worker_context.catch_up_on_old_keys().await?;
        while let Some(over) = self.suspension.turn_of_the_load().await {
            let Some(workload) = &mut *self.workload.lock().await else { return Ok(()) };
            workload.load(since, over).await?;
            self.worker_context.pause.set(false, Instant::now());
            self.last_writes.lock().extend(self.worker_context.waits.lock().release_all(Instant::now()));
        }
        Ok(())
    }

    async fn suspend(self: Arc<Self>, Suspend { is_suspended }: Suspend) -> anyhow::Result<u64> {
        Ok(self.suspension.set(is_suspended))
    }

    /// Stops the load for the last drain. For one that `is_early`, returns what ends that drain instead.
    fn begin_draining(&self, is_early: bool) -> anyhow::Result<Option<CancellationToken>> {
        if !is_early {
            self.stopping.cancel();
        }
        is_early.then(|| self.suspension.turn_of_a_drain()).transpose()
    }

    /// Separates two clocks' use of the home keys. Whatever this driver or its predecessors have finished
    /// lies before the stamp, both in real time and on the timeline, and whatever begins later lies after it.
    async fn barrier(&self) -> anyhow::Result<()> {
        if self.settings.plan.tester.home_keys != HomeKeys::None {
            self.writer.outlive(|workers| self.settings.shares_home_with(workers)).await?;
            self.worker_context.follower.stamp().await;
        }
        Ok(())
    }

    async fn poll(self: Arc<Self>, _: Poll) -> anyhow::Result<Progress> {
        Ok(self.progress())
    }

    async fn undelivered(
        self: Arc<Self>,
        Undelivered { oldest }: Undelivered,
    ) -> anyhow::Result<Option<u64>> {
        Ok(self.compactions.lock().exchange(oldest))
    }

    async fn stop(self: Arc<Self>, Stop { is_hurried }: Stop) -> anyhow::Result<Progress> {
        drop(self.stop_load().await);
        let WorkerContext { delays, log, follower, .. } = &*self.worker_context;
        delays.log(&**log, || follower.now().middle(), true);
        self.flush().await?;
        if is_hurried {
            self.worker_context.late_replies.give_up();
        }
        // An operation on a home key must end before the barrier.
        self.worker_context.late_replies.settle().await;
        self.barrier().await?;
        Ok(self.progress())
    }

    async fn retry_unserved(self: Arc<Self>, _: RetryUnserved) -> anyhow::Result<bool> {
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let parts = std::mem::take(&mut *self.last_writes.lock());
        self.retry(workload.as_mut(), &parts).await
    }

    async fn retry_writes(self: Arc<Self>, RetryWrites { parts }: RetryWrites) -> anyhow::Result<bool> {
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        self.untried.lock().clear();
        // Then the request is a lost controller's, and nothing would drain what it enqueued.
        let parts = parts.into_iter().filter(|_| !self.has_hung_up.load(Ordering::Relaxed));
        self.retry(workload.as_mut(), &Vec::from_iter(parts.map(|(key, part)| (Key(key), part)))).await
    }

    async fn untried_writes(self: Arc<Self>, _: UntriedWrites) -> anyhow::Result<Vec<(u64, Part)>> {
        Ok(self.untried.lock().clone())
    }

    /// Returns whether every last write so far has been served. The waits are in the record by then.
    async fn retry(&self, workload: &mut dyn Workload, parts: &[(Key, Part)]) -> anyhow::Result<bool> {
        let (waits, mut is_cut_off) = (&self.worker_context.waits, false);
        // One limit is for no more keys than the load samples, since a correct store may be slow.
        for parts in parts.chunks(waits::CAPACITY) {
            if self.has_unserved_write.load(Ordering::Relaxed) {
                break;
            }
            // The failures of a driver that may be cut off from the store would show nothing.
            is_cut_off = is_cut_off || self.wait_log.reach().await.is_cut_off;
            if is_cut_off {
                self.untried.lock().extend(parts.iter().map(|&(key, part)| (key.0, part)));
                continue;
            }
            for &(key, part) in parts {
                let subject = Subject::of(Kind::LastWrite, key, part);
                waits.lock().refused(subject, workload.retry_of_writes(), Instant::now());
            }
            self.or_die(workload.retry_last_writes().await)?;
            let unserved = waits.lock().release_all(Instant::now());
            self.has_unserved_write.store(!unserved.is_empty(), Ordering::Relaxed);
        }
        self.flush().await?;
        // A drain would miss a message that is acknowledged after it.
        self.worker_context.late_replies.settle().await;
        Ok(!self.has_unserved_write.load(Ordering::Relaxed))
    }

    /// Makes a phase's waits durable, before the controller hears that the phase is over.
    async fn flush(&self) -> anyhow::Result<()> {
        self.wait_log.flush(&self.worker_context).await
    }

    async fn note_lost_nodes(&self) -> anyhow::Result<()> {
        let lost = self.store.value(&agent::LOST_NODES).await?;
        *self.lost_nodes.lock() = lost.unwrap_or_default();
        Ok(())
    }

    async fn read_finally(
        self: Arc<Self>,
        ReadFinally { keys, silent }: ReadFinally,
    ) -> anyhow::Result<BTreeSet<NodeId>> {
        self.note_lost_nodes().await?;
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        self.worker_context.catch_up_on_old_keys().await?;
        let silent = self.or_die(workload.read_finally(keys, silent).await)?;
        self.flush().await?;
        Ok(silent)
    }

    async fn retire_queues(
        self: Arc<Self>,
        RetiredQueues(retired): RetiredQueues,
    ) -> anyhow::Result<BTreeMap<u64, u64>> {
        let queues = self.worker_context.shared_queues.as_ref().context("the plan has no spare queues")?;
        Ok(queues.lock().merge(retired))
    }

    async fn when_taken(self: Arc<Self>, WhenTaken { value }: WhenTaken) -> anyhow::Result<Option<Time>> {
        Ok(self.worker_context.taken.when(value).map(|(_, latest)| latest))
    }

    async fn note_disturbances(self: Arc<Self>, report: Disturbances) -> anyhow::Result<()> {
        self.worker_context.settling.lock().hear(report, Instant::now());
        Ok(())
    }

    async fn hang_up(self: Arc<Self>, HangUp { within, is_early }: HangUp) -> anyhow::Result<u64> {
        let resumed = self.begin_draining(is_early)?.unwrap_or_default();
        let _idle = self.workload.lock().await;
        self.has_hung_up.fetch_or(!is_early, Ordering::Relaxed);
        let what = format!("consumers to close and timed-out requests to arrive (gives up after {within:?})");
        self.scoreboard.set_waiting(Some(what));
        self.worker_context.adapter.close_consumers().await;
        // No request to a node that is lost for good will ever arrive.
        self.note_lost_nodes().await?;
        let nodes = (0..).map(NodeId).zip(self.settings.target.nodes.iter().copied());
        let survivors = Vec::from_iter(
            nodes.filter(|(node, _)| !self.lost_nodes.lock().contains(node)).map(|(_, address)| address),
        );
        let left = resumed.run_until_cancelled(stragglers::wait_until_sent(&survivors, within)).await;
        self.scoreboard.set_waiting(None);
        left.context("the load has resumed")?
    }

    async fn drain(self: Arc<Self>, drain: Drain) -> anyhow::Result<Drained> {
        self.note_lost_nodes().await?;
        let resumed = self.begin_draining(drain.is_early)?;
        let mut idle = self.workload.lock().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let drained = self.or_die(workload.drain(drain, resumed).await)?;
        self.flush().await.map(|()| drained)
    }

    async fn search(self: Arc<Self>, search: Search) -> anyhow::Result<Searched> {
        self.note_lost_nodes().await?;
        let resumed = self.begin_draining(search.is_early)?;
        let mut idle = self.workload.lock().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let searched = self.or_die(workload.search(search, resumed).await)?;
        self.flush().await.map(|()| searched)
    }

    async fn has_unanswered(self: Arc<Self>, _: HasUnanswered) -> anyhow::Result<bool> {
        Ok(self.worker_context.waits.lock().has_unanswered_final_request())
    }

    async fn reconnect(self: Arc<Self>, Reconnect { undelivered }: Reconnect) -> anyhow::Result<()> {
        let _idle = self.stop_load().await;
        undelivered
            .into_iter()
            .for_each(|queue| self.worker_context.unacknowledged.note_lost_delivery(Key(queue)));
        self.worker_context.adapter.close_consumers().await;
        Ok(())
    }

    async fn close(self: Arc<Self>, _: Close) -> anyhow::Result<Progress> {
        if self.stop_load().await.take().is_some() {
            self.worker_context.pause.set(false, Instant::now());
            self.worker_context.waits.lock().release_all(Instant::now());
            self.wait_log.flush(&self.worker_context).await?;
        }
        self.scoreboard.set_waiting(None);
        // The adapter reports whatever is still open after that as unanswered.
        self.worker_context.adapter.await_abandoned().await;
        self.worker_context.late_replies.give_up();
        self.worker_context.late_replies.settle().await;
        self.closing.cancel();
        self.closed.cancelled().await;
        self.worker_context.replies.flush().await;
        self.log.flush().await?;
        Ok(self.progress())
    }

    fn progress(&self) -> Progress {
        let is_skew_over_limit = self.is_skew_over_limit.load(Ordering::Relaxed);
        Progress { is_skew_over_limit, ..self.scoreboard.progress(self.writer.waits()) }
    }

    async fn stop_load(&self) -> MutexGuard<'_, Option<Box<dyn Workload>>> {
        self.stopping.cancel();
        let idle = self.workload.lock().await;
        // A drain or a group's final read is a long chain of requests, each of which waits for a commit.
        self.writer.commit_at_once();
        idle
    }

    /// A phase fails only when the record does, and that ends the driver.
    fn or_die<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<T> {
        // If the channel is full, the driver is dying already.
        result.inspect_err(|error| drop(self.fatal.try_send(anyhow!("{error:#}"))))
    }
}
