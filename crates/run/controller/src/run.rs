//! The leading controller's state: what it has committed, and what the roles last reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::timeouts::CLOCK_STAMP_TIMEOUT;
use coordination::{Coordinator, Key, MachineName, Role, RoleContext, RunId, Stopwatch, Transaction};
use history::{Anomaly, NodeId, Time};
use live_check::Confirmed;
use parking_lot::{Mutex, MutexGuard};
use results::event_log::EventLog;
use results::{Counts, Harm, Phase, Problem, Status};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tracing::{info, warn};
use verdict::segments::EarlierSegment;
use verdict::{Circumstances, Event, Facts, Hosts, Load, RunDir};

use crate::known_account::KnownAccount;
use crate::known_journal::KnownJournal;
use crate::known_starvation::KnownStarvation;
use crate::machines::Machines;
use crate::placement::RoleInstance;
use crate::roles::Roles;
use crate::whole_reads::WholeReads;
use crate::world::World;
use crate::{RunSpec, STATUS};

pub(crate) const STATE: Key<State> = Key::new("state");
/// How many segments have ended. It is written whenever a cluster's keys are deleted.
pub(crate) const ENDED: coordination::Key<usize> = coordination::Key::new("segments-ended");
/// Each driver's counts, by its name. The verdict needs them, and a lost driver can't be asked again.
pub(crate) const COUNTS: Key<BTreeMap<String, Counts>> = Key::new("driver-counts");
// These limits keep the state within one value of the coordination store, which may have 1.5 MiB.
const EVENTS_KEPT: usize = 2000;
const EVENTS_BYTES: usize = 512 << 10;
const PROBLEMS_BYTES: usize = 64 << 10;
const MAX_TEXT_BYTES: usize = 16 << 10;
const RETRIES_AFTER_PAUSES: usize = 5;

/// All that a successor must know, apart from the placement and the layout. A later build reads it if the run has died.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct State {
    pub phase: Phase,
    /// How often this segment's cluster has been given up before its load.
    pub false_starts: usize,
    /// The crashes in this cluster's first start.
    pub first_crashes: BTreeMap<NodeId, String>,
    /// As [`Facts::failed_first_start`].
    pub failed_first_start: Option<results::StoreFailure>,
    pub load: Option<Load>,
    pub healed: Option<Time>,
    /// Whether the store was still not ready when the final reads began.
    pub is_unrecovered: bool,
    /// Whether the keys that were waiting for a write as the load ended have been retried.
    pub retried: bool,
    /// Why the final reads or the drain were given up, unless nodes have been restarted for that.
    pub reads_given_up: Option<String>,
    /// When that was.
    pub reads_given_up_at: Option<Time>,
    pub exits_collected: bool,
    pub drained: bool,
    pub drained_without: Vec<NodeId>,
    /// As [`Facts::drained_at`].
    pub drained_at: BTreeMap<u64, Time>,
    /// Why the run is invalid. The first problem ends the load.
    pub problems: Vec<Problem>,
    /// Of a problem that keeps returning, only the latest occurrence. The record has them all. The problems
    /// are [stored apart](crate::stored_state).
    pub hosts: Hosts,
    /// As [`Facts::missed`].
    pub missed: Vec<results::StoreFailure>,
    /// As [`Facts::unexcused`].
    pub unexcused: BTreeSet<Anomaly>,
    pub events: Vec<Event>,
    pub first_violation: Option<Time>,
    /// Whether a violation is of a kind that the plan does not list as known. It is kept only under `--fail-fast`.
    #[serde(default)]
    pub has_new_violation: bool,
    pub checked: Option<Time>,
    /// The incident that ends this segment, once the final reads allow for it.
    pub harm: Option<Harm>,
    /// This segment, once it has its result, if another is to follow.
    pub ended: Option<EarlierSegment>,
    /// The last status of the segment before this one, which the live view continues from.
    pub earlier_status: Status,
}

impl State {
    pub async fn facts(self, run: &RunId, run_spec: &RunSpec, store: &Coordinator) -> Result<Facts> {
        let set_ups = run_spec.setup_notes.iter().map(|note| Event { at: None, what: note.clone() });
        let crashes = driver_crashes(store).await?.into_iter().map(Problem::Other);
        Ok(Facts {
            load: self.load,
            ended_before_load: self.load.is_none(),
            journal: nemesis::read_journal(store).await?,
            healed: self.healed,
            exits_collected: self.exits_collected,
            drained: self.drained,
            drained_without: self.drained_without,
            drained_at: self.drained_at,
            problems: self.problems.into_iter().chain(crashes).collect(),
            hosts: self.hosts,
            missed: self.missed,
            failed_first_start: self.failed_first_start,
            unexcused: self.unexcused,
            events: set_ups.chain(self.events).collect(),
            drivers: committed_progress(store).await?.into_iter().collect(),
            confirmed: Confirmed::merge(store.list(&Confirmed::ALL).await?),
            clocks_are_suspect: store.value(&Confirmed::CLOCKS_ARE_SUSPECT).await?.unwrap_or(false),
            first_violation: self.first_violation,
            checked: self.checked,
            harm: self.harm,
            ..run_spec.first_facts(run)
        })
    }
}

