//! The one way in which a file of a result's folder is read: from the folder's descriptor, following no link.
//!
//! A folder may come from someone else, and tar and git keep symbolic links. A command that read through one would put
//! a file of this machine into a report, a result or an export. Only the path that the user named is trusted. Each name
//! below it is checked by the call that opens it, so whoever can write to the folder gains nothing by a swap.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{CWD, Mode, OFlags, openat, readlinkat};
use rustix::io::Errno;
use serde::Deserialize;

use crate::segments;

/// The folders that `faultline check RUN --out` links to, in place of copying them.
pub(crate) const SHARED_FOLDERS: [&str; 2] = ["record", "logs"];
/// A check of a check adds a link to the chain. This is the kernel's limit.
const MAX_LINKS: u32 = 40;

/// An open folder.
#[derive(Clone, Debug)]
pub struct Folder {
    descriptor: Arc<OwnedFd>,
    /// Only for messages.
    path: Arc<Path>,
}

impl Folder {
    /// Opens a folder that the user named, or [a segment](segments::folder_of) of one.
    pub fn open(path: &Path) -> io::Result<Folder> {
        let is_number = |name: &OsStr| name.to_str().is_some_and(|name| name.parse::<usize>().is_ok());
        let all_segments = path.parent().filter(|parent| parent.ends_with(segments::FOLDER));
        match all_segments.and_then(Path::parent).zip(path.file_name().filter(|name| is_number(name))) {
            Some((run, number)) => Folder::trusted(CWD, run)?.folder(segments::FOLDER)?.folder(number),
            None => Folder::trusted(CWD, path),
        }
    }

    /// Opens a folder at the top of a result's, such as its record.
    pub fn open_part(path: &Path) -> io::Result<Folder> {
        match path.parent().zip(path.file_name()) {
            Some((result, name)) => Folder::open(result)?.folder(name),
            None => Folder::open(path),
        }
    }

    /// Opens a plain file beneath the folder.
    pub fn file(&self, relative: impl AsRef<Path>) -> io::Result<File> {
        let (relative, path) = (relative.as_ref(), self.path.join(&relative));
        let (parent, name) = relative.parent().zip(relative.file_name()).ok_or_else(|| refusal(&path))?;
        // Opening a pipe would otherwise wait for its writer.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        match openat(&self.folder(parent)?.descriptor, name, flags, Mode::empty()).map(File::from) {
            Ok(file) if file.metadata()?.is_file() => Ok(file),
            Ok(_) | Err(Errno::LOOP) => Err(refusal(&path)),
            Err(errno) => Err(errno.into()),
        }
    }

    pub fn read(&self, relative: impl AsRef<Path>) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file(relative)?.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    pub(crate) fn folder(&self, relative: impl AsRef<Path>) -> io::Result<Folder> {
        relative.as_ref().components().try_fold(self.clone(), |folder, component| match component {
            Component::Normal(name) => folder.child(name, MAX_LINKS),
            _ => Err(refusal(&self.path.join(&relative))),
        })
    }

    fn trusted(base: impl AsFd, path: &Path) -> io::Result<Folder> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let descriptor = openat(base, path.join("."), flags, Mode::empty())?.into();
        Ok(Folder { descriptor, path: path.into() })
    }

    /// The one link that is followed leads to the record or the logs in another folder of the same run.
    fn child(&self, name: &OsStr, links_left: u32) -> io::Result<Folder> {
        let path = self.path.join(name);
        let Ok(target) = readlinkat(&self.descriptor, name, Vec::new()) else {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let descriptor = openat(&self.descriptor, name, flags, Mode::empty())?.into();
            return Ok(Folder { descriptor, path: path.into() });
        };
        let target = PathBuf::from(OsString::from_vec(target.into_bytes()));
        if links_left == 0 || SHARED_FOLDERS.iter().all(|shared| name != *shared) || !target.ends_with(name) {
            return Err(refusal(&path));
        }
        match Folder::trusted(&self.descriptor, &target.with_file_name("")) {
            Ok(other) if self.identity().is_some_and(|run| Some(run) == other.identity()) => {
                other.child(name, links_left - 1)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            _ => Err(refusal(&path)),
        }
    }

    fn identity(&self) -> Option<Identity> {
        serde_json::from_slice(&self.read("facts.json").ok()?).ok()
    }
}

