//! Reading a history file, whichever its format.
//!
//! Operations are handed on as they are read, so a file may be larger than memory. Whether the file
//! was whole is known only at its end, so nothing may be concluded before the [`Summary`].

use std::io::{self, BufReader, Read, Seek};

use crate::file::rewind;
use crate::{Entry, Error, Format, Groups, Op, Summary, edn, jsonl};

/// Reads `input` from its beginning and hands each operation to `sink`, in the same order every time.
/// Parsing uses the current rayon pool. One rule needs a key's operations together, and is left to
/// [`repeated_value`](crate::repeated_value).
pub fn read(
    mut input: impl Read + Seek,
    mut sink: impl FnMut(Entry) -> io::Result<()>,
) -> Result<Summary, Error> {
    match begin(&mut input)? {
        Format::JsonLines => jsonl::read(input, &mut |line, parcel| {
            let (key, op) = parcel.open()?;
            sink(Entry { line, key, op: &op })
        }),
        Format::Jepsen => edn::read(input, &mut sink),
    }
}

/// Adds all that [`read`] would hand on to `groups`, with less of the work left to one thread.
pub fn read_into(mut input: impl Read + Seek, groups: &mut Groups<Op>) -> Result<Summary, Error> {
    match begin(&mut input)? {
        Format::JsonLines => jsonl::read(input, &mut |_, parcel| groups.shelve(parcel)),
        Format::Jepsen => edn::read(input, &mut |entry| groups.add(entry.key, entry.op)),
    }
}

fn begin(input: &mut (impl Read + Seek)) -> io::Result<Format> {
    rewind(input)?;
    let format = sniff(&mut *input)?;
    rewind(input)?;
    Ok(format)
}

/// EDN opens with a list, a comment, a tag, or a map whose keys are keywords.
fn sniff(input: impl Read) -> io::Result<Format> {
    let mut marks = BufReader::new(input)
        .take(1 << 20)
        .bytes()
        .filter(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace));
    Ok(match (marks.next().transpose()?, marks.next().transpose()?) {
        (Some(b'[' | b'(' | b';' | b'#'), _) | (Some(b'{'), Some(b':')) => Format::Jepsen,
        _ => Format::JsonLines,
    })
}