/// The operations of a driver that crashed are recorded as unknown, which is legal whatever their replies held.
pub(crate) async fn driver_crashes(store: &Coordinator) -> Result<Vec<String>> {
    let crashes = store.list(&Role::CRASHES).await?;
    let reasons = crashes.iter().map(|(driver, how)| {
        format!(
            "{driver} crashed ({}), perhaps at a damaged reply of the store; see logs/{driver}.log",
            how.value
        )
    });
    Ok(reasons.collect())
}

async fn committed_progress(store: &Coordinator) -> Result<BTreeMap<String, driver::Progress>> {
    let progress = |(name, counts)| (name, driver::Progress { counts, ..Default::default() });
    Ok(store.value(&COUNTS).await?.unwrap_or_default().into_iter().map(progress).collect())
}

/// Leaves out the middle of a text that is too long for the coordination store. A store's log may be part of it.
pub(crate) fn shorten(mut text: String) -> String {
    if text.len() > MAX_TEXT_BYTES {
        let edge =
            |from: usize| (from..).find(|at| text.is_char_boundary(*at)).expect("the end is a boundary");
        text.replace_range(edge(MAX_TEXT_BYTES / 2)..edge(text.len() - MAX_TEXT_BYTES / 2), " … ");
    }
    text
}

fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("the state is JSON").len()
}

/// The facts that the run's controllers committed, for when no controller is left. `store` is the run's.
pub async fn last_known(run: &RunId, run_spec: &RunSpec, store: &Coordinator) -> Result<Facts> {
    // The caller's spec may be that of an earlier segment.
    let latest = RunSpec::load(store).await?;
    let mut facts = State::load(store).await?.facts(run, latest.as_ref().unwrap_or(run_spec), store).await?;
    // A run that has been pruned has no state either.
    facts.ended_before_load &= RunSpec::load(store).await?.is_some();
    Ok(facts)
}

/// Leaves out the events, which are not in the coordination store, and the episodes before the one at the place `first`.
pub(crate) async fn read_circumstances(store: &Coordinator, first: usize) -> Result<Circumstances> {
    let State {
        load, healed, drained_without, drained_at, hosts, missed, failed_first_start, unexcused, ..
    } = State::load(store).await?;
    let journal = nemesis::read_journal_from(store, first).await?;
    Ok(Circumstances {
        load,
        journal,
        healed,
        drained_without,
        drained_at,
        hosts,
        missed,
        failed_first_start,
        unexcused,
        log: Vec::new(),
    })
}

/// The run, as its leader sees it.
pub(crate) struct Run {
    pub context: RoleContext,
    /// Writes through this handle fail once another controller leads.
    pub store: Coordinator,
    pub run_spec: RunSpec,
    pub machines: Machines,
    pub roles: Roles,
    pub world: Box<dyn World>,
    pub log: Arc<dyn EventLog>,
    pub run_dir: RunDir,
    state: watch::Sender<State>,
    /// Held from reading the state until its update is committed.
    updating: tokio::sync::Mutex<()>,
    reports: Mutex<Reports>,
    /// Notified each time that the roles have been polled for the status.
    pub polled: Notify,
    pub starvation: Mutex<KnownStarvation>,
    pub known_account: Mutex<KnownAccount>,
    pub known_journal: tokio::sync::Mutex<KnownJournal>,
    /// How many violations there were when their excuses were last looked for, and the reads that do so again.
    pub excused: Mutex<(usize, WholeReads)>,
    /// Held by the one task that may suspend or resume the load.
    pub suspending: tokio::sync::Mutex<()>,
}

/// The failures of one segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FailureCounts {
    pub violated_keys: u64,
    pub store_failures: u64,
    /// Whether a reply was lost. An agent keeps a hunt's unfinished run only if that has saved a copy.
    pub has_lost_reply: bool,
}

