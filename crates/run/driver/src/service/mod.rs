//! The driver's main loop: it sets up, and then serves the controller's requests.

mod final_reads;
mod last_writes;
mod load;
mod queues;
mod stream;
mod suspension;

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use adapters::{Adapter, Key, Launcher};
use anyhow::{Context, anyhow};
use clock_sync::Follower;
use coordination::timeouts::HEARTBEAT_TTL;
use coordination::{Coordinator, RoleContext, watch};
use futures::future::BoxFuture;
use history::{NodeId, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use recorder::{RecordedLog, Writer};
use results::Payloads;
use results::obligations::Classifier;
use rpc::Router;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Mutex, MutexGuard, Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::availability::activity::Activity;
use crate::availability::latency_probes::{LatencyProbes, MIN_HELD_REQUESTS};
use crate::availability::outstanding::Outstanding;
use crate::availability::owed::OwedRequests;
use crate::availability::pause::Pause;
use crate::availability::readiness::{CHECKING_DRIVERS, ReadinessCheck};
use crate::availability::recovery_probes::RecoveryProbes;
use crate::availability::successes::RecentSuccesses;
use crate::availability::wait_log::WaitLog;
use crate::availability::waits::{Part, Waits};
use crate::engine::context::WorkerContext;
use crate::engine::lanes::Lanes;
use crate::engine::overdue_calls::OverdueCalls;
use crate::engine::reply_log::ReplyLog;
use crate::engine::wait_time::WaitTime;
use crate::generate::restores::Restores;
use crate::health::adapter_delay::AdapterDelay;
use crate::host::{Host, ThisProcess};
use crate::progress::Scoreboard;
use crate::queues::shared_queues::SharedQueues;
use crate::queues::unacknowledged::Unacknowledged;
use crate::reads::saved_keys::OldKeys;
use crate::service::suspension::Suspension;
use crate::workload::{Resources, Workload};
use crate::workloads::{self, Compactions};
use crate::{Poll, Progress, Settings};

/// Returns only with an error: a driver that can't record, or can't tell the time, must die and be replaced.
pub async fn serve(context: RoleContext) -> anyhow::Result<()> {
    allow_many_connections()?;
    serve_on(context, Arc::new(sandbox::Launcher::inherited()?), Arc::new(ThisProcess)).await
}

/// As [`serve`], on any host, with clients that run where the `launcher` puts them.
pub fn serve_on(
    context: RoleContext,
    launcher: Arc<dyn Launcher>,
    host: Arc<dyn Host>,
) -> BoxFuture<'static, anyhow::Result<()>> {
    Box::pin(serve_with_plans_adapter(context, launcher, host))
}

async fn serve_with_plans_adapter(
    context: RoleContext,
    launcher: Arc<dyn Launcher>,
    host: Arc<dyn Host>,
) -> anyhow::Result<()> {
    let (Settings { plan, target, .. }, launcher) = (context.settings()?, Some(launcher));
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
    let adapter = adapters::open(&plan.store.adapter, target.with_own_keys(&plan), launcher.clone())?;
    let adapter = adapters::past_saved_keys(adapter, &plan.store);
    tokio::select! {
        biased;
        failed = serve_as_given(context, adapter, host, launcher) => failed,
        never = follow_membership => never,
    }
}

/// As [`serve`], with this adapter in place of the plan's, on any host.
pub async fn serve_with(
    context: RoleContext,
    adapter: Arc<dyn Adapter>,
    host: Arc<dyn Host>,
) -> anyhow::Result<()> {
    serve_as_given(context, adapter, host, None).await
}

