//! Copies of a node's disk, in the real engine's formats.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use fault_protocol::{CONFIG, DATA};
use node_model::archive::{Candidate, write_newest};
use node_model::saved_disk::{DAMAGE_LIST, Packer, SavedFile};
use sim_supervisor::{FileEntry, FileKind, NodeIndex, Simulation};

use super::disk::Disk;

/// A guest can give a file any time. No archive can hold a later one than this.
const LATEST_TIME: Duration = Duration::from_secs(1 << 40);

impl Disk {
    /// The archive has no list of damaged files, so a later run takes any of them for damaged.
    pub fn save_whole(&self, simulation: &mut Simulation, limit: u64, to: impl Write) -> Result<()> {
        ensure!(simulation.inspect(self.node)?.processes == 0, "the store is running");
        let (entries, mut packer) = (simulation.list_files(self.node)?, Packer::new(to, limit));
        for (path, text) in
            self.installed.iter().filter(|(path, _)| entries.iter().all(|it| it.path != **path))
        {
            packer.append_removed(path, Some(text), None)?;
        }
        for entry in &entries {
            let path = Path::new(&entry.path);
            let rendered = self.installed.get(path).map(String::as_str);
            let is_as_rendered = rendered.is_some_and(|text| {
                size(entry) == text.len() as u64
                    && io::read_to_string(Contents::of(simulation, self.node, entry))
                        .is_ok_and(|found| found == text)
            });
            if is_as_rendered || path == Path::new(CONFIG).join(DAMAGE_LIST) {
                continue;
            }
            let modified = entry.modified.min(LATEST_TIME);
            let file = SavedFile {
                header: header(entry),
                inode: (0, entry.inode),
                modified: (modified.as_secs().cast_signed(), modified.subsec_nanos().into()),
                has_holes: matches!(entry.kind, FileKind::Regular { has_holes: true, .. }),
                link_target: if let FileKind::Symlink(target) = &entry.kind {
                    Some(target.into())
                } else {
                    None
                },
                rendered,
                comments: Vec::new(),
            };
            packer.append(path, file, || Ok(Contents::of(simulation, self.node, entry)))?;
        }
        packer.finish()
    }

    pub fn snapshot(&self, simulation: &mut Simulation, limit: u64, to: impl Write) -> Result<()> {
        let entries = simulation.list_files(self.node)?;
        let entries = BTreeMap::from_iter(entries.iter().map(|entry| (Path::new(&entry.path), entry)));
        let parents = BTreeSet::from_iter(entries.keys().filter_map(|path| path.parent()));
        let is_empty = |path: &Path| entries[path].kind == FileKind::Directory && !parents.contains(path);
        let directories = entries
            .keys()
            .filter(|path| path.parent().is_some_and(|it| it.starts_with(DATA)) && is_empty(path));
        let candidate = |entry: &&FileEntry| {
            let modified = UNIX_EPOCH + entry.modified.min(LATEST_TIME);
            self.is_stores_file(entry).then(|| Candidate {
                path: entry.path.clone().into(),
                bytes: size(entry),
                modified,
            })
        };
        let files = entries.values().filter_map(candidate).collect();
        write_newest(files, directories.map(PathBuf::from).collect(), limit, to, |archive, path| {
            let contents = Contents::of(simulation, self.node, entries[path]);
            Ok(archive.append_data(&mut header(entries[path]), path.strip_prefix("/")?, contents)?)
        })
    }
}

fn size(entry: &FileEntry) -> u64 {
    if let FileKind::Regular { bytes, .. } = entry.kind { bytes } else { 0 }
}

fn header(entry: &FileEntry) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.set_entry_type(match entry.kind {
        FileKind::Regular { .. } => tar::EntryType::Regular,
        FileKind::Directory => tar::EntryType::Directory,
        FileKind::Symlink(_) => tar::EntryType::Symlink,
    });
    header.set_mode(entry.mode.into());
    header.set_mtime(entry.modified.min(LATEST_TIME).as_secs());
    header.set_size(size(entry));
    header
}

/// Reads exactly as many bytes of a file as its entry says that it has.
struct Contents<'a> {
    simulation: &'a mut Simulation,
    node: NodeIndex,
    entry: &'a FileEntry,
    /// Where the `piece` ends in the file.
    offset: u64,
    piece: io::Cursor<Vec<u8>>,
}

impl<'a> Contents<'a> {
    fn of(simulation: &'a mut Simulation, node: NodeIndex, entry: &'a FileEntry) -> impl Read {
        Contents { simulation, node, entry, offset: 0, piece: io::Cursor::default() }.take(size(entry))
    }
}

impl Read for Contents<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            let piece = self
                .simulation
                .read_file(self.node, &self.entry.path, self.offset)
                .map_err(io::Error::other)?;
            if piece.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.offset += piece.len() as u64;
            self.piece = io::Cursor::new(piece);
        }
        self.piece.read(buffer)
    }
}
