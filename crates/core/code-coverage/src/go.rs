//! Reads the table of functions and lines that Go's runtime needs for its tracebacks, and that stripping therefore keeps.
//!
//! The layout is that of Go 1.16 and later. Each word of the header that follows the counts is the offset of a smaller table.

use std::ffi::CStr;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use object::{Object, ObjectSection, ObjectSymbol};

use crate::map::{Files, Symbol};

const GO_1_16: u32 = 0xffff_fffa;
const GO_1_18: u32 = 0xffff_fff0;
const GO_1_20: u32 = 0xffff_fff1;

struct Table<'a> {
    count: usize,
    /// Before Go 1.18 a function's address takes 8 bytes. Since then it takes 4, and counts from `text`.
    address_bytes: usize,
    text: u64,
    names: &'a [u8],
    /// For each compilation unit's files, an offset in `paths`.
    unit_files: &'a [u8],
    paths: &'a [u8],
    /// Sequences that give a value for each address of a function.
    values: &'a [u8],
    functions: &'a [u8],
}

pub fn symbols(file: &object::File, bytes: &[u8], files: &mut Files) -> Result<Vec<Symbol>> {
    const DAMAGED: &str = "the program's table of Go functions is damaged";
    let text = file.symbol_by_name("runtime.text").map(|symbol| symbol.address());
    let text = text.or_else(|| Some(file.section_by_name(".text")?.address())).context(DAMAGED)?;
    let table = match number(bytes, 0, 4).context(DAMAGED)? as u32 {
        GO_1_16 => Table::parse(bytes, 24, 8, 0),
        // The header has no address in a position-independent program, or since Go 1.26.
        GO_1_18 | GO_1_20 => {
            Table::parse(bytes, 32, 4, number(bytes, 24, 8).filter(|&it| it != 0).unwrap_or(text))
        }
        _ => bail!("the program was built by a Go before 1.16, or by one that is newer than this Faultline"),
    };
    let table = table.context(DAMAGED)?;
    (0..table.count).map(|index| table.symbol(index, files).context(DAMAGED)).collect()
}

impl<'a> Table<'a> {
    fn parse(bytes: &'a [u8], offsets_at: usize, address_bytes: usize, text: u64) -> Option<Table<'a>> {
        let part = |index: usize| bytes.get(number(bytes, offsets_at + 8 * index, 8)? as usize..);
        Some(Table {
            count: number(bytes, 8, 8)? as usize,
            address_bytes,
            text,
            names: part(0)?,
            unit_files: part(1)?,
            paths: part(2)?,
            values: part(3)?,
            functions: part(4)?,
        })
    }

    fn symbol(&self, index: usize, files: &mut Files) -> Option<Symbol> {
        // Pairs of an address and the offset of a description, and then the address at which the last function ends.
        let word = |index: usize| number(self.functions, index * self.address_bytes, self.address_bytes);
        let addresses =
            self.text.checked_add(word(2 * index)?)?..self.text.checked_add(word(2 * index + 2)?)?;
        let description = self.functions.get(word(2 * index + 1)? as usize..)?.get(self.address_bytes..)?;
        let field = |index: usize| number(description, 4 * index, 4).map(|it| it as usize);
        let (name, file_values, line_values, unit) = (field(0)?, field(4)?, field(5)?, field(7)?);

        let name = text_at(self.names, name)?.to_owned();
        let package = package_of(&name).to_owned();
        let in_files = self.values_within(file_values, &addresses)?;
        let path_at = |address: u64| {
            let index =
                in_files.get(in_files.partition_point(|&(from, _)| from <= address).checked_sub(1)?)?.1;
            let offset = number(self.unit_files, 4 * (unit + usize::try_from(index).ok()?), 4)?;
            text_at(self.paths, offset as usize)
        };
        let own_path = path_at(addresses.start);
        let is_standard = is_standard(&package, own_path);
        let mut lines = Vec::new();
        if !is_standard {
            // What was inlined from another package is left out, since much of it is standard.
            let line = |(from, number): (u64, i32)| {
                let path =
                    path_at(from).filter(|&path| own_path.is_some_and(|own| folder(own) == folder(path)));
                (from, path.zip(u32::try_from(number).ok()).map(|(path, number)| files.line(path, number)))
            };
            lines.extend(self.values_within(line_values, &addresses)?.into_iter().map(line));
        }
        Some(Symbol { name, package, is_standard, addresses, lines })
    }

    /// The address from which each value applies. A sequence is pairs of a change in the value and a count of bytes.
    fn values_within(&self, offset: usize, addresses: &Range<u64>) -> Option<Vec<(u64, i32)>> {
        let mut bytes = gimli::EndianSlice::new(self.values.get(offset..)?, gimli::LittleEndian);
        let mut next = || gimli::leb128::read::unsigned(&mut bytes).ok();
        let (mut values, mut address, mut value) = (Vec::new(), addresses.start, -1_i32);
        while offset != 0 && address < addresses.end {
            let zigzag = next()? as u32;
            if zigzag == 0 && !values.is_empty() {
                break;
            }
            value = value.wrapping_add((zigzag >> 1) as i32 ^ -((zigzag & 1) as i32));
            values.push((address, value));
            address = address.checked_add(next().filter(|&length| length > 0)?)?;
        }
        Some(values)
    }
}

/// `go.etcd.io/raft/v3` of `go.etcd.io/raft/v3.(*raft).Step`.
fn package_of(function: &str) -> &str {
    let path = function.split(['(', '[']).next().unwrap_or_default();
    let last = path.rfind('/').unwrap_or(0);
    &path[..path[last..].find('.').map_or(path.len(), |dot| last + dot)]
}

/// A team's module need not have a domain, so the standard packages are told by their first folder. Assembly and the
/// compiler's own wrappers, whose file is `<autogenerated>`, are left out with them.
fn is_standard(package: &str, path: Option<&str>) -> bool {
    const ROOTS: &str = "archive bufio bytes cmp compress container context crypto database debug embed encoding errors \
        expvar flag fmt go hash html image index internal io iter log maps math mime net os path plugin reflect regexp \
        runtime slices sort strconv strings structs sync syscall testing text time unicode unique vendor weak";
    let root = package.split('/').next().unwrap_or_default();
    ROOTS.split(' ').any(|it| it == root)
        || path.is_none_or(|path| path.starts_with('<') || path.ends_with(".s"))
}

fn folder(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn number(bytes: &[u8], offset: usize, length: usize) -> Option<u64> {
    let digits = bytes.get(offset..)?.get(..length)?;
    Some(digits.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

fn text_at(bytes: &[u8], offset: usize) -> Option<&str> {
    CStr::from_bytes_until_nul(bytes.get(offset..)?).ok()?.to_str().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_package_ends_at_the_first_dot_after_its_last_slash() {
        assert_eq!(package_of("go.etcd.io/raft/v3.(*raft).Step"), "go.etcd.io/raft/v3");
        assert_eq!(package_of("main.main.func1"), "main");
        assert_eq!(package_of("example.com/set.Of[go.shape.*example.com/other.T]"), "example.com/set");
    }
}
