//! The operations of the `scan` model: a table of named values that is read a range at a time, outside transactions.
//! `docs/models/scan.md` says what is legal.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations, Service, Value};

/// Tables with puts, deletes, and scans or listings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "ScanSettings")]
pub struct Settings {
    /// How many names a table has. They are numbered from 0.
    pub names: u8,
    /// Whether a read of a range returns values. If not, the load has `list` in place of `scan`.
    pub values: bool,
    /// After this many puts and deletes, a new table takes the place of one.
    pub writes_per_key: u32,
}

pub type Name = i64;

/// A range is from `from` up to but not including `to`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Put { name: Name, value: Value },
    Delete { name: Name },
    Scan { from: Name, to: Name },
    List { from: Name, to: Name },
}

/// Entries and names may come in any order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Done,
    Entries(Vec<(Name, Value)>),
    Names(Vec<Name>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { names: 32, values: true, writes_per_key: 256 }
    }
}

impl Settings {
    pub fn read(&self, from: Name, to: Name) -> Call {
        if self.values { Call::Scan { from, to } } else { Call::List { from, to } }
    }
}

impl Reply {
    /// Each name that was returned, with its value if that was.
    pub fn entries(&self) -> Vec<(Name, Option<&Value>)> {
        match self {
            Reply::Done => Vec::new(),
            Reply::Entries(entries) => entries.iter().map(|(name, value)| (*name, Some(value))).collect(),
            Reply::Names(names) => names.iter().map(|name| (*name, None)).collect(),
        }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Put { .. } => "put",
            Call::Delete { .. } => "delete",
            Call::Scan { .. } => "scan",
            Call::List { .. } => "list",
        }
    }

    fn observes(call: &Call) -> bool {
        matches!(call, Call::Scan { .. } | Call::List { .. })
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        match call {
            Call::Put { .. } | Call::Delete { .. } => *reply == Reply::Done,
            Call::Scan { .. } => matches!(reply, Reply::Entries(_)),
            Call::List { .. } => matches!(reply, Reply::Names(_)),
        }
    }

    /// A store that can keep nothing still serves deletes.
    fn service(call: &Call, _: &Reply) -> Service {
        Service { read: Settings::observes(call), write: matches!(call, Call::Put { .. }) }
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        if let Call::Put { value, .. } = call {
            visit(value);
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        if let Reply::Entries(entries) = reply {
            entries.iter_mut().for_each(|(_, value)| visit(value));
        }
    }

    fn count(_: &Call, reply: &Reply, counts: &mut Counts) {
        if !reply.entries().is_empty() {
            counts.add(Counts::READS_OF_DATA, 1);
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["put", "delete", Settings::name(&self.read(0, 0))]
    }

    fn owed_operations(&self) -> Vec<&'static str> {
        vec!["delete"]
    }

    /// Names of one and of two digits show an adapter that orders them as text.
    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let put = |name, value: i64| Call::Put { name, value: value.into() };
        let (last, all) = (Name::from(self.names) - 1, || self.read(0, self.names.into()));
        let (middle, delete) = (last.min(9), Call::Delete { name: 0 });
        let calls = [
            put(0, 1),
            put(last, 2),
            all(),
            self.read(0, middle),
            self.read(middle, last + 1),
            delete,
            all(),
        ];
        calls.into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        if self.names < 2 {
            return Err("give 2 `names` or more".into());
        }
        validate_writes_per_key(self.writes_per_key)
    }
}
