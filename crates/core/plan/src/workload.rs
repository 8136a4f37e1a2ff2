//! What the clients do.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use history::{GroupModel, Model};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ValueSize;
use crate::adapter::Revisions;
use crate::{Adapter, Plan, PlanError, Shaping};

/// The allowance where a queue costs nothing until it is used: for each second of the load, and in all. The last drain asks
/// every replica of each queue that was used, which for so many takes 150 s at 40,000 op/s.
const AUDIT_QUEUES_A_SECOND: u64 = 1000;
const MAX_AUDIT_QUEUES: u64 = 2_000_000;
/// The allowance where each queue may have to be created before the load: two for each second of it, within
/// these limits.
const PREPARED_AUDIT_QUEUES: (u64, u64) = (2 * MIN_AUDIT_KEYS, 2000);
/// So much of the allowance goes to the audit before any queue is kept as a spare.
const MIN_AUDIT_KEYS: u64 = 64;

/// The load that is offered to the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// The operations to send, and the guarantee to check.
    pub model: Model,
    /// The weight of each operation. By default `{ read = 50, write = 30, cas = 20 }` for registers, and equal weights for
    /// lists and queues.
    pub mix: Option<Mix>,
    /// The number of clients, each with at most one operation in flight.
    pub workers: u32,
    /// Operations offered each second, by all workers together. 0 means no limit.
    pub rate: u32,
    /// The share of `rate` that a valid run must send.
    pub min_rate: f64,
    /// How many registers, lists or queues are in use at a time.
    pub keys: u64,
    /// How many queues beyond `keys` a run may use to expose losses. By default this depends on the duration and the adapter.
    pub audit_queues: Option<u64>,
    /// How keys are chosen: `"uniform"`, or by default `{ zipf = 0.99 }`.
    pub distribution: Distribution,
    /// The share of requests that go straight to their key's leader.
    pub leader_share: f64,
    /// Whether the load keeps changing shape, and sends some writes to extra keys that are rarely overwritten.
    pub vary: bool,
    /// How the load varies. Without it, each run of a hunt draws its own load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shape: Option<Shaping>,
    /// Whether a register's revisions are required and checked. By default this depends on the adapter.
    // On, replicas that hold the same values under different revisions are caught: etcd 3.5.5, which had passed, had a
    // witness after 10 s. Off for other adapters, since a store that does not promise the rules would be blamed. Turn
    // it on if the store promises those of docs/models/revisions.md. See journal/revisions-and-weak-reads.md.
    pub revisions: Option<bool>,
    /// A size or a range, up to 64 MiB. By default 32 B, with a few values of up to 2 KiB.
    #[schemars(with = "Option<crate::schema::Size>")]
    pub value_size: Option<ValueSize>,
    /// How long a client waits before it calls the outcome unknown.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub timeout: Duration,
    /// How long the load runs, not counting the final reads.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub duration: Duration,
    /// About how long a list grows before a new key takes its place.
    pub list_length: u32,
    /// How long the store hides a message that was delivered but not acknowledged.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub redelivery: Duration,
}

/// The weight of each operation. Those left out are never chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub read: u32,
    pub write: u32,
    pub cas: u32,
    pub delete: u32,
    pub append: u32,
    pub enqueue: u32,
    pub dequeue: u32,
}

/// How operations are spread over the keys: `"uniform"`, or `{ zipf = 0.99 }`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Distribution {
    Uniform,
    /// The key of rank `n` is chosen in proportion to `1 / n^exponent`.
    Zipf(f64),
}

impl Default for Workload {
    fn default() -> Self {
        Workload {
            model: Model::Register,
            mix: None,
            workers: 50,
            rate: 1000,
            min_rate: 0.25,
            keys: 100,
            audit_queues: None,
            distribution: Distribution::Zipf(0.99),
            leader_share: 0.3,
            vary: true,
            shape: None,
            revisions: None,
            value_size: None,
            timeout: Duration::from_secs(1),
            duration: Duration::from_secs(30),
            list_length: 32,
            redelivery: Duration::from_secs(2),
        }
    }
}

