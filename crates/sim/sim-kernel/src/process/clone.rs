//! New threads and processes.

use libc::*;

use super::{Pid, Process};
use crate::Kernel;
use crate::abi::{Outcome, ensure, only_flags, unsupported};
use crate::clock::NEVER;
use crate::context::{RAX, RSP};

const THREAD_FLAGS: i32 = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
const OPTIONAL_FLAGS: i32 = CLONE_SYSVSEM
    | CLONE_SETTLS
    | CLONE_PARENT_SETTID
    | CLONE_CHILD_SETTID
    | CLONE_CHILD_CLEARTID
    | CLONE_DETACHED;
const CLONE_PIDFD: i32 = 0x1000;

impl Kernel {
    pub(crate) fn clone_task(
        &mut self,
        flags: i32,
        stack: u64,
        [parent_id, child_id, tls]: [u64; 3],
    ) -> Outcome {
        // A `vfork` that is woken early waits on, until its child gives the call a result.
        if self.call().progress > 0 {
            return self.wait_uninterruptibly(NEVER);
        }
        // A kernel before 5.2 ignores this flag.
        let flags = flags & !CLONE_PIDFD;
        let (id, is_vfork) = (self.threads.next_id(), flags & CLONE_VFORK != 0);
        ensure(flags & CLONE_THREAD == 0 || flags & CLONE_SIGHAND != 0, EINVAL)?;
        let process = if flags & THREAD_FLAGS == THREAD_FLAGS {
            only_flags(flags, THREAD_FLAGS | OPTIONAL_FLAGS | CSIGNAL)?;
            self.set_all_breakpoints()?;
            self.current.process
        } else {
            only_flags(flags, OPTIONAL_FLAGS | CSIGNAL | CLONE_VFORK | if is_vfork { CLONE_VM } else { 0 })?;
            if flags & CSIGNAL != SIGCHLD {
                return unsupported("a child that ends with another signal than SIGCHLD");
            }
            self.fork(id, flags & CLONE_VM != 0, is_vfork)?;
            id
        };

        let mut context = self.thread().context.clone();
        context.registers[RAX] = 0;
        if stack != 0 {
            context.registers[RSP] = stack;
        }
        if flags & CLONE_SETTLS != 0 {
            context.fs = super::identity::thread_pointer(tls);
        }
        let (name, signals) = (self.thread().name, self.thread().signals.clone());
        self.add_thread(id, process, context, signals.mask);
        let thread = &mut self.threads[id];
        thread.name = name;
        thread.id_to_store = (flags & CLONE_CHILD_SETTID != 0).then_some(child_id);
        thread.id_to_clear = if flags & CLONE_CHILD_CLEARTID != 0 { child_id } else { 0 };
        if process == id {
            thread.signals.stack = signals.stack;
        }
        if flags & CLONE_PARENT_SETTID != 0 {
            // Linux ignores a bad address here too.
            let _ = self.write_u32(parent_id, id.0);
        }
        if is_vfork {
            self.call_mut().progress = 1;
            return self.wait_uninterruptibly(NEVER);
        }
        Ok(id.0.into())
    }

    fn fork(&mut self, pid: Pid, shares_memory: bool, is_vfork: bool) -> Outcome<()> {
        let space = if shares_memory { self.current.space } else { self.fork_space()? };
        self.space_mut().processes += u32::from(shares_memory);
        let (descriptors, parent) = (self.copy_descriptors(), self.process());
        let child = Process {
            space,
            parent: Some(self.current.process),
            vfork_caller: is_vfork.then_some(self.current.thread),
            threads: Vec::new(),
            descriptors,
            directory: parent.directory.clone(),
            program: parent.program.clone(),
            arguments: parent.arguments.clone(),
            pending: Vec::new(),
            alarm: Default::default(),
            started_at: self.now,
            posix_timers: Default::default(),
            cpu_time: 0,
            ..*parent
        };
        self.add_process(pid, child);
        Ok(())
    }

    /// Lets the thread that made this process with `vfork` go on.
    pub(super) fn release_vfork_caller(&mut self, pid: Pid) {
        if let Some(caller) = self.processes[pid].vfork_caller.take() {
            self.complete_call(caller, pid.0.into());
        }
    }
}
