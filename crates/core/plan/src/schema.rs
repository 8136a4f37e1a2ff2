//! The JSON Schema of a plan's file, for editors.
//!
//! The types describe a plan whose variables are filled. In the file, a template may stand for any value.

use std::borrow::Cow;

use schemars::transform::{RecursiveTransform, Transform};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::Plan;

impl Plan {
    pub fn schema() -> Schema {
        let mut schema = schemars::schema_for!(Plan);
        RecursiveTransform(admit_templates).transform(&mut schema);
        schema
    }
}

/// A size in bytes, which a plan writes with a unit or as a plain number.
pub(crate) struct Size;

impl JsonSchema for Size {
    fn schema_name() -> Cow<'static, str> {
        "Size".into()
    }

    fn inline_schema() -> bool {
        true
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"type": ["string", "integer"], "minimum": 0})
    }
}

fn admit_templates(schema: &mut Schema) {
    if let Some(fields) = schema.get_mut("properties").and_then(|fields| fields.as_object_mut()) {
        for field in fields.values_mut() {
            let description = field.get("description").cloned();
            let mut either = or_template(field.take());
            either.ensure_object().extend(description.map(|text| ("description".to_owned(), text)));
            *field = either.to_value();
        }
    }
    // A template in a tag fits every kind of table.
    if let Some(kinds) = schema.remove("oneOf") {
        schema.insert("anyOf".to_owned(), kinds);
    }
    if let Some(items) = schema.get_mut("items") {
        *items = or_template(items.take()).to_value();
    }
}

fn or_template(typed: impl serde::Serialize) -> Schema {
    json_schema!({"anyOf": [typed, {"type": "string", "pattern": r"\{[{%]"}]})
}
