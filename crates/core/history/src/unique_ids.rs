//! The operations of the `unique-ids` model: a sequence that never gives one id twice. `docs/models/unique-ids.md` says what
//! is legal.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations, Service, Value};

/// Sequences of ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "UniqueIdsSettings")]
pub struct Settings {
    /// Whether an id must be greater than every one that was returned before it was asked for.
    // On, a sequence that goes back is caught even if it repeats no id; no gain was measured. Off because random ids, and
    // sequences that each node caches a block of, don't promise it. Turn it on for a timestamp oracle or a sequence that
    // does. See journal/common-promises.md.
    pub increasing: bool,
    /// After this many ids, a new sequence takes the place of one.
    pub writes_per_key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Generate,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    /// The store chooses an id, so it is no payload.
    Id(Value),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { increasing: false, writes_per_key: 4096 }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const HAS_PAYLOADS: bool = false;

    fn name(_: &Call) -> &'static str {
        "generate"
    }

    fn observes(_: &Call) -> bool {
        false
    }

    fn fits(_: &Call, _: &Reply) -> bool {
        true
    }

    fn service(_: &Call, _: &Reply) -> Service {
        Service { read: true, write: true }
    }

    fn count(_: &Call, _: &Reply, counts: &mut Counts) {
        counts.add(Counts::READS_OF_DATA, 1);
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["generate"]
    }

    fn level(&self) -> Option<String> {
        self.increasing.then(|| "increasing ids".into())
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        (earlier.len() < 3).then_some(Call::Generate)
    }

    fn validate(&self) -> Result<(), String> {
        validate_writes_per_key(self.writes_per_key)
    }
}
