//! Transactions over a group of keys. `docs/models/transaction.md` says which histories are legal.
//!
//! Every key holds a list of values, at first empty. A group is written by appends, by conditional writes or by
//! blind writes, and only with appends is a list longer than one.

use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Counts, Feature, Op, Operations, RequiredCount, Service, Value};

/// The names of what a run counts.
pub const APPEND_COMMITS: &str = "commits of appends";
pub const CONDITIONAL_COMMITS: &str = "commits of conditional writes";
pub const BLIND_COMMITS: &str = "commits of blind writes";
pub const MULTI_KEY_COMMITS: &str = "commits that wrote several keys";
pub const READ_WRITE_COMMITS: &str = "commits that read one key's value and wrote another key";
pub const MULTI_KEY_READS: &str = "transactions that read values from several keys";
pub const RANGE_READS: &str = "range reads that returned a key";
/// Commits that overlapped another transaction on a key that they wrote.
pub const CONTENDED_COMMITS: &str = "contended commits";
const REFUSALS: &str = "refused transactions";
const READ_ONLY: &str = "read-only txn";
const WRITING: &str = "writing txn";

/// The most keys in a group, and steps in a transaction. etcd allows 128 steps, and a final read has one for each key.
const MAX_SIZE: u8 = 100;

/// The store's guarantees, and the shape of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub isolation: Isolation,
    pub writes: Writes,
    /// How many keys a group has.
    pub group_keys: u8,
    /// The most steps in a transaction.
    pub max_steps: u8,
    /// Whether transactions include range reads.
    pub ranges: bool,
    /// The weights of three kinds of transaction. By default they vary from group to group.
    pub mix: Option<Mix>,
}

/// How often a transaction only reads, only writes, or may do both. A weight that is left out is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "TransactionMix")]
pub struct Mix {
    pub read_only: u16,
    pub write_only: u16,
    pub read_write: u16,
}

/// How a run's transactions write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Writes {
    /// Each write appends to a list.
    Append,
    /// Each write replaces one value, on condition that the key still holds it.
    Conditional,
    /// Appends in half of the groups, and conditional writes in the others.
    Both,
    /// Each write replaces whatever the key holds. That shows least, so use it only if the store has nothing else.
    Blind,
}

/// The isolation level that a store promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Isolation {
    /// Transactions appear to run one at a time, in an order that respects real time.
    #[default]
    #[serde(alias = "strong-serializable", alias = "PL-SS")]
    StrictSerializable,
    /// Transactions appear to run one at a time, in any order.
    #[serde(alias = "PL-3")]
    Serializable,
    /// Snapshot isolation in which a snapshot includes every transaction that ended before this one began.
    StrongSnapshotIsolation,
    /// Each transaction reads one snapshot, and two that write the same key do not overlap.
    #[serde(alias = "PL-SI")]
    SnapshotIsolation,
    /// Transactions appear to run one at a time, and each worker's in its own order. Only for history files.
    StrongSessionSerializable,
    /// Snapshot isolation in which a snapshot includes its worker's earlier transactions. Only for history files.
    StrongSessionSnapshotIsolation,
    /// Each read returns some committed state, and no two transactions overwrite each other's uncommitted writes.
    #[serde(alias = "PL-2")]
    ReadCommitted,
}

/// What a client asked for: steps that take effect in order, all or none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Txn { steps: Vec<Step> },
}

/// One step of a transaction. A written value is unique in its key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Read {
        key: Value,
    },
    /// Reads every integer key from `from` up to but not including `to`.
    Range {
        from: i64,
        to: i64,
    },
    Append {
        key: Value,
        value: Value,
    },
    /// Replaces `expect` with `value`. If any such condition fails, the transaction writes nothing.
    Cas {
        key: Value,
        expect: Option<Value>,
        value: Value,
    },
    /// Replaces whatever the key holds.
    Write {
        key: Value,
        value: Value,
    },
}

/// What the store answered to a transaction that it did not abort.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// A condition failed, so the transaction only read.
    #[serde(default)]
    pub refused: bool,
    /// One result for each step.
    pub results: Vec<StepResult>,
}

