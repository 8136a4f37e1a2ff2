//! The adapter: which client the tester uses, and the options that change its guarantees.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use history::Model;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The client that the drivers use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Adapter {
    /// Faultline's own reference store.
    Refstore {
        /// Whether a driver's requests to a node share one connection, on which replies come in any order. By default they do
        /// if a driver has 128 workers or more, and the store has the `TAGGED` command.
        // Fewer workers seldom have two requests for one packet. See journal/shared-connections.md.
        #[serde(default)]
        multiplex: Option<bool>,
    },
    /// etcd, over gRPC.
    Etcd {
        #[serde(default)]
        reads: EtcdReads,
    },
    /// Redis, whose primary each client learns from the Sentinel on its own node.
    RedisSentinel {
        /// The name in `sentinel monitor`.
        primary: String,
        #[serde(default = "sentinel_port")]
        sentinel_port: u16,
    },
    /// A NATS JetStream key-value bucket, replicated on every node.
    NatsKv {
        #[serde(default)]
        reads: NatsReads,
    },
    /// A NATS JetStream stream, replicated on every node, with a durable consumer for each key.
    NatsStream {},
    /// NATS JetStream, with a stream for each partition of a log, replicated on every node.
    NatsLog {
        /// Whether a poll asks for each message in a request of its own, and not for a batch.
        // On, a log can be tested on NATS 2.12.1, which deadlocks in a batched get: with batches, all 16 runs failed to
        // recover. Off because each message then takes a request, at a cost that was not measured. Turn it on for such
        // a release, or to test both kinds of get. See journal/published-bugs.md.
        #[serde(default)]
        single_gets: bool,
    },
    /// Kafka, with a topic for each key. Each broker's `node.id` must be its node's number.
    Kafka {
        #[serde(default)]
        acks: KafkaAcks,
        /// How many brokers hold each partition, if there are that many.
        #[serde(default = "kafka_replicas")]
        replicas: NonZeroU16,
    },
    /// RabbitMQ, with a quorum queue for each key.
    Rabbitmq {},
    /// ZooKeeper, with a znode for each key.
    Zookeeper {
        #[serde(default)]
        reads: ZookeeperReads,
    },
    /// PostgreSQL, with a row for each key. It connects with no password and no TLS.
    Postgres {
        /// What each transaction asks for. The model's `isolation` is what it is checked against.
        #[serde(default)]
        isolation: PostgresIsolation,
        #[serde(default = "postgres")]
        user: String,
        #[serde(default = "postgres")]
        database: String,
    },
    /// A program of your own, which speaks the protocol of `docs/reference/adapters.md`.
    Program {
        /// The program and its arguments.
        command: Vec<String>,
        /// Variables to add to the program's environment.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        env: BTreeMap<String, String>,
        /// Whether the program's client finds a live node by itself, so that a request for a dead node may
        /// succeed.
        // On, a client that routes its requests can pass; no gain was measured. Off because it weakens the check that
        // the adapter asks the store: an `ok` is then refused only under a fault that stops every node. Turn it on only
        // if the client's routing can't be turned off. See journal/sabotage.md.
        #[serde(default)]
        routes: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum EtcdReads {
    /// Confirmed with a quorum.
    #[default]
    Linearizable,
    /// Answered from the member's own copy.
    Serializable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum KafkaAcks {
    /// A send is acknowledged once every in-sync replica has it.
    #[default]
    All,
    /// A send is acknowledged once the leader has it. A transaction always waits for all.
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NatsReads {
    /// Answered by the server that believes it leads.
    #[default]
    Leader,
    /// Answered by any replica.
    Direct,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ZookeeperReads {
    /// Answered from the server's own copy.
    #[default]
    Plain,
    /// Each preceded by a `sync`, which a deposed leader answers without asking a quorum.
    Synced,
    /// Each preceded by a write in the same session, which makes it linearizable.
    AfterWrite,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PostgresIsolation {
    ReadCommitted,
    RepeatableRead,
    #[default]
    Serializable,
}

/// Whether an adapter can return revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Revisions {
    Never,
    /// Revisions are returned only if the plan asks, since only it can say whether the store follows their
    /// rules.
    OnRequest,
    Promised,
}

impl Adapter {
    /// How many of RabbitMQ's heartbeats fit in the plan's `redelivery`. It may take three to notice a silence.
    pub const RABBITMQ_HEARTBEATS: u64 = 4;

    /// The names of the models that the adapter supports. A program reports its own when it starts.
    pub fn models(&self) -> Vec<&'static str> {
        match self {
            Adapter::Program { .. } => Model::names(),
            // Listed by name, so that a plan for a new model is refused until the reference store implements it.
            Adapter::Refstore { .. } => vec![
                "register",
                "append",
                "fifo-queue",
                "at-least-once-queue",
                "lock",
                "log",
                "watch",
                "transaction",
                "weak-reads",
                "own",
                "set",
                "counter",
                "unique-ids",
                "bank",
                "scan",
                "eventual",
                "ttl",
            ],
            Adapter::RedisSentinel { .. } => vec![
                "register",
                "append",
                "fifo-queue",
                "set",
                "counter",
                "unique-ids",
                "bank",
                "scan",
                "eventual",
                "ttl",
            ],
            Adapter::Etcd { .. } => vec![
                "register",
                "weak-reads",
                "lock",
                "watch",
                "transaction",
                "set",
                "unique-ids",
                "scan",
                "eventual",
                "ttl",
            ],
            Adapter::NatsKv { .. } => vec!["register", "weak-reads", "eventual"],
            Adapter::Zookeeper { .. } => vec!["register", "weak-reads", "eventual"],
            Adapter::NatsStream {} => vec!["at-least-once-queue"],
            Adapter::Postgres { .. } => vec!["transaction"],
            Adapter::NatsLog { .. } | Adapter::Kafka { .. } => vec!["log"],
            Adapter::Rabbitmq {} => vec!["at-least-once-queue"],
        }
    }

    pub(crate) fn revisions(&self) -> Revisions {
        match self {
            Adapter::Etcd { reads: EtcdReads::Linearizable }
            | Adapter::NatsKv { .. }
            | Adapter::Zookeeper { .. } => Revisions::Promised,
            Adapter::Etcd { .. } | Adapter::Refstore { .. } | Adapter::Program { .. } => Revisions::OnRequest,
            _ => Revisions::Never,
        }
    }

    /// Whether a request may be served by another node than the one that it was meant for.
    pub fn routes(&self) -> bool {
        matches!(
            self,
            Adapter::RedisSentinel { .. } | Adapter::Kafka { .. } | Adapter::Program { routes: true, .. }
        )
    }

    /// The operator actions that the adapter offers by default, since they need nothing of the store's
    /// command.
    pub fn actions(&self) -> &'static [&'static str] {
        match self {
            Adapter::Etcd { .. } => &[crate::action::COMPACT, "defragment", crate::action::TRANSFER_LEADER],
            _ => &[],
        }
    }

    /// The further actions that the adapter carries out if the plan declares them.
    pub(crate) fn actions_on_request(&self) -> &'static [&'static str] {
        match self {
            Adapter::NatsKv { .. } | Adapter::NatsStream {} => {
                &["edit", "purge", crate::action::TRANSFER_LEADER]
            }
            // A log repeats the creation of a stream, which NATS refuses after an edit.
            Adapter::NatsLog { .. } => &[crate::action::TRANSFER_LEADER],
            _ => &[],
        }
    }

    /// Whether the adapter can add and remove members, if the plan asks.
    pub(crate) fn can_change_membership(&self) -> bool {
        matches!(self, Adapter::Etcd { .. } | Adapter::Refstore { .. })
    }

    /// The shortest `redelivery` that the adapter can configure in its store.
    pub(crate) fn least_redelivery(&self) -> Duration {
        match self {
            // A heartbeat is a whole number of seconds.
            Adapter::Rabbitmq {} => Duration::from_secs(Adapter::RABBITMQ_HEARTBEATS),
            // To NATS, 0 means its default of 30 s.
            Adapter::NatsStream {} => Duration::from_millis(1),
            _ => Duration::ZERO,
        }
    }
}

fn kafka_replicas() -> NonZeroU16 {
    const { NonZeroU16::new(3).unwrap() }
}

fn sentinel_port() -> u16 {
    26379
}

fn postgres() -> String {
    "postgres".into()
}
