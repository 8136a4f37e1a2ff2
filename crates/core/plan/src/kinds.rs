//! The value of `faults.kinds`: a list, or every kind that is possible.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, IntoDeserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::FaultKind;

const ALL: &str = "all";

/// Written as a list, as `"all"`, or as `{ all_except = { KIND = "why" } }`. It dereferences to the kinds to draw.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Kinds {
    drawn: Vec<FaultKind>,
    /// `None` if the plan lists its kinds.
    all: Option<AllExcept>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct AllExcept {
    /// The kinds that are left out, each with the reason.
    all_except: BTreeMap<FaultKind, String>,
}

impl Kinds {
    pub fn is_all(&self) -> bool {
        self.all.is_some()
    }

    /// What `"all"` does not include, and why.
    pub fn left_out(&self) -> impl Iterator<Item = (FaultKind, &str)> {
        self.all.iter().flat_map(|all| &all.all_except).map(|(kind, why)| (*kind, why.as_str()))
    }

    /// Removes from `"all"` each kind for which `objection` gives a reason. A list is left as it is.
    pub fn leave_out(&mut self, objection: impl Fn(FaultKind) -> Option<String>) {
        if let Some(mut all) = self.all.take() {
            all.all_except.extend(self.drawn.iter().filter_map(|&kind| Some((kind, objection(kind)?))));
            *self = all.into();
        }
    }

    /// Removes from `"all"` each kind that [implies](FaultKind::implies) one which is left out.
    pub(crate) fn leave_out_implied(&mut self) {
        let drawn = self.drawn.clone();
        self.leave_out(|kind| {
            let missing = kind.implies().iter().find(|implied| !drawn.contains(implied))?;
            Some(format!("{missing} is left out"))
        });
    }
}

impl From<AllExcept> for Kinds {
    fn from(all: AllExcept) -> Kinds {
        let drawn = FaultKind::ALL.iter().copied().filter(|kind| !all.all_except.contains_key(kind));
        Kinds { drawn: drawn.collect(), all: Some(all) }
    }
}

impl Deref for Kinds {
    type Target = [FaultKind];

    fn deref(&self) -> &[FaultKind] {
        &self.drawn
    }
}

impl Serialize for Kinds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.all {
            Some(all) => all.serialize(serializer),
            None => self.drawn.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Kinds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Kinds, D::Error> {
        deserializer.deserialize_any(KindsVisitor)
    }
}

struct KindsVisitor;

impl<'de> Visitor<'de> for KindsVisitor {
    type Value = Kinds;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of kinds of fault, or \"all\"")
    }

    /// A list's items come here too, so that `--var kinds=all` works where the variable is a list. And text is split as
    /// `--var` splits a list, so that `--var kinds=kill,pause` works where the variable's default is `"all"`.
    fn visit_str<E: de::Error>(self, text: &str) -> Result<Kinds, E> {
        if text == ALL {
            return Ok(AllExcept::default().into());
        }
        let kinds = text.split_terminator(',').map(|name| FaultKind::deserialize(name.into_deserializer()));
        Ok(Kinds { drawn: kinds.collect::<Result<_, _>>()?, all: None })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Kinds, A::Error> {
        let mut kinds = Kinds::default();
        while let Some(item) = items.next_element::<Kinds>()? {
            kinds.drawn.extend(item.drawn);
            kinds.all = kinds.all.or(item.all);
        }
        Ok(kinds.all.take().map_or(kinds, Kinds::from))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Kinds, A::Error> {
        AllExcept::deserialize(MapAccessDeserializer::new(map)).map(Kinds::from)
    }
}

impl JsonSchema for Kinds {
    fn schema_name() -> Cow<'static, str> {
        "Kinds".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let (list, except) =
            (generator.subschema_for::<Vec<FaultKind>>(), generator.subschema_for::<AllExcept>());
        json_schema!({"anyOf": [list, {"const": ALL}, except]})
    }
}
