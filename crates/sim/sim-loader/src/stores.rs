//! Which memory an instruction may write.

use iced_x86::{Decoder, DecoderOptions, FlowControl, InstructionInfoFactory, Mnemonic, OpAccess, Register};

/// The address and the length of each store of the instruction at the start of `code`, which is at `address`.
///
/// `None` if those can't be told beforehand, or if the instruction would notice being single-stepped.
pub fn stores(code: &[u8], address: u64, registers: &[u64; 16], fs: u64) -> Option<Vec<(u64, usize)>> {
    let instruction = Decoder::with_ip(64, code, address, DecoderOptions::NONE).decode();
    let uses_flags = matches!(
        instruction.mnemonic(),
        Mnemonic::Pushf | Mnemonic::Pushfq | Mnemonic::Popf | Mnemonic::Popfq
    );
    let traps = matches!(instruction.flow_control(), FlowControl::Interrupt | FlowControl::Exception);
    if uses_flags || traps || instruction.mnemonic() == Mnemonic::Syscall {
        return None;
    }
    let value = |register: Register, _, _| match register {
        Register::FS => Some(fs),
        _ if register.is_segment_register() => Some(0),
        _ => register.is_gpr64().then(|| registers[register.number()]),
    };
    let mut factory = InstructionInfoFactory::new();
    let used = factory.info(&instruction).used_memory().iter();
    used.filter(|memory| {
        !matches!(memory.access(), OpAccess::Read | OpAccess::CondRead | OpAccess::NoMemAccess)
    })
    .map(|memory| {
        Some((memory.virtual_address(0, value)?, memory.memory_size().size())).filter(|store| store.1 > 0)
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn explicit_and_implicit_stores_are_found_and_loads_are_not() {
        let registers = std::array::from_fn(|number| 0x1000 * (number as u64 + 1));
        let of = |code: &[u8]| stores(code, 0x100, &registers, 0x70_0000);
        let (load, exchange, push) = ([0x8b, 0x08], [0x87, 0x08], [0x55]);
        assert_eq!(
            [of(&load), of(&exchange), of(&push)],
            [vec![], vec![(0x1000, 4)], vec![(0x4ff8, 8)]].map(Some)
        );
        let (relative, thread_local) = ([0x88, 0x05, 0x10, 0, 0, 0], [0x64, 0x88, 0x04, 0x25, 8, 0, 0, 0]);
        assert_eq!([of(&relative), of(&thread_local)], [vec![(0x116, 1)], vec![(0x70_0008, 1)]].map(Some));
        let (repeated_store, push_flags) = ([0xf3, 0xaa], [0x9c]);
        assert_eq!([of(&repeated_store), of(&push_flags)], [None, None]);
    }
}
