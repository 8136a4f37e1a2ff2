//! Whether the load lasted as long as planned, and enough of it was sent.

use std::time::Duration;

use history::Interval;
use results::event_log::{HealthEvent, RunEvent};

use crate::availability::Spans;
use crate::rules::FAILOVER_ALLOWANCE;
use crate::{Analysis, Facts, Load, Point, Reason};

/// The share of a load that must be left after the tester's own shortfalls.
const TESTERS_MIN_SHARE: f64 = 0.8;

pub(super) fn shortfalls(facts: &Facts, analysis: &Analysis, load: Interval) -> impl Iterator<Item = Reason> {
    let unsent = load_missed(facts, analysis, load).or_else(|| load_too_light(facts, analysis, load));
    load_stalled(facts, analysis).into_iter().chain(unsent).map(Reason::shortfall)
}

pub(crate) fn load_cut_short(facts: &Facts) -> Option<String> {
    let planned = facts.owed_load();
    match facts.load {
        None => Some("the load was never seen to begin".into()),
        Some(Load { end: None, .. }) => Some("the load was never seen to end".into()),
        Some(Load { start, end: Some(end) }) => {
            let lasted = end.since(start);
            (lasted < planned).then(|| format!("the run was cut short, after {lasted:.1?} of {planned:.0?}"))
        }
    }
}

/// Whether the tester `lost` too much of a load by its own fault: over a fifth of what was `planned`, unless the load
/// `lasted` long enough to make up for that.
pub fn exceeds_allowance(lost: Duration, lasted: Duration, planned: Duration) -> bool {
    lost > FAILOVER_ALLOWANCE && lasted.saturating_sub(lost) < planned.min(lasted).mul_f64(TESTERS_MIN_SHARE)
}

/// A tester that stalled for much of the plan's duration has tested no more than one that stopped early.
///
/// A slow store is not to blame for that, so each idle interval is tolerated for as long as every worker could have
/// been waiting for an answer, or for its turn.
fn load_stalled(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let Some(Load { start, end: Some(end) }) = facts.load else { return None };
    let silences = analysis.series.silences(start, end);
    let excused = facts.plan.longest_lull();
    let stalled: Duration = silences.iter().map(|silence| silence.saturating_sub(excused)).sum();
    let lasted = end.since(start);
    exceeds_allowance(stalled, lasted, facts.owed_load())
        .then(|| format!("the tester stalled for {stalled:.1?} of the load's {lasted:.1?}"))
}

/// Like a stall, unsent load is tolerated for as long as replacing one role may take.
fn load_missed(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, load.until.since(load.from));
    // A driver that stalls across the end of the load counts on until it hears of that end.
    let share = (lasted.as_secs_f64() * f64::from(workload.rate)) as u64
        / u64::from(facts.plan.role_counts().drivers);
    let missed = facts.drivers.iter().map(|(_, progress)| progress.counts.missed.min(share)).sum();
    // Nor do the counts stop at a harm, so then the record bounds what was missed before it.
    let recorded: u64 = analysis.series.between(load.from, load.until).map(Point::total).sum();
    let absent = (share * u64::from(facts.plan.role_counts().drivers)).saturating_sub(recorded);
    let missed = if facts.harm.is_some() { absent.min(missed) } else { missed };
    let missed = Duration::from_secs(missed).checked_div(workload.rate)?;
    let lost = missed.max(unsent_by_lost_drivers(facts, analysis, load).unwrap_or_default());
    exceeds_allowance(lost, lasted, facts.owed_load()).then(|| {
        format!(
            "the tester left {:.0}% of the offered load unsent by its own fault: its drivers or their adapters were \
             short of CPU time, or were waiting for the record. Give it more CPU, workers or drivers, or lower workload.rate",
            100.0 * lost.div_duration_f64(lasted).min(1.0)
        )
    })
}

/// A lost driver never reports what it missed last, and nobody is offered its share until a successor runs. So after a
/// loss, all that neither the drivers' counts nor the record show as delivered was unsent, apart from one failover.
fn unsent_by_lost_drivers(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<Duration> {
    let slots = facts.plan.role_counts().drivers;
    (facts.drivers.len() > slots as usize).then_some(())?;
    let counts = facts.drivers.iter().map(|(_, progress)| progress.counts);
    let reported: u64 = counts.map(|counts| counts.offered.saturating_sub(counts.missed)).sum();
    let recorded = analysis.series.between(load.from, load.until).map(Point::total).sum();
    let delivered = Duration::from_secs(reported.max(recorded)).checked_div(facts.plan.workload.rate)?;
    Some(offered_for(facts, [load]).saturating_sub(delivered + FAILOVER_ALLOWANCE / slots))
}

/// A slow store need only be sent `workload.min_rate` of the load. If the adapter's own delay was most of a call, the
/// shortfall is the tester's, which is allowed less. Faults may rightly hold the load back, and a short time without any says
/// little, so the rate must be too low by both measures.
fn load_too_light(facts: &Facts, analysis: &Analysis, load: Interval) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, offered_for(facts, [load]));
    // As the time in which the plan offers so many operations.
    let worth = |operations: u64| Duration::from_secs(operations).checked_div(workload.rate);
    let in_all = worth(analysis.series.between(load.from, load.until).map(Point::total).sum())?;
    let without_faults = worth(analysis.coverage.fault_free.values().map(|attempts| attempts.total).sum())?;
    let fault_free = offered_for(facts, facts.fault_free(load));
    let share = without_faults.div_duration_f64(fault_free);
    let is_below = |least: f64| {
        share < least
            && in_all < facts.owed_load().min(lasted).mul_f64(least)
            && lasted.saturating_sub(in_all) > FAILOVER_ALLOWANCE
    };
    let delay = facts.log.iter().find_map(|logged| match logged.event {
        RunEvent::Health(HealthEvent::AdapterWaits { delay }) => Some(delay),
        _ => None,
    });
    if let Some(delay) = delay.filter(|_| is_below(TESTERS_MIN_SHARE) && !is_below(workload.min_rate)) {
        return Some(format!(
            "only {:.0} of the plan's {} op/s were sent while no fault was in force, and the adapter's program spent \
             {delay:.0?} or more of a call on its own, which was most of the call. Remove its waits, raise workload.workers or \
             lower workload.rate",
            share * f64::from(workload.rate),
            workload.rate,
        ));
    }
    is_below(workload.min_rate).then(|| {
        format!(
            "only {:.0} of the plan's {} op/s were sent while no fault was in force, and workload.min_rate asks for \
             {:.0}%. If the adapter is slow, raise tester.drivers; if the store is, raise workload.workers. Or lower \
             workload.rate or workload.min_rate",
            share * f64::from(workload.rate),
            workload.rate,
            100.0 * workload.min_rate
        )
    })
}

/// The length of the `intervals`, less the time in which the load was paused because the store was overdue. That is no
/// load, and no fault of the tester's.
fn offered_for(facts: &Facts, intervals: impl IntoIterator<Item = Interval>) -> Duration {
    let probing =
        facts.log.iter().filter(|it| matches!(it.event, RunEvent::Health(HealthEvent::Probing { .. })));
    let paused: Spans = probing.map(|logged| logged.during).collect();
    intervals.into_iter().map(|it| it.until.since(it.from).saturating_sub(paused.length_within(it))).sum()
}
