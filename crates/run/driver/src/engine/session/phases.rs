//! Runs a group model's workload on every session of a driver, through each phase of a run.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::{Listed, NodeId, Operations, Time};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use results::SuspectGroup;
use results::obligations::Obligation;
use serde_json::Value as Json;
use tokio::sync::{Notify, Semaphore};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::inspections::{Convergence, decide_suspects, inherit, inspect_if_due, suspects};
use super::refusals::RefusalPace;
use super::turns::Turns;
use super::{Part, Phase, PhaseOver, Session, Shared};
use crate::Settings;
use crate::availability::pause::ProbeRate;
use crate::availability::waits::{Due, Kind, Retry, Subject};
use crate::backlog::Backlog;
use crate::engine::client_pool::Pool;
use crate::engine::pace::Pace;
use crate::engine::worker_pool::{SURVEY_INTERVAL, shards, tick_interval};
use crate::workload::{Resources, Workload};

/// The pause before a failed final read is retried, once the load has ended.
const FINAL_READ_RETRY: Duration = Duration::from_millis(25);
/// A settled period lasts at most this long, beyond twice the model's time to settle. An unknown write may land in the first.
const SETTLED_PERIOD_SLACK: Duration = Duration::from_secs(3);
/// Each driver numbers its groups from its own number times this.
pub const GROUPS_PER_DRIVER: u64 = 1_000_000_000;

/// The workload of a group model. One instance serves all the workers of a driver.
#[async_trait]
pub trait SessionWorkload: Send + Sync + 'static {
    type Model: Listed;
    /// What one worker keeps from step to step, such as a consumer or a watch. It is dropped when the load ends.
    type Worker: Default + Send;

    /// Repeated by every worker until the load ends. It must make a call, or sleep.
    async fn step(&self, session: &mut Session<Self::Model>, worker: &mut Self::Worker) -> Result<()>;

    /// A step that should meet the session's [aim](Session::aim). It is repeated after a while if it does not.
    async fn step_owed(&self, session: &mut Session<Self::Model>, worker: &mut Self::Worker) -> Result<()> {
        self.step(session, worker).await
    }

    /// Called before each batch of the final reads that follow the last heal.
    fn begin_final_reads(&self) {}

    /// Reads all that the group holds, and ends with [`Session::call_final`]. It is tried again until it returns true.
    /// A group is read when it retires, and again after the last heal, when it may be another driver's.
    async fn final_read(&self, session: &mut Session<Self::Model>, group: Key) -> Result<bool>;

    /// Ordinary reads that change nothing, and together show what one replica holds of a group. During the load a sample
    /// of the retired groups gets them at every replica, and so does each [suspect](Session::suspect).
    fn whole_reads(
        &self,
        session: &mut Session<Self::Model>,
        group: Key,
    ) -> Vec<<Self::Model as Operations>::Call>;

    /// `None` unless the model lets those reads lag, and has others that must not once the store has settled.
    fn convergence(&self) -> Option<Convergence> {
        None
    }

    /// If a store that had settled could not have given these replies to the whole reads, their hash.
    fn unsettled(&self, _group: Key, _replies: &[<Self::Model as Operations>::Reply]) -> Option<u64> {
        None
    }

    /// What another driver must know to take over a suspect, beyond the group's number.
    fn evidence(&self, _suspect: Key) -> Json {
        Json::Null
    }

    /// Takes in another driver's [`evidence`](Self::evidence).
    fn inherit(&self, _suspect: Key, _evidence: Json) -> Result<()> {
        Ok(())
    }

    /// The same read, as one that must not lag.
    fn settled(read: <Self::Model as Operations>::Call) -> <Self::Model as Operations>::Call {
        read
    }

    /// The parts of its group that a call writes, if its failure may mean that their shards are down.
    fn written_parts(call: &<Self::Model as Operations>::Call) -> Vec<Part>;

    /// The part that a call writes, if the call can't be retried and the workload [notes its refusal](Session::note_refusal).
    fn part_written_once(_call: &<Self::Model as Operations>::Call) -> Option<Part> {
        None
    }

    /// The part that a read, or any call of a final read, goes to, if one part may fail while the others answer.
    fn part_of(_call: &<Self::Model as Operations>::Call) -> Part {
        0
    }

    /// Writes a new value to a part whose last write did not succeed, and returns whether the store answered. The group
    /// may have retired.
    async fn retry_write(&self, session: &mut Session<Self::Model>, group: Key, part: Part) -> Result<bool>;
}

