//! The folder that a command writes in. Faultline deletes and overwrites only what it made.
//!
//! A command claims a folder by locking a marker file in it, and only if the folder holds nothing else. The lock lasts
//! as long as the command, so of two commands with the same `--out` one is refused, even if neither has written
//! anything yet. The marker stays, and tells `check` and `fleet up` that a folder is theirs to use again.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use report::html::{FOR_CHECK, FOR_RUNS, MARKER, MAX_MARKER_BYTES};

use crate::exit::usage;

/// What a folder is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// One run or several. A record can't be made again, so such a folder is used only once.
    Runs,
    /// A run that is checked again. Unlike a run's own verdict, this one can be reached again, and so withdrawn.
    CheckOfRun,
    /// The result of checking a history file.
    Check,
    /// The certificates and the data of `faultline fleet up`.
    Fleet,
}

/// The right to write in a folder, until it is dropped.
#[must_use]
pub struct Claim {
    folder: PathBuf,
    marker: File,
    purpose: Purpose,
    note: String,
}

impl Purpose {
    /// The marker's first line.
    fn name(self) -> &'static str {
        match self {
            Purpose::Runs | Purpose::CheckOfRun => FOR_RUNS,
            Purpose::Check => FOR_CHECK,
            Purpose::Fleet => "fleet",
        }
    }
}

impl Claim {
    /// Makes `folder` if it is missing. Every error is a usage error.
    pub fn of(folder: &Path, purpose: Purpose) -> anyhow::Result<Claim> {
        let remedy = match purpose {
            Purpose::Fleet => "name a new or empty folder",
            Purpose::Runs | Purpose::CheckOfRun | Purpose::Check => "give --out a new or empty folder",
        };
        if purpose != Purpose::Check {
            require_utf8(folder)?;
        }
        let shown = folder.display();
        Claim::take(folder, purpose).map_err(|error| {
            usage(match error.kind() {
                ErrorKind::DirectoryNotEmpty => format!("{shown} is not empty; {remedy}"),
                ErrorKind::WouldBlock => format!("another command is using {shown}; {remedy}"),
                ErrorKind::StorageFull => format!("this machine had a full disk ({shown}: {error})"),
                ErrorKind::PermissionDenied
                | ErrorKind::AlreadyExists
                | ErrorKind::NotFound
                | ErrorKind::NotADirectory
                | ErrorKind::InvalidFilename => format!("can't write in {shown} ({error}); {remedy}"),
                // A failing disk gives many errors besides EIO, such as ENOMEM and EROFS.
                _ => format!("this machine had disk errors, or can't write in {shown} ({error}); {remedy}"),
            })
        })
    }

    fn take(folder: &Path, purpose: Purpose) -> io::Result<Claim> {
        // Only now does a path such as `missing/../earlier` lead anywhere.
        fs::create_dir_all(folder)?;
        let mut options = File::options();
        options.read(true).write(true).create(is_empty(folder)?).custom_flags(O_NOFOLLOW | O_NONBLOCK);
        let marker = options.open(folder.join(MARKER)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => ErrorKind::DirectoryNotEmpty.into(),
            _ => error,
        })?;
        marker.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ErrorKind::WouldBlock.into(),
            TryLockError::Error(error) => error,
        })?;

        let mut claim = Claim { folder: folder.to_owned(), marker, purpose, note: String::new() };
        // `fleet up` follows the links in its folder, so it takes none that came from someone else.
        let seal = match purpose {
            Purpose::Fleet => Some(identity_of(&claim.marker)?),
            Purpose::CheckOfRun => Some("checked again\n".to_owned()),
            Purpose::Runs | Purpose::Check => None,
        };
        // Another command may have filled the folder and ended since the first look.
        if is_empty(folder)? {
            return claim.set_note(&seal.unwrap_or_default()).map(|()| claim);
        }
        let mut text = String::new();
        (&claim.marker).take(MAX_MARKER_BYTES).read_to_string(&mut text)?;
        match text.split_once('\n') {
            Some((name, note))
                if purpose != Purpose::Runs
                    && name == purpose.name()
                    && seal.is_none_or(|seal| seal == note) =>
            {
                Ok(Claim { note: note.to_owned(), ..claim })
            }
            _ => Err(ErrorKind::DirectoryNotEmpty.into()),
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What the last command to use the folder wrote about it for the next.
    pub fn note(&self) -> &str {
        &self.note
    }

    /// The marker is written in place, since a new file would not have the lock.
    pub fn set_note(&mut self, note: &str) -> io::Result<()> {
        self.marker.set_len(0)?;
        self.marker.write_all_at(format!("{}\n{note}", self.purpose.name()).as_bytes(), 0)?;
        note.clone_into(&mut self.note);
        self.marker.sync_all()
    }
}

