//! Reading only a run's result from the archive, for a list of many runs.
//!
//! Unlike a fetch it asks few machines, waits for none and repairs nothing. The operator may do it for any team.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use verdict::{RESULT_FILE, RunDir, RunResult, Verdict};

use super::fetch::{MACHINES_TRIED, is_unsealed};
use super::manifest::MAX_FETCHED_MANIFEST_BYTES;
use super::{ATTEMPT_PREFIX, Archive, Archived, MANIFEST, TRIMMED};
use crate::RelativePath;

/// Whether a file of a run's part of the archive is one that [`Archive::read_result`] reads.
pub(crate) fn is_needed_for_result(path: &RelativePath) -> bool {
    let is_needed =
        |name| [MANIFEST, TRIMMED, RESULT_FILE].contains(&name) || RunDir::FACT_FILES.contains(&name);
    match Vec::from_iter(path.parts())[..] {
        [name] => is_needed(name),
        [attempt, name] => attempt.starts_with(ATTEMPT_PREFIX) && is_needed(name),
        _ => false,
    }
}

impl Archive {
    /// Copies the result of the `archived` attempt into `to`, with its facts if it has a failure. It refuses a pass that may not
    /// be the run's final result, or whose record was never sealed.
    pub async fn read_result(&self, archived: &Archived, to: &Path) -> Result<RunResult> {
        let mut machines = archived.keepers.clone();
        if archived.is_in_bucket() {
            machines.extend(self.fleet.machines().await?.into_iter().take(MACHINES_TRIED));
        }
        for machine in &machines {
            let accepts = |json: &[u8]| archived.accepts_manifest(json);
            let copy =
                self.read_copy(machine, &archived.attempt, MAX_FETCHED_MANIFEST_BYTES, accepts).await?;
            let Some((_, manifest)) = &copy.manifest else { continue };
            ensure!(manifest.contains(&RESULT_FILE.parse()?), "its archive has no result");
            let bring = async |names: &[&str]| {
                let mut wanted = manifest.clone();
                wanted.retain(|path, _| names.contains(&path.as_str()));
                self.withdraw_all(std::slice::from_ref(&copy), &wanted, to).await.is_empty()
            };
            if !bring(&[RESULT_FILE]).await {
                continue;
            }
            let Ok(result) = RunDir::at(to).result() else { bail!("its result can't be parsed") };
            // The facts are the larger by far, and only tell how a failure showed. It stands without them.
            if !result.failures.is_empty() {
                bring(&RunDir::FACT_FILES).await;
            }
            if result.run_verdict.verdict() == Verdict::Pass {
                ensure!(archived.result_machine.is_none(), "its archive lacks its final result");
                ensure!(!is_unsealed(manifest), "its record has no manifest");
            }
            return Ok(result);
        }
        bail!("no machine gave a good copy of its result")
    }
}
