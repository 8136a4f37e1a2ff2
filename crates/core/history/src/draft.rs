//! The one way in which a result's or an export's file is written: under a new name, synced, and then renamed.
//!
//! So a reader never sees part of a file, and a failure leaves the earlier file as it was. No link is followed, which
//! matters in a folder from someone else: the draft is created exclusively, and a rename replaces a link itself.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// A file that is being written. Dropping it deletes it.
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    /// Begins the next version of the file at `path`.
    pub fn of(path: &Path) -> io::Result<Draft> {
        let mut builder = tempfile::Builder::new();
        // As for any new file, the umask narrows these.
        builder.prefix(".draft-").permissions(Permissions::from_mode(0o666));
        Ok(Draft { file: builder.tempfile_in(folder_of(path))?, path: path.to_owned() })
    }

    /// Makes `bytes` the contents of the file at `path`.
    pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = Draft::of(path)?;
        draft.file().write_all(bytes)?;
        draft.commit()
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Gives the file its name, durably.
    pub fn commit(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(&self.path)?;
        File::open(folder_of(&self.path))?.sync_all()
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
