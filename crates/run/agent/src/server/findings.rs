//! The one rule for which runs an agent must not delete or trim by itself: those with a failure, a lead or a suspicion.
//!
//! A team writes these files, and any build may have. So only a few fields are read, and a run is kept when in doubt.

use std::path::Path;

use anyhow::Result;
use history::ReasonClass;
use record::Record;
use results::event_log::LoggedEvent;
use serde::Deserialize;
use serde::de::IgnoredAny;
use verdict::{KeyCounts, RESULT_FILE, RunDir, Verdict};
use walkdir::WalkDir;

use crate::archive::{MAX_MANIFEST_BYTES, parse, read_limited};
use crate::hunting::EXITS_SUFFIX;

#[derive(Deserialize)]
pub(super) struct Outcome {
    pub verdict: Verdict,
    keys: KeyCounts,
    #[serde(default)]
    store_failures: Vec<IgnoredAny>,
    #[serde(default)]
    leads: Vec<IgnoredAny>,
    #[serde(default)]
    reasons: Vec<Reason>,
}

#[derive(Deserialize)]
struct Reason {
    class: Option<ReasonClass>,
}

impl Outcome {
    pub fn read(result: &Path) -> Result<Outcome> {
        parse(&read_limited(result, MAX_MANIFEST_BYTES)?)
    }

    /// A gap in the record takes precedence in the verdict, so the verdict alone does not show a violation. An earlier
    /// build's reasons have no class, and any of them may be a suspicion.
    fn has_finding(&self) -> bool {
        self.keys.violated > 0
            || self.keys.unknown > 0
            || !self.store_failures.is_empty()
            || !self.leads.is_empty()
            || self.reasons.iter().any(|reason| reason.class != Some(ReasonClass::Shortfall))
            || matches!(self.verdict, Verdict::Violation | Verdict::StoreFailure | Verdict::Unknown)
    }
}

/// Whether any result in a run's `folder` has a finding or can't be read, be it the run's, a segment's or a replaced one.
/// A run that died has its findings in the copies that its controllers saved.
pub fn may_hold_a_finding(folder: &Path) -> bool {
    WalkDir::new(folder).into_iter().flatten().any(|entry| match entry.file_name().to_str() {
        Some(RESULT_FILE) => Outcome::read(entry.path()).ok().is_none_or(|outcome| outcome.has_finding()),
        name => name == Some(RunDir::CONFIRMED_FILE),
    })
}

/// Whether a run of a hunt, which the hunt has not counted, may rule out its pass.
///
/// A controller saves a failure a second or so after it happened. Until then only the nodes' logs of exits and the record
/// have it, and it takes the plan to tell a crash from an exit that a fault explains.
pub(super) fn may_fail_its_hunt(folder: &Path) -> bool {
    let has_exit = || {
        let mut logs = RunDir::at(folder).logs().read_dir().into_iter().flatten().flatten();
        logs.any(|log| {
            log.file_name().to_string_lossy().ends_with(EXITS_SUFFIX)
                && log.metadata().is_ok_and(|log| log.len() > 0)
        })
    };
    let has_lost_a_reply = || {
        let check = |json: &[u8]| match LoggedEvent::from_json(json) {
            Ok(event) => verdict::rules_out_pass(&event).map_or(Ok(()), Err),
            Err(_) => Ok(()),
        };
        Record::open(&RunDir::at(folder).record()).is_ok_and(|record| record.each_event(check).is_err())
    };
    may_hold_a_finding(folder) || !folder.join(RESULT_FILE).exists() && (has_exit() || has_lost_a_reply())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_run_whose_reasons_are_all_shortfalls_holds_no_finding() {
        let holds_one = |reason: serde_json::Value| {
            let (folder, keys) = (tempfile::tempdir().unwrap(), KeyCounts::default());
            let result = json!({"verdict": reason["verdict"], "keys": keys, "reasons": [reason]});
            std::fs::write(folder.path().join(RESULT_FILE), result.to_string()).unwrap();
            may_hold_a_finding(folder.path())
        };
        assert!(!holds_one(json!({"verdict": "invalid", "class": "shortfall"})));
        assert_eq!(
            ["invalid", "incomplete", "unknown"].map(|it| holds_one(json!({"verdict": it}))),
            [true; 3]
        );
    }
}
