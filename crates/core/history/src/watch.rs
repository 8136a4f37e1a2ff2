//! The operations of the `watch` model. `docs/models/watch.md` says which histories are legal.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{CountSource, Counts, Feature, Op, Operations, RequiredCount, Service, Value};

/// The names of what the model counts.
pub mod counted {
    pub const UPDATES: &str = "updates";
    pub const EVENTS: &str = "events";
    pub const PROGRESS_NOTICES: &str = "progress_notices";
    pub const COMPACTIONS: &str = "compactions";
    pub const COMPACTED_WATCHES: &str = "compacted_watches";
    pub const READS: &str = "reads_of_keys";
    /// Acknowledged updates that no watch delivered an event of.
    pub const UNDELIVERED_UPDATES: &str = "undelivered_updates";
    /// Events of updates that had ended before their watch was opened.
    pub const REPLAYED_EVENTS: &str = "replayed_events";
}

/// Watches of ranges of keys, with revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "WatchSettings")]
pub struct Settings {
    /// A group of keys is replaced after this many updates, or a half or a quarter as many.
    pub updates_per_group: u32,
    /// Whether the clients compact the store's history.
    pub compact: bool,
    /// About how long each driver waits between compactions.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub compact_every: Duration,
    /// Whether the store also compacts by itself. If not, it may tell a watch only of compactions that were asked for.
    // On, a store that compacts unasked can pass; no gain was measured. Off because any watch may then be answered
    // "compacted", which can hide the loss of up to 5% of the updates. Turn it on only if the store's own compaction
    // can't be turned off. See journal/watches.md and journal/bugs/M-2-watch-reads-no-state.md.
    pub auto_compacts: bool,
    /// Whether the store sends a progress notice on request. If so, a pass needs some.
    pub progress: bool,
}

/// A key of a group, counted from 0.
pub type Key = u16;

/// The store's number for one atomic change.
pub type Revision = u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    /// Answered by [`Reply::Revision`].
    Update(Update),
    /// Replaces the client's watch. With no `from` it begins now. Answered by [`Reply::Revision`].
    Watch { keys: Keys, from: Option<Revision> },
    /// Answered by [`Reply::Batch`].
    Poll(Poll),
    /// Answered by [`Reply::Done`].
    Compact { revision: Revision },
    /// Reads the keys as of one revision, which may lag. Answered by [`Reply::Entries`].
    Read { keys: Keys },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Revision(Revision),
    Batch(Batch),
    Done,
    /// The keys that exist, in any order, each with its value.
    Entries(Vec<(Key, Value)>),
}

/// One atomic change of several keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    /// What each of the `puts` is set to.
    pub value: Value,
    #[serde(default)]
    pub puts: Vec<Key>,
    #[serde(default)]
    pub deletes: Vec<Key>,
}

/// Takes what has arrived on the client's watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Poll {
    pub keys: Keys,
    /// The first revision that the watch has not yet delivered.
    pub from: Revision,
    /// The watch named no revision and has sent nothing yet, so its first events may be from before `from`.
    #[serde(default)]
    pub from_now: bool,
    /// Whether a progress notice is requested first.
    #[serde(default)]
    pub ask_progress: bool,
}

/// The keys from the first up to the second, which is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keys(pub Key, pub Key);

/// Any number of consecutive responses of a watch, no two of which have events of the same revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Batch {
    pub events: Vec<Event>,
    /// The store claims to have sent every event up to and including this revision.
    pub progress: Option<Revision>,
    /// The watch has ended, because the store has forgotten the revisions before this one.
    pub compacted: Option<Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    pub revision: Revision,
    pub key: Key,
    /// `None` for a delete.
    pub value: Option<Value>,
}

impl Keys {
    /// All the keys of a group in a run.
    pub const WHOLE_GROUP: Keys = Keys(0, 32);

    pub fn contains(self, key: Key) -> bool {
        (self.0..self.1).contains(&key)
    }
}

impl Batch {
    /// The greatest revision that it names in an event or a progress notice.
    pub fn last_revision(&self) -> Option<Revision> {
        self.events.iter().map(|event| event.revision).chain(self.progress).max()
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            updates_per_group: 128,
            compact: true,
            compact_every: Duration::from_secs(2),
            auto_compacts: false,
            progress: true,
        }
    }
}

