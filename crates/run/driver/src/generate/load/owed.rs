//! The load's requests for [obligations](crate::availability::owed) that its own draws have not met.

use history::{Class, Feature};
use results::obligations::Obligation;
use tokio::time::Instant;

use super::Load;
use crate::availability::owed::Due;
use crate::engine::job::{Intent, Job};
use crate::engine::lanes::Lanes;
use crate::generate::generator::Draw;

/// So many requests for one obligation may be turned into a read that keeps a value from being overwritten unseen.
const CAREFUL_REQUESTS: u32 = 3;

impl Load {
    /// The next request that is due for an obligation. It is beyond the plan's rate.
    pub(super) fn owed(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        loop {
            let due = self.worker_context.owed.lock().take_due()?;
            if let Some(job) = self.request_for(due, lanes, now) {
                return Some(job);
            }
        }
    }

    /// `None` if no node can take the request now.
    fn request_for(&mut self, due: Due, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let Due { obligation, earlier } = due;
        let shard =
            self.shard_keys.shard_for(obligation, lanes, &mut self.rng).filter(|_| lanes.shard_count() > 1);
        let mut key = shard.and_then(|shard| self.shard_keys.key_in(shard, &mut self.rng));
        let mut intent = self.intent_for(obligation);
        if obligation == Obligation::Class(Class::Feature(Feature::Delivery)) {
            // Another driver may have taken the messages that this one knows of, so every second request adds one.
            key = self.generator.queue_with_a_message().filter(|_| earlier.is_multiple_of(2));
            intent = if key.is_some() { Intent::Dequeue } else { Intent::Enqueue };
        }
        let Draw { key, intent, .. } =
            self.generator.draw_as(intent, key, earlier < CAREFUL_REQUESTS, self.elapsed);
        // A queue's replacement may be in another shard.
        let queues = self.worker_context.shared_queues.as_ref().filter(|_| shard.is_none());
        let key = queues.map_or(key, |queues| queues.lock().route(key, intent, self.elapsed));
        let node = if let Obligation::Node(node) = obligation { Some(node) } else { None };
        let node = node.filter(|node| lanes.nodes_of(key).contains(node));
        let permit = match node {
            _ if self.paused.is_some() => lanes.regardless(node, key, intent, now),
            Some(node) => lanes.only(node, key, intent, now)?,
            None => lanes.any(key, intent, now)?,
        };
        if let Obligation::Class(size @ Class::Size(_)) = obligation {
            self.wanted_size = intent.carries_a_value().then_some((size, Some(due)));
        }
        self.generator.issued(key);
        self.generator.sending(key, intent);
        Some(self.sampled(self.job(key, intent, permit)))
    }

    fn intent_for(&self, obligation: Obligation) -> Intent {
        let classifier = &self.worker_context.classifier;
        let kind = if let Obligation::Class(class) = obligation { classifier.kind_of(class) } else { None };
        match kind {
            Some("cas") => Intent::Cas { expect: None },
            Some("delete") => Intent::Delete,
            _ => self.retries.intent(self.has_reads && !classifier.writes(obligation)),
        }
    }
}
