//! The silences of readiness, and of the plan's [obligations](results::obligations).

use std::collections::BTreeMap;

use history::{Interval, NodeId, Time};
use plan::Serves;
use results::event_log::{RunEvent, ServiceEvent};
use results::journal::Nodes;
use results::obligations::after_each_heal;

use super::MIN_PROBES;
use super::silence::{Silence, What};
use super::windows::{End, ReadinessWait, Window, Windows};
use crate::migration::Version;
use crate::{Facts, Obligation, Wait};
use results::spans::{Spans, earlier, later};

/// A request that was sent less than the limit divided by this before a success may only have been in flight.
const IN_FLIGHT_DIVISOR: u32 = 10;

pub(super) struct Services<'a> {
    facts: &'a Facts,
    windows: &'a Windows,
    answers: &'a [BTreeMap<Obligation, Wait>],
    /// Those that follow from the plan alone.
    obligations: Vec<Obligation>,
    /// Each set of nodes that should serve, with the time from which it held.
    members: Vec<(Time, Nodes)>,
}

impl<'a> Services<'a> {
    pub fn new(
        facts: &'a Facts,
        windows: &'a Windows,
        answers: &'a [BTreeMap<Obligation, Wait>],
    ) -> Services<'a> {
        let store = &facts.plan.store;
        let planned = store.groups().into_iter().filter(|group| group.serves).flat_map(|group| group.nodes);
        let mut members = vec![(Time(i64::MIN), planned.collect())];
        members.extend(facts.log.iter().filter_map(|logged| match &logged.event {
            RunEvent::Service(ServiceEvent::Members { nodes, .. }) => {
                Some((logged.during.from, nodes.clone()))
            }
            _ => None,
        }));
        members.sort_by_key(|(from, _)| from.0);
        let mut obligations = after_each_heal(&facts.plan.workload);
        // The drivers of earlier versions did not ask for what was owed.
        obligations.retain(|it| facts.ran_as >= Version::V6 || !matches!(it, Obligation::Class(_)));
        Services { facts, windows, answers, obligations, members }
    }

    /// The silences of the wait with this `index`.
    pub fn silences(&self, index: usize) -> Vec<Silence> {
        let (plan, wait) = (&self.facts.plan, self.windows.waits[index]);
        let mut silences = Vec::from_iter(self.obligations.iter().map(|&it| self.silence(index, it, wait)));
        if plan.serves() == Serves::All {
            let due = earlier(wait.until, wait.from + plan.store.ready.heal);
            for (node, joined) in self.members_at(due, wait.from) {
                let silence = self.silence(index, Obligation::Node(node), Interval { from: joined, ..wait });
                silences.push(Silence { holds_window: joined == wait.from, ..silence });
            }
        }
        silences
    }

    /// Whether the `window` shows a success of `service` under load, in a wait that began after `time`.
    pub fn served_under_load(&self, window: &Window, service: Obligation, time: Time) -> bool {
        let later_waits =
            window.resumptions.clone().filter(|&index| self.windows.waits[index].from.0 >= time.0);
        later_waits.map(|index| self.silence(index, service, self.windows.waits[index])).any(|silence| {
            let Interval { from, until } = silence.during;
            silence.is_served && (from == until || !self.windows.probing.contains(until))
        })
    }

    pub fn readiness(&self, window: &Window, wait: &ReadinessWait) -> Silence {
        let (last_failure, last_answer) = wait.refusal.clone().unzip();
        let is_first = window.ready.is_none_or(|ready| wait.ready == Some(ready));
        // Checks are repeated to the end of a window only until it is first ready, and the last window has no end.
        let given_up =
            if is_first && window.end != End::Run { Some(window.during.until) } else { last_failure };
        let until = earlier(wait.ready.or(given_up).unwrap_or(wait.from), window.during.until);
        let during = Interval { from: wait.from, until };
        let (last_answer, silent) =
            (last_answer.unwrap_or_default(), wait.meanwhile.and_then(|it| self.silent_nodes(it)));
        Silence {
            what: What::Readiness { last_answer, silent },
            during,
            is_served: wait.ready.is_some(),
            counted: Spans::from_iter([during]),
            last_failure,
            // The event stands for every check of its stretch.
            probes: if last_failure.is_some() { MIN_PROBES } else { 0 },
            holds_window: is_first,
        }
    }

    /// The nodes that answered nothing within the limit of a readiness that came late, while the others served.
    pub fn overdue_nodes(&self, wait: &ReadinessWait) -> Nodes {
        wait.within_limit.and_then(|index| self.silent_nodes(index)).unwrap_or_default()
    }

    /// The nodes that answered nothing in a wait, if writes and reads succeeded in it.
    fn silent_nodes(&self, index: usize) -> Option<Nodes> {
        let unserved =
            self.silences(index).into_iter().filter(|it| !it.is_served && it.what.class().is_none());
        unserved.map(|silence| silence.what.node()).collect()
    }

    /// The members at `time`, each with when it had joined, or else `since`. A node from which the store has moved all
    /// of its data is sent nothing, and owes nothing.
    pub fn members_at(&self, time: Time, since: Time) -> impl Iterator<Item = (NodeId, Time)> {
        let count_by = |time: Time| self.members.partition_point(|(from, _)| from.0 <= time.0);
        let sets = &self.members[count_by(since) - 1..count_by(later(time, since))];
        sets.last().into_iter().flat_map(|(_, nodes)| nodes).map(move |node| {
            let unbroken = sets.iter().rev().take_while(|(_, nodes)| nodes.contains(node));
            (*node, later(since, unbroken.last().map_or(since, |(from, _)| *from)))
        })
    }

    fn silence(&self, index: usize, service: Obligation, wait: Interval) -> Silence {
        const NOT_ASKED: &Wait = &Wait { first_success: None, edge_success: None, attempts: Vec::new() };
        let answer = self.answers.get(index).and_then(|services| services.get(&service));
        let Wait { first_success, edge_success, attempts } = answer.unwrap_or(NOT_ASKED);
        // A success at the wait's edge counts, unless the failures that follow show that it came before the wait.
        let at_edge = edge_success
            .filter(|at| attempts.iter().filter(|sent| sent.0 > at.0).count() < MIN_PROBES as usize);
        let served = at_edge.into_iter().chain(*first_success).reduce(earlier);
        let during = Interval { until: later(wait.from, served.unwrap_or(wait.until)), ..wait };
        let in_flight = self.facts.plan.store.ready.heal / IN_FLIGHT_DIVISOR;
        let failures = attempts.iter().filter(|sent| served.is_none_or(|at| at.since(**sent) >= in_flight));
        Silence {
            what: What::Service(service),
            during,
            is_served: served.is_some(),
            counted: Spans::from_iter([during]),
            last_failure: failures.clone().next_back().copied(),
            probes: failures.filter(|sent| self.windows.probing.contains(**sent)).count() as u32,
            holds_window: true,
        }
    }
}
