//! A node's disk: its rendered files, its faults, and copies of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use fault_protocol::{DATA, DiskFault, DiskFaultKind, Evidence};
use node_model::archive::{Candidate, write_newest};
use node_model::paths::{place, placed};
use node_model::{canary, damage};
use sim_supervisor::{FileEntry, FileKind, NodeIndex, Simulation};

/// A guest can give a file any time. No archive can hold a later one than this.
const LATEST_TIME: Duration = Duration::from_secs(1 << 40);

pub struct Disk {
    node: NodeIndex,
    /// What the next wipe renders.
    rendered: BTreeMap<PathBuf, String>,
    /// Those of the files that are written again at the next start.
    outdated: BTreeSet<PathBuf>,
}

impl Disk {
    pub fn new(node: NodeIndex) -> Disk {
        Disk { node, rendered: BTreeMap::new(), outdated: BTreeSet::new() }
    }

    pub fn configure(&mut self, rendered: &BTreeMap<String, String>, outdated: &[String]) -> Result<()> {
        self.rendered = placed(rendered)?;
        outdated.iter().try_for_each(|name| place(name).map(|path| _ = self.outdated.insert(path)))
    }

    pub fn render(&mut self, simulation: &mut Simulation) -> Result<()> {
        self.outdated = self.rendered.keys().cloned().collect();
        self.rewrite_outdated(simulation)
    }

    pub fn rewrite_outdated(&mut self, simulation: &mut Simulation) -> Result<()> {
        for (path, text) in self.rendered.iter().filter(|(path, _)| self.outdated.contains(*path)) {
            simulation.write_file(self.node, &path.to_string_lossy(), text.as_bytes())?;
        }
        self.outdated.clear();
        Ok(())
    }

    /// The files that the store made and that one of the patterns names, in order. With no pattern, all.
    pub fn written(&self, simulation: &mut Simulation, patterns: &[String]) -> Result<Vec<OsString>> {
        let files = simulation.list_files(self.node)?.into_iter().filter(|entry| self.is_stores_file(entry));
        let named = damage::matching(files.map(|entry| entry.path.into()).collect(), patterns);
        Ok(named.into_iter().map(PathBuf::into_os_string).collect())
    }

    fn is_stores_file(&self, entry: &FileEntry) -> bool {
        matches!(entry.kind, FileKind::Regular { .. }) && !self.rendered.contains_key(Path::new(&entry.path))
    }

    pub fn wipe(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        let before = self.written(simulation, &[])?.len();
        simulation.wipe(self.node)?;
        self.render(simulation)?;
        Ok(match self.written(simulation, &[])?.len() {
            0 => Evidence::confirmed(format!(
                "the disk held {before} of the store's files, and now holds none"
            )),
            left => Evidence::unconfirmed(format!("{left} files are still on the disk")),
        })
    }

    pub fn inject(&self, simulation: &mut Simulation, fault: DiskFault) -> Result<Evidence> {
        simulation.inject_disk_fault(self.node, fault.clone())?;
        Ok(canary::confirm_injection(&fault, |request| self.try_canary(simulation, request)))
    }

    pub fn heal(&self, simulation: &mut Simulation, kind: DiskFaultKind) -> Result<Evidence> {
        simulation.heal_disk_fault(self.node, kind)?;
        Ok(canary::confirm_heal(kind, |request| self.try_canary(simulation, request)))
    }

    fn try_canary(&self, simulation: &mut Simulation, request: canary::Request) -> io::Result<()> {
        match simulation.try_canary(self.node, request).map_err(io::Error::other)? {
            0 => Ok(()),
            errno => Err(io::Error::from_raw_os_error(errno as i32)),
        }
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
