//! The bytes that represent a value in the store.
//!
//! A payload is its value in hexadecimal, then filler derived from that value. So it names its
//! writer, and a change to any byte or to its length is recognised on sight. It is printable, so
//! that it survives any protocol and can be found in a store's logs.

mod excerpt;

use std::ops::RangeInclusive;

use history::Value;
use plan::{ValueSize, Workload};
use serde::{Deserialize, Serialize};

pub use self::excerpt::DamagedValue;

/// A run's values stay below 2^52.
const DIGITS: usize = 13;
/// The shortest payload leaves 18 bits of filler to validate the digits.
const SHORTEST: usize = DIGITS + 3;
const HEX: &[u8; 16] = b"0123456789abcdef";
const FILLER: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const FILLER_PER_WORD: usize = 8;
/// This much filler is enough to distinguish one payload from all others.
const SAMPLE: usize = 64;
/// Where sizes vary, one value in this many is long, so that records span sectors and fill buffers unevenly.
const LONG_ONE_IN: u64 = 32;
/// A long value is up to 2 to this power times the usual size, with each doubling as likely as any other.
const MAX_DOUBLINGS: u64 = 6;
/// In a run of large values, only an excerpt is recorded of a damaged one that is longer than this.
const LONGEST_KEPT_WHOLE: usize = 4096;

/// Makes and recognises a run's payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payloads {
    size: usize,
    /// The end of the range of sizes that begins at `size`.
    largest: usize,
    varies: bool,
}

/// Those of a plan with the default settings.
impl Default for Payloads {
    fn default() -> Payloads {
        Payloads::of(&Workload::default())
    }
}

impl Payloads {
    pub fn of(workload: &Workload) -> Payloads {
        let varies = workload.vary && workload.value_size.is_none();
        let ValueSize { least, most } = workload.value_sizes();
        Payloads { varies, largest: SHORTEST.max(most as usize), ..Payloads::of_size(least as usize) }
    }

    pub fn of_size(size: usize) -> Payloads {
        Payloads { size: size.max(SHORTEST), largest: size.max(SHORTEST), varies: false }
    }

    /// No payload is longer.
    pub fn max_size(self) -> usize {
        if self.varies { (self.size << MAX_DOUBLINGS) - 1 } else { self.largest }
    }

    /// A payload's size. It depends only on the value, so a payload of any other length is recognised as
    /// damaged.
    pub fn size_of(self, value: i64) -> usize {
        let hash = mix(value as u64);
        if self.largest > self.size {
            let least = self.size << (hash as u32 % u32::from(self.bands()));
            return least + (hash >> 32) as usize % (least.min(self.largest - least) + 1);
        }
        if !self.varies || !hash.is_multiple_of(LONG_ONE_IN) {
            return self.size;
        }
        let least = self.size << ((hash >> 16) % MAX_DOUBLINGS);
        least + (hash >> 40) as usize % least
    }

    /// Into how many bands the plan's range of sizes falls, each twice as large as the one before. All are drawn equally
    /// often. A plan with no range has none.
    pub fn bands(self) -> u8 {
        self.largest.div_ceil(self.size).next_power_of_two().ilog2() as u8
    }

    pub fn band_of(self, value: i64) -> u8 {
        ((self.size_of(value) / self.size).ilog2() as u8).min(self.bands().saturating_sub(1))
    }

    /// The sizes in a `band`.
    pub fn band(self, band: u8) -> RangeInclusive<usize> {
        let least = self.size << band;
        least..=if band + 1 == self.bands() { self.largest } else { 2 * least - 1 }
    }

    /// Replaces the contents of `payload`.
    pub fn write(self, value: i64, payload: &mut Vec<u8>) {
        self.write_start(value, usize::MAX, payload);
    }

    /// As [`write`](Self::write), but only up to `limit` bytes.
    pub fn write_start(self, value: i64, limit: usize, payload: &mut Vec<u8>) {
        let (size, mut words) = (self.size_of(value).min(limit), filler(value));
        payload.clear();
        payload.reserve(size + FILLER_PER_WORD);
        payload.extend((0..DIGITS).rev().map(|digit| HEX[(value >> (4 * digit)) as usize & 15]));
        while payload.len() < size {
            payload.extend_from_slice(&words());
        }
        payload.truncate(size);
    }

