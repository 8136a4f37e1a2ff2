//! Quantities that a plan writes as text: `"-250ms"`, `"1s..3s"`.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use humantime::{format_duration, parse_duration};
use serde::{Serialize, Serializer};

/// Serializes a type as the string that its `Display` writes and its `FromStr` reads.
macro_rules! written_as_text {
    ($type:ty, $name:literal) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }

        impl schemars::JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                $name.into()
            }

            fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
                String::json_schema(generator)
            }
        }
    };
}
pub(crate) use written_as_text;

/// A duration to be drawn afresh each time: `"1s..3s"`, or `"2s"` for always the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Between {
    pub least: Duration,
    pub most: Duration,
}

/// How far a clock is moved, forwards or back: `"+10s"`, `"-250ms"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offset {
    pub nanos: i64,
}

/// The sizes of a run's values, in bytes: `"16 B..64 MiB"`, or `"4 KiB"` for always the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueSize {
    pub least: u64,
    pub most: u64,
}

impl ValueSize {
    /// Larger values than this work with only some models, and only an excerpt of a damaged one is recorded.
    pub const LARGE: u64 = 1 << 20;
    pub const LARGEST: u64 = 64 << 20;
}

impl FromStr for ValueSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (least, most) = text.split_once("..").unwrap_or((text, text));
        let parse = |part: &str| {
            let size = part.trim().parse::<ByteSize>().map(|size| size.as_u64());
            size.map_err(|error| {
                format!("{error}; write a size like \"4 KiB\" or a range like \"16 B..8 MiB\"")
            })
        };
        match (parse(least)?, parse(most)?) {
            (least, most) if least <= most => Ok(ValueSize { least, most }),
            _ => Err(format!("this range runs backwards; write \"{most}..{least}\"")),
        }
    }
}

impl Serialize for ValueSize {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.least == self.most {
            true => exact_size(&ByteSize(self.least), serializer),
            false => serializer.collect_str(&format_args!("{} B..{} B", self.least, self.most)),
        }
    }
}

impl<'de> serde::Deserialize<'de> for ValueSize {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let written = serde_json::Value::deserialize(deserializer)?;
        // A plain number is a count of bytes.
        written
            .as_str()
            .map_or_else(|| written.to_string().parse(), str::parse)
            .map_err(serde::de::Error::custom)
    }
}

written_as_text!(Between, "Between");
written_as_text!(Offset, "Offset");

impl Between {
    pub const fn millis(least: u64, most: u64) -> Between {
        Between { least: Duration::from_millis(least), most: Duration::from_millis(most) }
    }

    pub const fn up_to(most: Duration) -> Between {
        Between { least: Duration::ZERO, most }
    }
}

impl FromStr for Between {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (least, most) = text.split_once("..").unwrap_or((text, text));
        let parse = |part: &str| {
            parse_duration(part.trim())
                .map_err(|error| format!("{error}; write a duration like \"2s\" or a range like \"1s..3s\""))
        };
        match (parse(least)?, parse(most)?) {
            (least, most) if least <= most => Ok(Between { least, most }),
            _ => Err(format!("this range runs backwards; write \"{most}..{least}\"")),
        }
    }
}

impl fmt::Display for Between {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", format_duration(self.least), format_duration(self.most))
    }
}

impl FromStr for Offset {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (sign, size) = match text.strip_prefix('-') {
            Some(size) => (-1, size),
            None => (1, text.strip_prefix('+').unwrap_or(text)),
        };
        let size = parse_duration(size)
            .map_err(|error| format!("{error}; write an offset like \"+10s\" or \"-250ms\""))?;
        let nanos = i64::try_from(size.as_nanos()).map_err(|_| "move a clock by less than 292 years")?;
        Ok(Offset { nanos: sign * nanos })
    }
}

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.nanos < 0 { '-' } else { '+' };
        write!(f, "{sign}{}", format_duration(Duration::from_nanos(self.nanos.unsigned_abs())))
    }
}

/// Serializes the exact size. `Display` rounds to one decimal, so "2 GB" would reach the other roles as "1.9
/// GiB".
pub(crate) fn exact_size<S: Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    if size.to_string().parse() == Ok(*size) {
        size.serialize(serializer)
    } else {
        bytesize::serde::serialize_as_bytes(size, serializer)
    }
}

pub(crate) fn exact_limit<S: Serializer>(limit: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    match limit {
        Some(size) => exact_size(size, serializer),
        None => serializer.serialize_none(),
    }
}
