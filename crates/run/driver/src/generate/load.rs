//! The main phase: generated operations, at the offered rate, until told to stop.

mod owed;

use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::{Class, NodeId, OpId, Time};
use plan::Serves;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use record::Answer;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::availability::control_key::{Control, ControlKey};
use crate::availability::pause::ProbeRate;
use crate::availability::shard_keys::ShardKeys;
use crate::availability::waits::{Due, Kind, Outcome, Retry, Subject};
use crate::engine::context::WorkerContext;
use crate::engine::job::{Intent, Job, Retries, Source};
use crate::engine::lanes::{Change, LaneId, Lanes, Permit};
use crate::engine::pace::Pace;
use crate::generate::generator::{Draw, Generator};
use crate::generate::load_shape::{LoadShape, LoadShapes};
use crate::generate::non_replicas::NonReplicas;
use crate::generate::write_once::WriteOnceKeys;
use crate::progress::{Counts, Scoreboard};
use crate::queues::audit::{AuditQueues, QueuePool};
use crate::reads::rereads::{Reread, Rereads};
use crate::reads::saved_keys::OldKeySample;

/// An operation that no node can take is redrawn, so that one unavailable shard does not hold up the rest.
/// After this many draws in a row, all shards are assumed unavailable.
const DRAWS: usize = 8;
/// A chasing read leaves alone, and so costs the driver and the store several wake-ups. Only a large run reaches this limit.
const CHASES_A_TICK: u32 = 2;
/// How many operations are drawn to find one of the kind, and for the node, that a probe needs.
const PROBE_DRAWS: usize = 64;
/// While keys wait, one probe in so many is for a node or a kind of operation.
const PROBES_A_ROUND: usize = 4;
/// The interval between probes while nothing lags for this driver.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A write or a read that the mix has not given for this long, and in this many draws, is sent regardless. A store can
/// show that it has recovered only by serving both.
const MAX_GAP: (Duration, u32) = (Duration::from_secs(1), 32);

pub struct Load {
    generator: Generator,
    audit: AuditQueues,
    rereads: Rereads,
    /// The reads after a fault since the last paced operation. Once they are as many as may be in flight, the load has the
    /// next turn. A limit on those in flight alone would give them the only worker of a small driver.
    rereads_in_a_row: usize,
    /// Whether those reads keep to the plan's rate. The queue that a burst builds would count against the store's latency.
    /// A lone worker builds none.
    paces_rereads: bool,
    non_replicas: NonReplicas,
    old_keys: OldKeySample,
    retries: Retries,
    shard_keys: ShardKeys,
    /// The size that the last job's value should have, and the obligation that it is for, unless the job is a retry.
    wanted_size: Option<(Class, Option<crate::availability::owed::Due>)>,
    rng: SmallRng,
    /// When the load was paused, as of the last tick.
    paused: Option<Instant>,
    probe_rate: ProbeRate,
    control_key: ControlKey,
    probes: usize,
    /// How many probes have been for a node or a kind of operation.
    service_probes: usize,
    serves: Serves,
    has_reads: bool,
    /// For writes and for reads: the time since the load began at the last that was drawn, and the draws since.
    last_drawn: [(Duration, u32); 2],
    /// How many more reads may chase a write before the next tick.
    chases_left: u32,
    pace: Pace,
    load_shapes: LoadShapes,
    load_shape: LoadShape,
    /// When the load began, on the run's timeline.
    since: Time,
    /// The time since the load began, as of the last tick.
    elapsed: Duration,
    worker_context: Arc<WorkerContext>,
    scoreboard: Scoreboard,
    workers: usize,
    /// Whether no node could take the last operations that were drawn.
    is_refused: bool,
    /// Whether the operation that is due has taken its latency probes. It may be drawn several times.
    has_probes: bool,
    stop: CancellationToken,
}

