//! Pauses the simulation once a thread has run one instruction of its program. The other threads run as they would have.

use libc::{SIGTRAP, TRAP_TRACE};
use sim_protocol::Observed;

use crate::context::RCX;
use crate::memory::{Backing, JUMP_THROUGH};
use crate::process::Pid;
use crate::{Kernel, TRAP_FLAG, Trap};

pub struct SingleStep {
    pub thread: Pid,
    /// A thread can stop with no progress, as at one of the kernel's breakpoints, so the step ends only elsewhere.
    pub from: u64,
}

impl Kernel {
    /// Call it when the current thread is about to run. Returns whether it may, or else a pause is due.
    pub(crate) fn prepare_single_step(&mut self) -> bool {
        let Some(step) = self.debugging.single_step.as_ref().filter(|it| it.thread == self.current.thread)
        else {
            return true;
        };
        let (rip, layout) = (self.thread().context.rip, &self.space().layout);
        let is_in_stub = layout.areas.at(rip).is_some_and(|area| matches!(area.backing, Backing::Stubs));
        if !is_in_stub && rip != step.from {
            self.debugging.single_step = None;
            self.observe(self.current.node, Observed::Stepped { thread: self.current.thread.0 });
            return false;
        }
        // The simulator's own code must not be stepped, and may answer the call with no trap.
        if is_in_stub && self.read_array(rip).is_ok_and(|code| code == JUMP_THROUGH) {
            self.probe_after_call(self.thread().context.registers[RCX]);
        } else {
            self.context().flags |= TRAP_FLAG;
        }
        true
    }

    /// Returns whether the trap was only for a single step.
    pub(crate) fn pass_single_step(&mut self, trap: Trap) -> bool {
        let is_step = matches!(trap, Trap::Fault { signal: SIGTRAP, code: TRAP_TRACE, .. });
        let is_step =
            is_step && self.debugging.single_step.as_ref().is_some_and(|it| it.thread == self.current.thread);
        if is_step {
            self.busy_thread.end_search();
        }
        is_step
    }
}
