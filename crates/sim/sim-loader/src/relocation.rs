//! Moves an atomic instruction into a stub.

use iced_x86::{Decoder, DecoderOptions, RflagsBits};

const JUMP_BYTES: usize = 5;
/// The flags that `dec` changes.
const COUNTING_FLAGS: u32 =
    RflagsBits::OF | RflagsBits::SF | RflagsBits::ZF | RflagsBits::AF | RflagsBits::PF;

/// An atomic instruction that a jump can replace, and that does the same if a `dec` has run just before it.
pub struct MovableAtomic {
    bytes: Vec<u8>,
    /// Where it has a displacement from its own address, if it does.
    displacement: Option<usize>,
}

impl MovableAtomic {
    /// The instruction at the start of `code`, if it is one.
    pub fn decode(code: &[u8]) -> Option<MovableAtomic> {
        let mut decoder = Decoder::new(64, code, DecoderOptions::NONE);
        let instruction = decoder.decode();
        let is_movable = instruction.has_lock_prefix()
            && instruction.len() >= JUMP_BYTES
            && instruction.rflags_modified() & !instruction.rflags_read() & COUNTING_FLAGS == COUNTING_FLAGS;
        is_movable.then(|| MovableAtomic {
            bytes: code[..instruction.len()].to_vec(),
            displacement: (instruction.is_ip_rel_memory_operand())
                .then(|| decoder.get_constant_offsets(&instruction).displacement_offset()),
        })
    }

    /// Its bytes for another address. `None` if its operand is out of reach from there.
    pub fn moved(mut self, from: u64, to: u64) -> Option<Vec<u8>> {
        if let Some(offset) = self.displacement {
            let field = self.bytes[offset..].first_chunk_mut()?;
            let displacement =
                i64::from(i32::from_le_bytes(*field)).checked_add(from.wrapping_sub(to) as i64)?;
            *field = i32::try_from(displacement).ok()?.to_le_bytes();
        }
        Some(self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(code: &[u8], to: u64) -> Option<Vec<u8>> {
        MovableAtomic::decode(code)?.moved(0x1000, to)
    }

    #[test]
    fn a_moved_instruction_has_the_same_operand() {
        // lock addl $0, (%rsp); ret
        assert_eq!(moved(&[0xf0, 0x83, 0x04, 0x24, 0, 0xc3], 0x1010), Some(vec![0xf0, 0x83, 0x04, 0x24, 0]));
        // lock addl $7, 0x30(%rip)
        let relative = [0xf0, 0x83, 0x05, 0x30, 0, 0, 0, 7];
        assert_eq!(moved(&relative, 0x1010), Some(vec![0xf0, 0x83, 0x05, 0x20, 0, 0, 0, 7]));
        assert_eq!(moved(&relative, 1 << 32), None);
    }

    #[test]
    fn one_that_is_short_or_keeps_a_flag_stays() {
        let (compare_and_swap, set_bit) = ([0xf0, 0x0f, 0xb1, 0x17], [0xf0, 0x0f, 0xba, 0x2f, 1]);
        assert_eq!([moved(&compare_and_swap, 0), moved(&set_bit, 0)], [None, None]);
    }
}
