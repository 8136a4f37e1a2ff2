//! For how long each node waited for a processor on a starved machine.
//!
//! A machine's own figure is a sum over its nodes, so one node's background work would explain another node's hang.

use std::time::Duration;

use history::{Interval, NodeId};
use results::event_log::{HealthEvent, LoggedEvent, RunEvent};
use results::spans::{length, overlap};

pub(super) struct NodeDelays<'a>(Vec<(Interval, &'a [(NodeId, Duration)])>);

impl<'a> NodeDelays<'a> {
    /// `None` if no machine was starved, or the run was made by a version that measured only machines.
    pub fn of(log: &'a [LoggedEvent]) -> Option<NodeDelays<'a>> {
        let events = Vec::from_iter(log.iter().filter_map(|logged| match &logged.event {
            RunEvent::Health(HealthEvent::NodesDelayed { delays }) => Some((logged.during, &delays[..])),
            _ => None,
        }));
        (!events.is_empty()).then_some(NodeDelays(events))
    }

    /// How much of the `wait` is left without the time for which that `node` was delayed.
    pub fn undelayed(&self, node: NodeId, wait: Interval) -> Duration {
        let delay = |&(during, delays): &(Interval, &[(NodeId, Duration)])| {
            let part = length(overlap(during, wait).filter(|part| !length(*part).is_zero())?);
            let (_, delay) = delays.iter().find(|(delayed, _)| *delayed == node)?;
            Some(part.mul_f64(delay.div_duration_f64(length(during)).min(1.0)))
        };
        length(wait).saturating_sub(self.0.iter().filter_map(delay).sum())
    }
}
