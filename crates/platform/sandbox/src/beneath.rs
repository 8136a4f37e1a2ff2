//! How a privileged process uses paths that a store, an image or a team controls.
//!
//! The owner of such a path can replace any part of it between two system calls, even while it seems to be paused. So
//! the kernel resolves each path beneath a directory that we trust, follows no link, and the type of the file is checked
//! on the descriptor. The owner also chooses the depth of its directories, so nothing here recurses without a limit.

use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, ResolveFlags, openat2, renameat, statat, unlinkat};
use rustix::io::Errno;

/// A removal descends this many levels, each with a descriptor and a stack frame. It moves deeper directories to the top.
const MAX_REMOVAL_DEPTH: usize = 16;
const MAX_REMOVAL_ATTEMPTS: usize = 10_000;
/// The longest path that the kernel resolves in one call. A store reaches longer ones by changing its directory.
const MAX_PATH_BYTES: usize = libc::PATH_MAX as usize - 1;

/// A directory beneath which paths are resolved. An absolute path starts at that directory too.
pub struct Beneath(OwnedFd);

impl Beneath {
    /// The path `trusted` itself is resolved as usual.
    pub fn open(trusted: impl AsRef<Path>) -> io::Result<Beneath> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Beneath(rustix::fs::open(trusted.as_ref(), flags, Mode::empty())?))
    }

    /// As [`open`](Self::open), for a directory of the host that is kept after `pivot_root`. The descriptor is the root
    /// of a mount of its own, so `/proc/self/fd/N/..` leads nowhere. The caller must own its mount namespace.
    pub(crate) fn detach(trusted: &Path) -> io::Result<Beneath> {
        let path = CString::new(trusted.as_os_str().as_bytes())?;
        let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC | libc::AT_RECURSIVE as libc::c_uint;
        // SAFETY: the kernel only reads the path, which outlives the call.
        match unsafe { libc::syscall(libc::SYS_open_tree, libc::AT_FDCWD, path.as_ptr(), flags) } {
            ..0 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new, so nothing else owns it.
            descriptor => Ok(Beneath(unsafe { OwnedFd::from_raw_fd(descriptor as RawFd) })),
        }
    }

    /// Opens a regular file for reading.
    pub fn read(&self, path: impl AsRef<Path>) -> io::Result<File> {
        self.file(path, OFlags::RDONLY)
    }

    /// Opens a regular file for reading and writing.
    pub fn update(&self, path: impl AsRef<Path>) -> io::Result<File> {
        self.file(path, OFlags::RDWR)
    }

    /// As [`update`](Self::update), and makes the file if it is absent.
    pub fn create(&self, path: impl AsRef<Path>) -> io::Result<File> {
        self.file(path, OFlags::RDWR | OFlags::CREATE)
    }

    pub(crate) fn file(&self, path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        // Opening a FIFO would otherwise wait for its other end.
        let file = File::from(self.resolve(path.as_ref(), flags | OFlags::NONBLOCK | OFlags::NOCTTY)?);
        match file.metadata()?.is_file() {
            true => Ok(file),
            false => Err(io::Error::other(format!("{} is not a regular file", path.as_ref().display()))),
        }
    }

    pub fn directory(&self, path: impl AsRef<Path>) -> io::Result<Beneath> {
        Ok(Beneath(self.resolve(path.as_ref(), OFlags::RDONLY | OFlags::DIRECTORY)?))
    }

    /// The regular files under `directory`, in no order. What its owner removes or replaces meanwhile is left out.
    pub fn files(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        self.walk(directory, |_| {}, |_| {})
    }

    /// The directories under `directory` that hold no regular file and no directory.
    pub(crate) fn empty_directories(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let mut empty = Vec::new();
        self.walk(directory, |_| {}, |path| empty.extend((path != directory).then(|| path.to_owned())))?;
        Ok(empty)
    }

    /// Everything under `directory`, with each directory before what it holds.
    pub(crate) fn tree(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        self.walk(directory, |path| paths.push(path.to_owned()), |_| {})?;
        Ok(paths)
    }

    /// Opens an entry of any type, for its metadata alone. Of a link, that is the link's own.
    pub(crate) fn inspect(&self, path: &Path) -> io::Result<File> {
        Ok(self.resolve(path, OFlags::PATH | OFlags::NOFOLLOW)?.into())
    }

    pub(crate) fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        let target = rustix::fs::readlinkat(self.inspect(path)?, "", Vec::new())?;
        Ok(OsStr::from_bytes(target.as_bytes()).into())
    }

    /// Returns the regular files.
    fn walk(
        &self,
        directory: &Path,
        mut visit: impl FnMut(&Path),
        mut visit_empty: impl FnMut(&Path),
    ) -> io::Result<Vec<PathBuf>> {
        let (mut files, mut directories) = (Vec::new(), vec![directory.to_owned()]);
        let mut previous: Option<(PathBuf, Beneath)> = None;
        while let Some(path) = directories.pop() {
            // To descend from the top each time would take time in the square of the depth.
            let opened = match (&previous, path.parent().zip(path.file_name())) {
                (Some((listed, parent)), Some((above, name))) if listed == above => parent.directory(name),
                _ => self.directory(&path),
            };
            let directory = match opened {
                Err(error) if has_changed(&error) => continue,
                directory => directory?,
            };
            let found_before = files.len() + directories.len();
            for entry in directory.entries()? {
                match entry.map(|(name, kind)| (path.join(name), kind)).inspect(|(path, _)| visit(path)) {
                    Ok((path, FileType::Directory)) => directories.push(path),
                    Ok((path, FileType::RegularFile)) => files.push(path),
                    Err(error) if !has_changed(&error) => return Err(error),
                    _ => {}
                }
            }
            if files.len() + directories.len() == found_before {
                visit_empty(&path);
            }
            previous = Some((path, directory));
        }
        Ok(files)
    }

    /// Removes the entry `name`, with all that is under it.
    pub fn remove(&self, name: &OsStr) -> io::Result<()> {
        match unlinkat(self, name, AtFlags::empty()) {
            Err(Errno::ISDIR) => {}
            // Some failures, such as that of a read-only mount, come before the kernel looks for the name.
            Err(_) if self.lacks(name) => return Err(Errno::NOENT.into()),
            unlinked => return Ok(unlinked?),
        }
        let attempt = || {
            self.directory_to_remove(name)?.empty()?;
            io::Result::Ok(unlinkat(self, name, AtFlags::REMOVEDIR)?)
        };
        // Another removal of the same tree may move a deep directory to a place that this one has passed.
        let is_final = |outcome: &io::Result<()>| !matches!(outcome, Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty);
        std::iter::repeat_with(attempt).take(MAX_REMOVAL_ATTEMPTS).find(is_final).unwrap_or_else(attempt)
    }

    /// Removes all that is in the directory, in time that grows with the number of entries alone.
    pub fn empty(&self) -> io::Result<()> {
        while self.empty_to_depth(self, MAX_REMOVAL_DEPTH)? {}
        Ok(())
    }

    /// Returns whether some directory was too deep, and was moved to `top` in place of being removed.
    fn empty_to_depth(&self, top: &Beneath, levels_left: usize) -> io::Result<bool> {
        let mut has_moved = false;
        for entry in self.entries()? {
            let removed = entry.and_then(|(name, kind)| {
                if kind != FileType::Directory {
                    return Ok(unlinkat(self, &name, AtFlags::empty())?);
                }
                if levels_left == 0 {
                    has_moved = true;
                    return Ok(renameat(self, &name, top, format!(".deep-{:016x}", rand::random::<u64>()))?);
                }
                has_moved |= self.directory_to_remove(&name)?.empty_to_depth(top, levels_left - 1)?;
                Ok(unlinkat(self, &name, AtFlags::REMOVEDIR)?)
            });
            match removed {
                // Another removal of the same tree came first.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed?,
            }
        }
        Ok(has_moved)
    }

    /// Refuses a mount point, which can't be removed anyway, and whose files are someone else's.
    fn directory_to_remove(&self, name: &OsStr) -> io::Result<Beneath> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let rules = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        let opened = openat2(self, name, flags, Mode::empty(), rules);
        Ok(Beneath(opened.map_err(|error| if error == Errno::XDEV { Errno::BUSY } else { error })?))
    }

    fn lacks(&self, name: &OsStr) -> bool {
        matches!(statat(self, name, AtFlags::SYMLINK_NOFOLLOW), Err(Errno::NOENT))
    }

    fn entries(&self) -> io::Result<impl Iterator<Item = io::Result<(OsString, FileType)>>> {
        let listing = Dir::new(self.directory(".")?.0)?;
        let is_dots = |entry: &rustix::fs::DirEntry| matches!(entry.file_name().to_bytes(), b"." | b"..");
        Ok(listing.filter(move |entry| !entry.as_ref().is_ok_and(is_dots)).map(|entry| {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes()).to_owned();
            let kind = match entry.file_type() {
                FileType::Unknown => {
                    FileType::from_raw_mode(statat(&self.0, &name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode)
                }
                kind => kind,
            };
            Ok((name, kind))
        }))
    }

    fn resolve(&self, path: &Path, flags: OFlags) -> rustix::io::Result<OwnedFd> {
        let mode = Mode::from_raw_mode(if flags.contains(OFlags::CREATE) { 0o644 } else { 0 });
        let rules = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let mut rest = path.strip_prefix("/").unwrap_or(path).as_os_str().as_bytes();
        let mut reached: Option<OwnedFd> = None;
        loop {
            let from = reached.as_ref().unwrap_or(&self.0);
            if rest.len() <= MAX_PATH_BYTES {
                return openat2(from, rest, flags | OFlags::CLOEXEC, mode, rules);
            }
            let slash =
                rest[..=MAX_PATH_BYTES].iter().rposition(|&byte| byte == b'/').ok_or(Errno::NAMETOOLONG)?;
            let directory = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            reached = Some(openat2(from, &rest[..slash], directory, Mode::empty(), rules)?);
            rest = &rest[slash + 1..];
        }
    }
}

