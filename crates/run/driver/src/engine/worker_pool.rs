//! Takes each job from its source to the record, to a worker, and back.
//!
//! One task owns all the state and polls every operation, so an operation has no task, timer or channel of its own, and an
//! idle worker costs nothing. Each stage handles all of its jobs before the next begins, which keeps its code in the cache.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use adapters::{Adapter, Client, Key, Shard};
use anyhow::anyhow;
use history::OpId;
use record::{Answer, FrameNo, Start};
use recorder::Writer;
use results::Payloads;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Settings;
use crate::availability::limit_clock::LimitClock;
use crate::availability::waits::{FinalRequest, Outcome};
use crate::engine::client_pool::Pool;
use crate::engine::context::WorkerContext;
use crate::engine::final_timeouts::FinalTimeouts;
use crate::engine::in_flight::InFlight;
use crate::engine::job::{Intent, Job, Source};
use crate::engine::lanes::Lanes;
use crate::engine::starts::{Ahead, QueueLimit, Started};
use crate::engine::worker::{Assignment, Report, Worker, WriteAnswered};
use crate::progress::Scoreboard;
use crate::queues::unacknowledged::Unacknowledged;
use crate::workload::Resources;

/// After so many sends the replies are read, so that a long burst does not widen the intervals of its first operations.
const SENDS_A_TURN: usize = 32;
/// New jobs are looked for whenever a report comes in, and otherwise on a tick. A job can't be sent before
/// the next commit anyway, so a faster tick would only wake the driver for nothing.
const TICKS_A_COMMIT: u32 = 2;
const SHORTEST_TICK: Duration = Duration::from_millis(2);
/// Well under the gap that the pace takes for a stall.
const LONGEST_TICK: Duration = Duration::from_millis(20);
/// The interval and timeout for asking the store who leads. A new leader gets a sweep of reads, and may not
/// last long.
pub const SURVEY_INTERVAL: Duration = Duration::from_millis(150);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

pub struct WorkerPool {
    worker_context: Arc<WorkerContext>,
    writer: Writer,
    /// The frames before this one are known to be durable.
    durable: FrameNo,
    /// The [numbers](Settings::recorded_workers) that have no operation open.
    free_numbers: VecDeque<i64>,
    /// Whether the numbers take turns, so that their next ids keep having values of every size. Otherwise few are in use.
    rotates_numbers: bool,
    workers: usize,
    idle: Vec<Worker>,
    queue_limit: QueueLimit,
    ahead: Ahead,
    /// The jobs on the short path that wait for their commit, or for workers, the oldest first.
    committing: VecDeque<Assignment>,
    /// The same for deliveries that are to be acknowledged. They go first, since each holds a client.
    acknowledging: VecDeque<Assignment>,
    /// The jobs that have a durable start and an idle worker, grouped by node.
    sendable: VecDeque<Assignment>,
    /// A job that found no worker tries again only at a commit or a tick. Sent as each reply came, each would need a packet.
    may_release: bool,
    final_timeouts: FinalTimeouts,
    /// Dropping a sender releases the read that chases a write of that key.
    chased_writes: FxHashMap<Key, oneshot::Sender<()>>,
    pool: Pool,
    lanes: Lanes,
    scoreboard: Scoreboard,
    serves: plan::Serves,
    redelivers: bool,
}

impl WorkerPool {
    pub fn new(
        Resources { settings, worker_context, writer, handles, lanes, scoreboard, .. }: Resources,
    ) -> WorkerPool {
        let (plan, first) = (&settings.plan, handles[0].next_id().worker);
        let (workers, max_ahead) = (handles.len(), Settings::max_ahead(plan) as usize);
        // Jobs are chosen and sent at ticks, so a whole number of those would be missed by a hair half of the time.
        let lead = plan.record_ahead().saturating_sub(worker_context.commit_interval / 2);
        let pool =
            Pool::for_workers(workers, plan.role_counts().drivers, worker_context.host.max_open_files());
        WorkerPool {
            worker_context,
            writer,
            durable: FrameNo(0),
            free_numbers: (first..first + workers as i64 + i64::from(Settings::spare_numbers(plan)))
                .rev()
                .collect(),
            rotates_numbers: Payloads::of(&plan.workload).bands() > 0,
            workers,
            idle: std::iter::repeat_with(Worker::default).take(workers).collect(),
            queue_limit: QueueLimit::new(Settings::max_queued(plan) as usize, plan.commit_interval()),
            ahead: Ahead::new(lead, max_ahead, Instant::now()),
            committing: VecDeque::new(),
            acknowledging: VecDeque::new(),
            sendable: VecDeque::new(),
            may_release: false,
            final_timeouts: FinalTimeouts::new(plan),
            chased_writes: FxHashMap::default(),
            pool,
            lanes,
            scoreboard,
            serves: plan.serves(),
            redelivers: plan.workload.model.properties().redelivers,
        }
    }

