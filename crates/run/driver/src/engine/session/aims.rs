//! A session's step that is *aimed* at an [`Obligation`] which the load has not met.
//!
//! The session steers what every model has in common: the group's shard, the node, and the size of fresh values. The
//! workload's [`step_owed`](super::SessionWorkload::step_owed) only has to choose calls that [suit](Session::suits) the aim.

use std::sync::Arc;

use adapters::Key;
use history::{Call, Class, Listed, NodeId, Value};
use results::obligations::Obligation;

use super::{Session, To};
use crate::availability::shard_keys::TRIES_A_SHARD;

/// How many calls are drawn to find one that suits. The rarest class is one draw in 10 with the default settings.
const DRAWS: usize = 256;

impl<M: Listed> Session<M> {
    /// What this step is for, unless it is one of the load's own.
    pub fn aim(&self) -> Option<Obligation> {
        self.aim
    }

    /// Whether only a call that writes can meet the aim.
    pub fn must_write(&self) -> bool {
        self.aim.is_some_and(|aim| self.shared.worker_context.classifier.writes(aim))
    }

    /// The one kind of operation that can meet the aim, if there is one.
    pub fn aimed_kind(&self) -> Option<&'static str> {
        let Obligation::Class(class) = self.aim? else { return None };
        self.shared.worker_context.classifier.kind_of(class)
    }

    /// Whether a success of this `call` may meet the aim. Any call suits a step that has none.
    pub fn suits(&self, call: &M::Call) -> bool {
        let call = || Call::Group(Arc::new(M::wrap_call(call.clone())));
        self.aim.is_none_or(|aim| self.shared.worker_context.classifier.asks_for(&call(), aim))
    }

    /// The first drawn call that [suits](Self::suits), or else any. One may be possible only after another.
    pub fn draw_suited(&mut self, mut draw: impl FnMut(&mut Self) -> M::Call) -> M::Call {
        let mut call = draw(self);
        for _ in 0..DRAWS {
            if self.suits(&call) {
                break;
            }
            call = draw(self);
        }
        call
    }

    /// Whether calls to this `group` can meet the aim.
    pub(super) fn can_reach_aim(&self, group: Key) -> bool {
        match self.aim {
            Some(Obligation::Shard(shard)) => self.shared.lanes.lock().shard_of(group) == usize::from(shard),
            Some(Obligation::Node(node)) => self.shared.lanes.lock().nodes_of(group).contains(&node),
            _ => true,
        }
    }

    /// A shard whose groups can meet the aim, if it matters which.
    pub(super) fn aimed_shard(&mut self) -> Option<usize> {
        self.shared.shard_keys.lock().shard_for(self.aim?, &self.shared.lanes.lock(), &mut self.rng)
    }

    /// Skips the numbers of groups until the next fresh one is in this `shard`.
    pub(super) fn skip_to_shard(&self, shard: usize) {
        let (lanes, mut next) = (self.shared.lanes.lock(), self.shared.next_group.lock());
        let mut numbers = (*next..).take(TRIES_A_SHARD * lanes.shard_count());
        *next = numbers.find(|&number| lanes.shard_of(Key(number)) == shard).unwrap_or(*next);
    }

    /// The one node that a call must go to, if any.
    pub(super) fn route(&self, to: &To, group: Key) -> Option<NodeId> {
        let aimed = if let Some(Obligation::Node(node)) = self.aim { Some(node) } else { None };
        to.node().or_else(|| aimed.filter(|_| self.can_reach_aim(group)))
    }

    /// Whether a fresh value has the size that the aim or the retry needs.
    pub(super) fn has_wanted_size(&self, value: &Value) -> bool {
        let wanted = match self.aim {
            Some(Obligation::Class(size @ Class::Size(_))) => Some(size),
            _ => self.size_of_retry,
        };
        wanted.is_none_or(|wanted| {
            self.shared.worker_context.classifier.size_of(value).is_none_or(|it| it == wanted)
        })
    }
}
