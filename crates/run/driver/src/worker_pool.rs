//! Hands jobs to idle workers, and returns their reports.
//!
//! One loop owns all the state and workers own none, so nothing is locked or shared, an idle worker
//! costs nothing, and there is one timer for the whole offered rate.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Client, Key, Shard};
use history::{NodeId, OpId};
use plan::Plan;
use record::Answer;
use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::job::{Intent, Job, Source};
use crate::lanes::{LaneId, Lanes};
use crate::progress::Scoreboard;
use crate::unacknowledged::Unacknowledged;
use crate::waits::{FinalRequest, Outcome};
use crate::worker::{Report, Worker, WorkerContext, WriteAnswered};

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
/// Load moves between nodes, and connections that are kept need not be made again.
const IDLE_CLIENTS_PER_WORKER: usize = 4;
/// So many idle readers of a node are never given to writes, nor so many writers to reads. The drivers share them, and
/// each has at least one.
const MIN_IDLE_CLIENTS: usize = 4;

pub struct WorkerPool {
    worker_context: Arc<WorkerContext>,
    idle: Vec<Worker>,
    busy: JoinSet<(Worker, Job, anyhow::Result<Report>)>,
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
        plan: &Plan,
        worker_context: Arc<WorkerContext>,
        workers: Vec<Worker>,
        lanes: Lanes,
        scoreboard: Scoreboard,
    ) -> WorkerPool {
        let pool = Pool::for_workers(workers.len(), plan.role_counts().drivers);
        WorkerPool {
            worker_context,
            idle: workers,
            busy: JoinSet::new(),
            chased_writes: FxHashMap::default(),
            pool,
            lanes,
            scoreboard,
            serves: plan.serves(),
            redelivers: plan.workload.model.properties().redelivers,
        }
    }

    pub fn scoreboard(&self) -> &Scoreboard {
        &self.scoreboard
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
        if let Some(shards) = shards(&*self.worker_context.adapter).await {
            self.lanes.learn(shards);
        }
        &self.lanes
    }

    /// Works until the source is over. By then nothing is in flight and every client is closed.
    pub async fn run(&mut self, source: &mut impl Source) -> anyhow::Result<()> {
        let (found, mut surveys) = mpsc::channel(1);
        let _surveyor =
            AbortOnDropHandle::new(tokio::spawn(keep_surveying(self.worker_context.adapter.clone(), found)));
        let mut ticks = tick_interval(&self.worker_context);
        let mut now = Instant::now();
        loop {
            if !source.is_over(now) {
                self.dispatch(source, now);
            } else if self.busy.is_empty() {
                self.pool.close_all();
                return Ok(());
            }
            let first = tokio::select! {
                biased;
                _ = ticks.tick() => None,
                Some(done) = self.busy.join_next() => Some(done),
            };
            now = Instant::now();
            if first.is_none() {
                self.lanes.review(now);
                surveys.try_recv().into_iter().for_each(|shards| self.lanes.learn(shards));
                source.tick(&self.lanes, now);
                self.pool.keep_idle_clients(!source.is_paused());
            }
            let mut next = first;
            while let Some(done) = next.take().or_else(|| self.busy.try_join_next()) {
                let (worker, job, report) = done?;
                self.idle.push(worker);
                self.settle(source, &job, report?, now);
            }
        }
    }

    fn dispatch(&mut self, source: &mut impl Source, now: Instant) {
        // Operations that no recent exchange brackets would have bounds too wide to order them.
        if !self.worker_context.follower.is_fresh() {
            return;
        }
        while let Some(mut worker) = self.idle.pop() {
            let Some(job) = source.next(&mut self.lanes, now) else {
                self.idle.push(worker);
                return;
            };
            let client = self.pool.take(job.permit.lane);
            let write_answered = job.chases.then(|| self.release_read(job.key));
            self.scoreboard.issued();
            if let Some(request) = self.final_request(source, &job) {
                self.worker_context.waits.lock().issued_finally(request, job.permit.granted);
            }
            self.busy.spawn(async move {
                let report = worker.carry_out(job, client, write_answered).await;
                (worker, job, report)
            });
        }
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

    fn settle(&mut self, source: &mut impl Source, job: &Job, report: Report, now: Instant) {
        if job.chases || !job.intent.observes() {
            self.chased_writes.remove(&job.key);
        }
        let keeps_refusing = self.lanes.release(job.permit, matches!(report.answer, Answer::Ok(_)), now);
        if keeps_refusing && report.client.is_none() {
            self.pool.close_idle_of(job.permit.lane);
        }
        if let Answer::Ok(_) = report.answer {
            self.worker_context.waits.lock().note_served_kind(job.intent.call(report.id).kind());
        }
        if let Some(request) = self.final_request(source, job) {
            let WorkerContext { waits, unacknowledged, .. } = &*self.worker_context;
            if self.redelivers && job.intent == Intent::Dequeue && report.answer == Answer::Unknown {
                unacknowledged.note_lost_delivery(job.key);
            }
            // A queue may rightly refuse an enqueue because hidden messages have filled it.
            let is_excused = !job.intent.observes() && unacknowledged.may_be_hidden_in(job.key);
            let outcome = if is_excused { Outcome::Served } else { Outcome::of(&report.answer) };
            waits.lock().settled_finally(request, job.permit.granted, outcome, now);
        }
        source.settle(job, report.id, &report.answer, now);
        self.scoreboard.settled(&report.answer, report.error_text);
        self.pool.put(job.permit.lane, report.client);
    }
}

