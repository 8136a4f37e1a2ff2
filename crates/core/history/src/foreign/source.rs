//! The entries of a file in any of the other tools' syntaxes, each as a map.

use std::io::{self, BufReader, Read, Seek};

use super::event::is_json_log_record;
use super::syntax::{Edn, Entries};
use crate::file::{finish_line, rewind};
use crate::{Error, Format};

/// How far into a file its format must show.
const SNIFFED_BYTES: u64 = 1 << 20;

/// What Jepsen logs as a run's load begins, once that has ended with the final reads, and if it is stopped before.
const LOAD_BEGINS: &str = "Relative time begins now";
const LOAD_ENDS: &str = "Run complete, writing";
const INTERRUPTED: &str = "before JVM shutdown";
const RUN_BOUNDARIES: [&str; 3] = ["Running test:", LOAD_BEGINS, LOAD_ENDS];

const NO_OPERATION: &str =
    "this log has no operation; if the run failed in its set-up, mend that and run the test again";
const NOT_AN_OPERATION: &str = "this is not an operation; give each line a process, a type, a function and a value, \
    with only tabs or spaces between them";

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

    /// How the file ended too soon.
    pub fn early_end(&self) -> Option<String> {
        let (cut_off, is_interrupted) = match self {
            Source::Forms(entries) => (entries.cut_off, false),
            Source::Table(table) => (table.cut_off, table.expects_end_of_load && !table.has_load_ended),
        };
        let interrupted =
            || format!("the run was interrupted, since its log has no {LOAD_ENDS:?} after its operations");
        cut_off
            .map(|line| format!("the file is cut off, on line {line}"))
            .or(is_interrupted.then(interrupted))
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
        [first, ..]
            if !b";#".contains(&first) && !marks.contains(&b'{') && head.lines().any(is_jepsens_message) =>
        {
            Some(Format::JepsenText)
        }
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
                b'{' if !has("type") && !has("process") && !is_json_log_record(&entry) => None,
                _ => Some(Format::JepsenJson),
            }
        }
        [b'[' | b'(' | b';' | b'#', ..] | [b'{', b':', ..] => Some(Format::Jepsen),
        [b'{', ..] => None,
        // Any row shows the format, so that a title above the rows, or a spreadsheet's marks, get the message of a table.
        _ => head.replace([',', ';', '"'], " ").lines().find_map(from_process).map(|_| Format::JepsenText),
    })
}

/// Jepsen's `history.txt`: on each line a process, a type, a function, a value and perhaps an error. Its logs have the
/// same lines after a prefix with a level, among other messages.
pub(super) struct Table<R> {
    input: BufReader<R>,
    line: u64,
    /// Whether the last entry ended with an error, whose text may have more lines.
    is_in_error: bool,
    /// Whether the last entry is the nemesis's, and its value goes on over more lines.
    is_in_value: bool,
    /// Whether a line had a level, up to the first operation's.
    is_log: bool,
    has_operations: bool,
    /// The first line before any operation that only a log may have.
    first_stray: Option<u64>,
    /// The first line after an operation that shows the end of its run.
    end_of_run: Option<u64>,
    /// Whether the log has Jepsen's own messages about the load, and so would have the one that ends it.
    expects_end_of_load: bool,
    has_load_ended: bool,
    cut_off: Option<u64>,
}

impl<R: Read> Table<R> {
    fn new(input: R) -> Table<R> {
        Table {
            input: BufReader::new(input),
            line: 0,
            is_in_error: false,
            is_in_value: false,
            is_log: false,
            has_operations: false,
            first_stray: None,
            end_of_run: None,
            expects_end_of_load: false,
            has_load_ended: false,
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
            // An exception's text may have a word like a type.
            let is_continued = self.is_in_error || self.is_in_value;
            let row = from_process(text)
                .filter(|row| !is_continued || is_of_a_client(row) || is_of_the_nemesis(row));
            let is_message = has_level(&text[..text.len() - row.map_or(0, str::len)]);
            self.is_log |= is_message && !self.has_operations;
            let is_log = self.is_log;
            if row.is_none() {
                self.follow_run(text);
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
                    && (self.is_in_error
                        || self.is_in_value && text.ends_with(['\n', '}'])
                        || is_log && (text.ends_with('\n') || self.end_of_run.is_some()));
            if !text.ends_with('\n') {
                self.require_no_stray()?;
                if is_log && !self.has_operations && row.is_none() {
                    return Err(Error::at(1, NO_OPERATION));
                }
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

    /// Notes what a line that is no operation says of the run.
    fn follow_run(&mut self, text: &str) {
        if self.end_of_run.is_some() {
            return;
        }
        self.expects_end_of_load |=
            text.contains(INTERRUPTED) || !self.has_operations && text.contains(LOAD_BEGINS);
        if self.has_operations && RUN_BOUNDARIES.iter().any(|words| text.contains(words)) {
            self.end_of_run = Some(self.line);
            self.has_load_ended = text.contains(LOAD_ENDS);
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
            let column = match columns.next() {
                Ok(Some((_, column))) => column,
                // No decoder reads the nemesis's value, which may be an exception of many lines.
                _ if name == "value" && is_of_the_nemesis(row) && row.ends_with('\n') => {
                    (self.is_in_error, self.is_in_value) = (false, true);
                    return Ok(Some(Edn::Map(fields)));
                }
                other => return other.map(|_| None),
            };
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
        (self.is_in_error, self.is_in_value) = (has_more, false);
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

/// Jepsen's set-up may fail before any operation, or log more than is sniffed.
fn is_jepsens_message(line: &str) -> bool {
    line.split_once("jepsen").is_some_and(|(prefix, _)| has_level(prefix) && !prefix.contains('"'))
}

fn is_of_the_nemesis(row: &str) -> bool {
    row.split_whitespace().next() == Some(":nemesis")
}

/// A log need not write the nemesis's values as EDN.
fn is_of_a_client(row: &str) -> bool {
    row.split_whitespace().next().is_some_and(|process| process.parse::<i64>().is_ok())
}
