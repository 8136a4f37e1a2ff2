//! Something that was not the store's doing, and that may have made a correct store look wrong.

use history::{Interval, Time};
use results::journal::Nodes;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excuse {
    /// When it may have had its effects. An end that is not known is the least or the greatest time.
    pub during: Interval,
    pub scope: Scope,
    pub effects: &'static [Effect],
    /// A clause that says what happened.
    pub why: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Nodes did not serve.
    Silence,
    /// The same, but only for a wait whose second half it falls in. A node that stopped of its own accord early in a wait,
    /// and has run since, is not what keeps the store down.
    LateSilence,
    /// Beside a silence: nodes that still ran and could be reached were slow, or refused writes.
    Degradation,
    Crash,
    /// Acknowledged writes were lost, which may show as any violation.
    DataLoss,
}

/// Whose failures an excuse covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Anyone's, since one node's trouble can bring another down.
    Cluster,
    /// Those in which one of these nodes has a part.
    Involving(Nodes),
    /// Those in which no other node has.
    Nodes(Nodes),
}

impl Excuse {
    pub(crate) fn of_silence(during: Interval, why: impl Into<String>) -> Excuse {
        Excuse { during, scope: Scope::Cluster, effects: &[Effect::Silence], why: why.into() }
    }

    /// Whether this may be why these `nodes` did not serve while the tester `waited`.
    pub fn covers_wait(&self, nodes: &Nodes, waited: Interval) -> bool {
        self.covers(Effect::Silence, nodes, waited)
            || self.covers(Effect::LateSilence, nodes, second_half(waited))
    }

    /// Whether this may have had such an `effect` on these `nodes` at some time `during` that interval.
    pub fn covers(&self, effect: Effect, nodes: &Nodes, during: Interval) -> bool {
        let is_in_scope = || match &self.scope {
            Scope::Cluster => true,
            Scope::Involving(own) => !own.is_disjoint(nodes),
            Scope::Nodes(own) => nodes.is_subset(own),
        };
        self.effects.contains(&effect) && overlap(self.during, during) && is_in_scope()
    }
}

/// All time after `start`.
pub(crate) fn from(start: Time) -> Interval {
    Interval { from: start, until: Time(i64::MAX) }
}

pub(crate) fn second_half(whole: Interval) -> Interval {
    Interval { from: whole.from + whole.until.since(whole.from) / 2, ..whole }
}

pub(crate) fn overlap(one: Interval, other: Interval) -> bool {
    one.from.0 <= other.until.0 && other.from.0 <= one.until.0
}
