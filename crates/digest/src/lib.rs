//! A result, retold for the machines that watch a build: CI servers, dashboards and alerts.
//!
//! These readers have only green and red, and most of them count a skipped or a missing test as green.
//! So each format here states a pass outright, and takes it from the verdict alone. Nothing is worked
//! out again, and no digest can be kinder than `result.json`.

mod batch;
mod junit;
mod markdown;
mod metrics;
mod scrape;

use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use dossier::{RunResult, write_derived};
use verdict::Judgement;

pub use batch::{Batch, Member};
pub use scrape::Endpoint;

const JUNIT: &str = "junit.xml";
const MARKDOWN: &str = "summary.md";
const METRICS: &str = "metrics.prom";

/// A verdict, and what it was reached on.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// Stays the same from night to night, since CI servers follow a test by its name.
    name: &'a str,
    /// What tells it from the others in a [`Batch`]. Empty if it stands alone.
    variant: &'a str,
    judgement: &'a Judgement,
    run: Option<&'a RunResult>,
}

impl<'a> Subject<'a> {
    pub fn run(result: &'a RunResult) -> Subject<'a> {
        Subject { name: &result.run.name, variant: "", judgement: &result.judgement, run: Some(result) }
    }

    pub fn history(name: &'a str, judgement: &'a Judgement) -> Subject<'a> {
        Subject { name, variant: "", judgement, run: None }
    }

    /// Writes `junit.xml`, `summary.md` and `metrics.prom`.
    pub fn save(self, folder: &Path) -> Result<()> {
        save(folder, &[self], &markdown::of_one(self))
    }

    fn title(&self) -> String {
        format!("{} {}", self.name, self.variant).trim_end().to_owned()
    }
}

/// Removes the digests in `folder`, so that an earlier verdict's can't be taken for a later one's.
pub fn clear(folder: &Path) -> io::Result<()> {
    let present = [JUNIT, MARKDOWN, METRICS].map(|name| folder.join(name));
    present.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
}

fn save(folder: &Path, subjects: &[Subject], summary: &str) -> Result<()> {
    write_derived(folder, JUNIT, &junit::render(subjects)?)?;
    write_derived(folder, METRICS, &metrics::of_verdicts(subjects)?)?;
    write_derived(folder, MARKDOWN, summary)
}
