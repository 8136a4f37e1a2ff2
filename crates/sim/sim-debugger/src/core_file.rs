//! Writes a guest's process as the ELF core file that Linux would have written.
//!
//! A guest's threads are coroutines of one real thread, and its real process also holds the simulator. So a core file of
//! that process would show one thread, inside the simulator. This one has each of the guest's threads, and only its memory.
//! Code is left out, so a debugger reads it from the program, without the simulator's breakpoints.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use object::elf::{self, FileHeader64, Ident, NoteHeader64, ProgramHeader64};
use object::{LittleEndian, U16, U32, U64, bytes_of};
use sim_protocol::{ProcessEntry, ProcessImage, ThreadImage};
use sim_supervisor::Simulation;

/// Of mappings, most of which are usually holes.
pub const MAX_BYTES_PER_NODE: u64 = 256 << 30;
const PAGE: u64 = 4096;
/// The layouts of Linux's `elf_prstatus` and `elf_prpsinfo` on x86-64.
const STATUS_BYTES: usize = 336;
const STATUS_PID_AT: usize = 32;
const STATUS_REGISTERS_AT: usize = 112;
const INFO_BYTES: usize = 136;
const INFO_PID_AT: usize = 24;
const INFO_NAME: std::ops::Range<usize> = 40..55;
const INFO_ARGUMENTS: std::ops::Range<usize> = 56..135;
const USER_CODE_SEGMENT: u64 = 0x33;
const USER_STACK_SEGMENT: u64 = 0x2b;

/// Takes the size of the process's mappings from `room`, and returns the number of its threads.
pub fn save(
    simulation: &mut Simulation,
    process: &ProcessEntry,
    path: &Path,
    room: &mut u64,
) -> Result<usize> {
    let image = simulation.describe_process(process.pid)?;
    let (notes, count) = (notes(process, &image), image.mappings.len() + 1);
    let count = u16::try_from(count)
        .ok()
        .filter(|&count| count < elf::PN_XNUM)
        .context("it has too many mappings")?;
    let notes_at =
        (size_of::<FileHeader64<LittleEndian>>() + usize::from(count) * size_of::<Segment>()) as u64;
    let mut headers = bytes_of(&file_header(count)).to_vec();
    headers.extend(bytes_of(&segment(elf::PT_NOTE, 0, notes_at, 0, notes.len() as u64)));

    let (file, mut offset) =
        (File::create_new(path)?, (notes_at + notes.len() as u64).next_multiple_of(PAGE));
    for mapping in &image.mappings {
        let (start, end) = (mapping.addresses.start, mapping.addresses.end);
        let size = end.saturating_sub(start);
        ensure!(size <= *room, "the node's processes map over {} GiB", MAX_BYTES_PER_NODE >> 30);
        *room -= size;
        let rights =
            [(libc::PROT_READ, elf::PF_R), (libc::PROT_WRITE, elf::PF_W), (libc::PROT_EXEC, elf::PF_X)];
        let flags =
            rights.into_iter().filter(|(right, _)| mapping.protection & right != 0).map(|it| it.1).sum();
        headers.extend(bytes_of(&segment(elf::PT_LOAD, flags, offset, start, size)));
        let mut address = start;
        while address < end {
            let piece = simulation.read_memory(process.pid, address..end)?;
            file.write_all_at(&piece.bytes, offset + (piece.address - start))?;
            address = piece.address + piece.bytes.len() as u64;
        }
        offset += size;
    }
    file.write_all_at(&[headers, notes].concat(), 0)?;
    file.set_len(offset)?;
    Ok(image.threads.len())
}

type Segment = ProgramHeader64<LittleEndian>;

