//! A node's shared state, and the threads that work on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::broker::{Broker, MessageId};
use crate::disk::Disk;
use crate::gateway::Gateway;
use crate::leader::Lease;
use crate::lock::{Lock, Signal};
use crate::log::Index;
use crate::message::{Call, Reply};
use crate::network::Network;
use crate::raft::Raft;
use crate::wal::Wal;
use crate::{checkpoint, election};

/// From 0.
pub type NodeId = usize;
pub const NODES: usize = 3;

/// Only tests change these.
#[derive(Clone, Copy)]
pub struct Settings {
    pub heartbeat: Duration,
    /// The shortest wait before an election. The longest is twice that.
    pub election_timeout: Duration,
    pub call_timeout: Duration,
    pub redelivery: Duration,
    pub checkpoint_entries: Index,
    pub housekeeping_every: Duration,
    pub segment_age: Duration,
    pub retention: Duration,
    pub compact_every: Duration,
    pub expire_sessions_every: Duration,
    pub consumer_timeout: Duration,
    pub rebalance_every: Duration,
    pub dormant_after: Duration,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            heartbeat: Duration::from_millis(50),
            election_timeout: Duration::from_millis(400),
            call_timeout: Duration::from_millis(750),
            redelivery: Duration::from_secs(2),
            checkpoint_entries: 1500,
            housekeeping_every: Duration::from_secs(1),
            segment_age: Duration::from_mins(2),
            retention: Duration::from_mins(5),
            compact_every: Duration::from_mins(3),
            expire_sessions_every: Duration::from_mins(4),
            consumer_timeout: Duration::from_mins(3),
            rebalance_every: Duration::from_mins(5),
            dormant_after: Duration::from_mins(2),
        }
    }
}

pub struct Node {
    pub id: NodeId,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub network: Box<dyn Network>,
    pub wal: Wal,
    pub raft: Lock<Raft>,
    /// On `raft`: a peer's thread may have something to send.
    pub to_send: Signal,
    /// On `raft`: the commit index has grown.
    pub to_apply: Signal,
    /// On `raft`: a read may be able to go on.
    pub to_read: Signal,
    pub broker: Lock<Broker>,
    /// The index of the checkpoint on the disk. Held while that file is replaced.
    pub saved: Lock<Index>,
    pub leases: Lock<HashMap<MessageId, Lease>>,
    pub gateway: Gateway,
}

impl Node {
    pub fn start(
        id: NodeId,
        settings: Settings,
        disk: Arc<dyn Disk>,
        network: Box<dyn Network>,
    ) -> Arc<Node> {
        let (term, vote) = election::recover(&*disk);
        let broker = checkpoint::recover(&*disk);
        let (wal, log) = Wal::recover(disk.clone(), broker.applied);
        eprintln!("INFO recovered term {term}, and entries {} to {}", log.base.index, log.last().index);
        let node = Arc::new(Node {
            id,
            settings,
            disk,
            network,
            wal,
            raft: Lock::new(Raft::new(id, term, vote, log, election::next_deadline(&settings))),
            to_send: Signal::default(),
            to_apply: Signal::default(),
            to_read: Signal::default(),
            saved: Lock::new(broker.applied.index),
            broker: Lock::new(broker),
            leases: Lock::default(),
            gateway: Gateway::default(),
        });
        node.repeat("wal-writer", |node| node.wal.write_batch());
        node.repeat("wal-syncer", |node| {
            node.wal.sync_batch();
            node.advance_commit(&mut node.raft.lock());
        });
        node.repeat("election", Node::watch_leader);
        node.repeat("applier", Node::apply_batch);
        node.repeat("checkpointer", Node::checkpoint_when_due);
        node.repeat("housekeeper", Node::keep_house);
        for peer in (0..NODES).filter(|peer| *peer != id) {
            node.repeat("peer", move |node| node.call_peer(peer));
        }
        node
    }

    fn repeat(self: &Arc<Node>, name: &str, turn: impl Fn(&Node) + Send + 'static) {
        let node = self.clone();
        let work = move || {
            loop {
                turn(&node);
            }
        };
        thread::Builder::new().name(name.into()).spawn(work).expect("a new thread");
    }

    pub fn answer(&self, call: Call) -> Reply {
        match call {
            Call::Vote { ballot, term, candidate, last } => self.vote(ballot, term, candidate, last),
            Call::Append { term, leader, previous, entries, commit } => {
                self.append(term, leader, previous, entries, commit)
            }
            Call::Install { term, leader, checkpoint } => self.install(term, leader, &checkpoint),
            Call::TakeOver { term } => self.take_over(term),
            Call::Serve { request, is_retry } => self.serve(request, is_retry),
        }
    }

    pub fn call_deadline(&self) -> Instant {
        Instant::now() + self.settings.call_timeout
    }
}
