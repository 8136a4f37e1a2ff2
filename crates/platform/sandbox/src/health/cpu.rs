//! How much of the CPU time that a run wanted it got, where the rest went to something outside the run.
//!
//! The run is this process and its descendants. A hypervisor's steal, a cgroup's quota and other processes each take a share.
//! The run's threads also wait for each other, and a store that spins must not excuse itself, so their waits count only as
//! far as other processes had the processors. A node that a fault has stopped waits for nothing.
//! See `journal/starved-time.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use results::starvation::CALM_PERCENT;
use serde::{Deserialize, Serialize};

use super::cpu_time::{CpuTime, Usage};
use crate::lock;

const SLEEP: Duration = Duration::from_millis(50);
/// The kernel counts a processor's time in ticks of 10 ms.
const MIN_SAMPLE: Duration = Duration::from_millis(200);
/// Reading a thread's counters takes about a fiftieth of this.
const SAMPLE_TIME_A_THREAD: Duration = Duration::from_millis(1);
/// For a controller that takes over. They cover at least 50 s.
const SAMPLES_KEPT: usize = 256;

/// A sample in which the run was starved. Ages need no clock that the sender and the receiver share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StarvedSample {
    pub began_ago: Duration,
    pub ended_ago: Duration,
    pub share_percent: u8,
    pub latest_wakeup: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CpuReport {
    /// Oldest first.
    pub starved: Vec<StarvedSample>,
    /// How many starved samples there have been.
    pub count: u64,
    /// The age of the last sample's end, starved or not.
    pub measured_ago: Duration,
}

pub struct CpuMeter {
    /// The longest that a sleeping thread has overslept since the last sample.
    latest_wakeup: Arc<Mutex<Duration>>,
    samples: Mutex<Samples>,
}

struct Samples {
    last: CpuTime,
    /// Each one's beginning, end, share and latest wake-up.
    starved: VecDeque<(Instant, Instant, u8, Duration)>,
    count: u64,
}

impl CpuMeter {
    pub fn start() -> io::Result<CpuMeter> {
        let latest_wakeup = Arc::<Mutex<Duration>>::default();
        let shared = Arc::downgrade(&latest_wakeup);
        thread::Builder::new().name("health-cpu".into()).spawn(move || {
            let mut woke = Instant::now();
            loop {
                thread::sleep(SLEEP);
                let late = std::mem::replace(&mut woke, Instant::now()).elapsed().saturating_sub(SLEEP);
                let Some(latest) = shared.upgrade() else { return };
                let mut latest = lock(&latest);
                *latest = late.max(*latest);
            }
        })?;
        let samples = Samples { last: CpuTime::read(), starved: VecDeque::new(), count: 0 };
        Ok(CpuMeter { latest_wakeup, samples: Mutex::new(samples) })
    }

    /// Ends the current sample, unless it is too short, and reports the starved ones after the first `known`.
    pub fn report(&self, known: u64) -> CpuReport {
        let samples = &mut *lock(&self.samples);
        let threads = u32::try_from(samples.last.threads()).unwrap_or(u32::MAX);
        if samples.last.at.elapsed() >= MIN_SAMPLE.max(SAMPLE_TIME_A_THREAD * threads) {
            let before = std::mem::replace(&mut samples.last, CpuTime::read());
            let (usage, wakeup) =
                (samples.last.since(&before), std::mem::take(&mut *lock(&self.latest_wakeup)));
            let share = share(usage);
            let percent = (100.0 * share) as u8;
            if percent < CALM_PERCENT {
                // The run's own threads may have caused the rest of a delay.
                let taken = Duration::from_secs_f64(usage.elapsed * (1.0 - share));
                samples.starved.push_back((before.at, samples.last.at, percent, wakeup.min(taken)));
                samples.starved.drain(..samples.starved.len().saturating_sub(SAMPLES_KEPT));
                samples.count += 1;
            }
        }
        // A caller that knows of more has counted those of an earlier agent.
        let new = samples.count.checked_sub(known).unwrap_or(samples.count) as usize;
        let starved = samples.starved.iter().skip(samples.starved.len().saturating_sub(new));
        let starved = starved.map(|&(began, ended, share_percent, latest_wakeup)| StarvedSample {
            began_ago: began.elapsed(),
            ended_ago: ended.elapsed(),
            share_percent,
            latest_wakeup,
        });
        CpuReport {
            starved: starved.collect(),
            count: samples.count,
            measured_ago: samples.last.at.elapsed(),
        }
    }
}

/// From 0 to 1.
fn share(Usage { elapsed, cores, busy, stolen, own, waited, quota, throttled }: Usage) -> f64 {
    let left = |lost: f64, whole: f64| if lost > 0.0 { (1.0 - lost / whole).max(0.0) } else { 1.0 };
    // A processor that is nearly idle has a high ratio of steal, and loses next to nothing.
    let of_host = left(stolen, busy.max(elapsed));
    let of_quota = left(throttled, throttled + quota * elapsed);
    // The run lost no more to its neighbours than they used, nor than its threads waited, whether together or in turn.
    let bounds = [
        left(busy - stolen - own, cores * elapsed - stolen),
        left(waited, own + waited),
        left(waited, elapsed),
    ];
    of_host * of_quota * bounds.into_iter().fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: Usage = Usage {
        elapsed: 1.0,
        cores: 1.0,
        busy: 0.0,
        stolen: 0.0,
        own: 0.0,
        waited: 0.0,
        quota: 0.0,
        throttled: 0.0,
    };

    fn percent(usage: Usage) -> u8 {
        (100.0 * share(usage)).round() as u8
    }

    #[test]
    fn steal_a_quota_and_a_neighbour_each_take_their_share() {
        assert_eq!(percent(Usage { busy: 1.0, stolen: 0.6, own: 0.4, ..IDLE }), 40);
        assert_eq!(percent(Usage { cores: 32.0, busy: 2.0, stolen: 1.0, own: 1.0, ..IDLE }), 50);
        assert_eq!(percent(Usage { busy: 0.25, own: 0.25, quota: 0.25, throttled: 0.75, ..IDLE }), 25);
        assert_eq!(percent(Usage { busy: 1.0, own: 0.45, waited: 3.0, ..IDLE }), 45);
        assert_eq!(percent(Usage { cores: 4.0, busy: 4.0, own: 1.0, waited: 1.0, ..IDLE }), 50);
    }

    #[test]
    fn a_store_that_spins_starves_nobody_and_neither_does_a_neighbour_that_nobody_waits_for() {
        assert_eq!(percent(IDLE), 100);
        assert_eq!(percent(Usage { busy: 1.0, own: 1.0, waited: 99.0, ..IDLE }), 100);
        assert_eq!(percent(Usage { cores: 32.0, busy: 30.0, own: 2.0, waited: 0.02, ..IDLE }), 99);
        assert_eq!(percent(Usage { busy: 0.02, stolen: 0.01, own: 0.01, ..IDLE }), 99);
    }
}
