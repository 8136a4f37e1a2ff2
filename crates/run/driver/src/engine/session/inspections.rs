//! Reads the groups of the [watchlist](crate::reads::watchlist) at every replica: beside the load, and while the controller
//! has suspended the load and the faults.
//!
//! A settled read binds the store as soon as it is recorded, and nothing can withdraw it. So one is made only after an
//! ordinary read has shown damage, at the end of a time in which the store was provably left alone. A correct store
//! gets none, and a fault that begins just afterwards can't be mistaken for a bug.

use std::time::Duration;

use adapters::Key;
use anyhow::Result;
use history::{Listed, NodeId};
use results::SuspectGroup;
use tokio::time::Instant;

use super::{Session, SessionWorkload, To};
use crate::reads::settling::Stage;
use crate::reads::watchlist::{Finding, Target, Watchlist};

/// The load makes this many steps for each read of the sample, and for each read of a suspect.
const STEPS_PER_SAMPLED_READ: u64 = 50;
const STEPS_PER_SUSPECTS_READ: u64 = 5;
/// Each inspection has a checker load and check a whole group.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// The controller hears of a suspect after this long, or after the model's time to settle if that is shorter.
const MAX_SUSPICION: Duration = Duration::from_secs(2);
/// One suspect is enough for a verdict.
const MAX_REPORTED_SUSPECTS: usize = 64;
/// The pause between two looks for the report that no node has restarted.
const REPORT_WAIT: Duration = Duration::from_millis(10);

/// What a model promises once its store has been left alone.
#[derive(Clone, Copy)]
pub struct Convergence {
    /// For how long no fault, restart or write must have happened.
    pub within: Duration,
    /// For how long after it has retired a group is expected to look unsettled.
    pub min_age: Duration,
    /// Whether sound replies clear a suspect although some replicas did not answer.
    pub is_cleared_by_any_node: bool,
}

/// One driver's watchlist, and when it is next read.
#[derive(Default)]
pub(super) struct Inspections {
    pub watchlist: Watchlist,
    steps: u64,
    next_sample: u64,
    next_suspect: u64,
    last: Option<Instant>,
    /// Only one session inspects at a time, so that a node which hangs holds up no more.
    is_under_way: bool,
}

impl<M: Listed> Session<M> {
    /// Has a group that is still in use read until it is cleared, or has had its settled reads.
    pub fn suspect(&self, group: Key) {
        let target = Target { group, is_retired: false };
        self.shared.inspections.lock().watchlist.suspect(target, Instant::now());
    }

    pub fn is_suspect(&self, group: Key) -> bool {
        self.shared.inspections.lock().watchlist.is_suspect(group)
    }

