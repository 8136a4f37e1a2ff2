//! The end of threads and processes, and waiting for it.

use libc::*;
use sim_protocol::{Event, Exit};

use super::{Pid, SignalInfo};
use crate::Kernel;
use crate::abi::{Outcome, Restart, Stop, ensure, fail};
use crate::clock::NEVER;

const RUSAGE_WORDS: usize = 18;
/// No process is ever stopped or traced, so these add nothing.
const IGNORED_OPTIONS: i32 = WUNTRACED | WCONTINUED | __WALL | __WNOTHREAD;

impl Kernel {
    pub(crate) fn exit_thread(&mut self, code: u8) -> Outcome {
        if self.process().threads.len() == 1 {
            return self.exit_group(code);
        }
        let address = self.thread().id_to_clear;
        if address != 0 && self.write_u32(address, 0).is_ok() {
            self.wake_futex(self.futex_key(address, false), 1, u32::MAX);
        }
        self.remove_thread(self.current.thread);
        Err(Stop::Diverted)
    }

    pub(crate) fn exit_group(&mut self, code: u8) -> Outcome {
        self.end_process(self.current.process, Exit::Code(code));
        Err(Stop::Diverted)
    }

    pub(super) fn remove_thread(&mut self, id: Pid) {
        self.end_call(id);
        self.abandon_robust_mutexes(id);
        self.suspend(id, NEVER);
        let process = self.threads[id].process;
        self.threads.remove(id);
        self.processes[process].threads.retain(|&other| other != id);
    }

    /// Does nothing to a process that has ended.
    pub(crate) fn end_process(&mut self, pid: Pid, exit: Exit) {
        let Some(process) = self.processes.get_mut(pid).filter(|process| process.exit.is_none()) else {
            return;
        };
        process.exit = Some(exit);
        self.timers.cancel(&mut process.alarm.timer);
        let (node, guest, space, directory) =
            (process.node, process.guest, process.space, process.directory.clone());
        process.threads.clone().into_iter().for_each(|thread| self.remove_thread(thread));
        self.leave_space(space);
        self.delete_posix_timers(pid);
        self.close_all_descriptors(pid);
        self.release_place(&directory);
        self.release_vfork_caller(pid);
        for child in self.nodes[node].processes.clone() {
            if self.processes[child].parent == Some(pid) {
                self.processes[child].parent = None;
                if self.processes[child].exit.is_some() {
                    self.reap(child);
                }
            }
        }
        let is_server = self.nodes[node].server.process.take_if(|server| *server == pid).is_some();
        let is_failed_worker = self.nodes[node].server.workers.remove(&pid) && exit != Exit::Code(0);
        if self.guests[&guest].first_process == pid {
            self.emit(Event::Exited { guest, exit });
        } else if is_server || is_failed_worker {
            self.emit(Event::ChildExited { guest, exit, is_server: true });
        } else if self.nodes[node].spec.port.is_some() && matches!(exit, Exit::Signal(_)) {
            self.emit(Event::ChildExited { guest, exit, is_server: false });
        }
        if is_server {
            self.find_server(node);
        }
        let Some(parent) = self.processes[pid].parent else { return self.reap(pid) };
        if super::signals::discards_children(&self.processes[parent].actions) {
            self.reap(pid);
        }
        self.signal_process(parent, SignalInfo::of_child(pid, exit));
        for thread in self.processes.get(parent).map(|parent| parent.threads.clone()).unwrap_or_default() {
            if self.threads[thread].call.as_ref().is_some_and(|call| call.awaits_child) {
                self.wake(thread);
            }
        }
    }

    fn reap(&mut self, pid: Pid) {
        if let Some(process) = self.processes.remove(pid) {
            self.nodes[process.node].processes.remove(&pid);
        }
    }

    /// A child that has ended. `target` is as for `wait4`. `None` if there is none yet, and the caller will not wait.
    fn await_child(&mut self, target: i32, options: i32) -> Outcome<Option<(Pid, Exit)>> {
        let is_wanted = |&pid: &Pid| {
            let child = &self.processes[pid];
            child.parent == Some(self.current.process)
                && match target {
                    -1 => true,
                    0 => child.group == self.process().group,
                    1.. => pid.0 == target as u32,
                    _ => child.group.0 == target.unsigned_abs(),
                }
        };
        let children: Vec<Pid> = self.node().processes.iter().copied().filter(is_wanted).collect();
        ensure(!children.is_empty(), ECHILD)?;
        let ended = children.into_iter().find_map(|pid| Some((pid, self.processes[pid].exit?)));
        match ended {
            Some((pid, _)) if options & WNOWAIT == 0 => self.reap(pid),
            None if options & WNOHANG == 0 => {
                self.call_mut().awaits_child = true;
                return self.wait(Restart::IfAsked);
            }
            _ => {}
        }
        Ok(ended)
    }

    pub(crate) fn wait4(&mut self, target: i32, status: u64, options: i32, usage: u64) -> Outcome {
        ensure(options & !(WNOHANG | IGNORED_OPTIONS) == 0, EINVAL)?;
        let Some((pid, exit)) = self.await_child(target, options)? else { return Ok(0) };
        if status != 0 {
            let word = match exit {
                Exit::Code(code) => u32::from(code) << 8,
                Exit::Signal(signal) => signal as u32,
            };
            self.write_u32(status, word)?;
        }
        self.offer_words(usage, [0; RUSAGE_WORDS]).map(|()| pid.0.into())
    }

    pub(crate) fn waitid(&mut self, kind: u32, id: i32, info: u64, options: i32, usage: u64) -> Outcome {
        ensure(
            options & !(WNOHANG | WEXITED | WNOWAIT | IGNORED_OPTIONS) == 0 && options & WEXITED != 0,
            EINVAL,
        )?;
        let target = match kind {
            P_ALL => -1,
            P_PID if id > 0 => id,
            P_PGID if id > 1 => -id,
            _ => return fail(EINVAL),
        };
        let ended = self.await_child(target, options)?;
        self.offer_words(info, ended.map_or([0; 16], |(pid, exit)| SignalInfo::of_child(pid, exit).words()))?;
        self.offer_words(usage, [0; RUSAGE_WORDS]).map(|()| 0)
    }
}