fn watch_features(keys: Keys, is_from_now: bool) -> [Option<Feature>; 2] {
    [
        is_from_now.then_some(Feature::WatchFromNow),
        (keys != Keys::WHOLE_GROUP).then_some(Feature::PartialWatch),
    ]
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Update(_) => "update",
            Call::Watch { .. } => "watch",
            Call::Poll(_) => "poll",
            Call::Compact { .. } => "compact",
            Call::Read { .. } => "read",
        }
    }

    fn observes(call: &Call) -> bool {
        matches!(call, Call::Watch { .. } | Call::Poll(_) | Call::Read { .. })
    }

    fn is_buffered(call: &Call) -> bool {
        matches!(call, Call::Poll(_))
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        match call {
            Call::Update(_) | Call::Watch { .. } => matches!(reply, Reply::Revision(_)),
            Call::Poll(_) => matches!(reply, Reply::Batch(_)),
            Call::Compact { .. } => *reply == Reply::Done,
            Call::Read { .. } => matches!(reply, Reply::Entries(_)),
        }
    }

    fn service(call: &Call, reply: &Reply) -> Service {
        let read = matches!(reply, Reply::Batch(batch) if !batch.events.is_empty());
        Service { read, write: matches!(call, Call::Update(_)) }
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        if let Call::Update(update) = call {
            visit(&mut update.value);
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        match reply {
            Reply::Batch(batch) => {
                batch.events.iter_mut().filter_map(|event| event.value.as_mut()).for_each(visit)
            }
            Reply::Entries(entries) => entries.iter_mut().for_each(|(_, value)| visit(value)),
            Reply::Revision(_) | Reply::Done => {}
        }
    }

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        match (call, reply) {
            (Call::Update(_), _) => counts.add(counted::UPDATES, 1),
            (Call::Compact { .. }, _) => counts.add(counted::COMPACTIONS, 1),
            (Call::Read { .. }, _) => counts.add(counted::READS, 1),
            (_, Reply::Batch(batch)) => {
                counts.add(counted::EVENTS, batch.events.len() as u64);
                counts.add(counted::PROGRESS_NOTICES, batch.progress.is_some().into());
                counts.add(counted::COMPACTED_WATCHES, batch.compacted.is_some().into());
            }
            _ => {}
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["update", "watch", "poll"]
    }

    fn owed_features(&self) -> Vec<Feature> {
        vec![Feature::SeveralKeys, Feature::Deletion, Feature::WatchFromNow, Feature::PartialWatch]
    }

    fn features(call: &Call, reply: Option<&Reply>, visit: &mut dyn FnMut(Feature)) {
        let features = match (call, reply) {
            (Call::Update(Update { puts, deletes, .. }), _) => [
                (puts.len() + deletes.len() > 1).then_some(Feature::SeveralKeys),
                (!deletes.is_empty()).then_some(Feature::Deletion),
            ],
            (Call::Poll(_), Some(Reply::Batch(batch))) if batch.events.is_empty() => return,
            (&Call::Poll(Poll { keys, from_now, .. }), _) => watch_features(keys, from_now),
            // A watch that can't be opened is never polled.
            (&Call::Watch { keys, from }, None) => watch_features(keys, from.is_none()),
            _ => return,
        };
        features.into_iter().flatten().for_each(visit);
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        let no_event = "no watch delivered an event";
        let under_faults = RequiredCount {
            source: CountSource::OperationsUnderFaults,
            ..RequiredCount::of_operations(counted::EVENTS, format!("{no_event} while a fault was in force"))
        };
        let mut required = vec![
            RequiredCount::of_operations(counted::EVENTS, no_event),
            under_faults,
            RequiredCount::of_groups(
                counted::REPLAYED_EVENTS,
                "no watch from an old revision delivered an event",
            ),
        ];
        if self.progress {
            let lack = "no watch received a progress notice; if the store has none, set the model's `progress = false`";
            required.push(RequiredCount::of_operations(counted::PROGRESS_NOTICES, lack));
        }
        if self.compact {
            let lack = "no compaction succeeded; if the store has none, set the model's `compact = false`";
            required.push(RequiredCount::of_operations(counted::COMPACTIONS, lack));
        }
        required
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let (keys, value) = (Keys(0, 3), Value::Int(earlier.len() as i64));
        let update = |puts, deletes| Some(Call::Update(Update { value, puts, deletes }));
        let replies: Vec<Option<&Reply>> = earlier.iter().map(Op::reply_of::<Settings>).collect();
        match replies[..] {
            [] => update(vec![0, 1, 3], vec![]),
            [Some(_)] => update(vec![2], vec![0]),
            [Some(_), _] => update(vec![], vec![1]),
            [Some(&Reply::Revision(first)), _, _] => Some(Call::Watch { keys, from: Some(first) }),
            [Some(&Reply::Revision(first)), _, _, .., Some(_)] if replies.len() < 12 => {
                let covered = replies.iter().filter_map(|reply| match reply {
                    Some(Reply::Batch(batch)) => batch.last_revision(),
                    _ => None,
                });
                let from = covered.fold(first, |from, last| from.max(last.saturating_add(1)));
                Some(Call::Poll(Poll { keys, from, from_now: false, ask_progress: self.progress }))
            }
            [_, _, _, .., Some(_)] if replies.len() == 12 && (self.compact || self.auto_compacts) => {
                Some(Call::Read { keys })
            }
            _ => None,
        }
    }

    fn validate(&self) -> Result<(), String> {
        if !(8..=100_000).contains(&self.updates_per_group) {
            return Err("give `updates_per_group` from 8 to 100000".to_owned());
        }
        if !(10..=3_600_000).contains(&self.compact_every.as_millis()) {
            return Err("give a `compact_every` from 10 ms to 1 hour".to_owned());
        }
        Ok(())
    }
}
