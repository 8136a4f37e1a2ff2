//! Applying one layer, a tar archive, to the tree.
//!
//! Owners, set-id bits and extended attributes are dropped, and everyone may read every file: the store is one user
//! without privilege, whatever the image says.

use std::cell::Cell;
use std::fs::{File, Permissions};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use tar::EntryType;

use crate::tree::{Attributes, Entry, Tree};

/// The `tar` crate reads an entry's extended headers into memory.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// Each entry is charged for a block of the disk, besides its contents.
const ENTRY_BYTES: u64 = 4096;
const WHITEOUT: &str = ".wh.";
const OPAQUE_WHITEOUT: &str = ".wh..wh..opq";

pub struct Layers {
    pub tree: Tree,
    /// Where files' contents are written, each under its number. Without one, layers are only checked.
    folder: Option<PathBuf>,
    files: usize,
    /// The most that all the layers may unpack to.
    limit: u64,
    used: u64,
}

impl Layers {
    pub fn new(folder: Option<PathBuf>, limit: u64) -> Layers {
        Layers { tree: Tree::default(), folder, files: 0, limit, used: 0 }
    }

    pub fn apply(&mut self, blob: impl Read, cancelled: &AtomicBool) -> Result<()> {
        self.tree.begin_layer();
        // A decompressor can read for long without writing, and write for long without reading.
        let from = Cancellable { from: decompress(Cancellable { from: blob, cancelled })?, cancelled };
        let allowance = Cell::new(MAX_HEADER_BYTES);
        let mut archive = tar::Archive::new(Metered { from, allowance: &allowance });
        for entry in archive.entries()? {
            let mut entry = entry?;
            let name = entry.path()?.into_owned();
            let header_bytes = MAX_HEADER_BYTES - allowance.replace(entry.size());
            self.used = self.used.saturating_add(entry.size()).saturating_add(header_bytes.max(ENTRY_BYTES));
            ensure!(self.used <= self.limit, "it unpacks to more than its limit of {} bytes", self.limit);
            self.add(&name, &mut entry).with_context(|| format!("{name:?}"))?;
            io::copy(&mut entry, &mut io::sink())?;
            allowance.set(MAX_HEADER_BYTES);
        }
        Ok(())
    }

    fn add(&mut self, name: &Path, entry: &mut tar::Entry<impl Read>) -> Result<()> {
        let path = self.tree.locate(name)?;
        let last = path.file_name().and_then(|last| last.to_str()).unwrap_or_default();
        if let Some(hidden) = last.strip_prefix(WHITEOUT) {
            ensure!(!matches!(hidden, "" | "." | ".."), "the whiteout names no file");
            // The directory becomes this layer's, so that an opaque whiteout spares it.
            self.tree.insert(path.with_file_name(""), Entry::Directory)?;
            return self.tree.white_out(&path.with_file_name(if last == OPAQUE_WHITEOUT {
                ""
            } else {
                hidden
            }));
        }
        let target = entry.link_name()?.unwrap_or_default().into_owned();
        let added = match entry.header().entry_type() {
            EntryType::Directory => Entry::Directory,
            EntryType::Symlink => Entry::Symlink(target),
            EntryType::Link => match self.tree.get(&self.tree.locate(&target)?) {
                None | Some(Entry::Directory) => {
                    bail!("it is a hard link to {target:?}, which is not a file of the image")
                }
                Some(original) => original.clone(),
            },
            EntryType::Regular | EntryType::Continuous if !is_pax_sparse(entry)? => {
                let (mode, modified) = (entry.header().mode()?, entry.header().mtime()?);
                self.save(&mut *entry, mode, modified)?
            }
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                bail!("sparse entries are not supported; make the layer without tar's --sparse")
            }
            // A node has its own `/dev`, and no store could open a device elsewhere.
            EntryType::XGlobalHeader | EntryType::Fifo | EntryType::Char | EntryType::Block => return Ok(()),
            other => bail!("entries of type {other:?} are not supported"),
        };
        self.tree.insert(path.clone(), added)?;
        if let (Ok(mode), Ok(modified)) = (entry.header().mode(), entry.header().mtime()) {
            self.tree.set_attributes(&path, Attributes { mode, modified: time(modified) });
        }
        Ok(())
    }

    /// `modified` is in seconds. Python and Java compare it with what their caches record.
    pub fn save(&mut self, mut contents: impl Read, mode: u32, modified: u64) -> Result<Entry> {
        self.files += 1;
        if let Some(folder) = &self.folder {
            let mut file = File::create_new(folder.join(self.files.to_string()))?;
            io::copy(&mut contents, &mut file)?;
            file.set_permissions(Permissions::from_mode(if mode & 0o111 == 0 { 0o644 } else { 0o755 }))?;
            file.set_modified(time(modified))?;
        }
        Ok(Entry::File(self.files))
    }
}

/// Such an entry looks like a regular file, but holds only the parts that are not holes, and perhaps under another name.
fn is_pax_sparse(entry: &mut tar::Entry<impl Read>) -> io::Result<bool> {
    let mut records = entry.pax_extensions()?.into_iter().flatten().flatten();
    Ok(records.any(|record| record.key_bytes().starts_with(b"GNU.sparse.")))
}

fn time(seconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds.min(u32::MAX.into()))
}

/// Detects the compression from the first bytes, since `docker save` records no media type.
fn decompress<'a>(blob: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut blob = BufReader::with_capacity(1 << 16, blob);
    Ok(match blob.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(blob)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(blob)?),
        _ => Box::new(blob),
    })
}

struct Cancellable<'a, R> {
    from: R,
    cancelled: &'a AtomicBool,
}

impl<R: Read> Read for Cancellable<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.cancelled.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the unpacking was cancelled")),
            false => self.from.read(buffer),
        }
    }
}

/// Fails once more than the allowance has been read.
struct Metered<'a, R> {
    from: R,
    allowance: &'a Cell<u64>,
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.from.read(buffer)?;
        let too_long = || io::Error::other(format!("a header is longer than {MAX_HEADER_BYTES} bytes"));
        self.allowance.set(self.allowance.get().checked_sub(length as u64).ok_or_else(too_long)?);
        Ok(length)
    }
}
