//! A node's whole disk as a tar archive, from which a later run starts.
//!
//! A store may depend on any of its links, modes, times and extended attributes, so an archive has them all or is not written. Sockets are left
//! out: one is of no use without its process. An archive is unpacked inside the node and with the store's privileges, so a
//! link in it leads nowhere that the store could not write itself.

mod contents;
mod extended_attributes;
mod merge;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::stat::{Mode, umask};
use node_model::archive::OMITTED;
use node_model::paths::place;
use node_model::saved_disk::{Packer, REMOVED, RENDERED, SPARSE, SavedFile};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};
use tar::{Entry, EntryType, Header};

pub use self::contents::Contents;
use self::extended_attributes::ExtendedAttribute;
use self::merge::merge;
use super::archive::plain_path;
use super::root::writable;
use crate::Beneath;

/// The pax record of a directory that takes the place of the later image's.
const WHOLE: (&str, &str) = ("comment", "whole");
/// In a pax comment, this comes before one of [`Contents::seeds`].
const SEED: &str = "seed ";
/// In a pax comment, this comes before one of [`Contents::removed_if_same`].
const IF_SAME: &str = "if-same ";
/// In a pax comment, this comes before a list of extended attributes, as JSON. Their usual records hold raw bytes, and the
/// library can't read one that has a newline.
const EXTENDED: &str = "xattrs ";
/// The unit in which a sparse file's zeros become holes again.
const HOLE_BYTES: u64 = 64 << 10;

/// Archives the `contents` of `root`. Fails if they exceed `limit` bytes.
pub fn pack(root: &Beneath, contents: &Contents, limit: u64, to: impl Write) -> Result<()> {
    let (mut packer, rendered) =
        (Packer::new(to, limit), |path| contents.rendered.get(path).map(String::as_str));
    let removed = contents.rendered.keys().filter(|path| root.inspect(path).is_err());
    for path in removed.chain(&contents.removed).chain(contents.removed_if_same.keys()) {
        let if_same = contents.removed_if_same.get(path).map(|sum| format!("{IF_SAME}{sum}"));
        packer.append_removed(path, rendered(path), if_same)?;
    }
    for path in &contents.paths {
        let metadata = root.inspect(path)?.metadata()?;
        if metadata.file_type().is_socket() {
            continue;
        }
        let (inode, extended) = ((metadata.dev(), metadata.ino()), extended_attributes::read(root, path)?);
        let comments = [
            (!packer.has(inode) && !extended.is_empty())
                .then(|| format!("{EXTENDED}{}", serde_json::json!(extended))),
            contents.data_directories.contains(path).then(|| WHOLE.1.to_owned()),
            contents.seeds.get(path).map(|sum| format!("{SEED}{sum}")),
        ];
        let mut header = Header::new_gnu();
        header.set_metadata(&metadata);
        let file = SavedFile {
            header,
            inode,
            modified: (metadata.mtime(), metadata.mtime_nsec()),
            has_holes: metadata.blocks() * 512 < metadata.len(),
            link_target: metadata.is_symlink().then(|| root.read_link(path)).transpose()?,
            rendered: rendered(path),
            comments: comments.into_iter().flatten().collect(),
        };
        packer.append(path, file, || root.read(path))?;
    }
    packer.finish()
}

/// The built-in command [`UNPACK_DISK`](crate::UNPACK_DISK). Call it in a node, with no privilege. An image
/// need not have `tar` or `zstd`.
pub fn unpack_and_exit(arguments: &[String]) -> Result<Infallible> {
    let (archive, names) = arguments.split_first().context("the command names no saved disk")?;
    let rendered = names.iter().map(|name| place(name)).collect::<Result<Vec<_>>>()?;
    // An archive need not list its directories, and some stores refuse one that others can read.
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
    let is_on_disk = |path: &Path| writable().any(|directory| path.starts_with(directory));
    let unpack = || unpack(zstd::Decoder::new(File::open(archive)?)?, Path::new("/"), &rendered, is_on_disk);
    let outcome = unpack().with_context(|| format!("cannot unpack {archive}"));
    if let Err(error) = &outcome {
        // Init's second thread may have held the lock of `stderr` at the fork.
        let _ = nix::unistd::write(io::stderr(), format!("{error:#}\n").as_bytes());
    }
    // SAFETY: it only ends the process, before any destructor can undo what the parent owns.
    unsafe { libc::_exit(outcome.is_err().into()) }
}