/// What one step returned.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StepResult {
    /// For a write of a transaction that was not refused.
    Written,
    /// For a read, and for each conditional write of a refused transaction: what the key held.
    List(Vec<Value>),
    /// For a range read: the keys that are present, with what each held.
    Entries(Vec<(i64, Vec<Value>)>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            isolation: Isolation::default(),
            writes: Writes::Both,
            group_keys: 8,
            max_steps: 4,
            ranges: true,
            mix: None,
        }
    }
}

impl Settings {
    /// The key that a final read writes after the last heal, to tell when a node has caught up.
    pub fn marker_key(&self) -> i64 {
        i64::from(self.group_keys) + 1
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(_: &Call) -> &'static str {
        "txn"
    }

    /// Or the read-only transactions alone would make up the share that must succeed.
    fn kind(call: &Call) -> &'static str {
        if Settings::observes(call) { READ_ONLY } else { WRITING }
    }

    fn observes(call: &Call) -> bool {
        call.steps().iter().all(|step| step.written().is_none())
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        reply.fits(call)
    }

    fn service(_: &Call, reply: &Reply) -> Service {
        let is_write = |result: &StepResult| *result == StepResult::Written;
        Service { read: !reply.results.iter().all(is_write), write: reply.results.iter().any(is_write) }
    }

    fn call_values(Call::Txn { steps }: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        for step in steps {
            match step {
                Step::Read { .. } | Step::Range { .. } => {}
                Step::Append { value, .. } | Step::Write { value, .. } => visit(value),
                Step::Cas { expect, value, .. } => expect.iter_mut().chain([value]).for_each(&mut *visit),
            }
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        for result in &mut reply.results {
            match result {
                StepResult::Written => {}
                StepResult::List(list) => list.iter_mut().for_each(&mut *visit),
                StepResult::Entries(entries) => {
                    entries.iter_mut().flat_map(|(_, list)| list).for_each(&mut *visit)
                }
            }
        }
    }

    fn describe_call(call: &Call) -> Option<String> {
        Some(call.steps().iter().map(Step::to_string).collect::<Vec<_>>().join("; "))
    }

    fn describe_reply(reply: &Reply) -> Option<String> {
        let results = reply.results.iter().map(StepResult::to_string).collect::<Vec<_>>().join("; ");
        Some(if reply.refused { format!("refused: {results}") } else { results })
    }

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        let steps = || call.steps().iter().zip(&reply.results);
        let writes = || steps().filter(|(_, result)| **result == StepResult::Written).map(|(step, _)| step);
        let written = || writes().filter_map(|step| Some(step.written()?.0));
        let read = || {
            steps().filter_map(|pair| match pair {
                (Step::Read { key }, StepResult::List(list)) if !list.is_empty() => Some(key),
                _ => None,
            })
        };
        let has_entries =
            |result: &StepResult| matches!(result, StepResult::Entries(entries) if !entries.is_empty());
        let facts = [
            (APPEND_COMMITS, writes().any(|step| matches!(step, Step::Append { .. }))),
            (CONDITIONAL_COMMITS, writes().any(|step| matches!(step, Step::Cas { .. }))),
            (BLIND_COMMITS, writes().any(|step| matches!(step, Step::Write { .. }))),
            (MULTI_KEY_COMMITS, written().min() != written().max()),
            (READ_WRITE_COMMITS, read().any(|key| written().any(|other| other != key))),
            (MULTI_KEY_READS, read().min() != read().max()),
            (RANGE_READS, reply.results.iter().any(has_entries)),
            (REFUSALS, reply.refused),
        ];
        facts.into_iter().filter(|&(_, holds)| holds).for_each(|(name, _)| counts.add(name, 1));
    }

    fn required(&self) -> Vec<&'static str> {
        vec![READ_ONLY, WRITING]
    }

    /// A transaction that writes may also read, and so can't stand for one that only reads.
    fn owed_operations(&self) -> Vec<&'static str> {
        vec![READ_ONLY]
    }

    fn is_owed_read(&self, kind: &str) -> bool {
        kind == READ_ONLY
    }

    fn owed_features(&self) -> Vec<Feature> {
        [Feature::SeveralKeys].into_iter().chain(self.ranges.then_some(Feature::RangeRead)).collect()
    }

    fn features(call: &Call, reply: Option<&Reply>, visit: &mut dyn FnMut(Feature)) {
        if call.writes_several_keys() && reply.is_none_or(|reply| !reply.refused) {
            visit(Feature::SeveralKeys);
        }
        if call.steps().iter().any(|step| matches!(step, Step::Range { .. })) {
            visit(Feature::RangeRead);
        }
    }

    fn written_values(call: &Call, visit: &mut dyn FnMut(&Value)) {
        call.steps().iter().filter_map(Step::written).for_each(|(_, value)| visit(value));
    }

    /// A store that aborts every transaction that could go wrong is serializable.
    fn required_counts(&self) -> Vec<RequiredCount> {
        let lack = |counter| format!("the run had no {counter}, so it did not test {}", self.isolation);
        let all = [
            (APPEND_COMMITS, matches!(self.writes, Writes::Append | Writes::Both)),
            (CONDITIONAL_COMMITS, matches!(self.writes, Writes::Conditional | Writes::Both)),
            (BLIND_COMMITS, self.writes == Writes::Blind),
            (MULTI_KEY_COMMITS, true),
            (READ_WRITE_COMMITS, self.mix.is_none_or(|mix| mix.read_write > 0)),
            (MULTI_KEY_READS, true),
            (RANGE_READS, self.ranges),
        ];
        let required = all.into_iter().filter(|(_, is_required)| *is_required);
        (required.map(|(counter, _)| RequiredCount::of_operations(counter, lack(counter))))
            .chain([RequiredCount::of_groups(CONTENDED_COMMITS, lack(CONTENDED_COMMITS))])
            .collect()
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let write = |key: i64, expect: Option<i64>, value: i64| match self.writes {
            Writes::Conditional => {
                Step::Cas { key: key.into(), expect: expect.map(Value::Int), value: value.into() }
            }
            Writes::Blind => Step::Write { key: key.into(), value: value.into() },
            Writes::Append | Writes::Both => Step::Append { key: key.into(), value: value.into() },
        };
        let read = |key: i64| Step::Read { key: key.into() };
        let has_conditions = self.writes == Writes::Conditional;
        let steps = match earlier.len() {
            0 => vec![read(0), write(0, None, 1), write(2, None, 2), read(0)],
            1 => vec![write(0, Some(1), 3), read(2)],
            2 => vec![write(1, None, 4), write(2, None, 5)],
            3 if self.ranges => vec![Step::Range { from: 0, to: 2 }, read(2)],
            3 => vec![read(0), read(1), read(2)],
            // The key no longer holds what this expects.
            4 if has_conditions => vec![write(0, Some(1), 6)],
            5 if has_conditions => vec![read(0)],
            _ => return None,
        };
        Some(Call::Txn { steps })
    }

    fn level(&self) -> Option<String> {
        Some(self.isolation.to_string())
    }

    fn validate(&self) -> Result<(), String> {
        if self.isolation.respects_sessions() {
            return Err(format!(
                "a run's workers are not sessions, so `{}` is only for history files; give another `isolation`",
                self.isolation
            ));
        }
        if !self.isolation.has_snapshots() && matches!(self.writes, Writes::Conditional | Writes::Both) {
            return Err("`read-committed` says nothing of conditions; give `writes = \"append\"`".into());
        }
        if self.mix.is_some_and(|mix| mix.read_only == 0 || mix.write_only.max(mix.read_write) == 0) {
            return Err(
                "give `mix` a weight for `read_only`, and one for `write_only` or `read_write`".into()
            );
        }
        let sizes = [("group_keys", self.group_keys), ("max_steps", self.max_steps)];
        match sizes.into_iter().find(|(_, size)| !(2..=MAX_SIZE).contains(size)) {
            Some((name, _)) => Err(format!("give `{name}` a number from 2 to {MAX_SIZE}")),
            None => Ok(()),
        }
    }
}

