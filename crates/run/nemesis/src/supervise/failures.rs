//! Journals the store's own failures: exits that nothing accounts for, and missed recovery limits.
//!
//! A node remembers its recent exits, so one is counted even if a kill or a restart followed before the next poll,
//! or if the nemesis was replaced meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use clock::Bounds;
use coordination::{Dir, Error, Key};
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::{ExpectedExit, FaultKind, Plan};
use results::journal::{AFTER_OUTSIDE_SIGNAL, Episode, Failure, Incident, Journal, Nodes, names};
use results::{AFTER_OUTSIDE_SIGTERM, FAILED_STOP, StoreFailure, StoreFailureKind};
use sandbox::{Exit, ExitStatus, Status};
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::journal;
use crate::journal::Incidents;
use crate::observe::leaders::Leaders;
use crate::requests::FailureSummary;
use crate::supervise::exposure::{Cause, Exposure};
use crate::supervise::unplanned_kill::UnplannedKill;

/// The journal keeps this many failures. Of later ones it keeps those that look new, and counts the rest.
const MAX_FAILURES: usize = 1000;
/// A failure looks new while the journal has fewer than this many with its exit status.
const MAX_ALIKE: usize = 10;

/// By node, the ids of its recent exits that have been dealt with. The journal has only those of its crashes.
const SEEN_EXITS: Dir<Vec<u64>> = Dir::new("faults/seen-exits");
/// The last episode with a fault after which the plan expects an exit, as in [`State::episodes`]. The journal of a
/// running episode lags, so it may lack that fault.
const EXCUSING_EPISODE: Key<(i64, Vec<(FaultKind, Time)>)> = Key::new("faults/excusing-episode");
/// The nodes and the times of [`State::unrecovered`].
const UNRECOVERED_STOPS: Key<Vec<(NodeId, Time)>> = Key::new("faults/unrecovered-stops");

pub(crate) struct Failures {
    pub exposure: Exposure,
    cluster: Arc<dyn Cluster>,
    store: coordination::Coordinator,
    incidents: Incidents,
    leaders: Arc<Leaders>,
    plan: Plan,
    took_over: Instant,
    /// Held while a failure, [`EXCUSING_EPISODE`] or [`UNRECOVERED_STOPS`] is written.
    journalled: tokio::sync::Mutex<Journalled>,
    state: Mutex<State>,
}

#[derive(Default)]
struct Journalled {
    kept: usize,
    /// How many of those have each exit status.
    alike: HashMap<Option<String>, usize>,
    left_out: u64,
}

#[derive(Default)]
struct State {
    /// The ids of the exits that have been dealt with.
    seen: HashSet<u64>,
    /// For each episode, by the time that it began, the kind of each fault that has begun, and when it did.
    episodes: BTreeMap<i64, Vec<(FaultKind, Time)>>,
    /// Nodes whose disks the tester has damaged or is about to, and that have not repaired them.
    damaged: Nodes,
    /// Nodes that the current episode kills, or that were killed otherwise since it or the last recovery began.
    killed: Nodes,
    /// Nodes that may have been stopped from outside, if the store has not been seen ready since. For each, the earliest
    /// time of that exit, and when it was noticed.
    unrecovered: BTreeMap<NodeId, (Time, Instant)>,
    has_started_a_node: bool,
    /// When this nemesis was last about to start a node, or saw an exit, after which a supervisor may start the server.
    last_start: Option<Instant>,
    /// How often it has done either.
    starts: u64,
    last_exits: BTreeMap<NodeId, LastExit>,
    /// Whether the store has missed its recovery limit and not been ready since.
    is_down: bool,
    summary: FailureSummary,
}

struct LastExit {
    /// After a blameless exit, the tester's start of the node takes its place. The store had no say in the delay.
    at: Time,
    is_blameless: bool,
    awaits_start: bool,
}

/// What an exit counts as.
enum Judgement {
    /// Part of a fault. A night would have too many for the list of incidents.
    Routine,
    Expected(&'static str),
    Crash,
}

impl State {
    fn count_start(&mut self) {
        self.last_start = Some(Instant::now());
        self.starts += 1;
    }
}

impl Journalled {
    fn count(&mut self, failure: &StoreFailure) {
        self.kept += 1;
        *self.alike.entry(failure.exit_status().map(str::to_owned)).or_default() += 1;
    }

