//! A witness whose dependencies have no cycle, and yet make two writers of a key overlap in every order.

use std::collections::{BTreeMap, BTreeSet};

use history::transaction::{Isolation, Step};
use history::{Anomaly, Value};

use super::cycle::{self, Dependency, Reason};
use super::exclusion::{self, Search};
use super::schedule::Exclusions;
use super::{Transaction, TxnId, label};
use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;

/// The most keys, and the most dependencies, that an explanation lists.
const MAX_LISTED: usize = 24;

/// `witness` must have no cycle. Every `unknown` transaction in it is taken to have committed.
pub(super) fn find(
    isolation: Isolation,
    witness: &[Transaction],
    mut budget: Budget,
) -> Result<Option<Diagnosis>, Exhausted> {
    let writers = shared_keys(witness);
    if !isolation.allows_overlap() || writers.is_empty() {
        return Ok(None);
    }
    let mut exclusions = Exclusions::default();
    for (key, writers) in (0..).zip(writers.values()) {
        writers.iter().for_each(|&txn| exclusions.entry(txn).or_default().push(key));
    }
    let (mut graph, reasons) = cycle::dependencies(isolation, witness, &mut budget)?;
    let must_overlap = |graph: &_| {
        let search = exclusion::search(graph, &exclusions, |txn| witness[txn as usize].latest, budget)?;
        Ok(matches!(search, Search::Overlapping(_)))
    };
    let needs_required_order = !must_overlap(&graph)?;
    if needs_required_order {
        graph.add_required_order(isolation, witness, |_| true);
        if !(isolation.respects_real_time() || isolation.respects_sessions()) || !must_overlap(&graph)? {
            return Ok(None);
        }
    }

    let mut dependencies: Vec<Dependency> = (reasons.into_iter())
        .filter_map(|((from, to), reason)| {
            Some(Dependency { from: graph.transaction(from)?, to: graph.transaction(to)?, reason })
        })
        .collect();
    dependencies
        .sort_by(|one, other| (one.from, one.to, &one.reason).cmp(&(other.from, other.to, &other.reason)));
    let members = || (0..).zip(witness).filter(|_| needs_required_order);
    let required = members().flat_map(|(from, first)| {
        let later = members().filter(|(_, second)| match isolation.respects_sessions() {
            true => first.reply.is_some() && first.id.worker == second.id.worker && first.id < second.id,
            false => first.latest < second.earliest,
        });
        later.map(move |(to, _)| Dependency { from, to, reason: Reason::required_by(isolation) })
    });
    let keys = abridge(writers.iter().map(|(key, writers)| {
        let names: Vec<String> = writers.iter().copied().map(label).collect();
        format!("{} wrote key {key}.", names.join(" and "))
    }));
    let orders = abridge(dependencies.into_iter().chain(required).map(|edge| edge.explain_with_overlap()));
    let explanation = format!(
        "Concurrent writes: of two transactions that write one key, one must commit before the other begins. \
         {keys} {orders} No order satisfies all of these."
    );
    let kind = match (needs_required_order, isolation.respects_sessions()) {
        (false, _) => Anomaly::GSia,
        (true, false) => Anomaly::GSiaRealtime,
        (true, true) => Anomaly::GSiaProcess,
    };
    Ok(Some(Diagnosis::new(kind, explanation)))
}

/// The writers of each key that has several.
fn shared_keys<'a>(witness: &[Transaction<'a>]) -> BTreeMap<&'a Value, BTreeSet<TxnId>> {
    let mut writers: BTreeMap<&Value, BTreeSet<TxnId>> = BTreeMap::new();
    for (txn, member) in (0..).zip(witness).filter(|(_, member)| member.may_have_committed) {
        for (key, _) in member.steps.iter().filter_map(Step::written) {
            writers.entry(key).or_default().insert(txn);
        }
    }
    writers.retain(|_, writers| writers.len() > 1);
    writers
}

fn abridge(mut sentences: impl Iterator<Item = String>) -> String {
    let mut listed: Vec<String> = sentences.by_ref().take(MAX_LISTED).collect();
    listed.extend(sentences.next().map(|_| "The witness has more of these.".into()));
    listed.join(" ")
}
