//! Generates `docs/reference/plan-fields.md` from the plan's schema, so that the manual can't drift from the types.
//!
//! A field's text is its doc comment. `scripts/docs fields` writes the page again.

use std::fmt::Write;
use std::{env, fs};

use plan::Plan;
use serde_json::Value;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/plan-fields.md");

const INTRODUCTION: &str = "# Plan fields

This page is generated from `faultline schema plan`, by `scripts/docs fields`. A field's default is in parentheses.
[Plans](plans.md) explains units, variables, templates and scripts.
";

/// Each type that has a section, with its heading. The fields of any other type are listed under the field that holds it.
const SECTIONS: [(&str, &str); 7] = [
    ("Store", "[store]"),
    ("Group", "[[store.groups]]"),
    ("Network", "[network]"),
    ("Workload", "[workload]"),
    ("Faults", "[faults]"),
    ("Script", "[[faults.scripts]]"),
    ("Tester", "[tester]"),
];

/// The schema without the alternatives that a template and an `Option` add.
fn typed(schema: &Value) -> &Value {
    schema.get("anyOf").map_or(schema, |choices| typed(&choices[0]))
}

fn type_name(schema: &Value) -> Option<&str> {
    typed(schema)["$ref"].as_str()?.strip_prefix("#/$defs/")
}

fn fields(table: &Value) -> impl Iterator<Item = (&String, &Value)> {
    table["properties"].as_object().into_iter().flatten()
}

/// The type of the table that a field holds, and what follows the field's name in the path of such a table.
fn held_table(field: &Value) -> Option<(&str, &'static str)> {
    let field = typed(field);
    [(field, "."), (&field["items"], "[]."), (&field["additionalProperties"], ".NAME.")]
        .into_iter()
        // The schema of a map whose keys are an enum names each key.
        .chain(fields(field).next().map(|(_, value)| (value, ".KIND.")))
        .find_map(|(schema, suffix)| Some((type_name(schema)?, suffix)))
}

/// A default that is worth showing: not an empty value, and not a table, whose fields have their own.
fn default_of(field: &Value) -> Option<String> {
    let default = &field["anyOf"][0]["default"];
    let is_scalar = default.is_number() || default.is_boolean() || default.is_string() && default != "";
    is_scalar.then(|| format!("`{default}`"))
}

struct Section<'a> {
    definitions: &'a Value,
    items: String,
    /// A group's fields that have no text, because `[store]` has them too.
    inherited: Vec<String>,
}

impl Section<'_> {
    fn list(&mut self, table: &Value, prefix: &str) {
        for (name, field) in fields(table) {
            let held = held_table(field);
            let has_section = held.is_some_and(|(held, _)| SECTIONS.iter().any(|(name, _)| *name == held));
            if has_section || field["anyOf"][0]["readOnly"] == true {
                continue;
            }
            let path = format!("{prefix}{name}");
            let is_also_in_store = *table == self.definitions["Group"]
                && self.definitions["Store"]["properties"].get(name).is_some();
            let inner = held
                .map(|(held, suffix)| (&self.definitions[held], suffix))
                .filter(|(inner, _)| fields(inner).any(|(_, field)| field["description"].is_string()));
            if let Some(text) = field["description"].as_str() {
                let text = text.replace('\n', " ");
                let is_required =
                    table["required"].as_array().is_some_and(|all| all.iter().any(|one| one == name));
                let note = match is_required {
                    true => Some("required".to_owned()),
                    false => default_of(field).filter(|_| !text.contains("By default")),
                };
                let note = note.map(|note| format!(" ({note})")).unwrap_or_default();
                writeln!(self.items, "- `{path}`{note}: {text}").unwrap();
            } else if is_also_in_store {
                self.inherited.push(format!("`{name}`"));
            } else {
                assert!(inner.is_some(), "the plan's field `{path}` needs a doc comment");
            }
            if let Some((inner, suffix)) = inner.filter(|_| !is_also_in_store) {
                self.list(inner, &format!("{path}{suffix}"));
            }
        }
    }
}

fn page() -> String {
    let schema = Plan::schema().to_value();
    let definitions = &schema["$defs"];
    let tables = SECTIONS.map(|(name, heading)| (&definitions[name], format!("`{heading}`")));
    let mut page = INTRODUCTION.to_owned();
    for (table, heading) in [(&schema, "Top level".to_owned())].into_iter().chain(tables) {
        let mut section = Section { definitions, items: String::new(), inherited: Vec::new() };
        section.list(table, "");
        write!(page, "\n## {heading}\n\n{}", section.items).unwrap();
        if !section.inherited.is_empty() {
            writeln!(page, "\nThese are as in `[store]`: {}.", section.inherited.join(", ")).unwrap();
        }
    }
    page
}

#[test]
fn the_manual_lists_the_fields_of_the_schema() {
    let page = page();
    if env::var_os("UPDATE_GOLDEN").is_some() {
        fs::write(PAGE, &page).unwrap();
    }
    assert!(fs::read_to_string(PAGE).unwrap() == page, "{PAGE} is stale: run `scripts/docs fields`");
}
