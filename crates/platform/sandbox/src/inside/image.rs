//! A container image in place of the host's system directories.
//!
//! The image is mounted read-only, with no writable layer over it, since a write to such a layer would escape every
//! fault of the disk. Its volumes are directories of the disk, which begin as copies of what the image has there.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::launch::hand_over;
use super::root::{PRIVATE, Root, WRITABLE, bind_read_only};
use crate::{Beneath, FILES, Image};

/// Where init sees the image as it was unpacked.
const PRISTINE: &str = "/.faultline/image";
/// Directories that a node has of its own, whatever the image has there.
const RESERVED: [&str; 5] = ["/proc", "/sys", "/dev", FILES, PRIVATE];

/// Mounts the image's top-level entries in `root`, with `hosts` as its `/etc/hosts`.
pub fn mount(image: &Image, hosts: &Path, root: &Root) -> Result<()> {
    let pristine = root.path(PRISTINE);
    bind_read_only(&image.root, &pristine)?;
    require_no_links(image, Path::new("/etc/hosts"))?;
    bind_read_only(hosts, &pristine.join("etc/hosts"))?;
    for entry in fs::read_dir(&pristine)? {
        let entry = entry?;
        let inside = Path::new("/").join(entry.file_name());
        if RESERVED.iter().chain(&WRITABLE).any(|own| inside == Path::new(own)) {
            continue;
        }
        match entry.file_type()?.is_symlink() {
            true => symlink(fs::read_link(entry.path())?, root.path(inside))?,
            false => bind_read_only(&entry.path(), &root.path(inside))?,
        }
    }
    Ok(())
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
    let is_directory = |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
    if !directory.ancestors().all(|path| is_directory(&original(path))) {
        return Ok(());
    }
    for entry in fs::read_dir(original(directory))? {
        let entry = entry?;
        let target = directory.join(entry.file_name());
        match copy(&entry, &target) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            copied => copied.with_context(|| format!("cannot copy {} from the image", target.display()))?,
        }
        hand_over(&target)?;
        if is_directory(&target) {
            populate(&target)?;
        }
    }
    Ok(())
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
    let compare = || {
        let (mut original, mut found) =
            (Beneath::open(PRISTINE)?.read(file)?, Beneath::open("/")?.read(file)?);
        let mut left = original.metadata()?.len();
        if found.metadata()?.len() != left {
            return Ok(false);
        }
        let (mut ours, mut theirs) = (vec![0; 1 << 16], vec![0; 1 << 16]);
        while left > 0 && ours == theirs {
            let length = left.min(ours.len() as u64) as usize;
            original.read_exact(&mut ours[..length])?;
            found.read_exact(&mut theirs[..length])?;
            left -= length as u64;
        }
        io::Result::Ok(ours == theirs)
    };
    compare().unwrap_or(false)
}

fn original(inside: &Path) -> PathBuf {
    Path::new(PRISTINE).join(inside.strip_prefix("/").unwrap_or(inside))
}
