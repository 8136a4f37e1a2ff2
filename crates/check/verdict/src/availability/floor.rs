//! What the record must show even if no event says that the store was waited for.
//!
//! Without this, a store that stopped serving early in a run with no faults would be noticed only if the drivers' events
//! had survived. The runs of earlier versions have no such events at all, so their windows come from the journal.

use std::collections::BTreeMap;
use std::time::Duration;

use history::Interval;
use plan::Serves;
use results::journal::{Nodes, last_quarter, names};

use crate::{Facts, Load, Obligation, Wait};
use results::spans::length;

/// The only success in a shorter interval may be one that the record can't place on either side of its beginning.
const SHORT: Duration = Duration::from_secs(1);

/// An interval in which a write and a read must have succeeded.
pub(super) struct Requirement {
    pub interval: Interval,
    /// As in "after pause of n2 was healed".
    when: String,
    /// Whether each node that was asked must have answered too.
    covers_nodes: bool,
}

pub(super) fn requirements(facts: &Facts) -> Vec<Requirement> {
    let Some(Load { start, end: Some(end) }) = facts.load else { return Vec::new() };
    let (windows, interval) =
        (facts.journal.recovery_windows(), last_quarter(Interval { from: start, until: end }));
    let ends_in_a_fault = facts.journal.episodes.last().is_some_and(|last| !last.stands());
    let was_cut_short =
        facts.harm.is_some() && (ends_in_a_fault || length(interval) < facts.plan.store.ready.heal);
    let is_covered = was_cut_short || windows.last().is_some_and(|window| window.from.0 >= interval.from.0);
    let at_the_end =
        Requirement { interval, when: "in the last quarter of the load".into(), covers_nodes: false };
    let has_no_events = super::stored_conclusions(facts).is_some();
    let after_heals = windows.into_iter().filter(|_| has_no_events).map(|window| Requirement {
        interval: Interval { from: window.from, until: window.until.unwrap_or(end) },
        when: format!("after {} was healed", window.after),
        covers_nodes: facts.plan.serves() == Serves::All,
    });
    after_heals.chain((!is_covered).then_some(at_the_end)).collect()
}

impl Requirement {
    /// Why the `answers` for this interval do not meet it, if they don't.
    pub fn lack(&self, facts: &Facts, answers: Option<&BTreeMap<Obligation, Wait>>) -> Option<String> {
        let is_short = length(self.interval) < SHORT;
        let has_served =
            |wait: &Wait| wait.first_success.is_some() || is_short && wait.edge_success.is_some();
        let lacks = |service| !answers.and_then(|all| all.get(&service)).is_some_and(has_served);
        // A driver may go on asking a spare for a moment after the heal has removed it.
        let was_asked = |node: &_| answers.is_some_and(|all| all.contains_key(&Obligation::Node(*node)));
        let asked = facts.plan.store.node_ids().filter(|node| self.covers_nodes && was_asked(node));
        let silent: Nodes = asked.filter(|node| lacks(Obligation::Node(*node))).collect();
        if lacks(Obligation::Writes) {
            Some(format!("no write succeeded {}", self.when))
        } else if facts.plan.workload.observes() && lacks(Obligation::Reads) {
            Some(format!("no read succeeded {}", self.when))
        } else {
            (!silent.is_empty())
                .then(|| format!("no operation succeeded on {} {}", names(&silent).join(" "), self.when))
        }
    }
}
