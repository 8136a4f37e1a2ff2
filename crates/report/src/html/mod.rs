//! A result as one page that explains it.
//!
//! The page is made from the files of a result's folder and from nothing else, so it can be made again at any time,
//! and can't change a verdict. All of it but the charts is plain HTML, which reads as well where scripts are
//! forbidden, as on many CI servers.
//!
//! Two rules hold throughout. Text reaches the page only through a template, which escapes it. And every list whose
//! length grows with the run is a `Shortlist` with a budget in bytes, so the page stays under 5 MB for any run.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use askama::Template;
use history::segments;

use crate::html::page::Page;
use crate::html::source::Source;

mod case;
mod charts;
mod chronology;
mod code_coverage;
mod damage;
mod drawings;
mod experiments;
mod failures;
mod faults;
mod groups;
mod hunt;
mod index;
mod key_history;
mod logs;
mod markup;
mod nights;
mod overview;
mod page;
mod phrase;
mod promises;
mod sighting;
mod source;
mod tables;
mod timeline;
mod transitions;
mod trends;
mod words;

pub use code_coverage::{CODE_COVERAGE, write_code_coverage};
pub(crate) use hunt::write_hunt;
pub use index::{FOR_CHECK, FOR_RUNS, MARKER, MAX_MARKER_BYTES, note_not_run, write_index};
pub use nights::write_nights;

/// The page's name in a result's folder.
pub const FILE: &str = "report.html";

/// Whether `folder` holds the result of a run or of a check.
pub fn holds_result(folder: &Path) -> bool {
    folder.join(verdict::RESULT_FILE).is_file()
}

/// Writes the page for the result in `folder`, and returns its path.
pub fn write(folder: &Path) -> Result<PathBuf> {
    write_featuring(folder, &[])
}

/// Like [`write()`], but the violations of these keys are the first to be shown in full.
pub fn write_featuring(folder: &Path, keys: &[String]) -> Result<PathBuf> {
    let source = Source::read(folder)?;
    for key in keys {
        let is_listed = source.run_verdict().violations().iter().any(|violation| violation.key == *key);
        ensure!(is_listed, "the result lists no violation of the key {key:?}; name one that it does");
    }
    for number in 1..=source.run().map_or(0, |run| run.facts.earlier.len()) {
        let (segment, prefix) = (segments::folder_of(folder, number), segments::key_name(number, ""));
        let own = keys.iter().filter_map(|key| Some(key.strip_prefix(&prefix)?.to_owned()));
        if holds_result(&segment) {
            write_featuring(&segment, &Vec::from_iter(own))?;
        }
    }
    save(folder, FILE, &Page::of(&source, keys).render()?)
}

fn save(folder: &Path, name: &str, html: &str) -> Result<PathBuf> {
    verdict::write_derived(folder, name, html)?;
    Ok(folder.join(name))
}
