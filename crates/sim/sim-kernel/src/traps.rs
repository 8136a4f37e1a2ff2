//! What happens when a guest's thread stops running: at a call, at a replaced instruction, or at a fault.

use libc::{SI_KERNEL, SIGSEGV, SIGTRAP, TRAP_TRACE};
use rand::Rng;
use sim_loader::Replaced;

use crate::abi::unsupported;
use crate::clock::{Clock, MICROSECOND};
use crate::context::{FIXED_FLAGS, R11, RAX, RBX, RCX, RDX, USER_FLAGS};
use crate::{Kernel, cpu};

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
const SEGV_ACCERR: i32 = 2;
const CARRY_FLAG: u64 = 1;
const ARITHMETIC_FLAGS: u64 = 0x8d5;
/// A spinning thread sleeps for 1 µs, and twice as long each further time, up to 2 to this power.
const MAX_SPIN_DOUBLINGS: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub enum Trap {
    /// A call from a site that has not been rewritten.
    Call {
        architecture: u32,
    },
    RewrittenCall,
    /// A signal that an instruction raised, with its `si_code` and `si_addr`.
    Fault {
        signal: i32,
        code: i32,
        address: u64,
    },
    /// The thread has run for a whole [`TICK`](crate::TICK) of real CPU time with no other trap.
    Tick,
}

impl Kernel {
    pub fn handle(&mut self, trap: Trap) {
        if !self.debugging.call_probes.is_empty() && self.pass_call_probe(trap) {
            return;
        }
        if self.debugging.single_step.is_some() && self.pass_single_step(trap) {
            return;
        }
        // The first two come at random, and a probe may be absent from a replay. So they must leave no mark.
        match trap {
            Trap::Tick => return self.on_tick(),
            Trap::Fault { signal: SIGTRAP, code: TRAP_TRACE, .. } if self.on_step() => return,
            Trap::Fault { signal: SIGTRAP, code: SI_KERNEL, .. } if self.pass_probe() => {
                return self.busy_thread.end_search();
            }
            _ => self.settle_after_trap(),
        }
        self.counters.traps += u64::from(!matches!(trap, Trap::RewrittenCall));
        match trap {
            Trap::Call { architecture: AUDIT_ARCH_X86_64 } => {
                let outcome = self.rewrite_call();
                self.end_if_failed("a system call", outcome);
                self.enter_call();
            }
            Trap::Call { .. } => self.end_if_failed("int 0x80", unsupported("32-bit system calls")),
            Trap::RewrittenCall => self.enter_call(),
            Trap::Fault { signal, code, address } => {
                self.tick();
                self.handle_fault(signal, code, address);
            }
            Trap::Tick => {}
        }
    }

    pub(crate) fn settle_after_trap(&mut self) {
        self.busy_thread = Default::default();
        self.account_for_quick_reads();
        self.note_robust_mutexes();
        // Processors differ in the other flags that a trap leaves.
        let context = self.context();
        context.flags = context.flags & USER_FLAGS | FIXED_FLAGS;
    }

    fn enter_call(&mut self) {
        // As the `syscall` instruction does.
        let context = self.context();
        (context.registers[RCX], context.registers[R11]) = (context.rip, context.flags);
        self.tick();
        self.pace_breakpoints(1);
        self.begin_call();
    }

    fn handle_fault(&mut self, signal: i32, code: i32, address: u64) {
        let rip = self.thread().context.rip;
        if signal == SIGTRAP && code == SI_KERNEL {
            let site = rip.wrapping_sub(1);
            if let Some((instruction, length)) = self.replaced_instruction(site) {
                return self.emulate(instruction, site + u64::from(length));
            }
            if self.end_time_slice(site) {
                return self.record("the end of a time slice", [0; 6], 0);
            }
            if self.stall_at_atomic(site) {
                return self.record("an atomic instruction", [0; 6], 0);
            }
        }
        // Only generated code still has such an instruction, and the host makes that fault.
        if signal == SIGSEGV
            && code == SI_KERNEL
            && let Some((instruction, length)) =
                self.read_array::<3>(rip).ok().and_then(|it| Replaced::decode(&it))
        {
            return self.emulate(instruction, rip + u64::from(length));
        }
        self.record("a fault", [address, 0, 0, 0, 0, 0], signal as u64);
        if (signal, code) != (SIGSEGV, SEGV_ACCERR) || !self.meet_guard(address) {
            self.raise_fault(signal, code, address);
        }
    }

    fn emulate(&mut self, instruction: Replaced, next: u64) {
        let ticks = self.read_clock(Clock::Raw).wrapping_mul(cpu::TICKS_PER_NANOSECOND);
        let context = &mut self.threads[self.current.thread].context;
        let (registers, mut name) = (&mut context.registers, "a replaced instruction");
        context.rip = next;
        match instruction {
            Replaced::Cpuid => {
                let answer = cpu::cpuid(registers[RAX] as u32, registers[RCX] as u32);
                [registers[RAX], registers[RBX], registers[RCX], registers[RDX]] = answer.map(u64::from);
            }
            Replaced::Xgetbv => (registers[RAX], registers[RDX]) = (cpu::ENABLED_STATE, 0),
            Replaced::Rdtsc | Replaced::Rdtscp => {
                (registers[RAX], registers[RDX]) = (ticks & 0xffff_ffff, ticks >> 32);
                if instruction == Replaced::Rdtscp {
                    registers[RCX] = 0;
                }
            }
            Replaced::Rdpid { register } => registers[usize::from(register)] = 0,
            Replaced::Random { register, bytes } => {
                let register = &mut registers[usize::from(register)];
                let kept = if bytes == 2 { *register & !0xffff } else { 0 };
                *register = kept | self.random.guests.random::<u64>() >> (64 - 8 * bytes);
                context.flags = context.flags & !ARITHMETIC_FLAGS | CARRY_FLAG;
            }
            Replaced::Pause => {
                name = "pause";
                self.back_off();
            }
        }
        self.record(name, [0; 6], 0);
    }

    /// Lets others run while the current thread spins.
    pub(crate) fn back_off(&mut self) {
        let thread = self.thread_mut();
        let delay = MICROSECOND << thread.spins.min(MAX_SPIN_DOUBLINGS);
        thread.spins = thread.spins.saturating_add(1);
        self.suspend(self.current.thread, self.now + delay);
    }
}
