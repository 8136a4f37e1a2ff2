//! A command as a plan writes it, before it is rendered for a node.
//!
//! In a list, each template gives one argument at most, so no value can be split into several by accident. A command whose
//! length varies is written as one expression instead.

use std::borrow::Cow;
use std::fmt;

use minijinja::value::{Value, ValueKind};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::template::{Scope, items_of, lone_expression, names_in};
use crate::{PlanError, Template};

/// A program and its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum CommandTemplate {
    Arguments(Vec<Template>),
    /// One `{{ expression }}` that gives the list.
    Expression(Template),
}

impl CommandTemplate {
    /// Whether the plan leaves the command out.
    pub fn is_empty(&self) -> bool {
        matches!(self, CommandTemplate::Arguments(arguments) if arguments.is_empty())
    }

    /// The names that the command takes from its scope.
    pub(crate) fn names(&self) -> Vec<String> {
        let templates = match self {
            CommandTemplate::Arguments(templates) => templates,
            CommandTemplate::Expression(template) => std::slice::from_ref(template),
        };
        templates.iter().flat_map(|template| names_in(template.source())).collect()
    }

    /// `field` is where the command is in the plan.
    pub(crate) fn render(&self, scope: &Scope, field: &str) -> Result<Vec<String>, PlanError> {
        match self {
            CommandTemplate::Arguments(templates) => render_each(templates, scope, field),
            CommandTemplate::Expression(template) => (scope.evaluate(template.source().trim()))
                .and_then(|list| arguments_in(&list))
                .map_err(|problem| PlanError::at(field, problem)),
        }
    }
}

fn render_each(templates: &[Template], scope: &Scope, field: &str) -> Result<Vec<String>, PlanError> {
    let mut arguments = Vec::new();
    for (index, template) in templates.iter().enumerate() {
        let plan_error = |problem| PlanError::at(format!("{field}.{index}"), problem);
        let argument = scope.render(template.source()).map_err(plan_error)?;
        // Drop empty arguments, so that `{% if … %}--flag{% endif %}` can leave its flag out.
        if !argument.is_empty() || template.is_kept_when_empty() {
            arguments.push(argument);
        }
    }
    Ok(arguments)
}

/// `none` is no argument, and in place of the list it is no command.
fn arguments_in(list: &Value) -> Result<Vec<String>, String> {
    if list.is_none() {
        return Ok(Vec::new());
    }
    let items = items_of(list).ok_or_else(|| {
        format!("this gives a {}; give a list, as in {{{{ ['db', '--id', node.number] }}}}", list.kind())
    })?;
    let argument = |(index, item): (usize, Value)| match item.kind() {
        ValueKind::None => None,
        ValueKind::Bool => Some(Ok(item.is_true().to_string())),
        ValueKind::Number | ValueKind::String => Some(Ok(item.to_string())),
        ValueKind::Undefined => Some(Err(format!(
            "item {} has no value; check its names, and end any `if` with `else none`",
            index + 1
        ))),
        kind => Some(Err(format!(
            "item {} is a {kind}; give text or a number, and add lists with `+`",
            index + 1
        ))),
    };
    items.enumerate().filter_map(argument).collect()
}

impl Default for CommandTemplate {
    fn default() -> CommandTemplate {
        CommandTemplate::Arguments(Vec::new())
    }
}

impl<'de> Deserialize<'de> for CommandTemplate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CommandTemplate, D::Error> {
        deserializer.deserialize_any(CommandVisitor)
    }
}

struct CommandVisitor;

impl<'de> Visitor<'de> for CommandVisitor {
    type Value = CommandTemplate;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of arguments, or one {{ expression }} that gives a list")
    }

    /// A string of several lines has line breaks around its expression.
    fn visit_str<E: de::Error>(self, text: &str) -> Result<CommandTemplate, E> {
        lone_expression(text.trim()).ok_or_else(|| E::invalid_type(Unexpected::Str(text), &self))?;
        Ok(CommandTemplate::Expression(Template::new(text)))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<CommandTemplate, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(items)).map(CommandTemplate::Arguments)
    }
}

/// That of a list, since the plan's schema admits a template in place of any field.
impl JsonSchema for CommandTemplate {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Command".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        Vec::<Template>::json_schema(generator)
    }
}
