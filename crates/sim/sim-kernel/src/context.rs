//! A thread's registers.

use crate::QuickClock;

// Indexes of `Context::registers`, which are the numbers that instructions encode.
pub const RAX: usize = 0;
pub const RCX: usize = 1;
pub const RDX: usize = 2;
pub const RBX: usize = 3;
pub const RSP: usize = 4;
pub const RBP: usize = 5;
pub const RSI: usize = 6;
pub const RDI: usize = 7;
pub const R11: usize = 11;

/// The arithmetic flags and the direction flag, which are all that a program may set through a signal frame.
pub const USER_FLAGS: u64 = 0xcd5;
/// Interrupts are enabled, and bit 1 is always set.
pub const FIXED_FLAGS: u64 = 0x202;

/// Enough for AVX-512 in Intel's layout, which is longer than AMD's.
pub const VECTOR_STATE_BYTES: usize = 2688;
const MXCSR: usize = 24;
const XMM: usize = 160;
const SOFTWARE_RESERVED: usize = 416;
const HEADER: usize = 512;
const YMM: usize = 576;
const AVX_512: usize = 832;

#[derive(Clone)]
#[repr(C, align(64))]
pub struct Context {
    /// An XSAVE area in the standard format.
    pub vector: [u8; VECTOR_STATE_BYTES],
    pub registers: [u64; 16],
    pub rip: u64,
    pub flags: u64,
    pub fs: u64,
    pub quick_clock: QuickClock,
}

impl Context {
    pub(crate) fn new() -> Context {
        let vector = [0; VECTOR_STATE_BYTES];
        let mut context = Context {
            vector,
            registers: [0; 16],
            rip: 0,
            flags: FIXED_FLAGS,
            fs: 0,
            quick_clock: QuickClock::default(),
        };
        context.reset_vector_state();
        context
    }

    pub(crate) fn arguments(&self) -> [u64; 6] {
        let registers = &self.registers;
        [registers[RDI], registers[RSI], registers[RDX], registers[10], registers[8], registers[9]]
    }

    pub(crate) fn reset_vector_state(&mut self) {
        self.vector.fill(0);
        self.vector[MXCSR..MXCSR + 4].copy_from_slice(&0x1f80_u32.to_le_bytes());
    }

    /// The vector state for a signal frame. A processor need not write a component that has its initial value, and
    /// whether it does varies from run to run, so those are filled in.
    pub(crate) fn export_vector_state(&self) -> [u8; VECTOR_STATE_BYTES] {
        let (mut state, in_use) = (self.vector, self.vector[HEADER]);
        if in_use & 1 == 0 {
            state[..MXCSR].fill(0);
            state[..2].copy_from_slice(&0x37f_u16.to_le_bytes());
            state[MXCSR + 8..XMM].fill(0);
        }
        for (components, bytes) in
            [(2, XMM..SOFTWARE_RESERVED), (4, YMM..AVX_512), (0xe0, AVX_512..state.len())]
        {
            if in_use & components == 0 {
                state[bytes].fill(0);
            }
        }
        // The last x87 instruction and the mask for MXCSR differ between makers.
        state[6..MXCSR].fill(0);
        state[MXCSR + 4..MXCSR + 8].copy_from_slice(&0xffff_u32.to_le_bytes());
        state[HEADER] = in_use | 7;
        state
    }

    /// Takes the state from a signal frame, without any bit that would make XRSTOR fault.
    pub(crate) fn import_vector_state(&mut self, state: [u8; VECTOR_STATE_BYTES], components: u64) {
        self.vector = state;
        self.vector[MXCSR + 2..MXCSR + 4].fill(0);
        self.vector[HEADER] &= components as u8;
        self.vector[HEADER + 1..YMM].fill(0);
    }
}
