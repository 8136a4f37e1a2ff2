//! Store events: file operations, log lines and starts. An event's *kind* is the event with its variable parts
//! masked.

use std::time::Duration;

use history::{Interval, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::Evidence;

/// A word this long that has a digit in it is taken for an identifier, whatever its letters.
const IDENTIFIER_LENGTH: usize = 12;
/// What may stand between the numbers of a date, an address or a list.
const SEPARATORS: [&str; 9] = [", ", "-", ":", ".", ",", "/", "T", " ", "+"];
/// These change with a duration's size, and so are part of what varies.
const UNITS: [&str; 6] = ["ns", "µs", "us", "ms", "s", "Z"];

/// Words of a crash's message, in lower case.
/// The later ones are all that Rust, C++ and glibc say before they abort for lack of memory, an exception or a damaged heap.
pub const FATAL_WORDS: [&str; 15] = [
    "panic",
    "fatal",
    "assert",
    "abort",
    "exception",
    "segmentation",
    // A panic of Redis.
    "guru meditation",
    "memory allocation of",
    "terminate called",
    "free(): ",
    "alloc(): ",
    "munmap_chunk(): ",
    "double free",
    "corrupted size vs",
    "stack smashing",
];
/// How Python, Go, Redis and a Rust `main` begin a crash's report, before any of the [`FATAL_WORDS`].
const REPORT_OPENINGS: [&str; 4] = ["traceback", "unexpected fault", "bug report", "log: error: "];
/// The levels of the lines that a store survives, whatever they say.
const ROUTINE_LEVELS: [&str; 4] = ["debug", "info", "warn", "warning"];

/// What the kind of every log line begins with.
pub const LOG_LINES: &str = "log: ";
pub const START: &str = "start";
/// The kinds of the events that the adapter shows.
pub const LEADER_CHANGE: &str = "leader change";
pub const PLACEMENT_CHANGE: &str = "placement change";
pub const DURING_START: &str = " (during a start)";

/// Within this time a node's events of one kind have at most [`ENTRIES_A_WINDOW`] entries of a [`Trace`].
pub const REPEAT_WINDOW: Duration = Duration::from_millis(100);
pub const ENTRIES_A_WINDOW: usize = 4;

/// What all the nodes did in an interval, less the routine kinds of event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    pub during: Interval,
    pub kinds: Vec<String>,
    /// In order of time: milliseconds into the interval, the node, an index into `kinds`, and the number of repeats from 1.
    pub entries: Vec<(u32, NodeId, u16, u32)>,
}

/// One entry of a [`Trace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting<'a> {
    pub at: Time,
    pub node: NodeId,
    pub kind: &'a str,
    pub count: u32,
}

impl Trace {
    /// `sightings` are in order of time.
    pub fn new<'a>(during: Interval, sightings: impl IntoIterator<Item = Sighting<'a>>) -> Trace {
        let mut kinds: Vec<String> = Vec::new();
        let entry = |Sighting { at, node, kind, count }| {
            let index = kinds.iter().position(|known| known == kind).unwrap_or(kinds.len());
            kinds.extend((index == kinds.len()).then(|| kind.to_owned()));
            (at.since(during.from).as_millis() as u32, node, index as u16, count)
        };
        let entries = sightings.into_iter().map(entry).collect();
        Trace { during, kinds, entries }
    }

    pub fn sightings(&self) -> impl Iterator<Item = Sighting<'_>> {
        self.entries.iter().filter_map(|&(millis, node, kind, count)| {
            let at = Time(self.during.from.0.saturating_add(i64::from(millis) * 1_000_000));
            Some(Sighting { at, node, kind: self.kinds.get(usize::from(kind))?, count })
        })
    }
}

/// A trigger that has fired, and whose reaction is complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Firing {
    pub kind: String,
    /// The event, with nothing masked.
    pub event: String,
    /// The kinds of the last few events from the same source, oldest first, without immediate repeats.
    pub preceding: Vec<String>,
    /// Whether the store was started between the arming and the event.
    #[serde(default)]
    pub during_start: bool,
    /// The probe of the trigger's reaction.
    pub evidence: Evidence,
}

