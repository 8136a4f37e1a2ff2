//! Keeps the record fit to be judged by itself, in case the run is killed.
//!
//! In each round the leader takes a stamp, looks at the nodes and their hosts, logs the facts that have changed, and then
//! logs that the record is complete up to the stamp. [`verdict::LoggedFacts`] reads that back. A round that fails is
//! dropped, and only leaves a shorter prefix. The same look makes a confirmed violation safe from any later excuse.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::RoleKind;
use history::{Interval, Time};
use live_check::Confirmed;
use results::Phase;
use results::event_log::{ControlEvent, RunEvent};
use results::journal::{Episode, Journal, RestoreLog};
use tokio::time::{sleep, timeout};
use tracing::debug;
use verdict::{Facts, LoggedFacts};

use crate::run::{Run, State};
use crate::whole_reads::read_if_answered;
use crate::world::on_other_thread;

/// Rounds are this share of the load so far apart, within the limits below. So a night has about 2,200 of them.
const INTERVALS_PER_LOAD: u32 = 30;
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// How long the reference clock, the nemesis or the recorders may take to answer.
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);

/// What this controller knows to be in the record.
#[derive(Default)]
struct Recorded {
    /// `None` until the predecessors' events have been read.
    facts: Option<LoggedFacts>,
    /// How many events of each source have been read.
    events: BTreeMap<String, usize>,
}

impl Run {
    /// Marks prefixes from the load's start until the record is about to be sealed.
    pub(crate) async fn mark_prefixes(&self) -> Infallible {
        self.until(|state| state.load.is_some()).await;
        let (mut recorded, mut interval) = (Recorded::default(), MIN_INTERVAL);
        loop {
            sleep(interval).await;
            if self.phase() >= Phase::Checking {
                return std::future::pending().await;
            }
            match self.mark_prefix(&mut recorded).await {
                Ok(prefix) => {
                    interval = prefix.until.since(prefix.from) / INTERVALS_PER_LOAD;
                    interval = interval.clamp(MIN_INTERVAL, MAX_INTERVAL);
                }
                Err(error) => debug!("the record's prefix is not extended: {error:#}"),
            }
        }
    }

    async fn mark_prefix(&self, recorded: &mut Recorded) -> Result<Interval> {
        let until = self.look_at_cluster().await?.context("a node or a machine was not seen")?;
        let streams = self.world.list_streams().await?.context("a driver has yet to record anything")?;
        let (new, _) =
            read_if_answered(&*self.log, LOOK_TIMEOUT, recorded.events.values().sum(), |_| true).await?;
        new.iter().for_each(|logged| *recorded.events.entry(logged.source.clone()).or_default() += 1);
        let logged = recorded.facts.get_or_insert_with(|| {
            // These say which machines have nodes.
            self.log_checks();
            LoggedFacts::of(&new)
        });
        // The state is read first. If it says that every fault is healed, the journal then has them all.
        let (state, first_episode) = (self.state(), logged.forget_ended_episodes());
        let journal = nemesis::read_journal_from(&self.store, first_episode).await?;
        let during = Interval { from: state.load.context("the load has no start")?.start, until };
        let mark = ControlEvent::PrefixEnds {
            run: self.context.run.to_string(),
            segments_ended: self.run_spec.past.segments.len(),
            events: recorded.events.clone(),
        };
        let events = (streams.into_iter().map(ControlEvent::Stream))
            .chain(events_of_journal(journal, first_episode))
            .chain(events_of_state(state))
            .chain([mark]);
        if self.phase() < Phase::Checking {
            for event in events.filter(|event| logged.update(event)) {
                self.log.append(during, RunEvent::Control(event));
            }
        }
        Ok(during)
    }

