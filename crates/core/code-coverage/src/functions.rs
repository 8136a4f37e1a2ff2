//! Finds a function or a source line by the name that a developer gives it, for a debugger's probes.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use iced_x86::{Decoder, DecoderOptions, Mnemonic, Register};
use object::{Object, ObjectSection, ObjectSymbol, SectionKind, SymbolKind};

use crate::map::{Line, Symbols, code_at};
use crate::{inlined, native};

/// Go's longest check for room on the stack has five instructions.
const MAX_PROLOGUE_INSTRUCTIONS: usize = 5;
/// What GCC appends to the name of a function's specialized copy. A `part` or a `cold` is entered from its function.
const COPY_SUFFIXES: [&str; 4] = [".isra.", ".constprop.", ".lto_priv.", ".llvm."];

/// All of a program's functions. Every position is an offset in its file.
pub struct Functions {
    /// By where each starts.
    functions: BTreeMap<u64, Function>,
    files: Vec<String>,
}

struct Function {
    /// The first is its own, and any others are aliases.
    names: Vec<String>,
    is_go: bool,
    end: u64,
    /// An instruction that runs once in each call, while the arguments and the return address are as the caller left them.
    entry: u64,
    /// In order, the offset from which each line applies.
    lines: Vec<(u64, Option<Line>)>,
}

/// Where an instruction is.
#[derive(Debug, PartialEq, Eq)]
pub struct Place<'a> {
    pub function: &'a str,
    /// Whether that takes its arguments in Go's registers, and not in C's.
    pub is_go: bool,
    pub line: Option<(&'a str, u32)>,
}

impl Functions {
    /// Takes any bytes.
    pub fn of(program: &[u8]) -> Result<Functions> {
        let Symbols { file, symbols, files, is_go } = Symbols::of(program)?;
        let texts = Vec::from_iter(file.sections().filter(|section| section.kind() == SectionKind::Text));
        let function = |name: String, addresses: Range<u64>, is_go: bool, lines: Vec<(u64, Option<Line>)>| {
            let (start, code) = texts.iter().find_map(|text| code_at(text, &addresses))?;
            let within = lines.into_iter().filter(|(address, _)| addresses.contains(address));
            let lines = within.map(|(address, line)| (start + (address - addresses.start), line)).collect();
            let (entry, end) =
                (start + if is_go { go_prologue_bytes(code) } else { 0 }, start + code.len() as u64);
            Some((start, Function { names: vec![name], is_go, end, entry, lines }))
        };
        let mut functions = BTreeMap::from_iter(
            symbols.into_iter().filter_map(|it| function(it.name, it.addresses, is_go, it.lines)),
        );
        // These add aliases, and the C functions of a Go program.
        for symbol in file
            .symbols()
            .chain(file.dynamic_symbols())
            .filter(|it| it.kind() == SymbolKind::Text && it.size() > 0)
        {
            let name = addr2line::demangle_auto(symbol.name().unwrap_or_default().into(), None).into_owned();
            let addresses = symbol.address()..symbol.address().saturating_add(symbol.size());
            if let Some((start, new)) = function(name.clone(), addresses, false, Vec::new()) {
                let names = &mut functions.entry(start).or_insert(new).names;
                names.extend(Some(name).filter(|name| !names.contains(name)));
            }
        }
        Ok(Functions { functions, files })
    }

    /// The entry of each function whose name ends with `name`, in whole parts: `append`, `Log::append` and `raft.Log.append`
    /// all match `example.com/raft.(*Log).append`. Type arguments and parameters are ignored.
    pub fn entries_of(&self, name: &str) -> Vec<u64> {
        let is_wanted = matching(name);
        self.functions
            .values()
            .filter(|it| it.names.iter().any(|name| is_wanted(name)))
            .map(|it| it.entry)
            .collect()
    }

    /// The first instruction of that line in each function that has it, inlined or not. `file` is the end of a path.
    pub fn starts_of_line(&self, file: &str, number: u32) -> Vec<u64> {
        let is_file =
            Vec::from_iter(self.files.iter().map(|path| std::path::Path::new(path).ends_with(file)));
        let start = |function: &Function| {
            let is_it = |line: Line| line.number == number && is_file[line.file as usize];
            let (offset, _) = function.lines.iter().find(|(_, line)| line.is_some_and(is_it))?;
            Some(function.entry.max(*offset))
        };
        self.functions.values().filter_map(start).collect()
    }

