//! A container image in place of the host's system directories.
//!
//! The image is mounted read-only, with no writable layer over it, since a write to such a layer would escape every
//! fault of the disk. Its volumes are directories of the disk, which begin as copies of what the image has there.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::mount::{MntFlags, umount2};

use super::disk;
use super::launch::hand_over;
use super::ownership::{Ownership, is_directory, is_for_state, is_same};
use super::root::{self, PRIVATE, Root, WRITABLE, bind_read_only, writable};
use crate::{Beneath, DATA, FILES, Image, ImageModes, SHARED};

/// Where init sees the image as it was unpacked.
pub const PRISTINE: &str = "/.faultline/image";
/// Directories that a node has of its own, whatever the image has there.
const RESERVED: [&str; 5] = ["/proc", "/sys", "/dev", FILES, PRIVATE];

/// Mounts the image's top-level entries in `root`, with `hosts` as its `/etc/hosts`. The images of the other `builds` are
/// kept where only init sees them.
pub fn mount(image: &Image, builds: &[Image], hosts: &Path, root: &Root) -> Result<()> {
    let keep = |image: &Image, at: PathBuf| {
        bind_read_only(&image.root, &at)?;
        require_no_links(image, Path::new("/etc/hosts"))?;
        bind_read_only(hosts, &at.join("etc/hosts"))
    };
    for (index, build) in builds.iter().enumerate() {
        let (ours, theirs) = (mount_points(image)?, mount_points(build)?);
        ensure!(
            ours == theirs,
            "one build has the volumes {ours:?}, and another {theirs:?}; list all under `volumes`"
        );
        keep(build, root.path(of_build(index)))?;
    }
    keep(image, root.path(PRISTINE))?;
    expose(|inside| root.path(inside))
}

/// What a change of image did to the disk.
pub struct Switch {
    /// The paths that were removed or made.
    pub changed: Vec<PathBuf>,
    /// One of those that may be part of the store's data.
    pub unclear: Option<PathBuf>,
}

/// Replaces the node's image with that of the build with this `index`. No process of the store may be alive.
///
/// A store may be installed under `/var`, so the old image's copies on the disk give way to the new one's. What is
/// [the store's](super::ownership) stays, and so does all that is in `/data` and the `volumes`.
pub fn switch_to(index: usize, volumes: &[PathBuf]) -> Result<Switch> {
    let is_in_volume =
        |path: &Path| path.starts_with(DATA) || volumes.iter().any(|volume| path.starts_with(volume));
    let (root, next) = (Beneath::open("/")?, Beneath::open(of_build(index))?);
    let old = Beneath::open(PRISTINE)?;
    // A file that differs between the images may as well be part of the build, and no pass may rest on the old one.
    let mut disputed = Vec::new();
    for directory in Ownership::of(&root, &old, is_in_volume, is_for_state)?.data_directories {
        let seeds = [old.tree(&directory)?, next.tree(&directory)?].concat();
        if seeds.iter().any(|path| !is_in_volume(path) && !is_same(&old, &next, path)) {
            disputed.push(directory);
        }
    }
    let may_hold_data = |path: &Path| is_for_state(path) && disputed.iter().all(|it| it != path);
    let Ownership { of_image, data_directories, unclear } =
        Ownership::of(&root, &old, is_in_volume, may_hold_data)?;
    let unclear = unclear.into_iter().find(|path| !is_same(&root, &next, path)).or(disputed.pop());
    let mut changed = Vec::new();
    for path in of_image.into_iter().rev() {
        let is_needed =
            is_directory(&root, &path) && (is_directory(&next, &path) || !root.tree(&path)?.is_empty());
        if let Some((parent, name)) = path.parent().zip(path.file_name()).filter(|_| !is_needed) {
            root.directory(parent)?.remove(name)?;
            changed.push(path);
        }
    }
    replace_mounts(index)?;
    let is_kept = |path: &Path| is_in_volume(path) || data_directories.contains(path);
    let modes = ImageModes::read(&Beneath::open(PRISTINE)?)?;
    writable().try_for_each(|directory| populate_except(directory, &is_kept, &modes, &mut changed))?;
    Ok(Switch { changed, unclear })
}

fn replace_mounts(index: usize) -> Result<()> {
    let replace = || {
        for inside in top_level(Path::new(PRISTINE))? {
            if !inside.is_symlink() {
                umount2(&inside, MntFlags::MNT_DETACH)?;
            }
            fs::remove_file(&inside).or_else(|_| fs::remove_dir(&inside))?;
        }
        umount2(PRISTINE, MntFlags::MNT_DETACH)?;
        bind_read_only(&of_build(index), Path::new(PRISTINE))?;
        // Either image may have an entry of this name, and the commands need a mount point there.
        fs::remove_dir(SHARED).ok();
        expose(Path::to_owned).map(|()| drop(fs::create_dir(SHARED)))
    };
    disk::without_volumes(|| root::while_writable(replace)).context("cannot change the node's image")
}

fn of_build(index: usize) -> PathBuf {
    Path::new(PRIVATE).join(format!("build-{index}"))
}

/// Mounts the pristine image's top-level entries. `locate` gives the present place of a path in the node.
fn expose(locate: impl Fn(&Path) -> PathBuf) -> Result<()> {
    for inside in top_level(&locate(Path::new(PRISTINE)))? {
        let source = locate(&original(&inside));
        match source.is_symlink() {
            true => symlink(fs::read_link(source)?, locate(&inside))?,
            false => bind_read_only(&source, &locate(&inside))?,
        }
    }
    Ok(())
}

