//! Finds the history at a path: a file, a pipe, or the folder of a run by Jepsen or by etcd's robustness tests.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use history::Format;

use crate::exit::usage;

/// What a Jepsen run's folder may hold, the fullest first: `history.txt` has only four fields of each entry.
const JEPSEN_FORMATS: [Format; 3] = [Format::Jepsen, Format::JepsenJson, Format::JepsenText];

/// What was written to a history's temporary file, if it has one.
#[derive(Default)]
pub struct Checksum(Option<blake3::Hash>);

impl Checksum {
    /// Call it once the `file` has been checked, since damage to it would look like the store's.
    pub fn require_match(&self, mut file: &File) -> anyhow::Result<()> {
        let Some(written) = self.0 else { return Ok(()) };
        file.rewind()?;
        let is_intact = blake3::Hasher::new().update_reader(file)?.finalize() == written;
        anyhow::ensure!(is_intact, "the history's temporary file was damaged; point TMPDIR at another disk");
        Ok(())
    }
}

/// The history, and the path by which to name it. A history is read more than once, so one that comes through a pipe
/// or in several files is first put in one file on disk.
pub fn open(path: &Path) -> anyhow::Result<(PathBuf, File, Checksum)> {
    let unreadable =
        |error| usage(format!("can't read {}: {error}; give the path of a history", path.display()));
    let file = File::open(path).map_err(unreadable)?;
    let kind = file.metadata()?.file_type();
    let (file, checksum) = if kind.is_file() {
        require_all_clients(path)?;
        (file, Checksum::default())
    } else if kind.is_fifo() {
        joined([Ok(file)]).context("could not save the piped input; point TMPDIR at a disk with more room")?
    } else if let Some(name) = JEPSEN_FORMATS
        .map(Format::file_name)
        .into_iter()
        .find(|name| path.join(name).symlink_metadata().is_ok())
    {
        return Ok((path.join(name), history::open_in(path, name).map_err(usage)?, Checksum::default()));
    } else if let clients @ [_, ..] = &etcd_clients(path, Format::Etcd.file_name())[..] {
        let watches = etcd_clients(path, "watch.json");
        joined(clients.iter().chain(&watches).map(|file| etcd_part(path, file))).map_err(unreadable)?
    } else {
        let why = "the path is neither a file nor a pipe, nor a folder with a history.edn, a history.txt or a \
                   client-N/operations.json";
        return Err(unreadable(io::Error::other(why)));
    };
    Ok((path.to_owned(), file, checksum))
}

/// One client's reads would show values that nobody wrote.
fn require_all_clients(path: &Path) -> anyhow::Result<()> {
    let Ok(path) = std::path::absolute(path) else { return Ok(()) };
    let Some(report) = path.ancestors().nth(2).filter(|_| path.ends_with(Format::Etcd.file_name())) else {
        return Ok(());
    };
    let clients = etcd_clients(report, Format::Etcd.file_name());
    if clients.len() > 1 && clients.iter().any(|file| report.join(file) == path) {
        let (file, report) = (path.display(), report.display());
        return Err(usage(format!(
            "{file} has only one client's operations; give the whole report, {report}"
        )));
    }
    Ok(())
}

/// Each client's file of that `name` in one of etcd's reports, as a path beneath the report.
fn etcd_clients(report: &Path, name: &str) -> Vec<PathBuf> {
    let entries = report.read_dir().into_iter().flatten().flatten();
    let clients = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("client-"));
    let mut files: Vec<PathBuf> = clients.map(|client| Path::new(&client.file_name()).join(name)).collect();
    // A client may have only operations, or only watches. One that can't be examined must not be left out.
    files.retain(|file| !matches!(report.join(file).try_exists(), Ok(false)));
    files.sort();
    files
}

/// One file of a report, or the entry that stands for a client's lost operations.
fn etcd_part(report: &Path, name: &Path) -> io::Result<impl Read + use<>> {
    let file = history::open_in(report, name)?;
    let is_lost = file.metadata()?.len() == 0 && name.ends_with(Format::Etcd.file_name());
    let entry = serde_json::json!({ history::EMPTY_FILE_FIELD: name.to_string_lossy() });
    Ok(file.chain(io::Cursor::new(if is_lost { format!("{entry}\n") } else { String::new() })))
}

fn joined(parts: impl IntoIterator<Item = io::Result<impl Read>>) -> io::Result<(File, Checksum)> {
    let (mut whole, mut hasher) = (tempfile::tempfile_in(history::spill_folder())?, blake3::Hasher::new());
    for part in parts {
        let mut part = BufReader::with_capacity(1 << 16, part?);
        while let bytes @ [_, ..] = part.fill_buf()? {
            whole.write_all(bytes)?;
            hasher.update(bytes);
            let length = bytes.len();
            part.consume(length);
        }
    }
    Ok((whole, Checksum(Some(hasher.finalize()))))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_changed_byte_in_the_temporary_file_is_noticed() {
        let part = tempfile::tempfile().unwrap();
        part.write_all_at(&[7; 100_000], 0).unwrap();
        let (whole, checksum) = joined([Ok(part)]).unwrap();
        checksum.require_match(&whole).unwrap();
        whole.write_all_at(&[6], 99_999).unwrap();
        assert!(checksum.require_match(&whole).is_err());
    }
}
