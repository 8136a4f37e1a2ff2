//! Finds the runs in a tree of folders, and those that should be there and are not.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use verdict::RunDir;

use crate::html::{FOR_CHECK, FOR_RUNS, MARKER, MAX_MARKER_BYTES, holds_result};

pub(crate) const NOT_RUN: &str = "not-run.json";
/// How far to look behind a link that leads out: enough for a folder of teams, each of nights, each of seeds.
const LINK_DEPTH: usize = 4;

pub struct RunFolder {
    pub path: PathBuf,
    /// Why there is no run to read there, as a sentence. Otherwise there is one, which may have died before its result.
    pub absence: Option<&'static str>,
}

impl RunFolder {
    /// In no order.
    pub fn all_beneath(root: &Path) -> Result<Vec<RunFolder>> {
        runs_in(root, root).with_context(|| format!("can't read {}", root.display()))
    }
}

fn is_run(folder: &Path) -> bool {
    holds_result(folder) || RunDir::at(folder).exists()
}

/// Whether a command meant to put results there. A run on a fleet writes nothing else until it is fetched.
fn is_claimed_for_results(folder: &Path) -> bool {
    let marker = folder.join(MARKER);
    marker.symlink_metadata().is_ok_and(|file| file.is_file() && file.len() <= MAX_MARKER_BYTES)
        && fs::read_to_string(marker)
            .is_ok_and(|text| matches!(text.lines().next(), Some(FOR_RUNS | FOR_CHECK)))
}

/// A folder that lies deeper than `depth` is not searched, and may hold runs.
fn may_have_runs(folder: &Path, depth: usize) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    is_run(folder)
        || is_claimed_for_results(folder)
        || entries.any(|entry| {
            if depth > 1 { may_have_runs(&entry.path(), depth - 1) } else { entry.path().is_dir() }
        })
}

fn runs_in(root: &Path, folder: &Path) -> Result<Vec<RunFolder>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let leads_out = || Some(!path.canonicalize().ok()?.starts_with(root.canonicalize().ok()?));
        if path.is_symlink() && leads_out() != Some(false) {
            // A link in a folder from someone else must not bring this machine's results into the page. It has a row
            // if it may hide any, or a night could appear to have only passes.
            if may_have_runs(&path, LINK_DEPTH) {
                let why = "It is a link that leads out of this folder, and is not followed.";
                found.push(RunFolder { path, absence: Some(why) });
            }
        } else if is_run(&path) {
            found.push(RunFolder { path, absence: None });
        } else if path.is_dir() && !path.is_symlink() {
            // What a link leads to within the root is found by its own path.
            let beneath = runs_in(root, &path)?;
            if beneath.is_empty() && is_claimed_for_results(&path) {
                let why = "It is still under way, or its command ended before it had a verdict.";
                found.push(RunFolder { path, absence: Some(why) });
            }
            found.extend(beneath);
        }
    }
    if folder.join(NOT_RUN).is_file() {
        ensure!(
            !folder.join(NOT_RUN).is_symlink(),
            "{} is a link, and is not read",
            folder.join(NOT_RUN).display()
        );
        let names: Vec<String> =
            serde_json::from_slice(&history::read_in(folder, NOT_RUN)?).context(NOT_RUN)?;
        let paths = names.iter().map(|name| folder.join(name)).filter(|path| !is_run(path));
        let why = "It has not been run, or it could not start. That counts as invalid.";
        found.extend(paths.map(|path| RunFolder { path, absence: Some(why) }));
    }
    Ok(found)
}