impl Load {
    pub fn new(
        settings: &Settings,
        worker_context: Arc<WorkerContext>,
        scoreboard: Scoreboard,
        since: Time,
        stop: CancellationToken,
    ) -> anyhow::Result<Load> {
        let Settings { plan, number, .. } = settings;
        let (workers, rate, now) = (settings.workers()?.count(), settings.rate(), Instant::now());
        let mut seeds = settings.rng();
        let mut rng = || SmallRng::from_rng(&mut seeds);
        let write_once = WriteOnceKeys::new(&plan.workload, number % plan.extra_register_ranges(), rate);
        let mut load = Load {
            generator: Generator::new(&plan.workload, settings.home(), write_once, rng())?,
            audit: AuditQueues::new(QueuePool::new(plan, *number), workers, rng()),
            rereads: Rereads::new(rate, workers, rng()),
            rereads_in_a_row: 0,
            paces_rereads: plan.store.objectives.latency.is_some() && rate.is_some() && workers > 1,
            non_replicas: NonReplicas::new(plan, rng(), now),
            old_keys: OldKeySample::new(&plan.store, rng()),
            retries: Retries::of(&plan.workload),
            shard_keys: ShardKeys::default(),
            wanted_size: None,
            rng: rng(),
            paused: None,
            probe_rate: ProbeRate::new(plan, workers, worker_context.limit_clock.clone()),
            control_key: ControlKey::new(plan.store.ready.heal, now),
            probes: 0,
            service_probes: 0,
            serves: plan.serves(),
            has_reads: plan.workload.observes(),
            last_drawn: Default::default(),
            chases_left: CHASES_A_TICK,
            pace: Pace::new(rate, workers, scoreboard.clone(), now).with_bursts(settings.added_by_bursts()),
            load_shapes: LoadShapes::of(plan),
            load_shape: LoadShape::PLAIN,
            since,
            elapsed: Duration::ZERO,
            worker_context,
            scoreboard,
            workers,
            is_refused: false,
            has_probes: false,
            stop,
        };
        load.read_clock();
        Ok(load)
    }

    /// The time for which the load was suspended offers nothing, and misses nothing.
    pub fn resumed(mut self, stop: CancellationToken) -> Load {
        self.pace.skip(Instant::now());
        Load { stop, ..self }
    }

    fn read_clock(&mut self) {
        if self.worker_context.follower.is_fresh() {
            self.elapsed = self.worker_context.follower.now().middle().since(self.since);
            self.load_shape = self.load_shapes.at(self.elapsed);
        }
    }

    fn advance_pace(&mut self, now: Instant) {
        if self.paused.is_some() {
            return self.pace.skip(now);
        }
        self.pace.advance(now, || {
            let waited = self.worker_context.awaiting_store.take_share(self.workers);
            let waited = if self.worker_context.is_saturated() { 0.0 } else { waited };
            if self.is_refused { 1.0 } else { waited }
        });
        self.rereads.left_out(self.pace.take_dropped());
    }

    fn note_changes(&mut self, lanes: &mut Lanes, now: Instant) {
        while let Some(change) = lanes.take_change() {
            match change {
                Change::Left { node, shard } => self.non_replicas.suspect(node, Some(shard), now),
                Change::Disrupted(node, since) => {
                    self.non_replicas.suspect(node, None, now);
                    let at_risk = self.rereads.disrupted(since, self.generator.written());
                    at_risk.into_iter().for_each(|key| self.generator.hold(key));
                }
                Change::Recovered(replica) => {
                    self.old_keys.recovered(replica.node);
                    self.rereads.recovered(replica, lanes.shard_count(), now);
                    self.worker_context.waits.lock().recovered(now);
                    if replica.leads {
                        let is_led = |key| lanes.shard_of(key) == replica.shard;
                        self.audit.sample_at(replica.node, is_led, now);
                    }
                }
            }
        }
    }

    fn read_after_a_fault(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let job = self.read_old_key_after_a_start(lanes, now).or_else(|| self.reread(lanes, now))?;
        self.scoreboard.add(Counts { rereads: 1, ..Counts::default() });
        self.rereads_in_a_row += 1;
        if self.workers == 1 {
            // No other request can leave meanwhile, so the probes that are due would go unsent.
            self.worker_context.latency_probes.chose(job.permit.lane, true, false, now);
        }
        Some(job)
    }

