//! Enters and leaves a signal's handler, with the frame that Linux builds on x86-64.

use libc::*;
use sim_protocol::Exit;

use super::signals::{Action, SignalInfo, UNBLOCKABLE, bit};
use crate::Kernel;
use crate::abi::{Outcome, Stop, ensure, only_flags};
use crate::context::{FIXED_FLAGS, RAX, RBP, RBX, RCX, RDI, RDX, RSI, RSP, USER_FLAGS, VECTOR_STATE_BYTES};

/// The order of the registers in a `ucontext_t`.
const SAVED_REGISTERS: [usize; 16] = [8, 9, 10, 11, 12, 13, 14, 15, RDI, RSI, RBP, RBX, RDX, RAX, RCX, RSP];
// Words of the kernel's `ucontext_t`.
const STACK: usize = 2;
const REGISTERS: usize = 5;
const RIP: usize = 21;
const FLAGS: usize = 22;
const SEGMENTS: usize = 23;
const FAULT_ADDRESS: usize = 27;
const VECTOR_STATE: usize = 28;
const MASK: usize = 37;
const CONTEXT_WORDS: usize = 38;

const RED_ZONE: u64 = 128;
const INFO_BYTES: u64 = 128;
const DIRECTION_FLAG: u64 = 0x400;
const MIN_STACK_BYTES: u64 = 2048;
/// More than a frame takes, with its alignment.
pub const FRAME_BYTES: u64 = 3328;

/// A thread's alternate stack. Its size is 0 if it has none.
#[derive(Clone, Copy, Default)]
pub struct SignalStack {
    base: u64,
    size: u64,
}

impl SignalStack {
    fn holds(self, pointer: u64) -> bool {
        pointer > self.base && pointer - self.base <= self.size
    }

    /// As a `stack_t`, for a thread with this stack pointer.
    fn words(self, pointer: u64) -> [u64; 3] {
        let flags = if self.size == 0 { SS_DISABLE } else { i32::from(self.holds(pointer)) * SS_ONSTACK };
        [self.base, flags as u64, self.size]
    }
}

impl Kernel {
    pub(super) fn enter_handler(&mut self, info: SignalInfo, action: Action) {
        if self.push_frame(info, action).is_err() {
            return self.end_process(self.current.process, Exit::Signal(SIGSEGV));
        }
        let deferred = if action.has(SA_NODEFER) { 0 } else { bit(info.signal) };
        self.thread_mut().signals.mask |= action.mask | deferred;
        if action.has(SA_RESETHAND) {
            self.process_mut().actions[info.signal as usize].handler = 0;
        }
    }

    fn push_frame(&mut self, info: SignalInfo, action: Action) -> Outcome<()> {
        let thread = self.thread_mut();
        let (context, stack) = (&thread.context, thread.signals.stack);
        let pointer = context.registers[RSP];
        let switches = action.has(SA_ONSTACK) && stack.size != 0 && !stack.holds(pointer);
        let top = if switches { stack.base.wrapping_add(stack.size) } else { pointer.wrapping_sub(RED_ZONE) };
        ensure(top > FRAME_BYTES, EFAULT)?;
        let vector_address = (top - VECTOR_STATE_BYTES as u64) & !63;
        let info_address = vector_address - INFO_BYTES;
        let context_address = info_address - 8 * CONTEXT_WORDS as u64;
        let frame = context_address - 8;
        ensure(!(switches || stack.holds(pointer)) || stack.holds(frame), EFAULT)?;

        let mut words = [0; CONTEXT_WORDS];
        words[STACK..REGISTERS].copy_from_slice(&stack.words(pointer));
        words[REGISTERS..RIP].copy_from_slice(&SAVED_REGISTERS.map(|register| context.registers[register]));
        (words[RIP], words[FLAGS], words[SEGMENTS]) = (context.rip, context.flags, 0x002b_0000_0000_0033);
        words[FAULT_ADDRESS] = if [SIGSEGV, SIGBUS].contains(&info.signal) { info.fields[0] } else { 0 };
        words[VECTOR_STATE] = vector_address;
        words[MASK] = thread.signals.saved_mask.take().unwrap_or(thread.signals.mask);
        let vector_state = context.export_vector_state();
        self.write_bytes(vector_address, &vector_state)?;
        self.write_words(info_address, info.words())?;
        self.write_words(context_address, words)?;
        self.write_words(frame, [action.restorer])?;

        let context = self.context();
        let registers = &mut context.registers;
        (registers[RDI], registers[RSI], registers[RDX]) =
            (info.signal as u64, info_address, context_address);
        (registers[RAX], registers[RSP]) = (0, frame);
        (context.rip, context.flags) = (action.handler, context.flags & !DIRECTION_FLAG);
        context.reset_vector_state();
        Ok(())
    }

    pub(crate) fn sigreturn(&mut self) -> Outcome {
        if self.pop_frame().is_err() {
            self.end_process(self.current.process, Exit::Signal(SIGSEGV));
        }
        Err(Stop::Diverted)
    }

    fn pop_frame(&mut self) -> Outcome<()> {
        let words: [u64; CONTEXT_WORDS] = self.read_words(self.thread().context.registers[RSP])?;
        let vector_state =
            (words[VECTOR_STATE] != 0).then(|| self.read_array(words[VECTOR_STATE])).transpose()?;
        ensure(words[RIP] < crate::GUEST_ADDRESSES.end, EFAULT)?;
        let (components, thread) = (self.host.vector_components(), self.thread_mut());
        let context = &mut thread.context;
        for (register, &value) in SAVED_REGISTERS.into_iter().zip(&words[REGISTERS..]) {
            context.registers[register] = value;
        }
        (context.rip, context.flags) = (words[RIP], words[FLAGS] & USER_FLAGS | FIXED_FLAGS);
        match vector_state {
            Some(state) => context.import_vector_state(state, components),
            None => context.reset_vector_state(),
        }
        thread.signals.mask = words[MASK] & !UNBLOCKABLE;
        Ok(())
    }

    pub(crate) fn sigaltstack(&mut self, new: u64, old: u64) -> Outcome {
        let (previous, pointer) = (self.thread().signals.stack, self.thread().context.registers[RSP]);
        if new != 0 {
            let [base, flags, size] = self.read_words(new)?;
            ensure(!previous.holds(pointer), EPERM)?;
            only_flags(flags as i32, SS_DISABLE | SS_ONSTACK)?;
            let is_disabled = flags as i32 & SS_DISABLE != 0;
            ensure(is_disabled || size >= MIN_STACK_BYTES, ENOMEM)?;
            self.thread_mut().signals.stack =
                if is_disabled { SignalStack::default() } else { SignalStack { base, size } };
        }
        self.offer_words(old, previous.words(pointer)).map(|()| 0)
    }
}
