//! The entries of a file in any of the other tools' syntaxes, each as a map.

use std::io::{self, BufReader, Read, Seek};

use super::syntax::{Edn, Entries};
use crate::file::{finish_line, rewind};
use crate::{Error, Format};

/// How far into a file its format must show.
const SNIFFED_BYTES: u64 = 1 << 20;

/// What Jepsen logs as a run begins, and as it ends.
const RUN_BOUNDARIES: [&str; 3] = ["Running test:", "Relative time begins now", "Run complete, writing"];

const NOT_AN_OPERATION: &str =
    "this is not an operation; give each line a process, a type, a function and a value";

pub(super) enum Source<R: Read> {
    Forms(Entries<R>),
    Table(Table<R>),
}

impl<R: Read> Source<R> {
    pub fn new(input: R, format: Format) -> Source<R> {
        match format {
            Format::Jepsen => Source::Forms(Entries::edn(input)),
            Format::JepsenText => Source::Table(Table::new(input)),
            Format::JsonLines | Format::JepsenJson | Format::Etcd => Source::Forms(Entries::json(input)),
        }
    }

    /// The next entry, and the line on which it begins.
    pub fn next(&mut self) -> Result<Option<(u64, Edn)>, Error> {
        match self {
            Source::Forms(entries) => entries.next(),
            Source::Table(table) => table.next(),
        }
    }

    /// The line on which the file ended too soon.
    pub fn cut_off(&self) -> Option<u64> {
        match self {
            Source::Forms(entries) => entries.cut_off,
            Source::Table(table) => table.cut_off,
        }
    }
}

/// The format of `input`, if it is another tool's.
pub(crate) fn sniff(input: &mut (impl Read + Seek)) -> io::Result<Option<Format>> {
    rewind(input)?;
    let bytes = BufReader::new(input.by_ref()).take(SNIFFED_BYTES).bytes();
    let marks = bytes.filter(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace));
    let marks = marks.take(3).collect::<io::Result<Vec<u8>>>()?;
    rewind(input)?;
    let mut head = Vec::new();
    input.take(SNIFFED_BYTES).read_to_end(&mut head)?;
    let head = String::from_utf8_lossy(&head);
    rewind(input)?;
    Ok(match marks[..] {
        // Anything may be printed before a log's first operation.
        _ if head.lines().any(is_logged_operation) => Some(Format::JepsenText),
        [b'{', b'"', ..] | [b'[', b'{', b'"'] => {
            let entry = match Entries::json(input.take(SNIFFED_BYTES)).next() {
                Ok(Some((_, entry))) => entry,
                Ok(None) | Err(Error::Malformed { .. }) => Edn::Nil,
                Err(Error::Io(error)) => return Err(error),
            };
            let has = |name| entry.get(name).is_some();
            match marks[0] {
                b'{' if has("faultline") || has("worker") => None,
                _ if has("Input") || has(crate::EMPTY_FILE_FIELD) => Some(Format::Etcd),
                b'{' if !has("type") && !has("process") => None,
                _ => Some(Format::JepsenJson),
            }
        }
        [b'[' | b'(' | b';' | b'#', ..] | [b'{', b':', ..] => Some(Format::Jepsen),
        [b'{', ..] => None,
        // Any row shows the format, so that a title above the rows gets the message of a table.
        _ => head.lines().find_map(from_process).map(|_| Format::JepsenText),
    })
}

/// Jepsen's `history.txt`: on each line a process, a type, a function, a value and perhaps an error. Its logs have the
/// same lines after a prefix with a level, among other messages.
pub(super) struct Table<R> {
    input: BufReader<R>,
    line: u64,
    /// Whether the last entry ended with an error, whose text may have more lines.
    is_in_error: bool,
    /// Whether a line had a level, up to the first operation's.
    is_log: bool,
    has_operations: bool,
    /// The first line before any operation that only a log may have.
    first_stray: Option<u64>,
    /// The first line after an operation that shows the end of its run.
    end_of_run: Option<u64>,
    cut_off: Option<u64>,
}

impl<R: Read> Table<R> {
    fn new(input: R) -> Table<R> {
        Table {
            input: BufReader::new(input),
            line: 0,
            is_in_error: false,
            is_log: false,
            has_operations: false,
            first_stray: None,
            end_of_run: None,
            cut_off: None,
        }
    }