    /// Whether any call of this driver has failed within that `time`.
    pub fn has_seen_a_failure(&self, time: Duration) -> bool {
        self.shared.last_failure.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub(super) fn note_retired(&mut self, group: Key) {
        self.shared.inspections.lock().watchlist.note_retired(group, Instant::now(), &mut self.rng);
    }

    /// Counts a step of the load, and returns the group to read now, if any.
    fn take_inspection(&mut self, min_age: Duration) -> Option<Target> {
        let (mut all, now) = (self.shared.inspections.lock(), Instant::now());
        all.steps += 1;
        if all.is_under_way || all.last.is_some_and(|last| now - last < MIN_INTERVAL) {
            return None;
        }
        let is_sample_due = all.steps >= all.next_sample.max(STEPS_PER_SAMPLED_READ);
        let sampled = is_sample_due.then(|| all.watchlist.sample(min_age, now, &mut self.rng)).flatten();
        let is_suspect_due = all.steps >= all.next_suspect;
        let target = sampled.or_else(|| is_suspect_due.then(|| all.watchlist.next_suspect())?)?;
        let reads = self.replicas(target.group).len() as u64 + 1;
        match sampled {
            Some(_) => all.next_sample = all.steps + reads * STEPS_PER_SAMPLED_READ,
            None => all.next_suspect = all.steps + reads * STEPS_PER_SUSPECTS_READ,
        }
        all.is_under_way = true;
        Some(target)
    }

    /// Each node that serves a group, or `None` for any node where only the leader does.
    fn replicas(&self, group: Key) -> Vec<Option<NodeId>> {
        if self.every_node_serves() {
            self.nodes_of(group).into_iter().map(Some).collect()
        } else {
            vec![None]
        }
    }
}

/// Call it before each step of the load.
pub(super) async fn inspect_if_due<W: SessionWorkload>(
    workload: &W,
    session: &mut Session<W::Model>,
) -> Result<()> {
    let (shared, convergence) = (session.shared.clone(), workload.convergence());
    if shared.is_paused(&session.phase) {
        return Ok(());
    }
    let Some(target) = session.take_inspection(convergence.map_or(Duration::ZERO, |it| it.min_age)) else {
        return Ok(());
    };
    let failing = shared.failing.lock().clone();
    let finding = read(workload, session, target, |node| !failing.contains(&node), |call| call).await;
    let (mut all, now) = (shared.inspections.lock(), Instant::now());
    (all.is_under_way, all.last) = (false, Some(now));
    all.watchlist.note(target, finding?, now);
    let is_overdue = |it: Convergence| all.watchlist.has_suspected_for(it.within.min(MAX_SUSPICION), now);
    let is_overdue = convergence.is_some_and(is_overdue);
    shared.scoreboard.set_suspects(if is_overdue { suspects(workload, &all.watchlist) } else { Vec::new() });
    shared.scoreboard.set_suspects_a_loss(is_overdue);
    Ok(())
}

/// The suspects, as another driver could [`inherit`] them.
pub(super) fn suspects(workload: &impl SessionWorkload, watchlist: &Watchlist) -> Vec<SuspectGroup> {
    let describe = |Target { group, is_retired }| SuspectGroup {
        group: group.0,
        is_retired,
        evidence: workload.evidence(group),
    };
    watchlist.suspects().take(MAX_REPORTED_SUSPECTS).map(describe).collect()
}

pub(super) fn inherit(
    workload: &impl SessionWorkload,
    watchlist: &mut Watchlist,
    suspects: Vec<SuspectGroup>,
) -> Result<()> {
    for SuspectGroup { group, is_retired, evidence } in suspects {
        workload.inherit(Key(group), evidence)?;
        watchlist.suspect(Target { group: Key(group), is_retired }, Instant::now());
    }
    Ok(())
}

/// Reads the suspects until each has been cleared, or has had its settled reads. The load must be suspended.
pub(super) async fn decide_suspects<W: SessionWorkload>(
    workload: &W,
    session: &mut Session<W::Model>,
    within: Duration,
) -> Result<()> {
    let shared = session.shared.clone();
    let next_suspect = || shared.inspections.lock().watchlist.next_suspect();
    while let Some(target) = next_suspect() {
        let began = Instant::now();
        let finding = read(workload, session, target, |_| true, |call| call).await?;
        let unchanged_since = shared.inspections.lock().watchlist.note(target, finding, Instant::now());
        // Replies that have changed may show a write that landed late, which then gets its own time to settle.
        let time = unchanged_since.map(|since| if since + within <= began { within } else { 2 * within });
        if let Some(time) = time
            && was_left_alone(session, time, began).await?
            && read(workload, session, target, |_| true, W::settled).await? != Finding::Unanswered
        {
            shared.inspections.lock().watchlist.clear(target.group);
        }
        if finding != Finding::Sound {
            session.sleep(REPORT_WAIT).await?;
        }
    }
    Ok(())
}

/// Whether the controller's reports show that nothing disturbed the store from so much `time` before a read `began` until now.
async fn was_left_alone<M: Listed>(session: &mut Session<M>, time: Duration, began: Instant) -> Result<bool> {
    let context = session.shared.worker_context.clone();
    let quiet_since = || context.settling.lock().quiet_since().filter(|&since| since + time <= began);
    context.settling.lock().doubt(Instant::now());
    while quiet_since().is_some() {
        if context.settling.lock().stage(time, Instant::now()) == Stage::Settled {
            return Ok(true);
        }
        session.sleep(REPORT_WAIT).await?;
    }
    Ok(false)
}

type Call<W> = <<W as SessionWorkload>::Model as history::Operations>::Call;

/// Makes the model's reads of a group, as `adapted`, at each of its replicas that `is_asked`.
async fn read<W: SessionWorkload>(
    workload: &W,
    session: &mut Session<W::Model>,
    Target { group, is_retired }: Target,
    is_asked: impl Fn(NodeId) -> bool,
    adapted: fn(Call<W>) -> Call<W>,
) -> Result<Finding> {
    let (mut replies, mut is_whole) = (Vec::new(), true);
    session.is_inspecting = true;
    session.make_urgent();
    for node in session.replicas(group) {
        if !node.is_none_or(&is_asked) {
            is_whole = false;
            continue;
        }
        for call in workload.whole_reads(session, group) {
            let reply = session.call(node.map_or(To::Any, To::Node), group, adapted(call)).await?.ok();
            is_whole &= reply.is_some();
            replies.extend(reply);
        }
    }
    // The checker looks at a retired group again once it has had another final read.
    if let Some(last) = workload.whole_reads(session, group).pop().filter(|_| is_retired) {
        session.call_final(To::Any, group, adapted(last)).await?;
    }
    (session.is_inspecting, session.is_urgent) = (false, false);
    let is_enough = !replies.is_empty() && workload.convergence().is_some_and(|it| it.is_cleared_by_any_node);
    Ok(match workload.unsettled(group, &replies) {
        Some(hash) if is_whole || !session.is_healed() => Finding::Unsettled(hash),
        None if is_whole || is_enough => Finding::Sound,
        _ => Finding::Unanswered,
    })
}