pub(crate) struct Sessions<W: SessionWorkload> {
    workload: Arc<W>,
    shared: Arc<Shared>,
    idle: Vec<Session<W::Model>>,
    settings: Settings,
}

/// One batch of final reads.
struct Unread(Mutex<Backlog<Key>>);

impl<W: SessionWorkload> Sessions<W> {
    pub fn open(
        workload: W,
        Resources { settings, worker_context, writer, handles, lanes, scoreboard, .. }: Resources,
    ) -> Box<dyn Workload> {
        let (drivers, descriptors) =
            (settings.plan.role_counts().drivers, worker_context.host.max_open_files());
        let shared = Arc::new(Shared {
            worker_context,
            writer,
            scoreboard,
            serves: settings.plan.serves(),
            lanes: Mutex::new(lanes),
            pool: Mutex::new(Pool::for_workers(handles.len(), drivers, descriptors)),
            shard_keys: Mutex::default(),
            aimed_steps: Semaphore::new(handles.len().div_ceil(2)),
            awaiting_record: Default::default(),
            refusal_pace: RefusalPace::new(settings.rate()),
            next_group: Mutex::new(u64::from(settings.number) * GROUPS_PER_DRIVER),
            retired: Arc::default(),
            offers: Mutex::default(),
            failing: Mutex::default(),
            last_failure: Mutex::default(),
            inspections: Mutex::default(),
            written_parts: |call| W::Model::unwrap_call(call).map(W::written_parts).unwrap_or_default(),
            part_written_once: |call| W::Model::unwrap_call(call).and_then(W::part_written_once),
            part_of: |call| W::Model::unwrap_call(call).map(W::part_of).unwrap_or_default(),
            nodes: settings.target.nodes.len(),
        });
        let mut seeds = settings.rng();
        let session = |handle| Session {
            shared: shared.clone(),
            phase: Arc::default(),
            handle,
            rng: SmallRng::from_rng(&mut seeds),
            values_made: 0,
            is_urgent: false,
            is_inspecting: false,
            has_turn: false,
            was_refused: false,
            has_probed: false,
            aim: None,
            size_of_retry: None,
            last_write: Instant::now(),
            model: PhantomData,
        };
        Box::new(Sessions {
            workload: Arc::new(workload),
            idle: handles.into_iter().map(session).collect(),
            shared,
            settings,
        })
    }

    /// Gives each session to `work`, and waits for all of them.
    async fn run<F>(&mut self, phase: Phase, work: impl Fn(Arc<W>, Session<W::Model>) -> F) -> Result<()>
    where
        F: Future<Output = (Session<W::Model>, Result<()>)> + Send + 'static,
    {
        let (phase, workers) = (Arc::new(phase), self.idle.len());
        let sessions = self.idle.drain(..).map(|session| Session {
            phase: phase.clone(),
            aim: None,
            size_of_retry: None,
            is_inspecting: false,
            was_refused: false,
            ..session
        });
        let mut busy: JoinSet<_> = sessions.map(|session| work(self.workload.clone(), session)).collect();
        let join = async {
            while let Some(done) = busy.join_next().await {
                let (session, result) = done?;
                self.idle.push(session);
                result.or_else(|error| if error.is::<PhaseOver>() { Ok(()) } else { Err(error) })?;
            }
            self.shared.pool.lock().close_all();
            Ok(())
        };
        tokio::select! {
            biased;
            joined = join => joined,
            never = self.shared.keep_ticking(&phase, workers) => never,
            never = self.shared.keep_surveying() => never,
        }
    }
}

#[async_trait]
impl<W: SessionWorkload> Workload for Sessions<W> {
    async fn load(&mut self, since: Time, stop: CancellationToken) -> Result<()> {
        self.shared.survey().await;
        stop.run_until_cancelled(self.shared.worker_context.follower.fresh()).await;
        let pace =
            Pace::new(self.settings.rate(), self.idle.len(), self.shared.scoreboard.clone(), Instant::now())
                .with_bursts(self.settings.added_by_bursts());
        let turns = Turns::new(
            pace,
            ProbeRate::new(
                &self.settings.plan,
                self.idle.len(),
                self.shared.worker_context.limit_clock.clone(),
            ),
        );
        let phase =
            Phase { load: Some((since, turns)), writes: Some(Kind::Write), over: stop, ..Phase::default() };
        self.run(phase, |workload, mut session| async move {
            let result = offer_load(&*workload, &mut session).await;
            (session, result)
        })
        .await
    }

