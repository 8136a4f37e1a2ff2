//! The witness of a queue that lost more messages than its unknown dequeues can have taken.
//!
//! Such a witness needs one message more than there are unknown dequeues, which after hours is tens of thousands, and
//! trying to remove each takes quadratic time. So it is built by counting, and is minimal by construction: without any
//! one of its messages, the unknown dequeues take the rest.

use history::{Call, Op};

use super::Queue;
use crate::values::{seen, written};

impl Queue<'_> {
    /// The shortest such witness, if there is one.
    pub(super) fn mass_loss(&self) -> Option<Vec<u32>> {
        let indexed = || (0..).zip(self.ops).filter(|(_, op)| op.is_ok());
        let is_lost =
            |&(index, op): &(u32, &Op)| written(op).is_some() && self.dequeues_of(index).next().is_none();
        let mut lost: Vec<u32> = indexed().filter(is_lost).map(|(index, _)| index).collect();
        let span = |index: u32| self.spans[index as usize];
        lost.sort_unstable_by_key(|&index| span(index).end);

        // Whatever was enqueued before the message that a dequeue delivers, or before it finds none, has left by then.
        let culprits = indexed().filter(|(_, op)| op.call == Call::Dequeue).filter_map(|(dequeue, op)| {
            let enqueue =
                seen(op).first().map(|value| self.enqueues.get(value).copied().ok_or(())).transpose().ok()?;
            let excuses =
                self.unknown_dequeues.partition_point(|unknown| !span(dequeue).precedes(unknown.span));
            let passer = span(enqueue.unwrap_or(dequeue));
            let is_sound = !span(dequeue).precedes(passer) && span(*lost.get(excuses)?).precedes(passer);
            is_sound.then_some((excuses, enqueue, dequeue))
        });
        let (excuses, enqueue, dequeue) = culprits.min()?;
        Some(lost[..=excuses].iter().copied().chain(enqueue).chain([dequeue]).collect())
    }
}
