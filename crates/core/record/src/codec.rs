//! The bytes that entries are made of, written and read side by side.
//!
//! An entry is a tag and then variable-length integers. Space is saved by omitting what can be inferred
//! (sequence numbers, written values, whole timestamps) and not by a compressor, which would find little in a
//! frame of five operations and would cost more than the rest of the decoding. Only the calls and replies of group models
//! are long enough to be [packed](crate::packing).

use std::sync::Arc;

use clock::{Exchange, Local};
use history::{OpId, Time, Value};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of an entry: a kind, and flags on top of it.
pub mod tag {
    pub const KIND: u8 = 0x1f;

    pub const READ: u8 = 0;
    pub const WRITE: u8 = 1;
    pub const DELETE: u8 = 2;
    pub const CAS: u8 = 3;
    pub const APPEND: u8 = 4;
    pub const ENQUEUE: u8 = 5;
    pub const DEQUEUE: u8 = 6;
    /// Since version 2, as is [`GROUP_REPLY`].
    pub const GROUP_CALL: u8 = 7;

    pub const FAILED: u8 = 8;
    pub const UNKNOWN: u8 = 9;
    pub const DONE: u8 = 10;
    pub const SAW: u8 = 11;
    pub const LIST: u8 = 12;
    pub const SWAPPED: u8 = 13;
    pub const REFUSED: u8 = 14;
    pub const REFUSED_FINDING: u8 = 15;

    pub const EXCHANGE: u8 = 16;
    pub const CHECKPOINT: u8 = 17;
    pub const CLOSE: u8 = 18;
    pub const GROUP_REPLY: u8 = 19;
    /// Since version 5, and only in an event stream.
    pub const EVENT: u8 = 20;
    /// Since version 5, as are [`LATE`] and [`UNSENT`].
    pub const OVERDUE: u8 = 21;
    pub const LATE: u8 = 22;
    pub const UNSENT: u8 = 23;
    /// Since version 7, as is [`PACKED_REPLY`]. They replace [`GROUP_CALL`] and [`GROUP_REPLY`] wherever they can.
    pub const PACKED_CALL: u8 = 24;
    pub const PACKED_REPLY: u8 = 25;
    pub const UNOWED: u8 = 26;

    /// On a start: a final read, or part of a drain.
    pub const FINAL: u8 = 0x20;
    /// On a start: it writes something other than its own id, which follows.
    pub const EXPLICIT: u8 = 0x40;
    /// On a start: no other driver uses the key meanwhile.
    pub const HOME: u8 = 0x80;
    /// On a finish, since version 2: revisions follow the reply.
    pub const REVISIONS: u8 = 0x40;
    /// On a finish: payload bytes follow.
    pub const PAYLOAD: u8 = 0x80;
}

/// The unit of an operation's two times.
pub const TICK_NS: i64 = 1000;

/// A list is written as a change to the last one in its slot, which its key chooses.
pub const LIST_SLOTS: usize = 1024;
/// A list shares at most this many values with the previous one, which bounds what a few bytes can expand
/// into.
pub const MAX_SHARED: usize = 1024;

const NULL: u64 = 0;
const TEXT: u64 = 1;
const INTEGER: u64 = 2;
/// From here up: a run's own value, as its worker and then its sequence number.
const WORKER: u64 = 3;

/// A frame whose checksum holds, but which no encoder would have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub(crate) &'static str);

#[derive(Debug, Default)]
pub struct Output(pub Vec<u8>);

pub struct Input<'a>(pub &'a [u8]);

impl Output {
    pub fn byte(&mut self, byte: u8) {
        self.0.push(byte);
    }

