//! Which faults touched a request, and how closely.

use history::{Interval, NodeId, Time};
use plan::{Connections, Fault, FaultKind};
use results::journal::{Injection, Journal};

use super::{Request, Role, Roles};

/// How close a fault was to a request in flight, the closest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    /// On the client's connection to the node that was asked.
    Connection,
    /// On the node that was asked, or on its links to its peers.
    Node,
    /// On the leader, which another node has to ask.
    Leader,
    OtherNode,
}

#[derive(Clone, Copy, Debug)]
pub struct InjectedFault<'a> {
    /// The fault's place among those of all episodes, from 0.
    pub number: usize,
    /// An index into the journal's episodes.
    pub episode: usize,
    /// An index into that episode's steps.
    pub step: usize,
    pub injection: &'a Injection,
    /// From the start of the injection until the heal had removed the fault.
    pub span: Interval,
}

/// Every fault that was injected, whether or not it counts towards coverage.
#[derive(Default)]
pub struct InjectedFaults<'a> {
    /// Sorted by start, each with the latest end of it and of all before it.
    all: Vec<(InjectedFault<'a>, Time)>,
    pub roles: Roles,
}

impl<'a> InjectedFaults<'a> {
    pub fn of(journal: &'a Journal) -> InjectedFaults<'a> {
        let steps = journal.episodes.iter().enumerate().flat_map(|(episode, of)| {
            of.faults.iter().enumerate().map(move |(step, injection)| (episode, step, injection))
        });
        let injected = steps.enumerate().filter_map(|(number, (episode, step, injection))| {
            let window = injection.window.filter(|_| !injection.not_reached || injection.is_forgone)?;
            let from = injection.begun.unwrap_or(window.from);
            let mut span = Interval { from, until: injection.healed_at.unwrap_or(window.until) };
            if injection.fault.kind() == FaultKind::ClockRate {
                // The heal slews the clock back, which takes as long again.
                span.until = span.until + span.until.since(from);
            }
            Some((InjectedFault { number, episode, step, injection, span }, span.until))
        });
        let mut all: Vec<_> = injected.collect();
        all.sort_by_key(|(fault, _)| fault.span.from.0);
        for next in 1..all.len() {
            all[next].1 = Time(all[next].1.0.max(all[next - 1].1.0));
        }
        InjectedFaults { all, roles: Roles::of(journal) }
    }

    pub fn during(&self, span: Interval) -> impl Iterator<Item = InjectedFault<'a>> {
        let unfinished = &self.all[self.all.partition_point(|(_, horizon)| horizon.0 < span.from.0)..];
        let begun =
            unfinished.iter().map(|&(fault, _)| fault).take_while(move |it| it.span.from.0 <= span.until.0);
        begun.filter(move |fault| fault.span.until.0 >= span.from.0)
    }

    /// The faults that can have affected a request while it was in flight, the closest first.
    pub fn touching(&self, request: &Request) -> Vec<(InjectedFault<'a>, Touch)> {
        let Some(asked) = request.op.node else { return Vec::new() };
        let leads = |&node: &NodeId| self.roles.of_node(node, request.op.start) == Some(Role::Leader);
        let touch = |fault: InjectedFault<'a>| {
            let victims = fault.injection.affected();
            let (on_clients, on_store) = match fault.injection.fault {
                Fault::ClientCut(_) | Fault::ConnectionReset { of: Connections::Clients, .. } => {
                    (true, false)
                }
                Fault::ConnectionReset { of: Connections::All, .. } => (true, true),
                _ => (false, true),
            };
            let touch = match victims.contains(&asked) {
                true if on_clients && !request.op.is_ok() => Touch::Connection,
                _ if !on_store => return None,
                true => Touch::Node,
                false if victims.iter().any(leads) => Touch::Leader,
                false => Touch::OtherNode,
            };
            Some((fault, touch))
        };
        let mut touches: Vec<_> = self.during(request.span()).filter_map(touch).collect();
        touches.sort_by_key(|&(_, touch)| touch);
        touches
    }
}

impl InjectedFault<'_> {
    pub fn kind(&self) -> FaultKind {
        self.injection.fault.kind()
    }

    /// Whether its victims lost what they had in memory.
    pub fn stops_nodes(&self) -> bool {
        self.kind().kills() || !self.injection.fired.is_empty() || self.injection.restarts > 0
    }

    pub(super) fn stopped(&self, node: NodeId) -> bool {
        self.stops_nodes() && self.injection.affected().contains(&node)
    }
}
