//! A hunt's result on one page. A hunt has thousands of runs, so its summaries are of failures, and not of runs.

use std::path::Path;

use anyhow::Result;
use verdict::{Verdict, write_derived};

use crate::summary::{Batch, JUNIT, MARKDOWN, METRICS, junit, markdown, metrics};

pub struct Overview {
    /// The plan's name.
    pub plan: String,
    pub verdict: Verdict,
    pub seconds: f64,
    /// Why the verdict is not a pass, the gravest first.
    pub reasons: Vec<(Verdict, String)>,
    /// Each has a label.
    pub figures: Vec<(&'static str, String)>,
    /// The new ones first.
    pub failures: Vec<FailureEntry>,
    /// Each has a title, the heads of its columns, and its rows.
    pub tables: Vec<Table>,
}

type Table = (&'static str, [&'static str; 2], Vec<[String; 2]>);

pub struct FailureEntry {
    pub signature: String,
    /// Whether it is new, known or gone.
    pub status: String,
    pub is_new: bool,
    /// The folder of a run that showed it, within the hunt's.
    pub folder: Option<String>,
    /// Each has a label.
    pub details: Vec<(&'static str, String)>,
}

impl Overview {
    /// Writes `hunt.html`, `junit.xml` and `summary.md`, and the metrics of the `runs` that the folder has.
    pub fn save(&self, runs: &Batch, folder: &Path) -> Result<()> {
        write_derived(folder, JUNIT, &junit::of_hunt(self)?)?;
        write_derived(folder, METRICS, &runs.with_subjects(&self.plan, metrics::of_verdicts)?)?;
        write_derived(folder, MARKDOWN, &markdown::of_hunt(self))?;
        crate::html::write_hunt(self, folder)
    }
}
