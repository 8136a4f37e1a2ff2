//! The health of a run's machines, on the run's timeline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::Plan;
use results::health::{Cause, HostProblem};
use results::journal::Nodes;
use serde::{Deserialize, Serialize};

use crate::attribution::{Effect, Excuse, Scope};

/// [`HostProblem::until`] moves in steps of this much, so that a lasting problem costs few writes.
const RESOLUTION: Duration = Duration::from_secs(5);

/// The health of each machine, by name. A machine that is absent is not known to be healthy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hosts(BTreeMap<String, Host>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Host {
    nodes: Vec<NodeId>,
    /// `problems` is complete up to this time.
    checked: Option<Time>,
    problems: Vec<HostProblem>,
}

impl Hosts {
    /// Notes that `machine` hosts `nodes`, and that its problems up to `checked` are all recorded.
    pub fn checked(&mut self, machine: &str, nodes: &[NodeId], checked: Option<Time>) {
        let host = self.0.entry(machine.to_owned()).or_default();
        host.nodes = nodes.to_vec();
        host.checked = checked.into_iter().chain(host.checked).max_by_key(|time| time.0);
    }

    /// Returns whether that changed anything.
    pub fn record(&mut self, machine: &str, new: HostProblem) -> bool {
        let problems = &mut self.0.entry(machine.to_owned()).or_default().problems;
        let is_same = |known: &&mut HostProblem| {
            key(known) == key(&new) && !had_passed(known, &new) && !had_passed(&new, known)
        };
        let Some(known) = problems.iter_mut().find(is_same) else {
            problems.push(new);
            return true;
        };
        let before = (known.after, known.until);
        known.after = known.after.or(new.after);
        if new.until.is_some_and(|new| known.until.is_none_or(|until| new.since(until) >= RESOLUTION)) {
            known.until = new.until;
        }
        before != (known.after, known.until)
    }

    /// Keeps only the latest occurrence of each problem on each node.
    pub fn forget_earlier_occurrences(&mut self) {
        for Host { problems, .. } in self.0.values_mut() {
            let all = problems.clone();
            problems.retain(|old| !all.iter().any(|new| key(old) == key(new) && had_passed(old, new)));
        }
    }

    /// Leaves only where the nodes are and when each machine was checked. Returns the problems of each machine that has any.
    pub fn take_problems(&mut self) -> BTreeMap<String, Vec<HostProblem>> {
        let unhealthy = self.0.iter_mut().filter(|(_, host)| !host.problems.is_empty());
        unhealthy.map(|(machine, host)| (machine.clone(), std::mem::take(&mut host.problems))).collect()
    }

    pub fn has_problem(&self, machine: &str) -> bool {
        self.0.get(machine).is_some_and(|host| !host.problems.is_empty())
    }

    /// Whether the machine of `node` has reported all its problems up to that `time`.
    pub(crate) fn was_checked_after(&self, node: NodeId, time: Time) -> bool {
        self.0
            .values()
            .any(|host| host.nodes.contains(&node) && host.checked.is_some_and(|checked| checked.0 >= time.0))
    }

    /// The nodes whose machines stopped reporting while another went on, each with the time of its last report.
    pub(crate) fn silent_nodes(&self) -> Vec<(NodeId, Time)> {
        let reports = self.0.values().filter_map(|host| Some((host, host.checked?)));
        let latest = reports.clone().map(|(_, checked)| checked).max_by_key(|checked| checked.0);
        let silent =
            reports.filter(|(_, last)| latest.is_some_and(|latest| latest.since(*last) > RESOLUTION));
        silent.flat_map(|(host, last)| host.nodes.iter().map(move |node| (*node, last))).collect()
    }

