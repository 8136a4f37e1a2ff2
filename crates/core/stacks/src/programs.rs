//! The programs and libraries that a process has mapped, each read when an address first leads to it.

use std::cell::OnceCell;
use std::ops::Range;

use code_coverage::{Functions, Place};

use crate::Process;

/// A longer name is cut.
const MAX_NAME_CHARS: usize = 400;

pub struct Programs<'a> {
    process: &'a dyn Process,
    code: Vec<Code<'a>>,
    /// Private memory that is no file's.
    pub heaps: Vec<Range<u64>>,
}

struct Code<'a> {
    addresses: Range<u64>,
    offset: u64,
    path: &'a str,
    bytes: OnceCell<Option<Vec<u8>>>,
    functions: OnceCell<Option<Functions>>,
}

impl<'a> Programs<'a> {
    pub fn new(maps: &'a str, process: &'a dyn Process) -> Programs<'a> {
        let mut programs = Programs { process, code: Vec::new(), heaps: Vec::new() };
        for (addresses, rights, offset, path) in maps.lines().filter_map(parse_mapping) {
            if rights.contains('x') {
                programs.code.push(Code {
                    addresses,
                    offset,
                    path,
                    bytes: OnceCell::new(),
                    functions: OnceCell::new(),
                });
            } else if rights == "rw-p" && !path.starts_with('/') {
                programs.heaps.push(addresses);
            }
        }
        programs
    }

    /// With the address's offset in that code's file.
    fn code_at(&self, address: u64) -> Option<(&Code<'a>, u64)> {
        let code = self.code.iter().find(|code| code.addresses.contains(&address))?;
        Some((code, code.offset.wrapping_add(address - code.addresses.start)))
    }

    pub fn is_code(&self, address: u64) -> bool {
        self.code_at(address).is_some()
    }

    /// The file that is mapped at the address, and the offset there.
    pub fn file_at(&self, address: u64) -> Option<(&[u8], u64)> {
        let (code, offset) = self.code_at(address).filter(|(code, _)| code.path.starts_with('/'))?;
        Some((code.bytes.get_or_init(|| self.process.file(code.path)).as_deref()?, offset))
    }

    pub fn place_of(&self, address: u64) -> Option<Place<'_>> {
        let ((code, _), (bytes, offset)) = (self.code_at(address)?, self.file_at(address)?);
        code.functions.get_or_init(|| Functions::of(bytes).ok()).as_ref()?.place_of(offset)
    }

    /// A program has the lowest of its process's code.
    pub fn is_go(&self) -> bool {
        let program = self.code.first().and_then(|code| self.file_at(code.addresses.start));
        program.is_some_and(|(bytes, _)| code_coverage::is_go(bytes))
    }

    pub fn describe(&self, address: u64) -> String {
        let file = match self.code_at(address) {
            Some((code, offset)) if !code.path.is_empty() => format!("{}+{offset:#x}", code.path),
            _ => format!("{address:#x}"),
        };
        // A function that has no name is known by its address.
        match self.place_of(address).filter(|place| !place.function.starts_with("0x")) {
            Some(Place { function, line: Some((path, number)), .. }) => {
                format!("{function:.MAX_NAME_CHARS$} at {path}:{number}")
            }
            Some(Place { function, .. }) => format!("{function:.MAX_NAME_CHARS$} in {file}"),
            None => file,
        }
    }
}

/// A line has addresses, rights, an offset, a device, an inode and perhaps a path.
fn parse_mapping(line: &str) -> Option<(Range<u64>, &str, u64, &str)> {
    let (mut fields, number) = (line.splitn(6, ' '), |text| u64::from_str_radix(text, 16).ok());
    let ((start, end), rights, offset) = (fields.next()?.split_once('-')?, fields.next()?, fields.next()?);
    Some((
        number(start)?..number(end)?,
        rights,
        number(offset)?,
        fields.nth(2).unwrap_or_default().trim_start(),
    ))
}
