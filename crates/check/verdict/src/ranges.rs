//! The ranges outside which a number in `facts.json` can only be damage.
//!
//! That file has no checksum, and the rules loop over its times and add up its counts. The ranges are far wider than any
//! run's, and are not the rules for a plan, which an earlier version's plan may break.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use history::Time;

use crate::{Facts, Load};

const DAY: Duration = Duration::from_secs(24 * 3600);
pub(crate) const LONGEST: Duration = DAY.saturating_mul(366);
/// How far a run may overrun its plan, as when all of its processes stood still.
const OVERRUN: Duration = DAY.saturating_mul(7);
/// A thousand such counts can be added up.
pub(crate) const MAX_COUNT: u64 = 1 << 53;

pub(crate) fn require(is_in_range: bool, what: &str) -> Result<()> {
    ensure!(is_in_range, "{what} is out of range, so the file is damaged; use another copy of the run");
    Ok(())
}

pub(crate) fn check(facts: &Facts) -> Result<()> {
    let since_epoch = facts.began.duration_since(SystemTime::UNIX_EPOCH);
    require(since_epoch.is_ok_and(|since| since < LONGEST * 8000), "began")?;
    check_plan(&facts.plan)?;
    for (_, progress) in &facts.drivers {
        let counts = [progress.counts.offered, progress.counts.missed, progress.counts.rereads];
        let mut counts = counts.into_iter().chain(progress.errors.iter().map(|error| error.count));
        require(counts.all(|count| count <= MAX_COUNT), "a count in drivers")?;
    }
    require(facts.usage.iter().all(|(_, usage)| usage.peak_memory_bytes <= MAX_COUNT), "peak_memory_bytes")?;

    let Some(Load { start, end }) = facts.load else { return Ok(()) };
    let longest = facts.plan.workload.duration + facts.plan.tester.max_extension + OVERRUN;
    let is_within = |time: Time, after: Duration| start.since(time) <= OVERRUN && time.since(start) <= after;
    require(end.is_none_or(|end| is_within(end, longest)), "the length of the load")?;
    // An episode of a run that died may be ended much later.
    let times = facts.journal.episodes.iter().flat_map(|episode| [Some(episode.began), episode.ended()]);
    require(
        times.chain([facts.healed]).flatten().all(|time| is_within(time, LONGEST * 10)),
        "a time of the faults",
    )
}

fn check_plan(plan: &plan::Plan) -> Result<()> {
    let plan::Plan { store, workload, tester, .. } = plan;
    for (field, duration) in [
        ("store.ready.heal", store.ready.heal),
        ("store.objectives.latency", store.objectives.latency.unwrap_or_default()),
        ("store.objectives.recovery", store.objectives.recovery.unwrap_or_default()),
        ("workload.duration", workload.duration),
        ("workload.timeout", workload.timeout),
        ("tester.skew_limit", tester.skew_limit),
        ("tester.max_extension", tester.max_extension),
    ] {
        require(duration <= LONGEST, field)?;
    }
    require(workload.workers > 0, "workload.workers")?;
    require(plan.role_counts().drivers > 0, "tester.drivers")?;
    require((0.0..=1.0).contains(&workload.min_rate), "workload.min_rate")
}
