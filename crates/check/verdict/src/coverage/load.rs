//! Whether the load lasted as long as planned, and enough of it was sent. Time in which it was suspended is no part of it.

use std::time::Duration;

use history::Interval;
use results::account::Account;
use results::event_log::{HealthEvent, RunEvent};
use results::spans::Spans;

use crate::rules::FAILOVER_ALLOWANCE;
use crate::{Analysis, Facts, Load, Point, Reason};

/// The share of a load that must be left after the tester's own shortfalls.
pub const TESTERS_MIN_SHARE: f64 = 0.8;

pub(super) fn shortfalls(facts: &Facts, analysis: &Analysis, load: Interval) -> impl Iterator<Item = Reason> {
    let sent = Sent::of(&facts.account(), analysis, load);
    let unsent = load_missed(facts, &sent).or_else(|| load_too_light(facts, analysis, &sent));
    load_stalled(facts, analysis, &sent).into_iter().chain(unsent).map(Reason::shortfall)
}

/// A load without its suspensions.
struct Sent {
    whole: Interval,
    parts: Vec<Interval>,
    lasted: Duration,
    /// When the plan's rate was offered. A pause for an overdue store is no load, and no fault of the tester's.
    offered: Spans,
    operations: u64,
}

impl Sent {
    fn of(account: &Account, analysis: &Analysis, whole: Interval) -> Sent {
        let began_in =
            |it: Interval| analysis.series.between(it.from, it.until).map(Point::total).sum::<u64>();
        let (unsuspended, suspended) = (account.unsuspended(), account.suspended().within(whole));
        Sent {
            whole,
            parts: unsuspended.within(whole).collect(),
            lasted: unsuspended.length_within(whole),
            offered: account.offered(),
            operations: began_in(whole).saturating_sub(suspended.map(began_in).sum()),
        }
    }

    fn offered_for(&self, intervals: impl IntoIterator<Item = Interval>) -> Duration {
        intervals.into_iter().map(|interval| self.offered.length_within(interval)).sum()
    }
}

pub(crate) fn load_cut_short(facts: &Facts) -> Option<String> {
    let planned = facts.owed_load();
    match facts.load {
        None => Some("the load was never seen to begin".into()),
        Some(Load { end: None, .. }) => Some("the load was never seen to end".into()),
        Some(Load { start, end: Some(end) }) => {
            let lasted = facts.account().unsuspended().length_within(Interval { from: start, until: end });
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
fn load_stalled(facts: &Facts, analysis: &Analysis, sent: &Sent) -> Option<String> {
    let silences = sent.parts.iter().flat_map(|part| analysis.series.silences(part.from, part.until));
    let excused = facts.plan.longest_lull();
    let stalled: Duration = silences.map(|silence| silence.saturating_sub(excused)).sum();
    let lasted = sent.lasted;
    exceeds_allowance(stalled, lasted, facts.owed_load())
        .then(|| format!("the tester stalled for {stalled:.1?} of the load's {lasted:.1?}"))
}

/// Like a stall, unsent load is tolerated for as long as replacing one role may take.
fn load_missed(facts: &Facts, sent: &Sent) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, sent.lasted);
    // A driver that stalls across the end of the load counts on until it hears of that end.
    let share = (lasted.as_secs_f64() * f64::from(workload.rate)) as u64
        / u64::from(facts.plan.role_counts().drivers);
    let missed = facts.drivers.iter().map(|(_, progress)| progress.counts.missed.min(share)).sum();
    // Nor do the counts stop at a harm, so then the record bounds what was missed before it.
    let absent = (share * u64::from(facts.plan.role_counts().drivers)).saturating_sub(sent.operations);
    let missed = if facts.harm.is_some() { absent.min(missed) } else { missed };
    let missed = Duration::from_secs(missed).checked_div(workload.rate)?;
    let lost = missed.max(unsent_by_lost_drivers(facts, sent).unwrap_or_default());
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
fn unsent_by_lost_drivers(facts: &Facts, sent: &Sent) -> Option<Duration> {
    let slots = facts.plan.role_counts().drivers;
    (facts.drivers.len() > slots as usize).then_some(())?;
    let counts = facts.drivers.iter().map(|(_, progress)| progress.counts);
    let reported: u64 = counts.map(|counts| counts.offered.saturating_sub(counts.missed)).sum();
    let delivered =
        Duration::from_secs(reported.max(sent.operations)).checked_div(facts.plan.workload.rate)?;
    Some(sent.offered_for([sent.whole]).saturating_sub(delivered + FAILOVER_ALLOWANCE / slots))
}

/// A slow store need only be sent `workload.min_rate` of the load. If the adapter's own delay was most of a call, the
/// shortfall is the tester's, which is allowed less. Faults may rightly hold the load back, and a short time without any says
/// little, so the rate must be too low by both measures.
fn load_too_light(facts: &Facts, analysis: &Analysis, sent: &Sent) -> Option<String> {
    let (workload, lasted) = (&facts.plan.workload, sent.offered_for([sent.whole]));
    // As the time in which the plan offers so many operations.
    let worth = |operations: u64| Duration::from_secs(operations).checked_div(workload.rate);
    let in_all = worth(sent.operations)?;
    let without_faults = worth(analysis.coverage.fault_free.values().map(|attempts| attempts.total).sum())?;
    let fault_free = sent.offered_for(facts.fault_free(sent.whole));
    let share = without_faults.div_duration_f64(fault_free);
    // Load that is made up later raises the total, and not the rate.
    let owed = (facts.owed_load() + facts.account().unsent()).min(lasted);
    let is_below = |least: f64| {
        share < least && in_all < owed.mul_f64(least) && lasted.saturating_sub(in_all) > FAILOVER_ALLOWANCE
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
