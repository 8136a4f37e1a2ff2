//! The life of a system call: begun, attempted until it no longer blocks, and ended.

mod dispatch;
mod refused;

use syscalls::Sysno;

use crate::Kernel;
use crate::abi::{Outcome, Stop, unsupported};
use crate::clock::Deadline;
use crate::context::RAX;
use crate::files::FileId;
use crate::process::{FutexKey, Pid};
use crate::stalls::Point;

const SYSCALL_BYTES: u64 = 2;

/// What a call remembers from one attempt to the next.
#[derive(Default)]
pub struct Call {
    number: u32,
    /// Set if another thread has completed the call.
    result: Option<u64>,
    pub deadline: Option<Deadline>,
    /// The bytes that it has transferred, or else the steps that it has taken.
    pub progress: usize,
    /// The file that it waits for, to which it has a reference.
    pub file: Option<FileId>,
    /// The same, for `poll` and `select`.
    pub polled: Vec<FileId>,
    pub lingers_for: Option<crate::net::EndId>,
    /// The lock on a range of a file that it waits for.
    pub lock: Option<crate::fs::Lock>,
    pub futex: Option<FutexKey>,
    pub sync: crate::fs::SyncState,
    pub awaited_signals: u64,
    pub awaits_child: bool,
}

impl Kernel {
    pub(crate) fn call(&self) -> &Call {
        self.thread().call.as_ref().expect("the current thread is in a call")
    }

    pub(crate) fn call_mut(&mut self) -> &mut Call {
        self.thread_mut().call.as_mut().expect("the current thread is in a call")
    }

    pub(crate) fn count_calls(&mut self, calls: u32) {
        self.counters.calls += u64::from(calls);
        self.node_mut().state.calls += u64::from(calls);
    }

    pub(crate) fn begin_call(&mut self) {
        self.count_calls(1);
        let thread = self.thread_mut();
        let number = thread.context.registers[RAX] as u32;
        (thread.call, thread.cycles) = (Some(Call { number, ..Call::default() }), 0);
        if number != Sysno::sched_yield as u32 {
            thread.spins = 0;
        }
        if !self.may_stall(Point::BeforeCall, number) {
            self.attempt_call();
        }
    }

    pub(crate) fn attempt_call(&mut self) {
        let (number, arguments) = (self.call().number, self.thread().context.arguments());
        let sysno = Sysno::new(number as usize);
        let outcome = match (self.call().result, sysno) {
            (Some(result), _) => Ok(result),
            (None, Some(sysno)) => self.dispatch(sysno, arguments),
            // Linux has given out no such number yet, or did so long after this kernel's version.
            (None, None) if number < 1 << 30 => Err(Stop::Errno(libc::ENOSYS)),
            (None, None) => unsupported("x32 system calls"),
        };
        if !matches!(outcome, Err(Stop::Blocked)) {
            self.finish_call(sysno.map_or("an unknown call", |sysno| sysno.name()), arguments, outcome);
        }
        self.attend_to_disk(self.current.node);
    }

    fn finish_call(&mut self, name: &str, arguments: [u64; 6], outcome: Outcome) {
        let id = self.current.thread;
        let is_alive = self.threads.get(id).is_some_and(|thread| thread.call.is_some());
        let error = |errno: i32| Some(-i64::from(errno) as u64);
        let is_interrupted = matches!(outcome, Err(Stop::Interrupted(_)));
        let result = match outcome {
            Ok(value) => Some(value),
            Err(Stop::Errno(errno)) => error(errno),
            Err(Stop::Interrupted(restart)) if self.restarts(restart) => {
                // `rax` still has the call's number.
                self.context().rip -= SYSCALL_BYTES;
                None
            }
            Err(Stop::Interrupted(_)) => error(libc::EINTR),
            Err(Stop::Diverted) => None,
            Err(stop) => return self.end_if_failed(name, Err(stop)),
        };
        if is_alive {
            let number = self.call().number;
            self.end_call(id);
            if let Some(result) = result {
                self.context().registers[RAX] = result;
            }
            if !is_interrupted {
                self.restore_signal_mask();
                if result.is_some() {
                    self.may_stall(Point::AfterCall, number);
                }
            }
        }
        self.record(name, arguments, result.unwrap_or(0));
    }

    pub(crate) fn end_call(&mut self, thread: Pid) {
        let Some(call) = self.threads[thread].call.take() else { return };
        call.futex.into_iter().for_each(|key| self.futexes.remove(key, thread));
        call.file.into_iter().chain(call.polled).for_each(|file| self.release_file(file));
    }

    /// Gives another thread's blocked call its result.
    pub(crate) fn complete_call(&mut self, thread: Pid, result: u64) {
        if let Some(call) = self.threads.get_mut(thread).and_then(|thread| thread.call.as_mut()) {
            (call.result, call.futex) = (Some(result), None);
            self.wake(thread);
        }
    }
}