    /// Returns a time up to which all that may excuse the store is logged, or `None` if a node or its machine did not answer.
    /// Also commits which of the violations so far have no excuse, since the events may not outlive the run.
    pub(crate) async fn look_at_cluster(&self) -> Result<Option<Time>> {
        let (mut confirmed, mut count) = (Vec::new(), 0);
        if self.reports().failures_seen().violated_keys > 0 {
            let unexcused = self.state().unexcused;
            confirmed = Confirmed::merge(self.store.list(&Confirmed::ALL).await?);
            count = confirmed.len();
            confirmed.retain(|violation| !unexcused.contains(&violation.kind));
        }
        let Ok(after) = timeout(LOOK_TIMEOUT, self.world.stamp()).await else { return Ok(None) };
        let sight_nodes = async {
            let request = nemesis::SightNodes { after };
            // After the final reads nothing more is asked of the nodes, and the nemesis may be gone.
            self.state().exits_collected
                || self
                    .roles
                    .poll(RoleKind::Nemesis, &request, LOOK_TIMEOUT)
                    .await
                    .iter()
                    .any(|(_, all)| *all)
        };
        let (are_nodes_seen, are_hosts_seen) = tokio::join!(sight_nodes, self.check_hosts_of_nodes(after));
        if !(are_hosts_seen? && are_nodes_seen) {
            return Ok(None);
        }
        if !confirmed.is_empty()
            && self.may_look_for_excuses(count)
            && let Ok((log, _)) =
                read_if_answered(&*self.log, LOOK_TIMEOUT, 0, |it| !it.repeats_episode()).await
        {
            let State { load, hosts, drained_at, first_violation, .. } = self.state();
            let facts = self.run_spec.first_facts(&self.context.run);
            let facts = Facts { load, hosts, drained_at, first_violation, confirmed, log, ..facts };
            let unexcused = on_other_thread(move || Ok(verdict::unexcused_anomalies(&facts))).await?;
            if !unexcused.is_empty() {
                self.update_state(|state| state.unexcused.extend(unexcused)).await?;
            }
            self.excused.lock().0 = count;
            if self.phase() < Phase::Checking {
                self.reports().upheld_violations = self.state().unexcused.is_empty().then_some(0);
            }
        }
        Ok(Some(after))
    }

    /// A new one among so many `violations` is judged at once. One that had an excuse nearly always keeps it.
    fn may_look_for_excuses(&self, violations: usize) -> bool {
        let (loaded, mut excused) = (self.loaded(), self.excused.lock());
        violations != excused.0 || excused.1.admit(loaded)
    }
}

/// `journal` has the episodes from the place `first_episode` on.
fn events_of_journal(journal: Journal, first_episode: usize) -> impl Iterator<Item = ControlEvent> {
    let Journal { episodes, incidents, given_up, restores } = journal;
    let RestoreLog { finished, unfinished, fully_read } = restores;
    let episodes = (first_episode..).zip(episodes).map(|(number, episode)| {
        let episode = Episode { trace: None, rare_events: Vec::new(), routine_events: Vec::new(), ..episode };
        ControlEvent::Episode { number, episode: Box::new(episode) }
    });
    let unplanned =
        (0..).zip(incidents).map(|(number, incident)| ControlEvent::Unplanned { number, incident });
    let restored = finished
        .into_iter()
        .map(move |restore| ControlEvent::Restored { was_read: fully_read.contains(&restore.from), restore });
    (episodes.chain(unplanned).chain(restored))
        .chain([ControlEvent::Restoring(unfinished)])
        .chain(given_up.map(ControlEvent::GaveUp))
}

fn events_of_state(state: State) -> impl Iterator<Item = ControlEvent> {
    let State { load, healed, drained_without, harm, problems, failed_first_start, .. } = state;
    let progress =
        ControlEvent::Progress { load_ended: load.and_then(|it| it.end), healed, drained_without, harm };
    let first_start = failed_first_start.map(|failure| ControlEvent::FailedFirstStart(failure.into()));
    problems.into_iter().map(ControlEvent::Problem).chain(first_start).chain([progress])
}
