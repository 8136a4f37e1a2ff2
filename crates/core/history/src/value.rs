//! What a store holds.

use std::fmt;
use std::sync::Arc;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Something that can be written. The absence of one, `null` in a file, is `Option::None`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Int(i64),
    /// Behind a thin pointer, so that the integers that fill large histories take 16 bytes.
    Text(Arc<String>),
}

/// The most bytes that a value keeps of what a store returned. That is one more than the longest payload, so that
/// cutting a value never makes it a payload.
const MAX_BYTES: usize = (64 << 20) + 1;

/// A value in a binary format. JSON has the bare integer or string.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Value")]
enum Tagged {
    Int(i64),
    Text(Arc<String>),
}

impl Value {
    /// A wrong answer for a key of saved disks is recorded as text: what was found or `nothing`, these words, and the key.
    pub const IN_PLACE_OF_SAVED: &str = "in place of the saved value";

    /// These words take the place of those if the disks allow the answer, and the key had since held another.
    pub const AFTER_A_LATER_VALUE: &str = "after a later value";
    /// Comes before what was found, if that is a whole payload and so no damage.
    pub const EARLIER_PAYLOAD: &str = "the earlier payload";

    /// Whether this stands for the absence of a value that saved disks held, or for an earlier value in its place.
    pub fn is_a_lost_saved_value(&self) -> bool {
        let Value::Text(text) = self else { return false };
        let payload =
            text.strip_prefix(Value::EARLIER_PAYLOAD).and_then(|rest| rest.trim_start().split_once(' '));
        let rest = text.strip_prefix("nothing ").or(payload.map(|(_, rest)| rest));
        rest.is_some_and(|rest| rest.starts_with(Value::IN_PLACE_OF_SAVED))
    }

    /// Whether this stands for a value of saved disks that came back after it had been replaced.
    pub fn is_a_stale_saved_value(&self) -> bool {
        let Value::Text(text) = self else { return false };
        text.rsplit_once(" of ").is_some_and(|(answer, _)| answer.ends_with(Value::AFTER_A_LATER_VALUE))
    }

    /// What a store returned, with any byte that is not printable ASCII escaped. A payload has none.
    pub fn of_bytes(bytes: &[u8]) -> Value {
        Value::Text(Arc::new(bytes[..bytes.len().min(MAX_BYTES)].escape_ascii().to_string()))
    }

    /// The payload that an adapter sends. The driver has replaced every integer with its payload by then.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Value::Text(text) => text.as_bytes(),
            Value::Int(number) => panic!("{number} was not replaced with its payload"),
        }
    }
}

impl Serialize for Value {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            _ if !serializer.is_human_readable() => Tagged::serialize(self, serializer),
            Value::Int(number) => serializer.serialize_i64(*number),
            Value::Text(text) => serializer.serialize_str(text),
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_any(Bare),
            false => Tagged::deserialize(deserializer),
        }
    }
}

struct Bare;

impl Visitor<'_> for Bare {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a signed 64-bit integer or a string")
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Value, E> {
        i64::try_from(number).map(Value::Int).map_err(E::custom)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Value::Int(number)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Value::Text(Arc::new(text.to_owned()))
    }
}

/// For people, so a long text is cut short. `{:#}` has all of it.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_SHOWN_CHARACTERS: usize = 1000;
        match self {
            Value::Int(number) => write!(f, "{number}"),
            Value::Text(text) => {
                match text.char_indices().nth(MAX_SHOWN_CHARACTERS).filter(|_| !f.alternate()) {
                    Some((cut, _)) => write!(f, "{:?}… ({} bytes)", &text[..cut], text.len()),
                    None => write!(f, "{text:?}"),
                }
            }
        }
    }
}
