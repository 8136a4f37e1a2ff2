//! Notes when any guest first runs each of some instructions, for code coverage, and leaves the trace as it would have been.
//!
//! A probe is a breakpoint that fires once in each process. Its trap takes no virtual time and draws nothing. Where the kernel has
//! a breakpoint of its own, the probe is hit when that is.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use libc::{EINVAL, ENOEXEC};
use sim_loader::Sites;

use super::areas::{Area, Backing};
use super::code::BREAKPOINT;
use crate::Kernel;
use crate::abi::Outcome;
use crate::clock::Nanos;

pub struct ProbedFile {
    /// Each mapping of the file has the same.
    sites: Rc<Sites>,
    /// In the order of their offsets.
    probes: Vec<Probe>,
}

struct Probe {
    offset: u64,
    /// What the breakpoint replaces.
    first_byte: u8,
    first_hit: Option<Nanos>,
}

/// The addresses of a process's atomic instructions that have a breakpoint for a probe alone.
pub type ProbedAtomics = BTreeSet<u64>;

impl Kernel {
    /// Probes a file of the host's wherever it is mapped from now on, and returns its number.
    pub(crate) fn add_probes(&mut self, path: &str, offsets: &[u64]) -> Outcome {
        crate::abi::ensure(offsets.is_sorted(), EINVAL)?;
        let place = self.host_place(path.as_bytes())?;
        let sites = self.sites_of(&place)?.ok_or(ENOEXEC)?;
        let probes = self.inspect_place(&place, |bytes| {
            let probe = |&offset: &u64| {
                Some(Probe { offset, first_byte: *bytes.get(offset as usize)?, first_hit: None })
            };
            offsets.iter().map(probe).collect::<Option<_>>()
        })?;
        self.probed_files.push(ProbedFile { sites, probes: probes.ok_or(EINVAL)? });
        Ok(self.probed_files.len() as u64 - 1)
    }

    pub(crate) fn first_hits(&self, file: u64) -> Option<Vec<Option<Duration>>> {
        let probes = self.probed_files.get(file as usize)?.probes.iter();
        Some(probes.map(|probe| probe.first_hit.map(Duration::from_nanos)).collect())
    }

    /// Call it when the area has been mapped, before it gets any other breakpoint.
    pub(super) fn set_probes(&mut self, area: &Area) -> Outcome<()> {
        let Backing::Code(sites) = &area.backing else { return Ok(()) };
        let Some(file) = self.probed_files.iter().find(|file| Rc::ptr_eq(&file.sites, sites)) else {
            return Ok(());
        };
        let offsets =
            Vec::from_iter(file.probes.iter().filter(|it| it.first_hit.is_none()).map(|it| it.offset));
        let probed_atomics = sites.atomics.iter().filter(|site| offsets.binary_search(&site.offset).is_ok());
        self.layout().probed_atomics.extend(probed_atomics.map(|site| site.offset.wrapping_add(area.origin)));
        self.write_breakpoints(area, offsets.into_iter())
    }

    fn probe_at(&mut self, address: u64) -> Option<&mut Probe> {
        let (sites, offset) = self.sites_at(address).filter(|_| !self.probed_files.is_empty())?;
        let file = self.probed_files.iter().position(|file| Rc::ptr_eq(&file.sites, sites))?;
        let probes = &mut self.probed_files[file].probes;
        let index = probes.binary_search_by_key(&offset, |probe| probe.offset).ok()?;
        Some(&mut probes[index])
    }

    /// Notes that the instruction is about to run, and returns its first byte if it has a probe.
    pub(super) fn note_hit(&mut self, address: u64) -> Option<u8> {
        let (now, probe) = (self.now, self.probe_at(address)?);
        probe.first_hit.get_or_insert(now);
        Some(probe.first_byte)
    }

    /// Returns whether the breakpoint that the current thread has just met was there for a probe alone. If so it is gone.
    pub(crate) fn pass_probe(&mut self) -> bool {
        let address = self.thread().context.rip.wrapping_sub(1);
        let Some(first_byte) = self.note_hit(address).filter(|&byte| byte != BREAKPOINT) else {
            return false;
        };
        let is_kernels = self.replaced_instruction(address).is_some()
            || self.atomic_at(address).is_some() && !self.layout().probed_atomics.remove(&address);
        if is_kernels || self.write_bytes(address, &[first_byte]).is_err() {
            return false;
        }
        self.context().rip = address;
        true
    }

    /// An instruction as its file has it, whether or not a probe has replaced its first byte.
    pub(super) fn read_instruction(&mut self, address: u64, length: usize) -> Outcome<Vec<u8>> {
        let mut bytes = self.read_bytes(address, length)?;
        if let Some(probe) = self.probe_at(address).filter(|_| bytes[0] == BREAKPOINT) {
            bytes[0] = probe.first_byte;
        }
        Ok(bytes)
    }
}
