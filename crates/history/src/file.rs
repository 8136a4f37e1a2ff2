//! Reading a history file, whichever its format.
//!
//! Operations are handed on as they are read, so a file may be larger than memory. Whether the file
//! was whole is known only at its end, so nothing may be concluded before the [`Summary`].

use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};

use rustc_hash::FxHashMap;

use crate::{Call, Groups, Model, Op, OpId, Skew, Value, edn, jsonl};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    JsonLines,
    Jepsen,
}

/// What all the operations of a history share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub model: Model,
    /// What a `HostId` indexes. If it is `None`, an operation may name any host or none.
    pub hosts: Option<Vec<Host>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub skew: Skew,
}

/// What a file says apart from its operations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub format: Format,
    pub header: Header,
    pub drained: bool,
    /// What is missing, in words. If anything is, the operations can be counted but not judged: one
    /// that lacked its start or its outcome was handed on with a stand-in.
    pub gaps: Vec<String>,
}

/// One operation, and where it was.
#[derive(Debug)]
pub struct Entry<'a> {
    pub line: u64,
    pub key: &'a str,
    pub op: &'a Op,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The message says what is wrong and how to mend it. The caller knows the file's name.
    #[error("line {line}: {message}")]
    Malformed { line: u64, message: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    pub(crate) fn at(line: u64, message: impl Into<String>) -> Error {
        Error::Malformed { line, message: message.into() }
    }
}

impl Header {
    /// The host that timed `op`, if it is among those listed.
    pub fn host_of(&self, op: &Op) -> Option<&Host> {
        self.hosts.as_ref()?.get(op.host?.0 as usize)
    }

    /// For a run that had so many streams. Its operations carry their own skew.
    pub fn of_run(model: Model, streams: u32) -> Header {
        let host = |stream| Host { name: format!("stream-{stream}"), skew: Skew(0) };
        Header { model, hosts: Some((0..streams).map(host).collect()) }
    }
}

impl Format {
    /// What the history is called in a result folder.
    pub fn file_name(self) -> &'static str {
        match self {
            Format::JsonLines => "history.jsonl",
            Format::Jepsen => "history.edn",
        }
    }
}

/// Reads `input` from its beginning and hands each operation to `sink`, in the same order every time.
/// Parsing uses the current rayon pool. One rule needs a key's operations together, and is left to
/// [`repeated_value`].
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

/// Goes to the beginning, past any byte order mark.
pub(crate) fn rewind(input: &mut (impl Read + Seek)) -> io::Result<()> {
    const MARK: &[u8] = "\u{feff}".as_bytes();
    input.rewind()?;
    let mut first = Vec::new();
    input.by_ref().take(MARK.len() as u64).read_to_end(&mut first)?;
    if first != MARK {
        input.seek(SeekFrom::Start(0))?;
    }
    Ok(())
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

/// Two operations of one key that append or enqueue the same value, which makes a file malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{second} adds {value}, as {first} already did; give each append or enqueue of a key its own value")]
pub struct RepeatedValue {
    pub value: Value,
    pub first: OpId,
    pub second: OpId,
}

pub fn repeated_value(ops: &[Op]) -> Option<RepeatedValue> {
    let mut adders = FxHashMap::default();
    ops.iter().find_map(|op| {
        let (Call::Append(value) | Call::Enqueue(value)) = &op.call else { return None };
        let first = adders.insert(value, op.id)?;
        Some(RepeatedValue { value: value.clone(), first, second: op.id })
    })
}

impl RepeatedValue {
    /// Finds the line in the file that it came from.
    pub fn locate(&self, input: impl Read + Seek) -> Error {
        let mut line = 0;
        let found = read(input, |entry| {
            if entry.op.id == self.second {
                line = entry.line;
            }
            Ok(())
        });
        found.err().unwrap_or_else(|| Error::at(line, self.to_string()))
    }
}

/// Appends the rest of the current line to `buffer`. `line` is for the message if it has no end.
pub(crate) fn finish_line(input: &mut impl BufRead, buffer: &mut Vec<u8>, line: u64) -> Result<(), Error> {
    const LONGEST: usize = 256 << 20;
    if input.take(LONGEST as u64).read_until(b'\n', buffer)? == LONGEST {
        return Err(Error::at(
            line,
            "the line is over 256 MiB long; put each operation on a line of its own",
        ));
    }
    Ok(())
}
