//! Variables, which let one plan serve for a family of runs.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub type Vars = BTreeMap<String, Var>;

/// A variable's value. What `--var` gives must have the type of the plan's default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged, expecting = "a variable is a string, a number, true or false, or a list of strings")]
pub enum Var {
    Flag(bool),
    Integer(i64),
    Real(f64),
    Text(String),
    /// On the command line, separated by commas.
    List(Vec<String>),
}

impl Var {
    /// `text` as a value of the same type as this one.
    pub(crate) fn like(&self, text: &str) -> Result<Var, &'static str> {
        match self {
            Var::Flag(_) => text.parse().map(Var::Flag).or(Err("true or false")),
            Var::Integer(_) => text.parse().map(Var::Integer).or(Err("a whole number")),
            Var::Real(_) => text.parse().map(Var::Real).or(Err("a number")),
            Var::Text(_) => Ok(Var::Text(text.to_owned())),
            Var::List(_) => Ok(Var::List(text.split_terminator(',').map(str::to_owned).collect())),
        }
    }
}
