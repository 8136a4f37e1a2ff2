//! The edits that point a vDSO's clock functions at the shim.
//!
//! No instruction is moved. A stub for each function goes in the unused end of the last page, and the
//! symbol table is changed to name the stubs, before the program has looked anything up. Every process
//! has the same vDSO, so the edits are worked out once, from our own. If that page is too full, the stubs replace the
//! sections' headers, which only a debugger reads.
//!
//! The trampoline's `syscall` instruction gets a stub there too. A thread may be cancelled while it waits in it, and an
//! unwinder finds call frame information only for code in a loaded object, which the shim's page is not.

use std::fs::{self, File};
use std::mem::offset_of;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Shdr, Elf64_Sym};
use nix::unistd::Pid;

use super::shim::{self, FRAME_DEPTH, Frame};

const STUB_LENGTH: usize = 24;
pub const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// The start of the usual `.eh_frame_hdr`: its entries are pairs of 32-bit offsets from itself.
const UNWIND_TABLE_FORMAT: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
const UNWIND_TABLE_HEADER: usize = 12;

type Elf<'a> = elf::ElfBytes<'a, elf::endian::NativeEndian>;

pub struct Redirection {
    /// Words to write, by their offset in the vDSO.
    pub edits: Vec<(u64, i64)>,
    /// The offset of a `syscall` instruction, with which a process can be made to map the shim.
    pub syscall: u64,
    /// The offset of the trampoline's stub. `None` if this vDSO has no index for an unwinder, which Linux's always has.
    pub trampoline: Option<u64>,
    pub length: u64,
}

struct Symbol {
    value: usize,
    /// Where in the image its value is kept.
    value_at: usize,
}

impl Redirection {
    pub fn plan() -> Result<Redirection> {
        let original = own_image().context("cannot read the vDSO")?;
        let (edited, trampoline) = redirected(&original).context("this kernel's vDSO can't be redirected")?;
        let pairs = (0..).step_by(8).zip(words(&original).zip(words(&edited)));
        let edits =
            pairs.filter(|(_, (old, new))| old != new).map(|(offset, (_, new))| (offset, new)).collect();
        let mut instructions = original.windows(SYSCALL.len()).zip(edited.windows(SYSCALL.len()));
        let syscall = instructions.position(|(old, new)| old == SYSCALL && new == SYSCALL);
        let syscall = syscall.context("the vDSO has no system call in it")? as u64;
        Ok(Redirection { edits, syscall, trampoline, length: original.len() as u64 })
    }
}

/// Where a process has its vDSO.
pub fn address_in(process: Pid) -> Result<u64> {
    let vector = fs::read(format!("/proc/{process}/auxv"))?;
    let words: Vec<u64> = vector.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
    let entry = words.as_chunks().0.iter().find(|[kind, _]| *kind == libc::AT_SYSINFO_EHDR);
    entry.map(|[_, address]| *address).context("the program has no 64-bit vDSO")
}

fn own_image() -> Result<Vec<u8>> {
    let maps = fs::read_to_string("/proc/self/maps")?;
    let line = maps.lines().find(|line| line.ends_with("[vdso]")).context("the vDSO is missing")?;
    let bounds = line.split(['-', ' ']).take(2).map(|bound| u64::from_str_radix(bound, 16));
    let bounds: Vec<u64> = bounds.collect::<Result<_, _>>()?;
    let mut image = vec![0; (bounds[1] - bounds[0]) as usize];
    File::open("/proc/self/mem")?.read_exact_at(&mut image, bounds[0])?;
    Ok(image)
}

/// The vDSO's image with its clock functions redirected, and the offset of the trampoline's stub. In this image an address is the same as an offset.
fn redirected(image: &[u8]) -> Result<(Vec<u8>, Option<u64>)> {
    let elf = Elf::minimal_parse(image)?;
    let real = symbols(&elf, "clock_gettime")?.first().context("the vDSO has no clock_gettime")?.value;

    let mut edited = image.to_vec();
    let mut put = |offset: usize, bytes: &[u8]| edited[offset..][..bytes.len()].copy_from_slice(bytes);
    // The sections' headers are the last thing in the image.
    let end = elf.ehdr.e_shoff as usize + usize::from(elf.ehdr.e_shnum) * size_of::<Elf64_Shdr>();
    let mut free = end.next_multiple_of(8);
    let needed = shim::ENTRIES.len() * STUB_LENGTH + trampoline_stub(0).0.len();
    if image.get(free..free + needed).is_none_or(|room| room.iter().any(|&byte| byte != 0)) {
        free = (elf.ehdr.e_shoff as usize).next_multiple_of(8);
        ensure!(free + needed <= end, "the vDSO has no room for the stubs");
        put(offset_of!(Elf64_Ehdr, e_shoff), &0_u64.to_ne_bytes());
        put(offset_of!(Elf64_Ehdr, e_shnum), &0_u16.to_ne_bytes());
        put(offset_of!(Elf64_Ehdr, e_shstrndx), &0_u16.to_ne_bytes());
    }
    for (name, entry) in shim::ENTRIES {
        put(free, &stub(free, real, entry));
        for symbol in symbols(&elf, name)? {
            put(symbol.value_at, &free.to_ne_bytes());
        }
        free += STUB_LENGTH;
    }
    let (code, frame_description) = trampoline_stub(free);
    let trampoline = unwind_table_with(&elf, image, free, frame_description).map(|(table_at, entries)| {
        put(table_at, &entries);
        put(free, &code);
        let stub = free as u64;
        free += code.len();
        stub
    });
    // Some loaders refuse a symbol outside the loaded segment, which is the first.
    let first = elf.segments().context("the vDSO has no segments")?.get(0)?;
    ensure!(first.p_type == libc::PT_LOAD, "the vDSO's first segment is not the loaded one");
    for size in [offset_of!(Elf64_Phdr, p_filesz), offset_of!(Elf64_Phdr, p_memsz)] {
        put(elf.ehdr.e_phoff as usize + size, &free.to_ne_bytes());
    }
    Ok((edited, trampoline))
}

