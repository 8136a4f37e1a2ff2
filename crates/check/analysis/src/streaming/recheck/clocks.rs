//! Checks a violated key again without trusting the clocks, once any of them has broken the drift limit.
//!
//! Skew bounds assume that no clock strays and returns between two exchanges. A clock that has broken the limit once
//! may have done that unseen at any other time, and an exchange can't show whether the driver's clock or the reference
//! broke it. So every operation is widened to its causal bounds, which assume only that no clock runs backwards, and
//! the time that the timeline may have lost is added back. That can only make a history easier to satisfy.

use clock::Stall;
use history::{Model, Op, Outcome};
use record::{Margin, Summary};
use rustc_hash::FxHashMap;

use crate::KeyVerdict;

pub(super) struct SuspectClocks {
    /// The stream with the most contradictions, and how many it has.
    worst: (String, u64),
    stalls: Vec<Stall>,
}

impl SuspectClocks {
    /// `None` if every clock kept the drift limit.
    pub fn of(streams: &[Summary], model: Model) -> Option<SuspectClocks> {
        let worst = streams.iter().max_by_key(|stream| stream.contradictions)?;
        // Only a group model can have a rule about a duration. For the others, lost time would only hide violations.
        let stalls = streams.iter().flat_map(|stream| &stream.stalls).filter(|_| model.group().is_some());
        (worst.contradictions > 0).then(|| SuspectClocks {
            worst: (worst.stream.to_string(), worst.contradictions),
            stalls: stalls.copied().collect(),
        })
    }

    /// The violation that `decide` finds in the widened history, shown with the record's own times.
    pub fn find_violation(
        &self,
        ops: &[(Op, Margin)],
        decide: impl FnOnce(&[Op]) -> KeyVerdict,
    ) -> Option<KeyVerdict> {
        let widened: Vec<Op> = ops.iter().map(|(op, margin)| self.widen(op.clone(), *margin)).collect();
        let mut key_verdict = decide(&widened);
        let KeyVerdict::Violated { witness, .. } = &mut key_verdict else { return None };
        let mut shown: FxHashMap<_, _> = witness.iter_mut().map(|op| (op.id, op)).collect();
        for (recorded, _) in ops {
            let Some(op) = shown.get_mut(&recorded.id) else { continue };
            op.start = recorded.start;
            if let (Outcome::Ok { end, .. }, Some(recorded)) = (&mut op.outcome, recorded.end()) {
                *end = recorded;
            }
        }
        Some(key_verdict)
    }

    /// The verdict on a key whose violation rests on the clocks.
    pub fn withdrawal(&self) -> KeyVerdict {
        let (stream, times) = (&self.worst.0, history::count(self.worst.1, "time"));
        KeyVerdict::Unknown {
            reason: format!(
                "its history is illegal only if the tester's clocks were right, and the clock of {stream} or the \
                 reference broke the drift limit {times}; check those machines' clocks, and run the plan again"
            ),
        }
    }

    fn widen(&self, mut op: Op, margin: Margin) -> Op {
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
