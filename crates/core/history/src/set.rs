//! The operations of the `set` model: a set that only grows, and is read whole. `docs/models/set.md` says what is legal.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations, Value};

/// Sets that only grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "SetSettings")]
pub struct Settings {
    /// After this many adds, a new set takes the place of one.
    pub writes_per_key: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Add { value: Value },
    Read,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Done,
    /// In any order.
    Values(Vec<Value>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { writes_per_key: 256 }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Add { .. } => "add",
            Call::Read => "read",
        }
    }

    fn observes(call: &Call) -> bool {
        *call == Call::Read
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        matches!((call, reply), (Call::Add { .. }, Reply::Done) | (Call::Read, Reply::Values(_)))
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        if let Call::Add { value } = call {
            visit(value);
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        if let Reply::Values(values) = reply {
            values.iter_mut().for_each(visit);
        }
    }

    fn count(_: &Call, reply: &Reply, counts: &mut Counts) {
        if matches!(reply, Reply::Values(values) if !values.is_empty()) {
            counts.add(Counts::READS_OF_DATA, 1);
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["add", "read"]
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let add = |value: i64| Call::Add { value: value.into() };
        [Call::Read, add(1), Call::Read, add(2), Call::Read].into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        validate_writes_per_key(self.writes_per_key)
    }
}