    /// Such a read in the turn of an ordinary one, if they keep to the rate. It takes no latency probe, since its node is not the
    /// load's choice.
    fn read_in_turn(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let job = self.paces_rereads.then(|| self.read_after_a_fault(lanes, now))??;
        self.rereads.left_out(1);
        self.has_probes = true;
        Some(job)
    }

    /// A retry or a new operation, within the plan's rate.
    fn paced(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let job = self.retry(lanes, now).or_else(|| self.offer(lanes, now))?;
        self.take_probes(job.permit.lane, true, now);
        (self.has_probes, self.rereads_in_a_row) = (false, 0);
        self.pace.spend();
        Some(job)
    }

    fn reread(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let read = self.generator.read()?;
        let mut refused = None;
        let send = |Reread { key, node, shard }| {
            shard.is_none_or(|shard| shard == lanes.shard_of(key)).then_some(())?;
            let permit = lanes.healthy_at(node, key, read, now);
            refused = refused.or(shard.filter(|_| permit.is_none()).map(|shard| (node, shard)));
            Some((key, permit?))
        };
        let sent = self.rereads.next(self.generator.written(), now, send);
        refused.into_iter().for_each(|(node, shard)| self.rereads.refused(node, shard));
        let (key, permit) = sent?;
        Some(self.job(key, read, permit))
    }

    fn read_old_key_after_a_start(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        loop {
            let (node, key) = self.old_keys.next_after_a_start(&self.worker_context.old_keys)?;
            if let Some(permit) = lanes.healthy_at(node, key, Intent::Read, now) {
                return Some(self.job(key, Intent::Read, permit));
            }
        }
    }

    fn read_old_key(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let key = self.old_keys.next_of_the_load(&self.worker_context.old_keys)?;
        Some(self.job(key, Intent::Read, lanes.any(key, Intent::Read, now)?))
    }

    fn retry(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let send = |Due { key, observes, node, is_overdue, .. }| {
            let intent = self.retries.intent(observes);
            // No lane of its shard may be healthy, but a key that is not tried can't succeed.
            let permit = match node {
                Some(node) => lanes.only(node, key, intent, now),
                None => lanes
                    .healthy(key, intent, now)
                    .or_else(|| is_overdue.then(|| lanes.any(key, intent, now))?),
            }?;
            Some(self.job(key, intent, permit))
        };
        let job = self.worker_context.waits.lock().retry(now, send)?;
        self.keep_size_of_retry(job);
        Some(self.sampled(job))
    }

    /// In place of the load, which has been `paused` since then.
    fn probe(&mut self, lanes: &mut Lanes, paused: Instant, now: Instant) -> Option<Job> {
        if !self.probe_rate.is_due(lanes.in_flight(), now)
            && !self.worker_context.waits.lock().take_extra_probe()
        {
            return None;
        }
        let job = match self.probes % PROBES_A_ROUND {
            0 => self.probe_service(lanes, paused, now).or_else(|| self.probe_key(lanes, now)),
            _ => self.probe_key(lanes, now).or_else(|| self.probe_service(lanes, paused, now)),
        }?;
        self.probe_rate.spend(now);
        self.probes += 1;
        Some(self.sampled(job))
    }

    fn control(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let (key, kind) = match self.control_key.take_due(now)? {
            Control::Read(key) => (key, Kind::Read),
            Control::Write(key) => (key, Kind::Write),
            Control::WriteAnyKey => (self.draw_operation().key, Kind::Write),
        };
        if self.worker_context.waits.lock().is_failing(Subject::of(kind, key, 0), now) {
            return None;
        }
        let intent = self.retries.intent(kind == Kind::Read);
        self.generator.issued(key);
        self.control_key.issued(key, now);
        Some(self.sampled(self.job(key, intent, lanes.regardless(None, key, intent, now))))
    }

    fn probe_key(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let job = self.worker_context.waits.lock().probe(now, |Due { key, observes, node, .. }| {
            let intent = self.retries.intent(observes);
            Some(self.job(key, intent, lanes.regardless(node, key, intent, now)))
        })?;
        self.keep_size_of_retry(job);
        Some(job)
    }

