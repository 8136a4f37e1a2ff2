//! A node's disk, and the files that are rendered for it.
//!
//! The disk is one file system, mounted where only init can see it. Each directory that the store can write is
//! a bind mount of a directory on it, so a fault of the disk reaches the store's files wherever it keeps them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::ErrorKind::NotFound;
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::mount::umount;
use node_model::archive::{Candidate, write_newest};
use node_model::paths::{place, placed};
use serde::de::DeserializeOwned;

use super::ext4::{self, Ext4};
use super::fuse::{Daemon, Fuse};
use super::image::Switch;
use super::installed::Installed;
use super::launch::hand_over;
use super::pause::Freezer;
use super::root::{self, DISK, Root, WRITABLE, writable};
use super::shutdown_marker::{self, Incarnation, exclusively};
use super::space::SpaceWatch;
use super::{boot, image, log, saved_disk};
use crate::daemon::protocol::{Command, SlowedSyncs};
use crate::health::Report;
use crate::{Beneath, Circumstance, DATA, Disk, DiskFault, DiskOperation, Evidence, NodeSpec, wait};

/// The file name of a disk image in a persistent folder.
const IMAGE: &str = "image";
const DIRECTORY: &str = "data";
/// The file name of a FUSE disk's index, beside its image.
const INDEX: &str = "index";
/// The file in a persistent folder that names the kind of its disk.
const KIND: &str = "kind";
/// Init's own file on the disk, which shows what a power loss kept.
pub const CANARY: &str = "canary";

pub struct NodeDisk {
    medium: Medium,
    rendered: BTreeMap<PathBuf, String>,
    installed: Installed,
    /// False if an earlier incarnation of the node left the disk.
    is_new: bool,
    in_memory: Vec<&'static Path>,
    /// Those of every build.
    volumes: Vec<PathBuf>,
}

enum Medium {
    Directory(#[expect(dead_code, reason = "it is held to be dropped")] HostDirectory),
    PersistentDirectory,
    Ext4(Ext4),
    Fuse(Fuse),
}

/// A directory on the host. It is removed on drop through its parent's descriptor, since host paths are not
/// visible by then.
struct HostDirectory {
    parent: Beneath,
    name: String,
}

impl NodeDisk {
    /// The set-up that needs the host's files. A FUSE disk needs the daemon, and the freezer for its
    /// triggers.
    pub fn create(
        node: &NodeSpec,
        installed: Option<Installed>,
        folder: &Path,
        root: &Root,
        daemon: Option<Daemon>,
        freezer: Arc<Freezer>,
    ) -> Result<NodeDisk> {
        let rendered = placed(&node.rendered)?;
        let is_new = node.persistent.as_ref().is_none_or(|folder| !folder.exists());
        node.persistent.iter().try_for_each(|folder| keep_to_one_kind(folder, node.disk, is_new))?;
        fs::create_dir(root.path(DISK))?;
        let medium = match node.disk {
            Disk::Directory => Medium::directory(node, folder, is_new, root)?,
            Disk::Ext4 { bytes } => {
                let image = open_image(node, folder, is_new)?;
                let ext4 = if is_new { Ext4::create(&image, bytes) } else { Ext4::open(&image) }?;
                Medium::Ext4(if node.persistent.is_some() { ext4.persistent() } else { ext4 })
            }
            Disk::Fuse(spec) => {
                let image = open_image(node, folder, is_new)?;
                let index = node.persistent.as_ref().map(|folder| folder.join(INDEX));
                if is_new {
                    image.set_len(spec.bytes)?;
                    ext4::reserve(&image, spec.bytes)?;
                }
                ensure!(
                    is_new || index.as_ref().is_some_and(|index| index.exists()),
                    "the node's disk has no index"
                );
                Medium::Fuse(Fuse::open(
                    daemon.context("the node's disk has no daemon")?,
                    spec,
                    &image,
                    index,
                    freezer,
                )?)
            }
        };
        let mut installed = installed.unwrap_or_default();
        node.persistent.iter().try_for_each(|folder| installed.keep_in(folder))?;
        if installed.files.is_empty() {
            installed.files = rendered.clone();
        }
        installed.image = node.program.image_index();
        Ok(NodeDisk {
            medium,
            installed,
            rendered,
            is_new,
            volumes: node
                .program
                .image
                .iter()
                .chain(&node.program.build_images)
                .flat_map(|it| it.volumes.clone())
                .collect(),
            in_memory: boot::memory_directories(&node.program),
        })
    }