    /// The names that hold the last part of this one, in any case.
    pub fn names_like(&self, name: &str) -> impl Iterator<Item = &str> {
        let last = parts_of(name).pop().unwrap_or_default().to_lowercase();
        self.functions
            .values()
            .map(|it| it.names[0].as_str())
            .filter(move |it| it.to_lowercase().contains(&last))
    }

    pub fn place_of(&self, offset: u64) -> Option<Place<'_>> {
        let (_, function) = self.functions.range(..=offset).next_back().filter(|(_, it)| offset < it.end)?;
        let row = function.lines.partition_point(|&(from, _)| from <= offset).checked_sub(1);
        let line = row
            .and_then(|row| function.lines[row].1)
            .map(|it| (self.files[it.file as usize].as_str(), it.number));
        Some(Place { function: &function.names[0], is_go: function.is_go, line })
    }
}

/// Where each inlined copy of the functions that match `name` begins, with that function's name. A program with no DWARF, or
/// with damaged DWARF, has none.
pub fn inlined_copies(program: &[u8], name: &str) -> Option<Vec<(u64, String)>> {
    let file = object::File::parse(program).ok()?;
    let sections = native::dwarf_of(&file).ok()?;
    let dwarf = sections.borrow(|bytes| gimli::EndianSlice::new(bytes, gimli::LittleEndian));
    let texts = Vec::from_iter(file.sections().filter(|section| section.kind() == SectionKind::Text));
    let in_file = |(address, name): (u64, String)| {
        Some((texts.iter().find_map(|text| code_at(text, &(address..address.checked_add(1)?)))?.0, name))
    };
    Some(inlined::copies(&dwarf, matching(name)).ok()?.into_iter().filter_map(in_file).collect())
}

fn matching(name: &str) -> impl Fn(&str) -> bool {
    let wanted = parts_of(name);
    move |other| {
        other == name
            || wanted.last().is_some_and(|last| other.contains(last) && parts_of(other).ends_with(&wanted))
    }
}

/// A Go function begins by comparing its stack with the limit in its goroutine, and begins again once the stack has grown.
fn go_prologue_bytes(code: &[u8]) -> u64 {
    let first = Vec::from_iter(
        Decoder::new(64, code, DecoderOptions::NONE).into_iter().take(MAX_PROLOGUE_INSTRUCTIONS),
    );
    let check = first.windows(2).find(|pair| {
        (pair[0].mnemonic(), pair[0].memory_base(), pair[1].mnemonic())
            == (Mnemonic::Cmp, Register::R14, Mnemonic::Jbe)
    });
    check.map(|pair| pair[1].next_ip()).filter(|&end| end < code.len() as u64).unwrap_or(0)
}

/// The packages, modules, types and function of a name. Rust's `<a::B as c::D>::e` has those of `a::B::e`.
fn parts_of(name: &str) -> Vec<String> {
    let name = COPY_SUFFIXES.iter().fold(name, |name, suffix| name.split(suffix).next().unwrap_or(name));
    let name = match name.strip_prefix('<').zip(name.rsplit_once(">::")) {
        Some((inner, (_, method))) => {
            let own_type =
                inner.split(['<', '>']).next().and_then(|it| it.split(" as ").next()).unwrap_or(inner);
            format!("{own_type}::{method}")
        }
        None => name.to_owned(),
    };
    let (mut plain, mut depth) = (String::new(), 0_usize);
    for letter in name.chars() {
        match letter {
            '<' | '[' => depth += 1,
            '>' | ']' => depth = depth.saturating_sub(1),
            // C++'s parameters follow a name, and Go's receiver follows a dot.
            '(' if depth == 0 && plain.ends_with(|it: char| it.is_alphanumeric() || it == '_') => break,
            '(' | ')' | '*' | '&' => {}
            _ if depth == 0 => plain.push(letter),
            _ => {}
        }
    }
    plain.split([':', '.', '/', ' ']).filter(|part| !part.is_empty()).map(str::to_owned).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_the_same_parts_in_each_language() {
        for name in [
            "raft::Log::append",
            "raft::Log<T>::append",
            "<raft::Log<u8> as core::fmt::Write<x::Y>>::append",
            "<&raft::Log>::append",
            "raft.(*Log).append",
            "raft.(*Log[go.shape.int]).append",
            "raft::Log::append(std::vector<int> const&, int) const",
            "raft::Log::append.isra.0",
        ] {
            assert_eq!(parts_of(name), ["raft", "Log", "append"], "{name}");
        }
        assert_eq!(parts_of("append.cold"), ["append", "cold"]);
    }
}
