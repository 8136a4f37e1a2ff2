//! A result as one page that explains it.
//!
//! The page is made from the files of a result's folder and from nothing else, so it can be made again at
//! any time, and can't sway a verdict. All of it but the charts is plain HTML, which reads as well where
//! scripts are forbidden, as on many CI servers.
//!
//! Two rules hold throughout. Text reaches the page only through a template, which escapes it. And every
//! list whose length follows the run's is a `Shortlist` with a budget in bytes, so the page stays
//! under 5 MB however the night went.

mod case;
mod charts;
mod damage;
mod faults;
mod groups;
mod html;
mod index;
mod logs;
mod overview;
mod page;
mod phrase;
mod promises;
mod sighting;
mod source;
mod tables;
mod timeline;
mod words;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use askama::Template;

use crate::index::Index;
use crate::page::Page;
use crate::source::Source;

/// The page's name in a result's folder.
pub const FILE: &str = "report.html";
const INDEX: &str = "index.html";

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
        let is_listed = source.judgement().violations().iter().any(|violation| violation.key == *key);
        ensure!(is_listed, "the result lists no violation of the key {key:?}; name one that it does");
    }
    save(folder, FILE, &Page::of(&source, keys).render()?)
}

/// Writes a list of the results beneath `folder`, and the page of any that has none. Returns its path.
pub fn write_index(folder: &Path) -> Result<PathBuf> {
    save(folder, INDEX, &Index::of(folder)?.render()?)
}

fn save(folder: &Path, name: &str, html: &str) -> Result<PathBuf> {
    dossier::write_derived(folder, name, html)?;
    Ok(folder.join(name))
}
