//! The messages that an at-least-once audit queue has just passed over.
//!
//! One replica's loss shows only while that replica leads, and the checkers need about a second to see it. By then the next
//! fault would have made another node deliver the message. So a driver's suspicion holds the faults until the checkers have had
//! time to call for a drain. It takes no part in a verdict.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than the checkers wait for a redelivery, with the default plan.
const LIFETIME: Duration = Duration::from_secs(5);
/// Some correct stores pass over messages all the time, and this bounds what they pay.
const MAX_RAISED: u32 = 3;

#[derive(Default)]
pub struct Suspicions {
    /// The message, and when it was first passed over.
    open: Option<(i64, Instant)>,
    /// How many there have been: in queues that had no unknown dequeue, and in others.
    raised: [u32; 2],
}

impl Suspicions {
    pub fn skipped(&mut self, value: i64, follows_unknown_dequeue: bool, now: Instant) {
        let is_new = !self.is_any_fresh(now) && self.open.is_none_or(|(open, _)| open != value);
        let raised = &mut self.raised[usize::from(follows_unknown_dequeue)];
        if is_new && *raised < MAX_RAISED {
            (*raised, self.open) = (*raised + 1, Some((value, now)));
        }
    }

    pub fn delivered(&mut self, value: i64) {
        self.open.take_if(|(open, _)| *open == value);
    }

    pub fn is_any_fresh(&self, now: Instant) -> bool {
        self.open.is_some_and(|(_, since)| now - since < LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspicion_ends_at_the_delivery_or_in_time_and_a_store_that_often_skips_raises_no_more() {
        let (mut suspicions, now) = (Suspicions::default(), Instant::now());
        for value in 0..5 {
            suspicions.skipped(value, true, now);
            assert_eq!(suspicions.is_any_fresh(now), value < 3);
            suspicions.delivered(value);
            assert!(!suspicions.is_any_fresh(now));
        }
        suspicions.skipped(7, false, now);
        assert!(suspicions.is_any_fresh(now + LIFETIME / 2));
        suspicions.skipped(7, false, now + LIFETIME);
        assert!(!suspicions.is_any_fresh(now + LIFETIME));
    }
}
