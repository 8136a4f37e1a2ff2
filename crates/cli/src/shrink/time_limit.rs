//! How much time a search has left, and how much load fits in that.

use std::time::Duration;

use plan::Engine;
use tokio::time::Instant;
use verdict::RunResult;

pub(super) const LONG_TIME: Duration = Duration::from_secs(600);
/// The default in simulation, for each of [`FULL_JOBS`] or more. The rest of the minute is for a last run that outlasts its estimate.
const SIMULATED_TIME: Duration = Duration::from_secs(55);
const FULL_JOBS: u32 = 8;

pub struct TimeLimit {
    pub time: Duration,
    /// What starvation may yet add to that.
    overtime_left: Duration,
    engine: Engine,
    began: Instant,
    /// Sums over the finished runs.
    load: Duration,
    took: Duration,
    cpu: Duration,
}

impl TimeLimit {
    /// With no `time`, the engine's default for so many `jobs`.
    pub fn new(time: Option<Duration>, engine: Engine, jobs: usize) -> TimeLimit {
        let simulated = SIMULATED_TIME * FULL_JOBS / jobs.min(FULL_JOBS as usize) as u32;
        let time = time.unwrap_or(if engine.is_real() { LONG_TIME } else { simulated });
        let (load, took, cpu) = Default::default();
        TimeLimit {
            time,
            overtime_left: hunt::longest_overtime(time),
            engine,
            began: Instant::now(),
            load,
            took,
            cpu,
        }
    }

    /// Counts a run that `began` then, and has just ended. Returns how long it took.
    pub fn note(&mut self, began: Instant, result: &RunResult) -> Duration {
        let took = began.elapsed();
        self.load += seconds(result.load.seconds);
        self.took += took;
        self.cpu += seconds(result.cost.total_cpu_s.unwrap_or_default());
        took
    }

    pub fn extend(&mut self, by: Duration) {
        let by = by.min(self.overtime_left);
        (self.time, self.overtime_left) = (self.time.saturating_add(by), self.overtime_left - by);
    }

    pub fn spent(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn left(&self) -> Duration {
        self.time.saturating_sub(self.spent())
    }

    /// How long a load one job gets through in so much `time`. A simulation's speed depends on its store, rate and machine.
    pub fn load_within(&self, time: Duration) -> Duration {
        match self.engine.is_real() || self.load.is_zero() {
            true => self.engine.load_within(time),
            false => {
                let seconds = time.as_secs_f64() * self.load.div_duration_f64(self.took);
                Duration::try_from_secs_f64(seconds).unwrap_or(time)
            }
        }
    }

    /// How long one job takes over this `load`, at the pace of the runs so far.
    pub fn time_for(&self, load: Duration) -> Duration {
        seconds(load.as_secs_f64() * self.took.div_duration_f64(self.load))
    }

    /// That of the runs so far. Only simulated ones measure it.
    pub fn cpu_seconds(&self) -> Option<f64> {
        self.engine.is_simulated().then_some(self.cpu.as_secs_f64())
    }
}

/// A result's figure, which may be anything in a file that was edited.
pub(super) fn seconds(figure: f64) -> Duration {
    Duration::try_from_secs_f64(figure).unwrap_or_default()
}
