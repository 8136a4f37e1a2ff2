//! Throughput and latency over time, in a size that does not grow with the length of the run.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Op, Outcome, Skew, Time};
use record::Timed;
use serde::{Deserialize, Serialize};

use crate::ranges::{LONGEST, MAX_COUNT, require};

const POINTS: u32 = 2000;
const FINEST_STEP: Duration = Duration::from_millis(100);
/// Latencies are counted in bins, this many to each doubling, so a quantile is right within 9%.
const BINS_PER_DOUBLING: u32 = 4;

/// Operations by when they began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    step_ns: i64,
    points: BTreeMap<i64, Point>,
    /// The operations that may never have been sent, and so are no load at any time.
    #[serde(default)]
    pub(crate) unplaced: Point,
}

/// The operations that began within one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub ok: u64,
    pub failed: u64,
    pub unknown: u64,
    /// The widest skew bound of any of them.
    #[serde(default)]
    pub max_skew: Skew,
    /// A histogram of the latencies of the `ok` operations.
    latencies: Vec<u64>,
}

impl Series {
    pub fn for_run_of(duration: Duration) -> Series {
        Series {
            step_ns: (duration / POINTS).max(FINEST_STEP).as_nanos() as i64,
            points: BTreeMap::new(),
            unplaced: Point::default(),
        }
    }

    /// For a series that was read from a file.
    pub(crate) fn check_ranges(&self) -> anyhow::Result<()> {
        require(self.step_ns > 0 && self.step() <= LONGEST, "step_ns")?;
        require(
            self.points.keys().all(|step| step.checked_mul(self.step_ns).is_some()),
            "the time of a point",
        )?;
        let counts = self
            .points
            .values()
            .flat_map(|it| [it.ok, it.failed, it.unknown].into_iter().chain(it.latencies.iter().copied()));
        require(counts.fold(0, u64::saturating_add) <= MAX_COUNT, "a count of operations")?;
        require(self.points.values().all(|point| point.latencies.len() <= bin(u64::MAX) + 1), "a latency")
    }

    pub fn step(&self) -> Duration {
        Duration::from_nanos(self.step_ns.unsigned_abs())
    }

    /// Each step in which anything began, in order, with the time at which it starts.
    pub fn points(&self) -> impl Iterator<Item = (Time, &Point)> {
        self.points.iter().map(|(step, point)| (Time(step * self.step_ns), point))
    }

    /// The whole steps from `from` to `until`, the empty ones too.
    pub fn between(&self, from: Time, until: Time) -> impl Iterator<Item = &Point> {
        static EMPTY: Point =
            Point { ok: 0, failed: 0, unknown: 0, max_skew: Skew(0), latencies: Vec::new() };
        (from.0 / self.step_ns + 1..until.0 / self.step_ns)
            .map(|step| self.points.get(&step).unwrap_or(&EMPTY))
    }

    /// How long each stretch lasted in which nothing began, from `from` to `until`.
    pub fn silences(&self, from: Time, until: Time) -> Vec<Duration> {
        let begun: Vec<u64> = self.between(from, until).map(Point::total).collect();
        begun.split(|&begun| begun > 0).map(|silent| self.step() * silent.len() as u32).collect()
    }

    pub fn note(&mut self, mut ops: &[Timed]) {
        // Consecutive operations mostly share a step, and so one lookup.
        while let Some(first) = ops.first() {
            let step = first.op.start.0.div_euclid(self.step_ns);
            let (point, from) = (self.points.entry(step).or_default(), step.wrapping_mul(self.step_ns));
            let is_within = |op: &Op| (op.start.0.wrapping_sub(from) as u64) < self.step_ns as u64;
            while let Some((Timed { op, orphan, .. }, rest)) = ops.split_first()
                && is_within(op)
            {
                if *orphan && !op.is_ok() {
                    self.unplaced.note(op)
                } else {
                    point.note(op)
                }
                ops = rest;
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Series) {
        self.unplaced.add(&other.unplaced);
        for (&step, point) in &other.points {
            self.points.entry(step).or_default().add(point);
        }
    }
}

impl Point {
    pub fn total(&self) -> u64 {
        self.ok + self.failed + self.unknown
    }

    /// The latency that this share of the `ok` operations stayed within.
    pub fn latency(&self, quantile: f64) -> Option<Duration> {
        let (wanted, mut counted) = ((quantile * self.ok as f64).ceil().max(1.0) as u64, 0);
        let bin = self.latencies.iter().position(|count| {
            counted += count;
            counted >= wanted
        })?;
        let (doublings, part) = (bin as u32 / BINS_PER_DOUBLING, bin as u32 % BINS_PER_DOUBLING);
        let middle = 1.0 + (f64::from(part) + 0.5) / f64::from(BINS_PER_DOUBLING);
        Some(Duration::from_secs_f64(1e-6 * middle * 2f64.powi(doublings as i32)))
    }

    pub fn add(&mut self, other: &Point) {
        self.ok += other.ok;
        self.failed += other.failed;
        self.unknown += other.unknown;
        self.max_skew = self.max_skew.max(other.max_skew);
        for (bin, &count) in other.latencies.iter().enumerate() {
            self.count_latency(bin, count);
        }
    }

    fn note(&mut self, op: &Op) {
        self.max_skew = self.max_skew.max(op.skew);
        match op.outcome {
            Outcome::Ok { end, .. } => {
                self.ok += 1;
                self.count_latency(bin(end.0.abs_diff(op.start.0)), 1);
            }
            Outcome::Failed => self.failed += 1,
            Outcome::Unknown => self.unknown += 1,
        }
    }

    fn count_latency(&mut self, bin: usize, count: u64) {
        if self.latencies.len() <= bin {
            self.latencies.resize(bin + 1, 0);
        }
        self.latencies[bin] += count;
    }
}

fn bin(nanos: u64) -> usize {
    let micros = (nanos / 1000).max(1);
    let doublings = micros.ilog2();
    let part = ((micros - (1 << doublings)) * u64::from(BINS_PER_DOUBLING)) >> doublings;
    (doublings * BINS_PER_DOUBLING) as usize + part as usize
}
