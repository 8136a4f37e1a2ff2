//! Where each protocol's frames end, and what shows that one has ended before its stated length.
//!
//! The rules may assume that a value is printable, as every payload is.

use lapin::protocol::basic::parse_properties;
use lapin::protocol::parse_class;

#[derive(Clone, Copy)]
pub(crate) struct Protocol {
    /// The stated length of the frame that these bytes begin with, once its header is whole. That includes the header.
    pub(super) length: fn(&[u8]) -> Option<usize>,
    /// Whether no correct frame begins with these bytes, which have a whole header and less than it states.
    pub(super) has_ended: fn(&[u8]) -> bool,
    /// Whether the frame of this length, with which these bytes begin, has been filled from the frame after it. Most
    /// libraries see that for themselves.
    pub(super) has_taken_from_next: fn(&[u8], usize) -> bool,
    /// Whether these bytes end inside a part of a frame that shows no end of its own, and is so short that no store stalls
    /// within it.
    pub(super) is_written_whole: fn(&[u8]) -> bool,
}

impl Protocol {
    /// The length of the whole frames that `bytes` begin with, and whether any of them has taken bytes from the next.
    pub(super) fn whole_frames(&self, bytes: &[u8]) -> (usize, bool) {
        let (mut rest, mut has_overrun) = (bytes, false);
        while let Some(length) = (self.length)(rest).filter(|length| *length <= rest.len()) {
            has_overrun |= (self.has_taken_from_next)(rest, length);
            rest = &rest[length..];
        }
        (bytes.len() - rest.len(), has_overrun)
    }
}

fn i32_at(bytes: &[u8], offset: usize) -> Option<i32> {
    Some(i32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn length_at(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(i32_at(bytes, offset)? as u32 as usize)
}

/// A tag, and a length that counts itself. Every reply ends with `ReadyForQuery`.
pub(crate) const POSTGRES: Protocol = Protocol {
    length: |bytes| Some(1 + length_at(bytes, 1)?),
    has_ended: |frame| match frame {
        [b'Z', ..] => length_at(frame, 1) != Some(5),
        [.., b'Z', 0, 0, 0, 5, b'I' | b'T' | b'E'] => true,
        _ => false,
    },
    has_taken_from_next: |_, _| false,
    is_written_whole: |_| false,
};

/// A length in 3 bytes, a type, flags and a stream. A gRPC call ends with a frame of headers, its trailer.
pub(crate) const HTTP2: Protocol = Protocol {
    length: |bytes| Some(HTTP2_HEADER + (length_at(bytes.get(..HTTP2_HEADER)?, 0)? >> 8)),
    has_ended: is_impossible_http2,
    // The library passes no message on until its trailer has come. That may begin at the frame's last byte.
    has_taken_from_next: |bytes, length| {
        is_impossible_http2(&bytes[..bytes.len().min(length + HTTP2_HEADER - 1)])
    },
    is_written_whole: |bytes| matches!(bytes, [_, _, _, HEADERS, END_STREAM_AND_HEADERS, _, _, _, _, _, ..]),
};
const HTTP2_HEADER: usize = 9;
const HEADERS: u8 = 1;
const END_STREAM_AND_HEADERS: u8 = 5;

fn is_impossible_http2(frame: &[u8]) -> bool {
    const RST_STREAM: u8 = 3;
    const PUSH_PROMISE: u8 = 5;
    const PING: u8 = 6;
    const WINDOW_UPDATE: u8 = 8;
    let (header, payload) = frame.split_at(HTTP2_HEADER);
    let is_trailer = |other: &[u8]| matches!(other, [0, _, _, HEADERS, END_STREAM_AND_HEADERS, stream @ ..] if *stream == header[5..]);
    // The client allows no push, and its own streams have odd numbers.
    match header[3] {
        ..=HEADERS => header[8].is_multiple_of(2) || payload.windows(HTTP2_HEADER).any(is_trailer),
        PUSH_PROMISE => true,
        RST_STREAM | WINDOW_UPDATE => header[..3] != [0, 0, 4],
        PING => header[..3] != [0, 0, 8],
        _ => false,
    }
}

/// A type, a channel, a length, the payload and a byte that ends the frame.
pub(crate) const AMQP: Protocol = Protocol {
    length: |bytes| Some(length_at(bytes, 3)? + 8),
    has_ended: |frame| {
        const END: u8 = 0xce;
        /// A content header has a class, a weight and the body's size before its properties.
        const BEFORE_PROPERTIES: usize = 12;
        let payload = &frame[7..];
        let rest = match frame[0] {
            1 => parse_class(payload).ok().map(|(rest, _)| rest),
            2 => payload.get(BEFORE_PROPERTIES..).and_then(|it| Some(parse_properties(it).ok()?.0)),
            3 => return payload.contains(&END),
            _ => Some(payload),
        };
        rest.is_some_and(|rest| rest.starts_with(&[END]))
    },
    has_taken_from_next: |_, _| false,
    is_written_whole: |_| false,
};

/// A length, the request's number, a zxid and an error. What follows is a string or a value, a `Stat`, or both, for every
/// request that the adapter makes.
pub(crate) const ZOOKEEPER: Protocol = Protocol {
    length: |bytes| Some(4 + length_at(bytes, 0)?),
    has_ended: |frame| {
        const HEADER: usize = 16;
        const STAT: usize = 68;
        const PING: i32 = -2;
        match (i32_at(frame, 4), i32_at(frame, 16), i32_at(frame, 20)) {
            (Some(PING), Some(_), _) | (Some(1..), Some(..0), _) => true,
            (Some(1..), _, Some(string)) => {
                let string = 4 + string.max(0) as usize;
                [string, STAT, string + STAT].iter().all(|body| length_at(frame, 0) != Some(HEADER + body))
            }
            _ => false,
        }
    },
    has_taken_from_next: |_, _| false,
    is_written_whole: |_| false,
};

/// A line. That of a message ends with the length of its headers, if any, and with that of all that follows up to a line's
/// end. Headers end with an empty line, and neither JSON nor a value holds a carriage return.
pub(crate) const NATS: Protocol = Protocol {
    length: |bytes| {
        let (line, rest) = nats_line(bytes)?;
        let message = nats_lengths(line).map_or(0, |(_, total)| total.saturating_add(2));
        Some((bytes.len() - rest.len()).saturating_add(message))
    },
    has_ended: |frame| {
        let Some((line, rest)) = nats_line(frame) else { return false };
        let Some((headers, total)) = nats_lengths(line) else { return false };
        let message = &rest[..rest.len().min(total)];
        let (sent_headers, payload) = message.split_at(message.len().min(headers));
        let empty_line = sent_headers.windows(4).position(|it| it == b"\r\n\r\n");
        payload.contains(&b'\r') || empty_line.is_some_and(|at| at + 4 < headers)
    },
    has_taken_from_next: |_, _| false,
    is_written_whole: |_| false,
};

/// The first line, and what follows its end.
fn nats_line(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let end = bytes.windows(2).position(|it| it == b"\r\n")?;
    Some((&bytes[..end], &bytes[end + 2..]))
}

/// The lengths of the headers and of the whole message, if this `line` begins one.
fn nats_lengths(line: &[u8]) -> Option<(usize, usize)> {
    let mut words = str::from_utf8(line).ok()?.split_ascii_whitespace();
    let (operation, total) = (words.next()?, words.next_back()?.parse().ok()?);
    match operation {
        "MSG" => Some((0, total)),
        "HMSG" => Some((words.next_back()?.parse().ok()?, total)),
        _ => None,
    }
}
