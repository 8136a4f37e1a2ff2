//! Keeps the nodes' disks after a run's first failure, and the stacks of a store that has not recovered.
//!
//! A run may go on for hours after that, and its later faults and writes would replace both. They are read between two batches:
//! under a fault the reads could fail, fire a trigger, or hold a disk that is to lose power. Nothing else waits for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use history::NodeId;
use plan::Plan;
use tokio::sync::{Mutex, MutexGuard};

use crate::cluster::Cluster;

pub(crate) struct EvidenceKeeper {
    cluster: Arc<dyn Cluster>,
    nodes: Vec<NodeId>,
    bytes_per_node: u64,
    /// Held by a batch, or else by the task that reads the nodes.
    turn: Arc<Mutex<()>>,
    has_asked_for_disks: AtomicBool,
    has_asked_for_stacks: AtomicBool,
}

impl EvidenceKeeper {
    pub fn new(cluster: Arc<dyn Cluster>, plan: &Plan) -> EvidenceKeeper {
        let (turn, has_asked_for_disks, has_asked_for_stacks) = Default::default();
        let (nodes, bytes_per_node) = (plan.store.provisioned().collect(), plan.evidence_bytes_per_node());
        EvidenceKeeper { cluster, nodes, bytes_per_node, turn, has_asked_for_disks, has_asked_for_stacks }
    }

    /// Hold it for as long as a fault may be in force.
    pub async fn hold_off(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    pub fn note_failure(&self) {
        self.keep_once(&self.has_asked_for_disks, false);
    }

    pub fn note_hang(&self) {
        self.keep_once(&self.has_asked_for_stacks, true);
    }

    fn keep_once(&self, has_asked: &AtomicBool, with_stacks: bool) {
        if has_asked.swap(true, Ordering::Relaxed) {
            return;
        }
        let (cluster, nodes, limit, turn) =
            (self.cluster.clone(), self.nodes.clone(), self.bytes_per_node, self.turn.clone());
        tokio::spawn(async move {
            let _turn = turn.lock().await;
            let outcomes =
                join_all(nodes.iter().map(|&node| cluster.keep_evidence(node, limit, with_stacks))).await;
            if let Some(error) = outcomes.into_iter().find_map(Result::err) {
                tracing::warn!("some evidence of the failure was not kept: {error:#}");
            }
        });
    }
}
