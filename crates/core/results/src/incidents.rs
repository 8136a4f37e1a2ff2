//! The intervals in which the tester could not test as planned.
//!
//! Such time earns no coverage, and the load is extended to make up for it. An incident excuses nothing that the store
//! did: every operation in it is recorded and checked. The [account](crate::account) says how much time they took.

use std::time::Duration;

use history::{Interval, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::event_log::{IncidentEvent, IncidentKind, LoggedEvent, ReplyEvent, RunEvent};

/// The descriptions of an incident's pieces are joined until they are this long.
const MAX_DESCRIPTION_BYTES: usize = 200;

/// An interval in which the tester could not test as planned, and which earns no coverage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "TesterIncident")]
pub struct Incident {
    pub from: Time,
    pub until: Time,
    pub kind: IncidentKind,
    pub what: String,
}

/// A run's incidents, earliest first. Only those of different kinds overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Incidents(Vec<Incident>);

impl Incident {
    pub fn of(logged: &LoggedEvent) -> Option<Incident> {
        let (kind, what) = match &logged.event {
            RunEvent::Incident(IncidentEvent { kind, what }) => (*kind, what.clone()),
            RunEvent::Reply(ReplyEvent::AdapterKilled { detail }) => {
                (IncidentKind::AdapterKilled, format!("in {}, {detail}", logged.source))
            }
            _ => return None,
        };
        Some(Incident { from: logged.during.from, until: logged.during.until, kind, what })
    }

    pub fn during(&self) -> Interval {
        Interval { from: self.from, until: self.until }
    }

    pub fn length(&self) -> Duration {
        self.until.since(self.from)
    }
}

impl Incidents {
    /// The result does not depend on the order of the events, or on how often one is repeated.
    pub fn of(log: &[LoggedEvent]) -> Incidents {
        Incidents::join(log.iter().filter_map(Incident::of).collect())
    }

    pub(crate) fn join(mut incidents: Vec<Incident>) -> Incidents {
        incidents.sort_by(|a, b| (a.kind, a.from.0, &a.what).cmp(&(b.kind, b.from.0, &b.what)));
        incidents.dedup_by(|next, last| {
            let joins = next.kind == last.kind && next.from.0 <= last.until.0;
            if joins {
                last.until.0 = last.until.0.max(next.until.0);
                if last.what.len() < MAX_DESCRIPTION_BYTES && !last.what.contains(&next.what) {
                    last.what += &format!("; {}", next.what);
                }
            }
            joins
        });
        incidents.sort_by_key(|incident| incident.from.0);
        Incidents(incidents)
    }
}

impl std::ops::Deref for Incidents {
    type Target = [Incident];

    fn deref(&self) -> &[Incident] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_one_kind_are_joined() {
        let interval = |from, until| Interval { from: Time(from), until: Time(until) };
        let event = |kind, from, until, what: &str| LoggedEvent {
            source: "driver-0".into(),
            during: interval(from, until),
            event: RunEvent::incident(kind, what),
        };
        let mut log = vec![
            event(IncidentKind::Stall, 10, 20, "a"),
            event(IncidentKind::WideSkew, 12, 35, "b"),
            event(IncidentKind::Stall, 15, 30, "c"),
            event(IncidentKind::Stall, 15, 30, "c"),
            event(IncidentKind::Stall, 50, 70, "a"),
        ];
        let incidents = Incidents::of(&log);
        let listed = Vec::from_iter(incidents.iter().map(|it| (it.from.0, it.until.0, it.what.as_str())));
        assert_eq!(listed, [(10, 30, "a; c"), (12, 35, "b"), (50, 70, "a")]);
        log.reverse();
        assert_eq!(Incidents::of(&log), incidents);
    }
}
