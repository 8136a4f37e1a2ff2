//! The tester's own settings: its processes, its record and its timeouts. Most plans leave all of this out.

use std::time::Duration;

use bytesize::ByteSize;
use history::Model;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Plan;
use crate::units::{exact_limit, exact_size};

/// The default rate for one process, with room to spare on a machine of one core.
const RATE_PER_DRIVER: u32 = 8_000;
const RATE_PER_RECORDER: u32 = 10_000;
const RATE_PER_CHECKER: u32 = 15_000;
/// The rate that is provisioned for when the plan sets no limit, and the most that is provisioned for by
/// default.
const UNLIMITED_RATE: u32 = 60_000;

/// By default the commit interval is the time between a worker's operations, divided by this.
const COMMITS_PER_TURN: u32 = 5;
const SHORTEST_COMMIT_INTERVAL: Duration = Duration::from_millis(2);
const LONGEST_COMMIT_INTERVAL: Duration = Duration::from_millis(10);

/// The tester's own settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tester {
    /// Processes that host the workers. By default one for each 8,000 op/s, and at least two.
    pub drivers: Option<u32>,
    /// Processes that keep the record. By default one for each 10,000 op/s, and at least `copies` + 1.
    pub recorders: Option<u32>,
    /// Processes that check the keys. By default, one for each 15,000 op/s.
    pub checkers: Option<u32>,
    /// The tester's machines on a fleet. By default one for each driver, recorder and checker, and four more.
    pub machines: Option<u32>,
    /// How many recorders are sent each part of the record.
    pub copies: u32,
    /// How many recorders must sync an operation's start before its request is sent.
    pub quorum: u32,
    /// How long a driver batches records. By default a fifth of `workers / rate`, from 2 to 10 ms.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub commit_interval: Option<Duration>,
    /// Records operations this long before they are sent, up to 250 ms. Use it if the workers limit the rate. It delays the
    /// reads that follow writes.
    // On, the workers carry more where replies are slow. Off because 60 ms saved the nightly plan under 1 µs an operation,
    // and showed a stale follower on 180 keys and not 265. Turn it on if the workers limit the rate, and the store allows
    // no more connections. See journal/recording-ahead.md.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub record_ahead: Option<Duration>,
    /// How many keys are used by a single driver: `none`, `half` or `all`.
    pub home_keys: HomeKeys,
    /// Whether to record every value's bytes, and not only those of damaged values.
    // On, the record has the bytes of intact values too, which no verdict needs; no gain was measured. Off because an
    // operation otherwise takes about 19 bytes, and 150 MB/s of payloads gave a p99 wait of 72 ms against a target of
    // 50. Turn it on to audit the bytes. See journal/record-format.md; the wait is in docs/results/benchmarks.md.
    pub keep_payloads: bool,
    /// Whether to save each key's legal order, for `faultline-verify`.
    pub keep_certificates: bool,
    /// Whether to search each violated key for anomalies of other kinds, as a run does anyway if a violation is known.
    // On, a run lists all that a later build's gate will find, so a hunt turns it on. Off because a run with a violation
    // then reads its record up to five times more. See journal/gate.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub search_violated_keys: bool,
    /// How much of each node's disk is saved after a failure, up to 4 GiB. By default, 256 MiB. Of over 16 nodes, those that did not fail share 16 times that.
    #[serde(serialize_with = "exact_size")]
    #[schemars(with = "crate::schema::Size")]
    pub keep_disks: ByteSize,
    /// Whether every node's disk is saved at the end, in `disks/final`, for a later run's `store.start_from`.
    // On, a later release can be tested on this one's data. Off because it keeps up to 4 GiB for each node of
    // every run. Turn it on for a run whose data is wanted. See journal/commands-inside-nodes.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub save_disks: bool,
    /// The most that one recorder may store.
    // A limit keeps the record from filling a shared disk; no gain was measured. Off because a run ends without a pass
    // once its recorders are full. Set it on a disk that other work needs. No journal entry covers the choice;
    // journal/sabotage.md has what full recorders do.
    #[serde(serialize_with = "exact_limit")]
    #[schemars(with = "Option<crate::schema::Size>")]
    pub recorder_limit: Option<ByteSize>,
    /// The time limit for checking one key.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub key_timeout: Duration,
    /// The memory limit for checking one key. By default, 1 GiB.
    #[serde(serialize_with = "exact_size")]
    #[schemars(with = "crate::schema::Size")]
    pub key_memory: ByteSize,
    /// Time in which the skew bound is above this does not count.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub skew_limit: Duration,
    /// How long the final reads, or the drain, may go without progress.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub final_reads_timeout: Duration,
    /// The most that the load is extended to make up for incidents and for a starved machine.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub max_extension: Duration,
    /// For testing the tester: makes the drivers' clocks wrong.
    // On, one machine can test the skew bounds: with clocks 50 ms apart and drifting, a correct store passed 8 runs of
    // 8. Off because it tests nothing of the store, and a `delay` of 1 ms hid a brief staleness on shared keys in 4
    // runs of 4. Turn it on only to test Faultline. See journal/home-keys.md and journal/clock-bounds.md.
    pub clock_error: ClockError,
}