    fn keep_size_of_retry(&mut self, job: Job) {
        let size = self.worker_context.owed.lock().size_of_retry(job.key);
        self.wanted_size = size.filter(|_| job.intent.carries_a_value()).map(|size| (size, None));
    }

    /// Asks in turn for the kinds of operation, and the nodes, that have served nothing since the load was `paused`.
    fn probe_service(&mut self, lanes: &mut Lanes, paused: Instant, now: Instant) -> Option<Job> {
        let mut lagging: Vec<(Option<bool>, Option<NodeId>)> = Vec::new();
        {
            let (served, lags) = (self.worker_context.served.lock(), |last| last < Some(paused));
            lagging.extend(lags(served.write).then_some((Some(false), None)));
            lagging.extend((self.has_reads && lags(served.read)).then_some((Some(true), None)));
            let silent = served.nodes.iter().filter(|(_, last)| self.serves == Serves::All && lags(**last));
            lagging.extend(silent.map(|(&node, _)| (None, Some(node))));
        }
        // The nemesis may be waiting for a later success than that.
        if lagging.is_empty() && self.probe_rate.has_idled(IDLE_PROBE_INTERVAL, now) {
            lagging.extend([(Some(false), None), (Some(self.has_reads), None)]);
        }
        let (observes, node) = *lagging.get(self.service_probes.checked_rem(lagging.len())?)?;
        self.service_probes += 1;
        let mut suitable = None;
        for _ in 0..PROBE_DRAWS {
            let Draw { key, intent, .. } = self.draw_operation();
            if node.is_none_or(|node| lanes.nodes_of(key).contains(&node)) {
                // A swap that is refused is no write, and the mix may have few operations of this kind.
                suitable = Some((key, observes.map_or(intent, |observes| self.retries.intent(observes))));
                if observes.is_none_or(|observes| observes == intent.observes()) {
                    break;
                }
            }
        }
        let (key, intent) = suitable?;
        self.generator.issued(key);
        Some(self.job(key, intent, lanes.regardless(node, key, intent, now)))
    }

    fn sampled(&self, job: Job) -> Job {
        let retry = if job.intent.observes() { Retry::Directly } else { self.retries.of_writes() };
        // A retry begins with a read even if the plan has none, and then the load owes no read.
        if self.has_reads || !job.intent.observes() {
            self.worker_context.waits.lock().issued(
                job.subject(),
                retry,
                Some(job.permit.lane.node),
                job.permit.granted,
            );
        }
        job
    }

    /// The next operation at the plan's rate.
    fn offer(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        if !self.pace.is_due() {
            return None;
        }
        if let Some(queues) = &self.worker_context.shared_queues {
            self.audit.take_every_turn(queues.lock().are_all_spent(self.elapsed));
        }
        let job = self
            .audit
            .next(lanes, now, self.elapsed)
            .or_else(|| self.read_old_key(lanes, now))
            .or_else(|| self.draw(lanes, now));
        self.is_refused = job.is_none() && self.pace.is_due();
        job
    }

    fn draw(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut refusals = 0;
        while refusals < DRAWS && self.pace.is_due() {
            let Draw { key, intent, chases, is_spare } = self.draw_operation();
            if (is_spare || !self.has_reads)
                && let Some(job) = self.read_in_turn(lanes, now)
            {
                return Some(job);
            } else if is_spare && self.rereads.replaces_a_read() {
                self.pace.spend();
                // With no limit on the rate, another operation is due at once.
                self.advance_pace(now);
            } else if let Some(permit) = self.non_replicas.draw(lanes, key, intent, now) {
                // It is not sampled, since the store owes no answer there.
                self.generator.issued(key);
                let job = Job { chases, ..self.job(key, intent, permit) };
                let job = is_spare.then(|| self.aim_at_staleness(job, lanes)).flatten().unwrap_or(job);
                return Some(Job { can_wait: self.can_wait(&job, lanes), ..job });
            } else if let Some(permit) = self.route(lanes, key, intent, now) {
                self.generator.issued(key);
                let chases = chases && self.chases_left > 0;
                self.chases_left -= u32::from(chases);
                let job = Job { chases, ..self.job(key, intent, permit) };
                let job = self.aim_at_staleness(job, lanes).unwrap_or(job);
                let can_wait = self.can_wait(&job, lanes);
                return Some(if can_wait { Job { can_wait, ..job } } else { self.sampled(job) });
            } else {
                refusals += 1;
            }
        }
        None
    }