    /// Whether the machine of `node` was out of memory, or nearly, at about that time.
    pub(crate) fn lacked_memory(&self, node: NodeId, during: Interval) -> bool {
        self.problems().any(|(_, host, HostProblem { problem, after, until })| {
            host.nodes.contains(&node)
                && matches!(problem.cause, Cause::OomKill | Cause::LowMemory)
                && after.is_none_or(|after| after.0 <= (during.until + RESOLUTION).0)
                && until.is_none_or(|until| during.from.0 <= (until + 2 * RESOLUTION).0)
        })
    }

    /// Adds what `other` knows of the same run.
    pub(crate) fn add(&mut self, other: Hosts) {
        for (machine, Host { nodes, checked, problems }) in other.0 {
            let own = self.0.get(&machine).map(|own| own.nodes.clone()).filter(|own| !own.is_empty());
            self.checked(&machine, &own.unwrap_or(nodes), checked);
            for problem in problems {
                self.record(&machine, problem);
            }
        }
    }

    /// Each problem's cause, and a sentence that begins with its machine. Causes come before their consequences.
    pub(crate) fn describe(&self, load_start: Option<Time>) -> Vec<(Cause, String)> {
        // A node's network goes with its init.
        let lost = self.problems().filter(|(_, _, found)| found.problem.cause == Cause::NodeLost);
        let lost = Nodes::from_iter(lost.filter_map(|(_, _, found)| found.problem.node));
        let follows_from_a_loss = |HostProblem { problem, .. }: &HostProblem| {
            problem.cause == Cause::Network && problem.node.is_some_and(|node| lost.contains(&node))
        };
        let mut problems: Vec<_> =
            self.problems().filter(|(_, _, found)| !follows_from_a_loss(found)).collect();
        problems.sort_by_key(|(_, host, found)| {
            (found.problem.cause, host.nodes.is_empty(), found.after.map(|after| after.0))
        });
        // A cause that affects many nodes of a machine is listed once.
        let mut seen = BTreeSet::new();
        problems.retain(|(machine, _, found)| seen.insert((*machine, found.problem.cause)));
        let sentence = |(machine, _, found): (&str, _, &HostProblem)| {
            let at = found.after.zip(load_start).filter(|(after, start)| after.0 > start.0);
            let at = at.map(|(after, start)| format!(", {:.1?} into the load", after.since(start)));
            (found.problem.cause, format!("machine {machine} {}{}", found.problem, at.unwrap_or_default()))
        };
        problems.into_iter().map(sentence).collect()
    }

    /// Why the run can't pass, if a node could not watch its server.
    pub(crate) fn hidden_server(&self) -> Option<String> {
        let is_hidden = self.problems().any(|(_, _, found)| found.problem.cause == Cause::HiddenServer);
        is_hidden.then(|| "a supervisor may have hidden a crash of the store".into())
    }

    fn problems(&self) -> impl Iterator<Item = (&str, &Host, &HostProblem)> {
        self.0
            .iter()
            .flat_map(|(name, host)| host.problems.iter().map(move |found| (name.as_str(), host, found)))
    }

    /// What each problem may have caused, causes first. Then the time after the last report of each machine with nodes.
    pub fn excuses(&self, plan: &Plan) -> Vec<Excuse> {
        let mut problems: Vec<_> = self.problems().collect();
        problems.sort_by_key(|(_, host, found)| (found.problem.cause, host.nodes.is_empty()));
        let of_problem = |(machine, host, found): (&str, &Host, &HostProblem)| {
            // The store is given a whole limit to recover from a problem that leaves no damage.
            let passed = found.until.filter(|_| found.problem.cause.is_transient());
            let until = passed.map_or(Time(i64::MAX), |until| until + RESOLUTION + plan.store.ready.heal);
            Excuse {
                during: Interval { from: found.after.unwrap_or(Time(i64::MIN)), until },
                scope: Scope::Cluster,
                effects: effects(found.problem.cause, !host.nodes.is_empty()),
                why: format!("machine {machine} {}", found.problem),
            }
        };
        problems.into_iter().map(of_problem).chain(self.unchecked(plan)).collect()
    }

