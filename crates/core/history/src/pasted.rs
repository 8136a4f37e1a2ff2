//! The marks that a history picks up when it is copied or edited by hand. Each parser would report one as some other
//! mistake, so the line of an error is examined for them.

use std::io::{BufRead, BufReader, Read, Seek};

use crate::Error;
use crate::file::{finish_line, rewind};

/// Replaces the message of `error` if its line has such a mark.
pub(crate) fn name_cause(error: Error, input: &mut (impl Read + Seek)) -> Error {
    let Error::Malformed { line, .. } = error else { return error };
    text_of(line, input).and_then(|text| cause(&text, line)).map_or(error, |cause| Error::at(line, cause))
}

fn text_of(line: u64, input: &mut (impl Read + Seek)) -> Option<String> {
    rewind(input).ok()?;
    let (mut input, mut bytes) = (BufReader::new(input), Vec::new());
    for _ in 1..line {
        input.skip_until(b'\n').ok()?;
    }
    finish_line(&mut input, &mut bytes, line).ok()?;
    String::from_utf8(bytes).ok()
}

fn cause(line: &str, number: u64) -> Option<String> {
    if line.is_empty() && number == 1 {
        return Some("the file is empty; give the history of a run that made operations".to_owned());
    }
    if line.trim_end().contains('\r') {
        return Some("the file's lines end with a carriage return alone; save it with LF or CRLF".to_owned());
    }
    if line.trim_start().starts_with("//") {
        return Some("this is a comment, which a history can't have; remove it".to_owned());
    }
    if ["```", "~~~"].iter().any(|fence| line.trim_start().starts_with(fence)) {
        return Some("this is a Markdown code fence; remove it, and keep only the history".to_owned());
    }
    let (mut is_in_string, mut is_escaped) = (false, false);
    let (index, space) = line.chars().enumerate().find(|&(_, character)| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        !is_in_string && !character.is_ascii() && character.is_whitespace()
    })?;
    let kind = if matches!(space, '\u{a0}' | '\u{202f}' | '\u{2007}') { "a no-break" } else { "a Unicode" };
    let (column, code) = (index + 1, u32::from(space));
    Some(format!("column {column} has {kind} space, U+{code:04X}; replace each one with an ordinary space"))
}
