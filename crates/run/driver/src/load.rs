//! The main phase: generated operations, at the offered rate, until told to stop.

use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::{OpId, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use record::Answer;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::audit::{AuditQueues, QueuePool};
use crate::chance::Baseline;
use crate::generator::{Draw, Generator};
use crate::job::{Intent, Job, Source};
use crate::lanes::{Change, Lanes, Permit};
use crate::load_shape::{LoadShape, LoadShapes};
use crate::overload::OverloadTest;
use crate::pace::Pace;
use crate::progress::{Counts, Scoreboard};
use crate::rereads::{Reread, Rereads};
use crate::unserved::UnservedKeys;
use crate::worker::WorkerContext;
use crate::write_once::WriteOnceKeys;

/// An operation that no node can take is redrawn, so that one unavailable shard does not hold up the rest.
/// After this many draws in a row, all shards are assumed unavailable.
const DRAWS: usize = 8;

pub struct Load {
    generator: Generator,
    audit: AuditQueues,
    rereads: Rereads,
    unserved: UnservedKeys,
    unreadable: UnservedKeys,
    baseline: Baseline,
    overload: OverloadTest,
    /// `store.ready.heal`.
    limit: Duration,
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
        let write_once = WriteOnceKeys::new(&plan.workload, *number, rate);
        let mut load = Load {
            generator: Generator::new(&plan.workload, settings.home(), write_once, rng())?,
            audit: AuditQueues::new(QueuePool::new(plan, *number), workers, rng()),
            rereads: Rereads::new(rate, workers, rng()),
            unserved: UnservedKeys::new(&plan.workload, now),
            unreadable: UnservedKeys::of_reads(&plan.workload, now),
            baseline: Baseline::new(plan.store.ready.heal),
            overload: OverloadTest::new(plan.store.ready.heal),
            limit: plan.store.ready.heal,
            pace: Pace::new(rate, workers, scoreboard.clone(), now),
            load_shapes: LoadShapes::of(plan),
            load_shape: LoadShape::PLAIN,
            since,
            elapsed: Duration::ZERO,
            worker_context,
            scoreboard,
            workers,
            is_refused: false,
            stop,
        };
        load.read_clock();
        Ok(load)
    }

    pub fn into_unserved(self) -> UnservedKeys {
        self.unserved
    }

    fn read_clock(&mut self) {
        if self.worker_context.follower.is_fresh() {
            self.elapsed = self.worker_context.follower.now().middle().since(self.since);
            self.load_shape = self.load_shapes.at(self.elapsed);
        }
    }

    fn advance_pace(&mut self, now: Instant) {
        self.pace.advance(now, || {
            let waited = self.worker_context.awaiting_store.take_share(self.workers);
            let waited = if self.worker_context.is_saturated() { 0.0 } else { waited };
            if self.is_refused { 1.0 } else { waited }
        });
    }

    fn note_changes(&mut self, lanes: &mut Lanes, now: Instant) {
        while let Some(change) = lanes.take_change() {
            match change {
                Change::Disrupted(since) => {
                    let at_risk = self.rereads.disrupted(since, self.generator.written());
                    at_risk.into_iter().for_each(|key| self.generator.hold(key));
                }
                Change::Recovered(replica) => {
                    self.rereads.recovered(replica, lanes.shard_count(), now);
                    self.unserved.recovered(now);
                    self.unreadable.recovered(now);
                }
            }
        }
    }

    fn reread(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let read = self.generator.read()?;
        let send = |Reread { key, node, shard }| {
            shard.is_none_or(|shard| shard == lanes.shard_of(key)).then_some(())?;
            Some((key, lanes.healthy_at(node, key, read, now)?))
        };
        let (key, permit) = self.rereads.next(self.generator.written(), now, send)?;
        self.scoreboard.add(Counts { rereads: 1, ..Counts::default() });
        Some(self.job(key, read, permit))
    }

    fn retry(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut send = |key, intent| Some((key, intent, lanes.healthy(key, intent, now)?));
        let retry = self.unserved.retry(now, &mut send).or_else(|| self.unreadable.retry(now, &mut send));
        let mut probe = |key, intent| Some((key, intent, lanes.any(key, intent, now)?));
        let (key, intent, permit) = retry
            .or_else(|| self.unserved.retry_overdue(self.limit, now, &mut probe))
            .or_else(|| self.unreadable.retry_overdue(self.limit, now, &mut probe))?;
        Some(self.job(key, intent, permit))
    }

    /// The next operation at the plan's rate.
    fn offer(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        if !self.pace.is_due() {
            return None;
        }
        let job = self.audit.next(lanes, now, self.elapsed).or_else(|| self.draw(lanes, now));
        self.is_refused = job.is_none() && self.pace.is_due();
        job
    }

    fn draw(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut refusals = 0;
        while refusals < DRAWS && self.pace.is_due() {
            let Draw { key, intent, chases, is_spare } = self.generator.draw(&self.load_shape, self.elapsed);
            if is_spare && self.rereads.replaces_a_read() {
                self.pace.spend();
            } else if let Some(permit) = lanes.any(key, intent, now) {
                self.generator.issued(key);
                self.unserved.issued(key, intent, now);
                let job = Job { chases, ..self.job(key, intent, permit) };
                let job = self.aim_at_staleness(job, lanes).unwrap_or(job);
                self.unreadable.issued(job.key, intent, now);
                return Some(job);
            } else {
                refusals += 1;
            }
        }
        None
    }

    /// A node that is cut off, frozen or starting gets few reads, so each asks for what it is most likely to lack.
    fn aim_at_staleness(&mut self, job: Job, lanes: &Lanes) -> Option<Job> {
        (Some(job.intent) == self.generator.read() && lanes.is_in_doubt(job.permit)).then_some(())?;
        let key = self.generator.just_written(|key| lanes.shard_of(key) == job.permit.lane.shard)?;
        Some(self.job(key, job.intent, job.permit))
    }

    fn job(&self, key: Key, intent: Intent, permit: Permit) -> Job {
        Job { key, intent, permit, is_final: false, at_home: self.generator.is_at_home(key), chases: false }
    }
}

