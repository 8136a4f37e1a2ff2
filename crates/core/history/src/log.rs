//! The operations of a partitioned log. `docs/models/log.md` says what they mean.

use std::collections::BTreeSet;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ClockJumps, Counts, Feature, NodeId, Op, Operations, RequiredCount, Service, Value};

/// A partition of one key, counted from 0.
pub type Partition = u16;
/// A message's position in its partition. Offsets may be sparse.
pub type Offset = u64;
/// A consumer group of one key.
pub type Group = u16;

/// The store's guarantees, and the shape of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "LogSettings")]
pub struct Settings {
    /// Whether a producer appends each message at most once, and a batch in order.
    pub idempotent: bool,
    /// How long the store keeps a message at least. Without it, for ever.
    // With it, a store that expires messages can pass; no gain was measured. Off because it excuses the loss of any
    // older message. Set it only if the store expires messages within a run. See journal/logs.md and
    // journal/bugs/M-8-retention-and-clocks.md.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub retention: Option<Duration>,
    /// What `retention` was before a run shortened it for clock jumps at unknown times. A message that is gone between
    /// the two is neither legal nor a violation. A run sets this until its last fault has been healed.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub retention_without_jumps: Option<Duration>,
    /// Whether clock jumps at unknown times span the whole `retention`. A message that is gone early is then neither
    /// legal nor a violation. A run sets this from its plan's faults, until the last of them has been healed.
    // On, a store that measures age by its wall clock is not blamed for what a jump expired; no gain was measured. Off
    // because a real loss is then `unknown` too. A run turns it on for itself, so a plan should not. See
    // journal/bugs/M-8-retention-and-clocks.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub jumps_span_retention: bool,
    /// The jumps that add to the age of the messages that lived through them. A run replaces `jumps_span_retention`
    /// with these.
    #[serde(skip_serializing_if = "ClockJumps::is_empty")]
    pub clock_jumps: ClockJumps,
    /// How many topics each driver uses at a time.
    pub topics: u16,
    /// The partitions of each topic.
    pub partitions: Partition,
    /// The most messages in one send.
    pub batch: u32,
    /// A topic is replaced after this many messages. The checkers' memory is proportional to it.
    pub messages_per_key: u64,
    /// The consumer groups of each topic. With none, consumers only poll from offsets of their own.
    // Above 0, committed offsets and rebalances are checked too, a gain that was not measured alone. Off because not
    // every log or adapter has groups, and a pass then needs them. Raise it if the store's users consume in groups. See
    // journal/logs.md.
    pub consumer_groups: Group,
    /// Whether some sends are transactions.
    // On, aborted and partly applied transactions are checked too: both Kafka bugs in the README need it. Off because
    // not every log or adapter has them, and a pass then needs one that commits and one that aborts. Turn it on if the
    // store has them. See journal/logs.md and journal/bugs/M-4-torn-transaction.md.
    pub transactions: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            idempotent: true,
            retention: None,
            retention_without_jumps: None,
            jumps_span_retention: false,
            clock_jumps: ClockJumps::default(),
            topics: 4,
            partitions: 3,
            batch: 8,
            messages_per_key: 200_000,
            consumer_groups: 0,
            transactions: false,
        }
    }
}

impl Settings {
    /// The settings that a witness must break. After a jump that spans the retention, a message of any age may be gone.
    pub fn for_witnesses(self) -> Settings {
        let is_spanned = self.jumps_span_retention && self.retention.is_some_and(|kept| !kept.is_zero());
        if is_spanned { Settings { retention: Some(Duration::from_nanos(1)), ..self } } else { self }
    }

    /// The settings that a pass must meet, which need no help from a jump whose time is unknown.
    pub fn for_passes(self) -> Settings {
        Settings { retention: self.retention_without_jumps.or(self.retention), ..self }
    }

    /// Whether the known jumps can have expired a message at once.
    pub fn jumps_hide_any_loss(self) -> bool {
        let offsets = self.clock_jumps.as_slice().iter().map(|jump| jump.by);
        let span = offsets.clone().fold(0, i64::max).abs_diff(offsets.fold(0, i64::min));
        span > 0 && self.retention.is_some_and(|retention| retention <= Duration::from_nanos(span))
    }
}

