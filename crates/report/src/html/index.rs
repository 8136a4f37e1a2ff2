//! Many results on one page: each plan's trend, and then every result, the newest first.

use std::fmt::Write;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use askama::Template;
use serde::Deserialize;
use verdict::{Failure, KeyCounts, Reason, RunDir, RunReport, Timing, Verdict};

use crate::html::overview::Sign;
use crate::html::trends::{Sample, Trend};
use crate::html::words::{self, capitalised, clip};
use crate::html::{FILE, holds_result};
use crate::run_folders::{NOT_RUN, RunFolder};

/// The file with which a command claims its folder.
pub const MARKER: &str = ".faultline";
/// The marker's first line, in a folder for one run or several.
pub const FOR_RUNS: &str = "runs";
/// The marker's first line, in a folder for the check of a history.
pub const FOR_CHECK: &str = "check";
/// A marker is two short lines at most.
pub const MAX_MARKER_BYTES: u64 = 4096;

pub(super) const INDEX: &str = "index.html";
/// Every page that Faultline writes has this.
const TITLE_END: &str = " · Faultline</title>";

/// Writes a list of the results beneath `folder`, and the page of any that has none. Returns its path.
pub fn write_index(folder: &Path) -> Result<PathBuf> {
    require_own_index(folder)?;
    super::save(folder, INDEX, &Index::of(folder)?.render()?)
}

/// Fails if the folder has an index that is someone else's.
pub(super) fn require_own_index(folder: &Path) -> Result<()> {
    let path = folder.join(INDEX);
    let is_ours = || path.is_file() && fs::read_to_string(&path).is_ok_and(|page| page.contains(TITLE_END));
    ensure!(!path.exists() || is_ours(), "{} was not written by Faultline; move it away", path.display());
    Ok(())
}

/// Notes in `folder` the runs that were asked for and have no verdict yet, by the names of their folders. Every index
/// then lists them, even if the command is killed, so that the other runs' passes don't look like the whole night.
pub fn note_not_run(folder: &Path, names: &[&str]) -> Result<()> {
    if !names.is_empty() {
        return verdict::write_derived(folder, NOT_RUN, &(serde_json::to_string_pretty(names)? + "\n"));
    }
    match fs::remove_file(folder.join(NOT_RUN)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("can't remove {NOT_RUN} from {}", folder.display())),
    }
}

#[derive(Template)]
#[template(path = "index.html")]
struct Index {
    trends: Vec<Trend>,
    entries: Vec<Entry>,
}

struct Entry {
    /// The result's folder, relative to the index.
    folder: PathBuf,
    /// The result, or why there is none. A run that died is listed too, or a night could appear to have only passes.
    result: Result<Summary, String>,
    /// The name of a run's plan, and when the run began, in RFC 3339.
    run: Option<(String, String)>,
    has_page: bool,
}

/// The part of a result that a row or a trend needs.
#[derive(Deserialize)]
pub struct Summary {
    pub verdict: Verdict,
    #[serde(default)]
    headline: String,
    reasons: Vec<Reason>,
    pub operations: u64,
    keys: KeyCounts,
    pub run: Option<RunReport>,
    #[serde(default)]
    pub failures: Vec<Failure>,
    #[serde(default)]
    pub faults: Vec<FaultSummary>,
    #[serde(default)]
    pub timing: Timing,
}

#[derive(Deserialize)]
pub struct FaultSummary {
    pub confirmed: bool,
}

impl Index {
    fn of(root: &Path) -> Result<Index> {
        let entry = |RunFolder { path, absence }| match absence {
            Some(why) => Entry::with(root, &path, Err(why.into())),
            None => Entry::of(root, &path),
        };
        let mut entries = Vec::from_iter(RunFolder::all_beneath(root)?.into_iter().map(entry));
        ensure!(
            !entries.is_empty(),
            "{} holds no result; give the folder of a run, or of several",
            root.display()
        );
        entries.sort_by(|a, b| (b.began(), &a.folder).cmp(&(a.began(), &b.folder)));
        let oldest_first = entries.iter().rev().filter_map(Entry::sample);
        Ok(Index { trends: Trend::all(oldest_first), entries })
    }

    /// How many results have each verdict, the most severe first.
    fn tally(&self) -> Vec<(Verdict, u64)> {
        let mut verdicts: Vec<_> =
            self.entries.iter().filter_map(|it| Some(it.result.as_ref().ok()?.verdict)).collect();
        verdicts.sort();
        verdicts.chunk_by(Verdict::eq).map(|same| (same[0], same.len() as u64)).collect()
    }

    fn headline(&self) -> String {
        let passed = self.tally().iter().find(|(verdict, _)| *verdict == Verdict::Pass).map_or(0, |it| it.1);
        format!("{} of {} passed", words::number(passed), words::number(self.entries.len() as u64))
    }
}

impl Entry {
    fn of(root: &Path, folder: &Path) -> Entry {
        if let Err(error) = history::require_plain_files(folder) {
            return Entry::with(root, folder, Err(format!("Its result can't be read: {error}")));
        }
        let read = || anyhow::Ok(serde_json::from_slice(&history::read_in(folder, verdict::RESULT_FILE)?)?);
        let result = match holds_result(folder) {
            true => read().map_err(|error| format!("Its result can't be read: {error}")),
            false => Err("It is still under way, or it died before its verdict.".into()),
        };
        let run = match &result {
            Ok(Summary { run, .. }) => run.as_ref().map(|run| (run.name.clone(), run.began.clone())),
            Err(_) => RunDir::at(folder).facts().ok().and_then(|facts| {
                let mut began = String::new();
                write!(began, "{}", humantime::format_rfc3339_seconds(facts.began)).ok()?;
                Some((facts.plan.name, began))
            }),
        };
        let has_page = result.is_ok() && (folder.join(FILE).is_file() || super::write(folder).is_ok());
        Entry { run, has_page, ..Entry::with(root, folder, result) }
    }

    fn with(root: &Path, folder: &Path, result: Result<Summary, String>) -> Entry {
        Entry {
            folder: folder.strip_prefix(root).unwrap_or(folder).to_owned(),
            result,
            run: None,
            has_page: false,
        }
    }

    fn began(&self) -> Option<&str> {
        Some(&self.run.as_ref()?.1)
    }

    fn sample(&self) -> Option<Sample<'_>> {
        let (plan, began) = self.run.as_ref()?;
        let began = began.chars().take(16).collect::<String>().replace('T', " ");
        Some(Sample { plan, began, folder: self.name(), summary: self.result.as_ref().ok() })
    }

    fn name(&self) -> String {
        self.folder.to_string_lossy().into_owned()
    }
}

impl Summary {
    fn why(&self) -> String {
        let qualification = self.headline.split_once(", ").map(|(_, rest)| rest);
        let why = self.reasons.first().map(|reason| reason.why.as_str()).or(qualification);
        why.map(|why| capitalised(&clip(why, 200))).unwrap_or_default()
    }
}
