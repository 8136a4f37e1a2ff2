//! Finds the instructions that a simulation replaces, by decoding all of a file's code.
//!
//! Few processors can trap `cpuid`, and none lets a process trap `rdrand`. So the simulated kernel overwrites each of them
//! with a breakpoint, and behaves the same on every machine.

use iced_x86::{Code, Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};

use crate::Error;
use crate::code_ranges::code_ranges;

const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// Unwinders recognise a signal frame by the exact bytes of this call.
const RT_SIGRETURN: u64 = 15;

/// Each list is in the order of its offsets, which are from the start of the file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Sites {
    pub replaced: Vec<ReplacedSite>,
    pub calls: Vec<CallSite>,
    pub atomics: Vec<AtomicSite>,
}

/// An atomic read-modify-write instruction, at which threads may be switched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AtomicSite {
    pub offset: u64,
    /// What a breakpoint there replaces.
    pub first_byte: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacedSite {
    pub offset: u64,
    pub length: u8,
    pub instruction: Replaced,
}

/// An instruction whose result depends on the machine, or that waits for another thread. Registers have their encoded numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replaced {
    Cpuid,
    Xgetbv,
    Rdtsc,
    Rdtscp,
    Rdpid {
        register: u8,
    },
    /// `rdrand` or `rdseed`.
    Random {
        register: u8,
        bytes: u8,
    },
    /// In a loop that may spin until another thread has run.
    Pause,
}

/// A `syscall` that has room beside it for a jump of five bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallSite {
    pub offset: u64,
    pub shape: CallShape,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallShape {
    /// The instruction before it, of this length, moves a constant to `rax`.
    AfterMove(u8),
    /// The instruction after it, of this length, compares `rax` with a constant, and no branch leads there.
    BeforeCompare(u8),
}

impl Sites {
    pub fn find(bytes: &[u8]) -> Result<Sites, Error> {
        let mut scan = Scan { bytes, sites: Sites::default(), targets_after_calls: Vec::new() };
        for range in code_ranges(&crate::open(bytes)?, bytes.len()) {
            scan.decode(range.offsets, range.may_be_data);
        }
        Ok(scan.finish())
    }

    /// Builds the decoder's tables, which processes that are forked afterwards share.
    pub fn prepare() {
        let _ = Decoder::new(64, &SYSCALL, DecoderOptions::NONE).decode();
    }
}

impl Replaced {
    /// The instruction at the start of `code` and its length, if it is one of these.
    pub fn decode(code: &[u8]) -> Option<(Replaced, u8)> {
        let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
        Some((Replaced::of(&instruction)?, instruction.len() as u8))
    }

    #[inline]
    fn of(instruction: &Instruction) -> Option<Replaced> {
        let register = || instruction.op0_register().full_register().number() as u8;
        Some(match instruction.mnemonic() {
            Mnemonic::Cpuid => Replaced::Cpuid,
            Mnemonic::Xgetbv => Replaced::Xgetbv,
            Mnemonic::Rdtsc => Replaced::Rdtsc,
            Mnemonic::Rdtscp => Replaced::Rdtscp,
            Mnemonic::Rdpid => Replaced::Rdpid { register: register() },
            Mnemonic::Rdrand | Mnemonic::Rdseed => {
                Replaced::Random { register: register(), bytes: instruction.op0_register().size() as u8 }
            }
            Mnemonic::Pause => Replaced::Pause,
            _ => return None,
        })
    }
}

struct Scan<'a> {
    bytes: &'a [u8],
    sites: Sites,
    /// The targets of direct branches that follow the bytes of a `syscall`.
    targets_after_calls: Vec<u64>,
}

impl Scan<'_> {
    fn decode(&mut self, offsets: std::ops::Range<usize>, may_be_data: bool) {
        let (start, code) = (offsets.start as u64, &self.bytes[offsets]);
        let mut decoder = Decoder::with_ip(64, code, start, DecoderOptions::NONE);
        let (mut previous, mut instruction) = (Instruction::new(), Instruction::new());
        while decoder.can_decode() {
            decoder.decode_out(&mut instruction);
            if may_be_data && instruction.is_invalid() {
                return self.forget_from(start);
            }
            let (offset, length) = (instruction.ip(), instruction.len() as u8);
            let rest = &code[decoder.position()..];
            if instruction.code() == Code::Syscall {
                let shape = call_shape(&previous, rest).filter(|_| usize::from(length) == SYSCALL.len());
                self.sites.calls.extend(shape.map(|shape| CallSite { offset, shape }));
            } else if instruction.op0_kind() == OpKind::NearBranch64 {
                self.note_branch(instruction.near_branch64());
            } else if is_atomic(&instruction) {
                self.sites.atomics.push(AtomicSite { offset, first_byte: self.bytes[offset as usize] });
            } else if let Some(replaced) = Replaced::of(&instruction)
                && !(replaced == Replaced::Pause && is_counted_loop(offset, length, rest))
            {
                self.sites.replaced.push(ReplacedSite { offset, length, instruction: replaced });
            }
            std::mem::swap(&mut previous, &mut instruction);
        }
    }

    fn note_branch(&mut self, target: u64) {
        if self.bytes.get(..target as usize).is_some_and(|before| before.ends_with(&SYSCALL)) {
            self.targets_after_calls.push(target);
        }
    }

    fn forget_from(&mut self, start: u64) {
        let Sites { replaced, calls, atomics } = &mut self.sites;
        replaced.truncate(replaced.partition_point(|site| site.offset < start));
        calls.truncate(calls.partition_point(|site| site.offset < start));
        atomics.truncate(atomics.partition_point(|site| site.offset < start));
    }

    fn finish(mut self) -> Sites {
        self.targets_after_calls.sort_unstable();
        self.sites.calls.retain(|site| {
            matches!(site.shape, CallShape::AfterMove(_))
                || self.targets_after_calls.binary_search(&(site.offset + SYSCALL.len() as u64)).is_err()
        });
        self.sites
    }
}