impl Isolation {
    /// The levels that a plan may promise.
    pub const ALL: [Isolation; 4] = [
        Isolation::StrictSerializable,
        Isolation::Serializable,
        Isolation::StrongSnapshotIsolation,
        Isolation::SnapshotIsolation,
    ];

    /// Whether a transaction that ended before another began must be ordered first.
    pub fn respects_real_time(self) -> bool {
        matches!(self, Isolation::StrictSerializable | Isolation::StrongSnapshotIsolation)
    }

    /// Whether an `ok` transaction must be ordered before its worker's later ones, whatever their times.
    pub fn respects_sessions(self) -> bool {
        matches!(self, Isolation::StrongSessionSerializable | Isolation::StrongSessionSnapshotIsolation)
    }

    /// Whether all of a transaction's reads are of one state. Only then does a write that it missed order anything.
    pub fn has_snapshots(self) -> bool {
        self != Isolation::ReadCommitted
    }

    /// The same level without real time or sessions.
    pub fn timeless(self) -> Isolation {
        match self {
            Isolation::ReadCommitted => self,
            _ if self.allows_overlap() => Isolation::SnapshotIsolation,
            _ => Isolation::Serializable,
        }
    }

    /// Whether other transactions may commit between a transaction's snapshot and its commit.
    pub fn allows_overlap(self) -> bool {
        matches!(
            self,
            Isolation::StrongSnapshotIsolation
                | Isolation::SnapshotIsolation
                | Isolation::StrongSessionSnapshotIsolation
        )
    }
}

