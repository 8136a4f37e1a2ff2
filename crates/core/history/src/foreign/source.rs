//! The entries of a file in any of the other tools' syntaxes, each as a map.

use std::io::{self, BufReader, Read, Seek};

use super::syntax::{Edn, Entries};
use crate::file::{finish_line, rewind};
use crate::{Error, Format};

/// How far into a file its format must show.
const SNIFFED_BYTES: u64 = 1 << 20;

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
    Ok(match marks[..] {
        [b'{', b'"', ..] | [b'[', b'{', b'"'] => {
            let entry = match Entries::json(input.take(SNIFFED_BYTES)).next() {
                Ok(Some((_, entry))) => entry,
                Ok(None) | Err(Error::Malformed { .. }) => Edn::Nil,
                Err(Error::Io(error)) => return Err(error),
            };
            let has = |name| entry.get(name).is_some();
            match marks[0] {
                b'{' if has("faultline") || has("worker") => None,
                _ if has("Input") => Some(Format::Etcd),
                b'{' if !has("type") && !has("process") => None,
                _ => Some(Format::JepsenJson),
            }
        }
        [b'[' | b'(' | b';' | b'#', ..] | [b'{', b':', ..] => Some(Format::Jepsen),
        [b'{', ..] => None,
        // Any row shows the format, so that a title above the rows gets the message of a table.
        _ => {
            let mut text = Vec::new();
            input.take(SNIFFED_BYTES).read_to_end(&mut text)?;
            String::from_utf8_lossy(&text).lines().find_map(from_process).map(|_| Format::JepsenText)
        }
    })
}

/// Jepsen's `history.txt`: on each line a process, a type, a function, a value and perhaps an error. Its logs have the
/// same lines after a prefix with a level, among other messages.
pub(super) struct Table<R> {
    input: BufReader<R>,
    line: u64,
    /// Whether the last entry ended with an error, whose text may have more lines.
    is_in_error: bool,
    /// Whether the first line had a level.
    is_log: Option<bool>,
    cut_off: Option<u64>,
}

impl<R: Read> Table<R> {
    fn new(input: R) -> Table<R> {
        Table { input: BufReader::new(input), line: 0, is_in_error: false, is_log: None, cut_off: None }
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
            let is_log = *self.is_log.get_or_insert(is_message);
            let row =
                row.filter(|row| !is_log || is_of_a_client(row) && (is_message || row.len() == text.len()));
            // A cut within a number or a keyword leaves another one, so only what follows a value shows that it is whole.
            let is_closed = text.ends_with(|last: char| last.is_whitespace() || "\"])}".contains(last));
            if let Some(entry) = row.map(|row| self.entry(row)).transpose()?.flatten()
                && (is_closed || self.is_in_error || *entry.field("value") == Edn::Nil)
            {
                return Ok(Some((self.line, entry)));
            }
            let is_passed_over = text.trim().is_empty()
                || row.is_none() && (self.is_in_error || is_log && text.ends_with('\n'));
            if !text.ends_with('\n') {
                self.cut_off = (!is_passed_over).then_some(self.line);
                return Ok(None);
            }
            if !is_passed_over {
                let advice =
                    "this is not an operation; give each line a process, a type, a function and a value";
                return Err(Error::at(self.line, advice));
            }
        }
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
    prefix.split_whitespace().any(|word| matches!(word, "TRACE" | "DEBUG" | "INFO" | "WARN" | "ERROR"))
}

/// A log need not write the nemesis's values as EDN.
fn is_of_a_client(row: &str) -> bool {
    row.split_whitespace().next().is_some_and(|process| process.parse::<i64>().is_ok())
}
