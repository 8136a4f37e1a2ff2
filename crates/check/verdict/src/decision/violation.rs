//! One violation as a result shows it, and what the rules read from its witness.

use history::{Anomaly, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

/// What a JSON object allocates for each field, and at least. Its tree's nodes have room for 11 and are half full.
const BYTES_A_FIELD: usize = 160;
const MIN_OBJECT_BYTES: usize = 640;

/// A key whose history is illegal, and the proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Violation {
    pub key: String,
    pub kind: Anomaly,
    pub explanation: String,
    /// Operation objects, as in the history.
    pub witness: Vec<serde_json::Value>,
    /// Whether a checker confirmed the witness under causal bounds, after a clock had broken the drift limit. Such a
    /// violation stands even if the record is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub under_causal_bounds: bool,
}

impl Violation {
    /// A violation under the skew bounds that were measured.
    pub fn new(key: String, kind: Anomaly, explanation: String, witness: Vec<Json>) -> Violation {
        Violation { key, kind, explanation, witness, under_causal_bounds: false }
    }

    /// By when every operation of the witness had ended, or begun if it has no end. `None` if the witness is left out.
    pub(crate) fn witness_end(&self) -> Option<Time> {
        let latest = |op: &Json| {
            let time = op["end"].as_i64().or(op["start"].as_i64())?;
            Some(time.saturating_add(op["skew_ns"].as_i64().unwrap_or(0)))
        };
        self.witness.iter().map(latest).collect::<Option<Vec<_>>>()?.into_iter().max().map(Time)
    }

    /// If a queue lost a message, the earliest end of an operation of the witness.
    pub(crate) fn first_end_of_loss(&self) -> Option<Time> {
        let ops = self.witness.iter().filter(|_| self.kind == Anomaly::LostWrite);
        ops.filter_map(|op| op["end"].as_i64()).min().map(Time)
    }

    /// Whether the witness was confirmed under causal bounds, or is one reply with a value that is no payload. The record has such
    /// a value as text, and no client of a run writes one at any time.
    pub(crate) fn holds_under_any_clock(&self) -> bool {
        fn has_text(json: &Json, is_value: bool) -> bool {
            let holds_values =
                |field: &str| ["value", "values", "found", "list", "entries", "messages"].contains(&field);
            match json {
                Json::String(_) => is_value,
                Json::Array(items) => items.iter().any(|item| has_text(item, is_value)),
                Json::Object(fields) => fields.iter().any(|(name, it)| has_text(it, holds_values(name))),
                _ => false,
            }
        }
        self.under_causal_bounds
            || self.kind == Anomaly::CorruptValue && matches!(&self.witness[..], [op] if has_text(op, false))
    }

    /// About how many bytes of memory the violation takes.
    pub(super) fn footprint(&self) -> usize {
        let witness: usize = self.witness.iter().map(footprint).sum();
        size_of::<Violation>() + self.key.len() + self.explanation.len() + witness
    }
}

fn footprint(json: &Json) -> usize {
    size_of::<Json>()
        + match json {
            Json::String(text) => text.len(),
            Json::Array(items) => items.iter().map(footprint).sum(),
            Json::Object(fields) => {
                (fields.len() * BYTES_A_FIELD).max(MIN_OBJECT_BYTES)
                    + fields.values().map(footprint).sum::<usize>()
            }
            Json::Null | Json::Bool(_) | Json::Number(_) => 0,
        }
}