impl Call {
    pub fn steps(&self) -> &[Step] {
        let Call::Txn { steps } = self;
        steps
    }

    pub fn writes_several_keys(&self) -> bool {
        let keys = || self.steps().iter().filter_map(Step::written).map(|(key, _)| key);
        keys().min() != keys().max()
    }
}

impl Step {
    /// Whether the step reads or writes `key`.
    pub fn uses(&self, key: &Value) -> bool {
        match self {
            Step::Read { key: own }
            | Step::Append { key: own, .. }
            | Step::Cas { key: own, .. }
            | Step::Write { key: own, .. } => own == key,
            Step::Range { from, to } => matches!(key, Value::Int(number) if (from..to).contains(&number)),
        }
    }

    /// The key and the value that this step writes, if it is a write.
    pub fn written(&self) -> Option<(&Value, &Value)> {
        match self {
            Step::Append { key, value } | Step::Cas { key, value, .. } | Step::Write { key, value } => {
                Some((key, value))
            }
            Step::Read { .. } | Step::Range { .. } => None,
        }
    }
}

impl Reply {
    /// Whether the reply has one result of the right kind for each step of `call`.
    pub fn fits(&self, call: &Call) -> bool {
        let fits = |(step, result): (&Step, &StepResult)| match (step, result) {
            (Step::Read { .. }, StepResult::List(_)) | (Step::Range { .. }, StepResult::Entries(_)) => true,
            (Step::Append { .. } | Step::Cas { .. } | Step::Write { .. }, StepResult::Written) => {
                !self.refused
            }
            (Step::Cas { .. }, StepResult::List(_)) => self.refused,
            _ => false,
        };
        let has_condition = call.steps().iter().any(|step| matches!(step, Step::Cas { .. }));
        self.results.len() == call.steps().len()
            && call.steps().iter().zip(&self.results).all(fits)
            && (has_condition || !self.refused)
    }
}

impl fmt::Display for Isolation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Isolation {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Isolation, Self::Err> {
        Isolation::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Read { key } => write!(f, "read key {key}"),
            Step::Range { from, to } => write!(f, "read keys {from}..{to}"),
            Step::Append { key, value } => write!(f, "append {value} to key {key}"),
            Step::Write { key, value } => write!(f, "write {value} to key {key}"),
            Step::Cas { key, expect: Some(expect), value } => {
                write!(f, "cas key {key} from {expect} to {value}")
            }
            Step::Cas { key, expect: None, value } => write!(f, "cas key {key} from null to {value}"),
        }
    }
}

impl fmt::Display for StepResult {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            StepResult::Written => f.write_str("written"),
            StepResult::List(list) => Abridged(list).fmt(f),
            StepResult::Entries(entries) => {
                let entries: Vec<_> =
                    entries.iter().map(|(key, list)| format!("{key}: {}", Abridged(list))).collect();
                write!(f, "{{{}}}", entries.join(", "))
            }
        }
    }
}

/// A list in a sentence. A long one shows only its end, where transactions differ.
pub struct Abridged<'a>(pub &'a [Value]);

impl fmt::Display for Abridged<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 3;
        let hidden = self.0.len().saturating_sub(SHOWN);
        let shown: Vec<String> = self.0[hidden..].iter().map(Value::to_string).collect();
        match hidden {
            0 => write!(f, "[{}]", shown.join(", ")),
            _ => write!(f, "[({hidden} more), {}]", shown.join(", ")),
        }
    }
}