pub fn tick_interval(worker_context: &WorkerContext) -> Interval {
    let mut ticks =
        interval((worker_context.commit_interval / TICKS_A_COMMIT).clamp(SHORTEST_TICK, LONGEST_TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

async fn keep_surveying(adapter: Arc<dyn Adapter>, found: mpsc::Sender<Vec<Shard>>) {
    loop {
        if let Some(shards) = shards(&*adapter).await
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

/// A pool of idle clients.
///
/// Workers borrow clients instead of owning them, so the number of connections follows the requests
/// in flight and not workers times nodes. Reads have their own clients: those that carry writes to a
/// cut-off node are lost to timeouts, and some stores let nobody in again until the cut heals.
///
/// A store may limit its connections. So once a node has as many clients as there are workers, reads and writes share all
/// but a few of them.
pub struct Pool {
    buckets: FxHashMap<(NodeId, bool), VecDeque<Box<dyn Client>>>,
    room: usize,
    workers: usize,
    min_idle: usize,
    keeps_idle: bool,
    /// How many workers are using a client of each node, or are connecting to it.
    in_use: FxHashMap<NodeId, usize>,
}

impl Pool {
    /// Idle clients get at most half of the file descriptors, or those of some nodes could leave none for another.
    pub fn for_workers(workers: usize, drivers: u32) -> Pool {
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let room = (workers * IDLE_CLIENTS_PER_WORKER).min(descriptors / 2);
        let (min_idle, (buckets, in_use)) = (MIN_IDLE_CLIENTS.div_ceil(drivers as usize), Default::default());
        Pool { buckets, room, workers, min_idle, keeps_idle: true, in_use }
    }

    /// While the load is paused it keeps none, since they may be all the connections that the store allows.
    pub fn keep_idle_clients(&mut self, keeps_idle: bool) {
        self.keeps_idle = keeps_idle;
        if !keeps_idle {
            self.close_idle();
        }
    }

    /// The worker connects if it gets none. Either way it must call [`Self::put`] afterwards.
    pub fn take(&mut self, lane: LaneId) -> Option<Box<dyn Client>> {
        let in_use = self.in_use.entry(lane.node).or_default();
        *in_use += 1;
        let own = self.buckets.get_mut(&(lane.node, lane.observes)).and_then(VecDeque::pop_back);
        let client = own.or_else(|| {
            let others = self.buckets.get_mut(&(lane.node, !lane.observes))?;
            let is_full = others.len() + *in_use > self.workers;
            (is_full && others.len() > self.min_idle).then(|| others.pop_front())?
        })?;
        self.room += 1;
        Some(client)
    }

    pub fn put(&mut self, lane: LaneId, client: Option<Box<dyn Client>>) {
        self.in_use.entry(lane.node).and_modify(|in_use| *in_use = in_use.saturating_sub(1));
        let Some(client) = client.filter(|_| self.keeps_idle) else { return };
        self.buckets.entry((lane.node, lane.observes)).or_default().push_back(client);
        if self.room > 0 {
            self.room -= 1;
        } else if let Some(fullest) = self.buckets.values_mut().max_by_key(|bucket| bucket.len()) {
            fullest.pop_front();
        }
    }

    /// After a restart every idle client of the node is broken. A failing lane gets one request at a time, so it would
    /// take a second to use them up.
    pub fn close_idle_of(&mut self, lane: LaneId) {
        self.room += self.buckets.remove(&(lane.node, lane.observes)).map_or(0, |bucket| bucket.len());
    }

    pub fn close_all(&mut self) {
        self.close_idle();
        self.in_use.clear();
        self.keeps_idle = true;
    }

    fn close_idle(&mut self) {
        self.room += self.buckets.drain().map(|(_, bucket)| bucket.len()).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_clients_leave_file_descriptors_for_new_ones() {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap() as usize;
        assert!(Pool::for_workers(descriptors, 1).room < descriptors);
    }

    struct Connection {
        _count: Arc<()>,
    }

    impl Client for Connection {}

    /// Has so many workers read or write at once, and returns how many of them had to connect.
    fn use_at_once(pool: &mut Pool, open: &Arc<()>, observes: bool, workers: usize) -> usize {
        let lane = LaneId { node: NodeId(0), observes, shard: 0 };
        let taken = Vec::from_iter((0..workers).map(|_| pool.take(lane)));
        let connects = taken.iter().filter(|client| client.is_none()).count();
        for client in taken {
            pool.put(lane, client.or_else(|| Some(Box::new(Connection { _count: open.clone() }))));
        }
        connects
    }

    #[test]
    fn a_node_gets_only_a_few_more_clients_than_there_are_workers_and_none_is_closed() {
        for (workers, clients) in [(20, 24), (6, 10), (2, 4)] {
            let (mut pool, open) = (Pool::for_workers(workers, 1), Arc::new(()));
            let turns = [true, false].repeat(5).into_iter();
            let connects: usize =
                turns.map(|observes| use_at_once(&mut pool, &open, observes, workers)).sum();
            assert_eq!((connects, Arc::strong_count(&open) - 1), (clients, clients), "{workers}");
        }
    }

    /// A plan with no limit on its rate has 8 drivers.
    #[test]
    fn eighty_workers_of_8_drivers_stay_within_100_connections() {
        let open = Arc::new(());
        let mut pools = [(); 8].map(|()| Pool::for_workers(10, 8));
        for pool in &mut pools {
            use_at_once(pool, &open, true, 10);
            use_at_once(pool, &open, false, 10);
        }
        assert!(Arc::strong_count(&open) - 1 <= 100);
    }
}