    /// The set-up that is done inside the node's root.
    pub fn prepare(&mut self) -> Result<()> {
        match &mut self.medium {
            Medium::Ext4(ext4) => ext4.mount()?,
            Medium::Fuse(fuse) => fuse.mount()?,
            Medium::Directory(_) | Medium::PersistentDirectory => {}
        }
        bind_writable()?;
        if self.is_new { self.render() } else { self.flush() }
    }

    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Sets the files that the next wipe renders. Those that are `outdated` don't wait for one.
    pub fn configure(&mut self, rendered: &BTreeMap<String, String>, outdated: &[String]) -> Result<()> {
        self.rendered = placed(rendered)?;
        for name in outdated {
            self.installed.outdated.insert(place(name)?);
        }
        self.installed.save()
    }

    /// The disk has been given the image of the build with this `index`.
    pub fn note_image(&mut self, index: Option<usize>, switch: Switch) -> Result<()> {
        self.sync_only(&switch.changed)?;
        if let Some(path) = switch.unclear {
            log::note(format_args!("replaced {}, which may be part of the store's data", path.display()));
            self.installed.may_be_mixed = true;
        }
        self.installed.image = index;
        self.installed.save()
    }

    pub fn may_be_mixed(&self) -> bool {
        self.installed.may_be_mixed
    }

    /// The store must be dead, and may have left links anywhere.
    pub fn rewrite_outdated(&mut self) -> Result<()> {
        let outdated = Vec::from_iter(self.installed.outdated.iter().cloned());
        if outdated.is_empty() {
            return Ok(());
        }
        for (path, text) in self.rendered.iter().filter(|(path, _)| outdated.contains(path)) {
            let write = || {
                let (parent, name) = path.parent().zip(path.file_name()).context("the path has no name")?;
                let parent = Beneath::open("/")?.directory(parent)?;
                parent
                    .remove(name)
                    .or_else(|error| if error.kind() == NotFound { Ok(()) } else { Err(error) })?;
                let mut file = parent.create(name)?;
                file.write_all(text.as_bytes())?;
                file.set_permissions(Permissions::from_mode(0o700))?;
                hand_over(path)
            };
            write().with_context(|| format!("cannot write {}", path.display()))?;
            self.installed.files.insert(path.clone(), text.clone());
        }
        self.sync_only(&outdated)?;
        self.installed.outdated.clear();
        self.installed.save()
    }

    /// Syncs the `changed` paths and their directories. A power loss can still drop the store's own unsynced data.
    fn sync_only(&self, changed: &[PathBuf]) -> Result<()> {
        let sync = || {
            let root = Beneath::open("/")?;
            for path in BTreeSet::from_iter(changed.iter().flat_map(|path| path.ancestors().take(2))) {
                // A link or a removal is synced with its directory.
                if let Ok(directory) = root.directory(path) {
                    rustix::fs::fsync(&directory)?;
                } else if let Ok(file) = root.read(path) {
                    file.sync_all()?;
                }
            }
            Ok(())
        };
        match self.fuse() {
            Some(fuse) => fuse.daemon.expedited(SlowedSyncs::Finish, sync),
            None => sync(),
        }
    }

    pub fn fuse(&self) -> Option<&Fuse> {
        if let Medium::Fuse(fuse) = &self.medium { Some(fuse) } else { None }
    }

    pub fn space_watch(&self) -> Option<&Rc<SpaceWatch>> {
        if let Medium::Ext4(ext4) = &self.medium { Some(&ext4.space) } else { None }
    }

    /// Gives a command to the daemon of a FUSE disk. For any other disk the answer is the default.
    pub fn ask_daemon<T: DeserializeOwned + Default>(&self, command: Command) -> Result<T> {
        self.fuse().map_or(Ok(T::default()), |fuse| fuse.daemon.ask(command))
    }

    pub fn can_lose_power(&self) -> bool {
        matches!(self.medium, Medium::Ext4(_) | Medium::Fuse(_))
    }

    /// The first half of a power loss, before the store is reaped. A FUSE disk stops as the store is killed.
    /// Ext4 must stop after that, or a sync in flight could succeed and yet be lost.
    pub fn cut_power(&self) -> Result<()> {
        self.ask_daemon(Command::CutPower)
    }

