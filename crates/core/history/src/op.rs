//! One operation, and the operations of one key.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{GroupCall, GroupReply, Model, Moment, Revisions, Scope, Service, Skew, Time, Value};

/// Everything that was done to one key or key group, in any order. No operation spans two of those, so this
/// is the unit of checking.
#[derive(Clone, Copy, Debug)]
pub struct KeyHistory<'a> {
    pub model: Model,
    /// Whether the queues were emptied at the end, so that what was never delivered is lost. For a key
    /// group, whether it has had its final read.
    pub drained: bool,
    pub ops: &'a [Op],
}

/// Names an operation: a worker counts its own from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
pub struct OpId {
    pub worker: i64,
    pub seq: u64,
}

/// The machine whose clock timed an operation, as an index into its history's list of hosts. It stores the
/// index plus one, so that an `Option` of it takes no more room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(NonZeroU32);

/// A node of the store, counted from 0 and shown from 1: `NodeId(0)` is `n1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
pub struct NodeId(pub u16);

/// One request to the store and its outcome. The key is stored by the container. The serde form is for
/// packing; [`crate::jsonl`] has the form that files hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    pub id: OpId,
    pub call: Call,
    pub start: Time,
    pub outcome: Outcome,
    /// The operation's own skew bound if it has one, or else its host's. It covers both the start and the
    /// end.
    pub skew: Skew,
    pub host: Option<HostId>,
    /// The node that was asked. Whether a history is legal never depends on it.
    pub node: Option<NodeId>,
    /// The store's revisions: only for an `ok` operation on a register, and only if the store returned any.
    pub revisions: Option<Box<Revisions>>,
}

const _: () = assert!(size_of::<Op>() <= 112);

/// What was asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Call {
    Read,
    Write(Value),
    Delete,
    Cas {
        expect: Option<Value>,
        value: Value,
    },
    Append(Value),
    Enqueue(Value),
    Dequeue,
    /// Behind a pointer, so that the other calls stay small.
    Group(Arc<GroupCall>),
}

/// The outcome of a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Took effect once, between its start and `end`.
    Ok { end: Time, reply: Reply },
    /// Certainly had no effect, and observed nothing.
    Failed,
    /// Took effect once at any time after its start, or never.
    Unknown,
}

/// What the store answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The reply to a write, a delete, an append or an enqueue.
    Done,
    /// The reply to a read of a register, or to a dequeue.
    Saw(Option<Value>),
    /// The reply to a read of a list.
    List(Arc<[Value]>),
    /// The reply to a `cas` that found what it expected.
    Swapped,
    /// The reply to a `cas` that found something else.
    Refused(Found),
    Group(Arc<GroupReply>),
    /// The reply to an enqueue that only pushes earlier messages through an at-least-once queue. A store may hold back its
    /// last messages until more arrive, and no more will, so it need not deliver this one.
    Unowed,
}

/// What a refused `cas` found in place of what it expected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Found {
    /// The store did not say.
    Untold,
    Null,
    Value(Value),
}

impl Op {
    /// The earliest moment at which it can have taken effect.
    pub fn earliest(&self) -> Moment {
        self.start.earliest(self.skew)
    }

    /// Whether the store has acknowledged it, and must keep what it wrote.
    pub fn is_owed(&self) -> bool {
        self.reply().is_some_and(|reply| *reply != Reply::Unowed)
    }

    /// The latest moment at which it can have taken effect.
    pub fn latest(&self) -> Moment {
        match self.outcome {
            Outcome::Ok { end, .. } => end.latest(self.skew),
            Outcome::Failed | Outcome::Unknown => Moment::NEVER,
        }
    }

    /// Whether this operation finished before `other` began, by more than both their skews. Nothing else
    /// orders two operations.
    pub fn precedes(&self, other: &Op) -> bool {
        self.latest() < other.earliest()
    }

    /// About how many bytes of memory the operation takes. One reply may hold thousands of values, or megabytes of a damaged one.
    #[inline]
    pub fn footprint(&self) -> usize {
        // A packed value takes about a third of its size in memory.
        fn unpacked(packed: &impl Serialize) -> usize {
            3 * postcard::experimental::serialized_size(packed).expect("any operation can be packed")
        }
        let text = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        size_of::<Op>()
            + match (&self.call, self.reply()) {
                (Call::Group(_), reply) => unpacked(&(&self.call, reply)),
                (_, Some(Reply::List(values))) => {
                    size_of_val(&**values) + values.iter().map(text).sum::<usize>()
                }
                (_, Some(Reply::Saw(Some(value)) | Reply::Refused(Found::Value(value)))) => text(value),
                _ => 0,
            }
    }