/// `syscall; movabs rcx, AFTER_THE_CALL; jmp rcx` and its call frame information, to be placed at the offset `at`.
/// Also returns the offset of its frame description entry.
fn trampoline_stub(at: usize) -> (Vec<u8>, usize) {
    let code =
        [&SYSCALL[..], &[0x48, 0xb9], &shim::AFTER_THE_CALL.to_le_bytes(), &[0xff, 0xe1, 0, 0]].concat();
    let word = |value: usize| (value as u32).to_le_bytes();
    // Version 1, with addresses relative to themselves, stack slots of 8 bytes and the return address in column 16.
    let header = [1, b'z', b'R', 0, 1, 0x78, 16, 1, 0x1b];
    // The caller's stack pointer is `FRAME_DEPTH` above this one, and its address is in the frame.
    let caller_stack = [0x0c, 7, FRAME_DEPTH as u8 | 0x80, (FRAME_DEPTH >> 7) as u8];
    let return_address = [0x80 | 16, ((FRAME_DEPTH as usize - offset_of!(Frame, rip)) / 8) as u8];
    let common = [&word(20)[..], &word(0), &header, &caller_stack, &return_address, &[0]].concat();
    let before = code.len() + common.len();
    let description = [16, common.len() + 4, (before + 8).wrapping_neg(), code.len(), 0].map(word).concat();
    ([code, common, description].concat(), at + before)
}

/// The unwinder's sorted index of functions, with its offset. The function at `start`, which comes after all the others,
/// takes the place of the vDSO's own `time`, which is never called again.
fn unwind_table_with(elf: &Elf, image: &[u8], start: usize, description: usize) -> Option<(usize, Vec<u8>)> {
    let segment = elf.segments()?.iter().find(|segment| segment.p_type == libc::PT_GNU_EH_FRAME)?;
    let origin = segment.p_offset as usize;
    let table = image.get(origin..origin + segment.p_filesz as usize)?;
    let mut entries =
        table.get(UNWIND_TABLE_HEADER..).filter(|_| table.starts_with(&UNWIND_TABLE_FORMAT))?.to_vec();
    let relative = |offset: usize| (offset.wrapping_sub(origin) as u32).to_le_bytes();
    let unused = relative(symbols(elf, "time").ok()?.first()?.value);
    let index = entries.chunks(8).position(|entry| entry.starts_with(&unused))?;
    entries.drain(8 * index..8 * (index + 1));
    entries.extend([start, description].map(relative).concat());
    Some((origin + UNWIND_TABLE_HEADER, entries))
}

/// The symbols of a function, which has one with `__vdso_` before its name and one without.
fn symbols(elf: &Elf, function: &str) -> Result<Vec<Symbol>> {
    let section = elf.section_header_by_name(".dynsym")?;
    let (section, (table, names)) =
        section.zip(elf.dynamic_symbol_table()?).context("the vDSO has no symbols")?;
    let mut found = Vec::new();
    for (index, symbol) in table.iter().enumerate() {
        if names.get(symbol.st_name as usize)?.trim_start_matches("__vdso_") == function {
            let entry = section.sh_offset as usize + index * size_of::<Elf64_Sym>();
            let value_at = entry + offset_of!(Elf64_Sym, st_value);
            found.push(Symbol { value: symbol.st_value as usize, value_at });
        }
    }
    Ok(found)
}

fn words(image: &[u8]) -> impl Iterator<Item = i64> {
    image.as_chunks().0.iter().copied().map(i64::from_ne_bytes)
}

/// `lea rdx, [real]; movabs rax, entry; jmp rax`, to be placed at the offset `at`.
fn stub(at: usize, real: usize, entry: u64) -> Vec<u8> {
    let distance = real as i32 - (at as i32 + 7);
    [&[0x48, 0x8d, 0x15][..], &distance.to_le_bytes(), &[0x48, 0xb8], &entry.to_le_bytes(), &[0xff, 0xe0]]
        .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vdso_that_fills_its_last_page_gets_every_stub() {
        let image = own_image().unwrap();
        let header = Elf::minimal_parse(&image).unwrap().ehdr;
        let end = header.e_shoff as usize + usize::from(header.e_shnum) * size_of::<Elf64_Shdr>();
        for spare in [80, 0] {
            let (edited, trampoline) = redirected(&image[..image.len().min(end + spare)]).unwrap();
            assert!(edited[trampoline.expect("it has no trampoline") as usize..].starts_with(&SYSCALL));
            assert!(Elf::minimal_parse(&edited).is_ok());
        }
    }
}
