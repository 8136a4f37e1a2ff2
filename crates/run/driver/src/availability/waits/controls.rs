//! How often the store answers a request whose key was not already failing.
//!
//! Those requests are the controls for the probes of a key that waits. They fail as often as the probes do if the store
//! fails at random, and hardly ever if only some of its shards are down. Retries can't show that, since they go to the
//! keys that failed.

use std::collections::VecDeque;
use std::time::Duration;

use results::event_log::Controls;
use tokio::time::Instant;

use super::{Kind, Outcome, SILENCE, Subject, Waits};
use crate::bounded::push_within;

/// The verdict leaves out a piece that began before the store was ready, and a recovery window may be brief.
const PIECE: Duration = Duration::from_millis(50);

/// The controls that were settled between two times.
pub type Piece = (Instant, Instant, Controls);

pub(super) struct ControlCounts {
    since: Instant,
    current: Controls,
    earlier: VecDeque<Piece>,
}

impl ControlCounts {
    pub fn since(since: Instant) -> ControlCounts {
        ControlCounts { since, current: Controls::default(), earlier: VecDeque::new() }
    }

    fn has_answer(&self) -> bool {
        self.current.all().answered > 0 || self.current.recoveries > 0
    }

    fn cut(&mut self, now: Instant) -> Piece {
        (std::mem::replace(&mut self.since, now), now, std::mem::take(&mut self.current))
    }
}

impl Waits {
    /// Whether a request for `subject` that is `issued` then follows one that has failed or hangs.
    pub fn is_failing(&self, subject: Subject, issued: Instant) -> bool {
        let wait = self.position(subject).map(|index| &self.waits[index]);
        wait.is_some_and(|wait| wait.has_failed || issued >= wait.since + SILENCE)
    }

    /// The pieces that have not been taken yet. The last ends `now`, and may be empty.
    pub fn take_controls(&mut self, now: Instant) -> Vec<Piece> {
        let last = self.controls.cut(now);
        self.controls.earlier.drain(..).chain([last]).collect()
    }

    pub(super) fn count_control(
        &mut self,
        subject: Subject,
        issued: Instant,
        outcome: Outcome,
        now: Instant,
    ) {
        let is_retry = self.is_failing(subject, issued);
        // A final request also waits as one for any key.
        if subject.key.is_none() || is_retry && outcome != Outcome::Served {
            return;
        }
        let ends_a_silence = outcome != Outcome::Failed && !self.controls.has_answer();
        if ends_a_silence && now - self.controls.since >= PIECE {
            self.keep_piece(now);
        }
        let Controls { writes, others, recoveries } = &mut self.controls.current;
        let tally = if subject.kind == Kind::Write { writes } else { others };
        let count = match outcome {
            _ if is_retry => recoveries,
            Outcome::Failed => &mut tally.failed,
            Outcome::Served | Outcome::Answered => &mut tally.answered,
        };
        *count = count.saturating_add(1);
    }

    /// One limit's pieces are kept, in case the store becomes overdue.
    fn keep_piece(&mut self, now: Instant) {
        let piece = self.controls.cut(now);
        if piece.2 != Controls::default() {
            push_within(&mut self.controls.earlier, piece, self.limit.div_duration_f64(PIECE) as usize + 1);
        }
    }

    /// A time with no answer is one piece however long it is, so that it does not displace the controls before it.
    pub(super) fn tick_controls(&mut self, now: Instant) {
        if self.controls.has_answer() && now - self.controls.since >= PIECE {
            self.keep_piece(now);
        }
    }
}
