//! Divides one function's machine code into basic blocks.

use std::collections::BTreeSet;
use std::ops::Range;

use iced_x86::{Decoder, DecoderOptions, EncodingKind, FlowControl, Instruction, Mnemonic, OpKind};

pub struct BasicBlock {
    pub addresses: Range<u64>,
    /// The address of the first instruction that can take a probe.
    pub probe: u64,
}

#[derive(Default)]
pub struct Disassembly {
    pub blocks: Vec<BasicBlock>,
    /// The targets of the function's direct calls.
    pub callees: Vec<u64>,
}

/// A probe in the middle of an instruction or in a table of constants would corrupt the store. So a function that has an
/// invalid instruction, or that branches into the middle of one, has only its first block.
pub fn disassemble(code: &[u8], address: u64) -> Disassembly {
    let instructions = Vec::from_iter(Decoder::with_ip(64, code, address, DecoderOptions::NONE));
    let own = address..address.saturating_add(code.len() as u64);
    let (mut leaders, mut callees) = (BTreeSet::from([address]), Vec::new());
    for instruction in &instructions {
        let target = (instruction.op0_kind() == OpKind::NearBranch64).then(|| instruction.near_branch64());
        match instruction.flow_control() {
            FlowControl::Call => callees.extend(target),
            FlowControl::Next | FlowControl::IndirectCall => {}
            _ => leaders
                .extend(target.into_iter().chain([instruction.next_ip()]).filter(|it| own.contains(it))),
        }
    }
    let is_boundary = |leader| instructions.binary_search_by_key(leader, Instruction::ip).is_ok();
    let is_sound = leaders.iter().all(is_boundary) && !instructions.iter().any(Instruction::is_invalid);

    let blocks = instructions.chunk_by(|_, next| !leaders.contains(&next.ip()));
    let blocks = blocks.take(if is_sound { usize::MAX } else { 1 }).filter_map(|block| {
        let probe = block.iter().take_while(|it| !it.is_invalid()).find(|it| takes_a_probe(it))?.ip();
        Some(BasicBlock { addresses: block[0].ip()..block[block.len() - 1].next_ip(), probe })
    });
    Disassembly { blocks: blocks.collect(), callees }
}

/// Linux refuses to probe some instructions, and replaces all five bytes of a `nop`, where a probe is otherwise one byte.
/// Padding and traps have none of these, and so are no blocks.
fn takes_a_probe(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let is_plain = matches!(
        instruction.mnemonic(),
        Mov | Movzx
            | Movsx
            | Movsxd
            | Lea
            | Push
            | Pop
            | Add
            | Sub
            | And
            | Or
            | Xor
            | Cmp
            | Test
            | Inc
            | Dec
            | Neg
            | Not
            | Shl
            | Shr
            | Sar
            | Imul
            | Movups
            | Movaps
            | Xorps
            | Pxor
            | Call
            | Jmp
            | Ret
            | Leave
    );
    let has_segment = instruction.has_segment_prefix() || instruction.op0_register().is_segment_register();
    (is_plain || instruction.is_jcc_short_or_near())
        && instruction.encoding() == EncodingKind::Legacy
        && !instruction.has_lock_prefix()
        && !has_segment
}

#[cfg(test)]
mod tests {
    use super::*;

    fn probes(code: &[u8]) -> Vec<u64> {
        disassemble(code, 0x1000).blocks.iter().map(|block| block.probe - 0x1000).collect()
    }

    #[test]
    fn each_side_of_a_branch_is_a_block_and_padding_is_none() {
        // endbr64; test edi, edi; je +3; xor eax, eax; ret; nop5; inc eax; ret; int3; int3
        let code = b"\xf3\x0f\x1e\xfa\x85\xff\x74\x03\x31\xc0\xc3\x0f\x1f\x44\x00\x00\xff\xc0\xc3\xcc\xcc";
        assert_eq!(probes(code), [4, 8, 16]);
    }

    #[test]
    fn a_function_that_may_hold_data_is_probed_only_at_its_entry() {
        // test edi, edi; je over the lock prefix; lock inc [rdi]; ret
        assert_eq!(probes(b"\x85\xff\x74\x01\xf0\xff\x07\xc3"), [0]);
        // xor eax, eax; ret; a constant that reads as a mov and then as no instruction
        assert_eq!(probes(b"\x31\xc0\xc3\x89\xc8\x06\x06"), [0]);
    }
}
