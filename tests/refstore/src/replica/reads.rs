//! Linearizable reads that touch no disk and trust no clock.
//!
//! A read is served once a majority has confirmed, after the read arrived, that this replica still
//! leads. One round of confirmation is in flight at a time, and serves all that arrived before it.
//!
//! A reservation is such a read, plus a note in the leader's memory. Losing the note only delivers a
//! message again, which the queue allows, so no clock has to be replicated.

use std::time::Instant;

use raft::ReadState;
use rustc_hash::FxHashMap;

use super::Replica;
use crate::bug::Bug;
use crate::command::{Blob, MessageId, Messages, Partition, Read, Reply, Ticket};

const MAX_WAITING: usize = 16_384;
/// How long `Bug::DeposedLeaderReads` waits for a majority before it answers anyway.
const CONFIRMATION_TICKS: u64 = 2;

#[derive(Default)]
pub struct Reads {
    waiting: Vec<(Ticket, Read)>,
    round: Option<Round>,
    rounds_begun: u64,
    hidden_until: FxHashMap<MessageId, Instant>,
}

struct Round {
    context: Vec<u8>,
    reads: Vec<(Ticket, Read)>,
    began_at_tick: u64,
    /// The entry that the round's reads must see, once the round is confirmed.
    index: Option<u64>,
}

impl Reads {
    pub fn has_round(&self) -> bool {
        self.round.is_some()
    }
}

impl Replica<'_> {
    pub(super) fn take_read(&mut self, ticket: Ticket, read: Read) {
        let is_whole = self.awaited_barrier.is_none();
        let is_recent_enough = read.least_revision().is_some_and(|least| self.state.revision() >= least);
        if is_recent_enough && is_whole || read.is_pure() && self.skips_confirmation(read.key()) {
            self.serve(ticket, read);
        } else if self.leads_in.is_some() && self.reads.waiting.len() < MAX_WAITING {
            self.reads.waiting.push((ticket, read));
        } else {
            self.refuse(ticket);
        }
    }

    /// Begins a round, if one is needed and can be.
    pub(super) fn confirm_leadership(&mut self) {
        // Until it commits an entry of its own, a new leader does not know how much is committed.
        let can_begin = self.leads_in.is_some() && self.node.raft.commit_to_current_term();
        let wanted = !self.reads.waiting.is_empty() || self.seeded_bugs.lease.wants_renewal();
        if !can_begin || !wanted || self.reads.round.is_some() {
            return;
        }
        self.reads.rounds_begun += 1;
        let context = self.reads.rounds_begun.to_le_bytes().to_vec();
        self.seeded_bugs.lease.ask();
        self.node.read_index(context.clone());
        let reads = std::mem::take(&mut self.reads.waiting);
        self.reads.round = Some(Round { context, reads, began_at_tick: self.ticks, index: None });
    }

    pub(super) fn serve_reads(&mut self, confirmations: &[ReadState]) {
        let Some(round) = &mut self.reads.round else { return };
        if let Some(confirmation) = confirmations.iter().find(|c| c.request_ctx == round.context) {
            round.index = Some(confirmation.index);
        }
        let applied = self.applied;
        if let Some(round) =
            self.reads.round.take_if(|round| round.index.is_some_and(|index| index <= applied))
        {
            self.seeded_bugs.lease.renew(self.node.raft.lead_transferee.is_some());
            round.reads.into_iter().for_each(|(ticket, read)| self.serve(ticket, read));
        }
    }

    pub(super) fn tick_reads(&mut self) {
        let now = Instant::now();
        self.reads.hidden_until.retain(|_, until| *until > now);
        if Bug::DeposedLeaderReads.is_on() {
            self.serve_overdue_reads();
        }
    }

    fn serve_overdue_reads(&mut self) {
        if let Some(round) = &mut self.reads.round
            && round.index.is_none()
            && self.ticks > round.began_at_tick + CONFIRMATION_TICKS
        {
            let overdue: Vec<_> = round.reads.drain(..).chain(self.reads.waiting.drain(..)).collect();
            for (ticket, read) in overdue {
                if Bug::DeposedLeaderReads.fires(read.key()) {
                    self.serve(ticket, read)
                } else {
                    self.refuse(ticket)
                }
            }
        }
    }

    pub(super) fn abandon_reads(&mut self) {
        self.reads.hidden_until.clear();
        self.seeded_bugs.unreplicated.clear();
        let unconfirmed = self.reads.round.take().into_iter().flat_map(|round| round.reads);
        for (ticket, _) in unconfirmed.chain(std::mem::take(&mut self.reads.waiting)) {
            self.refuse(ticket);
        }
    }

    fn serve(&mut self, ticket: Ticket, read: Read) {
        let reply = self.read(read);
        self.answer(ticket, reply);
    }

    fn read(&mut self, read: Read) -> Reply {
        match read {
            Read::Get { key } => Reply::Value(self.state.get(&key)),
            Read::List { key } => Reply::List(self.state.list(&key)),
            Read::Poll { key, partition, from } => Reply::Messages(self.poll(&key, partition, from)),
            Read::Committed { key, group } => Reply::Committed(self.state.logs.committed(&key, &group)),
            Read::Changes { key, from } => Reply::Changes(self.state.changes_since(&key, from)),
            Read::Names { key, first, end } => Reply::Names(self.state.names(&key, first..end)),
            Read::Rows { key, steps } => self.state.tables.read(&key, &steps),
            Read::Collection { key, query } => self.state.collections.read(&key, query),
            Read::Membership { .. } => Reply::Membership(self.state.membership()),
            Read::Reserve { key } => self.reserve(&key),
            Read::Lagging { read, .. } => self.uncommitted(&read).unwrap_or_else(|| self.read(*read)),
            Read::Revised(read) => {
                let (key, reply) = (read.key().clone(), self.read(*read));
                self.state.revised(&key, reply)
            }
        }
    }

    fn poll(&self, key: &Blob, partition: Partition, from: u64) -> Messages {
        let mut messages = self.state.logs.poll(key, partition, from);
        let end = self.state.logs.end(key, partition);
        if messages.last().map_or(from, |(offset, _)| offset + 1) == end {
            messages.extend((end..).zip(self.seeded_bugs.unreplicated(key, partition)));
        }
        messages
    }

    fn reserve(&mut self, key: &Blob) -> Reply {
        let now = Instant::now();
        let hidden_until = &mut self.reads.hidden_until;
        match self.state.messages(key).find(|m| hidden_until.get(&m.id).is_none_or(|until| *until <= now)) {
            Some(message) => {
                hidden_until.insert(message.id, now + self.setup.redelivery_timeout);
                Reply::Reserved { id: message.id, value: message.value.clone() }
            }
            None => Reply::Value(None),
        }
    }
}