    /// The store's answer, if the operation was `ok`.
    pub fn reply(&self) -> Option<&Reply> {
        match &self.outcome {
            Outcome::Ok { reply, .. } => Some(reply),
            Outcome::Failed | Outcome::Unknown => None,
        }
    }

    /// When the store's answer came, if the operation was `ok`.
    pub fn end(&self) -> Option<Time> {
        match self.outcome {
            Outcome::Ok { end, .. } => Some(end),
            Outcome::Failed | Outcome::Unknown => None,
        }
    }

    pub fn revision(&self, scope: Scope) -> Option<u64> {
        self.revisions.as_ref()?.of(scope)
    }

    pub fn is_ok(&self) -> bool {
        self.reply().is_some()
    }
}

impl Call {
    /// The call's name, which is `f` in a file.
    pub fn name(&self) -> &'static str {
        match self {
            Call::Read => "read",
            Call::Write(_) => "write",
            Call::Delete => "delete",
            Call::Cas { .. } => "cas",
            Call::Append(_) => "append",
            Call::Enqueue(_) => "enqueue",
            Call::Dequeue => "dequeue",
            Call::Group(call) => call.name(),
        }
    }

    /// What it counts as, in the shares of operations that must succeed.
    #[inline]
    pub fn kind(&self) -> &'static str {
        if let Call::Group(call) = self { call.kind() } else { self.name() }
    }

    /// Whether the client may answer the call without the node. If so, its success does not show that the
    /// node serves.
    #[inline]
    pub fn is_buffered(&self) -> bool {
        matches!(self, Call::Group(call) if call.is_buffered())
    }

    /// What the call and its `reply` show that the store can do. A store that can keep nothing still serves
    /// deletes, and refuses swaps.
    #[inline]
    pub fn service(&self, reply: &Reply) -> Service {
        match (self, reply) {
            (Call::Group(call), Reply::Group(reply)) => call.service(reply),
            _ => Service {
                read: matches!(self, Call::Read | Call::Dequeue),
                write: !matches!(self, Call::Delete)
                    & matches!(reply, Reply::Done | Reply::Swapped | Reply::Unowed),
            },
        }
    }
}

impl Outcome {
    /// The outcome's name, which is `outcome` in a file.
    pub fn name(&self) -> &'static str {
        match self {
            Outcome::Ok { .. } => "ok",
            Outcome::Failed => "failed",
            Outcome::Unknown => "unknown",
        }
    }
}

impl HostId {
    pub fn new(index: u32) -> HostId {
        HostId(NonZeroU32::MIN.saturating_add(index))
    }

    pub fn index(self) -> u32 {
        self.0.get() - 1
    }
}

impl NodeId {
    /// The node that is shown as `name`, such as `n1`.
    pub fn named(name: &str) -> Option<NodeId> {
        let number: u32 = name.strip_prefix('n')?.parse().ok()?;
        u16::try_from(number.checked_sub(1)?).ok().map(NodeId)
    }
}

impl OpId {
    /// How many workers a run can have, and how many operations each can issue.
    pub const WORKERS: u64 = 1 << 20;
    pub const SEQS: u64 = 1 << 32;

    /// The value that this operation writes in a run. It is unique and names its writer, and it stays
    /// below 2^53 so that every JSON reader keeps it exact.
    pub fn value(self) -> i64 {
        let fits = (self.worker as u64) < OpId::WORKERS && self.seq < OpId::SEQS;
        assert!(fits, "{self} is beyond a run's range");
        self.worker << 32 | self.seq as i64
    }

    /// The operation of a run that would write `value`.
    pub fn writer_of(value: i64) -> OpId {
        OpId { worker: value >> 32, seq: value as u64 & 0xffff_ffff }
    }
}

impl fmt::Display for OpId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "worker {} #{}", self.worker, self.seq)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", u32::from(self.0) + 1)
    }
}
