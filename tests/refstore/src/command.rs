//! What clients can ask of a group, and what it answers.

use std::ops::Deref;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::collection_command::{Mutation, Query};
use crate::layout::NodeId;

/// A key or a value. It is shared, so that replies and snapshots copy no bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob(Arc<[u8]>);

/// Names a message. It grows with each message that a group is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Read(Read),
    Write(Write),
}

/// Served by a leader that has confirmed that it still leads, unless it [may lag](Read::least_revision). Nothing is logged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Read {
    Get {
        key: Blob,
    },
    List {
        key: Blob,
    },
    Reserve {
        key: Blob,
    },
    Poll {
        key: Blob,
        partition: Partition,
        from: u64,
    },
    Committed {
        key: Blob,
        group: Blob,
    },
    Changes {
        key: Blob,
        from: u64,
    },
    /// The names from `first` up to `end` in the watched key space `key`.
    Names {
        key: Blob,
        first: Blob,
        end: Blob,
    },
    /// Answered with [`Reply::Revised`].
    Revised(Box<Read>),
    /// Any replica that has reached `revision` may answer `read`.
    Lagging {
        revision: u64,
        read: Box<Read>,
    },
    /// A transaction on the table `key` that has no writes.
    Rows {
        key: Blob,
        steps: Vec<Step>,
    },
    /// The membership of the group that holds `key`.
    Membership {
        key: Blob,
    },
    Collection {
        key: Blob,
        query: Query,
    },
}

/// Goes through the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Write {
    Set {
        key: Blob,
        value: Blob,
    },
    Delete {
        key: Blob,
    },
    Cas {
        key: Blob,
        expected: Option<Blob>,
        value: Blob,
    },
    Append {
        key: Blob,
        value: Blob,
    },
    Enqueue {
        key: Blob,
        value: Blob,
    },
    Dequeue {
        key: Blob,
    },
    Ack {
        key: Blob,
        id: MessageId,
    },
    /// Appends messages to a log. With an `ending`, they are a transaction.
    Send {
        key: Blob,
        messages: Vec<(Partition, Blob)>,
        ending: Option<Ending>,
    },
    Consume {
        key: Blob,
        group: Blob,
        member: u64,
    },
    Commit {
        key: Blob,
        commit: Commit,
    },
    /// Changes several names of a watched key space in one revision.
    Update {
        key: Blob,
        edits: Vec<Edit>,
    },
    /// Forgets the changes before `revision`, in the group that holds `key`.
    Compact {
        key: Blob,
        revision: u64,
    },
    /// The second half of a swap, which only `Bug::SplitSwap` sends on its own.
    Swap {
        key: Blob,
        found: Option<Blob>,
        value: Blob,
    },
    /// A write that loses to any with a later stamp, which only `Bug::MonotonicClockOrdering` sends.
    StampedSet {
        key: Blob,
        value: Blob,
        stamp: SystemTime,
    },
    /// Answered with [`Reply::Revised`].
    Revised(Box<Write>),
    /// Replaces the membership of the group that holds `key`, if `next` directly follows it.
    SetMembership {
        key: Blob,
        next: Membership,
    },
    /// A transaction on the table `key`. Only seeded bugs set `received_at`.
    Transaction {
        key: Blob,
        steps: Vec<Step>,
        received_at: Option<u64>,
    },
    /// The leader sets `expired`.
    Lock {
        key: Blob,
        request: LockRequest,
        expired: Option<Lease>,
    },
    /// The leader sets `now_ms`, by its wall clock.
    Collection {
        key: Blob,
        mutation: Mutation,
        now_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LockRequest {
    Acquire { ttl_ms: u64 },
    Renew { token: u64 },
    Release { token: u64 },
    Write { token: u64 },
    Read,
}

/// One grant or renewal of a lock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub number: u64,
    pub ttl_ms: u64,
}

pub type Row = u64;

/// One step of a transaction on a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Get { row: Row },
    Range { from: Row, to: Row },
    Append { row: Row, value: Blob },
    Cas { row: Row, expected: Option<Blob>, value: Blob },
    Set { row: Row, value: Blob },
}

pub type Partition = u16;

/// Messages, each with its offset.
pub type Messages = Vec<(u64, Blob)>;

