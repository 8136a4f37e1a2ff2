//! The failures of a run that are the store's own.

use std::collections::BTreeSet;
use std::path::Path;

use history::{NodeId, count};
use plan::Plan;
use results::{StoreFailure, StoreFailureKind};

use crate::attribution::Timeline;
use crate::{Facts, log_excerpt};

/// Logs are quoted for this many of a failure's nodes.
const NODES_QUOTED: usize = 5;
/// They are searched for a fatal line for this many.
const NODES_SEARCHED: usize = 32;

/// Why it is not known which failures the store had, if it is not. One that was left out may be new.
pub(crate) fn left_out(timeline: &Timeline) -> Option<String> {
    let left_out = timeline.forgotten_exits();
    (left_out > 0).then(|| {
        format!(
            "the store ended too often for all of it to be kept, so a new failure may be among at least {} left out; \
             shorten the run, or avoid the known failures",
            count(left_out, "exit")
        )
    })
}

/// Why a crash may have gone unseen, unless a problem of the run already says so.
pub(crate) fn uncollected(facts: &Facts) -> Option<String> {
    (facts.healed.is_some() && !facts.exits_collected && facts.problems.is_empty())
        .then(|| "the nodes were not asked for their crashes after the final reads".to_owned())
}

/// The nodes that a missed recovery has singled out.
pub fn unrecovered_nodes(plan: &Plan, missed: Vec<StoreFailure>) -> Vec<NodeId> {
    let singles_out = |failure: &StoreFailure| failure.nodes.len() < plan.store.node_ids().count();
    let names = missed.into_iter().filter(singles_out).flat_map(|failure| failure.nodes);
    names.filter_map(|name| NodeId::named(&name)).collect::<BTreeSet<_>>().into_iter().collect()
}

/// The reasons that `failures` give against a pass. Failures with the same evidence share one reason.
pub(crate) fn reasons(failures: &[StoreFailure]) -> Vec<String> {
    let reason = |(first, times): (&StoreFailure, u64)| match times {
        1 => format!("{} ({})", first.evidence, first.context()),
        _ => format!("{} ({}, first {})", first.evidence, count(times, "time"), first.context()),
    };
    StoreFailure::distinct(failures).into_iter().map(reason).collect()
}

/// Adds what the run's `folder` holds on each failure: the lines that its nodes logged, and their disks.
pub(crate) fn attach_files(failures: &mut [StoreFailure], plan: &Plan, folder: &Path) {
    let mut quoted = BTreeSet::new();
    for failure in failures.iter_mut().filter(|failure| failure.kind != StoreFailureKind::Check) {
        if failure.kind == StoreFailureKind::NoRecovery {
            name_broken_nodes(failure, plan, folder, !quoted.contains(&failure.evidence));
        }
        let nodes: Vec<NodeId> = failure.nodes.iter().filter_map(|name| NodeId::named(name)).collect();
        let disks = nodes.iter().map(|node| results::saved_disk(*node));
        failure.disks = disks.filter(|disk| folder.join(disk).is_file()).collect();
        if failure.kind == StoreFailureKind::FirstStart {
            // The failure has its own cluster's lines, and the folder those of the next.
            continue;
        }
        // Two crashes with one exit status may have different causes, which only their logs tell apart.
        if failure.kind != StoreFailureKind::Crash && !quoted.insert(failure.evidence.clone()) {
            continue;
        }
        for &node in nodes.iter().take(NODES_QUOTED) {
            let lines = log_excerpt::before(&folder.join("logs"), node, failure).unwrap_or_else(|error| {
                vec![format!("{} (logs/{node}.log can't be read: {error})", log_excerpt::LINES_MISSING)]
            });
            let lines = Vec::from_iter(lines.iter().map(|line| format!("{node}: {line}")));
            let is_left_out =
                |line: &&String| line.starts_with(&format!("{node}: ")) && !lines.contains(line);
            failure.log.extend(failure.first_fatal_line.iter().filter(is_left_out).chain(&lines).cloned());
        }
    }
}

/// Narrows a missed recovery of the whole store to the nodes that served nothing, or else to those that logged a fatal line.
/// That takes no part in the verdict. `reads_logs` is false for a repeat, since a run may have thousands.
fn name_broken_nodes(failure: &mut StoreFailure, plan: &Plan, folder: &Path, reads_logs: bool) {
    let named = Vec::from_iter(failure.nodes.iter().filter_map(|name| NodeId::named(name)));
    let is_of_all = named.len() >= plan.store.node_ids().count();
    let silent =
        Some(std::mem::take(&mut failure.silent_nodes)).filter(|nodes| is_of_all && !nodes.is_empty());
    let mut nodes = silent.unwrap_or(named);
    let fatal_line = |&node: &NodeId| {
        Some((node, log_excerpt::first_fatal_line(&folder.join("logs"), node, failure).ok()??))
    };
    let fatal =
        Vec::from_iter(nodes.iter().filter(|_| reads_logs).take(NODES_SEARCHED).filter_map(fatal_line));
    if (plan.store.node_ids().count()..=NODES_SEARCHED).contains(&nodes.len()) && !fatal.is_empty() {
        nodes = fatal.iter().map(|(node, _)| *node).collect();
    }
    failure.first_fatal_line = fatal.first().map(|(node, line)| format!("{node}: {line}"));
    failure.nodes = nodes.iter().map(NodeId::to_string).collect();
    failure.stacks =
        nodes.into_iter().map(results::saved_stacks).filter(|it| folder.join(it).is_file()).collect();
}
