//! The times of a run's operations once any of its clocks has broken the drift limit.
//!
//! Skew bounds assume that no clock strays and returns between two exchanges. A clock that has broken the limit once
//! may have done that unseen at any other time, and an exchange can't show whether the driver's clock or the reference
//! broke it. So every operation is widened to its causal bounds, which assume only that no clock runs backwards, and
//! the time that the timeline may have lost is added back. That can only make a history easier to satisfy.

use clock::Stall;
use history::{Model, Op, Outcome};

use crate::{Margin, StreamId, Summary};

pub struct SuspectClocks {
    /// The stream with the most contradictions.
    pub worst: StreamId,
    /// How many that stream has.
    pub contradictions: u64,
    stalls: Vec<Stall>,
}

impl SuspectClocks {
    /// `None` if every clock kept the drift limit.
    pub fn of(streams: &[Summary], model: Model) -> Option<SuspectClocks> {
        let worst = streams.iter().max_by_key(|stream| stream.contradictions)?;
        // Only a group model can have a rule about a duration. For the others, lost time would only hide violations.
        let stalls = streams.iter().flat_map(|stream| &stream.stalls).filter(|_| model.group().is_some());
        (worst.contradictions > 0).then(|| SuspectClocks {
            worst: worst.stream,
            contradictions: worst.contradictions,
            stalls: stalls.copied().collect(),
        })
    }

    /// Gives a recorded operation the times that hold whatever the clocks did.
    pub fn widen(&self, mut op: Op, margin: Margin) -> Op {
        if let Margin::Causal(widths) = margin {
            widths.widen(&mut op);
        }
        let (earliest, latest) = (op.earliest(), op.latest());
        op.start.0 = op.start.0.saturating_add_unsigned(self.lost(|stall| stall.until.exact() < earliest));
        if let Outcome::Ok { end, .. } = &mut op.outcome {
            end.0 = end.0.saturating_add_unsigned(self.lost(|stall| stall.from.exact() <= latest));
        }
        op
    }

    fn lost(&self, counts: impl Fn(&Stall) -> bool) -> u64 {
        self.stalls
            .iter()
            .filter(|stall| counts(stall))
            .map(|stall| stall.lost_ns)
            .fold(0, u64::saturating_add)
    }
}
