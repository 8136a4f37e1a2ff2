//! Marks the end of each list that is written out as the argument of `choose`.
//!
//! Lua builds the same table from `{ old, nil }` as from `{ old }`, so `choose` could not see that last option. Only the
//! text shows it. `choose({ old, new })` is therefore compiled as `choose({ old, _last_options(choose, new) })`, and that
//! function of `sandbox.lua` adds a mark after its arguments. No line break is added, so messages keep their lines.

use std::collections::BTreeSet;
use std::ops::Range;

/// `source` has compiled.
pub fn mark_ends(source: &str) -> String {
    let spans = tokens(source.as_bytes());
    let tokens: Vec<&[u8]> = spans.iter().map(|span| &source.as_bytes()[span.clone()]).collect();
    let aliases = tokens.windows(3).filter(|it| matches!(it, [_, b"=", b"choose"])).map(|it| it[0]);
    let names: BTreeSet<&[u8]> = aliases.filter(|&name| name != b"]").chain([&b"choose"[..]]).collect();
    let mut insertions = Vec::new();
    for at in (0..tokens.len()).filter(|&at| names.contains(tokens[at])) {
        if matches!(tokens[..at], [.., b"." | b":"]) {
            continue;
        }
        for item in last_options(&tokens, at + 1) {
            insertions
                .push((spans[item.start].start, format!("_last_options({}, ", &source[spans[at].clone()])));
            insertions.push((spans[item.end - 1].end, ")".to_owned()));
        }
    }
    insertions.sort_unstable();
    let mut marked = source.to_owned();
    insertions.into_iter().rev().for_each(|(at, text)| marked.insert_str(at, &text));
    marked
}

/// The last item of each list that may be the value of the argument at `start`, as both are in `(a and { b } or { c })`.
fn last_options(tokens: &[&[u8]], start: usize) -> Vec<Range<usize>> {
    let (mut items, mut depth, mut opened) = (Vec::new(), 0, start);
    match tokens[start..] {
        [b"{", ..] => return Vec::from_iter(last_item(tokens, start + 1)),
        [b"(", ..] => {}
        _ => return items,
    }
    for (at, &token) in tokens.iter().enumerate().skip(start + 1) {
        opened = if depth == 0 { at } else { opened };
        depth += nesting(token);
        if depth < 0 {
            break;
        }
        let is_operand = matches!(tokens[opened - 1], b"(" | b"and" | b"or")
            && matches!(tokens[at + 1..], [b")" | b"or", ..]);
        if depth == 0 && is_operand {
            items.extend(last_options(tokens, opened));
        }
    }
    items
}

fn nesting(token: &[u8]) -> i32 {
    match token {
        b"(" | b"[" | b"{" | b"function" | b"do" | b"if" | b"repeat" => 1,
        b")" | b"]" | b"}" | b"end" | b"until" => -1,
        _ => 0,
    }
}

/// The last item without a key in the table whose contents begin at `first`.
fn last_item(tokens: &[&[u8]], first: usize) -> Option<Range<usize>> {
    let (mut depth, mut start, mut has_key, mut last) = (0, first, false, None);
    for (at, &token) in tokens.iter().enumerate().skip(first) {
        match token {
            b"," | b";" | b"}" if depth == 0 => {
                if start < at && !has_key {
                    last = Some(start..at);
                }
                if token == b"}" {
                    return last;
                }
                (start, has_key) = (at + 1, false);
            }
            b"=" if depth == 0 => has_key = true,
            _ => depth += nesting(token),
        }
    }
    None
}

/// Lua's tokens, without the comments. A number or an operator may be split, unless a part would be `=`, `.` or `:`.
fn tokens(source: &[u8]) -> Vec<Range<usize>> {
    let (mut tokens, mut at) = (Vec::new(), 0);
    while at < source.len() {
        let rest = &source[at..];
        let until = |ends: fn(&u8) -> bool| rest.iter().position(ends).unwrap_or(rest.len());
        let length = match rest {
            [b'-', b'-', comment @ ..] => long_bracket(comment)
                .map_or_else(|| until(|byte| b"\r\n".contains(byte)), |length| 2 + length),
            [b'"' | b'\'', ..] => quoted(rest),
            [b'[', ..] => long_bracket(rest).unwrap_or(1),
            [b'.', b'.', b'.', ..] => 3,
            [b'=' | b'~' | b'<' | b'>', b'=', ..] | [b'.', b'.', ..] | [b':', b':', ..] => 2,
            _ => until(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_').max(1),
        };
        if !matches!(rest, [b'-', b'-', ..] | [b' ' | b'\t'..=b'\r', ..]) {
            tokens.push(at..at + length);
        }
        at += length;
    }
    tokens
}

/// The length of the string with which `text` begins.
fn quoted(text: &[u8]) -> usize {
    let mut at = 1;
    while text.get(at).is_some_and(|&byte| byte != text[0]) {
        at += if text[at] == b'\\' { 2 } else { 1 };
    }
    text.len().min(at + 1)
}

/// The length of the `[==[ … ]==]` with which `text` begins, if it does.
fn long_bracket(text: &[u8]) -> Option<usize> {
    let inside = text.strip_prefix(b"[")?;
    let level = inside.iter().position(|&byte| byte != b'=').filter(|&level| inside[level] == b'[')?;
    let closing = [b"]", &inside[..level], b"]"].concat();
    Some(text.windows(closing.len()).position(|window| window == closing)? + closing.len())
}