    pub fn final_reads_timeout(&self, plan: &plan::Plan) -> Duration {
        self.worker_context.final_reads_timeout(plan)
    }

    /// The shortest and the longest that a source's requests may get. While the drivers probe, a hang is to be shown, which
    /// takes many tries.
    pub fn timeouts(&self, is_final: bool) -> (Duration, Duration) {
        let WorkerContext { timeout, pause, is_unrecovered, .. } = &*self.worker_context;
        let shortest = self.final_timeouts.shortest;
        match is_final {
            false => (*timeout, *timeout),
            true if pause.since().is_some() => (shortest, shortest),
            true => (shortest, self.final_timeouts.longest(is_unrecovered.load(Ordering::Relaxed))),
        }
    }

    fn timeout(&self, source: &impl Source, job: &Job) -> Duration {
        let node = job.permit.lane.node;
        match self.timeouts(source.is_final()) {
            (shortest, longest) if shortest == longest => shortest,
            (_, longest) => self.final_timeouts.wanted(node, source.depth(node)).min(longest),
        }
    }

    pub fn silence_clock(&self) -> Arc<LimitClock> {
        self.worker_context.silence_clock()
    }

    pub fn scoreboard(&self) -> &Scoreboard {
        &self.scoreboard
    }

    pub async fn settle_late_replies(&mut self) {
        self.worker_context.late_replies.settle().await;
    }

    /// Returns once that is in the record, since the drain's end would otherwise allow a pass.
    pub async fn log_not_redelivered(&mut self, detail: String) {
        self.worker_context.replies.note_not_redelivered(detail);
        self.worker_context.replies.flush().await;
    }

    pub fn unacknowledged(&self) -> Unacknowledged {
        self.worker_context.unacknowledged.clone()
    }

    /// Every client is closed already, since no source is being run. This closes what the adapter itself keeps.
    pub async fn close_consumers(&mut self) {
        self.worker_context.adapter.close_consumers().await;
    }

    /// Asks the store afresh which nodes serve which keys.
    pub async fn survey(&mut self) -> &Lanes {
        self.lanes.learn(shards(&*self.worker_context.adapter).await.unwrap_or_default());
        &self.lanes
    }

