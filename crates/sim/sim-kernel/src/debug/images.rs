//! A process's registers and memory, for its core file.

use std::ffi::OsString;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;

use sim_loader::PAGE;
use sim_protocol::{Mapping, MemoryPiece, ProcessImage, ThreadImage};

use crate::Kernel;
use crate::context::{FIXED_FLAGS, USER_FLAGS};
use crate::memory::Backing;
use crate::process::Pid;

const FXSAVE_BYTES: usize = 512;
const MAX_PIECE_BYTES: usize = 1 << 20;
/// One request looks at no more than this, so that it is answered in well under a second.
const MAX_SCANNED_BYTES: u64 = 256 << 20;

impl Kernel {
    pub(super) fn live_process(&self, pid: u32) -> Result<Pid, String> {
        let process = self.processes.get(Pid(pid)).filter(|process| process.exit.is_none());
        process.map(|_| Pid(pid)).ok_or_else(|| format!("there is no process {pid}"))
    }

    pub(super) fn image_of(&self, pid: Pid) -> ProcessImage {
        let process = &self.processes[pid];
        let layout = &self.spaces[process.space].layout;
        let thread = |&id: &Pid| {
            let context = &self.threads[id].context;
            ThreadImage {
                id: id.0,
                registers: context.registers,
                rip: layout.outside_stubs(context.rip),
                flags: context.flags & USER_FLAGS | FIXED_FLAGS,
                fs: context.fs,
                floating_point: context.export_vector_state()[..FXSAVE_BYTES].to_vec(),
            }
        };
        let mut threads = Vec::from_iter(process.threads.iter().map(thread));
        threads.sort_by_key(|thread| thread.id != self.current.thread.0);
        let is_saved = |backing: &Backing| match backing {
            Backing::Code(_) => false,
            Backing::Shared { object, .. } => object.file.is_none(),
            _ => true,
        };
        let areas =
            layout.areas.iter().filter(|area| area.protection != libc::PROT_NONE && is_saved(&area.backing));
        ProcessImage {
            arguments: process.arguments.iter().cloned().map(OsString::from_vec).collect(),
            auxiliary: layout.auxiliary.clone(),
            threads,
            mappings: areas
                .map(|it| Mapping { addresses: it.range.clone(), protection: it.protection })
                .collect(),
        }
    }

    /// The memory is that of the real process in which this is called.
    pub(super) fn read_own_memory(&self, range: Range<u64>) -> MemoryPiece {
        let (mut piece, mut page) =
            (MemoryPiece { address: range.start, bytes: Vec::new() }, [0; PAGE as usize]);
        let end = range.end.min(range.start.saturating_add(MAX_SCANNED_BYTES));
        for address in (range.start..end).step_by(PAGE as usize) {
            let page = &mut page[..PAGE.min(end - address) as usize];
            if self.host.read_memory(address, page) && *page != [0; PAGE as usize][..page.len()] {
                piece.bytes.extend_from_slice(page);
            } else if piece.bytes.is_empty() {
                piece.address = address + page.len() as u64;
            } else {
                break;
            }
            if piece.bytes.len() >= MAX_PIECE_BYTES {
                break;
            }
        }
        piece
    }
}
