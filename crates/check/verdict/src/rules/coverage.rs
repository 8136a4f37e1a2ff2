//! Whether the load reached all of the store: each kind of operation, each node and each shard.
//!
//! A history is legal however little of it succeeded, so each of these needs evidence of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Counts, GroupModel, Interval, Model, NodeId, thousands, weak_reads};
use plan::{Fault, FaultKind, NodeGroup, Serves};
use results::journal::{Injection, Nodes};

use crate::rules::masked_losses::fault_windows;
use crate::rules::{FAILOVER_ALLOWANCE, exceeds_allowance, listed};
use crate::{Analysis, Attempts, Coverage, CoverageQuestions, Facts, Load, Point};

/// Fewer `cas` operations than this may all find another value by chance.
const MIN_REFUSALS: u64 = 100;
/// Of the replies that show a value, in a run that checks revisions.
const MAX_PERCENT_WITHOUT_REVISION: u64 = 10;

pub(crate) fn questions(facts: &Facts) -> CoverageQuestions {
    let Some(load) = load(facts) else { return CoverageQuestions::default() };
    let window = |recovery_window: results::journal::RecoveryWindow| Interval {
        from: recovery_window.from,
        until: recovery_window.until.unwrap_or(load.until),
    };
    CoverageQuestions {
        fault_free: facts.journal.fault_free(load),
        recovery_windows: facts.journal.recovery_windows().into_iter().map(window).collect(),
        stops: stops(facts).map(|(node, window, _)| (node, window)).collect(),
    }
}

/// Why the run is invalid for lack of coverage.
pub(crate) fn invalid_reasons(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let Some(load) = load(facts) else { return Vec::new() };
    (answers_from_stopped_nodes(facts, analysis).into_iter())
        .chain(load_missed(facts, analysis, load).or_else(|| load_too_light(facts, analysis, load)))
        .chain(facts.journal.unserved.clone())
        .chain(rare_successes(facts, analysis))
        .chain(no_swap(analysis))
        .chain(missing_revisions(facts, analysis))
        .chain(unrequested_compaction(facts, analysis))
        .chain(analysis.model_reasons(facts.plan.workload.model, !fault_windows(facts).is_empty()))
        .chain(listed(silent_nodes(facts, analysis)))
        .collect()
}

/// What the reads after each recovery could not cover.
pub(crate) fn note(facts: &Facts) -> Option<String> {
    let rereads: u64 = facts.drivers.iter().map(|(_, progress)| progress.counts.rereads).sum();
    (rereads > 0).then(|| {
        format!(
            "Nodes that had just recovered or been elected were sent {} reads, of the last writes before the fault and \
             a sample of older keys. Damage to another key may have been overwritten or repaired unseen.",
            thousands(rereads)
        )
    })
}

/// A group that serves no client need not meet every kind of fault, so each group says which kinds it never had.
pub(crate) fn unfaulted_groups(facts: &Facts) -> Vec<String> {
    let confirmed = || facts.journal.injections().filter(|injection| injection.is_confirmed());
    let kinds: BTreeSet<FaultKind> = confirmed().map(|injection| injection.fault.kind()).collect();
    let note = |group: NodeGroup| {
        let in_group = || confirmed().filter(|injection| injection.has_reached(&group));
        let missed = kinds.iter().filter(|&&kind| in_group().all(|injection| injection.fault.kind() != kind));
        let missed = missed.map(|kind| kind.name().to_owned()).reduce(|list, next| list + ", " + &next)?;
        Some(format!(
            "No node of the group {} is known to have had a fault of these kinds: {missed}.",
            group.name
        ))
    };
    let groups = facts.plan.store.groups();
    if groups.len() > 1 { groups.into_iter().filter_map(note).collect() } else { Vec::new() }
}