    fn retry_of_writes(&self) -> Retry {
        Retry::Directly
    }

    async fn retry_last_writes(&mut self) -> Result<()> {
        self.shared.survey().await;
        let (over, context) = (CancellationToken::new(), self.shared.worker_context.clone());
        let phase = Phase { writes: Some(Kind::LastWrite), over: over.clone(), ..Phase::default() };
        let retries = self.run(phase, |workload, mut session| async move {
            let result = keep_retrying(&*workload, &mut session).await;
            (session, result)
        });
        let end = async {
            while context.waits.lock().has_time_left(Kind::LastWrite, Instant::now()) {
                sleep(FINAL_READ_RETRY).await;
            }
            over.cancel();
        };
        tokio::join!(retries, end).0
    }

    async fn read_settled(&mut self, inherited: Vec<SuspectGroup>, resumed: CancellationToken) -> Result<()> {
        let Some(Convergence { within, .. }) = self.workload.convergence() else { return Ok(()) };
        inherit(&*self.workload, &mut self.shared.inspections.lock().watchlist, inherited)?;
        self.shared.survey().await;
        let (over, is_first) = (resumed.child_token(), AtomicBool::new(true));
        let phase = Phase { writes: Some(Kind::Write), over: over.clone(), ..Phase::default() };
        let reads = self.run(phase, |workload, mut session| {
            let is_reader = is_first.swap(false, Ordering::Relaxed);
            async move {
                let result =
                    if is_reader { decide_suspects(&*workload, &mut session, within).await } else { Ok(()) };
                (session, result)
            }
        });
        let give_up = async {
            sleep(2 * within + SETTLED_PERIOD_SLACK).await;
            over.cancel();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            done = reads => done?,
            () = give_up => {}
        }
        let watchlist = &mut self.shared.inspections.lock().watchlist;
        // A period that the controller gave up was no chance to decide anything.
        if !resumed.is_cancelled() {
            watchlist.end_settled_period();
        }
        self.shared.scoreboard.set_suspects(suspects(&*self.workload, watchlist));
        self.shared.scoreboard.set_suspects_a_loss(false);
        Ok(())
    }

    async fn read_finally(
        &mut self,
        mut keys: Vec<u64>,
        silent: BTreeSet<NodeId>,
    ) -> Result<BTreeSet<NodeId>> {
        if !silent.is_empty() {
            return Ok(silent);
        }
        self.shared.survey().await;
        self.workload.begin_final_reads();
        // The checkers keep retired groups on disk, in about this order.
        keys.sort_unstable();
        let unread = Arc::new(Unread(Mutex::new(keys.into_iter().map(Key).collect())));
        let (over, limit) =
            (CancellationToken::new(), self.shared.worker_context.final_reads_timeout(&self.settings.plan));
        let progress = Arc::new(Notify::new());
        let phase = Phase { over: over.clone(), progress: progress.clone(), ..Phase::default() };
        let clock = self.shared.worker_context.silence_clock();
        let give_up = async {
            loop {
                tokio::select! {
                    biased;
                    () = progress.notified() => {}
                    () = clock.sleep(limit) => break,
                }
            }
            over.cancel();
            std::future::pending().await
        };
        let reads = self.run(phase, |workload, mut session| {
            let unread = unread.clone();
            async move {
                let result = unread.read(&*workload, &mut session).await;
                (session, result)
            }
        });
        tokio::select! {
            biased;
            done = reads => done?,
            () = give_up => {}
        }
        let mut failing = self.shared.failing.lock().clone();
        let members = self.shared.lanes.lock().members().to_vec();
        for owed_by in self.shared.worker_context.waits.lock().failing_nodes() {
            failing.extend(members.iter().filter(|&&node| owed_by.is_none_or(|owed_by| owed_by == node)));
        }
        Ok(if over.is_cancelled() { failing } else { silent })
    }
}

async fn offer_load<W: SessionWorkload>(workload: &W, session: &mut Session<W::Model>) -> Result<()> {
    let mut worker = W::Worker::default();
    while !session.is_stopping() {
        send_owed(workload, session, &mut worker).await?;
        retry_if_due(workload, session).await?;
        let retired = session.shared.retired.lock().take_due();
        retired.inspect(|&group| session.shared.worker_context.waits.lock().retire(group, Instant::now()));
        match retired {
            Some(group) => match workload.final_read(session, group).await {
                Ok(true) => session.note_retired(group),
                // The load may resume after a suspension has ended this read.
                unfinished => {
                    session.shared.retired.lock().unfinished.push_back(group);
                    unfinished?;
                }
            },
            None => inspect_if_due(workload, session).await?,
        }
        workload.step(session, &mut worker).await?;
        session.is_urgent = false;
        yield_now().await;
    }
    Ok(())
}