/// A run's processes and results name its folder in JSON, which has no other paths.
pub fn require_utf8(path: &Path) -> anyhow::Result<()> {
    let path = std::path::absolute(path).map_err(|error| usage(format!("{error}; give another path")))?;
    match path.to_str() {
        Some(_) => Ok(()),
        None => Err(usage(format!("{} is not UTF-8; give another path", path.display()))),
    }
}

/// Differs in every copy of the file.
fn identity_of(marker: &File) -> io::Result<String> {
    let metadata = marker.metadata()?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("inode {}, created at {} ns\n", metadata.ino(), created.unwrap_or_default().as_nanos()))
}

/// A marker alone is what a command leaves if its plan is refused.
fn is_empty(folder: &Path) -> io::Result<bool> {
    for entry in folder.read_dir()? {
        if entry?.file_name() != MARKER {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(folder: &Path, purpose: Purpose) -> String {
        Claim::of(folder, purpose).err().expect("the claim is refused").to_string()
    }

    #[test]
    fn a_folder_has_one_claim_at_a_time_although_it_is_still_empty() {
        let root = tempfile::tempdir().unwrap();
        let first = Claim::of(root.path(), Purpose::Runs).unwrap();
        assert!(refusal(root.path(), Purpose::Runs).contains("another command is using"));
        drop(first);
        drop(Claim::of(root.path(), Purpose::Check).unwrap());
    }

    #[test]
    fn only_a_check_or_a_fleet_uses_its_own_folder_again() {
        let all = [Purpose::Runs, Purpose::Check, Purpose::Fleet];
        for (earlier, later) in all.into_iter().flat_map(|earlier| all.map(|later| (earlier, later))) {
            let root = tempfile::tempdir().unwrap();
            drop(Claim::of(root.path(), earlier).unwrap());
            fs::write(root.path().join("file"), "").unwrap();
            let is_granted = Claim::of(root.path(), later).is_ok();
            assert_eq!(is_granted, earlier == later && later != Purpose::Runs, "{earlier:?}, {later:?}");
        }
    }

    #[test]
    fn an_index_lists_a_folder_whose_command_died_before_it_wrote_anything() {
        let root = tempfile::tempdir().unwrap();
        for (name, purpose) in [("night", Purpose::Runs), ("fleet", Purpose::Fleet)] {
            drop(Claim::of(&root.path().join(name), purpose).unwrap());
        }
        let page = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
        assert!(page.contains("0 of 1 passed"), "{page}");
    }

    #[test]
    fn an_index_lists_a_check_that_ended_with_no_verdict() {
        let root = tempfile::tempdir().unwrap();
        for (name, note) in [("first", ""), ("again", "7 bytes\n")] {
            Claim::of(&root.path().join(name), Purpose::Check).unwrap().set_note(note).unwrap();
        }
        let page = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
        assert!(page.contains("0 of 2 passed"), "{page}");
    }

    #[test]
    fn a_marker_that_is_a_link_is_not_followed() {
        let root = tempfile::tempdir().unwrap();
        let (folder, canary) = (root.path().join("theirs"), root.path().join("canary"));
        fs::create_dir(&folder).unwrap();
        fs::write(&canary, "mine").unwrap();
        std::os::unix::fs::symlink(&canary, folder.join(MARKER)).unwrap();
        refusal(&folder, Purpose::Check);
        assert_eq!(fs::read_to_string(canary).unwrap(), "mine");
    }
}