/// The place in the store's work at which a trigger fired. A store does the same to a file when it runs and when it
/// recovers, so the kind of event is not enough.
pub fn crash_point(firing: &Firing) -> String {
    format!("{}{}", firing.kind, if firing.during_start { DURING_START } else { "" })
}

pub fn is_file_operation(kind: &str) -> bool {
    !kind.starts_with(LOG_LINES) && ![START, LEADER_CHANGE, PLACEMENT_CHANGE].contains(&kind)
}

/// Replaces numbers, hexadecimal ids and random names with `#`.
pub fn mask(text: &str) -> String {
    let mut masked = Vec::with_capacity(text.len());
    for word in text.as_bytes().chunk_by(|a, b| a.is_ascii_alphanumeric() && b.is_ascii_alphanumeric()) {
        if is_variable(word) {
            masked.push(b'#');
            continue;
        }
        for run in word.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
            masked.extend(if run[0].is_ascii_digit() { b"#" } else { run });
        }
    }
    String::from_utf8_lossy(&masked).into_owned()
}

fn is_variable(word: &[u8]) -> bool {
    let has_digit = word.iter().any(u8::is_ascii_digit);
    let is_hexadecimal = word.strip_prefix(b"0x").unwrap_or(word).iter().all(u8::is_ascii_hexdigit);
    // A literal `*` would make a kind match others.
    word == b"*" || has_digit && (is_hexadecimal || word.len() >= IDENTIFIER_LENGTH)
}

/// Whether `pattern`, in which `*` matches any text, matches the whole of `kind`.
pub fn matches(pattern: &str, kind: &str) -> bool {
    let Some((prefix, pattern)) = pattern.split_once('*') else { return pattern == kind };
    let (middle, suffix) = pattern.rsplit_once('*').unwrap_or(("", pattern));
    let rest = kind.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(suffix));
    rest.and_then(|rest| middle.split('*').try_fold(rest, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some()
}

/// As in `log: INFO became leader at term #`, with no timestamp and no colour.
pub fn kind_of_line(line: &str) -> String {
    let masked = mask(&without_colour(line).split_whitespace().collect::<Vec<_>>().join(" "));
    let mut pieces = masked.split('#');
    let mut kind = pieces.next().unwrap_or_default().to_owned();
    let mut pieces = pieces.map(without_unit).peekable();
    while let Some(piece) = pieces.next() {
        if pieces.peek().is_none() || !(piece.is_empty() || SEPARATORS.contains(&piece)) {
            kind.extend(["#", piece]);
        }
    }
    format!("log: {}", kind.strip_prefix("# ").or(kind.strip_prefix("[#] ")).unwrap_or(&kind))
}

/// Whether the line of this `kind` has a level below that of an error, before any fatal word.
pub fn is_routine_line(kind: &str) -> bool {
    let kind = kind.to_ascii_lowercase();
    let mut words =
        kind[..first_fatal_word(&kind).unwrap_or(kind.len())].split(|it: char| !it.is_alphabetic());
    words.any(|word| ROUTINE_LEVELS.contains(&word))
}

/// Whether the line of this `kind` may be among a store's last. A Java logger prints a handled exception on the line
/// below its routine one.
pub fn may_announce_a_crash(kind: &str, follows_routine_line: bool) -> bool {
    let is_class = |class: &str| class.ends_with("Exception") && !class.trim().contains(' ');
    let is_handled = || follows_routine_line && kind.split(':').nth(1).is_some_and(is_class);
    first_fatal_word(&kind.to_ascii_lowercase()).is_some() && !is_routine_line(kind) && !is_handled()
}

fn first_fatal_word(lowercase: &str) -> Option<usize> {
    FATAL_WORDS.iter().chain(&REPORT_OPENINGS).filter_map(|word| lowercase.find(word)).min()
}

fn without_unit(after_number: &str) -> &str {
    let rest = |unit| after_number.strip_prefix(unit).filter(|rest| !rest.starts_with(char::is_alphabetic));
    UNITS.into_iter().find_map(rest).unwrap_or(after_number)
}

fn without_colour(line: &str) -> String {
    let mut pieces = line.split("\x1b[");
    let first = pieces.next();
    first.into_iter().chain(pieces.map(|piece| piece.split_once('m').map_or("", |(_, text)| text))).collect()
}
