//! A program's functions, blocks and source lines.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use object::{Architecture, Object, ObjectSection, SectionKind};

use crate::blocks::disassemble;
use crate::{go, native};

/// Linux attaches no more probes to one file at once.
const MAX_BLOCKS: usize = 1 << 20;

/// Leaves out the standard libraries of Go and Rust, which are not the team's to test.
#[derive(Debug, Default)]
pub struct CodeMap {
    pub functions: Vec<Function>,
    /// In the order of their addresses.
    pub blocks: Vec<Block>,
    pub files: Vec<String>,
}

#[derive(Debug)]
pub struct Function {
    pub name: String,
    /// A Go package, a Rust crate, or a C or C++ source file. Empty if the program does not say.
    pub package: String,
    /// Indexes of [`CodeMap::blocks`]. There is at least one.
    pub blocks: Range<usize>,
}

#[derive(Debug)]
pub struct Block {
    /// The offset in the program's file of an instruction that runs whenever the block does.
    pub probe: u64,
    /// In the order of the block's instructions. Empty if the program has no table of lines.
    pub lines: Vec<Line>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    /// An index of [`CodeMap::files`].
    pub file: u32,
    pub number: u32,
}

/// A function, as a program's tables describe it.
pub(crate) struct Symbol {
    pub name: String,
    pub package: String,
    pub is_standard: bool,
    pub addresses: Range<u64>,
    /// In order, the address from which each line applies. `None` is code with no line, or of a standard library.
    pub lines: Vec<(u64, Option<Line>)>,
}

/// Numbers the source files.
#[derive(Default)]
pub(crate) struct Files(HashMap<String, u32>);

impl Files {
    pub fn line(&mut self, path: &str, number: u32) -> Line {
        let next = self.0.len() as u32;
        let file = self.0.get(path).copied().unwrap_or_else(|| *self.0.entry(path.into()).or_insert(next));
        Line { file, number }
    }

    fn into_paths(self) -> Vec<String> {
        let mut paths = Vec::from_iter(self.0);
        paths.sort_by_key(|&(_, number)| number);
        paths.into_iter().map(|(path, _)| path).collect()
    }
}

/// Whether a file that begins so is native code, and no script or archive.
pub fn is_elf(start: &[u8]) -> bool {
    start.starts_with(&object::elf::ELFMAG)
}

pub fn is_go(program: &[u8]) -> bool {
    object::File::parse(program).is_ok_and(|file| go_table(&file).is_some())
}

fn go_table<'a, 'file>(file: &'file object::File<'a>) -> Option<object::Section<'a, 'file>> {
    [".gopclntab", ".data.rel.ro.gopclntab"].iter().find_map(|it| file.section_by_name(it))
}

/// A program's functions, in the order of their addresses, and the source files that their lines refer to.
pub(crate) struct Symbols<'a> {
    pub file: object::File<'a>,
    pub symbols: Vec<Symbol>,
    pub files: Vec<String>,
    pub is_go: bool,
}

impl Symbols<'_> {
    pub fn of(program: &[u8]) -> Result<Symbols<'_>> {
        let file = object::File::parse(program).context("the file is not valid ELF")?;
        ensure!(file.architecture() == Architecture::X86_64, "the file is not an x86-64 program");
        let mut files = Files::default();
        let go_table = go_table(&file);
        let mut symbols = match &go_table {
            Some(table) => go::symbols(&file, table.data()?, &mut files)?,
            None => native::symbols(&file, &mut files)?,
        };
        symbols.sort_by_key(|symbol| symbol.addresses.start);
        // Several names can share their code.
        symbols.dedup_by(|later, earlier| later.addresses.start < earlier.addresses.end);
        let is_go = go_table.is_some();
        Ok(Symbols { file, symbols, files: files.into_paths(), is_go })
    }
}

impl CodeMap {
    /// Takes any bytes.
    pub fn of(program: &[u8]) -> Result<CodeMap> {
        let Symbols { file, symbols, files, is_go } = Symbols::of(program)?;
        let entries: HashSet<u64> = symbols.iter().map(|symbol| symbol.addresses.start).collect();
        let texts = Vec::from_iter(file.sections().filter(|section| section.kind() == SectionKind::Text));
        let (mut map, mut calls, mut stray_calls) = (CodeMap::default(), 0, 0);
        for symbol in symbols.into_iter().filter(|symbol| !symbol.is_standard) {
            let Some((offset, code)) = texts.iter().find_map(|text| code_at(text, &symbol.addresses)) else {
                continue;
            };
            let disassembly = disassemble(code, symbol.addresses.start);
            calls += disassembly.callees.len();
            stray_calls += disassembly.callees.iter().filter(|callee| !entries.contains(callee)).count();
            let first = map.blocks.len();
            map.blocks.extend(disassembly.blocks.iter().map(|block| Block {
                probe: offset + (block.probe - symbol.addresses.start),
                lines: lines_within(&symbol.lines, &block.addresses),
            }));
            ensure!(map.blocks.len() <= MAX_BLOCKS, "the program has over {MAX_BLOCKS} blocks");
            if map.blocks.len() > first {
                let Symbol { name, package, .. } = symbol;
                map.functions.push(Function { name, package, blocks: first..map.blocks.len() });
            }
        }
        // Go's table counts from an address that a stripped program may not give, and a wrong one would misplace every probe.
        ensure!(
            !is_go || stray_calls <= calls / 10,
            "the program's table of functions does not fit its code; build it with its symbols"
        );
        ensure!(!map.blocks.is_empty(), "the program lists no function of its own");
        Ok(CodeMap { files, ..map })
    }

    /// The first line that the function's code has.
    pub fn line_of(&self, function: &Function) -> Option<Line> {
        self.blocks[function.blocks.clone()].iter().find_map(|block| block.lines.first().copied())
    }
}

/// The offset in the file of the code at these addresses, and that code.
pub(crate) fn code_at<'a>(text: &object::Section<'a, '_>, addresses: &Range<u64>) -> Option<(u64, &'a [u8])> {
    let (start, end) =
        (addresses.start.checked_sub(text.address())?, addresses.end.checked_sub(text.address())?);
    let code = text.data().ok()?.get(start as usize..end as usize)?;
    Some((text.file_range()?.0 + start, code))
}

fn lines_within(rows: &[(u64, Option<Line>)], addresses: &Range<u64>) -> Vec<Line> {
    let first = rows.partition_point(|&(from, _)| from <= addresses.start).saturating_sub(1);
    let rows = rows[first..].iter().take_while(|&&(from, _)| from < addresses.end);
    let mut lines = Vec::from_iter(rows.filter_map(|&(_, line)| line));
    lines.dedup();
    lines
}
