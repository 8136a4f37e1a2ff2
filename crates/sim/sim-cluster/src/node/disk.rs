//! A node's disk: its rendered files and its faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fault_protocol::{DiskFault, DiskFaultKind, Evidence};
use node_model::paths::{place, placed};
use node_model::{canary, damage};
use sim_supervisor::{FileEntry, FileKind, NodeIndex, Simulation};

pub struct Disk {
    pub(super) node: NodeIndex,
    /// The text that each file on the disk was rendered with.
    pub(super) installed: BTreeMap<PathBuf, String>,
    /// What the next wipe renders.
    rendered: BTreeMap<PathBuf, String>,
    /// Those of the files that are written again at the next start.
    outdated: BTreeSet<PathBuf>,
}

impl Disk {
    pub fn new(node: NodeIndex) -> Disk {
        Disk { node, installed: BTreeMap::new(), rendered: BTreeMap::new(), outdated: BTreeSet::new() }
    }

    pub fn configure(&mut self, rendered: &BTreeMap<String, String>, outdated: &[String]) -> Result<()> {
        self.rendered = placed(rendered)?;
        outdated.iter().try_for_each(|name| place(name).map(|path| _ = self.outdated.insert(path)))
    }

    pub fn render(&mut self, simulation: &mut Simulation) -> Result<()> {
        self.installed.clear();
        self.outdated = self.rendered.keys().cloned().collect();
        self.rewrite_outdated(simulation)
    }

    pub fn rewrite_outdated(&mut self, simulation: &mut Simulation) -> Result<()> {
        for (path, text) in self.rendered.iter().filter(|(path, _)| self.outdated.contains(*path)) {
            simulation.write_file(self.node, &path.to_string_lossy(), text.as_bytes())?;
            self.installed.insert(path.clone(), text.clone());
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

    pub(super) fn is_stores_file(&self, entry: &FileEntry) -> bool {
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
}