impl Run {
    pub async fn take_over(
        context: RoleContext,
        store: Coordinator,
        run_spec: RunSpec,
        world: Box<dyn World>,
    ) -> Result<Run> {
        let machines = Machines::open(&context, &store).await?;
        let state = State::load(&store).await?;
        let status = store.value(&STATUS).await?.unwrap_or_default();
        let announced = FailureCounts::shown_by(&status, &state.earlier_status);
        let reports = Reports { drivers: committed_progress(&store).await?, announced, ..Default::default() };
        Ok(Run {
            machines,
            roles: Roles { active_time: context.active_time().clone(), ..Roles::default() },
            known_account: Mutex::default(),
            known_journal: Default::default(),
            excused: Mutex::default(),
            suspending: Default::default(),
            log: world.log(),
            starvation: Mutex::default(),
            run_dir: RunDir::at(&context.run_folder),
            state: watch::Sender::new(state),
            updating: Default::default(),
            reports: Mutex::new(reports),
            polled: Notify::new(),
            context,
            store,
            run_spec,
            world,
        })
    }

    pub fn state(&self) -> State {
        self.state.borrow().clone()
    }

    pub fn phase(&self) -> Phase {
        self.state.borrow().phase
    }

    pub fn load_so_far(&self) -> Option<Load> {
        self.state.borrow().load
    }

    /// The time since the load began.
    pub(crate) fn loaded(&self) -> Duration {
        self.now().zip(self.load_so_far()).map(|(now, load)| now.since(load.start)).unwrap_or_default()
    }

    /// Returns once the state is as `wanted`.
    pub async fn until(&self, wanted: impl FnMut(&State) -> bool) {
        self.state.subscribe().wait_for(wanted).await.expect("we are the sender");
    }

    /// Commits a change before anything can act on it, so a successor never finds an earlier state than the roles have
    /// seen.
    pub async fn update_state(&self, change: impl FnOnce(&mut State)) -> Result<()> {
        self.commit(self.store.transaction(), change).await
    }

    /// Commits `writes` together with a change of the state.
    async fn commit(&self, writes: Transaction<'_>, change: impl FnOnce(&mut State)) -> Result<()> {
        let _lock = self.updating.lock().await;
        let mut state = self.state();
        change(&mut state);
        let writes = state.add_to(writes, &self.state.borrow());
        writes.commit().await?;
        self.state.send_replace(state);
        Ok(())
    }

    /// Records a failure of the tester that the run survives.
    pub async fn note_event(&self, what: String) -> Result<()> {
        self.commit_with_events(self.store.transaction(), vec![what]).await
    }

    /// Commits `writes` together with the events that report them. A successor would see nothing left to report.
    pub async fn commit_with_events(&self, writes: Transaction<'_>, events: Vec<String>) -> Result<()> {
        events.iter().for_each(|what| info!("{what}"));
        let at = self.now();
        self.commit(writes, |state| {
            for what in events {
                if state.events.len() < EVENTS_KEPT && json_bytes(&state.events) < EVENTS_BYTES {
                    state.events.push(Event { at, what: shorten(what) });
                }
            }
        })
        .await
    }

    /// Records a problem, which makes the run invalid.
    pub async fn note_problem(&self, problem: impl Into<Problem>) -> Result<()> {
        let problem = match problem.into() {
            Problem::Other(why) => Problem::Other(shorten(why)),
            problem => problem,
        };
        warn!("{problem}");
        self.update_state(|state| {
            if !state.problems.contains(&problem) && json_bytes(&state.problems) < PROBLEMS_BYTES {
                state.problems.push(problem);
            }
        })
        .await
    }

    /// Commits the counts that the drivers last reported.
    pub async fn commit_counts(&self) -> Result<()> {
        let _lock = self.updating.lock().await;
        let counts = self.reports().drivers.iter().map(|(name, last)| (name.clone(), last.counts)).collect();
        Ok(self.store.put(&COUNTS, &counts).await?)
    }

    /// The facts so far, with the events that the recorders have acknowledged. This reads the whole run, so whatever repeats
    /// it during the load needs [`WholeReads`].
    pub async fn facts(&self) -> Result<Facts> {
        let log = self.log.read_all().await?;
        Ok(Facts { log, ..self.facts_without_events().await? })
    }

    pub async fn facts_without_events(&self) -> Result<Facts> {
        let drivers = self.reports().drivers.clone().into_iter().collect();
        Ok(Facts { drivers, ..self.state().facts(&self.context.run, &self.run_spec, &self.store).await? })
    }