    /// Works until the source is over. By then nothing is in flight and every client is closed.
    pub async fn run(&mut self, source: &mut impl Source) -> anyhow::Result<()> {
        let (found, mut surveys) = mpsc::channel(1);
        let _surveyor =
            AbortOnDropHandle::new(tokio::spawn(keep_surveying(self.worker_context.clone(), found)));
        let (context, writer) = (self.worker_context.clone(), self.writer.clone());
        let mut ticks = tick_interval(&context);
        let (mut in_flight, mut reports) = (InFlight::new(), Vec::new());
        let mut now = Instant::now();
        loop {
            let is_over = source.is_over(now);
            if is_over && in_flight.len() + self.assigned() == 0 && self.ahead.is_empty() {
                self.pool.close_all();
                return Ok(());
            }
            // Operations that no recent exchange brackets would have bounds too wide to order them.
            let can_send = writer.has_exchange() && context.follower.is_fresh();
            if can_send {
                if !is_over {
                    self.record_starts(source, now)?;
                }
                self.release_durable(source, now);
                for assignment in self.sendable.drain(..self.next_turn()) {
                    let worker = self.idle.pop().expect("a worker is idle");
                    let lane = assignment.started.job.permit.lane;
                    let client = assignment.delivered.is_none().then(|| self.pool.take(lane)).flatten();
                    in_flight.push(
                        now + assignment.timeout,
                        assignment.carry_out(worker, &context, &writer, client),
                    );
                }
            }
            let at_the_store = in_flight.len();
            context.awaiting_store.set(at_the_store + self.ahead.held());

            // ReplyLog wake the driver thousands of times a second, each time with cold caches. So while every job is waiting for
            // a tick anyway, a reply is only timed and recorded, and the rest is left to that tick.
            let is_lazy = !self.ahead.is_empty() && self.ahead.due().is_none() && self.committing.is_empty();
            let answered = poll_fn(|task| {
                let earlier = reports.len();
                if catch_unwind(AssertUnwindSafe(|| in_flight.advance(task, &mut reports))).is_err() {
                    return Poll::Ready(Err(anyhow!("an operation has panicked")));
                }
                for Report { job, .. } in &reports[earlier..] {
                    if job.chases || !job.intent.observes() {
                        self.chased_writes.remove(&job.key);
                    }
                }
                if is_lazy || reports.is_empty() { Poll::Pending } else { Poll::Ready(Ok(())) }
            });
            let mut has_ticked = false;
            tokio::select! {
                biased;
                _ = ticks.tick() => has_ticked = true,
                durable = self.writer.acknowledged(self.durable.next()) => self.note_commit(durable?),
                answered = answered => answered?,
                () = yield_now(), if can_send && !self.sendable.is_empty() => {}
            }
            now = Instant::now();
            for mut report in reports.drain(..) {
                match report.client.take_if(|_| report.awaits_acknowledgement) {
                    Some(client) => self.queue_acknowledgement(source, report, client)?,
                    None => self.settle(source, report, now),
                }
            }
            if has_ticked {
                surveys.try_recv().into_iter().for_each(|shards| self.lanes.learn(shards));
                // Requests are abandoned during a pause, which may have ended since the last tick.
                let may_be_abandoned = source.is_paused() | context.recovery_probes.take_abandoned();
                in_flight.wake_if(|overdue_from| may_be_abandoned || overdue_from <= now);
                self.tick(source, now);
                // These requests may outlast the load's timeout, and a driver that waits for one has not stalled.
                if source.is_final() && at_the_store > 0 {
                    context.activity.record_send();
                }
            }
        }
    }

    /// How many of the sendable jobs to send now. A turn ends between two nodes if it can, so that each gets one packet.
    fn next_turn(&self) -> usize {
        let node = |index: usize| self.sendable.get(index).map(|it| it.started.job.permit.lane.node);
        let longest = self.sendable.len().min(SENDS_A_TURN);
        (1..=longest).rev().find(|&end| node(end - 1) != node(end)).unwrap_or(longest)
    }

    fn note_commit(&mut self, durable: FrameNo) {
        (self.durable, self.may_release) = (durable, true);
        self.queue_limit.note_commit(self.writer.last_wait());
    }

    fn tick(&mut self, source: &mut impl Source, now: Instant) {
        self.may_release = true;
        self.lanes.review(now);
        source.tick(&self.lanes, now);
        self.align_commits();
        self.pool.keep_idle_clients(!source.is_paused());
        let unwanted = if source.is_paused() {
            self.ahead.take_all()
        } else {
            self.ahead.tick(source.is_over(now), now)
        };
        for Started { job, id, .. } in unwanted {
            source.withdraw(&job);
            self.worker_context.latency_probes.withdrawn(job.permit.lane, now);
            self.writer.withdraw(id.worker);
            self.free_numbers.push_back(id.worker);
            self.scoreboard
                .settled(&Answer::Failed, Some("not sent, since the store was not answering".into()));
        }
        if let Some(next) = self.ahead.due() {
            self.writer.hurry(next.end);
        }
    }

