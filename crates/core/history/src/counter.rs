//! The operations of the `counter` model: an integer, at first 0. `docs/models/counter.md` says what is legal.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations};

/// Counters that are added to and read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "CounterSettings")]
pub struct Settings {
    /// An add is of 1 up to this much. Give 1 for a store that can only increment.
    pub max_amount: u32,
    /// After this many adds, a new counter takes the place of one.
    pub writes_per_key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Add { amount: i64 },
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    /// For an add, if the store does not return the new count.
    Done,
    Count(i64),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { max_amount: 100, writes_per_key: 512 }
    }
}

/// With at most 10,000 writes to a key, every sum then fits in 32 bits.
pub(crate) fn validate_max_amount(amount: u32) -> Result<(), String> {
    (1..=100_000).contains(&amount).then_some(()).ok_or("give a `max_amount` from 1 to 100000".into())
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const HAS_PAYLOADS: bool = false;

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
        (*call, *reply) != (Call::Read, Reply::Done)
    }

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        if *call == Call::Read && *reply != Reply::Count(0) {
            counts.add(Counts::READS_OF_DATA, 1);
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["add", "read"]
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let [one, most] = [1, self.max_amount.into()].map(|amount| Call::Add { amount });
        [Call::Read, one, Call::Read, most, Call::Read].into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        validate_max_amount(self.max_amount).and(validate_writes_per_key(self.writes_per_key))
    }
}
