//! A checkpoint is the whole replicated state. A node takes its own, and installs the leader's if it is far behind.

use std::thread;

use crate::broker::Broker;
use crate::disk::Disk;
use crate::log::{Entry, Log, Term};
use crate::message::{Reply, encode};
use crate::node::{Node, NodeId};

const FILE: &str = "checkpoint";

pub fn recover(disk: &dyn Disk) -> Broker {
    let Some(bytes) = disk.read(FILE) else { return Broker::default() };
    // The last process may have died before it had synced this file's name.
    disk.replace(FILE, &bytes);
    borsh::from_slice(&bytes).expect("an undamaged checkpoint")
}

impl Node {
    /// One turn of the checkpointer thread.
    pub fn checkpoint_when_due(&self) {
        thread::sleep(2 * self.settings.heartbeat);
        let mut saved = self.saved.lock();
        let broker = self.broker.lock();
        if broker.applied.index < *saved + self.settings.checkpoint_entries {
            return;
        }
        let (index, bytes) = (broker.applied.index, encode(&*broker));
        drop(broker);
        // An entry can be applied before it is durable here, and the disk may still hold the one that it replaced.
        self.wal.flush();
        self.disk.replace(FILE, &bytes);
        *saved = index;
        eprintln!("INFO saved a checkpoint at {index}");
        self.wal.release_through(index);
        self.raft.lock().log.forget_through(index - self.settings.checkpoint_entries / 2);
    }

    pub fn install(&self, term: Term, leader: NodeId, bytes: &[u8]) -> Reply {
        let Ok(received) = borsh::from_slice::<Broker>(bytes) else { return Reply::Refused };
        let at = received.applied;
        let mut saved = self.saved.lock();
        let mut raft = self.raft.lock();
        if !self.follow(&mut raft, term, leader) {
            return Reply::NewerTerm(raft.term);
        }
        let is_needed = at.index > raft.commit;
        drop(raft);
        if is_needed {
            eprintln!("INFO installing a checkpoint at {}", at.index);
            self.disk.replace(FILE, bytes);
            self.adopt(received);
            self.wal.flush();
            *saved = at.index;
            self.wal.release_through(at.index);
        }
        self.confirm(term, at.index)
    }

    fn adopt(&self, received: Broker) {
        let at = received.applied;
        let mut raft = self.raft.lock();
        if !raft.log.contains(at) {
            raft.log = Log::after(at);
            self.wal.append(&Entry::marker(at));
        }
        self.commit_through(&mut raft, at.index);
        raft.applied = raft.applied.max(at.index);
        let mut broker = self.broker.lock();
        if broker.applied.index < at.index {
            *broker = received;
        }
    }
}