impl Source for Load {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.advance_pace(now);
        self.note_changes(lanes, now);
        self.reread(lanes, now).or_else(|| {
            let job = self.retry(lanes, now).or_else(|| self.offer(lanes, now))?;
            self.pace.spend();
            Some(job)
        })
    }

    fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        let Job { key, intent, permit, .. } = *job;
        match answer {
            _ if self.audit.has(key) => self.audit.settle(job, answer, now),
            Answer::Ok(reply) => self.generator.learn(key, intent, id, reply, now),
            Answer::Failed | Answer::Unknown if !intent.observes() => self.rereads.unacknowledged(key),
            Answer::Failed | Answer::Unknown => {}
        }
        self.rereads.settled(key, permit.granted);
        let (call, is_ok, mut is_retry) = (intent.call(id), matches!(answer, Answer::Ok(_)), false);
        for keys in [&mut self.unserved, &mut self.unreadable] {
            is_retry |= keys.tried(key, intent, permit.granted, (!is_ok).then(|| call.kind()), now);
            keys.settled(key, intent, permit.granted, is_ok, now);
        }
        self.baseline.add(call.kind(), is_ok, is_retry, permit.granted..now);
        self.overload.settled(permit, &call, is_ok, now);
        self.worker_context.served.lock().settled(permit, &call, job.is_final, answer);
    }

    fn tick(&mut self, lanes: &Lanes, now: Instant) {
        self.read_clock();
        if !self.is_over(now) {
            self.advance_pace(now);
        }
        self.worker_context.served.lock().expect(
            lanes,
            self.unserved.waiting(&self.baseline, now),
            self.unreadable.waiting(&self.baseline, now),
            self.overload.availability(now),
            self.limit,
            now,
        );
    }

    fn is_over(&self, _: Instant) -> bool {
        self.stop.is_cancelled()
    }
}
