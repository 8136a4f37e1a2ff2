//! The facts that decide whether the store is blamed for a violation or a failure.

use history::{NodeId, Time};
use results::ClientFailure;
use results::journal::Journal;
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
        let Journal { episodes, incidents, failures, failures_left_out, given_up, unserved, excess_kill } =
            journal;
        self.load = self.load.filter(|own| own.end.is_some()).or(load).or(self.load);
        self.healed = self.healed.or(healed);
        self.hosts.add(hosts);
        keep_longer(&mut self.drained_without, drained_without);
        keep_longer(&mut self.client_failures, client_failures);
        let own = &mut self.journal;
        keep_longer(&mut own.episodes, episodes);
        keep_longer(&mut own.incidents, incidents);
        keep_longer(&mut own.failures, failures);
        own.failures_left_out = own.failures_left_out.max(failures_left_out);
        own.given_up = own.given_up.take().or(given_up);
        own.unserved = own.unserved.take().or(unserved);
        own.excess_kill = own.excess_kill.take().or(excess_kill);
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

pub(crate) fn keep_longer<T>(own: &mut Vec<T>, other: Vec<T>) {
    if other.len() > own.len() {
        *own = other;
    }
}
