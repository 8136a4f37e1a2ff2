//! Learns when each of many instructions of a program first runs, in any process.
//!
//! The probes are uprobes, which belong to the program's file, so they outlive a kill and no process can see them. A hit
//! costs a trap, which would slow a hot loop several hundred times. Linux can remove only all of a link's probes at once,
//! and slowly. So a thread writes the original byte back into each process's memory, and leaves the probe registered.
//! A new process gets every probe again, and gives itself away by hitting one that was already hit.
//! journal/code-coverage.md has the alternatives.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::{self, File, Metadata};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::inside::bpf::{self, Helper, Instruction, Map};

const BREAKPOINT: u8 = 0xcc;
const PAGE: u64 = 4096;
/// A loop that runs for the first time is slow until the next poll. New code comes in bursts, so polls are quick after a hit.
const QUICK_POLL: Duration = Duration::from_micros(500);
const SLOW_POLL: Duration = Duration::from_millis(4);

/// Dropping it removes the probes.
pub struct CodeProbes {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<Option<Instant>>>,
}

impl CodeProbes {
    /// Probes every process that runs this very file, so give it a private copy. `offsets` are in order, and each is the
    /// first byte of an instruction.
    pub fn attach(program: &Path, offsets: Vec<u64>) -> Result<CodeProbes> {
        check_code_is_writable().context("this kernel lets no process write code through /proc/PID/mem")?;
        let mut remover = Remover::attach(program, offsets)?;
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().name("code probes".into()).spawn(move || {
            // The store waits for this thread. Without the priority it is only slower on a busy machine.
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), -10).ok();
            let mut pause = SLOW_POLL;
            while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                pause = if remover.poll() { QUICK_POLL } else { SLOW_POLL.min(pause * 2) };
            }
            remover.poll();
            remover.first_hits
        })?;
        Ok(CodeProbes { stop, thread })
    }

    /// For each offset, a time within a few milliseconds after its first hit.
    pub fn finish(self) -> Vec<Option<Instant>> {
        drop(self.stop);
        self.thread.join().expect("the thread that removes probes has panicked")
    }
}

/// Writes one of this program's own read-only bytes over itself.
fn check_code_is_writable() -> std::io::Result<()> {
    static CONSTANT: [u8; 1] = [1];
    File::options().write(true).open("/proc/self/mem")?.write_all_at(&CONSTANT, CONSTANT.as_ptr() as u64)
}

struct Remover {
    program: Metadata,
    offsets: Vec<u64>,
    original_bytes: Vec<u8>,
    first_hits: Vec<Option<Instant>>,
    /// The indexes of the probes that were hit. While a probe's counter in `reported` is set, it is not added again, so no
    /// flood of hits can push another out.
    hits: Map,
    reported: Map,
    /// The probes that the last poll removed. A thread may have been in the middle of one's trap.
    just_removed: Vec<usize>,
    processes: BTreeMap<u32, Process>,
    _link: OwnedFd,
}

impl Remover {
    fn attach(path: &Path, offsets: Vec<u64>) -> Result<Remover> {
        let bytes = fs::read(path)?;
        let original_bytes: Option<_> = offsets.iter().map(|&it| bytes.get(it as usize).copied()).collect();
        let original_bytes = original_bytes.context("a probe is outside the program")?;
        let (name, count) = (CString::new(path.as_os_str().as_bytes())?, u32::try_from(offsets.len())?);
        let attach = || {
            // Threads that hit a probe at the same instant may each add it.
            let (hits, reported) = (Map::queue(2 * count + 4096)?, Map::counters(count)?);
            let (index, counter) =
                (Instruction::Call(Helper::ProbeIndex), Instruction::Call(Helper::Find(&reported)));
            let unless_reported =
                [index, counter, Instruction::EndIf(0), Instruction::Read, Instruction::EndUnless(0)];
            let mark = [index, counter, Instruction::EndIf(0), Instruction::Increment];
            let report = [index, Instruction::Call(Helper::Push(&hits))];
            let link =
                bpf::attach_to_file(&name, &offsets, &[&unless_reported[..], &mark, &report].concat())?;
            nix::Result::Ok((hits, reported, link))
        };
        let (hits, reported, _link) = attach().context("uprobes need root, BPF and Linux 6.6")?;
        let (first_hits, (just_removed, processes)) = (vec![None; offsets.len()], Default::default());
        let program = path.metadata()?;
        Ok(Remover {
            program,
            offsets,
            original_bytes,
            first_hits,
            hits,
            reported,
            just_removed,
            processes,
            _link,
        })
    }