async fn send_owed<W: SessionWorkload>(
    workload: &W,
    session: &mut Session<W::Model>,
    worker: &mut W::Worker,
) -> Result<()> {
    let shared = session.shared.clone();
    let Ok(_permit) = shared.aimed_steps.try_acquire() else { return Ok(()) };
    // Obligations that stay unmet keep coming due, and must not keep the only worker from its retries.
    let due = shared.worker_context.owed.lock().count_due();
    for _ in 0..due {
        let Some(due) = shared.worker_context.owed.lock().take_due() else { break };
        session.aim = Some(due.obligation);
        workload.step_owed(session, worker).await?;
        (session.aim, session.is_urgent) = (None, false);
    }
    Ok(())
}

async fn retry_if_due<W: SessionWorkload>(workload: &W, session: &mut Session<W::Model>) -> Result<()> {
    let (shared, issued) = (session.shared.clone(), Instant::now());
    let Some(kind) = session.phase.writes else { return Ok(()) };
    let due = match shared.worker_context.waits.lock() {
        mut waits if kind == Kind::LastWrite || shared.is_paused(&session.phase) => waits.probe(issued, Some),
        mut waits => waits.retry(issued, Some),
    };
    if let Some(Due { key, part, node, .. }) = due {
        session.aim = node.map(Obligation::Node);
        session.make_urgent();
        session.size_of_retry = shared.worker_context.owed.lock().size_of_retry(key);
        if workload.retry_write(session, key, part).await? {
            shared.worker_context.waits.lock().served(Subject::of(kind, key, part), issued, Instant::now());
        }
        (session.aim, session.is_urgent, session.size_of_retry) = (None, false, None);
    }
    Ok(())
}

/// See [`crate::availability::last_retries`].
async fn keep_retrying<W: SessionWorkload>(workload: &W, session: &mut Session<W::Model>) -> Result<()> {
    loop {
        retry_if_due(workload, session).await?;
        session.sleep(FINAL_READ_RETRY).await?;
    }
}

impl Unread {
    async fn read<W: SessionWorkload>(&self, workload: &W, session: &mut Session<W::Model>) -> Result<()> {
        session.outlast_skew(Instant::now()).await?;
        loop {
            let Some(group) = self.0.lock().pop() else { return Ok(()) };
            if workload.final_read(session, group).await? {
                session.note_progress();
            } else {
                session.sleep(FINAL_READ_RETRY).await?;
                self.0.lock().push(group, true);
            }
        }
    }
}

impl Shared {
    async fn keep_ticking(&self, phase: &Phase, workers: usize) -> ! {
        let mut ticks = tick_interval(&self.worker_context);
        loop {
            ticks.tick().await;
            let is_paused = self.is_paused(phase);
            self.pool.lock().keep_idle_clients(!is_paused);
            let mut lanes = self.lanes.lock();
            lanes.review(Instant::now());
            let mut shard_keys = self.shard_keys.lock();
            shard_keys.update(&lanes, (0..).map(Key), std::iter::empty());
            self.worker_context.expect_service(&lanes, &shard_keys, phase.load.is_some());
            if let Some((_, turns)) = phase.load.as_ref().filter(|_| !phase.over.is_cancelled()) {
                self.worker_context.tick_probes(Instant::now());
                let waited = self.awaiting_record.take_share(workers);
                let is_able = self.worker_context.follower.is_fresh() && !self.worker_context.is_saturated();
                let tempo = self.worker_context.tempo();
                turns.tick(tempo, if is_able { waited } else { 1.0 }, is_paused.then(|| lanes.in_flight()));
                // One turn lets a session end its step, and the next is for its retry.
                while is_paused && self.worker_context.waits.lock().take_extra_probe() {
                    turns.release_one();
                    turns.release_one();
                }
            }
        }
    }

    async fn keep_surveying(&self) -> ! {
        loop {
            sleep(SURVEY_INTERVAL).await;
            if !self.worker_context.adapter_delay.is_measuring() {
                self.survey().await;
            }
        }
    }

    async fn survey(&self) {
        let shards = shards(&*self.worker_context.adapter).await;
        self.lanes.lock().learn(shards.unwrap_or_default());
    }
}
