//! Whether each kind of operation succeeded often enough, and showed what its model needs.

use std::time::Duration;

use history::{Counts, GroupModel, Interval, Model, Time, thousands, weak_reads};
use plan::{ActionKind, Fault};

use crate::rules::masked_losses::fault_windows;
use crate::{Analysis, Attempts, Coverage, Facts, Reason};

/// Fewer operations than this may all be refused by chance.
const MIN_REFUSALS: u64 = 100;
/// Of the replies that show a value, in a run that checks revisions.
const MAX_PERCENT_WITHOUT_REVISION: u64 = 10;
/// How long after an operator action a store may choose the revision that it compacts to, in the background.
const COMPACTION_DELAY: Duration = Duration::from_secs(1);

pub(super) fn reasons(facts: &Facts, analysis: &Analysis, load: Interval) -> impl Iterator<Item = Reason> {
    let of_model = analysis.model_reasons(
        facts.plan.workload.model,
        !fault_windows(facts).is_empty(),
        facts.was_stopped(),
    );
    rare_successes(facts, analysis, load)
        .chain(no_swap(analysis).map(Reason::suspicion))
        .chain(missing_revisions(facts, analysis).map(Reason::suspicion))
        .chain(unrequested_compaction(facts, analysis).map(Reason::suspicion))
        .chain(dropped_replicas(facts, analysis).map(Reason::suspicion))
        .chain(of_model.into_iter().map(Reason::from))
}

/// What the reads after each recovery could not cover.
pub(crate) fn rereads(facts: &Facts) -> Option<String> {
    let rereads: u64 = facts.drivers.iter().map(|(_, progress)| progress.counts.rereads).sum();
    (rereads > 0).then(|| {
        format!(
            "Nodes that had just recovered or been elected were sent {} reads, of the last writes before the fault and \
             a sample of older keys. Damage to another key may have been overwritten or repaired unseen.",
            thousands(rereads)
        )
    })
}

/// A correct store whose reads lag far refuses most swaps too, so no share of refusals makes a run invalid.
pub(crate) fn refused_swaps(counts: &Counts) -> Option<String> {
    let (swaps, refused) = (counts.get(weak_reads::SWAPS), counts.get(weak_reads::REFUSED_SWAPS));
    (refused > swaps).then(|| {
        format!(
            "The store refused {} of {} swaps. A refusal is always legal if a read could have returned another value, so those tested little.",
            thousands(refused),
            thousands(refused + swaps)
        )
    })
}

/// Requests that were never sent are a shortfall, and so are those of a cluster that was harmed while it may still have been
/// warming up. Many that were refused are a suspicion.
fn rare_successes(facts: &Facts, analysis: &Analysis, load: Interval) -> impl Iterator<Item = Reason> {
    let was_harmed_early = facts.harm.is_some() && load.until.since(load.from) < facts.plan.store.ready.heal;
    let least = facts.plan.store.min_success;
    facts.plan.workload.required_operations().into_iter().filter_map(move |name| {
        let Attempts { total, ok } = analysis.coverage.fault_free.get(name).copied().unwrap_or_default();
        (ok == 0 || (ok as f64) < least * total as f64).then(|| {
            let why = format!(
                "{name} succeeded {} of {} times while no fault was in force; store.min_success asks for {:.0}%, \
                 and at least once",
                thousands(ok),
                thousands(total),
                100.0 * least
            );
            match total - ok < MIN_REFUSALS || was_harmed_early {
                true => Reason::shortfall(why),
                false => facts.lacks(why),
            }
        })
    })
}

/// A `cas` that finds another value succeeds too, but tests no more than a read.
fn no_swap(analysis: &Analysis) -> Option<String> {
    let Coverage { swaps, refusals, .. } = analysis.coverage;
    (swaps == 0 && refusals >= MIN_REFUSALS)
        .then(|| format!("no cas swapped, although {} found another value", thousands(refusals)))
}

fn missing_revisions(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let Coverage { values_shown, without_revision, .. } = analysis.coverage;
    let is_too_many = without_revision * 100 > values_shown * MAX_PERCENT_WITHOUT_REVISION;
    (facts.plan.checks_revisions() && is_too_many).then(|| {
        format!(
            "{} of {} replies with a value had no revision; if the store has none, set workload.revisions = false",
            thousands(without_revision),
            thousands(values_shown)
        )
    })
}

fn unrequested_compaction(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let Model::Group(GroupModel::Watch(settings)) = facts.plan.workload.model else { return None };
    let actions = facts.journal.episodes.iter().flat_map(|episode| {
        episode.faults.iter().filter_map(|injection| {
            matches!(&injection.fault, Fault::Action { name, .. } if ActionKind::may_compact(name))
                .then_some(())?;
            let until = episode.ended().map_or(Time(i64::MAX), |ended| ended + COMPACTION_DELAY);
            Some(Interval { from: injection.begun.unwrap_or(episode.began), until })
                .filter(|_| injection.begun.is_some() || !episode.stands())
        })
    });
    let revision =
        analysis.coverage.compactions.first_unrequested(actions).filter(|_| !settings.auto_compacts)?;
    Some(format!(
        "the store told a watch that it had compacted up to revision {revision}, which no client had asked for, so it \
         may have lost events; if it compacts by itself, set the model's `auto_compacts = true`"
    ))
}

/// A log rightly has fewer replicas after a node is removed, or lost for good.
fn dropped_replicas(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let topics = analysis.counts.get(history::log::counts::SHRUNKEN_KEYS);
    let has_lost_nodes = facts.harm.as_ref().is_some_and(|harm| !harm.lost.is_empty());
    let has_changed_members = facts.journal.all_injections().any(
        |it| matches!(&it.fault, Fault::Action { name, .. } if ActionKind::of(name).changes_membership()),
    );
    (topics > 0 && !has_lost_nodes && !has_changed_members).then(|| {
        format!(
            "after the last heal, `open` named fewer replicas than at first for {}, so the final polls left one out; \
             if it was still catching up, raise tester.final_reads_timeout",
            history::count(topics, "topic")
        )
    })
}
