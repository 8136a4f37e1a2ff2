//! Drains the queues, so that a message that was never delivered can be reported as lost.
//!
//! An answer of "empty" does not show that: the node may lag, its consumer may not have joined its group yet, or
//! a dequeue that timed out may be hiding the message. Nor does waiting for the plan's `redelivery`, which may be
//! wrong. So an at-least-once queue has to prove it by what it delivers (`probes`), in this order:
//!
//! 1. It redelivers *canaries*, which were left unacknowledged after every other delivery that was.
//! 2. It delivers *markers*, which were enqueued after every other message that it owes.
//!
//! It is then swept until two of its sweeps in a row are clean (`sweep`), with the plan's `redelivery` between them.
//! Before all this, every driver closes its consumers and waits for its timed-out requests to be sent. A FIFO queue gets
//! only the sweeps, and only one if that is clean.
//!
//! No probe can show that an unordered queue holds nothing back. So if the record still lacks a message after the drain,
//! the controller has its queue [searched](search) for as long as the plan allows.

mod early;
mod probes;
mod sweep;
mod windows;

use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::{NodeId, count};
use plan::{Plan, Workload};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::early::Early;
use self::probes::{Kind, Probes};
use self::sweep::{Deliveries, Sweep};
use self::windows::Windows;
use crate::Search;
use crate::availability::limit_clock::LimitClock;
use crate::engine::job::Source;
use crate::engine::worker_pool::WorkerPool;

/// A store's timer may fire late.
const REDELIVERY_SLACK: Duration = Duration::from_millis(500);
/// The shortest and the longest pause between two sweeps that look for probes. A store may deliver only in short bursts.
const POLL_INTERVALS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(200));
/// The pause between two batches of fillers doubles up to this.
const LONGEST_FILLER_INTERVAL: Duration = Duration::from_secs(1);
/// A dequeue with an unknown outcome may hide a message for longer than the canaries before it were hidden, so
/// its queue starts again, up to this many times. After that the search for a missing message covers it, since it lasts as
/// long as any canary may take.
const ATTEMPTS: usize = 3;
/// If more queues than this would start again, and more than one in so many, dequeues time out too often for that to help.
const FEW_QUEUES: usize = 8;
const FUTILE_SHARE: usize = 8;
/// One stall of a node can make a sweep last for the whole limit, and leave it unclean. So the drain gives up only after so
/// many in a row have brought it no further.
const MIN_FUTILE_SWEEPS: u32 = 5;

/// Whether the queues were shown to be empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drained {
    Yes,
    No { why: String },
}

/// How a [`Search`] ended. The record shows what it found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Searched {
    /// A dequeue with an unknown outcome may have hidden a message again.
    Yes {
        had_unknown_dequeue: bool,
    },
    No {
        why: String,
    },
}

/// How long the store may hide a message that was delivered and not acknowledged.
pub fn redelivery_time(workload: &Workload) -> Duration {
    if workload.model.properties().redelivers {
        workload.redelivery + REDELIVERY_SLACK
    } else {
        Duration::ZERO
    }
}

/// Asks every node but those that are `down`. Each step gives up when it has made no progress for the plan's
/// `final_reads_timeout`, not counting its `redelivery`.
pub async fn drain(
    worker_pool: &mut WorkerPool,
    plan: &Plan,
    request: crate::Drain,
    resumed: Option<CancellationToken>,
) -> anyhow::Result<Drained> {
    let mut drain = Drain::new(worker_pool, plan, &request.down, resumed);
    let of_the_plan = 0..if request.keys.is_empty() { plan.workload.keys } else { 0 };
    let keys = Vec::from_iter(of_the_plan.chain(request.keys).map(Key));
    let outcome = match plan.workload.model.properties().redelivers {
        true => drain.prove_empty(keys).await,
        false => drain.empty_in_order(&keys).await,
    };
    drain.worker_pool.scoreboard().set_waiting(None);
    match outcome {
        Ok(()) => Ok(Drained::Yes),
        Err(error) => Ok(Drained::No { why: error.downcast::<NotDrained>()?.0 }),
    }
}

pub async fn search(
    worker_pool: &mut WorkerPool,
    plan: &Plan,
    search: Search,
    resumed: Option<CancellationToken>,
) -> anyhow::Result<Searched> {
    let (mut drain, began) = (Drain::new(worker_pool, plan, &[], resumed), Instant::now());
    let keys: Vec<Key> = search.keys.into_iter().map(Key).collect();
    keys.iter().for_each(|&key| drain.deliveries.distrust_empty_answers(key));
    let outcome = async {
        Probes::push_through(&mut drain, &keys).await?;
        loop {
            drain.sweep(&keys, search.waiting.clone()).await?;
            sleep(POLL_INTERVALS.0).await;
            if began.elapsed() >= Search::TIME {
                return anyhow::Ok(());
            }
        }
    }
    .await;
    match outcome {
        Ok(()) => Ok(Searched::Yes { had_unknown_dequeue: drain.deliveries.had_unknown_dequeue() }),
        Err(error) => Ok(Searched::No { why: error.downcast::<NotDrained>()?.0 }),
    }
}

