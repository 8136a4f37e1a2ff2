//! Lua's values, copied out of the interpreter.
//!
//! A step gets a new copy of its state and its arguments, so it may change them in place, and two states are equal
//! exactly if they have the same contents.

use history::own::Datum;
use mlua::{Lua, Value};
use serde_json::Value as Json;

use crate::sandbox::Problem;

const MAX_BYTES: usize = 1 << 20;
/// A table that holds itself is deeper than any limit.
const MAX_DEPTH: u32 = 32;

/// A state, a call's arguments or a reply.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Data {
    Nil,
    /// JSON's `null` in a list, where `nil` would end it.
    Null,
    Bool(bool),
    Int(i64),
    Text(Box<[u8]>),
    /// Sorted by key.
    Table(Box<[(Data, Data)]>),
}

impl Data {
    /// About how much memory the value takes.
    pub fn bytes(&self) -> usize {
        size_of::<Data>()
            + match self {
                Data::Text(text) => text.len(),
                Data::Table(fields) => fields.iter().map(|(key, field)| key.bytes() + field.bytes()).sum(),
                _ => 0,
            }
    }

    pub(crate) fn from_lua(value: &Value) -> Result<Data, Problem> {
        Ok(copy(value, MAX_DEPTH, &mut { MAX_BYTES })?)
    }

    pub(crate) fn to_lua(&self, lua: &Lua) -> mlua::Result<Value> {
        Ok(match self {
            Data::Nil => Value::Nil,
            Data::Null => Value::NULL,
            Data::Bool(truth) => Value::Boolean(*truth),
            Data::Int(number) => Value::Integer(*number),
            Data::Text(text) => Value::String(lua.create_string(text)?),
            Data::Table(fields) => {
                let items = if is_list(fields) { fields.len() } else { 0 };
                let table = lua.create_table_with_capacity(items, fields.len() - items)?;
                for (key, field) in fields {
                    table.raw_set(key.to_lua(lua)?, field.to_lua(lua)?)?;
                }
                Value::Table(table)
            }
        })
    }

    pub(crate) fn from_datum(datum: &Datum) -> Data {
        match Data::from_json(datum.to_json()) {
            Data::Null => Data::Nil,
            data => data,
        }
    }

    fn from_json(json: Json) -> Data {
        let text = |text: String| Data::Text(text.into_bytes().into());
        match json {
            Json::Null => Data::Null,
            Json::Bool(truth) => Data::Bool(truth),
            Json::Number(number) => number.as_i64().map_or_else(|| text(number.to_string()), Data::Int),
            Json::String(string) => text(string),
            Json::Array(items) => {
                Data::Table((1..).map(Data::Int).zip(items.into_iter().map(Data::from_json)).collect())
            }
            Json::Object(fields) => Data::Table(
                fields.into_iter().map(|(name, field)| (text(name), Data::from_json(field))).collect(),
            ),
        }
    }

    pub(crate) fn to_datum(&self) -> Result<Datum, Problem> {
        Ok(Datum::new(self.to_json()?)?)
    }

    fn to_json(&self) -> Result<Json, String> {
        let string = |text: &[u8]| {
            String::from_utf8(text.to_vec()).map_err(|_| "a string in a reply or in arguments must be UTF-8")
        };
        Ok(match self {
            Data::Nil | Data::Null => Json::Null,
            Data::Bool(truth) => (*truth).into(),
            Data::Int(number) => (*number).into(),
            Data::Text(text) => string(text)?.into(),
            Data::Table(items) if is_list(items) => {
                items.iter().map(|(_, item)| item.to_json()).collect::<Result<_, _>>()?
            }
            Data::Table(fields) => {
                let field = |(key, field): &(Data, Data)| {
                    match key {
                    Data::Text(name) => Ok((string(name)?, field.to_json()?)),
                    _ => Err("a table in a reply or in arguments must be JSON: give it only strings as keys, or make \
                              it a list, with `null` in place of `nil`"
                        .to_owned()),
                }
                };
                Json::Object(fields.iter().map(field).collect::<Result<_, _>>()?)
            }
        })
    }
}

fn is_list(fields: &[(Data, Data)]) -> bool {
    fields.iter().zip(1..).all(|((key, _), place)| *key == Data::Int(place))
}

fn copy(value: &Value, depth_left: u32, bytes_left: &mut usize) -> mlua::Result<Data> {
    let refuse = |what: String| Err(mlua::Error::runtime(format!("a state, a reply or arguments {what}")));
    let length = if let Value::String(text) = value { text.as_bytes().len() } else { 0 };
    match bytes_left.checked_sub(size_of::<Data>() + length) {
        Some(left) => *bytes_left = left,
        None => return refuse("can't be larger than 1 MiB".into()),
    }
    Ok(match value {
        Value::Nil => Data::Nil,
        Value::LightUserData(_) => Data::Null,
        Value::Boolean(truth) => Data::Bool(*truth),
        Value::Integer(number) => Data::Int(*number),
        Value::Number(float) if float.fract() == 0.0 && float.abs() < i64::MAX as f64 => {
            Data::Int(*float as i64)
        }
        Value::Number(float) => {
            return refuse(format!("can hold only integers, and not {float}; divide with `//`"));
        }
        Value::String(text) => Data::Text((*text.as_bytes()).into()),
        Value::Table(_) if depth_left == 0 => {
            return refuse(format!("can't be more than {MAX_DEPTH} tables deep"));
        }
        Value::Table(table) => {
            let mut fields = Vec::new();
            table.for_each(|key: Value, field: Value| {
                fields.push((
                    copy(&key, depth_left - 1, bytes_left)?,
                    copy(&field, depth_left - 1, bytes_left)?,
                ));
                Ok(())
            })?;
            if fields.iter().any(|(key, _)| matches!(key, Data::Table(_))) {
                return refuse("can't have a table as a key".into());
            }
            fields.sort_unstable();
            Data::Table(fields.into())
        }
        other => return refuse(format!("can't hold a {}", other.type_name())),
    })
}