    /// The time after the last report of each machine with nodes.
    pub(crate) fn unchecked(&self, plan: &Plan) -> Vec<Excuse> {
        let unchecked = |nodes: Nodes, checked: Option<Time>, why| Excuse {
            during: Interval {
                from: Time(checked.map_or(i64::MIN, |checked| checked.0.saturating_add(1))),
                until: Time(i64::MAX),
            },
            scope: Scope::Involving(nodes),
            effects: &[Effect::Silence, Effect::Crash],
            why,
        };
        let silent = self.0.iter().filter(|(_, host)| !host.nodes.is_empty()).map(|(machine, host)| {
            let why = format!("machine {machine} stopped reporting its health");
            unchecked(host.nodes.iter().copied().collect(), host.checked, why)
        });
        let placed: Nodes = self.0.values().flat_map(|host| &host.nodes).copied().collect();
        let unplaced = plan.store.provisioned().filter(|node| !placed.contains(node)).map(|node| {
            unchecked(Nodes::from([node]), None, format!("the machine of {node} never reported its health"))
        });
        silent.chain(unplaced).collect()
    }
}

fn key(found: &HostProblem) -> (Cause, Option<NodeId>) {
    (found.problem.cause, found.problem.node)
}

/// Whether the `later` is another occurrence than the `earlier`.
fn had_passed(earlier: &HostProblem, later: &HostProblem) -> bool {
    let gap = earlier.until.zip(later.after).map(|(until, after)| after.since(until));
    earlier.problem.cause.is_transient() && gap > Some(Cause::MIN_GAP)
}

/// A machine of the tester's, which has no nodes, can only make the store seem silent.
fn effects(cause: Cause, has_nodes: bool) -> &'static [Effect] {
    match cause {
        Cause::HiddenServer => &[],
        Cause::NodeDiskLow | Cause::CpuShortage => &[Effect::Silence, Effect::Degradation],
        Cause::BriefOutage => &[Effect::Silence],
        _ if !has_nodes => &[Effect::Silence],
        _ if cause.may_drop_data() => &[Effect::Silence, Effect::Crash, Effect::DataLoss],
        _ => &[Effect::Silence, Effect::Crash],
    }
}

#[cfg(test)]
mod tests {
    use results::health::Problem;

    use super::*;

    #[test]
    fn the_silence_of_a_node_whose_init_was_lost_is_not_listed_as_a_network_failure() {
        let mut hosts = Hosts::default();
        let mut with = |cause, node| {
            let problem = Problem::new(cause, "it").of_node(NodeId(node));
            hosts.record("m", HostProblem { problem, after: None, until: None });
            Vec::from_iter(hosts.describe(None).into_iter().map(|(_, sentence)| sentence))
        };
        with(Cause::Network, 0);
        assert_eq!(with(Cause::NodeLost, 0), ["machine m lost the init process of n1 (it)"]);
        assert_eq!(with(Cause::Network, 1)[1], "machine m had a network failure (it)");
    }

    #[test]
    fn a_problem_that_keeps_returning_excuses_nothing_in_between_and_its_committed_copy_does_not_grow() {
        let (mut all, mut committed) = (Hosts::default(), Hosts::default());
        let at = |minute: u32| Some(Time(0) + Duration::from_secs(60) * minute);
        let stall = |minute| HostProblem {
            problem: Problem::new(Cause::DiskStall, ""),
            after: at(minute),
            until: at(minute),
        };
        for minute in (1..300).chain([0]) {
            assert!(all.record("m", stall(minute)) && committed.record("m", stall(minute)));
            committed.forget_earlier_occurrences();
        }
        assert!(
            all.problems().count() == 300 && all.problems().all(|(.., found)| found.after == found.until)
        );
        assert_eq!(Vec::from_iter(committed.problems().map(|(.., found)| found.clone())), [stall(299)]);
    }
}
