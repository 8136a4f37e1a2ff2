//! Names the first link in a result's folder, before a command does anything with it.
//!
//! No reader follows a link (see [`Folder`]). But those of logs and of the record's copies carry on without a file that
//! they can't open, and the user would see a gap, and not its cause.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::Folder;
use crate::folder::{SHARED_FOLDERS, refusal};

/// The files that commands read at the top of a folder have these extensions.
const EXTENSIONS: [&str; 4] = ["json", "jsonl", "edn", "toml"];

/// Fails if anything that a command reads in `folder` is a link, a pipe or a device. The one link that is allowed leads
/// to the record or the logs in another folder of the same run.
pub fn require_plain_files(folder: &Path) -> io::Result<()> {
    let mut unchecked = Vec::new();
    for entry in entries(folder)? {
        let (path, name) = (entry.path(), entry.file_name());
        let is_shared = SHARED_FOLDERS.iter().any(|shared| name == *shared);
        let is_data = path.extension().is_some_and(|found| EXTENSIONS.iter().any(|read| found == *read));
        match entry.file_type()? {
            kind if kind.is_symlink() && is_shared => match Folder::open(folder)?.folder(&name) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Ok(_) => unchecked.extend(entries(&path)?),
                Err(_) => return Err(refusal(&path)),
            },
            _ if is_shared || is_data || name == crate::evidence::FOLDER => unchecked.push(entry),
            kind if name == crate::segments::FOLDER => {
                let segments = if kind.is_dir() { entries(&path)? } else { return Err(refusal(&path)) };
                for segment in segments {
                    match segment.file_type()?.is_dir() {
                        true => require_plain_files(&segment.path())?,
                        false => unchecked.push(segment),
                    }
                }
            }
            _ => {}
        }
    }
    while let Some(entry) = unchecked.pop() {
        match entry.file_type()? {
            kind if kind.is_dir() => unchecked.extend(entries(&entry.path())?),
            kind if kind.is_file() => {}
            _ => return Err(refusal(&entry.path())),
        }
    }
    Ok(())
}

/// A folder that is missing is left for its reader to report.
fn entries(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        entries => {
            entries.map_err(|error| io::Error::other(format!("{}: {error}", folder.display())))?.collect()
        }
    }
}