    fn has_room_for(&self, failure: &StoreFailure) -> bool {
        self.kept < MAX_FAILURES
            || self
                .alike
                .get(&failure.exit_status().map(str::to_owned))
                .is_none_or(|alike| *alike < MAX_ALIKE)
    }
}

impl Failures {
    /// Continues from `journal`, which is what `store` has.
    pub async fn new(
        plan: &Plan,
        cluster: Arc<dyn Cluster>,
        store: coordination::Coordinator,
        incidents: Incidents,
        leaders: Arc<Leaders>,
        journal: &Journal,
    ) -> Result<Failures, Error> {
        let mut journalled = Journalled { left_out: journal.failures_left_out, ..Journalled::default() };
        journal.store_failures().for_each(|failure| journalled.count(failure));
        let first = journal.store_failures().next().cloned();
        let count = if first.is_some() { journalled.kept as u64 + journalled.left_out } else { 0 };
        let others = store.values(&SEEN_EXITS).await?.concat();
        let stops = store.value(&UNRECOVERED_STOPS).await?.unwrap_or_default();
        let state = State {
            unrecovered: stops.into_iter().map(|(node, at)| (node, (at, Instant::now()))).collect(),
            seen: journal.failures.iter().filter_map(|failure| failure.exit).chain(others).collect(),
            episodes: store.value(&EXCUSING_EPISODE).await?.into_iter().collect(),
            summary: FailureSummary { count, first },
            ..State::default()
        };
        Ok(Failures {
            exposure: Exposure::read(cluster.clone(), store.clone()).await?,
            took_over: Instant::now(),
            cluster,
            store,
            incidents,
            leaders,
            plan: plan.clone(),
            journalled: tokio::sync::Mutex::new(journalled),
            state: Mutex::new(state),
        })
    }

    pub fn summary(&self) -> FailureSummary {
        self.state.lock().summary.clone()
    }

    /// The faults of `episode` that have begun may account for the exits that the plan expects after them.
    pub fn note_episode(&self, episode: &Episode) {
        let begun = episode.faults.iter().filter_map(|each| Some((each.fault.kind(), each.begun?)));
        self.state.lock().episodes.entry(episode.began.0).or_insert_with(|| begun.collect());
    }

    /// A fault of the latest episode is about to begin, which it must not if this fails.
    pub async fn note_fault(&self, kind: FaultKind) -> Result<(), Error> {
        if !self.plan.store.expected_exits.iter().any(|expected| expected.after.contains(&kind)) {
            return Ok(());
        }
        let _writing = self.journalled.lock().await;
        let episode = {
            let mut state = self.state.lock();
            let (began, faults) = state.episodes.iter_mut().next_back().expect("an episode is open");
            faults.push((kind, self.cluster.now().earliest));
            (*began, faults.clone())
        };
        self.store.put(&EXCUSING_EPISODE, &episode).await.map(drop)
    }

    /// Whether an episode has begun since the last fault of a disk that has earned a restart.
    pub fn has_outlived_disk_faults(&self) -> bool {
        let began = self.state.lock().episodes.keys().next_back().copied();
        began.is_some_and(|began| !self.exposure.has_earned_a_restart_since(Time(began)))
    }

    /// Call it before the tester starts these nodes.
    pub async fn note_start(&self, nodes: &Nodes) {
        if !nodes.is_empty() {
            let mut state = self.state.lock();
            state.has_started_a_node = true;
            state.count_start();
            let exits = state.last_exits.iter_mut().filter(|(node, _)| nodes.contains(node));
            for (_, exit) in exits.filter(|(_, exit)| exit.awaits_start) {
                (exit.at, exit.awaits_start) = (self.cluster.now().latest, false);
            }
        }
        self.exposure.note_start(nodes).await;
    }

    /// Whether this nemesis has.
    pub fn has_started_a_node(&self) -> bool {
        self.state.lock().has_started_a_node
    }

    /// How often this nemesis has started nodes, or seen one exit.
    pub fn starts(&self) -> u64 {
        self.state.lock().starts
    }

    /// A time since which no node has been started. A predecessor may have started one at any time.
    pub fn last_start(&self) -> Time {
        let age = self.state.lock().last_start.unwrap_or(self.took_over).elapsed();
        Time(self.cluster.now().latest.0.saturating_sub_unsigned(age.as_nanos() as u64))
    }

