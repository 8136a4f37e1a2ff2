//! Processes and threads.

mod clone;
mod exec;
mod exit;
mod frames;
mod futex;
mod identity;
mod posix_timers;
mod robust;
mod signal_files;
mod signals;
mod sleep;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use sim_protocol::{Exit, GuestId, NodeIndex, ProcessEntry};

pub use self::exec::Executable;
pub use self::futex::{FutexKey, Futexes};
pub use self::identity::{MAX_DESCRIPTORS, MEMORY_BYTES, USER};
pub use self::signals::{MAX_SIGNAL, SignalInfo};
use crate::calls::Call;
use crate::clock::Nanos;
use crate::files::Descriptors;
use crate::fs::Place;
use crate::table::id;
use crate::timers::TimerKey;
use crate::{Context, Kernel, SpaceId};

/// Low numbers are avoided, since programs treat 1 as init.
pub const FIRST_PID: usize = 100;

id!(
    /// A thread's id. A process has that of its first thread.
    Pid
);

pub struct Process {
    pub node: NodeIndex,
    pub guest: GuestId,
    pub space: SpaceId,
    /// `None` if the supervisor started it, or if its parent has ended.
    pub parent: Option<Pid>,
    /// The thread that waits in `vfork` for it.
    vfork_caller: Option<Pid>,
    group: Pid,
    session: Pid,
    pub threads: Vec<Pid>,
    pub descriptors: Descriptors,
    pub directory: Place,
    pub umask: u32,
    /// The path of its program, with no link.
    pub program: Vec<u8>,
    pub arguments: Vec<Vec<u8>>,
    limits: identity::Limits,
    actions: signals::Actions,
    /// Signals that every thread blocked when they were sent.
    pending: Vec<SignalInfo>,
    alarm: sleep::Alarm,
    pub started_at: Nanos,
    posix_timers: posix_timers::PosixTimers,
    pub cpu_time: Nanos,
    /// Set once it has ended. It then stays until its parent waits for it.
    pub exit: Option<Exit>,
}

pub struct Thread {
    pub context: Context,
    pub process: Pid,
    pub is_runnable: bool,
    pub timer: Option<TimerKey>,
    pub call: Option<Call>,
    /// How often it has spun or yielded since its last other call.
    pub spins: u32,
    /// How often it has been found in a busy wait since its last call.
    pub cycles: u32,
    pub stall: crate::stalls::ThreadStall,
    /// Where its id is stored before it first runs.
    pub id_to_store: Option<u64>,
    /// The futex that is cleared when it exits, or 0.
    id_to_clear: u64,
    robust: robust::RobustList,
    pub name: [u8; 16],
    signals: signals::ThreadSignals,
}

impl Kernel {
    /// Makes a runnable thread. Its id must be the next, or else that of a process which has no thread.
    fn add_thread(&mut self, id: Pid, process: Pid, context: Context, mask: u64) {
        let program = self.processes[process].program.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        let thread = Thread {
            context,
            process,
            is_runnable: false,
            timer: None,
            call: None,
            spins: 0,
            cycles: 0,
            stall: Default::default(),
            id_to_store: None,
            id_to_clear: 0,
            robust: Default::default(),
            name: identity::thread_name(program),
            signals: signals::ThreadSignals::blocking(mask),
        };
        self.threads.insert(id, thread);
        self.processes[process].threads.push(id);
        self.wake(id);
    }

    fn add_process(&mut self, pid: Pid, process: Process) {
        self.nodes[process.node].processes.insert(pid);
        self.hold_place(&process.directory);
        self.processes.insert(pid, process);
    }

    pub(crate) fn list_processes(&self, node: NodeIndex) -> Vec<ProcessEntry> {
        let entry = |pid: Pid| {
            let process = &self.processes[pid];
            let blocks = |&thread: &Pid| self.threads[thread].signals.mask & signals::bit(libc::SIGTERM) != 0;
            ProcessEntry {
                pid: pid.0,
                parent: process.parent.map(|parent| parent.0),
                guest: process.guest,
                program: OsStr::from_bytes(&process.program).to_owned(),
                threads: process.threads.len() as u32,
                is_server: self.nodes[node].server.process == Some(pid),
                catches_sigterm: process.actions[libc::SIGTERM as usize].has_handler(),
                blocks_sigterm: process.threads.iter().any(blocks),
            }
        };
        self.live_processes(node).into_iter().map(entry).collect()
    }

    /// A process of the current node. 0 means the current one.
    fn find_process(&self, pid: i32) -> crate::abi::Outcome<Pid> {
        let id = if pid == 0 { self.current.process } else { Pid(pid as u32) };
        let pid = self.threads.get(id).map_or(id, |thread| thread.process);
        Ok(self.node().processes.get(&pid).copied().ok_or(libc::ESRCH)?)
    }
}
