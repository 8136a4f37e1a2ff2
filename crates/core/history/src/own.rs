//! The operations of the `own` model, which a team defines in a Lua file. `docs/models/own.md` describes that file.
//!
//! The settings hold the file's whole text. So whatever carries a model carries the file too: a plan that is sent to a
//! fleet, a run's folder and an exported history. Nothing here runs the file, which is the job of `model-file`, so a
//! privileged process can parse a user's plan safely. Arguments and replies are JSON that only the file interprets.

use std::borrow::{Borrow, Cow};
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::RwLock;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value as Json;
use sha2::{Digest, Sha256};

use crate::group_model::brief;
use crate::{Operations, RequiredCount, Service, Value};

/// Every copy of a plan and of a result holds the file.
pub const MAX_SOURCE_BYTES: usize = 64 << 10;
/// The counter of the reads whose reply differed from that of the same read before.
pub const OBSERVED_CHANGES: &str = "observed_changes";
const MAX_NAME_BYTES: usize = 40;
/// The JSON parser stops at 128 levels, and a result nests each datum in several of its own.
const MAX_DEPTH: usize = 100;
/// Stands for what a reply holds below [`MAX_DEPTH`]. A model's reply is far shallower, so it differs either way.
const TOO_DEEP: &str = "(nested too deeply)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Settings(&'static Written);

/// A team's own model, in a Lua file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "OwnSettings")]
pub struct Written {
    /// The model's file, relative to the plan.
    pub file: String,
    /// How many writes a key gets before a new one takes its place.
    pub writes_per_key: u32,
    /// The SHA-256 of `source`. Faultline fills it in.
    pub sha256: Option<String>,
    /// The file's operations that have a `read`. Faultline fills them in.
    pub reads: Vec<Name>,
    /// The file's operations that have a `step`. Faultline fills them in.
    pub writes: Vec<Name>,
    /// The file's text. Faultline fills it in, and reads `file` only if there is none.
    pub source: Option<String>,
}

/// The name of an operation, which is also part of the name of an adapter's method.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, JsonSchema)]
#[schemars(rename = "OperationName")]
pub struct Name(&'static str);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub f: Name,
    pub args: Datum,
    /// Whether the file declares a `read`. This only routes and counts the call, so it is no part of its identity: a
    /// history can be read without its model's file.
    pub is_read: bool,
}

pub type Reply = Datum;

/// JSON, in a form that is the same for any two values that Lua can't tell apart. Fields are sorted, one that is `null`
/// is left out, an empty object is an empty list, and every number is a signed 64-bit integer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Datum(Box<str>);

/// Models are `Copy` and names are `&'static str`, so each distinct one is kept for the life of the process.
struct Interned<T: ?Sized + 'static>(RwLock<BTreeSet<&'static T>>);

static SETTINGS: Interned<Written> = Interned(RwLock::new(BTreeSet::new()));
static NAMES: Interned<str> = Interned(RwLock::new(BTreeSet::new()));

impl<T: Ord + ?Sized> Interned<T> {
    fn get(&self, item: impl Borrow<T> + Into<Box<T>>) -> &'static T {
        let known = self.0.read().expect("nothing panics under the lock").get(item.borrow()).copied();
        known.unwrap_or_else(|| {
            let item: &'static T = Box::leak(item.into());
            self.0.write().expect("nothing panics under the lock").insert(item);
            item
        })
    }
}

impl Settings {
    pub fn written(self) -> &'static Written {
        self.0
    }
}

impl Default for Written {
    fn default() -> Written {
        let (file, reads, writes) = Default::default();
        Written { file, writes_per_key: 32, sha256: None, reads, writes, source: None }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings(SETTINGS.get(Written::default()))
    }
}

impl TryFrom<Written> for Settings {
    type Error = String;

    fn try_from(written: Written) -> Result<Settings, String> {
        if written.source.as_ref().is_some_and(|source| source.len() > MAX_SOURCE_BYTES) {
            return Err(format!("{} is longer than 64 KiB; shorten it", written.file));
        }
        let hex = |source| Sha256::digest(source).iter().map(|byte| format!("{byte:02x}")).collect();
        let sha256: Option<String> = written.source.as_ref().map(hex);
        if written.sha256.is_some() && written.sha256 != sha256 {
            return Err("`sha256` is not that of `source`; if you changed the model, remove `sha256`".into());
        }
        Ok(Settings(SETTINGS.get(Written { sha256, ..written })))
    }
}

impl From<Settings> for Written {
    fn from(settings: Settings) -> Written {
        settings.0.clone()
    }
}

impl JsonSchema for Settings {
    fn schema_name() -> Cow<'static, str> {
        Written::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        Written::json_schema(generator)
    }
}

impl Name {
    pub fn new(name: &str) -> Result<Name, String> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(format!(
                "{:?} can't name an operation; use up to {MAX_NAME_BYTES} letters, digits, `_` and `-`",
                format!("{name:.60}")
            ));
        }
        Ok(Name(NAMES.get(name)))
    }

    pub fn as_str(self) -> &'static str {
        self.0
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        Name::new(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl PartialEq for Call {
    fn eq(&self, other: &Call) -> bool {
        (self.f, &self.args) == (other.f, &other.args)
    }
}

impl Eq for Call {}

impl Hash for Call {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.f, &self.args).hash(state);
    }
}

impl Datum {
    pub fn new(json: Json) -> Result<Datum, String> {
        Ok(Datum(canonical(json, MAX_DEPTH)?.to_string().into()))
    }

    /// The arguments of a call that has none.
    pub fn empty() -> Datum {
        Datum("[]".into())
    }