    /// A run's large drivers commit, and so send, at the same instants. The store then syncs once for all of their requests.
    fn align_commits(&self) {
        let WorkerContext { follower, commit_interval, .. } = &*self.worker_context;
        if self.queue_limit.jobs() > 0 && follower.is_fresh() {
            let phase = follower.now().middle().0.rem_euclid(commit_interval.as_nanos() as i64);
            self.writer.align(Instant::now() - Duration::from_nanos(phase as u64) - *commit_interval);
        }
    }

    /// The jobs that need a worker as soon as their starts are durable.
    fn assigned(&self) -> usize {
        self.committing.len() + self.acknowledging.len() + self.sendable.len()
    }

    /// The source may give either kind of job, so there must be room for both.
    fn record_starts(&mut self, source: &mut impl Source, now: Instant) -> anyhow::Result<()> {
        while self.assigned() < self.idle.len() + self.queue_limit.jobs()
            && !self.ahead.is_full()
            && (self.idle.len() == self.workers && self.assigned() == 0
                || !self.worker_context.adapter_delay.is_measuring())
            && let Some(job) = source.next(&mut self.lanes, now)
        {
            self.scoreboard.issued();
            if let Some(request) = self.final_request(source, &job) {
                self.worker_context.waits.lock().issued_finally(request, job.permit.granted);
            }
            let Job { key: Key(key), intent, permit, is_final, at_home, can_wait, .. } = job;
            let start = |id| Start { key, call: intent.call(id), node: permit.lane.node, is_final, at_home };
            let chosen = source.choose_id(&mut self.free_numbers.iter().map(|&it| self.writer.next_id(it)));
            let number = match chosen.or(self.rotates_numbers.then_some(0)) {
                Some(index) => self.free_numbers.remove(index),
                None => self.free_numbers.pop_back(),
            };
            let number = number.expect("there is a number for each worker and each start that has none");
            let (id, end) = self.writer.start(number, !can_wait, start)?;
            if can_wait {
                self.lanes.put_off(permit);
                self.ahead.push(Started { job, id, end });
            } else {
                self.lanes.queue(permit);
                let assignment = self.assign(Started { job, id, end }, source);
                self.committing.push_back(assignment);
            }
        }
        Ok(())
    }

    /// The only way into `sendable`, and so to the store.
    fn release_durable(&mut self, source: &mut impl Source, now: Instant) {
        let earlier = self.sendable.len();
        if std::mem::take(&mut self.may_release) {
            while self.sendable.len() < self.idle.len()
                && let Some(assignment) = self.next_durable()
            {
                self.lanes.depart(assignment.started.job.permit, now);
                self.sendable.push_back(assignment);
            }
        }
        while self.assigned() < self.idle.len()
            && let Some(started) = self.ahead.take(self.durable, |permit| self.lanes.renew(permit, now))
        {
            source.depart(&started.job, &self.lanes);
            let assignment = self.assign(started, source);
            self.sendable.push_back(assignment);
        }
        // Much of the cost of a send is waking the node's thread. Sent back to back, requests share one wake-up.
        if self.sendable.len() > earlier {
            self.sendable.make_contiguous()[earlier..]
                .sort_by_cached_key(|it| it.started.job.permit.lane.node);
        }
    }

    /// Deliveries hold clients and no workers, and a node is promised no more clients than there are workers.
    fn next_durable(&mut self) -> Option<Assignment> {
        self.acknowledging.pop_front_if(|next| next.started.end <= self.durable).or_else(|| {
            self.committing.pop_front_if(|Assignment { started: Started { job, end, .. }, .. }| {
                let clients = self.pool.in_use(job.permit.lane.node) + self.sendable.len();
                *end <= self.durable && clients < self.workers
            })
        })
    }

    fn assign(&mut self, started: Started, source: &impl Source) -> Assignment {
        let longest_hold = self.lanes.max_silence() / 2;
        Assignment {
            write_answered: started.job.chases.then(|| (self.release_read(started.job.key), longest_hold)),
            abandonment: self.worker_context.pause.abandonment(),
            is_repeatable_write: source.can_repeat_write(&started.job),
            timeout: self.timeout(source, &started.job),
            started,
            delivered: None,
        }
    }

