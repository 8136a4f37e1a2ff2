//! Tells whether the store may have read the damage on its disk, since only then may the damage excuse an exit.
//!
//! A store reads, maps or copies a file only after opening it, and inotify shows each open on every kind of disk. Init opens
//! files too, but mostly while the store is dead, so the files are watched only while it lives. Whatever can't be followed
//! counts as read.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use node_model::saved_disk::DAMAGE_LIST;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::{Beneath, CONFIG};

const MAX_LIST_BYTES: u64 = 1 << 20;

pub struct UnreadDamage {
    /// When the last damage was done that the store may have read.
    last_read: Option<Instant>,
    /// The damaged files that the store has not opened.
    files: BTreeMap<PathBuf, DamagedFile>,
    /// With the file of each watch.
    watcher: Option<(OwnedFd, BTreeMap<i32, PathBuf>)>,
}

struct DamagedFile {
    inode: u64,
    damaged_at: Instant,
}

impl UnreadDamage {
    /// Nothing is known of a disk that an earlier incarnation of the node left.
    pub fn new(is_disk_new: bool) -> UnreadDamage {
        UnreadDamage { last_read: (!is_disk_new).then(Instant::now), files: BTreeMap::new(), watcher: None }
    }

    /// Notes damage to the contents of a dead store's `file`. `None` is damage that the store can find without opening a
    /// file, or whose place is not known.
    pub fn note(&mut self, file: Option<PathBuf>) {
        let damaged_at = Instant::now();
        match file.and_then(|path| Some((inspect(&path).ok()?.1, path))) {
            Some((inode, path)) => _ = self.files.insert(path, DamagedFile { inode, damaged_at }),
            None => self.last_read = Some(damaged_at),
        }
    }

    /// Call it before the store starts.
    pub fn watch(&mut self) {
        self.stop_watching();
        if self.files.is_empty() {
            return;
        }
        let Ok(watcher) = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK) else {
            return self.note_all_read();
        };
        let mut watches = BTreeMap::new();
        for path in Vec::from_iter(self.files.keys().cloned()) {
            match add_watch(&watcher, &path, self.files[&path].inode) {
                Ok(watch) if !watches.contains_key(&watch) => _ = watches.insert(watch, path),
                _ => self.note_read(&path),
            }
        }
        self.watcher = Some((watcher, watches));
    }

    /// Call it once the store is dead.
    pub fn stop_watching(&mut self) {
        self.look();
        self.watcher = None;
    }

    /// [`Exit::unread_damage`](crate::Exit::unread_damage) for an exit that happened `age` ago.
    pub fn at_exit(&mut self, age: Duration) -> Duration {
        self.look();
        self.last_read.map_or(Duration::MAX, |at| at.elapsed().saturating_sub(age))
    }

    /// Leaves the list of damaged files on the disk, which is about to be saved.
    pub fn write_list(&self) -> Result<()> {
        if self.last_read.is_none() && !self.files.is_empty() {
            let list = serde_json::to_vec(&Vec::from_iter(self.files.keys()))?;
            Beneath::open(CONFIG)?.create(DAMAGE_LIST)?.write_all(&list)?;
        }
        Ok(())
    }

    /// Takes over the damage of a saved disk that has just been unpacked.
    pub fn take_list(&mut self) {
        let take = || -> Result<Vec<PathBuf>> {
            let (folder, mut list) = (Beneath::open(CONFIG)?, Vec::new());
            folder.read(DAMAGE_LIST)?.take(MAX_LIST_BYTES).read_to_end(&mut list)?;
            folder.remove(DAMAGE_LIST.as_ref())?;
            Ok(serde_json::from_slice(&list)?)
        };
        match take() {
            Ok(paths) => paths.into_iter().for_each(|path| self.note(Some(path))),
            Err(_) => self.note(None),
        }
    }

    fn look(&mut self) {
        let Some((watcher, watches)) = &self.watcher else { return };
        let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
        let (mut events, mut opened) = (inotify::Reader::new(watcher, &mut buffer), Vec::new());
        loop {
            match events.next() {
                Ok(event) if event.events().contains(ReadFlags::OPEN) => {
                    opened.extend(watches.get(&event.wd()).cloned())
                }
                // The file has been deleted.
                Ok(event) if event.events() == ReadFlags::IGNORED => {}
                Err(Errno::AGAIN) => return opened.iter().for_each(|path| self.note_read(path)),
                _ => return self.note_all_read(),
            }
        }
    }

    fn note_read(&mut self, path: &Path) {
        self.last_read = self.last_read.max(self.files.remove(path).map(|file| file.damaged_at));
    }

    fn note_all_read(&mut self) {
        Vec::from_iter(self.files.keys().cloned()).iter().for_each(|path| self.note_read(path));
    }
}

/// A handle that does not count as an open, and the file's inode.
fn inspect(path: &Path) -> Result<(std::fs::File, u64)> {
    let handle = Beneath::open("/")?.inspect(path)?;
    let inode = handle.metadata()?.ino();
    Ok((handle, inode))
}

fn add_watch(watcher: &OwnedFd, path: &Path, damaged_inode: u64) -> Result<i32> {
    let (handle, inode) = inspect(path)?;
    ensure!(inode == damaged_inode, "the damaged file has been renamed or replaced");
    let link = format!("/proc/self/fd/{}", handle.as_raw_fd());
    Ok(inotify::add_watch(watcher, link, WatchFlags::OPEN | WatchFlags::ONESHOT)?)
}
