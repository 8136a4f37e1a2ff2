//! The first line and the last: the header says how to read the rest, and the trailer what must be there.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde::{Deserialize, Serialize};

use super::field::{BadLine, decode, from_json};
use crate::{Header, Host, Model, Skew};

pub(super) const VERSION: u64 = 1;
pub(super) const HEADER_REMEDY: &str =
    r#"begin the file with a header such as {"faultline": 1, "model": "register"}"#;

#[derive(Serialize, Deserialize)]
pub(super) struct HeaderLine {
    pub faultline: u64,
    pub model: Model,
    #[serde(default, deserialize_with = "some_distinct", skip_serializing_if = "Option::is_none")]
    pub skew_ns: Option<BTreeMap<String, Skew>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trailer {
    #[serde(deserialize_with = "distinct")]
    pub issued: BTreeMap<i64, u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drained: bool,
    /// As [`Summary::last_drains`](crate::Summary::last_drains).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub drained_at: BTreeMap<String, crate::Time>,
    /// As [`Caveats::untested`](crate::Caveats::untested).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub invalid: Option<String>,
}

pub(super) fn header(line: &[u8]) -> Result<Header, BadLine> {
    let HeaderLine { faultline, model, skew_ns } = from_json(decode(line)?.trim_ascii())?;
    if faultline != VERSION {
        return Err(format!("the format's version is {faultline}, and only {VERSION} is known").into());
    }
    let hosts = skew_ns.map(|hosts| hosts.into_iter().map(|(name, skew)| Host { name, skew }).collect());
    Ok(Header { model, hosts })
}

pub(super) fn trailer(line: &str) -> Result<Trailer, BadLine> {
    from_json(line).map_err(|bad| {
        format!(r#"{bad}; write the trailer like {{"issued": {{"0": 12, "1": 9}}, "drained": true}}"#).into()
    })
}

/// A map in which no key comes twice. Letting the later one win could hide a gap.
fn distinct<'de, D, K, V>(deserializer: D) -> Result<BTreeMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord,
    V: Deserialize<'de>,
{
    struct Distinct<K, V>(PhantomData<(K, V)>);

    impl<'de, K: Deserialize<'de> + Ord, V: Deserialize<'de>> Visitor<'de> for Distinct<K, V> {
        type Value = BTreeMap<K, V>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut map = BTreeMap::new();
            while let Some((key, value)) = entries.next_entry()? {
                if map.insert(key, value).is_some() {
                    return Err(de::Error::custom("a name is listed twice"));
                }
            }
            Ok(map)
        }
    }

    deserializer.deserialize_map(Distinct(PhantomData))
}

fn some_distinct<'de, D: Deserializer<'de>>(hosts: D) -> Result<Option<BTreeMap<String, Skew>>, D::Error> {
    distinct(hosts).map(Some)
}