    /// A permit for any node. The probe of an operation stays with its first choice.
    fn route(&mut self, lanes: &mut Lanes, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        lanes.take_refusal();
        let permit = lanes.any(key, intent, now);
        if let Some(first_choice) = lanes.take_refusal() {
            self.take_probes(first_choice, false, now);
        }
        permit
    }

    fn take_probes(&mut self, lane: LaneId, is_granted: bool, now: Instant) {
        if !std::mem::replace(&mut self.has_probes, true) {
            self.worker_context.latency_probes.chose(lane, is_granted, false, now);
        }
    }

    fn probe_recovery(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.worker_context.recovery_probes.take_due(true).then_some(())?;
        let write =
            (0..PROBE_DRAWS).map(|_| self.draw_operation()).find(|draw| draw.intent.carries_a_value());
        let (key, intent) = (write.unwrap_or_else(|| self.draw_operation()).key, self.retries.intent(false));
        self.generator.issued(key);
        self.generator.sending(key, intent);
        Some(self.sampled(self.job(key, intent, lanes.regardless(None, key, intent, now))))
    }

    /// The generator knows a shared queue only by its rank.
    fn draw_operation(&mut self) -> Draw {
        let mut draw = self.generator.draw(&self.load_shape, self.elapsed);
        let other_kind = self.retries.intent(!draw.intent.observes());
        let (last, draws) = &mut self.last_drawn[usize::from(other_kind.observes())];
        *draws = draws.saturating_add(1);
        let is_overdue = self.elapsed.saturating_sub(*last) >= MAX_GAP.0 && *draws >= MAX_GAP.1;
        if is_overdue && (self.has_reads || !other_kind.observes()) {
            draw = Draw { key: draw.key, intent: other_kind, chases: false, is_spare: false };
        }
        self.last_drawn[usize::from(draw.intent.observes())] = (self.elapsed, 0);
        let Some(queues) = &self.worker_context.shared_queues else { return draw };
        let mut queues = queues.lock();
        let is_forced = is_overdue && other_kind == Intent::Enqueue;
        if draw.intent == Intent::Enqueue
            && !is_forced
            && let Some(key) = self.generator.queue_to_shorten(queues.taker(draw.key, self.elapsed))
        {
            draw = Draw { key, intent: Intent::Dequeue, ..draw };
        }
        Draw { key: queues.route(draw.key, draw.intent, self.elapsed), ..draw }
    }

    fn settle_drawn(&mut self, &Job { mut key, intent, .. }: &Job, id: OpId, answer: &Answer, now: Instant) {
        if let Some(queues) = &self.worker_context.shared_queues {
            let Some(rank) = queues.lock().settle(key, intent, answer, self.elapsed) else { return };
            key = rank;
        }
        if (intent, answer) == (Intent::Enqueue, &Answer::Unknown) {
            self.generator.may_have_enqueued(key);
        }
        match answer {
            Answer::Ok(reply) => self.generator.learn(key, intent, id, reply, now),
            Answer::Failed | Answer::Unknown if !intent.observes() => {
                self.generator.unacknowledged(key);
                self.rereads.unacknowledged(key);
            }
            Answer::Failed | Answer::Unknown => {}
        }
    }

    fn can_wait(&self, job: &Job, lanes: &Lanes) -> bool {
        self.worker_context.records_ahead && !job.intent.can_excuse_a_loss() && !lanes.is_in_doubt(job.permit)
    }

    /// A node that is cut off, frozen or starting gets few reads, so each asks for what it is most likely to lack.
    fn aim_at_staleness(&mut self, job: Job, lanes: &Lanes) -> Option<Job> {
        let may_be_stale = lanes.is_in_doubt(job.permit) || !lanes.is_replica(job.permit.lane);
        (Some(job.intent) == self.generator.read() && may_be_stale).then_some(())?;
        let key = self.generator.just_written(|key| lanes.shard_of(key) == job.permit.lane.shard)?;
        Some(self.job(key, job.intent, job.permit))
    }

