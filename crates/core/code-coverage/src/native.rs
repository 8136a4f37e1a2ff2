//! The functions of a Rust, C or C++ program, from its symbols and its unwind tables, with lines if it has DWARF.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use gimli::{BaseAddresses, CieOrFde, DwarfSections, EhFrame, EndianSlice, LittleEndian, UnwindSection};
use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};

use crate::map::{Files, Symbol};

const RUST_STANDARD: [&str; 5] = ["core", "alloc", "std", "compiler_builtins", "__rustc"];

pub fn dwarf_of<'a>(file: &object::File<'a>) -> Result<DwarfSections<Cow<'a, [u8]>>> {
    let section = |id: gimli::SectionId| match file.section_by_name(id.name()) {
        Some(section) => section.uncompressed_data(),
        None => Ok(Cow::default()),
    };
    DwarfSections::load(section).context("the program's DWARF can't be read")
}

pub fn symbols(file: &object::File, files: &mut Files) -> Result<Vec<Symbol>> {
    let sections = dwarf_of(file)?;
    let dwarf = sections.borrow(|bytes| EndianSlice::new(bytes, LittleEndian));
    let dwarf = addr2line::Context::from_dwarf(dwarf).context("the program's DWARF is damaged")?;

    let symbol = |(start, (end, mangled)): (u64, (u64, Option<&str>))| {
        let name =
            mangled.map_or(format!("{start:#x}"), |it| addr2line::demangle_auto(it.into(), None).into());
        let rust_crate = mangled.filter(|it| is_rust(it)).map(|_| crate_of(&name));
        let is_standard = rust_crate.is_some_and(|name| RUST_STANDARD.contains(&name));
        let (mut lines, mut own_file) = (Vec::new(), None);
        for (from, _, location) in dwarf.find_location_range(start, end)?.take_while(|_| !is_standard) {
            let path = location
                .file
                .filter(|path| !path.starts_with("/rustc/") && !path.starts_with("/usr/include/"));
            own_file = own_file.or(path);
            lines.push((from, path.zip(location.line).map(|(path, number)| files.line(path, number))));
        }
        let package = rust_crate.or(own_file).unwrap_or_default().to_owned();
        anyhow::Ok(Symbol { name, package, is_standard, addresses: start..end, lines })
    };
    bounds(file).into_iter().map(symbol).collect::<Result<_>>().context("the program's DWARF is damaged")
}

/// By the address at which each function starts, its end and any name. Stripping keeps the unwind tables and exported names.
fn bounds<'a>(file: &object::File<'a>) -> BTreeMap<u64, (u64, Option<&'a str>)> {
    let unnamed = unwound(file).unwrap_or_default().into_iter().map(|it| (it.start, (it.end, None)));
    let symbols = file.dynamic_symbols().chain(file.symbols());
    let functions = symbols.filter(|it| it.kind() == SymbolKind::Text && it.is_definition() && it.size() > 0);
    let named = functions.map(|it| (it.address(), (it.address().saturating_add(it.size()), it.name().ok())));
    unnamed.chain(named).collect()
}

fn unwound(file: &object::File) -> Option<Vec<Range<u64>>> {
    let (section, text) = (file.section_by_name(".eh_frame")?, file.section_by_name(".text")?);
    let frames = EhFrame::new(section.data().ok()?, LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(section.address());
    let (mut entries, mut functions) = (frames.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        let CieOrFde::Fde(partial) = entry else { continue };
        let function = partial.parse(EhFrame::cie_from_offset).ok()?;
        // The linker's stubs are outside `.text`, and a signal trampoline's entry begins a byte before its code.
        if function.initial_address().wrapping_sub(text.address()) < text.size()
            && !function.is_signal_trampoline()
        {
            functions.push(function.initial_address()..function.end_address());
        }
    }
    Some(functions)
}

/// Rust's first mangling is C++'s with a hash of 16 digits as the last part of the path.
fn is_rust(mangled: &str) -> bool {
    let has_hash =
        || mangled.rsplit_once("17h").is_some_and(|(_, hash)| hash.as_bytes().get(16) == Some(&b'E'));
    mangled.starts_with("_R") || mangled.starts_with("_ZN") && has_hash()
}

/// The first crate that a demangled name has. For a trait's method that is the type's, unless the type is a primitive.
fn crate_of(function: &str) -> &str {
    let before = function.split("::").next().unwrap_or_default();
    before.rsplit(|letter: char| !letter.is_alphanumeric() && letter != '_').next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rust_function_belongs_to_the_first_crate_in_its_name() {
        assert_eq!(crate_of("store::log::append"), "store");
        assert_eq!(crate_of("<&mut store::Log as core::fmt::Debug>::fmt"), "store");
        assert_eq!(crate_of("<u64 as core::fmt::Debug>::fmt"), "core");
    }
}
