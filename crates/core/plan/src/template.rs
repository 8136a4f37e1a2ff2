//! Placeholders. They are Jinja, because real configurations need a loop over the peers and a
//! condition or two, and because a language that people know needs no manual.

use std::collections::HashSet;

use minijinja::value::{Value, ValueKind};
use minijinja::{Environment, Output, State, UndefinedBehavior, context, escape_formatter};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Vars;
use crate::metering::Meter;

/// The names that a node's templates have besides the plan's variables.
pub(crate) const NODE_NAMES: [&str; 5] = ["node", "nodes", "peers", "port", "seed"];
const NODE_FIELDS: &str = "name, number, index and address, and also founding, build, region and zone";
/// For one template. A loop over 1,024 nodes takes some 20,000.
const MAX_INSTRUCTIONS: u64 = 10_000_000;

/// Text that is rendered for each node: `"--listen={{ node.address }}:{{ port }}"`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Template(String);

impl Template {
    pub(crate) fn new(source: &str) -> Template {
        Template(source.to_owned())
    }

    pub fn source(&self) -> &str {
        &self.0
    }

    /// Whether it is an argument even if it renders to nothing. An action's `output` is, unless a condition decides on
    /// it: the action's probe is tried with an empty one, and must see that.
    pub(crate) fn is_kept_when_empty(&self) -> bool {
        let has_condition =
            || self.0.split(|letter: char| !letter.is_alphanumeric()).any(|word| word == "if");
        self.0.is_empty() || names_in(&self.0).contains("output") && !has_condition()
    }
}

/// The names that a template may use, and their values.
pub(crate) struct Scope {
    values: Value,
    /// The advice to give when a template uses an unknown name.
    advice: String,
}

impl Scope {
    pub fn of_vars(vars: &Vars) -> Scope {
        let names: Vec<&str> = vars.keys().map(String::as_str).collect();
        let advice = match names.as_slice() {
            [] => "declare it under [vars]".to_owned(),
            names => format!("declare it under [vars], which has {}", names.join(", ")),
        };
        Scope { values: Value::from_serialize(vars), advice }
    }

    /// `built_in` has the [`NODE_NAMES`].
    pub fn of_node(vars: &Vars, built_in: Value) -> Scope {
        let Scope { values, advice } = Scope::of_vars(vars).with(built_in);
        let names = NODE_NAMES.join(", ");
        Scope { values, advice: format!("{advice}; or use {names}, where a node has {NODE_FIELDS}") }
    }

    /// This scope and `more` names, which hide any of its own.
    pub fn with(&self, more: Value) -> Scope {
        Scope { values: context! { ..more, ..self.values.clone() }, advice: self.advice.clone() }
    }

    pub fn render(&self, text: &str) -> Result<String, String> {
        let _meter = Meter::of_template();
        environment().render_str(text, &self.values).map_err(|error| self.explain(text, &error))
    }

    /// As `render`, but text that is nothing except one `{{ expression }}` keeps that expression's type.
    pub fn evaluate(&self, text: &str) -> Result<Value, String> {
        let _meter = Meter::of_template();
        let rendered = self.render(text)?;
        match lone_expression(text) {
            None => Ok(Value::from(rendered)),
            Some(expression) => environment()
                .compile_expression(expression)
                .and_then(|expression| expression.eval(&self.values))
                .map_err(|error| self.explain(expression, &error)),
        }
    }

    fn explain(&self, text: &str, error: &minijinja::Error) -> String {
        let culprit = error.range().and_then(|range| text.get(range)).unwrap_or(text);
        match (error.kind(), error.detail()) {
            (minijinja::ErrorKind::UndefinedError, _) => {
                format!("`{culprit}` has no value; {}", self.advice)
            }
            (kind, detail) => format!(
                "{kind} at `{culprit}`: {}; placeholders are written in Jinja, as in {{{{ node.name }}}}",
                detail.unwrap_or("the template can't be rendered")
            ),
        }
    }
}

/// What is between the braces, if `text` is nothing except one `{{ expression }}`.
pub(crate) fn lone_expression(text: &str) -> Option<&str> {
    text.strip_prefix("{{")?.strip_suffix("}}").filter(|inner| !inner.contains("}}"))
}

/// The items of a list. Jinja gives a sum of lists, a slice or a range as an iterator, which to a plan is a list too.
pub(crate) fn items_of(value: &Value) -> Option<impl Iterator<Item = Value>> {
    value.try_iter().ok().filter(|_| matches!(value.kind(), ValueKind::Seq | ValueKind::Iterable))
}

/// The names that `text` takes from its scope. A malformed template has none, and is refused when it is rendered.
pub(crate) fn names_in(text: &str) -> HashSet<String> {
    let _meter = Meter::of_template();
    environment()
        .template_from_str(text)
        .map(|template| template.undeclared_variables(false))
        .unwrap_or_default()
}

fn environment<'a>() -> Environment<'a> {
    let mut environment = Environment::new();
    environment.set_undefined_behavior(UndefinedBehavior::Strict);
    environment.set_keep_trailing_newline(true);
    environment.set_trim_blocks(true);
    environment.set_debug(true);
    environment.set_fuel(Some(MAX_INSTRUCTIONS));
    environment.set_formatter(write_value);
    environment.add_filter("each", each);
    environment.add_filter("join", join);
    environment
}

/// Jinja writes as Python does, `True` and `None`, which a store's options seldom accept.
fn write_value(out: &mut Output, state: &State, value: &Value) -> Result<(), minijinja::Error> {
    match value.kind() {
        ValueKind::Bool | ValueKind::None => escape_formatter(out, state, &Value::from(text_of(value)?)),
        _ => escape_formatter(out, state, value),
    }
}

fn text_of(value: &Value) -> Result<String, minijinja::Error> {
    match value.kind() {
        ValueKind::Bool => Ok(value.is_true().to_string()),
        ValueKind::None => Ok(String::new()),
        ValueKind::Undefined => Err(minijinja::Error::new(
            minijinja::ErrorKind::InvalidOperation,
            "an item has no value; check its names, and end any `if` with `else none`",
        )),
        _ => Ok(value.to_string()),
    }
}

/// `nodes | each("{name}={address}:2380")` fills the pattern from each node in turn.
fn each(nodes: Vec<Value>, pattern: &str) -> Result<Vec<String>, minijinja::Error> {
    let fill = |node: &Value| {
        node.try_iter()?.try_fold(pattern.to_owned(), |text, field| {
            let placeholder = format!("{{{field}}}");
            if !text.contains(&placeholder) {
                return Ok(text);
            }
            Ok(text.replace(&placeholder, &text_of(&node.get_item(&field)?)?))
        })
    };
    nodes.iter().map(fill).collect()
}

/// Leaves out `none`, as a command does. Jinja's own filter takes a misspelt name for empty text.
fn join(state: &State, items: Value, separator: Option<String>) -> Result<String, minijinja::Error> {
    let items = state.apply_filter("list", &[items])?;
    let texts = items.try_iter()?.filter(|item| !item.is_none()).map(|item| text_of(&item));
    Ok(texts.collect::<Result<Vec<_>, _>>()?.join(&separator.unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_loops_end_in_an_error() {
        let loops = "{% for i in range(10000) %}".repeat(3) + &"{% endfor %}".repeat(3);
        assert!(Scope::of_vars(&Vars::default()).render(&loops).unwrap_err().contains("fuel"));
    }
}
