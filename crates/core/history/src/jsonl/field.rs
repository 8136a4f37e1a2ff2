//! The fields of an operation's line, whatever their types.
//!
//! Whether a field matters depends on the others: the `end` of an operation that failed is ignored, whatever
//! it is. So any value is accepted here, and types are checked when a field is used.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::Value;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, bound(deserialize = "'de: 'a"))]
pub(super) struct Fields<'a> {
    pub worker: Field<'a>,
    pub seq: Field<'a>,
    pub key: Field<'a>,
    pub f: Field<'a>,
    pub value: Field<'a>,
    pub start: Field<'a>,
    pub end: Field<'a>,
    pub outcome: Field<'a>,
    pub host: Field<'a>,
    pub skew_ns: Field<'a>,
    pub expect: Field<'a>,
    pub swapped: Field<'a>,
    pub found: Field<'a>,
    pub unowed: Field<'a>,
    pub key_revision: Field<'a>,
    pub store_revision: Field<'a>,
    pub node: Field<'a>,
    pub issued: Field<'a>,
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn named(&mut self, name: &str) -> Option<&mut Field<'a>> {
        Some(match name {
            "worker" => &mut self.worker,
            "seq" => &mut self.seq,
            "key" => &mut self.key,
            "f" => &mut self.f,
            "value" => &mut self.value,
            "start" => &mut self.start,
            "end" => &mut self.end,
            "outcome" => &mut self.outcome,
            "host" => &mut self.host,
            "skew_ns" => &mut self.skew_ns,
            "expect" => &mut self.expect,
            "swapped" => &mut self.swapped,
            "found" => &mut self.found,
            "unowed" => &mut self.unowed,
            "key_revision" => &mut self.key_revision,
            "store_revision" => &mut self.store_revision,
            "node" => &mut self.node,
            "issued" => &mut self.issued,
            _ => return None,
        })
    }
}

#[derive(Debug, Default, PartialEq)]
pub(super) enum Field<'a> {
    #[default]
    Missing,
    Null,
    Bool(bool),
    Int(i64),
    /// An integer above `i64::MAX`.
    Large(u64),
    Text(Cow<'a, str>),
    Values(Vec<Value>),
    Other,
}

impl Field<'_> {
    pub fn is_absent(&self) -> bool {
        matches!(self, Field::Missing | Field::Null)
    }

    pub fn int(&self, name: &str) -> Result<i64, String> {
        match self {
            Field::Int(number) => Ok(*number),
            _ => Err(self.remedy(name, "a signed 64-bit integer")),
        }
    }

    pub fn natural(&self, name: &str) -> Result<u64, String> {
        match *self {
            Field::Int(number @ 0..) => Ok(number.unsigned_abs()),
            Field::Large(number) => Ok(number),
            _ => Err(self.remedy(name, "an integer, 0 or more")),
        }
    }

    #[inline]
    pub fn natural_or_absent(&self, name: &str) -> Result<Option<u64>, String> {
        if self.is_absent() { Ok(None) } else { self.natural(name).map(Some) }
    }

    pub fn text(&self, name: &str) -> Result<&str, String> {
        match self {
            Field::Text(text) => Ok(text),
            _ => Err(self.remedy(name, "a string")),
        }
    }

    pub fn value(&self, name: &str) -> Result<Value, String> {
        self.as_value().ok_or_else(|| self.remedy(name, "a signed 64-bit integer or a string"))
    }

    pub fn value_or_null(&self, name: &str) -> Result<Option<Value>, String> {
        match (self, self.as_value()) {
            (Field::Null, value) | (_, value @ Some(_)) => Ok(value),
            _ => Err(self.remedy(name, "a signed 64-bit integer, a string or null")),
        }
    }

    fn as_value(&self) -> Option<Value> {
        match self {
            Field::Int(number) => Some(Value::Int(*number)),
            Field::Text(text) => Some(Value::from(&**text)),
            _ => None,
        }
    }

    #[cold]
    pub fn remedy(&self, name: &str, wanted: &str) -> String {
        match self {
            Field::Missing => format!("`{name}` is missing; add it, as {wanted}"),
            _ => format!("`{name}` is invalid; make it {wanted}"),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Field<'a> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyField)
    }
}

struct AnyField;

impl<'de> Visitor<'de> for AnyField {
    type Value = Field<'de>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E: Error>(self) -> Result<Field<'de>, E> {
        Ok(Field::Null)
    }

    fn visit_bool<E: Error>(self, truth: bool) -> Result<Field<'de>, E> {
        Ok(Field::Bool(truth))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Field<'de>, E> {
        Ok(Field::Int(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Field<'de>, E> {
        Ok(i64::try_from(number).map_or(Field::Large(number), Field::Int))
    }

    fn visit_f64<E: Error>(self, _: f64) -> Result<Field<'de>, E> {
        Ok(Field::Other)
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<Field<'de>, E> {
        Ok(Field::Text(Cow::Borrowed(text)))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Field<'de>, E> {
        Ok(Field::Text(Cow::Owned(text.to_owned())))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Field<'de>, A::Error> {
        let mut values = Vec::new();
        while let Some(item) = items.next_element::<Field>()? {
            let Some(value) = item.as_value() else {
                return IgnoredAny.visit_seq(items).map(|_| Field::Other);
            };
            values.push(value);
        }
        Ok(Field::Values(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Field<'de>, A::Error> {
        IgnoredAny.visit_map(entries).map(|_| Field::Other)
    }
}

/// Why a line is not JSON. A truncated line is distinguished from a wrong one, since the first may be a gap.
#[derive(Debug, thiserror::Error)]
pub(super) enum BadLine {
    #[error("the line stops in the middle of its JSON")]
    CutOff,
    #[error("{0}")]
    Malformed(String),
}

impl From<String> for BadLine {
    fn from(message: String) -> BadLine {
        BadLine::Malformed(message)
    }
}

/// The text of a line, which may have been cut off in the middle of a character.
pub(super) fn decode(line: &[u8]) -> Result<&str, BadLine> {
    let line = line.trim_ascii();
    str::from_utf8(line).map_err(|error| match error.error_len() {
        None if line.starts_with(b"{") => BadLine::CutOff,
        _ => "the line is not text; save the file as UTF-8, uncompressed".to_owned().into(),
    })
}

#[inline]
pub(super) fn from_json<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, BadLine> {
    // Serde would take an array for a struct's fields in order.
    if !text.starts_with('{') {
        return Err("this is not a JSON object".to_owned().into());
    }
    serde_json::from_str(text).map_err(|error| {
        if error.is_eof() { BadLine::CutOff } else { error.to_string().replace(" at line 1 ", " at ").into() }
    })
}