    /// A node that refuses to serve from a damaged disk behaves correctly.
    pub fn note_damage(&self, damaged: &Nodes) {
        self.state.lock().damaged.clone_from(damaged);
    }

    /// Notes the nodes that the fault budget has as damaged and as killed.
    pub fn note_budget(&self, damaged: &Nodes, killed: &Nodes) {
        let mut state = self.state.lock();
        (state.damaged, state.killed) = (damaged.clone(), killed.clone());
    }

    /// Journals it if the plan does not say that the store survives what happened to these `nodes`, no earlier than
    /// `since`. Only a fault of a kind that `is_such` does as much to a node.
    pub async fn note_unplanned_kill(
        &self,
        nodes: &Nodes,
        since: Time,
        what: &str,
        is_such: fn(FaultKind) -> bool,
    ) -> Result<(), Error> {
        let (leaders, shards) = (self.leaders.led_since(nodes, since), self.leaders.last_known());
        let kill = UnplannedKill { nodes, leaders, shards, since, what, is_such };
        kill.note(&self.plan, &self.store, &self.damaged()).await
    }

    /// Whether a node may have been stopped from outside since the store was last seen ready.
    pub fn has_unrecovered_stop(&self) -> bool {
        !self.state.lock().unrecovered.is_empty()
    }

    /// Counts any such nodes together with those that the episode which has just been opened kills.
    pub async fn note_kills_before_recovery(&self) -> Result<(), Error> {
        let (planned, stopped, since) = {
            let state = self.state.lock();
            let since = state.unrecovered.values().map(|(at, _)| *at).min_by_key(|at| at.0);
            (state.killed.clone(), state.unrecovered.keys().copied().collect::<Nodes>(), since)
        };
        let Some(since) = since.filter(|_| !planned.is_subset(&stopped)) else { return Ok(()) };
        let what = format!(
            "{} may have been stopped from outside the store, which was not ready again by the next kill",
            names(&stopped).join(" ")
        );
        self.note_unplanned_kill(&(&planned | &stopped), since, &what, FaultKind::kills).await
    }

    pub fn damaged(&self) -> Nodes {
        self.state.lock().damaged.clone()
    }

    pub fn has_damage(&self) -> bool {
        !self.state.lock().damaged.is_empty()
    }

    /// Whether a node has been asked to leave or to join since the store was last ready.
    pub fn is_membership_unsettled(&self) -> bool {
        !self.exposure.nodes_with(|cause| cause == Cause::MembershipChange).is_empty()
    }

    /// The check that found the store ready began at `asked`. `is_changing` is whether a change of members has yet to be
    /// finished.
    pub async fn note_ready(&self, asked: Instant, is_changing: bool) {
        self.state.lock().is_down = false;
        let had_stops = self.has_unrecovered_stop();
        self.state.lock().unrecovered.retain(|_, (_, noticed)| *noticed > asked);
        self.exposure.note_ready(is_changing).await;
        if had_stops && let Err(error) = self.save_unrecovered_stops().await {
            tracing::warn!("can't save that the store is ready, so a successor would check again: {error}");
        }
    }

    async fn save_unrecovered_stops(&self) -> Result<(), Error> {
        let _writing = self.journalled.lock().await;
        let stops = self.state.lock().unrecovered.iter().map(|(node, (at, _))| (*node, *at)).collect();
        self.store.put(&UNRECOVERED_STOPS, &stops).await.map(drop)
    }

    /// Whether every exit in `status` has been dealt with.
    pub fn has_seen_all(&self, status: &Status) -> bool {
        status.recent_exits.iter().all(|exit| self.has_seen(exit))
    }

    fn has_seen(&self, exit: &Exit) -> bool {
        self.state.lock().seen.contains(&exit.id)
    }

    /// Journals the exits in `status` that are new. The node reported it at a time within `polled`.
    pub async fn note_exits(&self, node: NodeId, status: &Status, polled: Bounds) {
        for exit in status.recent_exits.iter().filter(|exit| !self.has_seen(exit)) {
            let before = |time: Time| Time(time.0.saturating_sub_unsigned(exit.age.as_nanos() as u64));
            let during = Interval { from: before(polled.earliest), until: before(polled.latest) };
            if let Err(error) = self.note_exit(node, status, exit, during).await {
                return tracing::error!("can't journal an exit of {node}, so the next poll retries: {error}");
            }
        }
    }

