//! Clients for stores, behind one small trait.
//!
//! An adapter moves bytes and classifies errors, and that is all. Values, timing, timeouts and the
//! record belong to the driver, so that a mistake in an adapter can do as little harm as possible.
//! Two mistakes remain that only its author can avoid, and both invent violations:
//!
//! - **Sending a request twice.** A client never retries, follows a redirect or buffers for later. The exception
//!   is a log's send, since the plan says whether the store promises to recognise a retry.
//! - **Calling a failure certain when it is not.** When in doubt, it is [`Failure::Unknown`].

mod adapter;
mod broken_frames;
pub mod conformance;
mod etcd;
mod eventual;
mod extra_registers;
mod kafka;
mod launcher;
mod nats;
mod operator;
mod postgres;
mod program;
mod rabbitmq;
mod received;
mod redis;
mod redis_commands;
mod refstore;
pub mod remote;
mod request;
mod retries;
mod saved_keys;
mod target;
mod unfinished_frames;
mod watch;
mod weak_reads;
mod zookeeper;

use std::sync::Arc;

use anyhow::Context;

pub use adapter::{
    Adapter, AdapterFailure, Client, FailureReport, Late, LateReply, LateResponse, Unsupported,
    is_own_failure,
};
pub use async_trait::async_trait;
pub use broken_frames::broken_frame_layer;
pub use extra_registers::{extra_registers_timeout, prepare_all_registers, prepare_extra_registers};
pub use launcher::{Launcher, Purpose};
pub use operator::Operator;
pub use program::{Child, Program, hang_detection_time};
pub use received::{Received, value_of_key, visit_reply_values, with_received_values};
pub use request::{Failure, Key, Request, Response};
pub use retries::{Retries, first_answer};
pub use target::{Members, Shard, Target};

/// The adapter that a plan names. It connects to nothing until it is used. With no `launcher`, it must be built in, and
/// runs in this process.
pub fn open(
    choice: &plan::Adapter,
    target: Target,
    launcher: Option<Arc<dyn Launcher>>,
) -> anyhow::Result<Arc<dyn Adapter>> {
    if let Some(launcher) = launcher.as_ref().filter(|_| !matches!(choice, plan::Adapter::Program { .. })) {
        return launcher.open_built_in(choice, target);
    }
    Ok(match choice.clone() {
        plan::Adapter::Refstore { multiplex } => Arc::new(refstore::Refstore::new(target, multiplex)),
        plan::Adapter::RedisSentinel { primary, sentinel_port } => {
            Arc::new(redis::RedisSentinel { target, primary, sentinel_port })
        }
        plan::Adapter::NatsKv { reads } => Arc::new(nats::NatsKv { target, reads }),
        plan::Adapter::NatsStream {} => Arc::new(nats::NatsStream { target }),
        plan::Adapter::NatsLog { single_gets } => Arc::new(nats::NatsLog::new(target, single_gets)?),
        plan::Adapter::Kafka { acks, replicas } => {
            Arc::new(kafka::Kafka::new(target, acks, replicas.get().into())?)
        }
        plan::Adapter::Rabbitmq {} => Arc::new(rabbitmq::Rabbitmq { target }),
        plan::Adapter::Zookeeper { reads } => Arc::new(zookeeper::Zookeeper { target, reads }),
        plan::Adapter::Etcd { reads } => {
            Arc::new(etcd::Etcd { target, reads, extended_leases: Arc::default() })
        }
        plan::Adapter::Postgres { isolation, user, database } => {
            Arc::new(postgres::Postgres { target, isolation, user, database })
        }
        plan::Adapter::Program { command, mut env, .. } => {
            // Most copies of a program get no `prepare`, which also has it.
            env.insert("FAULTLINE_REDELIVERY_MS".into(), target.redelivery.as_millis().to_string());
            env.insert("FAULTLINE_WORKERS".into(), target.connections_per_node.to_string());
            let launcher = launcher.context("an adapter that is a program needs a launcher")?;
            Arc::new(Program::noting_pauses(target, move |is_paused| {
                let mut env = env.clone();
                env.insert("FAULTLINE_SPARE_READERS".into(), u8::from(!is_paused).to_string());
                launcher.launch(&command, Purpose::Adapter(&env))
            }))
        }
    })
}

/// `adapter`, with its keys moved past those on the disks that the `store` starts from.
pub fn past_saved_keys(adapter: Arc<dyn Adapter>, store: &plan::Store) -> Arc<dyn Adapter> {
    match store.first_key {
        Some(first) => Arc::new(saved_keys::Shifted { inner: adapter, first }),
        None => adapter,
    }
}