/// Without a `launcher`, the plan's own check of readiness can't be run.
async fn serve_as_given(
    context: RoleContext,
    adapter: Arc<dyn Adapter>,
    host: Arc<dyn Host>,
    launcher: Option<Arc<dyn Launcher>>,
) -> anyhow::Result<()> {
    let (fatal, mut errors) = mpsc::channel(1);
    let driver = Arc::new(Driver::new(&context, adapter, host, launcher.clone(), fatal).await?);
    let router = Router::new(driver.clone())
        .on(Driver::prepare)
        .on(Driver::begin)
        .on(Driver::pace)
        .on(Driver::hear_of_starvation)
        .on(Driver::burst)
        .on(Driver::take_share)
        .on(Driver::suspend)
        .on(Driver::poll)
        .on(Driver::publish)
        .on(Driver::undelivered)
        .on(Driver::retire_queues)
        .on(Driver::stop)
        .on(Driver::send_owed)
        .on(Driver::retry_unserved)
        .on(Driver::retry_writes)
        .on(Driver::untried_writes)
        .on(Driver::note_unrecovered)
        .on(Driver::read_finally)
        .on(Driver::read_settled)
        .on(Driver::note_disturbances)
        .on(Driver::hang_up)
        .on(Driver::drain)
        .on(Driver::search)
        .on(Driver::has_unanswered)
        .on(Driver::reconnect)
        .on(Driver::close);
    let WorkerContext { replies, follower, outstanding, latency_probes, log, .. } = &*driver.worker_context;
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
            biased;
            never = context.listener.serve(router) => never,
            never = outstanding.detect_stalls() => never,
            never = follower.detect_cut_off(&context) => never,
            failed = driver.keep_stream(context.active_time()) => failed,
            error = driver.log.broken() => Err(error),
            never = driver.record_service() => never,
            never = driver.wait_log.run(&driver.worker_context) => never,
            never = driver.keep_renewing_clients() => never,
            never = check_readiness => never,
            never = driver.restores.follow(&driver.settings.plan, &context) => never,
            Some(error) = errors.recv() => Err(error),
        };
        timeout(HEARTBEAT_TTL, replies.flush()).await.ok();
        failed
    };
    let lag = async {
        follower.fresh().await;
        let plan::Objectives { latency, recovery, .. } = driver.settings.plan.store.objectives;
        let (log, adapter) = (&*driver.worker_context.log, &driver.worker_context.adapter);
        // No probe of the latency waits for a program that is starting, but a write after a heal does.
        let is_held_up = || adapter.take_stop() || recovery.is_some() && adapter.is_starting();
        crate::health::lag::keep_logging(latency.or(recovery), log, || follower.now().middle(), is_held_up)
            .await
    };
    tokio::select! {
        biased;
        failed = work => failed,
        never = lag => never,
        never = latency_probes.keep_logging(&**log, || follower.now().middle()) => never,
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
    launcher: Option<Arc<dyn Launcher>>,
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
    recorded: watch::Sender<Option<RecentSuccesses<Instant>>>,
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
        host: Arc<dyn Host>,
        launcher: Option<Arc<dyn Launcher>>,
        fatal: mpsc::Sender<anyhow::Error>,
    ) -> anyhow::Result<Driver> {
        let settings: Settings = context.settings()?;
        let Settings { plan, target, .. } = &settings;
        let (clock, numbers) = (context.clock.distorted(settings.clock_distortion()), settings.workers()?);
        let log = Arc::new(RecordedLog::open(context, settings.policy));
        let (replies, payloads) = (ReplyLog::default(), Payloads::of(&plan.workload));
        host.report_panics_to({
            let replies = replies.clone();
            Box::new(move |message| replies.note_panic(&message))
        });
        adapter.report_failures_to({
            let replies = replies.clone();
            Box::new(move |failure| replies.note_failure(failure))
        });
        let (objectives, workers) = (plan.store.objectives, numbers.clone().count());
        let waits = Waits::new(plan, Instant::now());
        let worker_context = Arc::new(WorkerContext {
            adapter,
            host: host.clone(),
            log: log.clone(),
            replies,
            late_replies: Default::default(),
            reservation: (!plan.workload.model.properties().redelivers).then_some(plan.workload.redelivery),
            overdue_calls: OverdueCalls::new(plan, settings.workers()?.count()),
            follower: Follower::of_run(
                &context.store,
                &context.dialer,
                clock.clone(),
                plan.tester.clock_error.delay,
            )?,
            clock: clock.clone(),
            payloads,
            old_keys: OldKeys::of(
                plan.store.saved_keys(&context.folder)?,
                settings.slot(),
                plan.role_counts().drivers,
            ),
            checks_revisions: plan.checks_revisions(),
            keep_payloads: plan.tester.keep_payloads,
            settling: Default::default(),
            shared_queues: SharedQueues::new(plan, settings.home()).map(Into::into),
            timeout: plan.workload.timeout,
            commit_interval: settings.policy.commit_interval,
            records_ahead: !plan.record_ahead().is_zero(),
            activity: Activity::default(),
            outstanding: Outstanding::new(),
            latency_probes: LatencyProbes::new(objectives.latency, settings.probe_rate(workers), workers),
            recovery_probes: RecoveryProbes::new(objectives.recovery, workers),
            unacknowledged: Unacknowledged::default(),
            served: RecentSuccesses::of(plan).into(),
            classifier: Classifier::of(&plan.workload),
            owed: OwedRequests::new(plan).into(),
            limit_clock: waits.limit_clock.clone(),
            waits: parking_lot::Mutex::new(waits),
            pause: Pause::default(),
            awaiting_store: WaitTime::default(),
            saturation: Default::default(),
            adapter_delay: AdapterDelay::new(plan),
            share: 1.0.into(),
            burst_until: None.into(),
            is_unrecovered: AtomicBool::new(false),
        });
        let writer = Writer::open(context, settings.policy, settings.recorded_workers()?, clock).await?;
        let handles: Vec<_> = numbers.map(|number| writer.handle(number)).collect();
        let rng = SmallRng::from_rng(&mut settings.rng());
        let mut lanes = Lanes::new(
            worker_context.adapter.clone(),
            target.whole(None),
            &plan.workload,
            handles.len().try_into()?,
            rng,
        );
        lanes.min_held_requests = objectives.latency.map_or(0, |_| MIN_HELD_REQUESTS as u32);
        lanes.limit_probes(settings.probe_rate(workers));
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
            wait_log: WaitLog::new(&settings, host),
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

    async fn poll(self: Arc<Self>, _: Poll) -> anyhow::Result<Progress> {
        Ok(self.progress())
    }

    /// Makes a phase's waits durable, before the controller hears that the phase is over.
    async fn flush(&self) -> anyhow::Result<()> {
        self.wait_log.flush(&self.worker_context).await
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
