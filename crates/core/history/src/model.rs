//! The models, and how plans and files name them.

use std::borrow::Cow;
use std::fmt;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value as Json;

use crate::GroupModel;

/// What every key, or key group, of a history must behave like. It is written as its name, or as a table of its
/// `name` and its settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Model {
    /// One value, at first `null`: read, write, delete and compare-and-swap.
    Register,
    /// A list that only grows, and is read whole.
    Append,
    /// A queue that delivers each value once, in order.
    FifoQueue,
    /// A queue that may repeat and reorder, but neither loses nor invents.
    AtLeastOnceQueue,
    /// A model with operations and settings of its own, whose keys are key groups.
    Group(GroupModel),
}

/// The ways in which models differ. Code outside a model's own modules tests one of these, and never which model it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Properties {
    /// A key holds only its last write, so a later write can hide a loss.
    pub overwrites: bool,
    /// A read returns every value that the key was ever given.
    pub grows: bool,
    /// A read removes the message that it returns, so a run ends with a drain in place of final reads.
    pub needs_drain: bool,
    /// A read with an unknown outcome can explain a loss, so some messages must wait in queues that have no
    /// such read.
    pub needs_audit: bool,
    /// A message is offered again until it is acknowledged. It may be repeated or reordered, and only a drain shows a loss.
    pub redelivers: bool,
}

impl Model {
    const SINGLE_KEY: [Model; 4] =
        [Model::Register, Model::Append, Model::FifoQueue, Model::AtLeastOnceQueue];

    /// The names of all models.
    pub fn names() -> Vec<&'static str> {
        Model::SINGLE_KEY.iter().map(Model::name).chain(GroupModel::NAMES.iter().copied()).collect()
    }

    pub fn name(&self) -> &'static str {
        match self {
            Model::Register => "register",
            Model::Append => "append",
            Model::FifoQueue => "fifo-queue",
            Model::AtLeastOnceQueue => "at-least-once-queue",
            Model::Group(model) => model.name(),
        }
    }

    pub fn group(self) -> Option<GroupModel> {
        if let Model::Group(model) = self { Some(model) } else { None }
    }

    /// The properties that model-independent code needs.
    pub fn properties(&self) -> Properties {
        let none = Properties::default();
        match self {
            Model::Register => Properties { overwrites: true, ..none },
            Model::Append => Properties { grows: true, ..none },
            Model::FifoQueue => Properties { needs_drain: true, needs_audit: true, ..none },
            Model::AtLeastOnceQueue => Properties { needs_drain: true, redelivers: true, ..none },
            Model::Group(_) => none,
        }
    }

    /// What a result counts as lost.
    pub fn unit_of_loss(&self) -> &'static str {
        match self {
            Model::Register | Model::Append => "acknowledged write",
            Model::FifoQueue | Model::AtLeastOnceQueue => "acknowledged message",
            Model::Group(model) => model.unit_of_loss(),
        }
    }

    fn parse(written: Json) -> Result<Model, String> {
        let (name, settings) = match written {
            Json::Object(mut settings) => (settings.remove("name").unwrap_or_default(), settings),
            name => (name, serde_json::Map::new()),
        };
        let names = || Model::names().iter().map(|name| format!("`{name}`")).collect::<Vec<_>>().join(", ");
        let name = name.as_str().ok_or_else(|| format!("the model needs a `name`, one of {}", names()))?;
        if let Some(&model) = Model::SINGLE_KEY.iter().find(|model| model.name() == name) {
            return settings.is_empty().then_some(model).ok_or_else(|| format!("`{name}` has no settings"));
        }
        match GroupModel::parse(name, settings.into()) {
            Some(model) => model.map(Model::Group).map_err(|error| error.to_string()),
            None => Err(format!("unknown variant `{name}`, expected one of {}", names())),
        }
    }
}

impl Serialize for Model {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.group().map(|model| model.settings()) {
            Some(Json::Object(settings)) if !settings.is_empty() => {
                let given = settings.into_iter().filter(|(_, setting)| !setting.is_null());
                serializer.collect_map([("name".to_owned(), self.name().into())].into_iter().chain(given))
            }
            _ => serializer.serialize_str(self.name()),
        }
    }
}

impl<'de> Deserialize<'de> for Model {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Model, D::Error> {
        Model::parse(Json::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl JsonSchema for Model {
    fn schema_name() -> Cow<'static, str> {
        "Model".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let table = |(name, schema): (&str, Schema)| {
            let mut schema = schema.to_value();
            schema["properties"]["name"] = serde_json::json!({ "type": "string", "const": name });
            schema["required"] = serde_json::json!(["name"]);
            schema
        };
        let mut forms = vec![serde_json::json!({ "type": "string", "enum": Model::names() })];
        forms.extend(GroupModel::schemas(generator).into_iter().map(table));
        json_schema!({
            "description": "What every key must behave like: a model's name, or a table of its `name` and its settings.",
            "oneOf": forms,
        })
    }
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