/// What was asked of a log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    /// Creates the topic if it is absent. Answered by [`Reply::Opened`].
    Open { partitions: Partition },
    /// Answered by [`Reply::Sent`].
    Send(Send),
    /// Answered by [`Reply::Polled`].
    Poll(Poll),
    /// A poll by a member of a consumer group. One client is one member. Answered by [`Reply::Consumed`].
    Consume { group: Group },
    /// Made by the member that consumed the messages. Answered by [`Reply::Done`].
    Commit(Commit),
    /// Reads a group's committed offsets. It may lag unless it `is_final`. Answered by [`Reply::Committed`].
    Committed {
        group: Group,
        #[serde(default, rename = "final")]
        is_final: bool,
    },
}

/// A batch of messages. If only some of them were acknowledged, its outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Send {
    pub messages: Vec<(Partition, Value)>,
    pub transaction: Option<Transaction>,
}

/// Makes a send atomic: its messages and its commit become visible together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Transaction {
    /// The client writes everything to the store, and then aborts on purpose.
    pub abort: bool,
    pub commit: Option<Commit>,
}

/// A read of one partition from a given offset, or from the first that retention has left after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Poll {
    pub partition: Partition,
    pub from: Offset,
    /// The node whose own copy must be read. Without one, the client reads as it usually does.
    pub replica: Option<NodeId>,
    /// Whether this is one of the key's final reads.
    #[serde(default, rename = "final")]
    pub is_final: bool,
}

/// For some partitions, the next offset that a group should consume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub group: Group,
    pub offsets: Vec<(Partition, Offset)>,
}

/// What a log answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    /// For each partition, the nodes that a [`Poll`] may name as its `replica`.
    Opened {
        replicas: Vec<Vec<NodeId>>,
    },
    /// An offset for each message, or none at all for a transaction that was aborted on purpose.
    Sent {
        offsets: Vec<Offset>,
    },
    /// Empty if there was nothing to read yet. Aborted and uncommitted messages are left out.
    Polled {
        messages: Vec<(Offset, Value)>,
    },
    /// `assigned` lists the partitions whose position the store has set since this member's last reply, as in a
    /// rebalance. The batches were all read after that.
    Consumed {
        assigned: Vec<Partition>,
        batches: Vec<Batch>,
    },
    Done,
    /// A partition with no committed offset is left out.
    Committed {
        offsets: Vec<(Partition, Offset)>,
    },
}

/// What a member of a group received from one partition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub partition: Partition,
    /// Where the member's last batch in this assignment ended. The driver fills it in, and an adapter leaves it out.
    pub from: Option<Offset>,
    pub messages: Vec<(Offset, Value)>,
}

/// The names of the model's counts in a result.
pub mod counts {
    pub const SHRUNKEN_KEYS: &str = "topics that ended with fewer replicas";
    /// Messages of acknowledged sends that were not aborted.
    pub const ACKNOWLEDGED: &str = "messages_acknowledged";
    pub const POLLED: &str = "messages_polled";
    /// Messages that a final poll of one replica's own copy returned.
    pub const READ_AT_REPLICAS: &str = "messages_read_at_replicas";
    pub const CONSUMED: &str = "messages_consumed_by_groups";
    pub const ASSIGNMENTS: &str = "partitions_assigned";
    pub const COMMITS: &str = "offset_commits";
    /// Final reads of a group's offsets that returned at least one.
    pub const COMMITS_READ: &str = "final_reads_of_offsets";
    pub const COMMITTED_TRANSACTIONS: &str = "transactions_committed";
    pub const ABORTED_TRANSACTIONS: &str = "transactions_aborted";
    /// Acknowledged messages that no fetch returned.
    pub const UNREAD: &str = "messages_unread";
    /// Acknowledged messages that some fetch wrongly lacked, or whose offset was given out again.
    pub const MISSING: &str = "messages_missing";
    /// Acknowledged messages that would be missing, were it not for a clock jump.
    pub const EXCUSED_BY_JUMPS: &str = "messages_excused_by_jumps";
    /// Acknowledged messages that met jumps as long as `retention` before they were that old.
    pub const EXPOSED_TO_JUMPS: &str = "messages_exposed_to_jumps";
    /// Partitions, once for each consumer group, that the group did not deliver up to the marker after the last heal.
    pub const STALLED_PARTITIONS: &str = "partitions_stalled_in_groups";
    pub const INCOMPLETE_KEYS: &str = "incomplete_keys";
}

