//! Substitutes a plan's variables.
//!
//! Variables are substituted in the parsed document, not in its text. So a value can't break out of its
//! string, and an error in the result still points at the line where the variable was used.

use std::collections::BTreeSet;

use minijinja::value::{Value, ValueKind};
use toml::Spanned;
use toml::de::DeValue;

use crate::PlanError;
use crate::metering::Meter;
use crate::template::{Scope, items_of, names_in};

/// The text of a team's own model, in which `{{` is Lua.
const MODEL_SOURCE: &str = "workload.model.source";

/// Substitutes the variables in every string under `value`, which is at `path`, except the templates that are
/// rendered later for each node.
///
/// Returns false if the value is an expression that gives `none`. A table drops such a field, which then has its default.
pub(crate) fn fill(value: &mut Spanned<DeValue<'_>>, path: &str, scope: &Scope) -> Result<bool, PlanError> {
    if is_template(path) || path == MODEL_SOURCE {
        return Ok(true);
    }
    let span = value.span();
    match value.get_mut() {
        DeValue::Table(table) => {
            for (name, mut field) in std::mem::take(table) {
                if fill(&mut field, &below(path, name.get_ref()), scope)? {
                    table.insert(name, field);
                }
            }
        }
        DeValue::Array(items) => {
            for (index, item) in items.iter_mut().enumerate() {
                fill(item, &below(path, &index.to_string()), scope)?;
            }
        }
        DeValue::String(text) if has_placeholder(text) => {
            let _meter = Meter::of_template();
            let filled = scope.evaluate(text).map_err(|problem| PlanError::at(path, problem))?;
            *value = to_toml(&filled, &span);
            return Ok(!filled.is_none());
        }
        _ => {}
    }
    Ok(true)
}

/// The names that a plan's placeholders use.
#[derive(Default)]
pub(crate) struct Uses {
    /// In fields that [`fill`] replaces, and which a saved plan therefore has without their placeholders.
    pub in_fields: BTreeSet<String>,
    pub anywhere: BTreeSet<String>,
}

impl Uses {
    /// Adds the names in every string under `value`, which is at `path`.
    pub fn add(&mut self, value: &Spanned<DeValue<'_>>, path: &str, mut is_in_template: bool) {
        is_in_template |= is_template(path);
        match value.get_ref() {
            DeValue::Table(table) => table
                .iter()
                .for_each(|(name, value)| self.add(value, &below(path, name.get_ref()), is_in_template)),
            DeValue::Array(items) => (items.iter().enumerate())
                .for_each(|(index, value)| self.add(value, &below(path, &index.to_string()), is_in_template)),
            DeValue::String(text) if has_placeholder(text) && path != MODEL_SOURCE => {
                let names = names_in(text);
                self.in_fields.extend(names.iter().filter(|_| !is_in_template).cloned());
                self.anywhere.extend(names);
            }
            _ => {}
        }
    }
}

fn below(path: &str, name: &str) -> String {
    if path.is_empty() { name.to_owned() } else { format!("{path}.{name}") }
}

fn is_template(path: &str) -> bool {
    let parts: Vec<&str> = path.split('.').collect();
    let (["store", "groups", _, field @ ..] | ["store", field @ ..]) = &parts[..] else { return false };
    matches!(
        field,
        ["command" | "args" | "env" | "files" | "init" | "repair" | "readiness" | "setup" | "leads"]
            | ["actions", _, "run" | "probe"]
            | ["checks", _, "run"]
    )
}

/// Escapes substituted text, so that substituting it again leaves it unchanged.
pub(crate) fn escape(text: &mut String) {
    if has_placeholder(text) {
        *text = text.replace('{', "{{ '{' }}");
    }
}

fn has_placeholder(text: &str) -> bool {
    text.contains("{{") || text.contains("{%")
}

fn to_toml(value: &Value, span: &std::ops::Range<usize>) -> Spanned<DeValue<'static>> {
    if let Some(items) = items_of(value) {
        return Spanned::new(span.clone(), DeValue::Array(items.map(|item| to_toml(&item, span)).collect()));
    }
    let text = value.to_string();
    let as_string = || DeValue::String(text.clone().into());
    let converted = match (value.kind(), value.try_iter()) {
        (ValueKind::Bool, _) => DeValue::Boolean(value.is_true()),
        (ValueKind::Number, _) => number(&text).unwrap_or_else(as_string),
        (ValueKind::Map, Ok(names)) => {
            let entry = |name: Value| {
                let field = to_toml(&value.get_item(&name).unwrap_or_default(), span);
                (Spanned::new(span.clone(), name.to_string().into()), field)
            };
            DeValue::Table(names.map(entry).collect())
        }
        _ => as_string(),
    };
    Spanned::new(span.clone(), converted)
}

/// The parser's numbers can only be made by parsing, and then borrow their digits.
fn number(digits: &str) -> Option<DeValue<'static>> {
    Some(DeValue::parse(digits.to_owned().leak()).ok()?.into_inner())
}