    fn job(&self, key: Key, intent: Intent, permit: Permit) -> Job {
        Job {
            key,
            intent,
            permit,
            is_final: false,
            at_home: !self.worker_context.old_keys.has(key) && self.generator.is_at_home(key),
            chases: false,
            can_wait: false,
        }
    }
}

impl Source for Load {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.advance_pace(now);
        self.note_changes(lanes, now);
        if let Some(job) = self.owed(lanes, now) {
            return Some(job);
        }
        if let Some(paused) = self.paused {
            return self.probe(lanes, paused, now).or_else(|| self.control(lanes, now));
        }
        if let Some(probe) = self.probe_recovery(lanes, now) {
            return Some(probe);
        }
        let job = match self.rereads_in_a_row < self.rereads.max_in_flight() {
            _ if self.paces_rereads => self.paced(lanes, now),
            true => self.read_after_a_fault(lanes, now).or_else(|| self.paced(lanes, now)),
            false => self.paced(lanes, now).or_else(|| self.read_after_a_fault(lanes, now)),
        };
        if let Some(job) = job.filter(|job| !self.worker_context.old_keys.has(job.key)) {
            self.generator.sending(job.key, job.intent);
        }
        job
    }

    fn choose_id(&mut self, ids: &mut dyn Iterator<Item = OpId>) -> Option<usize> {
        let (size, due) = self.wanted_size.take()?;
        let WorkerContext { classifier, owed, .. } = &*self.worker_context;
        let chosen = ids.map(|id| classifier.size_of(&id.value().into())).position(|it| it == Some(size));
        // Each operation gives its worker a new id, which may fit.
        due.filter(|_| chosen.is_none()).inspect(|&due| owed.lock().repeat(due));
        chosen
    }

    fn depart(&mut self, job: &Job, lanes: &Lanes) {
        if lanes.is_replica(job.permit.lane) {
            self.sampled(*job);
        }
    }

    fn withdraw(&mut self, job: &Job) {
        if !job.intent.observes() {
            self.generator.unacknowledged(job.key);
        }
    }

    fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        let Job { key, intent, permit, .. } = *job;
        match self.audit.has(key) {
            // The generator would go on to write a key that it had learned of.
            _ if self.worker_context.old_keys.has(key) => {}
            true => self.audit.settle(job, id, answer, now),
            false => {
                self.control_key.settled(
                    key,
                    permit.granted,
                    !intent.observes(),
                    matches!(answer, Answer::Ok(_)),
                );
                self.settle_drawn(job, id, answer, now)
            }
        }
        self.rereads.settled(key, permit.granted);
        let (mut waits, outcome) = (self.worker_context.waits.lock(), Outcome::of(answer));
        waits.settled(job.subject(), permit.granted, outcome, now);
        if outcome == Outcome::Failed {
            waits.note_failed_call(job.subject(), permit.granted, &intent.call(id));
        }
    }

    fn note_service(&mut self, job: &Job, id: OpId, answer: &Answer) {
        self.worker_context.note_service(job.permit, job.key, &job.intent.call(id), job.is_final, answer);
    }

    fn tick(&mut self, lanes: &Lanes, now: Instant) {
        self.read_clock();
        self.chases_left = CHASES_A_TICK;
        self.pace.set_tempo(self.worker_context.tempo());
        if !self.is_over(now) {
            self.advance_pace(now);
            self.worker_context.tick_probes(now);
        }
        self.paused = self.worker_context.pause.since();
        self.scoreboard.set_suspects_a_loss(self.audit.suspects_a_loss(now));
        self.shard_keys.update(lanes, self.generator.own_keys(), self.generator.write_once_keys());
        self.worker_context.expect_service(lanes, &self.shard_keys, !self.is_over(now));
    }

    fn is_final(&self) -> bool {
        false
    }

    fn can_repeat_write(&self, job: &Job) -> bool {
        !job.intent.observes() && !self.audit.has(job.key)
    }

    fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    fn is_over(&self, _: Instant) -> bool {
        self.stop.is_cancelled()
    }
}