impl Send {
    pub fn aborts(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.abort)
    }

    pub fn commits_several_partitions(&self) -> bool {
        let partitions = || self.messages.iter().map(|(partition, _)| partition);
        self.transaction.is_some() && !self.aborts() && partitions().min() != partitions().max()
    }
}

impl Call {
    /// The offsets that the call commits, alone or in a transaction.
    pub fn commit(&self) -> Option<&Commit> {
        match self {
            Call::Commit(commit) => Some(commit),
            Call::Send(send) => send.transaction.as_ref()?.commit.as_ref(),
            _ => None,
        }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const UNIT_OF_LOSS: &'static str = "acknowledged message";

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Open { .. } => "open",
            Call::Send(_) => "send",
            Call::Poll(_) => "poll",
            Call::Consume { .. } => "consume",
            Call::Commit(_) => "commit",
            Call::Committed { .. } => "committed",
        }
    }

    /// A store that can't commit a transaction may still send and abort, so each has its own share of successes.
    fn kind(call: &Call) -> &'static str {
        match call {
            Call::Send(send) if send.aborts() => "abort",
            Call::Send(Send { transaction: Some(_), .. }) => "transaction",
            _ => Self::name(call),
        }
    }

    fn observes(call: &Call) -> bool {
        matches!(call, Call::Poll(_) | Call::Consume { .. } | Call::Committed { .. })
    }

    /// Ordinary consumers fetch ahead, and answer "nothing yet" after a wait of their own.
    fn is_buffered(call: &Call) -> bool {
        matches!(call, Call::Poll(_) | Call::Consume { .. })
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        let is_valid = |offset: Offset| i64::try_from(offset).is_ok();
        let are_valid = |messages: &[(Offset, Value)]| messages.iter().all(|message| is_valid(message.0));
        match (call, reply) {
            (&Call::Open { partitions }, Reply::Opened { replicas }) => {
                replicas.len() == usize::from(partitions)
            }
            (Call::Send(send), Reply::Sent { offsets }) => {
                send.aborts() || offsets.len() == send.messages.len() && offsets.iter().copied().all(is_valid)
            }
            (Call::Poll(_), Reply::Polled { messages }) => are_valid(messages),
            (Call::Consume { .. }, Reply::Consumed { batches, .. }) => {
                are_distinct(batches.iter().map(|batch| batch.partition))
                    && batches.iter().all(|batch| are_valid(&batch.messages))
            }
            (Call::Commit(_), Reply::Done) => true,
            (Call::Committed { .. }, Reply::Committed { offsets }) => {
                are_distinct(offsets.iter().map(|it| it.0))
            }
            _ => false,
        }
    }

    /// An empty poll shows nothing, since a log that has stopped serving gives one too.
    fn service(call: &Call, reply: &Reply) -> Service {
        Service { read: reply.message_count() > 0, write: matches!(call, Call::Send(send) if !send.aborts()) }
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        if let Call::Send(send) = call {
            send.messages.iter_mut().for_each(|(_, value)| visit(value));
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        let mut visit_all =
            |messages: &mut [(Offset, Value)]| messages.iter_mut().for_each(|(_, it)| visit(it));
        match reply {
            Reply::Polled { messages } => visit_all(messages),
            Reply::Consumed { batches, .. } => batches.iter_mut().for_each(|it| visit_all(&mut it.messages)),
            _ => {}
        }
    }

    fn count(call: &Call, reply: &Reply, totals: &mut Counts) {
        match (call, reply) {
            (Call::Send(send), _) if send.aborts() => totals.add(counts::ABORTED_TRANSACTIONS, 1),
            (Call::Send(send), _) => {
                totals.add(counts::ACKNOWLEDGED, send.messages.len() as u64);
                if let Some(transaction) = &send.transaction {
                    totals.add(counts::COMMITTED_TRANSACTIONS, 1);
                    totals.add(counts::COMMITS, transaction.commit.is_some().into());
                }
            }
            (Call::Poll(Poll { replica: Some(_), is_final: true, .. }), _) => {
                totals.add(counts::READ_AT_REPLICAS, reply.message_count());
            }
            (Call::Poll(_), _) => totals.add(counts::POLLED, reply.message_count()),
            (_, Reply::Consumed { assigned, .. }) => {
                totals.add(counts::CONSUMED, reply.message_count());
                totals.add(counts::ASSIGNMENTS, assigned.len() as u64);
            }
            (Call::Commit(_), _) => totals.add(counts::COMMITS, 1),
            (Call::Committed { is_final: true, .. }, Reply::Committed { offsets }) if !offsets.is_empty() => {
                totals.add(counts::COMMITS_READ, 1);
            }
            _ => {}
        }
    }

    fn required(&self) -> Vec<&'static str> {
        let optional =
            [(self.consumer_groups > 0).then_some("commit"), self.transactions.then_some("transaction")];
        ["send", "poll"].into_iter().chain(optional.into_iter().flatten()).collect()
    }

    /// A commit of offsets needs an assignment, which a correct store may withhold for a whole session timeout.
    fn owed_operations(&self) -> Vec<&'static str> {
        if self.transactions { vec!["send", "transaction"] } else { Vec::new() }
    }

    fn owed_features(&self) -> Vec<Feature> {
        let spans_partitions = self.transactions && self.partitions > 1 && self.batch > 1;
        Vec::from_iter(spans_partitions.then_some(Feature::SeveralKeys))
    }

    fn features(call: &Call, _: Option<&Reply>, visit: &mut dyn FnMut(Feature)) {
        if matches!(call, Call::Send(send) if send.commits_several_partitions()) {
            visit(Feature::SeveralKeys);
        }
    }

    fn written_values(call: &Call, visit: &mut dyn FnMut(&Value)) {
        if let Call::Send(send) = call {
            send.messages.iter().filter(|_| !send.aborts()).for_each(|(_, value)| visit(value));
        }
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        let all = [
            (true, counts::ACKNOWLEDGED, "no message was acknowledged"),
            (self.consumer_groups > 0, counts::COMMITS, "no commit of offsets succeeded"),
            (self.transactions, counts::COMMITTED_TRANSACTIONS, "no transaction committed"),
            (self.transactions, counts::ABORTED_TRANSACTIONS, "no transaction was aborted on purpose"),
        ];
        let required = all.into_iter().filter(|(is_required, ..)| *is_required);
        required.map(|(_, counter, lack)| RequiredCount::of_operations(counter, lack)).collect()
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let send = |values: [i64; 2], transaction| {
            Call::Send(Send { messages: values.map(|value| (0, value.into())).into(), transaction })
        };
        let poll = |from| Call::Poll(Poll { partition: 0, from, replica: None, is_final: false });
        let mut calls = vec![Call::Open { partitions: self.partitions }, send([1, 2], None), poll(0)];
        if self.transactions {
            let transaction = |abort| Some(Transaction { abort, commit: None });
            calls.extend([send([3, 4], transaction(true)), send([5, 6], transaction(false))]);
        }
        calls.extend([send([7, 8], None), poll(1), poll(0)]);
        if self.consumer_groups > 0 {
            let commit = Call::Commit(Commit { group: 0, offsets: vec![(0, 1)] });
            calls.extend([Call::Consume { group: 0 }, commit, Call::Committed { group: 0, is_final: false }]);
        }
        calls.into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        let rules = [
            ((1..=1000).contains(&self.topics), "give `topics` from 1 to 1000"),
            ((1..=256).contains(&self.partitions), "give `partitions` from 1 to 256"),
            ((1..=10_000).contains(&self.batch), "give a `batch` from 1 to 10000"),
            (
                (100..=10_000_000).contains(&self.messages_per_key),
                "give `messages_per_key` from 100 to 10000000",
            ),
            (self.consumer_groups <= 16, "give at most 16 `consumer_groups`"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, advice)| Err(advice.to_owned()))
    }
}

impl Reply {
    fn message_count(&self) -> u64 {
        match self {
            Reply::Polled { messages } => messages.len() as u64,
            Reply::Consumed { batches, .. } => batches.iter().map(|batch| batch.messages.len() as u64).sum(),
            _ => 0,
        }
    }
}

fn are_distinct(mut partitions: impl Iterator<Item = Partition>) -> bool {
    let mut seen = BTreeSet::new();
    partitions.all(|partition| seen.insert(partition))
}