/// The next offsets that a consumer group should read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub group: Blob,
    pub offsets: Vec<(Partition, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Commit(Option<Commit>),
    Abort,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Consumed {
    /// The partitions that the member has just been given.
    pub assigned: Vec<Partition>,
    pub batches: Vec<(Partition, Messages)>,
}

/// A name and its new value, or `None` to delete it.
pub type Edit = (Blob, Option<Blob>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub revision: u64,
    pub edits: Vec<Edit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangePage {
    /// Every change that was asked for up to revision `through`, from a replica that has reached `latest`.
    Changes { changes: Vec<Change>, through: u64, latest: u64 },
    /// The changes before this revision are gone.
    Compacted(u64),
}

/// Which of a group's replicas count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// Counts the changes, so that a request that was delayed can't undo a later one.
    pub epoch: u64,
    pub removed: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Count(u64),
    Value(Option<Blob>),
    List(Vec<Blob>),
    Compared {
        swapped: bool,
        found: Option<Blob>,
    },
    Reserved {
        id: MessageId,
        value: Blob,
    },
    Membership(Membership),
    Offsets(Vec<u64>),
    Messages(Messages),
    Consumed(Consumed),
    Committed(Vec<(Partition, u64)>),
    Changes(ChangePage),
    Names(Vec<(Blob, Blob)>),
    /// With the revisions of the register's last change, if it exists, and of the group's.
    Revised {
        reply: Box<Reply>,
        key: Option<u64>,
        store: u64,
    },
    /// For each step of a transaction, the rows that it read and that are not empty.
    Transacted {
        refused: bool,
        results: Vec<Vec<(Row, Vec<Blob>)>>,
    },
    /// A transaction conflicted with another, and had no effect.
    Aborted,
    Token(Option<u64>),
}

/// One incarnation of one node's router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    pub node: NodeId,
    pub incarnation: u64,
}

/// A request's id, which is the same each time that it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub session: SessionId,
    pub seq: u64,
    /// The session awaits no earlier reply from the group, which may forget those replies.
    pub oldest_awaited: u64,
}

impl Command {
    pub fn key(&self) -> &Blob {
        match self {
            Command::Read(read) => read.key(),
            Command::Write(write) => write.key(),
        }
    }

    /// Whether the command changes nothing, however often it is served.
    pub fn is_pure(&self) -> bool {
        matches!(self, Command::Read(read) if read.is_pure())
    }

    /// Whether the command may be sent while an earlier copy is unanswered. A second `Reserve` would hide a
    /// message that nobody receives, behind a reply that says all went well.
    pub fn is_repeatable(&self) -> bool {
        !matches!(self, Command::Read(Read::Reserve { .. }))
    }
}

impl Read {
    pub fn key(&self) -> &Blob {
        match self {
            Read::Get { key }
            | Read::List { key }
            | Read::Reserve { key }
            | Read::Poll { key, .. }
            | Read::Committed { key, .. }
            | Read::Changes { key, .. }
            | Read::Names { key, .. }
            | Read::Rows { key, .. }
            | Read::Collection { key, .. }
            | Read::Membership { key } => key,
            Read::Revised(read) | Read::Lagging { read, .. } => read.key(),
        }
    }

    /// The revision from which any replica may answer it from what it has applied. `None` if it may not lag.
    pub fn least_revision(&self) -> Option<u64> {
        match self {
            Read::Poll { .. } | Read::Changes { .. } | Read::Names { .. } => Some(0),
            Read::Lagging { revision, .. } => Some(*revision),
            Read::Revised(read) => read.least_revision(),
            _ => None,
        }
    }

    pub fn is_pure(&self) -> bool {
        !matches!(self, Read::Reserve { .. })
    }
}

impl Write {
    pub fn key(&self) -> &Blob {
        match self {
            Write::Set { key, .. }
            | Write::Delete { key }
            | Write::Cas { key, .. }
            | Write::Append { key, .. }
            | Write::Enqueue { key, .. }
            | Write::Dequeue { key }
            | Write::Ack { key, .. }
            | Write::Send { key, .. }
            | Write::Consume { key, .. }
            | Write::Commit { key, .. }
            | Write::Update { key, .. }
            | Write::Compact { key, .. }
            | Write::Transaction { key, .. }
            | Write::Lock { key, .. }
            | Write::Collection { key, .. }
            | Write::Swap { key, .. }
            | Write::StampedSet { key, .. }
            | Write::SetMembership { key, .. } => key,
            Write::Revised(write) => write.key(),
        }
    }

    /// The write without its request for revisions.
    pub fn plain(&self) -> &Write {
        if let Write::Revised(write) = self { write } else { self }
    }
}

impl Step {
    pub fn written_row(&self) -> Option<Row> {
        match *self {
            Step::Append { row, .. } | Step::Cas { row, .. } | Step::Set { row, .. } => Some(row),
            Step::Get { .. } | Step::Range { .. } => None,
        }
    }
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Blob {
        Blob(bytes.into())
    }
}

impl Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

// By hand, because serde would otherwise visit the bytes one at a time.
impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Blob, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Blob::from)
    }
}