fn file_header(segments: u16) -> FileHeader64<LittleEndian> {
    let half = |value: usize| U16::new(LittleEndian, value as u16);
    FileHeader64 {
        e_ident: Ident {
            magic: elf::ELFMAG,
            class: elf::ELFCLASS64,
            data: elf::ELFDATA2LSB,
            version: elf::EV_CURRENT,
            os_abi: elf::ELFOSABI_NONE,
            abi_version: 0,
            padding: [0; 7],
        },
        e_type: half(elf::ET_CORE.into()),
        e_machine: half(elf::EM_X86_64.into()),
        e_version: U32::new(LittleEndian, elf::EV_CURRENT.into()),
        e_entry: U64::default(),
        e_phoff: U64::new(LittleEndian, size_of::<FileHeader64<LittleEndian>>() as u64),
        e_shoff: U64::default(),
        e_flags: U32::default(),
        e_ehsize: half(size_of::<FileHeader64<LittleEndian>>()),
        e_phentsize: half(size_of::<Segment>()),
        e_phnum: half(segments.into()),
        e_shentsize: half(0),
        e_shnum: half(0),
        e_shstrndx: half(0),
    }
}

fn segment(kind: u32, flags: u32, offset: u64, address: u64, size: u64) -> Segment {
    let (word, is_memory) = (|value| U64::new(LittleEndian, value), kind == elf::PT_LOAD);
    Segment {
        p_type: U32::new(LittleEndian, kind),
        p_flags: U32::new(LittleEndian, flags),
        p_offset: word(offset),
        p_vaddr: word(address),
        p_paddr: word(0),
        p_filesz: word(size),
        p_memsz: word(if is_memory { size } else { 0 }),
        p_align: word(if is_memory { PAGE } else { 4 }),
    }
}

fn notes(process: &ProcessEntry, image: &ProcessImage) -> Vec<u8> {
    let mut notes = note(elf::NT_PRPSINFO, &process_info(process, image));
    notes.extend(note(elf::NT_AUXV, &auxiliary_vector(image)));
    for thread in &image.threads {
        notes.extend(note(elf::NT_PRSTATUS, &thread_status(thread)));
        notes.extend(note(elf::NT_FPREGSET, &thread.floating_point));
    }
    notes
}

pub fn auxiliary_vector(image: &ProcessImage) -> Vec<u8> {
    let entries = image.auxiliary.iter().chain(&[(libc::AT_NULL, 0)]);
    entries.flat_map(|&(key, value)| [key, value]).flat_map(u64::to_le_bytes).collect()
}

fn note(kind: u32, contents: &[u8]) -> Vec<u8> {
    let [n_namesz, n_descsz, n_type] = [elf::ELF_NOTE_CORE.len() as u32 + 1, contents.len() as u32, kind]
        .map(|it| U32::new(LittleEndian, it));
    let mut note =
        [bytes_of(&NoteHeader64 { n_namesz, n_descsz, n_type }), elf::ELF_NOTE_CORE, &[0; 4], contents]
            .concat();
    note.resize(note.len().next_multiple_of(4), 0);
    note
}

fn process_info(process: &ProcessEntry, image: &ProcessImage) -> [u8; INFO_BYTES] {
    let (mut info, name) = ([0; INFO_BYTES], Path::new(&process.program).file_name().unwrap_or_default());
    let ids = [process.pid, process.parent.unwrap_or(1)].map(u32::to_le_bytes);
    let arguments = image.arguments.join(" ".as_ref());
    for (field, bytes) in [
        (INFO_PID_AT..INFO_NAME.start, ids.as_flattened()),
        (INFO_NAME, name.as_encoded_bytes()),
        (INFO_ARGUMENTS, arguments.as_encoded_bytes()),
    ] {
        info[field].iter_mut().zip(bytes).for_each(|(to, byte)| *to = *byte);
    }
    info
}

fn thread_status(thread: &ThreadImage) -> [u8; STATUS_BYTES] {
    let [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15] = thread.registers;
    let (no_call, cs, ss) = (u64::MAX, USER_CODE_SEGMENT, USER_STACK_SEGMENT);
    // In the order of `user_regs_struct`, whose remaining segment registers are 0.
    #[rustfmt::skip]
    let registers = [
        r15, r14, r13, r12, rbp, rbx, r11, r10, r9, r8, rax, rcx, rdx, rsi, rdi, no_call,
        thread.rip, cs, thread.flags, rsp, ss, thread.fs,
    ];
    let (mut status, registers) = ([0; STATUS_BYTES], registers.map(u64::to_le_bytes));
    status[STATUS_PID_AT..][..4].copy_from_slice(&thread.id.to_le_bytes());
    status[STATUS_REGISTERS_AT..][..size_of_val(&registers)].copy_from_slice(registers.as_flattened());
    status
}