    fn next(&mut self) -> Result<Option<(u64, Edn)>, Error> {
        loop {
            let mut bytes = Vec::new();
            self.line += 1;
            finish_line(&mut self.input, &mut bytes, self.line)?;
            let text = str::from_utf8(&bytes)
                .map_err(|_| Error::at(self.line, "this is not text; save the file as UTF-8"))?;
            let row = from_process(text);
            let is_message = has_level(&text[..text.len() - row.map_or(0, str::len)]);
            self.is_log |= is_message && !self.has_operations;
            let is_log = self.is_log;
            if self.has_operations && row.is_none() && RUN_BOUNDARIES.iter().any(|words| text.contains(words))
            {
                self.end_of_run.get_or_insert(self.line);
            }
            let row =
                row.filter(|row| !is_log || is_of_a_client(row) && (is_message || row.len() == text.len()));
            // A cut within a number or a keyword leaves another one, so only what follows a value shows that it is whole.
            let is_closed = text.ends_with(|last: char| last.is_whitespace() || "\"])}".contains(last));
            if let Some(entry) = row.map(|row| self.entry(row)).transpose()?.flatten()
                && (is_closed || self.is_in_error || *entry.field("value") == Edn::Nil)
            {
                self.require_no_stray()?;
                self.require_one_run()?;
                self.has_operations = true;
                return Ok(Some((self.line, entry)));
            }
            let is_passed_over = text.trim().is_empty()
                || row.is_none()
                    && (self.is_in_error || is_log && (text.ends_with('\n') || self.end_of_run.is_some()));
            if !text.ends_with('\n') {
                self.require_no_stray()?;
                self.cut_off = (!is_passed_over).then_some(self.line);
                return Ok(None);
            }
            if !is_passed_over {
                if row.is_some() || self.has_operations {
                    self.require_no_stray()?;
                    return Err(Error::at(self.line, NOT_AN_OPERATION));
                }
                self.first_stray.get_or_insert(self.line);
            }
        }
    }

    fn require_no_stray(&self) -> Result<(), Error> {
        self.first_stray
            .filter(|_| !self.is_log)
            .map_or(Ok(()), |line| Err(Error::at(line, NOT_AN_OPERATION)))
    }

    /// Each run has a fresh store, so a later one would seem to have lost the writes of an earlier one.
    fn require_one_run(&self) -> Result<(), Error> {
        let Some(end) = self.end_of_run else { return Ok(()) };
        let advice = format!(
            "this log has several runs, and the first had ended by line {end}; check each run's own folder or \
             jepsen.log, or split this file at each \"Running test:\""
        );
        Err(Error::at(self.line, advice))
    }

    /// `None` if a column is missing.
    fn entry(&mut self, row: &str) -> Result<Option<Edn>, Error> {
        let mut columns = Entries::within_line(row.as_bytes(), self.line);
        let mut fields = Vec::new();
        for name in ["process", "type", "f", "value"] {
            let Some((_, column)) = columns.next()? else { return Ok(None) };
            fields.extend([Edn::Text(name.into()), column]);
        }
        let has_more = !matches!(columns.next(), Ok(None)) || columns.cut_off.is_some();
        let entry = Edn::Map(fields);
        if has_more && entry.field("type").name() == Some("invoke") {
            return Err(Error::at(
                self.line,
                "this invocation has more than four columns; keep only its value",
            ));
        }
        self.is_in_error = has_more;
        Ok(Some(entry))
    }
}

/// The rest of `line` from the word before an entry's type.
fn from_process(line: &str) -> Option<&str> {
    let mut rest = line.trim_start();
    loop {
        let after = rest.split_once(char::is_whitespace)?.1.trim_start();
        if matches!(after.split_whitespace().next()?, ":invoke" | ":ok" | ":fail" | ":info") {
            return Some(rest);
        }
        rest = after;
    }
}

fn has_level(prefix: &str) -> bool {
    let mut words = prefix.split_whitespace().map(|word| word.trim_matches(['[', ']']));
    words.any(|word| matches!(word, "TRACE" | "DEBUG" | "INFO" | "WARN" | "ERROR"))
}

/// A level after a quotation mark may be part of a string, in a file of another format.
fn is_logged_operation(line: &str) -> bool {
    from_process(line).filter(|row| is_of_a_client(row)).is_some_and(|row| {
        let prefix = &line[..line.len() - row.len()];
        has_level(prefix) && !prefix.contains('"') && !prefix.trim_start().starts_with(';')
    })
}

/// A log need not write the nemesis's values as EDN.
fn is_of_a_client(row: &str) -> bool {
    row.split_whitespace().next().is_some_and(|process| process.parse::<i64>().is_ok())
}
