//! A result's folder may come from someone else, and tar and git keep symbolic links. A command that read through one
//! would put a file of this machine into a report, a result or an export. So each command checks a folder first.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use serde::Deserialize;

/// The files that commands read at the top of a folder have these extensions.
const EXTENSIONS: [&str; 4] = ["json", "jsonl", "edn", "toml"];
/// The folders that `faultline check RUN --out` links to, in place of copying them.
const SHARED_FOLDERS: [&str; 2] = ["record", "logs"];
const FACTS: &str = "facts.json";

/// Fails if anything that a command reads in `folder` is a link, a pipe or a device. The one link that is allowed leads
/// to the record or the logs in another folder of the same run.
pub fn require_plain_files(folder: &Path) -> io::Result<()> {
    let mut unchecked = Vec::new();
    for entry in entries(folder)? {
        let (path, name) = (entry.path(), entry.file_name());
        let is_shared = SHARED_FOLDERS.iter().any(|shared| name == *shared);
        let is_data = path.extension().is_some_and(|found| EXTENSIONS.iter().any(|read| found == *read));
        match entry.file_type()? {
            kind if kind.is_symlink() && is_shared => match path.canonicalize() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Ok(target) if target.ends_with(&name) && is_same_run(folder, &target.with_file_name("")) => {
                    unchecked.extend(entries(&target)?);
                }
                _ => return Err(refusal(&path)),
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

/// A run's id is random and its start has nanoseconds, so only someone who has had the run's folder knows both.
fn is_same_run(one: &Path, other: &Path) -> bool {
    #[derive(Deserialize, PartialEq)]
    struct Identity {
        run: String,
        began: serde_json::Value,
    }
    let identity = |folder: &Path| {
        let path =
            Some(folder.join(FACTS)).filter(|path| path.symlink_metadata().is_ok_and(|it| it.is_file()))?;
        serde_json::from_slice::<Identity>(&fs::read(path).ok()?).ok()
    };
    identity(one).is_some_and(|one| Some(one) == identity(other))
}

fn refusal(path: &Path) -> io::Error {
    io::Error::other(format!(
        "{} is a link or a special file, and is not read; if you trust it, copy the folder with `cp -rL`",
        path.display()
    ))
}
