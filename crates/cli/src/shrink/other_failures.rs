//! Keeps the runs that show a new failure while another is being studied, since it may never show again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use schemars::JsonSchema;
use serde::Serialize;
use verdict::RunResult;

use crate::folder::publish;

/// A failure that turned up while another was being shrunk.
#[derive(Clone, Serialize, JsonSchema)]
pub struct OtherFailure {
    pub signature: String,
    /// The folder of a run that showed it.
    pub run: PathBuf,
}

/// The signatures of which the user already has a run.
pub struct Seen(BTreeSet<String>);

impl Seen {
    /// Those of the `original` run, and the other names that its failure may have.
    pub fn in_run(original: &RunResult, studied: &[String]) -> Seen {
        Seen(original.failures.iter().map(|failure| &failure.signature).chain(studied).cloned().collect())
    }

    pub fn add(&mut self, signatures: &[String]) {
        self.0.extend(signatures.iter().cloned());
    }

    /// Moves the run in `folder` to `kept` if it is the first to show some failure that is not known. Returns those failures.
    pub fn keep_if_new(
        &mut self,
        folder: &Path,
        result: &RunResult,
        kept: &Path,
    ) -> Result<Vec<OtherFailure>> {
        let new =
            result.failures.iter().filter(|it| it.known.is_none() && self.0.insert(it.signature.clone()));
        let new =
            Vec::from_iter(new.map(|it| OtherFailure { signature: it.signature.clone(), run: kept.into() }));
        if !new.is_empty() {
            std::fs::rename(folder, kept)
                .with_context(|| format!("can't keep a run as {}", kept.display()))?;
            publish(result, kept);
        }
        Ok(new)
    }
}

/// A place for a run beside the plan `out`. Simulated runs may share their seed.
pub(super) fn folder_beside(out: &Path, kind: &str, result: &RunResult) -> PathBuf {
    let names = [result.run.seed.to_string(), result.run.id.clone()];
    let [by_seed, by_id] = names.map(|name| out.with_extension(format!("{kind}-{name}")));
    if by_seed.exists() { by_id } else { by_seed }
}