/// The paths in a node that come from the `image`'s top-level entries.
fn top_level(image: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(image)?.map(|entry| Ok(Path::new("/").join(entry?.file_name())));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|inside| !RESERVED.iter().chain(&WRITABLE).any(|own| inside == Path::new(own)));
    Ok(paths)
}

/// The volumes that need a mount, because no other writable directory holds them.
pub fn mount_points(image: &Image) -> Result<Vec<PathBuf>> {
    let mut volumes = image.volumes.clone();
    volumes.sort();
    let mut outermost = Vec::<PathBuf>::new();
    for volume in volumes {
        if WRITABLE
            .iter()
            .map(Path::new)
            .chain(outermost.iter().map(|path| &**path))
            .any(|it| volume.starts_with(it))
        {
            continue;
        }
        check_volume(&volume)?;
        require_no_links(image, &volume)?;
        outermost.push(volume);
    }
    Ok(outermost)
}

/// Fails if `volume` would cover a directory that a node has of its own.
pub fn check_volume(volume: &Path) -> Result<()> {
    let is_in = |directories: &[&str]| directories.iter().any(|directory| volume.starts_with(directory));
    let is_reserved = volume.parent().is_none() || is_in(&RESERVED) && !is_in(&WRITABLE);
    ensure!(!is_reserved, "{} can't be a volume", volume.display());
    Ok(())
}

/// Fails if `directory` is among the kernel's or init's files, where a path can name an open descriptor.
pub fn check_working_directory(directory: &Path) -> Result<()> {
    let is_allowed =
        directory.parent().is_none() || directory.starts_with(FILES) || check_volume(directory).is_ok();
    ensure!(is_allowed, "{} can't be the working directory", directory.display());
    Ok(())
}

/// A mount follows links, and the host's files are still in view.
fn require_no_links(image: &Image, inside: &Path) -> Result<()> {
    let path = image.root.canonicalize()?.join(inside.strip_prefix("/")?);
    ensure!(
        path.canonicalize().is_ok_and(|real| real == path),
        "the image has a link or nothing at {inside:?}"
    );
    Ok(())
}

/// Copies what the image has in a writable `directory` to the disk. It replaces nothing and follows no link.
pub fn populate(directory: &Path) -> Result<()> {
    let Some(image) = Beneath::open(PRISTINE).ok().filter(|image| is_directory(image, directory)) else {
        return Ok(());
    };
    let modes = ImageModes::read(&image)?;
    populate_except(directory, &|_| false, &modes, &mut Vec::new())?;
    if directory == Path::new(DATA) || !WRITABLE.iter().any(|own| directory == Path::new(own)) {
        copy_mode_and_time(directory, &modes)?;
    }
    Ok(())
}

fn populate_except(
    directory: &Path,
    is_kept: &dyn Fn(&Path) -> bool,
    modes: &ImageModes,
    made: &mut Vec<PathBuf>,
) -> Result<()> {
    let is_directory = |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
    if !directory.ancestors().all(|path| is_directory(&original(path))) {
        return Ok(());
    }
    for entry in fs::read_dir(original(directory))? {
        let entry = entry?;
        let target = directory.join(entry.file_name());
        if is_kept(&target) {
            continue;
        }
        let context = || format!("cannot copy {} from the image", target.display());
        let is_new = match copy(&entry, &target) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            copied => copied.map(|()| true).with_context(context)?,
        };
        made.extend(is_new.then(|| target.clone()));
        hand_over(&target)?;
        if is_directory(&target) {
            populate_except(&target, is_kept, modes, made)?;
        }
        if is_new && !target.is_symlink() {
            copy_mode_and_time(&target, modes).with_context(context)?;
        }
    }
    Ok(())
}

/// The owner keeps every permission that it has in the unpacked image, since the image may have been made for root.
fn copy_mode_and_time(target: &Path, modes: &ImageModes) -> io::Result<()> {
    let unpacked = original(target).symlink_metadata()?;
    let copy = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(target)?;
    let mode = modes.of(target).map_or(unpacked.mode(), |mode| mode | unpacked.mode() & 0o700);
    copy.set_permissions(Permissions::from_mode(mode))?;
    copy.set_modified(unpacked.modified()?)
}

fn copy(entry: &fs::DirEntry, target: &Path) -> io::Result<()> {
    let metadata = entry.metadata()?;
    if metadata.is_dir() {
        fs::create_dir(target)
    } else if metadata.is_symlink() {
        symlink(fs::read_link(entry.path())?, target)
    } else {
        let mut copy = File::options().write(true).create_new(true).mode(metadata.mode()).open(target)?;
        io::copy(&mut File::open(entry.path())?, &mut copy).map(drop)
    }
}

/// Whether a file on the disk is still as the image has it, and so was not written by the store.
pub fn is_unchanged(file: &Path) -> bool {
    let roots = Beneath::open(PRISTINE).ok().zip(Beneath::open("/").ok());
    roots.is_some_and(|(image, disk)| is_same(&image, &disk, file))
}

fn original(inside: &Path) -> PathBuf {
    Path::new(PRISTINE).join(inside.strip_prefix("/").unwrap_or(inside))
}
