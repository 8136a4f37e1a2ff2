//! What the formats of a history file have in common.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, Read, Seek, SeekFrom};

use crate::{Model, Op, Options, Skew};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    JsonLines,
    /// Jepsen's EDN.
    Jepsen,
    JepsenJson,
    /// Jepsen's `history.txt`.
    JepsenText,
    /// The `operations.json` of etcd's robustness tests.
    Etcd,
}

/// The files of one of etcd's reports are read as one. An entry with this field stands for a file that was empty, and has its
/// name. etcd writes no file for a client without operations, so an empty one has lost them.
pub const EMPTY_FILE_FIELD: &str = "faultline/empty-file";

/// What all the operations of a history share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub model: Model,
    /// The hosts that a `HostId` indexes. If this is `None`, an operation may name any host or none.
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
    /// Whether every queue was drained.
    pub drained: bool,
    /// When each queue's last drain began, in a file that shows drains. A queue with an unacknowledged drain has no entry.
    pub last_drains: BTreeMap<String, crate::Time>,
    /// A description of each gap. If there is any, the operations can be counted but not checked, because one
    /// that lacked its start or its outcome was given a placeholder.
    pub gaps: Vec<String>,
    pub caveats: Caveats,
}

/// Where the operations that were read from another tool's file say less than the file does, or more.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caveats {
    /// What the file has and the operations leave out. A violation stands, and a legal order is no pass.
    pub unchecked: BTreeSet<String>,
    /// Why legal operations are no pass: no read could have shown a lost write, or the run that they come from was invalid.
    pub untested: Option<String>,
    /// The keys that the file leaves open to several readings, each with why. A legal order of the one that was
    /// chosen is a pass, and the lack of one is no violation.
    pub ambiguous_keys: BTreeMap<String, String>,
    /// If the file does not say which model it has: the options that name the one assumed, and another usual one.
    pub assumption: Option<[Options; 2]>,
    /// How the file's operations were expressed in the model's.
    pub notes: BTreeSet<String>,
}

/// Where an operation is in its file. Lines count from 1, and an operation that the file only implies has line 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub line: u64,
    /// The line of the outcome, in a format that has an entry for it.
    pub completion_line: Option<u64>,
    /// The `:index` of a Jepsen invocation.
    pub index: Option<i64>,
    /// Whether a Jepsen entry says that the store had been given time to converge.
    pub is_final: bool,
}

pub(crate) type Sink<'a> = &'a mut dyn FnMut(Entry) -> io::Result<()>;

/// One operation, and its place in the file.
#[derive(Debug)]
pub struct Entry<'a> {
    pub place: Place,
    pub key: &'a str,
    pub op: &'a Op,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The message says what is wrong and how to fix it. The caller adds the file's name.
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
        self.hosts.as_ref()?.get(op.host?.index() as usize)
    }

    /// The header for a run that had this many streams. Its operations carry their own skew.
    pub fn of_run(model: Model, streams: u32) -> Header {
        let host = |stream| Host { name: format!("stream-{stream}"), skew: Skew(0) };
        Header { model, hosts: Some((0..streams).map(host).collect()) }
    }
}

impl Format {
    pub const ALL: [Format; 5] =
        [Format::JsonLines, Format::Jepsen, Format::JepsenJson, Format::JepsenText, Format::Etcd];

    /// What the history is called in a result folder.
    pub fn file_name(self) -> &'static str {
        match self {
            Format::JsonLines => "history.jsonl",
            Format::Jepsen => "history.edn",
            Format::JepsenJson => "history.json",
            Format::JepsenText => "history.txt",
            Format::Etcd => "operations.json",
        }
    }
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
