//! How much of the CPU time that a run wanted it got, where the rest went to something outside the run.
//!
//! The run is this process and its descendants. A hypervisor's steal, a cgroup's quota and other processes each take a share.
//! The run's threads also wait for each other, and a store that spins must not excuse itself, so their waits count only as
//! far as other processes had the processors. A node that a fault has stopped waits for nothing.
//! See `journal/starved-time.md`.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use history::NodeId;
use results::starvation::{CALM_PERCENT, STALL};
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
    pub store_delay: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CpuReport {
    /// Oldest first.
    pub starved: Vec<StarvedSample>,
    /// How many starved samples there have been.
    pub count: u64,
    /// The age of the last sample's end, starved or not.
    pub measured_ago: Duration,
    /// For how long each node has been kept from running, in all the starved samples so far.
    #[serde(default)]
    pub node_delays: Vec<(NodeId, Duration)>,
}

pub struct CpuMeter {
    /// The longest that a sleeping thread has overslept since the last sample.
    latest_wakeup: Arc<Mutex<Duration>>,
    samples: Mutex<Samples>,
}

struct Samples {
    last: CpuTime,
    /// Each one's beginning, end, share, latest wake-up and delay of the store.
    starved: VecDeque<(Instant, Instant, u8, Duration, Duration)>,
    count: u64,
    node_delays: BTreeMap<NodeId, Duration>,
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
        let samples = Samples {
            last: CpuTime::read(),
            starved: VecDeque::new(),
            count: 0,
            node_delays: BTreeMap::new(),
        };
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
            if let Some((percent, wakeup)) = starvation(usage, wakeup) {
                samples.starved.push_back((
                    before.at,
                    samples.last.at,
                    percent,
                    wakeup,
                    store_delay(usage, percent, wakeup),
                ));
                samples.starved.drain(..samples.starved.len().saturating_sub(SAMPLES_KEPT));
                samples.count += 1;
                for (node, [store, store_waited]) in samples.last.of_nodes_since(&before) {
                    let delay = store_delay(Usage { store, store_waited, ..usage }, percent, wakeup);
                    *samples.node_delays.entry(node).or_default() += delay;
                }
            }
        }
        // A caller that knows of more has counted those of an earlier agent.
        let new = samples.count.checked_sub(known).unwrap_or(samples.count) as usize;
        let starved = samples.starved.iter().skip(samples.starved.len().saturating_sub(new));
        let starved =
            starved.map(|&(began, ended, share_percent, latest_wakeup, store_delay)| StarvedSample {
                store_delay,
                began_ago: began.elapsed(),
                ended_ago: ended.elapsed(),
                share_percent,
                latest_wakeup,
            });
        CpuReport {
            starved: starved.collect(),
            count: samples.count,
            measured_ago: samples.last.at.elapsed(),
            node_delays: samples.node_delays.clone().into_iter().collect(),
        }
    }
}

/// The share in percent, and how much of the latest `wakeup` the run did not cause. `None` if the machine was calm.
fn starvation(usage: Usage, wakeup: Duration) -> Option<(u8, Duration)> {
    let Usage { elapsed, cores, busy, stolen, own, waited, store, store_waited, quota, throttled } = usage;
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
    let of_run = of_host * of_quota * bounds.into_iter().fold(0.0, f64::max);
    // The tester's polls and heartbeats cost as much as ever, so a store that wants more has only what they leave.
    let of_store = (of_run * left(own - store, own)).max(of_host * left(store_waited, elapsed)).min(of_run);
    // A thread that wakes also queues behind each of the store's that is ready to run.
    let queued = ((store + store_waited) / (cores.max(1.0) * elapsed)).max(1.0);
    let wakeup = wakeup.div_f64(queued).min(Duration::from_secs_f64(elapsed * (1.0 - of_run)));
    (100.0 * of_run < CALM_PERCENT.into()).then_some(((100.0 * of_store).round() as u8, wakeup))
}

/// For how long the store was kept from running, in a sample with that share and that latest `wakeup`.
fn store_delay(usage: Usage, percent: u8, wakeup: Duration) -> Duration {
    let Usage { elapsed, busy, stolen, store, store_waited, .. } = usage;
    let of_host = if busy > stolen { store * stolen / (busy - stolen) } else { 0.0 };
    let of_stall = if wakeup >= STALL { wakeup.as_secs_f64() } else { 0.0 };
    let most = elapsed * f64::from(100 - percent) / 100.0;
    Duration::from_secs_f64((store_waited + of_host).max(of_stall).clamp(0.0, most))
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
        store: 0.0,
        store_waited: 0.0,
        quota: 0.0,
        throttled: 0.0,
    };

    fn percent(usage: Usage) -> u8 {
        starvation(usage, Duration::ZERO).map_or(100, |(percent, _)| percent)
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
        assert_eq!(percent(Usage { cores: 32.0, busy: 30.0, own: 2.0, waited: 0.02, ..IDLE }), 100);
        assert_eq!(percent(Usage { busy: 0.02, stolen: 0.01, own: 0.01, ..IDLE }), 100);
    }

    #[test]
    fn a_store_that_only_sleeps_is_not_delayed() {
        let halved = Usage { busy: 1.0, stolen: 0.5, own: 0.5, waited: 1.0, ..IDLE };
        let delay = |store, store_waited| {
            store_delay(Usage { store, store_waited, ..halved }, 50, Duration::ZERO).as_millis()
        };
        assert_eq!([delay(0.0, 0.0), delay(0.125, 0.125), delay(0.25, 9.0)], [0, 250, 500]);
    }

    #[test]
    fn a_starved_store_has_what_the_tester_leaves_and_its_own_threads_make_no_stall() {
        let (halved, second) = (Usage { busy: 1.0, own: 0.5, waited: 40.0, ..IDLE }, Duration::from_secs(1));
        assert_eq!(
            starvation(Usage { store: 0.1, store_waited: 0.9, ..halved }, second / 4),
            Some((10, second / 4))
        );
        assert_eq!(
            starvation(Usage { store: 0.5, store_waited: 31.5, ..halved }, second),
            Some((50, second / 32))
        );
    }
}
