//! The tar archive of a failed node's disk.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;

pub const TAR_BLOCK: u64 = 512;
/// In the archive, the list of the files that did not fit.
pub const OMITTED: &str = "OMITTED.txt";

/// A regular file, by its absolute path.
pub struct Candidate {
    pub path: PathBuf,
    pub bytes: u64,
    pub modified: SystemTime,
}

/// Archives as many of `files` as fit in `limit` bytes, the most recently written first. `append` adds one.
pub fn write_newest<W: Write>(
    mut files: Vec<Candidate>,
    mut empty_directories: Vec<PathBuf>,
    limit: u64,
    to: W,
    mut append: impl FnMut(&mut tar::Builder<W>, &Path) -> Result<()>,
) -> Result<()> {
    files.sort_by_key(|file| Reverse(file.modified));
    let (mut archive, mut room, mut omitted) = (tar::Builder::new(to), limit, String::new());
    archive.sparse(false);
    for Candidate { path, bytes, .. } in files {
        match room.checked_sub(bytes.div_ceil(TAR_BLOCK).saturating_add(1).saturating_mul(TAR_BLOCK)) {
            Some(left) => {
                append(&mut archive, &path)?;
                room = left;
            }
            None => omitted += &format!("{} ({bytes} bytes)\n", path.display()),
        }
    }
    empty_directories.truncate((room / TAR_BLOCK) as usize);
    append_directories(&mut archive, &empty_directories)?;
    if !omitted.is_empty() {
        let mut header = tar::Header::new_gnu();
        header.set_size(omitted.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, OMITTED, omitted.as_bytes())?;
    }
    Ok(archive.into_inner()?.flush()?)
}

fn append_directories(archive: &mut tar::Builder<impl Write>, paths: &[PathBuf]) -> io::Result<()> {
    paths.iter().try_for_each(|path| {
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(tar::EntryType::Directory);
        header.set_mode(0o700);
        header.set_size(0);
        archive.append_data(&mut header, path.strip_prefix("/").unwrap_or(path), io::empty())
    })
}