    /// Removes the probes that have been hit, and returns whether there was any.
    fn poll(&mut self) -> bool {
        let mut hit = Vec::from_iter(std::iter::from_fn(|| self.hits.pop()).map(|index| index as usize));
        hit.sort_unstable();
        hit.dedup();
        let (now, mut is_repeated) = (Instant::now(), false);
        for &index in &hit {
            is_repeated |= self.first_hits[index].is_some();
            self.first_hits[index].get_or_insert(now);
        }
        let mut processes = std::mem::take(&mut self.processes);
        processes.retain(|_, process| hit.is_empty() || self.remove(process, &hit));
        self.processes = processes;
        if is_repeated || !hit.is_empty() && self.processes.is_empty() {
            self.find_new_processes();
        }
        self.just_removed.iter().for_each(|&index| self.reported.clear(index as u32));
        self.just_removed = hit;
        !self.just_removed.is_empty()
    }

    fn find_new_processes(&mut self) {
        let all = fs::read_dir("/proc").into_iter().flatten().flatten();
        for pid in all.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            if !self.processes.contains_key(&pid)
                && let Some(process) = Process::running(&self.program, pid)
            {
                let hit = (0..self.offsets.len()).filter(|&index| self.first_hits[index].is_some());
                if self.remove(&process, &Vec::from_iter(hit)) {
                    self.processes.insert(pid, process);
                }
            }
        }
    }

    /// Returns false if the process has ended, or runs another program now.
    fn remove(&self, process: &Process, probes: &[usize]) -> bool {
        let is_one_page = |&a: &usize, &b: &usize| self.offsets[a] / PAGE == self.offsets[b] / PAGE;
        probes.chunk_by(is_one_page).all(|probes| {
            let start = self.offsets[probes[0]];
            let Some(address) = process.address_of(start) else { return true };
            let code = &mut [0; PAGE as usize][..=(self.offsets[probes[probes.len() - 1]] - start) as usize];
            if process.memory.read_exact_at(code, address).is_err() {
                return false;
            }
            // A running thread sees only the probes' bytes change, since the others are written as they were.
            let mut is_changed = false;
            for &index in probes {
                let byte = &mut code[(self.offsets[index] - start) as usize];
                if *byte == BREAKPOINT {
                    (*byte, is_changed) = (self.original_bytes[index], true);
                }
            }
            !is_changed || process.memory.write_all_at(code, address).is_ok()
        })
    }
}

struct Process {
    /// Linux ties this to one address space, so it reads nothing after an exit or an `exec`.
    memory: File,
    /// The offsets in the program's file of each executable mapping, with its address.
    code: Vec<(Range<u64>, u64)>,
}

impl Process {
    fn running(program: &Metadata, pid: u32) -> Option<Process> {
        let path = |name: &str| format!("/proc/{pid}/{name}");
        // Another machine's file server, or a node's held disk, may not answer.
        let flags = rustix::fs::AtFlags::STATX_DONT_SYNC;
        let runs =
            rustix::fs::statx(rustix::fs::CWD, path("exe"), flags, rustix::fs::StatxFlags::INO).ok()?;
        let device = rustix::fs::makedev(runs.stx_dev_major, runs.stx_dev_minor);
        ((device, runs.stx_ino) == (program.dev(), program.ino())).then_some(())?;

        let mapping = |line: &str| {
            let fields = Vec::from_iter(line.split(' '));
            let [addresses, "r-xp", offset, _, inode, ..] = fields[..] else { return None };
            let number = |digits| u64::from_str_radix(digits, 16).ok();
            let (start, end) = addresses.split_once('-')?;
            let (start, end, offset) = (number(start)?, number(end)?, number(offset)?);
            (inode.parse() == Ok(program.ino())).then_some((offset..offset + (end - start), start))
        };
        let read_code = || {
            let maps = fs::read(path("maps")).ok()?;
            Some(Vec::from_iter(String::from_utf8_lossy(&maps).lines().filter_map(mapping)))
        };
        let code = read_code()?;
        let memory = File::options().read(true).write(true).open(path("mem")).ok()?;
        // An `exec` may be under way, and the addresses must be those of the memory that was opened.
        (!code.is_empty() && read_code()? == code).then_some(Process { memory, code })
    }

    fn address_of(&self, offset: u64) -> Option<u64> {
        let (offsets, address) = self.code.iter().find(|(offsets, _)| offsets.contains(&offset))?;
        Some(address + (offset - offsets.start))
    }
}
