//! EDN as Clojure prints it, and JSON, one entry at a time.
//!
//! The readers that exist want the whole file in memory and recurse without limit. This one streams,
//! is bounded in depth and size, and keeps only the kinds of value that an operation can use. JSON differs
//! only in its colons and its `null`, so it gets the same bounds, line numbers and values.

use std::io::{BufReader, Bytes, Read};
use std::iter::Peekable;

use crate::Error;

const DEEPEST: usize = 200;
const LARGEST_ENTRY: u64 = 64 << 20;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Edn {
    Nil,
    True,
    Int(i64),
    /// Any other number, in a spelling that only equal numbers share.
    Number(String),
    Text(String),
    /// A keyword, with its colon.
    Keyword(String),
    /// A vector or a list.
    List(Vec<Edn>),
    Set(Vec<Edn>),
    /// Keys and values, alternately.
    Map(Vec<Edn>),
    Other,
}

impl Edn {
    /// What a map holds under a [word](Self::word).
    pub fn get(&self, name: &str) -> Option<&Edn> {
        self.fields().find(|(key, _)| key.word() == Some(name)).map(|(_, value)| value)
    }

    /// As [`get`](Self::get), with nil for a missing field.
    pub fn field(&self, name: &str) -> &Edn {
        self.get(name).unwrap_or(&Edn::Nil)
    }

    /// A map's keys and values. Anything else has none.
    pub fn fields(&self) -> impl Iterator<Item = (&Edn, &Edn)> {
        let items = if let Edn::Map(items) = self { &items[..] } else { &[] };
        items.chunks_exact(2).map(|pair| (&pair[0], &pair[1]))
    }

    /// A keyword without its colon, or a string, which is how JSON spells a keyword.
    pub fn name(&self) -> Option<&str> {
        match self {
            Edn::Keyword(keyword) => Some(&keyword[1..]),
            Edn::Text(text) => Some(text),
            _ => None,
        }
    }

    /// A [name](Self::name) that the format defines, such as a field's. Some writers of JSON keep a keyword's colon.
    pub fn word(&self) -> Option<&str> {
        self.name().map(|name| name.strip_prefix(':').unwrap_or(name))
    }

    pub fn int(&self) -> Option<i64> {
        if let Edn::Int(number) = self { Some(*number) } else { None }
    }

    pub fn items(&self) -> Option<&[Edn]> {
        if let Edn::List(items) = self { Some(items) } else { None }
    }
}

enum Stop {
    End,
    Error(Error),
}

/// The entries of a history: forms one after another, or all in one vector or list.
pub(super) struct Entries<R: Read> {
    bytes: Peekable<Bytes<BufReader<R>>>,
    is_json: bool,
    line: u64,
    /// The bytes of the current entry so far.
    size: u64,
    /// What closes the enclosing list, while we are in one.
    closer: Option<u8>,
    begun: bool,
    /// The line on which the file ended too soon.
    pub cut_off: Option<u64>,
}

impl<R: Read> Entries<R> {
    pub fn edn(input: R) -> Entries<R> {
        let bytes = BufReader::new(input).bytes().peekable();
        Entries { bytes, is_json: false, line: 1, size: 0, closer: None, begun: false, cut_off: None }
    }

    pub fn json(input: R) -> Entries<R> {
        Entries { is_json: true, ..Entries::edn(input) }
    }

    /// The forms in a part of a line, where a vector is one form.
    pub fn within_line(input: R, line: u64) -> Entries<R> {
        Entries { line, begun: true, ..Entries::edn(input) }
    }

    /// The next entry, and the line on which it begins.
    pub fn next(&mut self) -> Result<Option<(u64, Edn)>, Error> {
        match self.entry() {
            Ok(entry) => Ok(entry),
            Err(Stop::Error(error)) => Err(error),
            Err(Stop::End) => {
                self.cut_off = Some(self.line);
                Ok(None)
            }
        }
    }

    fn entry(&mut self) -> Result<Option<(u64, Edn)>, Stop> {
        loop {
            self.size = 0;
            let next = self.skip_blanks()?;
            let first = !std::mem::replace(&mut self.begun, true);
            match next {
                None if self.closer.is_none() => return Ok(None),
                Some(b'[') if first => self.closer = Some(b']'),
                Some(b'(') if first => self.closer = Some(b')'),
                Some(_) if next == self.closer => self.closer = None,
                _ => match (self.line, self.form(0)?) {
                    (line, Some(entry)) => return Ok(Some((line, entry))),
                    (_, None) => continue,
                },
            }
            self.take()?;
        }
    }

    /// `None` for a form that is discarded with `#_`.
    fn form(&mut self, depth: usize) -> Result<Option<Edn>, Stop> {
        if depth > DEEPEST {
            return Err(self.malformed("this is nested too deeply; keep only what the operation needs"));
        }
        self.skip_blanks()?;
        Ok(Some(match self.take()? {
            b'[' => Edn::List(self.items(b']', depth)?),
            b'(' => Edn::List(self.items(b')', depth)?),
            b'{' => match self.items(b'}', depth)? {
                items if items.len() % 2 == 0 => Edn::Map(items),
                _ => return Err(self.malformed("a map has a key with no value; complete the pair")),
            },
            b']' | b')' | b'}' => {
                return Err(self.malformed("this bracket closes nothing; balance the brackets"));
            }
            b'"' => Edn::Text(self.string()?),
            b'#' => return self.dispatch(depth),
            b'\\' => {
                let character = self.take()?;
                self.token(character).map(|_| Edn::Other)?
            }
            first => match self.token(first)? {
                word if self.is_json && word == "null" => Edn::Nil,
                word => atom(word),
            },
        }))
    }