    /// The second half of a power loss, once the store is dead.
    pub fn lose_power(&mut self, seed: u64) -> Result<Evidence> {
        let evidence = match &mut self.medium {
            Medium::Ext4(ext4) => {
                let evidence =
                    ext4.lose_power(&files()?, || writable().chain([Path::new(DISK)]).try_for_each(unmount))?;
                bind_writable().map(|()| evidence)
            }
            Medium::Fuse(fuse) => fuse.restore_power(seed, bind_writable),
            Medium::Directory(_) | Medium::PersistentDirectory => bail!("a directory can't lose power"),
        }?;
        for directory in &self.in_memory {
            empty(directory)?;
            image::populate(directory)?;
        }
        Ok(evidence)
    }

    /// Drops the cached data whose sync failed. Call it each time that the store has died.
    pub fn evict_failed_syncs(&mut self) -> Result<()> {
        if let Medium::Fuse(fuse) = &mut self.medium {
            fuse.evict_failed_syncs(bind_writable)
        } else {
            Ok(())
        }
    }

    pub fn inject(&self, fault: DiskFault) -> Result<Evidence> {
        let fuse = self.fuse().context("only a FUSE disk can misbehave")?;
        let fails_reads = matches!(fault, DiskFault::Error { operation: DiskOperation::Read, .. });
        let mut evidence = fuse.inject(fault)?;
        if fails_reads {
            if fuse.daemon.ask(Command::HoldsSlowedSync)? {
                evidence.detail += ", and the injection ended a stalled sync";
                evidence.circumstances.insert(Circumstance::EndedStalledSync);
            }
            // Otherwise the kernel would serve the store's reads from its cache.
            let forget = |file: File| posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
            fuse.daemon.expedited(SlowedSyncs::Finish, || Ok(open_files()?.try_for_each(forget)?))?;
        }
        Ok(evidence)
    }

    pub fn wipe(&mut self) -> Result<Evidence> {
        let before = self.written()?.len();
        writable().try_for_each(empty)?;
        self.render()?;
        Ok(match self.written()?.len() {
            0 => Evidence::confirmed(format!(
                "the disk held {before} of the store's files, and now holds none"
            )),
            left => Evidence::unconfirmed(format!("{left} files are still on the disk")),
        })
    }

    /// The files that the store made, in order.
    pub fn written(&self) -> Result<Vec<PathBuf>> {
        let mut files = files()?;
        files.retain(|file| !self.rendered.contains_key(file) && !image::is_unchanged(file));
        Ok(files)
    }

    /// Archives all that a later node needs to go on from this disk, or fails. The store must be dead.
    pub fn save_whole(&self, limit: u64, to: impl Write) -> Result<()> {
        let root = Beneath::open("/")?;
        saved_disk::pack(
            &root,
            &saved_disk::Contents::of(&root, &self.installed.files, &self.volumes, &self.in_memory)?,
            limit,
            to,
        )
    }

    /// A directory has no problems of its own, apart from those of the host's file system.
    pub fn check_health(&mut self) -> Vec<Report> {
        match &mut self.medium {
            Medium::Ext4(ext4) => ext4.check_health(),
            Medium::Fuse(fuse) => fuse.check_health(),
            Medium::Directory(_) | Medium::PersistentDirectory => Vec::new(),
        }
    }

    pub fn next_check_at(&self) -> Option<Instant> {
        match &self.medium {
            Medium::Ext4(ext4) => ext4.next_check_at(),
            Medium::Fuse(fuse) => Some(fuse.next_check_at),
            Medium::Directory(_) | Medium::PersistentDirectory => None,
        }
    }

    /// Watches for trouble under the disk, and for anyone flushing ext4 behind the store's back.
    pub fn look(&mut self, has_store_flushed: bool) {
        match &mut self.medium {
            Medium::Ext4(ext4) => ext4.look(has_store_flushed),
            Medium::Fuse(fuse) => fuse.look(),
            Medium::Directory(_) | Medium::PersistentDirectory => {}
        }
    }

