//! Turns the conclusions that an old run stored in its journal into events.
//!
//! Up to record version 4, the nemesis judged each exit and journalled a sentence. This is the only code that reads one.

use history::{Interval, NodeId};
use results::event_log::{Conclusion, LoggedEvent, ProcessEvent, RunEvent};
use results::journal::Incident;
use results::{Exit, ExitStatus, OutsideSignal, StoreFailureKind};
use serde::Deserialize;

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldJournal {
    incidents: Vec<Incident>,
    failures: Vec<OldEntry>,
    failures_left_out: u64,
    excess_kill: Option<Incident>,
}

#[derive(Deserialize)]
struct OldEntry {
    failure: OldFailure,
    exit: Option<u64>,
}

#[derive(Deserialize)]
struct OldFailure {
    kind: StoreFailureKind,
    nodes: Vec<String>,
    during: Interval,
    evidence: String,
    doubt: Option<String>,
}

/// The events that stand for the conclusions in `facts`, which is a whole `facts.json`. A newer one has none.
pub fn migrate(facts: &serde_json::Value) -> serde_json::Result<Vec<LoggedEvent>> {
    let journal = facts.get("journal").map(OldJournal::deserialize).transpose()?.unwrap_or_default();
    let at = |incident: &Incident| Interval { from: incident.at, until: incident.at };
    let mut conclusions = Vec::new();
    // This comes first, since it decides what a later kill by a host counts as.
    if let Some(kill) = journal.excess_kill {
        let is_restart = kill.what.starts_with("the restart after a disk fault");
        conclusions.push((at(&kill), Conclusion::ExcessKill { what: kill.what, is_restart }));
    }
    for stop in journal.incidents.iter().filter(|it| it.what.contains("after a signal from outside its node"))
    {
        conclusions.push((at(stop), Conclusion::OutsideStop { what: stop.what.clone() }));
    }
    for OldEntry { failure, exit } in journal.failures {
        if failure.kind == StoreFailureKind::Crash {
            let node = failure.nodes.first().and_then(|name| NodeId::named(name));
            let node =
                node.ok_or_else(|| serde::de::Error::custom("a crash in the journal names no node"))?;
            let exit = exit_in_evidence(exit.unwrap_or_default(), &failure.evidence);
            conclusions.push((failure.during, Conclusion::Crash { node, exit, doubt: failure.doubt }));
        }
    }
    if journal.failures_left_out > 0 {
        let anytime = Interval { from: history::Time(0), until: history::Time(0) };
        conclusions.push((anytime, Conclusion::LeftOut { count: journal.failures_left_out }));
    }
    let event = |(during, conclusion)| LoggedEvent {
        source: "migration".into(),
        during,
        event: RunEvent::Process(ProcessEvent::Concluded(conclusion)),
    };
    Ok(conclusions.into_iter().map(event).collect())
}

/// How a node ended, from the evidence of a crash that has no other record of it.
pub(crate) fn status_in_evidence(evidence: &str) -> &str {
    evidence.split_once(" with ").map_or("", |(_, status)| status)
}

fn exit_in_evidence(id: u64, evidence: &str) -> Exit {
    let text = status_in_evidence(evidence);
    let outside = text.strip_suffix(" after a SIGTERM from outside its node");
    let terminated = text.strip_suffix(" in answer to SIGTERM");
    let text = outside.or(terminated).unwrap_or(text);
    let limit = text
        .strip_prefix("SIGKILL for using over ")
        .and_then(|rest| rest.split(' ').next()?.parse::<u32>().ok());
    let status = match (text.strip_prefix("exit code ").and_then(|code| code.parse().ok()), limit) {
        (Some(code), _) => ExitStatus::Code(code),
        (_, Some(mebibytes)) => ExitStatus::OverMemory { limit_bytes: u64::from(mebibytes) << 20 },
        _ if text == "an unknown status" => ExitStatus::Unknown,
        _ => ExitStatus::Signal(text.to_owned()),
    };
    let outside_signal = if outside.is_some() { OutsideSignal::Seen } else { OutsideSignal::None };
    Exit { was_terminating: terminated.is_some(), outside_signal, ..Exit::new(id, status) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_wording_of_an_old_crash_is_read_back() {
        let ended = |status| Exit::new(1, status);
        for (evidence, exit) in [
            ("n1 crashed with SIGABRT", ended(ExitStatus::Signal("SIGABRT".into()))),
            ("n1 crashed with exit code 137", ended(ExitStatus::Code(137))),
            ("n1's server ended with an unknown status", ended(ExitStatus::Unknown)),
            (
                "n1 crashed with SIGKILL for using over 100 MiB of memory (store.limits.memory)",
                ended(ExitStatus::OverMemory { limit_bytes: 100 << 20 }),
            ),
            (
                "n1 ended with exit code 1 in answer to SIGTERM",
                Exit { was_terminating: true, ..ended(ExitStatus::Code(1)) },
            ),
            (
                "n1 ended with exit code 0 after a SIGTERM from outside its node",
                Exit { outside_signal: OutsideSignal::Seen, ..ended(ExitStatus::Code(0)) },
            ),
        ] {
            assert_eq!(exit_in_evidence(1, evidence), exit);
        }
    }
}