/// The store did not let the drain finish. Any other error comes from the record, and ends the driver.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NotDrained(String);

/// For how long a step may make no progress.
struct Limit {
    length: Duration,
    clock: Arc<LimitClock>,
}

impl Limit {
    fn has_run_out(&self, since: Instant, now: Instant) -> bool {
        now - since > self.length && self.clock.has_run_out(self.length, since, now)
    }
}

struct Drain<'a> {
    worker_pool: &'a mut WorkerPool,
    down: &'a [NodeId],
    /// `None` for the last drain.
    resumed: Option<CancellationToken>,
    redelivery: Duration,
    limit: Limit,
    deliveries: Deliveries,
    windows: Windows,
}

impl<'a> Drain<'a> {
    fn new(
        worker_pool: &'a mut WorkerPool,
        plan: &Plan,
        down: &'a [NodeId],
        resumed: Option<CancellationToken>,
    ) -> Drain<'a> {
        let (redelivery, deliveries) = (redelivery_time(&plan.workload), Deliveries::new(plan));
        let limit = Limit {
            length: worker_pool.final_reads_timeout(plan) + redelivery,
            clock: worker_pool.silence_clock(),
        };
        let windows = Windows::new(worker_pool.timeouts(resumed.is_none()));
        Drain { worker_pool, down, resumed, redelivery, limit, deliveries, windows }
    }

    /// Most of a long run's FIFO queues were emptied during the load, and each node's answer that they still are binds it.
    async fn empty_in_order(&mut self, keys: &[Key]) -> anyhow::Result<()> {
        let unclean = self.empty(keys).await?;
        self.sweep_until_clean(&unclean).await
    }

    async fn prove_empty(&mut self, mut keys: Vec<Key>) -> anyhow::Result<()> {
        for _ in 0..ATTEMPTS {
            self.empty(&keys).await?;
            let canaries = self.probe(Kind::Canary, &keys).await?;
            self.report_missing_canary(&canaries, &keys).await;
            self.deliver_markers(&keys).await?;
            self.sweep_until_clean(&keys).await?;
            let probed = keys.len();
            keys.retain(|&key| !canaries.cover_unknown_dequeues(key, &self.deliveries));
            if keys.is_empty() {
                return Ok(());
            }
            if keys.len() > FEW_QUEUES.max(probed / FUTILE_SHARE) {
                break;
            }
        }
        self.worker_pool.close_consumers().await;
        Ok(())
    }

    /// The drain goes on, since such a queue may have lost the load's messages too, which only the drain can prove.
    async fn report_missing_canary(&mut self, canaries: &Probes, keys: &[Key]) {
        let is_last_drain = self.resumed.is_none();
        let owes = |&&key: &&Key| is_last_drain && canaries.owes_a_redelivery(key, &self.deliveries);
        if let Some(key) = keys.iter().find(owes) {
            let detail = format!(
                "{key} redelivered one message that was left unacknowledged, and not another within {:?}, so it may \
                 drop such messages; if the store takes longer, raise workload.redelivery",
                self.limit.length
            );
            self.worker_pool.log_not_redelivered(detail).await;
        }
    }

    /// The fillers that pushed the first markers through are owed too, so any that is missing gets markers after it.
    async fn deliver_markers(&mut self, keys: &[Key]) -> anyhow::Result<()> {
        let markers = self.probe(Kind::Marker, keys).await?;
        let owing =
            Vec::from_iter(keys.iter().copied().filter(|&key| markers.owes_a_filler(key, &self.deliveries)));
        if !owing.is_empty() {
            self.probe(Kind::LastMarker, &owing).await?;
        }
        Ok(())
    }

    /// Enqueues probes, and sweeps until each queue has delivered its own.
    async fn probe(&mut self, kind: Kind, keys: &[Key]) -> anyhow::Result<Probes> {
        self.worker_pool.scoreboard().set_waiting(Some(format!("{} to accept a {kind}", queues(keys))));
        let mut probes = Probes::send(kind, self, keys).await?;
        let (mut pending, mut interval) = (keys.to_vec(), POLL_INTERVALS.0);
        let mut fillers_due = Instant::now();
        let (began, mut may_close) = (Instant::now(), kind == Kind::Canary);
        let mut waiting = format!("{} to deliver a {kind}", queues(keys));
        loop {
            let backlog_before = self.deliveries.of_the_load();
            self.sweep(&pending, waiting).await?;
            probes.limit_canaries(&pending, &self.deliveries);
            pending.retain(|&key| !probes.all_arrived(key, &self.deliveries));
            let since = self.deliveries.last_progress().max(began);
            let (waited, is_late) = (since.elapsed(), self.limit.has_run_out(since, Instant::now()));
            if is_late {
                // A queue that loses messages loses probes too, and must still be checked.
                pending.retain(|&key| !probes.enough_arrived(key, &self.deliveries));
            }
            let Some(&key) = pending.first() else { return Ok(probes) };
            if is_late {
                return Err(probes.timed_out(key, &self.deliveries, self.limit.length).into());
            }
            let (queues, left) = (queues(&pending), self.limit.length.saturating_sub(waited).as_secs());
            waiting = format!("{queues} to {} a {kind} (gives up in {left}s)", kind.verb());
            self.worker_pool.scoreboard().set_waiting(Some(waiting.clone()));
            if self.deliveries.of_the_load() > backlog_before {
                // The probes may be behind a backlog, which neither a pause nor a filler would shorten.
                continue;
            }
            if may_close && waited > self.redelivery {
                // The store may hold a delivery for as long as the connection that an adapter's program keeps.
                self.worker_pool.close_consumers().await;
                may_close = false;
            }
            if Instant::now() >= fillers_due {
                if interval > POLL_INTERVALS.0 {
                    probes.send_fillers(self, &pending, waited > self.redelivery).await?;
                }
                fillers_due = Instant::now() + interval;
                interval = LONGEST_FILLER_INTERVAL.min(2 * interval);
            }
            sleep_until(fillers_due.min(Instant::now() + POLL_INTERVALS.1)).await;
        }
    }

    /// Only the queues whose sweep was not clean begin again, since among many queues some dequeue always times out.
    async fn sweep_until_clean(&mut self, keys: &[Key]) -> anyhow::Result<()> {
        // The queues that lack their second clean sweep, and those of them that lack their first.
        let (mut unfinished, mut unclean) = (keys.to_vec(), keys.to_vec());
        let (mut fewest, mut last_fewer) = ((keys.len(), keys.len()), Instant::now());
        let mut futile_sweeps = 0;
        while !unfinished.is_empty() {
            let began = Instant::now();
            unclean = self.empty(&unclean).await?;
            if unclean.is_empty() {
                let text = format!("the plan's redelivery to pass ({:?})", self.redelivery);
                self.worker_pool.scoreboard().set_waiting(Some(text));
                self.resumed.clone().unwrap_or_default().run_until_cancelled(sleep(self.redelivery)).await;
                unfinished = self.empty(&unfinished).await?;
                unclean.clone_from(&unfinished);
            }
            if (unfinished.len(), unclean.len()) < fewest {
                (fewest, last_fewer) = ((unfinished.len(), unclean.len()), Instant::now());
            }
            let last_progress = self.deliveries.last_progress().max(last_fewer);
            futile_sweeps = if last_progress > began { 0 } else { futile_sweeps + 1 };
            if futile_sweeps >= MIN_FUTILE_SWEEPS && self.limit.has_run_out(last_progress, Instant::now()) {
                let why = "dequeues kept delivering the same messages, or kept having an unknown outcome";
                return Err(NotDrained(format!("for {:?}, {why}", self.limit.length)).into());
            }
        }
        Ok(())
    }

    async fn empty(&mut self, keys: &[Key]) -> anyhow::Result<Vec<Key>> {
        let text = format!(
            "every node to answer empty for {} (gives up after {:?} without a new message)",
            queues(keys),
            self.limit.length
        );
        self.sweep(keys, text).await
    }

    /// Returns the queues whose sweep was not clean. `waiting` is for the progress display.
    async fn sweep(&mut self, keys: &[Key], waiting: String) -> anyhow::Result<Vec<Key>> {
        let display = (self.worker_pool.scoreboard().clone(), waiting);
        let lanes = self.worker_pool.survey().await;
        let mut sweep = Sweep::new(
            keys,
            lanes,
            self.down,
            &mut self.deliveries,
            &mut self.windows,
            &self.limit,
            display,
        )?;
        run(self.worker_pool, &mut sweep, self.resumed.as_ref()).await?;
        Ok(sweep.into_unclean()?)
    }
}

async fn run(
    worker_pool: &mut WorkerPool,
    source: &mut impl Source,
    resumed: Option<&CancellationToken>,
) -> anyhow::Result<()> {
    let Some(resumed) = resumed else { return worker_pool.run(source).await };
    worker_pool.run(&mut Early { source, resumed }).await?;
    anyhow::ensure!(!resumed.is_cancelled(), NotDrained("the load has resumed".into()));
    Ok(())
}

fn queues(keys: &[Key]) -> String {
    count(keys.len() as u64, "queue")
}