    pub fn unsigned(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8);
    }

    pub fn signed(&mut self, number: i64) {
        self.unsigned(((number << 1) ^ (number >> 63)) as u64);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.unsigned(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub fn value(&mut self, value: Option<&Value>) {
        match value {
            None => self.unsigned(NULL),
            Some(Value::Text(text)) => {
                self.unsigned(TEXT);
                self.bytes(text.as_bytes());
            }
            Some(&Value::Int(number)) if (number as u64) < OpId::WORKERS * OpId::SEQS => {
                let writer = OpId::writer_of(number);
                self.unsigned(WORKER + writer.worker as u64);
                self.unsigned(writer.seq);
            }
            Some(&Value::Int(number)) => {
                self.unsigned(INTEGER);
                self.signed(number);
            }
        }
    }

    /// A call or a reply of any group model.
    pub fn serialized(&mut self, item: &impl Serialize) {
        postcard::to_io(item, &mut self.0).expect("calls and replies have plain serde derives");
    }

    pub fn exchange(&mut self, exchange: &Exchange) {
        self.signed(exchange.sent.0);
        self.signed(exchange.received.0.wrapping_sub(exchange.sent.0));
        self.signed(exchange.stamp.0);
        self.unsigned(exchange.leap_ns);
    }
}

impl<'a> Input<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        let (&byte, rest) = self.0.split_first().ok_or(Malformed("an entry is cut short"))?;
        self.0 = rest;
        Ok(byte)
    }

    #[inline(always)]
    pub fn unsigned(&mut self) -> Result<u64, Malformed> {
        let mut number = 0;
        for group in 0..u64::BITS.div_ceil(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << (7 * group);
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed("a number is too long"))
    }

    #[inline(always)]
    pub fn below(&mut self, limit: u64) -> Result<u64, Malformed> {
        let number = self.unsigned()?;
        if number < limit { Ok(number) } else { Err(Malformed("a number is out of range")) }
    }

    #[inline(always)]
    pub fn index(&mut self, limit: usize) -> Result<usize, Malformed> {
        Ok(self.below(limit as u64)? as usize)
    }

    /// Reads a count of items. Each takes at least a byte, so a forged count can't cause a large allocation.
    pub fn count(&mut self) -> Result<usize, Malformed> {
        let count = self.index(usize::MAX)?;
        if count <= self.0.len() { Ok(count) } else { Err(Malformed("an entry is cut short")) }
    }

    #[inline]
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        let number = self.unsigned()?;
        Ok((number >> 1) as i64 ^ -((number & 1) as i64))
    }

    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.count()?;
        let (bytes, rest) = self.0.split_at(length);
        self.0 = rest;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn value(&mut self) -> Result<Option<Value>, Malformed> {
        Ok(match self.below(WORKER + OpId::WORKERS)? {
            NULL => None,
            TEXT => {
                let text = str::from_utf8(self.bytes()?).map_err(|_| Malformed("a text is not UTF-8"))?;
                Some(Value::Text(Arc::new(text.to_owned())))
            }
            INTEGER => Some(Value::Int(self.signed()?)),
            head => Some(Value::Int(
                OpId { worker: (head - WORKER) as i64, seq: self.below(OpId::SEQS)? }.value(),
            )),
        })
    }

    /// Out of line, so that every model's deserializer is not copied into the loop that decodes registers.
    #[inline(never)]
    pub fn serialized<T: DeserializeOwned>(&mut self) -> Result<T, Malformed> {
        let (item, rest) = postcard::take_from_bytes(self.0)
            .map_err(|_| Malformed("a call or reply is of no known model"))?;
        self.0 = rest;
        Ok(item)
    }

    pub fn present_value(&mut self) -> Result<Value, Malformed> {
        self.value()?.ok_or(Malformed("null stands where a value must"))
    }

    pub fn exchange(&mut self) -> Result<Exchange, Malformed> {
        let sent = self.signed()?;
        Ok(Exchange {
            sent: Local(sent),
            received: Local(sent.wrapping_add(self.signed()?)),
            stamp: Time(self.signed()?),
            leap_ns: self.unsigned()?,
        })
    }
}
