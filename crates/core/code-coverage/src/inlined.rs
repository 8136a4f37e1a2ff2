//! The places at which a compiler has inlined a function, from a program's DWARF.
//!
//! An optimized program may have no other copy of a function. Worse, it may have one that only a few of the callers use.

use std::collections::HashMap;

use gimli::{
    AttributeValue, DebugInfoOffset, DebuggingInformationEntry, Dwarf, EndianSlice, LittleEndian, Unit,
};

type Reader<'a> = EndianSlice<'a, LittleEndian>;

/// The definition of a function may refer to its declaration, and so on, this often.
const MAX_REFERENCES: usize = 4;

enum Name {
    Own(String),
    SameAs(DebugInfoOffset),
}

/// The address at which each inlined copy begins, and the function's name.
pub fn copies(dwarf: &Dwarf<Reader>, is_wanted: impl Fn(&str) -> bool) -> gimli::Result<Vec<(u64, String)>> {
    let (mut names, mut copies, mut headers) = (HashMap::new(), Vec::new(), dwarf.units());
    while let Some(header) = headers.next()? {
        let unit = dwarf.unit(header)?;
        // The namespaces and types around the entry, each with its depth.
        let (mut entries, mut depth, mut scopes) = (unit.entries(), 0, Vec::<(isize, String)>::new());
        while let Some((step, entry)) = entries.next_dfs()? {
            depth += step;
            scopes.truncate(scopes.partition_point(|(above, _)| *above < depth));
            let text = |attribute| {
                let value = entry.attr_value(attribute).ok()??;
                Some(dwarf.attr_string(&unit, value).ok()?.to_string_lossy().into_owned())
            };
            match entry.tag() {
                gimli::DW_TAG_namespace | gimli::DW_TAG_structure_type | gimli::DW_TAG_class_type => {
                    scopes.extend(text(gimli::DW_AT_name).map(|name| (depth, name)))
                }
                gimli::DW_TAG_subprogram => {
                    let demangled = text(gimli::DW_AT_linkage_name)
                        .map(|it| addr2line::demangle_auto(it.into(), None).into_owned());
                    let in_scope = |name| {
                        String::from_iter(scopes.iter().map(|(_, scope)| format!("{scope}::")).chain([name]))
                    };
                    let name = match demangled.or_else(|| text(gimli::DW_AT_name).map(in_scope)) {
                        Some(name) => is_wanted(&name).then_some(Name::Own(name)),
                        None => origin_of(entry, &unit).map(Name::SameAs),
                    };
                    names.extend(entry.offset().to_debug_info_offset(&unit.header).zip(name));
                }
                gimli::DW_TAG_inlined_subroutine => {
                    copies.extend(start_of(entry, &unit, dwarf).zip(origin_of(entry, &unit)))
                }
                _ => {}
            }
        }
    }
    let named = |(address, mut origin): (u64, DebugInfoOffset)| {
        for _ in 0..MAX_REFERENCES {
            match names.get(&origin)? {
                Name::Own(name) => return Some((address, name.clone())),
                Name::SameAs(other) => origin = *other,
            }
        }
        None
    };
    Ok(copies.into_iter().filter_map(named).collect())
}

fn origin_of(entry: &DebuggingInformationEntry<Reader>, unit: &Unit<Reader>) -> Option<DebugInfoOffset> {
    let mut references = [gimli::DW_AT_abstract_origin, gimli::DW_AT_specification].into_iter();
    match references.find_map(|attribute| entry.attr_value(attribute).ok()?)? {
        AttributeValue::UnitRef(offset) => offset.to_debug_info_offset(&unit.header),
        AttributeValue::DebugInfoRef(offset) => Some(offset),
        _ => None,
    }
}

fn start_of(
    entry: &DebuggingInformationEntry<Reader>,
    unit: &Unit<Reader>,
    dwarf: &Dwarf<Reader>,
) -> Option<u64> {
    let stated = entry
        .attr_value(gimli::DW_AT_entry_pc)
        .ok()?
        .and_then(|value| dwarf.attr_address(unit, value).ok()?);
    stated.or_else(|| Some(dwarf.die_ranges(unit, entry).ok()?.next().ok()??.begin))
}