    pub fn to_json(&self) -> Json {
        // Only a forged record holds other text.
        serde_json::from_str(&self.0).unwrap_or_else(|_| self.as_str().into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

fn depth(json: &Json) -> usize {
    match json {
        Json::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        Json::Object(fields) => 1 + fields.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

fn canonical(json: Json, depth_left: usize) -> Result<Json, String> {
    /// Beyond this a float may have been rounded.
    const LARGEST_EXACT: f64 = (1u64 << 53) as f64;
    Ok(match json {
        Json::Number(number) if !number.is_i64() => {
            let whole = number.as_f64().filter(|float| float.fract() == 0.0 && float.abs() < LARGEST_EXACT);
            (whole.ok_or_else(|| format!("{number} is no signed 64-bit integer; give it as a string"))?
                as i64)
                .into()
        }
        Json::Array(_) | Json::Object(_) if depth_left == 0 => TOO_DEEP.into(),
        Json::Array(items) => {
            items.into_iter().map(|item| canonical(item, depth_left - 1)).collect::<Result<_, _>>()?
        }
        Json::Object(mut fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.sort_keys();
            for field in fields.values_mut() {
                *field = canonical(field.take(), depth_left - 1)?;
            }
            if fields.is_empty() { Json::Array(Vec::new()) } else { fields.into() }
        }
        other => other,
    })
}

impl Serialize for Datum {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.to_json().serialize(serializer),
            false => serializer.serialize_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Datum {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Datum, D::Error> {
        match deserializer.is_human_readable() {
            true => Datum::new(Json::deserialize(deserializer)?).map_err(D::Error::custom),
            false => Box::deserialize(deserializer).map(Datum),
        }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const HAS_PAYLOADS: bool = false;

    fn name(call: &Call) -> &'static str {
        call.f.0
    }

    fn parse_call(&self, f: &str, args: Option<Json>) -> serde_json::Result<Call> {
        let f = Name::new(f).map_err(Error::custom)?;
        if args.as_ref().is_some_and(|args| depth(args) > MAX_DEPTH) {
            return Err(Error::custom(format!("`args` is nested over {MAX_DEPTH} deep; flatten it")));
        }
        let args = args.map_or(Ok(Datum::empty()), Datum::new).map_err(Error::custom)?;
        Ok(Call { f, args, is_read: self.0.reads.contains(&f) })
    }

    fn args(call: &Call) -> Option<Json> {
        (call.args != Datum::empty()).then(|| call.args.to_json())
    }

    fn observes(call: &Call) -> bool {
        call.is_read
    }

    /// Any reply is recorded, since one that the file does not expect is a violation.
    fn fits(_: &Call, _: &Reply) -> bool {
        true
    }

    fn service(call: &Call, _: &Reply) -> Service {
        Service { read: call.is_read, write: !call.is_read }
    }

    fn call_values(_: &mut Call, _: &mut dyn FnMut(&mut Value)) {}

    fn reply_values(_: &mut Reply, _: &mut dyn FnMut(&mut Value)) {}

    /// Strings keep their quotes, because `"1"` in place of `1` is an adapter's most likely mistake.
    fn describe_reply(reply: &Reply) -> Option<String> {
        Some(if reply.0.len() <= 80 { reply.as_str().into() } else { brief(&reply.to_json()) })
    }

    fn required(&self) -> Vec<&'static str> {
        self.0.reads.iter().chain(&self.0.writes).map(|name| name.0).collect()
    }

    fn owed_operations(&self) -> Vec<&'static str> {
        let sides = [&self.0.reads, &self.0.writes].into_iter().filter(|names| names.len() > 1);
        sides.flatten().map(|name| name.0).collect()
    }

    fn is_owed_read(&self, kind: &str) -> bool {
        self.0.reads.iter().any(|name| name.0 == kind)
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        let lack = "no read ever saw a key change, so a lost write would not have shown; give the model a `read` that \
                    shows what its steps do";
        vec![RequiredCount::of_groups(OBSERVED_CHANGES, lack)]
    }

    fn for_adapters(&self) -> Json {
        serde_json::json!({ "file": self.0.file })
    }

    fn assumption(&self) -> Option<String> {
        let Written { file, sha256, .. } = self.0;
        Some(format!(
            "The verdict trusts the model in {file}, whose SHA-256 is {}. The checker and the verifier both run that file, so \
             neither can find a mistake in it.",
            sha256.as_ref()?
        ))
    }

    fn validate(&self) -> Result<(), String> {
        let rules = [
            (
                !self.0.file.is_empty(),
                "give the model's `file`, as in { name = \"own\", file = \"model.lua\" }",
            ),
            ((2..=10_000).contains(&self.0.writes_per_key), "give `writes_per_key` from 2 to 10000"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, advice)| Err(advice.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn nested(levels: usize) -> Json {
        (0..levels)
            .fold(json!(1), |inner, level| if level % 2 == 0 { json!([inner]) } else { json!({"a": inner}) })
    }

    #[test]
    fn a_reply_of_any_depth_can_be_read_back_from_within_a_result() {
        for levels in 0..128 {
            let reply = Datum::new(nested(levels)).unwrap();
            assert_eq!(depth(&reply.to_json()), levels.min(MAX_DEPTH));
            assert_eq!(reply.to_json() == nested(levels), levels <= MAX_DEPTH);
            assert_eq!(Datum::new(reply.to_json()).unwrap(), reply);
            let result = format!("{}{}{}", "[".repeat(20), json!(reply), "]".repeat(20));
            serde_json::from_str::<Json>(&result).unwrap();
        }
    }

    #[test]
    fn arguments_are_never_cut_short() {
        let parse = |levels| Settings::default().parse_call("put", Some(nested(levels)));
        assert!(parse(MAX_DEPTH).is_ok() && parse(MAX_DEPTH + 1).is_err());
    }
}
