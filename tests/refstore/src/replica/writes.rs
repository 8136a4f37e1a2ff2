//! The write path: into a batch, through the log, onto the state, and back to its sender.
//!
//! An entry carries its writes' tickets, so a leader keeps no table of who is waiting. Whoever leads when
//! a write is applied answers it.

use std::time::SystemTime;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use super::{Replica, TICK};
use crate::bug::Bug;
use crate::command::{Reply, Ticket, Write};
use crate::mail::ToRouter;

/// What an entry holds, unless it is the empty one that opens a term.
#[derive(Serialize, Deserialize)]
enum Payload {
    Writes(Vec<(Ticket, Write)>),
    Barrier(u64),
}

impl Replica<'_> {
    pub(super) fn take_write(&mut self, ticket: Ticket, mut write: Write) {
        if self.leads_in.is_none() {
            return self.refuse(ticket);
        }
        if let Write::Lock { key, expired, .. } = &mut write {
            *expired = self.lease_timers.expired(key, self.state.locks.lease(key));
        }
        if let Write::Collection { now_ms, .. } = &mut write {
            *now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        }
        if let Some(write) = self.mishandle_write(ticket, write) {
            self.writes.push((ticket, write));
        }
    }

    pub(super) fn propose_writes(&mut self) -> anyhow::Result<()> {
        if self.writes.is_empty() {
            return Ok(());
        }
        let tickets: Vec<Ticket> = self.writes.iter().map(|(ticket, _)| *ticket).collect();
        let batch = Payload::Writes(std::mem::take(&mut self.writes));
        if !self.propose(&batch)? {
            tickets.into_iter().for_each(|ticket| self.refuse(ticket));
        }
        Ok(())
    }

    /// Proposes a barrier. Its sender will ask again if it is not committed.
    pub(super) fn propose_barrier(&mut self, nonce: u64) -> anyhow::Result<()> {
        self.propose(&Payload::Barrier(nonce)).map(drop)
    }

    /// Whether `payload` went into the log. A follower must not be asked, as it would pass it on.
    fn propose(&mut self, payload: &Payload) -> anyhow::Result<bool> {
        if self.leads_in.is_none() {
            return Ok(false);
        }
        match self.node.propose(Vec::new(), postcard::to_stdvec(payload)?) {
            Ok(()) => Ok(true),
            Err(raft::Error::ProposalDropped) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub(super) fn apply(&mut self, entries: Vec<Entry>) -> anyhow::Result<()> {
        let backlog = entries.len();
        for entry in entries {
            self.applied = entry.index;
            if self.seeded_bugs.skips(entry.index) {
                continue;
            }
            if self.seeded_bugs.counts_again(entry.index) {
                self.state.next_revision();
            }
            if entry.data.is_empty() {
                self.state.mishandle_failover();
                continue;
            }
            match postcard::from_bytes(&entry.data)? {
                Payload::Writes(writes) => self.apply_writes(writes, backlog),
                Payload::Barrier(nonce) if Some(nonce) == self.awaited_barrier => {
                    self.finish_catching_up()?
                }
                Payload::Barrier(_) => {}
            }
        }
        Ok(())
    }

    /// With `Bug::DiskErrorDeniesWrite`, says that entries which could not be saved had no effect. But a leader has
    /// sent them to its followers already.
    pub(super) fn deny_writes(&self, unsaved: &[Entry]) {
        if self.leads_in.is_none() || !Bug::DiskErrorDeniesWrite.fires_keyless() {
            return;
        }
        for entry in unsaved {
            if let Ok(Payload::Writes(writes)) = postcard::from_bytes(&entry.data) {
                writes.into_iter().for_each(|(ticket, _)| self.setup.tell(ticket, ToRouter::Denial(ticket)));
            }
        }
        // The process is about to exit, and the answers must leave first.
        std::thread::sleep(TICK);
    }

    fn apply_writes(&mut self, writes: Vec<(Ticket, Write)>, backlog: usize) {
        for (ticket, write) in writes {
            self.seeded_bugs.unreplicated.retain(|proposed| *proposed != write);
            if self.drops_for_want_of_room(&write) {
                if self.leads_in.is_some() {
                    self.answer(ticket, Reply::Done);
                }
                continue;
            }
            if self.skips_while_removed(&write) || self.skips_in_backlog(&write, backlog) {
                continue;
            }
            if let Some(reply) = self.state.apply(ticket, write)
                && self.leads_in.is_some()
            {
                self.answer(ticket, reply);
            }
        }
    }

    /// Raft hands over only entries that are on this disk, so everything up to the barrier is.
    fn finish_catching_up(&mut self) -> anyhow::Result<()> {
        self.awaited_barrier = None;
        let durable_state = self.durable_state();
        self.disk().save(durable_state, [])?;
        self.setup.home.discard_damaged()?;
        self.announce();
        tracing::info!("{} has caught up, at entry {}", self.setup.group, self.applied);
        Ok(())
    }
}
