//! The work that comes due after minutes. No client can tell that it has been done, whatever the clocks say.
//!
//! Segments and sessions age by the wall clock, and the rest by the monotonic one.

use std::thread;
use std::time::{Instant, SystemTime};

use crate::broker::Command;
use crate::message::{Call, Reply};
use crate::node::{Node, NodeId};
use crate::raft::Role;

const PREFERRED_LEADER: NodeId = 0;

impl Node {
    /// The housekeeper thread.
    pub fn keep_house(&self) {
        let settings = &self.settings;
        let (mut compacted, mut rebalanced, mut expired) =
            (Instant::now(), Instant::now(), SystemTime::now());
        loop {
            thread::sleep(settings.housekeeping_every);
            self.wal.roll_if_older_than(settings.segment_age);
            self.wal.enforce_retention(settings.retention);
            self.requeue_abandoned();
            self.mark_dormant_peers();
            if compacted.elapsed() >= settings.compact_every {
                compacted = Instant::now();
                let count = self.broker.lock().queues.compact_idle();
                eprintln!("INFO compacted {count} idle queues");
            }
            if rebalanced.elapsed() >= settings.rebalance_every {
                rebalanced = Instant::now();
                self.rebalance();
            }
            // A clock that was set back also begins a new period.
            if !expired.elapsed().is_ok_and(|age| age < settings.expire_sessions_every) {
                expired = SystemTime::now();
                if let Reply::Served(_) = self.propose(Command::ExpireSessions) {
                    eprintln!("INFO expired idle sessions");
                }
            }
        }
    }

    fn requeue_abandoned(&self) {
        let timeout = self.settings.consumer_timeout;
        let abandoned: Vec<_> =
            self.leases.lock().extract_if(|_, lease| lease.since.elapsed() >= timeout).collect();
        for (id, lease) in abandoned {
            if let Reply::Served(_) = self.propose(Command::Requeue(lease.key, id)) {
                eprintln!("WARN the consumer of message {id} timed out");
            }
        }
    }

    fn mark_dormant_peers(&self) {
        let mut raft = self.raft.lock();
        if raft.role != Role::Leader {
            return;
        }
        for (id, peer) in raft.peers.iter_mut().enumerate() {
            if id != self.id && !peer.is_dormant && peer.answered_at.elapsed() >= self.settings.dormant_after
            {
                peer.is_dormant = true;
                eprintln!("WARN node {} is dormant", id + 1);
            }
        }
    }

    fn rebalance(&self) {
        let raft = self.raft.lock();
        if raft.role == Role::Leader
            && self.id != PREFERRED_LEADER
            && raft.peers[PREFERRED_LEADER].is_reachable
        {
            let call = Call::TakeOver { term: raft.term };
            drop(raft);
            eprintln!("INFO handing over to the preferred leader");
            self.network.call(PREFERRED_LEADER, &call, self.settings.call_timeout);
        }
    }
}
