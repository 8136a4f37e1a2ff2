//! Applies committed entries outside the Raft lock, and answers those who proposed them.

use crate::log::Entry;
use crate::node::Node;

impl Node {
    /// One turn of the applier thread.
    pub fn apply_batch(&self) {
        let raft = self.to_apply.wait_until(&self.raft, |raft| raft.commit > raft.applied);
        let (applied, commit) = (raft.applied, raft.commit);
        let batch: Vec<Entry> =
            raft.log.entries_after(applied).take((commit - applied) as usize).cloned().collect();
        drop(raft);

        let mut outcomes = Vec::new();
        for entry in batch {
            let mut broker = self.broker.lock();
            // A checkpoint may have been installed meanwhile.
            if entry.at.index > broker.applied.index {
                outcomes.push((entry.at.index, broker.apply(entry)));
            }
        }

        let mut raft = self.raft.lock();
        raft.applied = raft.applied.max(commit);
        self.to_read.notify();
        for (index, outcome) in outcomes {
            if let Some(waiter) = raft.waiters.remove(&index) {
                // The proposer may have timed out.
                let _ = waiter.send(outcome);
            }
        }
    }
}