#[inline]
fn is_atomic(instruction: &Instruction) -> bool {
    instruction.has_lock_prefix()
        || instruction.mnemonic() == Mnemonic::Xchg && instruction.op0_kind() == OpKind::Memory
}

fn call_shape(previous: &Instruction, rest: &[u8]) -> Option<CallShape> {
    let moves_constant = matches!(previous.code(), Code::Mov_r32_imm32 | Code::Mov_rm64_imm32);
    if moves_constant && previous.op0_register().full_register() == Register::RAX {
        return (previous.immediate(1) != RT_SIGRETURN).then_some(CallShape::AfterMove(previous.len() as u8));
    }
    let next = Decoder::new(64, rest, DecoderOptions::NONE).decode();
    matches!(next.code(), Code::Cmp_RAX_imm32 | Code::Cmp_EAX_imm32)
        .then_some(CallShape::BeforeCompare(next.len() as u8))
}

/// Whether a `pause` is all that a loop does while it counts down, as in Go's `procyield`. Such a loop ends by itself.
fn is_counted_loop(offset: u64, length: u8, rest: &[u8]) -> bool {
    let mut decoder = Decoder::with_ip(64, rest, offset + u64::from(length), DecoderOptions::NONE);
    let (count, branch) = (decoder.decode(), decoder.decode());
    matches!(count.mnemonic(), Mnemonic::Sub | Mnemonic::Dec)
        && count.op0_kind() == OpKind::Register
        && branch.mnemonic() == Mnemonic::Jne
        && branch.near_branch64() == offset
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sites(code: &[u8], may_be_data: bool) -> Sites {
        let mut scan = Scan { bytes: code, sites: Sites::default(), targets_after_calls: Vec::new() };
        scan.decode(0..code.len(), may_be_data);
        scan.finish()
    }

    #[test]
    fn the_bytes_of_cpuid_inside_another_instruction_are_left_alone() {
        // mov $0xa20f, %eax; cpuid
        let found = sites(&[0xb8, 0x0f, 0xa2, 0, 0, 0x0f, 0xa2], false).replaced;
        assert_eq!(found, [ReplacedSite { offset: 5, length: 2, instruction: Replaced::Cpuid }]);
    }

    #[test]
    fn a_table_of_constants_between_functions_is_left_alone() {
        let table = [0x0f, 0xa2, 0xf0, 0xff, 0x07, 0x06, 0x06, 0x06];
        assert_eq!(sites(&table, true), Sites::default());
        assert_eq!(sites(&table, false).atomics, [AtomicSite { offset: 2, first_byte: 0xf0 }]);
    }

    #[test]
    fn rdrand_names_its_register_and_its_width() {
        let rdrand_r9 = [0x49, 0x0f, 0xc7, 0xf1];
        assert_eq!(Replaced::decode(&rdrand_r9), Some((Replaced::Random { register: 9, bytes: 8 }, 4)));
    }

    #[test]
    fn a_call_is_not_rewritten_over_the_target_of_a_branch() {
        // syscall; cmp $-4096, %rax
        let call = [0x0f, 0x05, 0x48, 0x3d, 0, 0xf0, 0xff, 0xff];
        assert_eq!(sites(&call, false).calls, [CallSite { offset: 0, shape: CallShape::BeforeCompare(6) }]);
        let jump_to_the_compare = [0xeb, 0xf8];
        assert_eq!(sites(&[&call[..], &jump_to_the_compare].concat(), false).calls, []);
    }

    #[test]
    fn only_a_pause_that_may_spin_for_ever_is_replaced() {
        // pause; sub $1, %eax; jne back
        assert_eq!(sites(&[0xf3, 0x90, 0x83, 0xe8, 0x01, 0x75, 0xf9], false).replaced, []);
        // pause; cmpl $1, (%rax); jne back
        assert_eq!(sites(&[0xf3, 0x90, 0x83, 0x38, 0x01, 0x75, 0xf9], false).replaced.len(), 1);
    }
}