    pub fn reports(&self) -> MutexGuard<'_, Reports> {
        self.reports.lock()
    }

    /// The approximate time of the run. `None` if no clock has answered recently.
    pub fn now(&self) -> Option<Time> {
        self.world.now().map(|now| now.middle())
    }

    /// A time that is certainly after this call began.
    pub async fn stamp(&self) -> Result<Time> {
        let stamp = self.context.active_time().timeout(CLOCK_STAMP_TIMEOUT, self.world.stamp());
        stamp.await.context("no reference clock answers")
    }

    /// Repeats `work` if it fails and the tester has paused meanwhile, since a role's own timeout may have run out then.
    pub async fn retry_if_paused<T, F: Future<Output = Result<T>>>(&self, work: impl Fn() -> F) -> Result<T> {
        let time = self.context.active_time();
        for _ in 0..RETRIES_AFTER_PAUSES {
            let stopwatch = time.stopwatch();
            match work().await {
                Err(error) if stopwatch.was_interrupted() => info!("trying again after a pause: {error:#}"),
                outcome => return outcome,
            }
            time.resumed().await;
        }
        work().await
    }
}

/// The latest reports from the roles.
#[derive(Default)]
pub(crate) struct Reports {
    /// Each driver's progress by its name, including drivers that have been lost.
    pub drivers: BTreeMap<String, driver::Progress>,
    /// Each checker's progress by its slot.
    pub checkers: BTreeMap<u32, live_check::Progress>,
    pub faults_in_force: Vec<String>,
    pub store_failures: nemesis::FailureSummary,
    /// As [`Facts::failed_first_start`], once the start with no crash has succeeded.
    pub failed_first_start: Option<results::StoreFailure>,
    /// The recovery limits that the store has missed. The nemesis counts only its crashes.
    pub missed: Vec<results::StoreFailure>,
    /// The failures that the status may show, and whether others have long been waiting to be saved.
    pub announced: FailureCounts,
    pub has_unsaved_failures: bool,
    pub headline: Option<String>,
    /// How many violated keys are the store's doing, if that is known to differ from the checkers' count or is final.
    pub upheld_violations: Option<u64>,
    pub waiting: Option<String>,
    /// When the last health check that each machine answered was sent.
    pub health_checked: BTreeMap<MachineName, Time>,
    /// The problems that this controller has logged.
    pub hosts: Hosts,
    pub invalid_reason: Option<String>,
    pub unexplained_hang: Option<String>,
    /// Why the first reply that was lost rules out a pass, and when that became known.
    pub lost_reply: Option<(String, tokio::time::Instant)>,
    pub gap_since: Option<Stopwatch>,
    /// Whether the nemesis is held for a suspension, which the load's end waits for.
    pub is_settling: bool,
    /// Since when the drivers have been told to resume the load, while some have not answered.
    pub resuming_since: Option<Stopwatch>,
    /// As in [`nemesis::Progress`].
    pub may_inject: bool,
    pub ignores_holds: bool,
}

impl Reports {
    /// A reply may be overtaken by a later one, and a driver's counts only grow.
    pub fn note_drivers(&mut self, replies: Vec<(RoleInstance, driver::Progress)>) {
        let age = |Counts { offered, missed, issued, ok, failed, unknown, .. }| {
            offered + missed + issued + ok + failed + unknown
        };
        for (instance, progress) in replies {
            let known = self.drivers.entry(instance.name().to_string()).or_default();
            if age(progress.counts) >= age(known.counts) {
                *known = progress;
            }
        }
    }

    pub fn note_nemesis(&mut self, nemesis: &nemesis::Progress) {
        self.faults_in_force.clone_from(&nemesis.in_force);
        (self.may_inject, self.ignores_holds) = (nemesis.may_inject, nemesis.ignores_holds);
        if nemesis.failures.count > self.store_failures.count {
            self.store_failures.clone_from(&nemesis.failures);
        }
        self.invalid_reason = nemesis.invalid_reason.clone().or(self.invalid_reason.take());
    }

    /// For how long the record has had a gap, if it has one.
    pub fn gap_age(&self) -> Duration {
        self.gap_since.as_ref().map(Stopwatch::elapsed).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_state_of_an_earlier_build_is_read_without_the_fields_that_it_lacks() {
        let state: State = serde_json::from_str(r#"{"problems": ["it died"]}"#).unwrap();
        assert_eq!((state.problems.len(), state.exits_collected), (1, false));
    }

    #[test]
    fn a_long_text_keeps_its_beginning_and_its_end() {
        let short = shorten(format!("n1 did not start: {}no licence", "é".repeat(1 << 20)));
        assert!(short.starts_with("n1 did not start") && short.ends_with("no licence"));
        assert!(short.len() < MAX_TEXT_BYTES + 10);
    }
}