    /// The job keeps its permit and its number, and is settled once it has been acknowledged.
    fn queue_acknowledgement(
        &mut self,
        source: &impl Source,
        Report { worker, job, id, answer, .. }: Report,
        client: Box<dyn Client>,
    ) -> anyhow::Result<()> {
        self.idle.push(worker);
        self.lanes.queue(job.permit);
        let started = Started { job: Job { chases: false, ..job }, id, end: self.writer.commit()? };
        let assignment = Assignment { delivered: Some((answer, client)), ..self.assign(started, source) };
        self.acknowledging.push_back(assignment);
        Ok(())
    }

    /// What the store owes for a job of the final reads or the drain.
    fn final_request(&self, source: &impl Source, job: &Job) -> Option<FinalRequest> {
        let kind = source.is_final().then(|| job.intent.call(OpId { worker: 0, seq: 0 }).kind())?;
        Some(FinalRequest::new(job.key, 0, kind, job.intent.observes(), job.permit.lane.node, self.serves))
    }

    fn release_read(&mut self, key: Key) -> WriteAnswered {
        let (release_read, write_answered) = oneshot::channel();
        self.chased_writes.insert(key, release_read);
        write_answered
    }

    fn settle(&mut self, source: &mut impl Source, report: Report, now: Instant) {
        let job = &report.job;
        self.idle.push(report.worker);
        self.free_numbers.push_back(report.id.worker);
        let keeps_refusing = self.lanes.release(job.permit, matches!(report.answer, Answer::Ok(_)), now);
        if keeps_refusing && report.client.is_none() {
            self.pool.close_idle_of(job.permit.lane);
        }
        if let Answer::Ok(_) = report.answer {
            self.worker_context.waits.lock().note_served_kind(job.intent.call(report.id).kind());
        }
        if let Some(request) = self.final_request(source, job) {
            self.final_timeouts.note(job.permit.lane.node, now - job.permit.granted, &report.answer);
            let WorkerContext { waits, unacknowledged, .. } = &*self.worker_context;
            if self.redelivers && job.intent == Intent::Dequeue && report.answer == Answer::Unknown {
                unacknowledged.note_lost_delivery(job.key);
            }
            // A queue may rightly refuse an enqueue because hidden messages have filled it.
            let is_excused = !job.intent.observes() && unacknowledged.may_be_hidden_in(job.key);
            let outcome = if is_excused { Outcome::Served } else { Outcome::of(&report.answer) };
            waits.lock().settled_finally(request, job.permit.granted, outcome, now);
        }
        // A delivery that could not be acknowledged shows no more of the queue's service than an empty answer does.
        let is_unacknowledged = matches!(report.answer, Answer::Ok(_)) && report.error_text.is_some();
        let empty = Answer::Ok(history::Reply::Saw(None));
        source.note_service(
            job,
            report.id,
            if is_unacknowledged && self.redelivers { &empty } else { &report.answer },
        );
        source.settle(job, report.id, &report.answer, now);
        self.scoreboard.settled(&report.answer, report.error_text);
        self.pool.put(job.permit.lane, report.client);
    }
}

pub fn tick_interval(worker_context: &WorkerContext) -> Interval {
    // Jobs that were recorded ahead leave at each tick, and so in the same bursts as a commit would release.
    let ticks_a_commit = if worker_context.records_ahead { 1 } else { TICKS_A_COMMIT };
    let mut ticks =
        interval((worker_context.commit_interval / ticks_a_commit).clamp(SHORTEST_TICK, LONGEST_TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

async fn keep_surveying(context: Arc<WorkerContext>, found: mpsc::Sender<Vec<Shard>>) {
    loop {
        if !context.adapter_delay.is_measuring()
            && let Some(shards) = shards(&*context.adapter).await
            && found.send(shards).await.is_err()
        {
            return;
        }
        sleep(SURVEY_INTERVAL).await;
    }
}

/// Asks the store for its shards. Under faults it often can't answer, and the previous answer stays in use.
pub async fn shards(adapter: &dyn Adapter) -> Option<Vec<Shard>> {
    timeout(SURVEY_TIMEOUT, adapter.shards()).await.ok()?.ok()
}