/// `rendered` are the paths of the files that the later plan has put under `root`.
fn unpack(
    archive: impl Read,
    root: &Path,
    rendered: &[PathBuf],
    is_on_disk: impl Fn(&Path) -> bool,
) -> Result<()> {
    let (mut directories, mut previous) = (Vec::new(), None);
    for entry in tar::Archive::new(archive).entries()? {
        let mut entry = entry?;
        let name = plain_path(&entry.path()?)?;
        ensure!(
            name != Path::new(OMITTED),
            "the archive lacks some files; save it again with tester.save_disks"
        );
        let (path, is_directory) = (root.join(&name), entry.header().entry_type().is_dir());
        if !is_on_disk(&path) {
            // Such as the directory above a volume.
            ensure!(is_directory, "{path:?} is not on the node's disk");
            continue;
        }
        let attributes = Attributes::of(&mut entry, previous)?;
        previous = attributes.modified;
        if let Some(sum) = attributes.if_same
            && contents::checksum(&Beneath::open(root)?, &Path::new("/").join(&name)).ok() != Some(sum)
        {
            continue;
        }
        if attributes.is_removed && rendered.iter().any(|file| file.starts_with(&path) && *file != path) {
            empty_except(&path, rendered)?;
            continue;
        }
        if let Some(seed) = attributes.seed {
            let directory = Path::new("/").join(&name);
            ensure!(
                contents::checksum(&Beneath::open(root)?, &directory)? == seed,
                "this image has other files in {directory:?}, which may be the store's data or part of its build; \
                 add the store's data directory to store.volumes, and save the disks again"
            );
        }
        let texts = attributes.rendered.as_ref().filter(|_| rendered.contains(&path));
        let texts = texts.map(|base| fs::read_to_string(&path).map(|later| (base, later))).transpose()?;
        create(&mut entry, root, &path, attributes.is_sparse)
            .with_context(|| format!("cannot make {name:?}"))?;
        if attributes.is_removed {
            fs::remove_file(&path)?;
        } else if attributes.is_whole && is_directory {
            empty_except(&path, rendered)?;
        }
        if let Some((base, later)) = texts.filter(|(base, later)| *base != later) {
            let merged = fs::read_to_string(&path).ok().and_then(|found| merge(base, &later, &found));
            let conflict = format!(
                "the store and this plan have both changed the same lines of {}; \
                 render them as the plan that saved the disks did",
                path.display()
            );
            fs::write(&path, merged.context(conflict)?)?;
        }
        extended_attributes::write(&path, &attributes.extended).with_context(|| {
            format!("cannot give {name:?} its extended attributes; the FUSE disk has none, so set store.persistence = \"ext4\"")
        })?;
        match is_directory {
            true => directories.push((path, attributes)),
            false if attributes.is_removed => {}
            false => attributes.apply_to(&path)?,
        }
    }
    // Each new entry changes its directory's time, and a directory's mode may forbid new entries.
    directories.iter().rev().try_for_each(|(path, attributes)| attributes.apply_to(path))
}

fn empty_except(directory: &Path, kept: &[PathBuf]) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if !kept.iter().any(|file| file.starts_with(&path)) {
            crate::remove_tree(&path)?;
        } else if !kept.contains(&path) {
            empty_except(&path, kept)?;
        }
    }
    Ok(())
}

fn create(entry: &mut Entry<impl Read>, root: &Path, path: &Path, is_sparse: bool) -> Result<()> {
    let kind = entry.header().entry_type();
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    // The plan or the image may have put something here.
    match path.symlink_metadata() {
        Ok(_) if kind.is_dir() && path.is_dir() => return Ok(()),
        Ok(existing) if existing.is_dir() => fs::remove_dir_all(path)?,
        Ok(_) => fs::remove_file(path)?,
        Err(_) => {}
    }
    let target = || entry.link_name()?.context("the link has no target");
    match kind {
        EntryType::Directory => fs::create_dir(path)?,
        EntryType::Symlink => symlink(target()?, path)?,
        EntryType::Link => fs::hard_link(root.join(plain_path(&target()?)?), path)?,
        EntryType::Fifo => nix::unistd::mkfifo(path, Mode::S_IRWXU)?,
        EntryType::Regular => write_file(entry, path, is_sparse)?,
        _ => bail!("an entry of the type {kind:?} can't be on a node's disk"),
    }
    Ok(())
}