impl From<OwnedFd> for Beneath {
    fn from(directory: OwnedFd) -> Beneath {
        Beneath(directory)
    }
}

impl AsFd for Beneath {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Whether the error says that a name is gone, or is no longer a directory.
fn has_changed(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP))
}

/// Removes `path` and all that is under it, however deep. Only the directories above `path` are trusted.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    let (above, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
    Beneath::open(Path::new(".").join(above))?.remove(name)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_a_regular_file_with_no_link_in_its_path_is_opened_or_listed() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        fs::create_dir_all(at("top/inner")).unwrap();
        fs::write(at("top/inner/file"), "").unwrap();
        fs::write(at("canary"), "").unwrap();
        symlink(at("canary"), at("top/to-file")).unwrap();
        symlink(at("absent"), at("top/to-nothing")).unwrap();
        symlink(folder.path(), at("top/to-folder")).unwrap();
        nix::unistd::mkfifo(&at("top/fifo"), nix::sys::stat::Mode::S_IRWXU).unwrap();

        let top = Beneath::open(at("top")).unwrap();
        for name in ["to-file", "to-nothing", "to-folder/canary", "../canary", "fifo", "inner"] {
            assert!(top.read(name).is_err() && top.create(name).is_err(), "{name}");
        }
        top.read("/inner/file").unwrap();
        assert_eq!(top.files(Path::new(".")).unwrap(), [Path::new("./inner/file")]);
        assert!(top.files(Path::new("to-folder")).unwrap().is_empty());

        remove_tree(&at("top")).unwrap();
        assert!(!at("top").exists() && at("canary").exists() && !at("absent").exists());
    }

    #[test]
    fn a_long_path_is_resolved_in_pieces_and_no_link_in_any_piece_is_followed() {
        let folder = tempfile::tempdir().unwrap();
        let (top, name, mut path) =
            (Beneath::open(folder.path()).unwrap(), "d".repeat(200), PathBuf::from("."));
        for _ in 0..50 {
            let parent = top.directory(&path).unwrap();
            rustix::fs::mkdirat(&parent, &name, Mode::RWXU).unwrap();
            rustix::fs::symlinkat(&name, &parent, "l".repeat(200)).unwrap();
            path.push(&name);
        }
        path.push("file");
        top.create(&path).unwrap();
        assert_eq!(top.files(Path::new(".")).unwrap(), [path.clone()]);
        for level in 1..=50 {
            let mut parts: Vec<_> = path.iter().map(OsStr::to_owned).collect();
            parts[level] = "l".repeat(200).into();
            assert!(top.read(PathBuf::from_iter(parts)).is_err(), "{level}");
        }
    }

    #[test]
    fn a_deep_tree_is_removed_on_a_small_stack_even_by_several_threads_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let mut bottom = Beneath::open(folder.path()).unwrap();
        for _ in 0..3000 {
            rustix::fs::mkdirat(&bottom, "d", Mode::RWXU).unwrap();
            bottom = bottom.directory("d").unwrap();
            bottom.create("file").unwrap();
        }
        drop(bottom);
        let removals = [(); 3].map(|()| {
            let top = folder.path().join("d");
            std::thread::Builder::new().stack_size(128 << 10).spawn(move || remove_tree(&top)).unwrap()
        });
        for error in removals.into_iter().filter_map(|removal| removal.join().unwrap().err()) {
            assert_eq!(error.kind(), ErrorKind::NotFound);
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn as_root_a_removal_does_not_descend_into_a_mount() {
        use nix::mount::{MsFlags, mount};
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        ["top/inner/point", "archive"].iter().for_each(|name| fs::create_dir_all(at(name)).unwrap());
        fs::write(at("archive/result"), "").unwrap();
        let remove = || {
            nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
            let none = None::<&str>;
            mount(none, "/", none, MsFlags::MS_REC | MsFlags::MS_PRIVATE, none).unwrap();
            mount(Some(&at("archive")), &at("top/inner/point"), none, MsFlags::MS_BIND, none).unwrap();
            remove_tree(&at("top")).unwrap_err();
            remove_tree(&at("top/inner/point")).unwrap_err();
        };
        std::thread::scope(|scope| scope.spawn(remove).join().unwrap());
        assert!(at("archive/result").exists());
    }
}
