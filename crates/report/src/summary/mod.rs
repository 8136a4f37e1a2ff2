//! Summaries of a result for CI servers, dashboards and alerts.
//!
//! These readers know only success and failure, and most of them count a skipped or a missing test as a success. So
//! each format here states a pass explicitly, and takes it from the verdict alone. Nothing is computed again, so no
//! summary can show a pass that `result.json` does not.

use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use results::StoreFailure;
use verdict::{RunResult, RunVerdict, write_derived};

mod batch;
mod junit;
mod markdown;
mod metrics;
mod overview;
mod scrape;

pub use batch::{Batch, Member};
pub use overview::{FailureEntry, Overview};
pub use scrape::Endpoint;

const JUNIT: &str = "junit.xml";
const MARKDOWN: &str = "summary.md";
const METRICS: &str = "metrics.prom";

impl Subject<'_> {
    /// Writes `junit.xml`, `summary.md` and `metrics.prom`.
    pub fn save(self, folder: &Path) -> Result<()> {
        save(folder, &[self], &markdown::of_one(self))
    }
}

/// Removes the summary files in `folder`, so that those of an earlier verdict can't be mistaken for a later one's.
pub fn clear(folder: &Path) -> io::Result<()> {
    let present = [JUNIT, MARKDOWN, METRICS].map(|name| folder.join(name));
    present.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
}

pub(crate) fn save(folder: &Path, subjects: &[Subject], summary: &str) -> Result<()> {
    write_derived(folder, JUNIT, &junit::render(subjects)?)?;
    write_derived(folder, METRICS, &metrics::of_verdicts(subjects)?)?;
    write_derived(folder, MARKDOWN, summary)
}

/// What a summary is about: the verdict of a run or a history, alone or in a batch.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// The name stays the same from night to night, since CI servers follow a test by its name.
    pub(crate) name: &'a str,
    /// What distinguishes this run from the others in a [`Batch`]. Empty if it stands alone.
    pub(crate) variant: &'a str,
    pub(crate) run_verdict: &'a RunVerdict,
    pub(crate) run: Option<&'a RunResult>,
}

impl<'a> Subject<'a> {
    pub fn run(result: &'a RunResult) -> Subject<'a> {
        Subject { name: &result.run.name, variant: "", run_verdict: &result.run_verdict, run: Some(result) }
    }

    pub fn history(name: &'a str, run_verdict: &'a RunVerdict) -> Subject<'a> {
        Subject { name, variant: "", run_verdict, run: None }
    }

    /// As [`StoreFailure::distinct`]. A history file has none.
    pub(crate) fn distinct_store_failures(&self) -> Vec<(&StoreFailure, u64)> {
        StoreFailure::distinct(self.run.map_or(&[], |result| &result.store_failures))
    }

    pub(crate) fn title(&self) -> String {
        format!("{} {}", self.name, self.variant).trim_end().to_owned()
    }
}
