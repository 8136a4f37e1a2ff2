//! Writes a node's whole disk as the tar archive from which a later run starts.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tar::{EntryType, Header};

use crate::archive::TAR_BLOCK;

/// The pax record of a file that has holes. Other readers of tar ignore a comment.
pub const SPARSE: (&str, &str) = ("comment", "sparse");
/// The pax record of an empty entry that stands for what the store has removed: a rendered file, or part of its image.
pub const REMOVED: (&str, &str) = ("comment", "removed");
/// In a pax comment, this comes before the text that a file was rendered with, as a JSON string.
pub const RENDERED: &str = "rendered ";
/// In `/config` of a saved disk, the list of its damaged files. A disk that may have any other damage has no list.
pub const DAMAGE_LIST: &str = ".faultline-unread-damage";

/// A file of any type.
pub struct SavedFile<'a> {
    /// With its type, mode and size.
    pub header: Header,
    /// The device and the number, which all of its names share.
    pub inode: (u64, u64),
    /// The seconds and the nanoseconds.
    pub modified: (i64, i64),
    pub has_holes: bool,
    pub link_target: Option<PathBuf>,
    /// The text that it was rendered with, if the store has changed that.
    pub rendered: Option<&'a str>,
    pub comments: Vec<String>,
}

pub struct Packer<W: Write> {
    archive: tar::Builder<W>,
    limit: u64,
    room: u64,
    first_names: HashMap<(u64, u64), PathBuf>,
}

impl<W: Write> Packer<W> {
    /// The files may have `limit` bytes.
    pub fn new(to: W, limit: u64) -> Packer<W> {
        Packer { archive: tar::Builder::new(to), limit, room: limit, first_names: HashMap::new() }
    }

    /// Whether another name of this file has been appended.
    pub fn has(&self, inode: (u64, u64)) -> bool {
        self.first_names.contains_key(&inode)
    }

    /// Notes that the store has removed what a later run would otherwise have from its plan or its image.
    pub fn append_removed(
        &mut self,
        path: &Path,
        rendered: Option<&str>,
        comment: Option<String>,
    ) -> Result<()> {
        self.append_records(None, rendered, comment.into_iter().chain([REMOVED.1.to_owned()]))?;
        let mut header = Header::new_gnu();
        header.set_mode(0);
        header.set_size(0);
        Ok(self.archive.append_data(&mut header, path.strip_prefix("/")?, io::empty())?)
    }

    /// A directory must come before what it holds. `open` is called for the first name of a regular file.
    pub fn append<R: Read>(
        &mut self,
        path: &Path,
        file: SavedFile,
        open: impl FnOnce() -> io::Result<R>,
    ) -> Result<()> {
        let SavedFile { mut header, inode, modified, has_holes, link_target, rendered, comments } = file;
        let name = path.strip_prefix("/")?;
        let first_name = self.first_names.entry(inode).or_insert_with(|| name.to_owned()).clone();
        let has_data = header.entry_type().is_file() && first_name == name;
        let size = if has_data { header.entry_size()? } else { 0 };
        let needed = size.saturating_add(name.as_os_str().len() as u64 + 3 * TAR_BLOCK);
        self.room = self.room.checked_sub(needed).with_context(|| {
            format!("the node's files exceed the {} MiB that can be saved; write less data", self.limit >> 20)
        })?;
        let sparse = (has_data && has_holes).then(|| SPARSE.1.to_owned());
        self.append_records(Some(modified), rendered, comments.into_iter().chain(sparse))?;

        header.set_size(size);
        if first_name != name {
            header.set_entry_type(EntryType::Link);
            self.archive.append_link(&mut header, name, first_name)?;
        } else if let Some(target) = link_target {
            append_symlink(&mut self.archive, header, name, &target)?;
        } else if has_data {
            self.archive.append_data(&mut header, name, open()?)?;
        } else {
            self.archive.append_data(&mut header, name, io::empty())?;
        }
        Ok(())
    }

    fn append_records(
        &mut self,
        modified: Option<(i64, i64)>,
        rendered: Option<&str>,
        comments: impl Iterator<Item = String>,
    ) -> io::Result<()> {
        let modified = modified.map(|(seconds, nanos)| ("mtime", format!("{seconds}.{nanos:09}")));
        let rendered = rendered.map(|text| format!("{RENDERED}{}", serde_json::json!(text)));
        let records = Vec::from_iter(
            modified.into_iter().chain(comments.chain(rendered).map(|text| ("comment", text))),
        );
        self.archive.append_pax_extensions(records.iter().map(|(key, value)| (*key, value.as_bytes())))
    }

    pub fn finish(self) -> Result<()> {
        Ok(self.archive.into_inner()?.flush()?)
    }
}

/// The library would tidy a short `target`, and a store may keep any text in one, as a lock does its owner's name.
fn append_symlink(
    archive: &mut tar::Builder<impl Write>,
    mut header: Header,
    name: &Path,
    target: &Path,
) -> io::Result<()> {
    match header.set_link_name_literal(target.as_os_str().as_encoded_bytes()) {
        Ok(()) => archive.append_data(&mut header, name, io::empty()),
        Err(_) => archive.append_link(&mut header, name, target),
    }
}
