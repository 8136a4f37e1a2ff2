//! What state each node was in at a given moment, as one letter.

use std::ops::RangeInclusive;

use history::{Moment, NodeId};
use plan::FaultKind;
use results::journal::Nodes;

use crate::html::source::Run;

pub struct States {
    /// The faults that were in force at some time in the chronology.
    faults: Vec<(RangeInclusive<Moment>, Nodes, Impairment)>,
    /// Each new leader of the busiest shard, in order.
    leaders: Vec<(Moment, NodeId)>,
}

/// How a fault impairs a node, the most severe first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Impairment {
    Down,
    Paused,
    Network,
    Other,
}

impl States {
    pub fn of(run: &Run, stretches: &[RangeInclusive<Moment>]) -> States {
        let injections = run.facts.journal.episodes.iter().flat_map(|episode| &episode.faults);
        let faults = injections.filter_map(|injection| {
            let (from, until) = injection.window.map(|window| (window.from.exact(), window.until.exact()))?;
            let is_shown =
                stretches.iter().any(|stretch| from <= *stretch.end() && *stretch.start() <= until);
            let victims = || match injection.fired.is_empty() {
                true => injection.nodes(),
                false => injection.fired.keys().copied().collect(),
            };
            is_shown.then(|| (from..=Moment(until.0 - 1), victims(), Impairment::of(injection.fault.kind())))
        });
        let changes = run.facts.journal.episodes.iter().flat_map(|episode| &episode.leader_changes);
        let leaders = changes.filter(|change| change.shard == 0).map(|change| (change.at.exact(), change.to));
        // Episodes that run side by side may end in any order.
        let mut leaders = Vec::from_iter(leaders);
        leaders.sort_by_key(|&(since, _)| since);
        States { faults: faults.collect(), leaders }
    }

    /// A letter for each of `nodes`.
    pub fn at(&self, at: Moment, nodes: &[NodeId]) -> String {
        let leader = self.leaders[..self.leaders.partition_point(|&(since, _)| since <= at)].last();
        let letter = |node: &NodeId| {
            let in_force = self
                .faults
                .iter()
                .filter(|(window, victims, _)| window.contains(&at) && victims.contains(node));
            let leads = leader.is_some_and(|(_, leader)| leader == node);
            let letter = match in_force.map(|&(.., impairment)| impairment).min() {
                Some(Impairment::Down) => 'x',
                Some(Impairment::Paused) => 'p',
                Some(Impairment::Network) => 'n',
                Some(Impairment::Other) => 'f',
                None if leads => 'l',
                None => '·',
            };
            if leads { letter.to_ascii_uppercase() } else { letter }
        };
        nodes.iter().map(letter).collect()
    }
}

impl Impairment {
    fn of(kind: FaultKind) -> Impairment {
        match kind {
            FaultKind::Pause => Impairment::Paused,
            _ if kind.stops_node() || kind == FaultKind::CrashPoint => Impairment::Down,
            _ if kind.is_network() => Impairment::Network,
            _ => Impairment::Other,
        }
    }
}
