//! The table that a model's file returns, checked field by field so that a misspelt name is an error.

use history::own::Name;
use mlua::{Function, Table, Value};

use crate::Data;
use crate::sandbox::Problem;

const MAX_OPERATIONS: usize = 64;
const MAX_WEIGHT: i64 = 1_000_000;

pub(crate) struct Definition {
    pub initial: Data,
    /// Sorted by name.
    pub operations: Vec<Operation>,
}

/// One of a model's operations.
pub struct Operation {
    pub name: Name,
    /// Whether the operation has a `read`, and so can't change the state.
    pub is_read: bool,
    /// How often it is drawn, in proportion to the others.
    pub weight: u32,
    pub(crate) draw: Option<Function>,
    /// Its `step` or its `read`.
    pub(crate) function: Function,
    /// Whether `function` uses a local from outside itself, which is the only place where it could keep state.
    pub(crate) is_closure: bool,
}

impl Operation {
    /// Whether the operation is part of a key's final read.
    pub fn is_final_read(&self) -> bool {
        self.is_read && self.draw.is_none()
    }

    /// The same operation, from what another run of the file `returned`.
    pub(crate) fn twin_in(&self, returned: Table) -> Result<Operation, Problem> {
        let fields: Table = returned.raw_get::<Table>("operations")?.raw_get(self.name.as_str())?;
        let function = fields.raw_get(if self.is_read { "read" } else { "step" })?;
        Ok(Operation { draw: None, function, ..*self })
    }
}

impl Definition {
    pub fn of(returned: Value) -> Result<Definition, Problem> {
        let model = table(returned, "what the file returns", &["initial", "operations"])?;
        let mut operations = Vec::new();
        for entry in table(model.raw_get("operations")?, "`operations`", &[])?.pairs::<Value, Value>() {
            let (name, fields) = entry?;
            let name =
                name.as_string().ok_or("give each operation a name, as in `add = { … }`".to_owned())?;
            operations.push(operation(Name::new(&name.to_string_lossy())?, fields)?);
        }
        operations.sort_by_key(|operation| operation.name);
        let rules = [
            (operations.len() <= MAX_OPERATIONS, "give at most 64 operations"),
            (operations.iter().any(|operation| !operation.is_read), "give an operation that has a `step`"),
            (
                operations.iter().any(Operation::is_final_read),
                "give an operation that has a `read` and no `draw`, since a key's final read must show what it holds",
            ),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, advice)) => Err(advice.to_owned().into()),
            None => Ok(Definition { initial: Data::from_lua(&model.raw_get("initial")?)?, operations }),
        }
    }
}

fn operation(name: Name, fields: Value) -> Result<Operation, Problem> {
    let subject = format!("the operation `{}`", name.as_str());
    let fields = table(fields, &subject, &["draw", "read", "step", "weight"])?;
    let function = |field: &str| match fields.raw_get(field)? {
        Value::Nil => Ok(None),
        Value::Function(function) => Ok(Some(function)),
        _ => Err(Problem::from(format!("the `{field}` of {subject} must be a function"))),
    };
    let (is_read, step) = match (function("read")?, function("step")?) {
        (Some(read), None) => (true, read),
        (None, Some(step)) => (false, step),
        _ => return Err(format!("give {subject} either a `step` or a `read`").into()),
    };
    let weight = match fields.raw_get("weight")? {
        Value::Nil => 1,
        Value::Integer(weight @ 1..=MAX_WEIGHT) => weight as u32,
        _ => return Err(format!("give {subject} a `weight` from 1 to {MAX_WEIGHT}").into()),
    };
    // The globals are an upvalue too, and are read-only.
    let is_closure = step.info().num_upvalues > step.environment().is_some().into();
    Ok(Operation { name, is_read, weight, draw: function("draw")?, function: step, is_closure })
}

/// With no `known` fields, any is allowed.
fn table(value: Value, subject: &str, known: &[&str]) -> Result<Table, Problem> {
    let Value::Table(table) = value else {
        return Err(format!("{subject} must be a table, and is {}", value.type_name()).into());
    };
    for entry in table.pairs::<Value, Value>().filter(|_| !known.is_empty()) {
        let field = entry?.0.to_string()?;
        if !known.contains(&field.as_str()) {
            return Err(format!("{subject} has a field `{field:.60}`; use `{}`", known.join("`, `")).into());
        }
    }
    Ok(table)
}
