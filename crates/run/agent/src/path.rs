//! Paths that arrive from another machine.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use object_store::path::PathPart;
use serde::{Deserialize, Serialize};

use crate::hunting::SIMULATED_FILES;

const LONGEST: usize = 1024;

/// A path that can't lead out of the folder that it is joined to. The default is that folder itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct RelativePath(String);

impl RelativePath {
    /// Where `path` lies within `folder`.
    pub fn within(folder: &Path, path: &Path) -> anyhow::Result<Self> {
        let relative = path.strip_prefix(folder)?.to_str();
        relative.with_context(|| format!("the name of {} is not UTF-8", path.display()))?.parse()
    }

    pub fn under(&self, folder: &Path) -> PathBuf {
        self.parts().fold(folder.to_owned(), |path, part| path.join(part))
    }

    /// Where an archive's directory has the file, within this `copy` of a run. It percent-encodes a name as a bucket does.
    pub(crate) fn in_archive(&self, copy: &Path) -> PathBuf {
        self.parts().fold(copy.to_owned(), |path, part| path.join(PathPart::from(part).as_ref()))
    }

    /// The inverse of [`in_archive`](Self::in_archive).
    pub(crate) fn within_archive(copy: &Path, file: &Path) -> anyhow::Result<Self> {
        let stored = file.strip_prefix(copy)?.to_string_lossy();
        object_store::path::Path::from_url_path(stored)?.as_ref().parse()
    }

    pub fn join(&self, rest: &Self) -> Self {
        Self(self.parts().chain(rest.parts()).collect::<Vec<_>>().join("/"))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn parts(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator('/')
    }
}

/// Whether a `path` within a run's folder is no part of the run, as a transfer in progress or a scratch folder is. A dot marks
/// those, except among the shipped files, whose names are the user's.
pub(crate) fn is_hidden(path: &Path) -> bool {
    let shipped = path.ancestors().filter(|folder| folder.ends_with(SIMULATED_FILES)).last();
    shipped.unwrap_or(path).iter().any(|name| name.as_encoded_bytes().starts_with(b"."))
}

impl TryFrom<String> for RelativePath {
    type Error = anyhow::Error;

    fn try_from(path: String) -> anyhow::Result<Self> {
        ensure!(path.len() <= LONGEST, "a path may have at most {LONGEST} bytes");
        let is_plain = |part: &str| !matches!(part, "" | "." | "..") && !part.contains(char::is_control);
        ensure!(path.is_empty() || path.split('/').all(is_plain), "{path:?} is not a plain relative path");
        Ok(Self(path))
    }
}

impl FromStr for RelativePath {
    type Err = anyhow::Error;

    fn from_str(path: &str) -> anyhow::Result<Self> {
        path.to_owned().try_into()
    }
}

impl fmt::Display for RelativePath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