    async fn note_exit(
        &self,
        node: NodeId,
        status: &Status,
        exit: &Exit,
        during: Interval,
    ) -> Result<(), Error> {
        self.state.lock().count_start();
        let has_forgotten_some = status.unplanned_exits as usize > status.recent_exits.len();
        if has_forgotten_some && status.recent_exits.first() == Some(exit) {
            self.count_left_out(&mut *self.journalled.lock().await).await?;
        }
        let plans_kills = self.plan.faults.planned_kinds().into_iter().any(FaultKind::kills);
        if exit.is_orderly_stop && !plans_kills {
            let what = format!("{node}'s server stopped {AFTER_OUTSIDE_SIGNAL}, and the plan has no kills");
            let stop = Incident { at: during.from, nodes: vec![node.to_string()], what };
            journal::write_excess_kill(&self.store, &stop).await?;
        }
        let judgement = self.judge(node, exit, during).await;
        let is_crash = matches!(judgement, Judgement::Crash);
        let evidence = match exit.status {
            ExitStatus::Code(1) if exit.was_terminating => format!("{node} ended with {FAILED_STOP}"),
            // From 128 on, a code is a shell's report of a signal.
            ExitStatus::Code(..128) if exit.had_outside_sigterm => {
                format!("{node} ended with {} {AFTER_OUTSIDE_SIGTERM}", exit.status)
            }
            ExitStatus::Unknown => format!("{node}'s server ended with {}", exit.status),
            _ => format!("{node} crashed with {}", exit.status),
        };
        let failure = StoreFailure::new(StoreFailureKind::Crash, [node], during, evidence);
        let failure = StoreFailure { doubt: exit.doubt.clone(), ..failure };
        // In a plan with no kills, the verdict allows for such a crash by itself.
        if plans_kills && (exit.is_orderly_stop || is_crash && failure.may_be_foreign()) {
            let killed = {
                let mut state = self.state.lock();
                state.killed.insert(node);
                state.unrecovered.insert(node, (during.from, Instant::now()));
                state.killed.iter().chain(state.unrecovered.keys()).copied().collect()
            };
            self.save_unrecovered_stops().await?;
            let what = format!("{node} may have been stopped from outside the store");
            Box::pin(self.note_unplanned_kill(&killed, during.from, &what, FaultKind::kills)).await?;
        }
        let is_blameless = !is_crash || failure.may_be_foreign();
        let awaits_start = is_blameless && status.state != sandbox::State::Running;
        self.state.lock().last_exits.insert(node, LastExit { at: during.until, is_blameless, awaits_start });
        let mut is_journalled = false;
        match judgement {
            Judgement::Routine => {}
            Judgement::Expected(why) => {
                self.incidents.report(node, format!("the store stopped with {}, {why}", exit.status)).await
            }
            Judgement::Crash => {
                is_journalled = self.journal(Failure { failure, exit: Some(exit.id) }).await?;
            }
        }
        if !is_journalled {
            let seen = status.recent_exits.iter().filter(|other| *other == exit || self.has_seen(other));
            self.store.put(&SEEN_EXITS.key(node), &seen.map(|exit| exit.id).collect()).await?;
        }
        self.state.lock().seen.insert(exit.id);
        self.exposure.note_stop(&Nodes::from([node]), during.from).await;
        // A running store would be frozen for the copy, which is a fault that the plan may not allow.
        if is_crash
            && status.state != sandbox::State::Running
            && let Err(error) = self.cluster.save_disk(node, self.plan.tester.keep_disks.as_u64()).await
        {
            tracing::warn!("can't save the disk of {node}: {error:#}");
        }
        Ok(())
    }

