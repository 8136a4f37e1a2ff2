//! The facts that decide whether the store is blamed for a violation or a failure.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use history::{Anomaly, NodeId, Time};
use results::event_log::LoggedEvent;
use results::journal::{Episode, Journal};
use serde::{Deserialize, Serialize};

use crate::facts::missing_from;
use crate::{Facts, Hosts, Load};

/// A violation that is kept without these may blame a correct store. Each is as in [`Facts`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Circumstances {
    pub load: Option<Load>,
    pub journal: Journal,
    pub healed: Option<Time>,
    pub drained_without: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub drained_at: BTreeMap<u64, Time>,
    pub hosts: Hosts,
    #[serde(default)]
    pub missed: Vec<results::StoreFailure>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_first_start: Option<results::StoreFailure>,
    #[serde(default)]
    pub unexcused: BTreeSet<Anomaly>,
    /// Events, which the record has too unless it is lost.
    pub log: Vec<LoggedEvent>,
}

impl Circumstances {
    /// Takes what `other` has beyond these. All of them only grow during a run, so either may be the earlier.
    pub fn add(&mut self, other: Circumstances) {
        let Circumstances {
            load,
            journal,
            healed,
            drained_without,
            drained_at,
            hosts,
            missed,
            failed_first_start,
            unexcused,
            log,
        } = other;
        let Journal { episodes, incidents, given_up, restores } = journal;
        self.load = self.load.filter(|own| own.end.is_some()).or(load).or(self.load);
        self.healed = self.healed.or(healed);
        self.failed_first_start = self.failed_first_start.take().or(failed_first_start);
        self.hosts.add(hosts);
        self.unexcused.extend(unexcused);
        self.drained_at.extend(drained_at);
        keep_longer(&mut self.missed, missed);
        keep_longer(&mut self.drained_without, drained_without);
        self.log.extend(missing_from(&self.log, log));
        let own = &mut self.journal;
        add_episodes(&mut own.episodes, episodes);
        keep_longer(&mut own.incidents, incidents);
        own.restores.keep_later(restores);
        own.given_up = own.given_up.take().or(given_up);
    }

    pub(crate) fn add_to(self, facts: &mut Facts) {
        // A night's journal and events are too large to copy.
        let (journal, log) = (take(&mut facts.journal), take(&mut facts.log));
        let mut all = Circumstances { journal, ..Circumstances::of(facts) };
        facts.log = log;
        all.add(self);
        let Circumstances {
            load,
            journal,
            healed,
            drained_without,
            drained_at,
            hosts,
            missed,
            failed_first_start,
            unexcused,
            log,
        } = all;
        facts.ended_before_load &= load.is_none();
        (facts.load, facts.journal, facts.healed) = (load, journal, healed);
        (facts.drained_without, facts.hosts, facts.missed) = (drained_without, hosts, missed);
        (facts.failed_first_start, facts.unexcused, facts.drained_at) =
            (failed_first_start, unexcused, drained_at);
        facts.add_events(log);
    }

    pub fn of(facts: &Facts) -> Circumstances {
        let Facts {
            load,
            journal,
            healed,
            drained_without,
            drained_at,
            hosts,
            missed,
            failed_first_start,
            unexcused,
            log,
            ..
        } = facts.clone();
        Circumstances {
            load,
            journal,
            healed,
            drained_without,
            drained_at,
            hosts,
            missed,
            failed_first_start,
            unexcused,
            log,
        }
    }
}

/// The last episode is rewritten as it goes on.
fn add_episodes(own: &mut Vec<Episode>, other: Vec<Episode>) {
    let progress = |episodes: &[Episode]| {
        let faults = episodes.iter().flat_map(|episode| &episode.faults);
        let stages = faults.flat_map(|it| [it.begun.is_some(), it.window.is_some(), it.healed.is_some()]);
        let ended = episodes.iter().filter(|episode| episode.ending.is_some()).count();
        (episodes.len(), ended, stages.filter(|is_reached| *is_reached).count())
    };
    if progress(&other) > progress(own) {
        *own = other;
    }
}

pub(crate) fn keep_longer<T>(own: &mut Vec<T>, other: Vec<T>) {
    if other.len() > own.len() {
        *own = other;
    }
}

#[cfg(test)]
mod tests {
    use history::Interval;
    use results::event_log::{ReplyEvent, RunEvent};
    use results::journal::Ending;

    use super::*;

    #[track_caller]
    fn assert_sum(one: Circumstances, other: Circumstances, sum: &Circumstances) {
        for (mut own, other) in [(one.clone(), other.clone()), (other, one)] {
            own.add(other);
            assert_eq!(&own, sum);
        }
    }

    #[test]
    fn an_early_drain_is_kept_with_the_loss_that_it_found() {
        let drained = Circumstances { drained_at: [(7, Time(5))].into(), ..Default::default() };
        assert_sum(drained.clone(), Circumstances::default(), &drained);
    }

    fn failing(failures: &[(&str, i64)]) -> Circumstances {
        let failure = |&(driver, until): &(&str, i64)| LoggedEvent {
            source: driver.into(),
            during: Interval { from: Time(0), until: Time(until) },
            event: RunEvent::Reply(ReplyEvent::ClientFailed { detail: "it failed".into() }),
        };
        Circumstances { log: failures.iter().map(failure).collect(), ..Default::default() }
    }

    #[test]
    fn a_client_failure_that_went_on_is_not_lost_to_an_earlier_copy() {
        let all = failing(&[("a", 1), ("b", 3), ("a", 9)]);
        assert_sum(failing(&[("a", 1)]), all.clone(), &all);
        assert_sum(all.clone(), all.clone(), &all);
        let mut sum = failing(&[("a", 1), ("b", 3)]);
        sum.add(failing(&[("a", 1), ("a", 9)]));
        assert_eq!(sum, all);
    }

    #[test]
    fn the_end_of_an_episode_is_not_lost_to_an_earlier_copy() {
        let copy = |ending| {
            let episode = Episode {
                joins_batch: false,
                was_starved: false,
                turn: 0,
                name: "kill".into(),
                script: Default::default(),
                origin: Default::default(),
                waits: Vec::new(),
                leader_changes: Vec::new(),
                rare_events: Vec::new(),
                routine_events: Vec::new(),
                trace: None,
                began: Time(0),
                faults: Vec::new(),
                ending,
            };
            let journal = Journal { episodes: vec![episode], ..Journal::default() };
            Circumstances { journal, ..Default::default() }
        };
        let later = copy(Some(Ending::Recovered(Time(9))));
        assert_sum(copy(None), later.clone(), &later);
    }
}