impl Workload {
    /// Reads a team's own model into the plan that was read from `plan_file`.
    pub(crate) fn load_model(&mut self, plan_file: &Path) -> Result<(), PlanError> {
        if let Some(GroupModel::Own(settings)) = self.model.group() {
            let loaded =
                model_file::load(settings.written(), &plan_file.with_file_name(&settings.written().file));
            self.model = loaded.map_err(|error| PlanError::at("workload.model", error.to_string()))?.into();
        }
        Ok(())
    }

    /// The sizes of values, leaving aside the few longer ones that `vary` adds.
    pub fn value_sizes(&self) -> ValueSize {
        self.value_size.unwrap_or(ValueSize { least: 32, most: 32 })
    }

    /// The plan's mix, or else its model's.
    pub fn mix(&self) -> Mix {
        let none = Mix::default();
        self.mix.unwrap_or(match self.model {
            Model::Register => Mix { read: 50, write: 30, cas: 20, ..none },
            Model::Append => Mix { read: 50, append: 50, ..none },
            Model::FifoQueue | Model::AtLeastOnceQueue => Mix { enqueue: 50, dequeue: 50, ..none },
            Model::Group(_) => none,
        })
    }

    /// The names of the operations that must succeed.
    pub fn required_operations(&self) -> Vec<&'static str> {
        let in_the_mix = self.mix().weights().into_iter().filter(|&(_, weight)| weight > 0);
        self.model
            .group()
            .map_or_else(|| in_the_mix.map(|(name, _)| name).collect(), |model| model.required())
    }

    /// Whether any of its operations is there to see what the store holds. Every group model has one.
    pub fn observes(&self) -> bool {
        let Mix { read, dequeue, .. } = self.mix();
        read > 0 || dequeue > 0 || self.model.group().is_some()
    }
}

impl Plan {
    pub fn checks_revisions(&self) -> bool {
        let by_default = self.store.adapter.revisions() == Revisions::Promised;
        self.workload.model == Model::Register && self.workload.revisions.unwrap_or(by_default)
    }

    /// The audit queues, each of which one driver has to itself.
    pub fn audit_keys(&self) -> Range<u64> {
        self.workload.keys..self.spare_keys().start
    }

    /// Whether the load leaves a queue of the plan's own after an unknown dequeue.
    pub fn retires_queues(&self) -> bool {
        self.workload.model.properties().needs_audit && self.audit_queues() > 0
    }

    /// The queues that replace the plan's own FIFO queues after an unknown dequeue.
    pub fn spare_keys(&self) -> Range<u64> {
        let allowance = self.audit_queues();
        let spares = (allowance / 2).min(allowance.saturating_sub(MIN_AUDIT_KEYS));
        let end = self.workload.keys + allowance;
        if self.workload.model.properties().needs_audit { end - spares..end } else { end..end }
    }

    /// How many audit queues and spare queues the run may use. They are numbered on from `workload.keys`.
    pub fn audit_queues(&self) -> u64 {
        let workload = &self.workload;
        if !workload.model.properties().needs_drain || workload.mix().dequeue == 0 {
            return 0;
        }
        let (seconds, (least, most)) = (workload.duration.as_secs().max(1), PREPARED_AUDIT_QUEUES);
        workload.audit_queues.unwrap_or(match self.store.adapter {
            Adapter::Refstore { .. } | Adapter::RedisSentinel { .. } => {
                (seconds * AUDIT_QUEUES_A_SECOND).min(MAX_AUDIT_QUEUES)
            }
            _ if workload.model.properties().needs_audit => (2 * seconds).clamp(least, most),
            _ => 0,
        })
    }
}

impl Mix {
    /// Whether any of its operations carries a value.
    pub fn writes_values(&self) -> bool {
        [self.write, self.cas, self.append, self.enqueue] != [0; 4]
    }

    /// Each operation's name and weight.
    pub fn weights(&self) -> [(&'static str, u32); 7] {
        let Mix { read, write, cas, delete, append, enqueue, dequeue } = *self;
        [
            ("read", read),
            ("write", write),
            ("cas", cas),
            ("delete", delete),
            ("append", append),
            ("enqueue", enqueue),
            ("dequeue", dequeue),
        ]
    }
}