/// The zeros of a file that is not sparse are space that the store has allocated ahead.
fn write_file(entry: &mut Entry<impl Read>, path: &Path, is_sparse: bool) -> Result<()> {
    static ZEROS: [u8; HOLE_BYTES as usize] = [0; _];
    let (file, mut length, mut chunk) = (File::create_new(path)?, 0, Vec::new());
    while entry.by_ref().take(HOLE_BYTES).read_to_end(&mut chunk)? > 0 {
        if !is_sparse || !ZEROS.starts_with(&chunk) {
            file.write_all_at(&chunk, length)?;
        }
        length += chunk.len() as u64;
        chunk.clear();
    }
    ensure!(length == entry.size(), "the archive is cut short");
    Ok(file.set_len(length)?)
}

pub(super) struct Attributes {
    pub mode: u32,
    modified: Option<Timespec>,
    is_sparse: bool,
    is_whole: bool,
    is_removed: bool,
    rendered: Option<String>,
    seed: Option<u32>,
    if_same: Option<u32>,
    extended: Vec<ExtendedAttribute>,
}

impl Attributes {
    /// `previous` is the time of the entry before.
    pub fn of(entry: &mut Entry<impl Read>, previous: Option<Timespec>) -> Result<Attributes> {
        let (mode, seconds) = (entry.header().mode()? & 0o7777, entry.header().mtime().unwrap_or(0));
        let mut modified = (seconds != 0).then(|| within_second(seconds.cast_signed(), previous));
        let (mut is_sparse, mut is_whole, mut is_removed, mut rendered) = (false, false, false, None);
        let (mut seed, mut if_same, mut extended) = (None, None, Vec::new());
        for record in entry.pax_extensions()?.into_iter().flatten().flatten() {
            match (record.key().unwrap_or_default(), record.value().unwrap_or_default()) {
                ("mtime", text) => modified = Some(parse_time(text).context("an entry's time is malformed")?),
                SPARSE => is_sparse = true,
                WHOLE => is_whole = true,
                REMOVED => is_removed = true,
                ("comment", text) if text.starts_with(SEED) => seed = Some(text[SEED.len()..].parse()?),
                ("comment", text) if text.starts_with(IF_SAME) => {
                    if_same = Some(text[IF_SAME.len()..].parse()?)
                }
                ("comment", text) if text.starts_with(EXTENDED) => {
                    extended = serde_json::from_str(&text[EXTENDED.len()..])?
                }
                ("comment", text) if text.starts_with(RENDERED) => {
                    rendered = Some(serde_json::from_str(&text[RENDERED.len()..])?);
                }
                _ => {}
            }
        }
        Ok(Attributes { mode, modified, is_sparse, is_whole, is_removed, rendered, seed, if_same, extended })
    }

    pub fn apply_to(&self, path: &Path) -> Result<()> {
        if !path.is_symlink() {
            fs::set_permissions(path, Permissions::from_mode(self.mode))?;
        }
        if let Some(time) = self.modified {
            let times = Timestamps { last_access: time, last_modification: time };
            utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
        }
        Ok(())
    }
}

/// A time for an entry that has only whole seconds. [Such archives](super::disk::write) have their newest file first, so
/// each file is dated just before the `previous` one of the same second.
fn within_second(tv_sec: i64, previous: Option<Timespec>) -> Timespec {
    let later = previous.filter(|time| time.tv_sec == tv_sec).map_or(1_000_000_000, |time| time.tv_nsec);
    // Java and others compare whole milliseconds.
    let step = if later > 1_000_000 { 1_000_000 } else { 1 };
    Timespec { tv_sec, tv_nsec: (later - step).max(0) }
}

/// Seconds, with an optional fraction.
fn parse_time(text: &str) -> Option<Timespec> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos: u32 = format!("{fraction:0<9.9}").parse().ok()?;
    Some(Timespec { tv_sec: seconds.parse().ok()?, tv_nsec: nanos.into() })
}
