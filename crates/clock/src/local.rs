//! A process's own clock.

use std::time::Duration;

use nix::time::ClockId;
use serde::{Deserialize, Serialize};

/// Nanoseconds on one process's clock. Comparable with that clock's other readings and nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Local(pub i64);

impl Local {
    /// The time since an earlier reading of the same clock.
    pub fn since(self, earlier: Local) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0).max(0).unsigned_abs())
    }
}

/// The machine's raw monotonic clock, which nobody steps and no time daemon slews.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    distortion: Distortion,
}

impl Clock {
    pub fn new(distortion: Distortion) -> Clock {
        Clock { distortion }
    }

    pub fn now(&self) -> Local {
        // Through the C library, where a test can step the wall clock and so show that this is not it.
        let raw = ClockId::CLOCK_MONOTONIC_RAW.now().expect("Linux has this clock");
        self.distortion.apply(raw.tv_sec() * 1_000_000_000 + raw.tv_nsec())
    }
}

/// Makes a clock wrong on purpose, to test that nothing depends on its being right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distortion {
    pub offset_ns: i64,
    /// The clock gains at this rate for a while and then loses at it. A rate that changes sign is
    /// harder to follow than a steady one, and needs no starting point.
    pub drift_ppm: i32,
}

impl Distortion {
    const SWING_NS: i64 = 20_000_000_000;

    /// What the distorted clock reads when the true one reads `raw`.
    pub fn apply(&self, raw: i64) -> Local {
        if self.drift_ppm == 0 {
            return Local(raw + self.offset_ns);
        }
        let from_turn = (raw.rem_euclid(2 * Self::SWING_NS) - Self::SWING_NS).abs();
        Local(raw + self.offset_ns + from_turn * i64::from(self.drift_ppm) / 1_000_000)
    }
}
