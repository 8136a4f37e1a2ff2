//! A process's own clock.

use std::sync::{Arc, Mutex, PoisonError};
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

/// The machine's raw monotonic clock, which no time daemon steps or slews. A faulty kernel or hypervisor still
/// can, so each reading is checked against the process's previous one.
#[derive(Clone, Default)]
pub struct Clock {
    distortion: Distortion,
    simulation: Option<Arc<Simulation<dyn TimeSource>>>,
}

/// A simulation's time, in place of the machine's.
pub trait TimeSource: Send + Sync {
    fn nanos(&self) -> i64;
}

struct Simulation<S: ?Sized> {
    /// Apart from the process's, so that no simulation depends on another.
    readings: Mutex<Monotonic>,
    source: S,
}

impl Clock {
    pub fn new(distortion: Distortion) -> Clock {
        Clock::default().distorted(distortion)
    }

    pub fn simulated(source: impl TimeSource + 'static) -> Clock {
        let simulation = Simulation { readings: Mutex::new(Monotonic::new()), source };
        Clock { distortion: Distortion::default(), simulation: Some(Arc::new(simulation)) }
    }

    /// The same source of time, with this distortion in place of any other.
    pub fn distorted(&self, distortion: Distortion) -> Clock {
        Clock { distortion, simulation: self.simulation.clone() }
    }

    /// Whether time passes only as a simulation lets it, so that no thread may wait for it.
    pub fn is_simulated(&self) -> bool {
        self.simulation.is_some()
    }

    pub fn now(&self) -> Local {
        let readings = self.simulation.as_ref().map_or(&READINGS, |simulation| &simulation.readings);
        let mut readings = readings.lock().unwrap_or_else(PoisonError::into_inner);
        let raw = self.simulation.as_ref().map_or_else(machine_nanos, |simulation| simulation.source.nanos());
        self.distortion.apply(readings.next(raw))
    }

    /// How many times this process has seen the machine's clock go backwards.
    pub fn backward_steps() -> u64 {
        READINGS.lock().unwrap_or_else(PoisonError::into_inner).backward_steps
    }
}

fn machine_nanos() -> i64 {
    // Call the C library, so that a test can step the wall clock there and show that it is not used.
    let raw = ClockId::CLOCK_MONOTONIC_RAW.now().expect("Linux has this clock");
    raw.tv_sec() * 1_000_000_000 + raw.tv_nsec()
}

/// The clock is read under this lock, so that readings on different threads have an order to be checked against.
static READINGS: Mutex<Monotonic> = Mutex::new(Monotonic::new());

/// Turns each backward step of a clock into a forward one.
///
/// A clock that steps away and back between two exchanges would otherwise misplace the readings in between, and
/// the exchanges would agree. This way the readings keep their true order, and the next exchange contradicts the
/// drift limit, which leaves those readings only their causal bounds.
///
/// No two readings are equal, even while the clock stands still. One that equalled an exchange's could lie on either side
/// of its stamp.
#[derive(Debug)]
struct Monotonic {
    last_raw: i64,
    last_reading: i64,
    added: i64,
    backward_steps: u64,
}

impl Monotonic {
    /// Far more than a round trip, so that no exchange can mistake the step for drift.
    const FORWARD_STEP_NS: i64 = 1_000_000_000;

    const fn new() -> Monotonic {
        Monotonic { last_raw: i64::MIN, last_reading: i64::MIN, added: 0, backward_steps: 0 }
    }

    /// The reading to use when the clock reads `raw`.
    fn next(&mut self, raw: i64) -> i64 {
        if raw < self.last_raw {
            self.added += self.last_raw - raw + Self::FORWARD_STEP_NS;
            self.backward_steps += 1;
        }
        self.last_raw = raw;
        self.last_reading = (raw + self.added).max(self.last_reading + 1);
        self.last_reading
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

#[cfg(test)]
mod tests {
    use history::Time;
    use proptest::prelude::*;

    use super::*;
    use crate::{Exchange, Timeline};

    const MS: i64 = 1_000_000;

    proptest! {
        /// The clock is read every millisecond, and an exchange takes one in each hundred.
        #[test]
        fn bounds_hold_when_a_clock_steps_away_and_back(
            from in 1..400i64,
            lasts in 1..300i64,
            size in prop_oneof![2..50i64, 50..5000i64],
            is_ahead: bool,
        ) {
            let step = if is_ahead { size } else { -size };
            let raw = |now: i64| (now + if (from..from + lasts).contains(&now) { step } else { 0 }) * MS;
            let (mut clock, mut timeline) = (Monotonic::new(), Timeline::default());
            let readings: Vec<Local> = (0..=1001).map(|now| Local(clock.next(raw(now)))).collect();
            for now in (0..=1000).step_by(100) {
                let (sent, received) = (readings[now], readings[now + 1]);
                timeline.push(Exchange { sent, received, stamp: Time(now as i64 * MS + MS / 2), leap_ns: 0 })?;
            }
            prop_assert_eq!(clock.backward_steps, 1);
            for now in 1..900 {
                let Some(bounds) = timeline.bounds(readings[now as usize]) else { panic!("no bounds at {now} ms") };
                prop_assert!((bounds.earliest.0..=bounds.latest.0).contains(&(now * MS)), "{now} ms: {bounds:?}");
            }
        }
    }

    /// Two exchanges fall within the stall, so the readings around them would all be equal.
    #[test]
    fn causal_bounds_hold_when_a_clock_stands_still() {
        let raw = |now: i64| if (150..350).contains(&now) { 150 * MS } else { now * MS };
        let (mut clock, mut timeline) = (Monotonic::new(), Timeline::default());
        let readings: Vec<Local> = (0..=601).map(|now| Local(clock.next(raw(now)))).collect();
        for now in (0..=600).step_by(100) {
            let (sent, received) = (readings[now], readings[now + 1]);
            timeline
                .push(Exchange { sent, received, stamp: Time(now as i64 * MS + MS / 2), leap_ns: 0 })
                .unwrap();
        }
        for now in 1..500 {
            let bounds = timeline.causal_bounds(readings[now as usize], readings[now as usize]).unwrap();
            assert!((bounds.earliest.0..=bounds.latest.0).contains(&(now * MS)), "{now} ms: {bounds:?}");
        }
    }
}
