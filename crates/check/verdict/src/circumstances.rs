//! The facts that decide whether the store is blamed for a violation or a failure.

use std::collections::BTreeMap;

use history::{NodeId, Time};
use results::ClientFailure;
use results::journal::{Episode, Journal};
use serde::{Deserialize, Serialize};

use crate::{Facts, Hosts, Load};

/// A violation that is kept without these may blame a correct store. Each is as in [`Facts`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Circumstances {
    pub load: Option<Load>,
    pub journal: Journal,
    pub healed: Option<Time>,
    pub drained_without: Vec<NodeId>,
    pub hosts: Hosts,
    pub client_failures: Vec<(String, ClientFailure)>,
}

impl Circumstances {
    /// Takes what `other` has beyond these. All of them only grow during a run, so either may be the earlier.
    pub fn add(&mut self, other: Circumstances) {
        let Circumstances { load, journal, healed, drained_without, hosts, client_failures } = other;
        let Journal { episodes, incidents, failures, given_up, unserved } = journal;
        self.load = self.load.filter(|own| own.end.is_some()).or(load).or(self.load);
        self.healed = self.healed.or(healed);
        self.hosts.add(hosts);
        keep_longer(&mut self.drained_without, drained_without);
        add_client_failures(&mut self.client_failures, client_failures);
        let own = &mut self.journal;
        add_episodes(&mut own.episodes, episodes);
        keep_longer(&mut own.incidents, incidents);
        keep_longer(&mut own.failures, failures);
        own.given_up = own.given_up.take().or(given_up);
        own.unserved = own.unserved.take().or(unserved);
    }

    pub(crate) fn add_to(self, facts: &mut Facts) {
        let mut all = Circumstances::of(facts);
        all.add(self);
        let Circumstances { load, journal, healed, drained_without, hosts, client_failures } = all;
        facts.ended_before_load &= load.is_none();
        (facts.load, facts.journal, facts.healed) = (load, journal, healed);
        (facts.drained_without, facts.hosts, facts.client_failures) =
            (drained_without, hosts, client_failures);
    }

    pub fn of(facts: &Facts) -> Circumstances {
        let Facts { load, journal, healed, drained_without, hosts, client_failures, .. } = facts.clone();
        Circumstances { load, journal, healed, drained_without, hosts, client_failures }
    }
}

/// A driver extends its last failure in place, and has two lists: its unanswered operations, and the rest.
fn add_client_failures(own: &mut Vec<(String, ClientFailure)>, other: Vec<(String, ClientFailure)>) {
    let mut lists = BTreeMap::<_, Vec<ClientFailure>>::new();
    for (driver, failure) in own.drain(..) {
        lists.entry((driver, failure.unanswered)).or_default().push(failure);
    }
    for list in other.chunk_by(|a, b| (&a.0, a.1.unanswered) == (&b.0, b.1.unanswered)) {
        let known = lists.entry((list[0].0.clone(), list[0].1.unanswered)).or_default();
        for (known, (_, failure)) in known.iter_mut().zip(list) {
            known.during.from.0 = known.during.from.0.min(failure.during.from.0);
            known.during.until.0 = known.during.until.0.max(failure.during.until.0);
            if failure.lost_reply && !known.lost_reply {
                (known.what, known.lost_reply) = (failure.what.clone(), true);
            }
        }
        known.extend(list.iter().skip(known.len()).map(|(_, failure)| failure.clone()));
    }
    for ((driver, _), list) in lists {
        own.extend(list.into_iter().map(|failure| (driver.clone(), failure)));
    }
}

/// The last episode is rewritten as it goes on.
fn add_episodes(own: &mut Vec<Episode>, other: Vec<Episode>) {
    let progress = |episodes: &[Episode]| {
        let faults = episodes.last().into_iter().flat_map(|last| &last.faults);
        let stages = faults.flat_map(|it| [it.begun.is_some(), it.window.is_some(), it.healed.is_some()]);
        let has_ended = episodes.last().is_some_and(|last| last.ending.is_some());
        (episodes.len(), has_ended, stages.filter(|is_reached| *is_reached).count())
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
    use results::journal::Ending;

    use super::*;

    #[track_caller]
    fn assert_sum(one: Circumstances, other: Circumstances, sum: &Circumstances) {
        for (mut own, other) in [(one.clone(), other.clone()), (other, one)] {
            own.add(other);
            assert_eq!(&own, sum);
        }
    }

    /// Each failure is a driver's name, when it ended, and whether it is an unanswered operation.
    fn failing(failures: &[(&str, i64, bool)]) -> Circumstances {
        let failure = |&(driver, until, unanswered): &(&str, i64, bool)| {
            let during = Interval { from: Time(0), until: Time(until) };
            (
                driver.into(),
                ClientFailure { what: "it failed".into(), during, lost_reply: until > 5, unanswered },
            )
        };
        Circumstances { client_failures: failures.iter().map(failure).collect(), ..Default::default() }
    }

    #[test]
    fn a_client_failure_that_went_on_is_not_lost_to_an_earlier_copy() {
        let later = failing(&[("a", 9, false)]);
        assert_sum(failing(&[("a", 1, false)]), later.clone(), &later);
        let all = failing(&[("a", 9, false), ("a", 2, true), ("b", 3, false)]);
        assert_sum(failing(&[("a", 2, true), ("b", 3, false)]), later, &all);
        assert_sum(all.clone(), all.clone(), &all);
    }

    #[test]
    fn the_end_of_an_episode_is_not_lost_to_an_earlier_copy() {
        let copy = |ending| {
            let episode = Episode {
                turn: 0,
                name: "kill".into(),
                script: Default::default(),
                origin: Default::default(),
                waits: Vec::new(),
                leader_changes: Vec::new(),
                rare_events: Vec::new(),
                routine_events: Vec::new(),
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
