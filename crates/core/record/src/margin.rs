//! How far an operation can lie outside the interval that it is checked with.

use clock::{Bounds, Span};
use history::{Moment, Op, Outcome, Time};
use serde::{Deserialize, Serialize};

const MILLISECOND: i128 = 1_000_000;
/// Stands for a margin that is not known, or too long to store. No run lasts that long.
const UNBOUNDED_NS: i64 = 1 << 55;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Margin {
    /// The interval rests on causality alone.
    #[default]
    None,
    /// The interval holds if the clocks kept the drift limit. Widened by this, it holds whatever they did.
    Causal(Widths),
    /// The interval orders the operation exactly among those of its home key. Widened by this, it holds the
    /// operation's true times, which can be compared with a fault's.
    AtHome(Widths),
}

/// In milliseconds and with no padding, so that an operation still fits in two cache lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct Widths {
    before: u16,
    after: u16,
}

impl Widths {
    /// What widens `inner` to `outer`, or without bound if that is not known.
    #[inline]
    pub fn between(inner: Span, outer: Option<Bounds>) -> Widths {
        let Some(Bounds { earliest, latest }) = outer else {
            return Widths { before: u16::MAX, after: u16::MAX };
        };
        let width = |from: Moment, to: Moment| {
            let nanos = (to.0 - from.0).clamp(0, i128::from(u16::MAX) * MILLISECOND) as u64;
            nanos.div_ceil(MILLISECOND as u64) as u16
        };
        Widths {
            before: width(earliest.exact(), inner.start.earliest(inner.skew)),
            after: width(inner.end.latest(inner.skew), latest.exact()),
        }
    }

    /// How much earlier [`widen`](Self::widen) makes an operation begin.
    pub fn before_ns(self) -> i64 {
        nanos(self.before)
    }

    pub fn widen(self, op: &mut Op) {
        op.start = Time(op.start.0.saturating_sub(self.before_ns()));
        if let Outcome::Ok { end, .. } = &mut op.outcome {
            end.0 = end.0.saturating_add(nanos(self.after));
        }
    }
}

fn nanos(width: u16) -> i64 {
    if width == u16::MAX { UNBOUNDED_NS } else { i64::from(width) * MILLISECOND as i64 }
}
