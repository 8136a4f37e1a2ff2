//! The one rule for which runs an agent must not delete or trim by itself: those with a failure, a lead or a suspicion.
//!
//! A team writes these files, and any build may have. So only a few fields are read, and a run is kept when in doubt.

use std::path::Path;

use anyhow::Result;
use history::ReasonClass;
use serde::Deserialize;
use serde::de::IgnoredAny;
use verdict::{KeyCounts, RESULT_FILE, RunDir, Verdict};
use walkdir::WalkDir;

use crate::archive::{MAX_MANIFEST_BYTES, parse, read_limited};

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

    /// A gap in the record takes precedence in the verdict, so the verdict alone does not show a violation.
    fn has_finding(&self) -> bool {
        self.keys.violated > 0
            || !self.store_failures.is_empty()
            || !self.leads.is_empty()
            || self.reasons.iter().any(|reason| reason.class == Some(ReasonClass::Suspicion))
            || matches!(self.verdict, Verdict::Violation | Verdict::StoreFailure)
    }
}

/// Whether any result in a run's `folder` has a finding or can't be read, be it the run's, a segment's or a replaced one.
/// A run that died has its findings in the copies that its controllers saved.
pub(super) fn may_hold_a_finding(folder: &Path) -> bool {
    WalkDir::new(folder).into_iter().flatten().any(|entry| match entry.file_name().to_str() {
        Some(RESULT_FILE) => Outcome::read(entry.path()).ok().is_none_or(|outcome| outcome.has_finding()),
        name => name == Some(RunDir::CONFIRMED_FILE),
    })
}
