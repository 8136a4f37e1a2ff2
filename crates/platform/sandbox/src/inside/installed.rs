//! What Faultline has put on a node's disk, from which the store's changes are told.
//!
//! A node that is created again is given the build that it should have, and its disk may still hold the one before. So a
//! persistent disk has this record beside it, as lines of JSON of which the last whole one counts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

const FILE: &str = "installed.jsonl";

#[derive(Default, Serialize, Deserialize)]
pub struct Installed {
    /// The rendered files, as they were last written.
    pub files: BTreeMap<PathBuf, String>,
    /// Those that differ in the build that starts next.
    pub outdated: BTreeSet<PathBuf>,
    /// The index of the build whose image the disk has copies of, if the builds have different images.
    pub image: Option<usize>,
    /// Whether an upgrade has replaced files that may be part of the store's data.
    pub may_be_mixed: bool,
    #[serde(skip)]
    file: Option<File>,
}

impl Installed {
    /// What an earlier incarnation of the node left in its persistent `folder`.
    pub fn read(folder: &Path) -> Option<Installed> {
        let lines = BufReader::new(File::open(folder.join(FILE)).ok()?).split(b'\n').map_while(Result::ok);
        lines.filter_map(|line| serde_json::from_slice(&line).ok()).last()
    }

    pub fn keep_in(&mut self, folder: &Path) -> Result<()> {
        self.file = Some(File::options().append(true).create(true).open(folder.join(FILE))?);
        Ok(())
    }

    pub fn save(&self) -> Result<()> {
        let Some(mut file) = self.file.as_ref() else { return Ok(()) };
        // The line begins with a newline, in case the last one was cut short.
        let line = format!("\n{}", serde_json::to_string(self)?);
        file.write_all(line.as_bytes()).context("cannot record the node's build beside its disk")
    }
}