    /// What a store returned: the value of a whole payload, or else the damaged bytes themselves.
    pub fn read(self, bytes: &[u8]) -> Value {
        self.recognise(bytes).map_or_else(|| self.damaged(bytes), Value::Int)
    }

    fn damaged(self, bytes: &[u8]) -> Value {
        match self.largest as u64 > ValueSize::LARGE && bytes.len() > LONGEST_KEPT_WHOLE {
            true => DamagedValue::of(bytes, self).to_value(),
            false => record::damaged(bytes),
        }
    }

    /// Replaces a value that is about to be sent with its payload.
    pub fn encode(self, value: &mut Value) {
        let (&mut Value::Int(number), mut payload) = (&mut *value, Vec::new()) else { return };
        self.write(number, &mut payload);
        *value = Value::Text(String::from_utf8(payload).expect("a payload is ASCII").into());
    }

    /// Replaces a whole payload with its value. Anything else that an adapter returned is left as text.
    pub fn decode(self, value: &mut Value) {
        if let Value::Int(number) = value {
            *value = number.to_string().as_str().into();
        } else if let Some(number) = self.recognise(value.as_bytes()) {
            *value = Value::Int(number);
        } else if let Value::Text(text) = value
            && text.len() > LONGEST_KEPT_WHOLE
        {
            *value = self.damaged(&record::damaged_bytes(text));
        }
    }

    /// The value whose payload these damaged bytes most likely were, if enough of it is left to tell.
    /// One of its digits may be among the damage.
    pub fn original(self, damaged: &[u8]) -> Option<i64> {
        let (digits, rest) = damaged.split_at_checked(DIGITS)?;
        let named = digits.iter().fold(0, |value, &digit| value << 4 | nibble(digit).unwrap_or(0));
        let with_digit = |digit: usize, nibble: i64| named & !(15 << (4 * digit)) | nibble << (4 * digit);
        let rest = &rest[..rest.len().min(self.largest - DIGITS).min(SAMPLE)];
        let agreement = |&value: &i64| {
            let filler = std::iter::repeat_with(filler(value)).flatten();
            filler.zip(rest).filter(|(ours, theirs)| ours == *theirs).count()
        };
        let candidates = (0..DIGITS).flat_map(|digit| (0..16).map(move |nibble| with_digit(digit, nibble)));
        let best = candidates.max_by_key(agreement)?;
        (agreement(&best) >= (SHORTEST - DIGITS).max(rest.len() / 4)).then_some(best)
    }

    fn recognise(self, bytes: &[u8]) -> Option<i64> {
        let (digits, rest) = bytes.split_at_checked(DIGITS)?;
        let value = digits.iter().try_fold(0, |value, &digit| Some(value << 4 | nibble(digit)?))?;
        if bytes.len() != self.size_of(value) {
            return None;
        }
        let mut words = filler(value);
        rest.chunks(FILLER_PER_WORD).all(|chunk| words().starts_with(chunk)).then_some(value)
    }
}

/// Identifies what a key holds, in 32 hexadecimal digits of its BLAKE3 hash.
pub fn payload_digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..32].to_owned()
}

fn nibble(digit: u8) -> Option<i64> {
    match digit {
        b'0'..=b'9' => Some((digit - b'0').into()),
        b'a'..=b'f' => Some((digit - b'a' + 10).into()),
        _ => None,
    }
}

/// SplitMix64, spelled out because a payload must never change with a library's version.
fn filler(value: i64) -> impl FnMut() -> [u8; FILLER_PER_WORD] {
    let mut state = value as u64;
    move || {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(state).to_le_bytes().map(|byte| FILLER[usize::from(byte & 63)])
    }
}

fn mix(state: u64) -> u64 {
    let word = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

#[cfg(test)]
mod tests;