/// A run's id is random and its start has nanoseconds, so only someone who has had the run's folder knows both.
#[derive(Deserialize, PartialEq)]
struct Identity {
    run: String,
    began: serde_json::Value,
}

/// Opens a plain file beneath a result's folder.
pub fn open_in(folder: &Path, relative: impl AsRef<Path>) -> io::Result<File> {
    Folder::open(folder)?.file(relative)
}

/// Reads a plain file beneath a result's folder.
pub fn read_in(folder: &Path, relative: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    Folder::open(folder)?.read(relative)
}

pub(crate) fn refusal(path: &Path) -> io::Error {
    io::Error::other(format!(
        "{} is a link or a special file, and is not read; if you trust it, copy the folder with `cp -rL`",
        path.display()
    ))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    /// The folders `run`, `check` and `other`, of which the first two are one run's.
    fn folders() -> tempfile::TempDir {
        let top = tempfile::tempdir().unwrap();
        for (name, run) in [("run", "a"), ("check", "a"), ("other", "b")] {
            for file in ["facts.json", "logs/n1.log", "evidence/terms.json", "segments/1/facts.json"] {
                let path = top.path().join(name).join(file);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, format!(r#"{{"run": "{run}", "began": 1}}"#)).unwrap();
            }
        }
        top
    }

    fn replace_with_link(path: &Path, target: &Path) {
        fs::remove_dir_all(path).or_else(|_| fs::remove_file(path)).unwrap();
        symlink(target, path).unwrap();
    }

    fn is_refused<T>(result: io::Result<T>) -> bool {
        result.is_err_and(|error| error.to_string().contains("is a link or a special file"))
    }

    #[test]
    fn a_link_that_is_swapped_in_after_the_folder_was_opened_is_refused_at_any_depth() {
        for file in ["facts.json", "logs/n1.log", "evidence/terms.json", "segments/1/facts.json"] {
            for link in Path::new(file).ancestors().filter(|link| *link != Path::new("")) {
                let top = folders();
                let folder = Folder::open(&top.path().join("run")).unwrap();
                folder.read(file).unwrap();
                replace_with_link(&top.path().join("run").join(link), &top.path().join("other").join(link));
                assert!(is_refused(folder.read(file)), "{link:?}");
            }
        }
    }

    #[test]
    fn the_named_folder_may_be_a_link_and_its_segment_may_not() {
        let top = folders();
        let latest = top.path().join("latest");
        symlink("run", &latest).unwrap();
        read_in(&segments::folder_of(&latest, 1), "facts.json").unwrap();
        replace_with_link(&latest.join("segments/1"), &top.path().join("other"));
        assert!(is_refused(read_in(&segments::folder_of(&latest, 1), "facts.json")));
    }

    #[test]
    fn only_the_same_runs_logs_may_be_linked_and_a_loop_ends() {
        let top = folders();
        let check = top.path().join("check");
        replace_with_link(&check.join("logs"), Path::new("../run/logs"));
        replace_with_link(&check.join("evidence"), Path::new("../run/evidence"));
        Folder::open_part(&check.join("logs")).unwrap().read("n1.log").unwrap();
        assert!(is_refused(read_in(&check, "evidence/terms.json")));
        replace_with_link(&top.path().join("run/logs"), &check.join("logs"));
        assert!(is_refused(read_in(&check, "logs/n1.log")));
    }

    #[test]
    fn a_pipe_and_a_path_that_leads_out_are_refused() {
        let top = folders();
        let run = top.path().join("run");
        rustix::fs::mkfifoat(CWD, run.join("result.json"), Mode::RWXU).unwrap();
        for file in ["result.json".into(), "../other/facts.json".into(), top.path().join("other/facts.json")]
        {
            assert!(is_refused(read_in(&run, &file)), "{file:?}");
        }
    }
}
