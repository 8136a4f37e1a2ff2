//! The facts and events of a run that rule out a pass by themselves.
//!
//! The verdict has many more rules. These few need no judgement, so they are written a second time here, and a result
//! that contradicts its own run is refused.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use record::Record;
use results::event_log::{Conclusion, LoggedEvent, ProcessEvent, ReplyEvent, RunEvent, ServiceEvent};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::faults;

const CRASHED: &str = "the store crashed or did not recover";
const UNSERVED: &str = "a part of the store did not serve";
const LOST_REPLY: &str = "a reply of the store was not recorded";

/// The fields of `facts.json` that are verified. The controller wrote that file before there was a verdict.
#[derive(Deserialize)]
struct Facts {
    plan: serde_json::Value,
    harm: Option<results::Harm>,
    problems: Vec<IgnoredAny>,
    failed_first_start: Option<IgnoredAny>,
    journal: Journal,
    #[serde(default)]
    unrecorded: Vec<LoggedEvent>,
    /// Up to record version 4.
    #[serde(default)]
    client_failures: Vec<(IgnoredAny, ClientFailure)>,
}

#[derive(Deserialize)]
struct ClientFailure {
    lost_reply: bool,
}

#[derive(Deserialize)]
struct Journal {
    #[serde(default)]
    episodes: Vec<faults::Episode>,
    #[serde(default)]
    failures: Vec<IgnoredAny>,
    given_up: Option<IgnoredAny>,
    unserved: Option<IgnoredAny>,
}

/// The first obstacle to a pass. A folder that is no run's has none. Fails on an event of an unknown kind.
/// A segment that an incident ended can be part of a pass only if it `has_successor`.
pub fn first(dir: &Path, has_successor: bool) -> Result<Option<&'static str>> {
    let path = dir.join("facts.json");
    let facts = match history::read_in(dir, "facts.json") {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    let Facts { plan, harm, problems, failed_first_start, journal, unrecorded: mut events, client_failures } =
        facts.with_context(|| path.display().to_string())?;
    (Record::in_run_folder(dir).unwrap_or_default())
        .each_event(|json| {
            LoggedEvent::from_json(json)
                .map(|event| events.extend((!event.repeats_episode()).then_some(event)))
        })
        .context("the record has an event that this version does not know; use the version that wrote it")?;

    if let Some(harm) = &harm {
        events.retain(|logged| {
            logged.during.until.0 <= harm.since.0 || !matches!(logged.event, RunEvent::Service(_))
        });
    }
    let of_facts = [
        (harm.is_some() && !has_successor, "an incident ended the run"),
        (!journal.failures.is_empty(), CRASHED),
        (journal.given_up.is_some() && harm.is_none() || journal.unserved.is_some(), UNSERVED),
        (failed_first_start.is_some(), "the store did not survive a crash in its first start"),
        (!problems.is_empty(), "the run did not go as planned"),
        (client_failures.iter().any(|(_, failure)| failure.lost_reply), LOST_REPLY),
    ];
    let expects_exits = plan["store"]["expected_exits"].as_array().is_some_and(|exits| !exits.is_empty());
    let of_facts = of_facts.into_iter().find_map(|(is_so, obstacle)| is_so.then_some(obstacle));
    let of_faults = || faults::obstacle(&plan["faults"], &journal.episodes).filter(|_| harm.is_none());
    Ok(of_facts.or_else(|| among(&events, expects_exits)).or_else(of_faults))
}

fn among(events: &[LoggedEvent], expects_exits: bool) -> Option<&'static str> {
    let mut exposed = BTreeSet::new();
    for logged in events {
        if let RunEvent::Process(ProcessEvent::Exposed { nodes, .. }) = &logged.event {
            exposed.extend(nodes.iter().copied());
        }
    }
    events.iter().find_map(|logged| match &logged.event {
        RunEvent::Reply(ReplyEvent::Unreadable { .. }) => Some(LOST_REPLY),
        RunEvent::Reply(ReplyEvent::NotRedelivered { .. }) => Some("a queue did not redeliver a message"),
        RunEvent::Reply(ReplyEvent::BrokenModel { .. }) => Some("the model's file failed"),
        RunEvent::Process(ProcessEvent::Exited { node, exit, .. }) => {
            let may_be_excused = match exit.answers_outside_signal() || exit.is_orderly_stop() {
                true => !exit.was_memory_tight,
                false => expects_exits || exposed.contains(node) && !exit.status.is_hardware_exception(),
            };
            (!may_be_excused).then_some(CRASHED)
        }
        RunEvent::Process(
            ProcessEvent::ExitsForgotten { .. }
            | ProcessEvent::Concluded(Conclusion::Crash { .. } | Conclusion::LeftOut { .. }),
        ) => Some(CRASHED),
        RunEvent::Service(ServiceEvent::JudgedLive { missed, inconclusive }) => {
            (!missed.is_empty() || inconclusive.is_some()).then_some(UNSERVED)
        }
        RunEvent::Service(ServiceEvent::StoppedWaiting { .. }) => Some(UNSERVED),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use history::{Interval, NodeId, Time};
    use results::event_log::Hazard;
    use results::{Exit, ExitStatus};

    use super::*;

    #[test]
    fn an_exit_is_an_obstacle_unless_the_plan_expects_exits_or_a_fault_may_explain_it() {
        let logged = |event| LoggedEvent {
            source: "nemesis-0".into(),
            during: Interval { from: Time(0), until: Time(0) },
            event: RunEvent::Process(event),
        };
        let events = |exposed| {
            let exit = Exit::new(1, ExitStatus::Code(3));
            [
                ProcessEvent::Exposed { hazard: Hazard::DiskError, nodes: [NodeId(exposed)].into() },
                ProcessEvent::Exited { node: NodeId(0), exit, full_disk_unnoticed: false, roles: None },
            ]
            .map(logged)
        };
        assert_eq!(among(&events(1), false), Some(CRASHED));
        assert_eq!((among(&events(0), false), among(&events(1), true)), (None, None));
    }
}