/// Faultline does not know what a plan's own action should do, so it can't tell whether the probe looks for that.
pub(crate) fn trusted_probes(facts: &Facts) -> Option<String> {
    let store = &facts.plan.store;
    let has_own_probe = |name: &&str| {
        let declared = |group: &NodeGroup| store.spec(group).actions.remove(*name);
        store.groups().iter().filter_map(declared).any(|action| !action.probe.is_empty())
    };
    let names = facts.journal.injections().filter_map(|injection| match &injection.fault {
        Fault::Action { name, .. } if injection.is_confirmed() => Some(name.as_str()),
        _ => None,
    });
    let names: Vec<&str> = BTreeSet::from_iter(names).into_iter().filter(has_own_probe).collect();
    (!names.is_empty()).then(|| {
        format!("Only the plan's own probes show that these actions reached the store: {}.", names.join(", "))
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

fn load(facts: &Facts) -> Option<Interval> {
    let Load { start, end } = facts.load?;
    Some(Interval { from: start, until: end? })
}

fn rare_successes(facts: &Facts, analysis: &Analysis) -> impl Iterator<Item = String> {
    let least = facts.plan.store.min_success;
    facts.plan.workload.required_operations().into_iter().filter_map(move |name| {
        let Attempts { total, ok } = analysis.coverage.fault_free.get(name).copied().unwrap_or_default();
        (ok == 0 || (ok as f64) < least * total as f64).then(|| {
            format!(
                "{name} succeeded {} of {} times while no fault was in force; store.min_success asks for {:.0}%, \
                 and at least once",
                thousands(ok),
                thousands(total),
                100.0 * least
            )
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

/// An operator action may compact too, and the record does not say how far.
fn unrequested_compaction(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let Model::Group(GroupModel::Watch(settings)) = facts.plan.workload.model else { return None };
    let had_actions = facts.journal.injections().any(|injection| injection.fault.kind() == FaultKind::Action);
    let revision = analysis
        .coverage
        .compactions
        .first_unrequested()
        .filter(|_| !settings.auto_compacts && !had_actions)?;
    Some(format!(
        "the store told a watch that it had compacted up to revision {revision}, which no client had asked for, so it \
         may have lost events; if it compacts by itself, set the model's `auto_compacts = true`"
    ))
}

/// The nemesis waits for each node, on the drivers' reports. This checks those reports against the record.
fn silent_nodes(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let has_stopped_waiting = facts.journal.unserved.is_some() || !facts.journal.failures.is_empty();
    if facts.plan.serves() == Serves::Leader || has_stopped_waiting {
        return Vec::new();
    }
    // A driver may go on asking a spare for a moment after the heal has removed it.
    let is_member = |node: &NodeId| node.0 < facts.plan.store.nodes;
    let windows = facts.journal.recovery_windows().into_iter().zip(&analysis.coverage.nodes);
    (windows.map(|(recovery_window, seen)| {
        (recovery_window.after, seen.silent().filter(is_member).collect::<Nodes>())
    }))
    .filter(|(_, silent)| !silent.is_empty())
    .map(|(after, silent)| format!("no operation succeeded on {} after {after} was healed", names(&silent)))
    .collect()
}

/// Each node that a confirmed fault kept dead, frozen or cut off from its clients, and when.
fn stops(facts: &Facts) -> impl Iterator<Item = (NodeId, Interval, &Injection)> {
    let stopping = |injection: &&Injection| {
        let kind = injection.fault.kind();
        (kind.stops_node() || kind == FaultKind::ClientCut) && injection.is_confirmed()
    };
    (facts.journal.injections().filter(stopping))
        .filter_map(|injection| Some((injection.window?, injection)))
        .flat_map(|(window, injection)| {
            injection.nodes().into_iter().map(move |node| (node, window, injection))
        })
}

fn answers_from_stopped_nodes(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let (store, stops) = (&facts.plan.store, Vec::from_iter(stops(facts)));
    let mut answered = analysis.coverage.answered_stops.iter().filter_map(|&index| stops.get(index));
    if store.adapter.routes() {
        // A queue's client may deliver what it has fetched ahead.
        let (_, _, injection) = answered
            .filter(|_| !facts.plan.workload.model.properties().needs_drain)
            .find(|(_, _, injection)| injection.nodes().len() == store.provisioned().len())?;
        return Some(format!(
            "an operation succeeded although {injection} was in force throughout it, so the adapter did not ask the store"
        ));
    }
    let (node, _, injection) = answered.next()?;
    Some(format!(
        "an operation succeeded on {node} although {injection} was in force throughout it, so the adapter did not \
         ask that node. If its client finds a live node by itself, set store.adapter.routes = true"
    ))
}

/// Like a stall, unsent load is tolerated for as long as replacing one role may take.
fn load_missed(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, load.until.since(load.from));
    // A driver that stalls across the end of the load counts on until it hears of that end.
    let share = (lasted.as_secs_f64() * f64::from(workload.rate)) as u64
        / u64::from(facts.plan.role_counts().drivers);
    let missed = facts.drivers.iter().map(|(_, progress)| progress.counts.missed.min(share)).sum();
    let missed = Duration::from_secs(missed).checked_div(workload.rate)?;
    let lost = missed.max(unsent_by_lost_drivers(facts, analysis, load).unwrap_or_default());
    exceeds_allowance(lost, lasted, workload.duration).then(|| {
        format!(
            "the tester left {:.0}% of the offered load unsent by its own fault: its drivers or their adapters were \
             short of CPU time, or were waiting for the record. Give it more CPU, workers or drivers, or lower workload.rate",
            100.0 * lost.div_duration_f64(lasted).min(1.0)
        )
    })
}

/// A lost driver never reports what it missed last, and nobody is offered its share until a successor runs. So after a
/// loss, all that neither the drivers' counts nor the record show as delivered was unsent, apart from one failover.
fn unsent_by_lost_drivers(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<Duration> {
    let slots = facts.plan.role_counts().drivers;
    (facts.drivers.len() > slots as usize).then_some(())?;
    let counts = facts.drivers.iter().map(|(_, progress)| progress.counts);
    let reported: u64 = counts.map(|counts| counts.offered.saturating_sub(counts.missed)).sum();
    let recorded = analysis.series.between(load.from, load.until).map(Point::total).sum();
    let delivered = Duration::from_secs(reported.max(recorded)).checked_div(facts.plan.workload.rate)?;
    Some(load.until.since(load.from).saturating_sub(delivered + FAILOVER_ALLOWANCE / slots))
}

/// A driver can't tell a slow adapter from a slow store, so this floor blames nobody, and reads only the record. Faults
/// may rightly hold the load back, and a short time without any says little, so the rate must be too low by both
/// measures.
fn load_too_light(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, load.until.since(load.from));
    // As the time in which the plan offers so many operations.
    let worth = |operations: u64| Duration::from_secs(operations).checked_div(workload.rate);
    let in_all = worth(analysis.series.between(load.from, load.until).map(Point::total).sum())?;
    let without_faults = worth(analysis.coverage.fault_free.values().map(|attempts| attempts.total).sum())?;
    let fault_free: Duration =
        facts.journal.fault_free(load).iter().map(|interval| interval.until.since(interval.from)).sum();
    let share = without_faults.div_duration_f64(fault_free);
    let is_too_light = share < workload.min_rate
        && in_all < workload.duration.min(lasted).mul_f64(workload.min_rate)
        && lasted.saturating_sub(in_all) > FAILOVER_ALLOWANCE;
    is_too_light.then(|| {
        format!(
            "only {:.0} of the plan's {} op/s were sent while no fault was in force, and workload.min_rate asks for \
             {:.0}%. If the adapter is slow, raise tester.drivers; if the store is, raise workload.workers. Or lower \
             workload.rate or workload.min_rate",
            share * f64::from(workload.rate),
            workload.rate,
            100.0 * workload.min_rate
        )
    })
}

fn names(nodes: &Nodes) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ")
}
