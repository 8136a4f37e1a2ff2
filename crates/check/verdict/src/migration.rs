//! The one place that knows how earlier versions stored a run's facts.
//!
//! Up to record version 4 a run had no events. Its processes judged what they saw, and stored their conclusions. Those can't
//! be judged again, so each becomes an event that says it was concluded, and every rule reads only today's facts. A fact
//! that an old folder lacks gets the value that prevents a pass. The operations need no migration, since each version of
//! the record only adds kinds of entry.

use anyhow::{Result, bail};
use history::{Interval, Time};
use plan::FaultKind;
use results::event_log::{LoggedEvent, ReplyEvent, RunEvent, ServiceEvent};
use results::{StoreFailure, StoreFailureKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{ConfirmedSoFar, Facts};

/// A version of the record. Files have named theirs since version 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(u32);

impl Version {
    pub const V5: Version = Version(5);
    pub const V6: Version = Version(6);

    /// What a run is taken to have run as if it does not say. Runs have said so since version 6.
    pub fn unstated() -> Version {
        Version::V5
    }
}

impl Default for Version {
    fn default() -> Version {
        Version(record::VERSION)
    }
}

/// Reads a `facts.json` of any version.
pub(crate) fn read_facts(json: &[u8]) -> Result<Facts> {
    read(json, |facts| {
        rename(facts, "judged", "checked");
        leave_out_later_kinds(facts);
        facts["exits_collected"] = json!(facts["exits_collected"] == true);
        facts["unrecorded"] = json!(take_conclusions(facts)?);
        Ok(())
    })
}

/// Reads a `confirmed.json` of any version.
pub(crate) fn read_confirmed(json: &[u8]) -> Result<ConfirmedSoFar> {
    read(json, |so_far| {
        if let Some(circumstances) = so_far.get_mut("circumstances").filter(|it| it.is_object()) {
            circumstances["log"] = json!(take_conclusions(circumstances)?);
        }
        Ok(())
    })
}

/// Reads the `result.json` that any version wrote for a history file.
pub fn read_result_of_file<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    let mut result = serde_json::from_slice(json)?;
    rename(&mut result, "liberties", "tolerated_anomalies");
    Ok(serde_json::from_value(result)?)
}

fn read<T: DeserializeOwned>(json: &[u8], migrate: impl FnOnce(&mut Value) -> Result<()>) -> Result<T> {
    #[derive(Deserialize)]
    struct Versioned {
        version: Option<Version>,
    }
    let version = serde_json::from_slice::<Versioned>(json)?.version;
    if version == Some(Version::default()) {
        return Ok(serde_json::from_slice(json)?);
    }
    let mut old = Value::Object(serde_json::from_slice(json)?);
    match version {
        None => migrate(&mut old)?,
        // Version 6 only adds fields, and 7 changes only the record's frames.
        Some(Version::V5 | Version::V6) => {}
        Some(Version(other)) => {
            bail!("the file has version {other}; use the version of Faultline that wrote it")
        }
    }
    old["version"] = json!(Version::default());
    Ok(serde_json::from_value(old)?)
}

/// A plan's `"all"` meant the kinds that there were then.
fn leave_out_later_kinds(facts: &mut Value) {
    if let Some(Value::Object(left_out)) = facts.pointer_mut("/plan/faults/kinds/all_except") {
        for kind in FaultKind::ALL.iter().filter(|kind| **kind > FaultKind::ClockRate) {
            left_out.insert(kind.to_string(), json!("the run is older than this kind"));
        }
    }
}

fn rename(object: &mut Value, old: &str, new: &str) {
    if let Some(object) = object.as_object_mut()
        && let Some(value) = object.remove(old)
    {
        object.insert(new.to_owned(), value);
    }
}

#[derive(Deserialize)]
struct Conclusions {
    journal: Journal,
    #[serde(default)]
    client_failures: Vec<(String, ClientFailure)>,
}

#[derive(Deserialize)]
struct Journal {
    #[serde(default)]
    failures: Vec<JournalledFailure>,
    unserved: Option<String>,
}

#[derive(Deserialize)]
struct JournalledFailure {
    failure: StoreFailure,
}

#[derive(Deserialize)]
struct ClientFailure {
    what: String,
    during: Interval,
    lost_reply: bool,
    #[serde(default)]
    unanswered: bool,
}

/// The events for the conclusions in `old`, which is a run's facts or its circumstances.
fn take_conclusions(old: &mut Value) -> Result<Vec<LoggedEvent>> {
    let Conclusions { journal, client_failures } = Conclusions::deserialize(&*old)?;
    let mut events = crate::attribution::migrate(old)?;

    let failures = journal.failures.into_iter().map(|journalled| journalled.failure);
    let missed = failures.filter(|failure| failure.kind == StoreFailureKind::NoRecovery).collect();
    events.push(LoggedEvent {
        source: "migration".into(),
        during: Interval { from: Time(0), until: Time(0) },
        event: RunEvent::Service(ServiceEvent::JudgedLive { missed, inconclusive: journal.unserved }),
    });

    for (source, ClientFailure { what: detail, during, lost_reply, unanswered }) in client_failures {
        let event = match (lost_reply, unanswered) {
            (true, _) => ReplyEvent::Unreadable { detail },
            (false, true) => ReplyEvent::Unanswered { detail, node: None },
            (false, false) => ReplyEvent::ClientFailed { detail },
        };
        events.push(LoggedEvent { source, during, event: RunEvent::Reply(event) });
    }

    if let Some(Value::Object(journal)) = old.get_mut("journal") {
        journal.retain(|field, _| field != "failures" && field != "unserved");
    }
    if let Some(Value::Array(episodes)) = old.pointer_mut("/journal/episodes") {
        episodes
            .iter_mut()
            .filter_map(|it| it.get_mut("ending"))
            .for_each(|it| rename(it, "Unmet", "Retried"));
    }
    Ok(events)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_run_of_all_kinds_does_not_owe_those_that_were_added_since() {
        let stored = include_str!("../../../../tests/e2e/tests/check/record-version-4/facts.json");
        let mut facts: Value = serde_json::from_str(stored).unwrap();
        facts["plan"]["faults"]["kinds"] = json!({"all_except": {}});
        assert_eq!(read_facts(facts.to_string().as_bytes()).unwrap().plan.faults.kinds.len(), 19);
    }
}