    /// What follows a `#`. A tag, such as that of `#jepsen.history.Op{…}`, is dropped.
    fn dispatch(&mut self, depth: usize) -> Result<Option<Edn>, Stop> {
        match self.take()? {
            b'_' => self.form(depth + 1).map(|_| None),
            b'{' => self.items(b'}', depth).map(|items| Some(Edn::Set(items))),
            b'"' => self.string().map(|_| Some(Edn::Other)),
            first @ (b'#' | b'\'') => self.token(first).map(|_| Some(Edn::Other)),
            first => self.token(first).and_then(|_| self.form(depth + 1)),
        }
    }

    fn items(&mut self, closer: u8, depth: usize) -> Result<Vec<Edn>, Stop> {
        let mut items = Vec::new();
        while self.skip_blanks()? != Some(closer) {
            items.extend(self.form(depth + 1)?);
        }
        self.take()?;
        Ok(items)
    }

    fn string(&mut self) -> Result<String, Stop> {
        let mut bytes = Vec::new();
        loop {
            match self.take()? {
                b'"' => return self.text(bytes),
                b'\\' => bytes.extend(self.escape()?.encode_utf8(&mut [0; 4]).bytes()),
                byte => bytes.push(byte),
            }
        }
    }

    fn escape(&mut self) -> Result<char, Stop> {
        Ok(match self.take()? {
            b'n' => '\n',
            b't' => '\t',
            b'r' => '\r',
            b'b' => '\u{8}',
            b'f' => '\u{c}',
            b'u' => {
                let mut units = vec![self.code_unit()?];
                if matches!(units[0], Some(0xd800..0xdc00)) && [self.take()?, self.take()?] == *b"\\u" {
                    units.push(self.code_unit()?);
                }
                let character = char::decode_utf16(units.into_iter().flatten()).next().and_then(Result::ok);
                let message = "this \\u escape is no character; write the character itself";
                character.ok_or_else(|| self.malformed(message))?
            }
            other => char::from(other),
        })
    }

    fn code_unit(&mut self) -> Result<Option<u16>, Stop> {
        let digits = [self.take()?, self.take()?, self.take()?, self.take()?];
        Ok(str::from_utf8(&digits).ok().and_then(|hex| u16::from_str_radix(hex, 16).ok()))
    }

    fn is_blank(&self, byte: u8) -> bool {
        byte.is_ascii_whitespace() || byte == b',' || self.is_json && byte == b':'
    }

    fn token(&mut self, first: u8) -> Result<String, Stop> {
        let mut bytes = vec![first];
        while self.peek()?.is_some_and(|byte| !self.is_blank(byte) && !b"()[]{}\";".contains(&byte)) {
            bytes.push(self.take()?);
        }
        self.text(bytes)
    }

    fn text(&self, bytes: Vec<u8>) -> Result<String, Stop> {
        String::from_utf8(bytes).map_err(|_| self.malformed("this is not text; save the file as UTF-8"))
    }

    /// Passes over white space and comments, and peeks at what follows.
    fn skip_blanks(&mut self) -> Result<Option<u8>, Stop> {
        let mut in_comment = false;
        while let Some(byte) = self.peek()? {
            in_comment = byte == b';' || (in_comment && byte != b'\n');
            if !in_comment && !self.is_blank(byte) {
                return Ok(Some(byte));
            }
            self.take()?;
        }
        Ok(None)
    }

    fn peek(&mut self) -> Result<Option<u8>, Stop> {
        match self.bytes.peek() {
            None => Ok(None),
            Some(Ok(byte)) => Ok(Some(*byte)),
            Some(Err(_)) => self.take().map(Some),
        }
    }

    fn take(&mut self) -> Result<u8, Stop> {
        let byte = self.bytes.next().ok_or(Stop::End)?.map_err(|error| Stop::Error(error.into()))?;
        self.line += u64::from(byte == b'\n');
        self.size += 1;
        if self.size > LARGEST_ENTRY {
            return Err(
                self.malformed("this entry is over 64 MiB long; look for an unclosed bracket or string")
            );
        }
        Ok(byte)
    }

    #[cold]
    fn malformed(&self, message: &str) -> Stop {
        Stop::Error(Error::at(self.line, message))
    }
}

fn atom(word: String) -> Edn {
    match word.as_str() {
        "nil" => Edn::Nil,
        "true" => Edn::True,
        _ if word.starts_with(':') => Edn::Keyword(word),
        word => number(word.strip_suffix('N').unwrap_or(word)),
    }
}

fn number(word: &str) -> Edn {
    let digits = word.strip_prefix(['+', '-']).unwrap_or(word);
    match word.parse() {
        Ok(number) => Edn::Int(number),
        _ if !digits.starts_with(|first: char| first.is_ascii_digit()) => Edn::Other,
        _ if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            Edn::Number(word.trim_start_matches('+').into())
        }
        // An `f64` keeps only 15 digits apart.
        _ if digits.len() > 16 && word.parse::<f64>().is_ok() => Edn::Number(word.into()),
        _ => word.parse::<f64>().map_or(Edn::Other, |float| Edn::Number(format!("{float:?}"))),
    }
}
