//! The edits that point a vDSO's clock functions at the shim.
//!
//! No instruction is moved. A stub for each function goes in the unused end of the last page, and the
//! symbol table is changed to name the stubs, before the program has looked anything up. Every process
//! has the same vDSO, so the edits are worked out once, from our own.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use nix::unistd::Pid;

use super::shim;

const STUB_LENGTH: usize = 24;
const SECTION_HEADER_LENGTH: usize = 64;
const SYMBOL_LENGTH: usize = 24;
const SHT_DYNSYM: usize = 11;

pub struct Redirection {
    /// Words to write, by their offset in the vDSO.
    pub edits: Vec<(u64, i64)>,
    /// The offset of a `syscall` instruction, with which a process can be made to map the shim.
    pub syscall: u64,
    pub length: u64,
}

/// A little-endian ELF64 image, in which addresses are offsets.
#[derive(Clone)]
struct Image(Vec<u8>);

impl Redirection {
    pub fn plan() -> Result<Redirection> {
        let original = Image::own().context("cannot read the vDSO")?;
        let edited = original.redirected().context("this kernel's vDSO can't be redirected")?;
        let words =
            |image: &Image| image.0.as_chunks().0.iter().copied().map(i64::from_ne_bytes).collect::<Vec<_>>();
        let pairs = (0..).step_by(8).zip(words(&original).into_iter().zip(words(&edited)));
        let edits =
            pairs.filter(|(_, (old, new))| old != new).map(|(offset, (_, new))| (offset, new)).collect();
        let unchanged = original.0.windows(2).zip(edited.0.windows(2));
        let syscall = unchanged.into_iter().position(|(old, new)| old == [0x0f, 0x05] && new == old);
        let syscall = syscall.context("the vDSO has no system call in it")? as u64;
        Ok(Redirection { edits, syscall, length: original.0.len() as u64 })
    }
}

/// Where a process has its vDSO.
pub fn address_in(process: Pid) -> Result<u64> {
    let vector = fs::read(format!("/proc/{process}/auxv"))?;
    let words: Vec<u64> = vector.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
    let entry = words.as_chunks().0.iter().find(|[kind, _]| *kind == libc::AT_SYSINFO_EHDR);
    entry.map(|[_, address]| *address).context("it has no 64-bit vDSO")
}

impl Image {
    fn own() -> Result<Image> {
        let maps = fs::read_to_string("/proc/self/maps")?;
        let line = maps.lines().find(|line| line.ends_with("[vdso]")).context("there is none")?;
        let bounds = line.split(['-', ' ']).take(2).map(|bound| u64::from_str_radix(bound, 16));
        let bounds: Vec<u64> = bounds.collect::<Result<_, _>>()?;
        let mut bytes = vec![0; (bounds[1] - bounds[0]) as usize];
        File::open("/proc/self/mem")?.read_exact_at(&mut bytes, bounds[0])?;
        Ok(Image(bytes))
    }

    fn redirected(&self) -> Result<Image> {
        let symbols = self.symbols()?;
        let find =
            |name| symbols.iter().filter(move |(found, _)| found == name).map(|&(_, value_at)| value_at);
        let real = self.number(find("clock_gettime").next().context("it has no clock_gettime")?, 8)?;

        let mut edited = self.clone();
        let mut free =
            self.sections()?.last().map_or(0, |last| last + SECTION_HEADER_LENGTH).next_multiple_of(8);
        for (name, entry) in shim::ENTRIES {
            let unused =
                self.0.get(free..free + STUB_LENGTH).is_some_and(|room| room.iter().all(|&byte| byte == 0));
            ensure!(unused, "it has no room to spare");
            edited.put(free, &stub(free, real, entry));
            find(name).for_each(|value_at| edited.put(value_at, &free.to_ne_bytes()));
            free += STUB_LENGTH;
        }
        // Some loaders refuse a symbol outside the loaded segment, which is the first.
        let segment = self.number(0x20, 8)?;
        ensure!(
            self.number(segment, 4)? == libc::PT_LOAD as usize,
            "its first segment is not the loaded one"
        );
        let (file_size, memory_size) = (0x20, 0x28);
        edited.put(segment + file_size, &free.to_ne_bytes());
        edited.put(segment + memory_size, &free.to_ne_bytes());
        Ok(edited)
    }

    /// Each symbol's name, less any `__vdso_`, and where its value is kept.
    fn symbols(&self) -> Result<Vec<(String, usize)>> {
        let (kind, offset, size, link, value) = (0x04, 0x18, 0x20, 0x28, 0x08);
        let sections = self.sections()?;
        let table =
            sections.iter().find(|&&section| self.number(section + kind, 4).is_ok_and(|it| it == SHT_DYNSYM));
        let table = table.context("it has no symbols")?;
        let strings = sections.get(self.number(table + link, 4)?).context("its symbols have no names")?;
        let (start, strings) = (self.number(table + offset, 8)?, self.number(strings + offset, 8)?);
        let entries = (start..start + self.number(table + size, 8)?).step_by(SYMBOL_LENGTH);
        entries.map(|entry| Ok((self.name(strings + self.number(entry, 4)?), entry + value))).collect()
    }

    /// Where each section's header is. They are the last thing in the image.
    fn sections(&self) -> Result<Vec<usize>> {
        let (first, count) = (self.number(0x28, 8)?, self.number(0x3c, 2)?);
        Ok((0..count).map(|index| first + index * SECTION_HEADER_LENGTH).collect())
    }

    fn name(&self, offset: usize) -> String {
        let name: String =
            self.0.iter().skip(offset).take_while(|&&byte| byte != 0).map(|&byte| byte as char).collect();
        name.trim_start_matches("__vdso_").to_owned()
    }

    fn number(&self, offset: usize, width: usize) -> Result<usize> {
        let bytes = self.0.get(offset..offset + width).context("it is cut short")?;
        Ok(bytes.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte)))
    }

    fn put(&mut self, offset: usize, bytes: &[u8]) {
        self.0[offset..][..bytes.len()].copy_from_slice(bytes);
    }
}

/// `lea rdx, [real]; movabs rax, entry; jmp rax`, to be placed at the offset `at`.
fn stub(at: usize, real: usize, entry: u64) -> Vec<u8> {
    let distance = real as i32 - (at as i32 + 7);
    [&[0x48, 0x8d, 0x15][..], &distance.to_le_bytes(), &[0x48, 0xb8], &entry.to_le_bytes(), &[0xff, 0xe0]]
        .concat()
}