/// How many of the keys have a home driver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum HomeKeys {
    None,
    /// Half of the keys. The very hottest are in the other half, which all drivers share.
    #[default]
    Half,
    All,
}

/// How wrong the drivers' clocks are made. The drivers are spread evenly over both ranges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ClockError {
    /// The spread of the clocks.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub offset: Duration,
    /// The clocks' greatest drift.
    pub drift_ppm: u32,
    /// An extra delay to the reference clock.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub delay: Duration,
}

/// How many of each role a run has, with the defaults worked out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoleCounts {
    pub drivers: u32,
    pub recorders: u32,
    pub checkers: u32,
    /// The tester's machines on a fleet. Those that host the store's nodes are not counted.
    pub machines: u32,
}

impl Tester {
    /// The most that `keep_disks` may be, and that an agent copies whatever it is asked.
    pub const MAX_KEEP_DISKS: ByteSize = ByteSize::gib(4);
}

impl Default for Tester {
    fn default() -> Self {
        Tester {
            drivers: None,
            recorders: None,
            checkers: None,
            machines: None,
            copies: 2,
            quorum: 2,
            commit_interval: None,
            record_ahead: None,
            home_keys: HomeKeys::default(),
            keep_payloads: false,
            keep_certificates: true,
            search_violated_keys: false,
            keep_disks: ByteSize::mib(256),
            save_disks: false,
            recorder_limit: None,
            key_timeout: Duration::from_secs(30),
            key_memory: ByteSize::gib(1),
            skew_limit: Duration::from_millis(100),
            final_reads_timeout: Duration::from_secs(30),
            max_extension: Duration::from_secs(30 * 60),
            clock_error: ClockError::default(),
        }
    }
}

impl ClockError {
    /// The offset in nanoseconds and the drift in parts per million of driver `index` of `drivers`.
    /// A replacement, numbered beyond them, takes the error of an earlier one.
    pub fn of_driver(&self, index: u32, drivers: u32) -> (i64, f64) {
        let gaps = drivers.saturating_sub(1).max(1);
        let place = f64::from(index % (gaps + 1)) / f64::from(gaps) - 0.5;
        ((place * self.offset.as_nanos() as f64) as i64, 2.0 * place * f64::from(self.drift_ppm))
    }
}

impl Plan {
    /// How much of its disk is kept of a node that has not failed itself.
    pub fn evidence_bytes_per_node(&self) -> u64 {
        const NODES_KEPT_IN_FULL: u64 = 16;
        let nodes = self.store.provisioned().count() as u64;
        self.tester.keep_disks.as_u64() * NODES_KEPT_IN_FULL / nodes.max(NODES_KEPT_IN_FULL)
    }

    /// The record's cost is per commit, so commits are made as rare as the workers' spare time allows.
    pub fn commit_interval(&self) -> Duration {
        let turn = Duration::from_secs(self.workload.workers.into()).checked_div(self.workload.peak_rate());
        let affordable = turn.unwrap_or_default() / COMMITS_PER_TURN;
        let default = affordable.clamp(SHORTEST_COMMIT_INTERVAL, LONGEST_COMMIT_INTERVAL);
        self.tester.commit_interval.unwrap_or(default)
    }

    /// Zero for queues and group models, half of whose operations can't wait or depend on the last reply.
    pub fn record_ahead(&self) -> Duration {
        let applies = matches!(self.workload.model, Model::Register | Model::Append);
        self.tester.record_ahead.filter(|_| applies).unwrap_or_default()
    }

    /// How long every worker may be waiting for an answer, or for its turn. A longer silence is the tester's
    /// fault.
    pub fn longest_lull(&self) -> Duration {
        let turn = Duration::from_secs(self.role_counts().drivers.into()).checked_div(self.workload.rate);
        self.workload.timeout + turn.unwrap_or_default()
    }

    pub fn role_counts(&self) -> RoleCounts {
        let Plan { tester, workload, .. } = self;
        let rate = if workload.rate == 0 { UNLIMITED_RATE } else { workload.peak_rate().min(UNLIMITED_RATE) };
        let enough = |each: u32| rate.div_ceil(each);
        let drivers = tester.drivers.unwrap_or(enough(RATE_PER_DRIVER).max(2).min(workload.workers));
        let recorders =
            tester.recorders.unwrap_or(enough(RATE_PER_RECORDER).max(tester.copies.saturating_add(1)));
        let checkers = tester.checkers.unwrap_or(enough(RATE_PER_CHECKER));
        // The controller, the nemesis, the clock reference, and a spare.
        let others = 4;
        let machines = [drivers, recorders, checkers].into_iter().fold(others, u32::saturating_add);
        RoleCounts { drivers, recorders, checkers, machines: tester.machines.unwrap_or(machines) }
    }
}

/// A failure that a team already knows of. It is still a failure, and never a pass. Outputs distinguish it
/// from new ones, and `--allow-known` exits with 0 for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct KnownFailure {
    /// As in a result's `failures`, such as `register/stale-read`.
    pub signature: String,
    /// A remark, such as a link to the issue.
    pub note: String,
}
