//! The `weak-reads` model: registers or lists whose writes are linearizable, and whose reads may lag.
//! `docs/models/weak-reads.md` says what is legal.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Counts, Op, Operations, RequiredCount, Service, Value};

/// How many reads showed a value. A store that answers every read with nothing has not been tested.
pub const READS_OF_A_VALUE: &str = "reads_of_a_value";
/// The counters of the swaps that were answered, by their answer.
pub const SWAPS: &str = "swaps";
pub const REFUSED_SWAPS: &str = "refused_swaps";
const MAX_WRITES_PER_KEY: u32 = 1000;
const EXAMPLE_CALLS: u32 = 7;

/// Registers or lists whose writes are linearizable, and whose reads may lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "WeakReadsSettings")]
pub struct Settings {
    /// What the store promises of a read.
    pub level: Level,
    /// What each key holds.
    pub data: Data,
    /// How many writes a key takes before a new key replaces it.
    pub writes_per_key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[schemars(rename = "ReadLevel")]
pub enum Level {
    /// A read may return any state that the key has had.
    Stale,
    /// As `stale`, but no older a state than its session has written or seen.
    Session,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Data {
    Register,
    List,
}

/// Each names its session by a number that is unique within its worker.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Read { session: u32 },
    Cas { session: u32, expect: Option<Value>, value: Value },
    ReadList { session: u32 },
    Append { session: u32, value: Value },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    /// The reply to a `read`.
    Value(Option<Value>),
    /// The reply to a `read-list`.
    List(Vec<Value>),
    /// The reply to an `append`, or to a `cas` that swapped.
    Written,
    /// The reply to a `cas` that did not swap. It may have compared with any state that a read could
    /// have returned.
    Refused,
    /// As `Refused`, with the state that it compared with.
    Found(Option<Value>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { level: Level::Session, data: Data::Register, writes_per_key: 32 }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Read { .. } => "read",
            Call::Cas { .. } => "cas",
            Call::ReadList { .. } => "read-list",
            Call::Append { .. } => "append",
        }
    }

    fn observes(call: &Call) -> bool {
        matches!(call, Call::Read { .. } | Call::ReadList { .. })
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        matches!(
            (call, reply),
            (Call::Read { .. }, Reply::Value(_))
                | (Call::ReadList { .. }, Reply::List(_))
                | (Call::Cas { .. }, Reply::Written | Reply::Refused | Reply::Found(_))
                | (Call::Append { .. }, Reply::Written)
        )
    }

    fn service(call: &Call, reply: &Reply) -> Service {
        Service { read: Settings::observes(call), write: *reply == Reply::Written }
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        match call {
            Call::Cas { expect, value, .. } => expect.iter_mut().chain([value]).for_each(visit),
            Call::Append { value, .. } => visit(value),
            Call::Read { .. } | Call::ReadList { .. } => {}
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        match reply {
            Reply::Value(value) | Reply::Found(value) => value.iter_mut().for_each(visit),
            Reply::List(values) => values.iter_mut().for_each(visit),
            Reply::Written | Reply::Refused => {}
        }
    }

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        if let Call::Cas { .. } = call {
            counts.add(if *reply == Reply::Written { SWAPS } else { REFUSED_SWAPS }, 1);
        }
        counts.add(READS_OF_A_VALUE, u64::from(!reply.values().is_empty()));
    }

    fn required(&self) -> Vec<&'static str> {
        match self.data {
            Data::Register => vec!["read", "cas"],
            Data::List => vec!["read-list", "append"],
        }
    }

    fn written_values(call: &Call, visit: &mut dyn FnMut(&Value)) {
        if let Call::Cas { value, .. } | Call::Append { value, .. } = call {
            visit(value);
        }
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        vec![RequiredCount::of_operations(READS_OF_A_VALUE, "no read returned a value")]
    }

    fn level(&self) -> Option<String> {
        Some(self.level.to_string())
    }

    /// Reads and writes in turn, and ends with a swap that is due to be refused. Each call is a session of its own, since a
    /// lost reply ends one.
    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let session = u32::try_from(earlier.len()).ok().filter(|&calls| calls <= EXAMPLE_CALLS)?;
        if session == EXAMPLE_CALLS {
            let value = Value::Int(session.into());
            return (self.data == Data::Register).then_some(Call::Cas { session, expect: None, value });
        }
        Some(match earlier.last().and_then(Op::reply_of::<Settings>) {
            Some(seen @ (Reply::Value(_) | Reply::List(_))) => {
                seen.clone().next_write(session, Value::Int(session.into()))
            }
            _ => self.data.read(session),
        })
    }

    fn validate(&self) -> Result<(), String> {
        match self.writes_per_key {
            1..=MAX_WRITES_PER_KEY => Ok(()),
            _ => Err(format!("give a `writes_per_key` from 1 to {MAX_WRITES_PER_KEY}")),
        }
    }
}

impl Data {
    pub fn read(self, session: u32) -> Call {
        match self {
            Data::Register => Call::Read { session },
            Data::List => Call::ReadList { session },
        }
    }
}

impl Reply {
    /// The values that a read returned.
    pub fn values(&self) -> &[Value] {
        match self {
            Reply::Value(value) => value.as_slice(),
            Reply::List(values) => values,
            Reply::Written | Reply::Refused | Reply::Found(_) => &[],
        }
    }

    /// The write that follows the state which this reply to a read shows.
    pub fn next_write(self, session: u32, value: Value) -> Call {
        match self {
            Reply::Value(expect) => Call::Cas { session, expect, value },
            _ => Call::Append { session, value },
        }
    }
}

impl Call {
    pub fn session(&self) -> u32 {
        let (Call::Read { session }
        | Call::Cas { session, .. }
        | Call::ReadList { session }
        | Call::Append { session, .. }) = self;
        *session
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Level::Stale => "stale reads allowed",
            Level::Session => "monotonic reads and read-your-writes in each session",
        })
    }
}