    /// Writes the rendered files. The directories are empty, so there is no symbolic link of the store's to
    /// follow.
    fn render(&mut self) -> Result<()> {
        for (path, text) in &self.rendered {
            let write = || {
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                File::options()
                    .write(true)
                    .create_new(true)
                    .mode(0o700)
                    .open(path)?
                    .write_all(text.as_bytes())?;
                path.ancestors().filter(|part| part.parent().is_some()).try_for_each(hand_over)
            };
            write().with_context(|| format!("cannot write {}", path.display()))?;
        }
        (self.installed.files, self.installed.may_be_mixed) = (self.rendered.clone(), false);
        self.installed.outdated.clear();
        self.installed.save()?;
        // Populate after rendering, so that no rendered file is written through one of the image's links.
        writable().try_for_each(image::populate)?;
        // Otherwise a power loss would undo the set-up too.
        self.flush()
    }

    /// As [`flush`](Self::flush), for a store that may be running and have pages mapped.
    pub fn write_back(&mut self) -> Result<()> {
        match self.fuse() {
            Some(fuse) => sync_all(&fuse.daemon),
            None => self.flush(),
        }
    }

    /// Makes all that has been written durable.
    pub fn flush(&mut self) -> Result<()> {
        match &mut self.medium {
            Medium::Ext4(ext4) => ext4.flush(),
            Medium::Fuse(fuse) => fuse.flush(),
            Medium::Directory(_) | Medium::PersistentDirectory => Ok(()),
        }
    }
}

impl Medium {
    fn directory(node: &NodeSpec, scratch: &Path, is_new: bool, root: &Root) -> Result<Medium> {
        let Some(folder) = &node.persistent else {
            let directory = HostDirectory::create(scratch, format!("{}.disk", node.id))?;
            root::bind(&scratch.join(&directory.name), &root.path(DISK))?;
            return Ok(Medium::Directory(directory));
        };
        if is_new {
            fs::create_dir_all(folder.join(DIRECTORY))?;
        }
        root::bind(&folder.join(DIRECTORY), &root.path(DISK))?;
        shutdown_marker::keep(folder, &folder.join(DIRECTORY))?;
        Ok(Medium::PersistentDirectory)
    }
}

/// Records the kind of a new persistent disk, and refuses to use an old one as another kind. A store chooses the bytes
/// of a FUSE disk's image, so root must never mount that image as ext4.
fn keep_to_one_kind(folder: &Path, disk: Disk, is_new: bool) -> Result<()> {
    let wanted = match disk {
        Disk::Directory => "a directory",
        Disk::Ext4 { .. } => "ext4",
        Disk::Fuse(_) => "FUSE",
    };
    if is_new {
        fs::create_dir_all(folder)?;
        return Ok(fs::write(folder.join(KIND), wanted)?);
    }
    let kept =
        fs::read_to_string(folder.join(KIND)).context("the kind of the node's kept disk is unknown")?;
    ensure!(kept == wanted, "the node's kept disk is {kept}, and can't be used as {wanted}");
    Ok(())
}

/// Opens the disk image. A persistent image is locked, and the loop device or the daemon keeps the lock until
/// its last write.
fn open_image(node: &NodeSpec, scratch: &Path, is_new: bool) -> Result<File> {
    let Some(folder) = &node.persistent else { return Ok(tempfile::tempfile_in(scratch)?) };
    let image =
        exclusively(File::options().read(true).write(true).create_new(is_new).open(folder.join(IMAGE))?)?;
    shutdown_marker::keep(folder, &folder.join(IMAGE))?;
    Ok(image)
}

/// Whether a [persistent](NodeSpec::persistent) folder appears to be as the end of `incarnation` left it. Fails
/// while the node's last incarnation is still being written out.
pub fn seems_intact(folder: &Path, incarnation: Incarnation) -> Result<bool> {
    Ok(lacks_at_most_mapped_pages(folder, incarnation)? && !super::mappings::may_be_lost(folder))
}

/// As [`seems_intact`], but unsynced pages that the store wrote through a mapping may be lost, as in a power loss.
pub fn lacks_at_most_mapped_pages(folder: &Path, incarnation: Incarnation) -> Result<bool> {
    let image = folder.join(IMAGE);
    if !folder.join(KIND).exists() || super::boot::has_lost_memory(folder) {
        return Ok(false);
    }
    if !image.exists() {
        return shutdown_marker::saw_the_end_of(incarnation, folder, &folder.join(DIRECTORY));
    }
    let is_closed = |image: &File| folder.join(INDEX).exists() || Ext4::is_unmounted(image).unwrap_or(false);
    Ok(shutdown_marker::inspect(&image, is_closed)?
        && shutdown_marker::saw_the_end_of(incarnation, folder, &image)?)
}

impl HostDirectory {
    fn create(folder: &Path, name: String) -> Result<HostDirectory> {
        let (path, parent) = (folder.join(&name), Beneath::detach(folder)?);
        // An init that was killed has left its disk behind.
        if path.symlink_metadata().is_ok() {
            parent.remove(name.as_ref()).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        fs::create_dir(&path).with_context(|| format!("cannot make {}", path.display()))?;
        Ok(HostDirectory { parent, name })
    }
}

impl Drop for HostDirectory {
    fn drop(&mut self) {
        if let Err(error) = self.parent.remove(self.name.as_ref()) {
            log::note(format_args!("cannot remove {}: {error:#}", self.name));
        }
    }
}

/// Does what `sync` would, for a FUSE disk.
pub fn sync_all(daemon: &Daemon) -> Result<()> {
    // Pages that were written through a mapping are still in the kernel. Any error is one that the store has
    // been given.
    let sync_files = || open_files().map(|files| files.for_each(|file| drop(file.sync_data())));
    daemon.expedited(SlowedSyncs::Finish, sync_files)?;
    daemon.ask(Command::SyncAll)
}

/// What the canary holds, once the disk is mounted again after a power loss.
pub fn read_canary() -> Result<Vec<u8>> {
    let mut found = Vec::new();
    let read = Beneath::open(DISK)?.read(CANARY).and_then(|mut canary| canary.read_to_end(&mut found));
    read.map(|_| found).context("the disk did not come back")
}

/// Does `work` while the image's volumes are not mounted.
pub fn without_volumes(work: impl FnOnce() -> Result<()>) -> Result<()> {
    writable().skip(WRITABLE.len()).try_for_each(unmount)?;
    work().and_then(|()| bind_writable_from(WRITABLE.len()))
}

fn bind_writable() -> Result<()> {
    bind_writable_from(0)
}

/// Each directory on the disk, with the writable one that it is mounted at.
pub fn bind_sources() -> impl Iterator<Item = (PathBuf, &'static Path)> {
    writable().enumerate().map(|(index, directory)| match index.checked_sub(WRITABLE.len()) {
        None => (Path::new(DISK).join(directory.file_name().unwrap_or_default()), directory),
        Some(volume) => (Path::new(DISK).join(format!("volume-{volume}")), directory),
    })
}

fn bind_writable_from(first: usize) -> Result<()> {
    for (source, directory) in bind_sources().skip(first) {
        fs::create_dir_all(&source)?;
        // A mount follows links.
        Beneath::open("/")?.directory(&source)?;
        hand_over(&source)?;
        root::bind(&source, directory)?;
    }
    Ok(())
}

fn unmount(target: &Path) -> Result<()> {
    let done = wait::within(Duration::from_secs(5), || match umount(target) {
        Err(Errno::EBUSY) => Ok(false),
        outcome => Ok(outcome.map(|()| true)?),
    })?;
    ensure!(done, "something outside the node holds its disk open");
    Ok(())
}

fn empty(directory: &Path) -> io::Result<()> {
    Beneath::open("/")?.directory(directory)?.empty()
}

/// The regular files on the disk, by the store's paths for them. No link is followed.
fn files() -> Result<Vec<PathBuf>> {
    let root = Beneath::open("/")?;
    let mut files =
        writable().map(|directory| root.files(directory)).collect::<io::Result<Vec<_>>>()?.concat();
    files.sort();
    Ok(files)
}

/// Opens each of [`files`], and leaves out any that a running store has removed since.
pub fn open_files() -> Result<impl Iterator<Item = File>> {
    let root = Beneath::open("/")?;
    Ok(files()?.into_iter().filter_map(move |path| root.read(path).ok()))
}

/// Archives as many of `files` as fit in `limit` bytes, the most recently written first. The store must not be
/// running, or the archive would be of no one instant.
pub fn write(files: Vec<PathBuf>, limit: u64, to: impl Write) -> Result<()> {
    let root = Beneath::open("/")?;
    let stat = |path: PathBuf| {
        let metadata = root.read(&path)?.metadata()?;
        Ok(Candidate { path, bytes: metadata.len(), modified: metadata.modified()? })
    };
    let files = files.into_iter().map(stat).collect::<io::Result<Vec<_>>>()?;
    write_newest(files, root.empty_directories(Path::new(DATA))?, limit, to, |archive, path| {
        Ok(archive.append_file(path.strip_prefix("/")?, &mut root.read(path)?)?)
    })
}