    /// Journals that the store did not serve throughout `waited`, although no fault was in force. It names the nodes
    /// that keep crashing, or else the `suspects`. Returns false if the store is not at fault: a node keeps stopping
    /// for an expected reason, or only nodes with damaged disks refuse to serve.
    pub async fn note_no_recovery(
        &self,
        suspects: Nodes,
        waited: Interval,
        why: &str,
    ) -> Result<bool, Error> {
        let (exited, was_down): (Nodes, bool) = {
            let mut state = self.state.lock();
            // A node that stopped once at the start of the wait, and has run since, is not what keeps the store down.
            let halfway = waited.from + waited.until.since(waited.from) / 2;
            let is_recent =
                |exit: &LastExit| exit.at.0 >= if exit.awaits_start { waited.from } else { halfway }.0;
            let recent = || state.last_exits.iter().filter(|(_, exit)| is_recent(exit));
            let is_only_damage = recent().next().is_none() && suspects.is_subset(&state.damaged);
            if is_only_damage || recent().any(|(_, exit)| exit.is_blameless) {
                return Ok(false);
            }
            let exited = recent().map(|(node, _)| *node).collect();
            (exited, std::mem::replace(&mut state.is_down, true))
        };
        let (nodes, subject) = match exited.is_empty() {
            true => (suspects, "the store".to_owned()),
            false => (exited.clone(), names(&exited).join(" ")),
        };
        let evidence = format!("{subject} did not recover: {why}");
        let failure = StoreFailure::new(StoreFailureKind::NoRecovery, nodes, waited, evidence);
        if !was_down {
            self.journal(Failure { failure, exit: None }).await?;
        }
        journal::withdraw_provisional_unserved(&self.store).await.map(|()| true)
    }

    async fn judge(&self, node: NodeId, exit: &Exit, during: Interval) -> Judgement {
        // The node's own clock measured both lengths, and 1% is 50 times the drift that it is allowed.
        let drift = (exit.age + exit.uptime) / 100;
        let booted_by = Time((during.until + drift).0.saturating_sub_unsigned(exit.uptime.as_nanos() as u64));
        let mut causes = self.exposure.causes(node, during, booted_by).await;
        causes.retain(|_| !exit.status.is_hardware_exception());
        // A store can learn that its disk is full without any request failing.
        let is_routine = |cause: &Cause| match cause {
            Cause::DiskError => exit.had_io_error,
            Cause::DiskFull | Cause::MembershipChange => true,
            Cause::DataLoss | Cause::PowerLoss | Cause::Corruption => false,
        };
        let state = self.state.lock();
        let episode = state.episodes.range(..=during.until.0).next_back().into_iter();
        let begun = episode.flat_map(|(_, faults)| faults).filter(|(_, begun)| begun.0 <= during.until.0);
        let faults = begun.map(|(kind, _)| *kind).collect();
        if exit.is_orderly_stop {
            Judgement::Expected(AFTER_OUTSIDE_SIGNAL)
        } else if causes.iter().any(is_routine) {
            Judgement::Routine
        } else if causes.iter().any(|cause| cause.is_damage()) {
            Judgement::Expected("as it may on a damaged disk")
        } else if self
            .plan
            .store
            .expected_exits
            .iter()
            .any(|expected| matches(expected, &exit.status, &faults))
        {
            Judgement::Expected("as store.expected_exits allows")
        } else {
            Judgement::Crash
        }
    }

    /// Returns whether the journal had room for the failure. If not, it is only counted.
    async fn journal(&self, failure: Failure) -> Result<bool, Error> {
        tracing::warn!("{}", failure.failure.evidence);
        let mut journalled = self.journalled.lock().await;
        let has_room = journalled.has_room_for(&failure.failure);
        if has_room {
            journal::write_failure(&self.store, journalled.kept, &failure).await?;
            journalled.count(&failure.failure);
        } else {
            self.count_left_out(&mut journalled).await?;
        }
        let mut state = self.state.lock();
        state.summary.count += 1;
        state.summary.first.get_or_insert(failure.failure);
        Ok(has_room)
    }

    async fn count_left_out(&self, journalled: &mut Journalled) -> Result<(), Error> {
        self.store.put(&journal::FAILURES_LEFT_OUT, &(journalled.left_out + 1)).await?;
        journalled.left_out += 1;
        Ok(())
    }
}

fn matches(expected: &ExpectedExit, status: &ExitStatus, faults: &BTreeSet<FaultKind>) -> bool {
    let ExpectedExit { code, signal, after } = expected;
    code.is_none_or(|code| *status == ExitStatus::Code(code))
        && signal.clone().is_none_or(|name| *status == ExitStatus::Signal(name))
        && (after.is_empty() || !after.is_disjoint(faults))
}
