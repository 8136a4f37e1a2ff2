//! Whether the faults met the load, and the nodes that they stopped were really the ones that the adapter asked.

use std::borrow::Cow;
use std::collections::BTreeSet;

use history::{Interval, NodeId, Time};
use plan::{Fault, FaultKind, NodeGroup};
use results::journal::{Injection, Journal};

use crate::availability::Spans;
use crate::{Analysis, Facts, incidents};

/// When each fault was in force. These are the [`intervals`](crate::Questions::intervals).
pub(crate) fn fault_windows(facts: &Facts) -> impl Iterator<Item = (&Injection, Interval)> {
    let injections = facts.journal.injections().filter(|_| facts.whole_load().is_some());
    injections.filter_map(|injection| Some((injection, injection.window?)))
}

/// The faults during which the record has no request outstanding, or none outside an incident.
fn missed_by_the_load<'a>(
    facts: &'a Facts,
    analysis: &Analysis,
) -> impl Iterator<Item = (&'a Injection, Interval)> {
    let had_request = |index| analysis.had_request.get(index) == Some(&true);
    // Each stretch of sending lasts for a timeout after its last request.
    let timeout = facts.plan.workload.timeout.as_nanos() as u64;
    let starts = |it: &Interval| Interval { until: Time(it.until.0.saturating_sub_unsigned(timeout)), ..*it };
    let (spans, sending) =
        (facts.incident_spans(), Spans::from_iter(analysis.service.sending.iter().map(starts)));
    let is_covered =
        move |window| incidents::covers_fault(&spans, window, !sending.touching(window).is_empty());
    (fault_windows(facts).enumerate())
        .filter(move |(index, (_, window))| !had_request(*index) || is_covered(*window))
        .map(|(_, fault)| fault)
}

/// The journal as the record bears it out. A step that the plan does not ask for, and that no request overlapped, counts
/// for nothing, whatever the nemesis made of the drivers' reports.
pub(crate) fn counted_journal<'a>(facts: &'a Facts, analysis: &Analysis) -> Cow<'a, Journal> {
    let mut journal = Cow::Borrowed(&facts.journal);
    for (missed, _) in missed_by_the_load(facts, analysis) {
        if let Some((episode, step)) = dispensable_step(facts, missed) {
            journal.to_mut().episodes[episode].faults[step].forgo_for_lack_of_load();
        }
    }
    journal
}

/// A reason for each fault that the plan asks for, and that no request overlapped.
pub(super) fn without_requests(facts: &Facts, analysis: &Analysis) -> impl Iterator<Item = String> {
    let spans = facts.incident_spans();
    missed_by_the_load(facts, analysis).filter(|(missed, _)| dispensable_step(facts, missed).is_none()).map(
        move |(missed, window)| match incidents::covers_fault(&spans, window, false) {
            true => format!("{missed} lay within an incident, and was not repeated"),
            false => format!("no request was outstanding during {missed}"),
        },
    )
}

/// The indices of a confirmed fault's episode and step, if the plan can do without it.
fn dispensable_step(facts: &Facts, injection: &Injection) -> Option<(usize, usize)> {
    facts.journal.episodes.iter().enumerate().find_map(|(index, episode)| {
        let step = episode.faults.element_offset(injection)?;
        (injection.is_confirmed() && episode.is_dispensable(&facts.plan)).then_some((index, step))
    })
}

/// A group may be exempt from a kind, or never reach it, so each group says which kinds it never had.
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

/// Each node that a confirmed fault kept dead, frozen or cut off from its clients, and when.
pub(super) fn stops(facts: &Facts) -> impl Iterator<Item = (NodeId, Interval, &Injection)> {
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

pub(super) fn answers_from_stopped_nodes(facts: &Facts, analysis: &Analysis) -> Option<String> {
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
