//! Did the store meet the plan's limits on latency and on the time to recover?
//!
//! A slow host makes any store slow, so each limit has the same three answers as a silence has. Only a run that is valid
//! in every other way can blame the store for a miss.

use std::time::Duration;

use history::{Interval, thousands};
use plan::Fault;
use results::event_log::{HealthEvent, LoggedEvent, RunEvent, ServiceEvent};
use results::journal::Nodes;
use results::{StoreFailure, StoreFailureKind};

use super::recovery::recoveries;
use super::spans::{Spans, length};
use crate::attribution::{Effect, Excuse, Timeline};
use crate::{Analysis, Availability, Coverage, Facts, Latencies, Reason, coverage};

/// A percentile is judged on so many operations that this many may exceed it.
const MIN_TAIL: f64 = 10.0;

/// What was missed, or else why the limit is not known to be met. `None` if it is.
pub(super) type Shortfall = Option<Result<StoreFailure, Reason>>;

pub(crate) fn objectives(facts: &Facts, timeline: &Timeline, analysis: &Analysis) -> Availability {
    let (limits, excuses, mut found) =
        (facts.plan.store.objectives, timeline.excuses(), Availability::default());
    let of_latency = limits.latency.and_then(|limit| latency(facts, &excuses, limit, &analysis.coverage));
    let of_recovery = limits.recovery.and_then(|limit| recoveries(facts, &excuses, limit, analysis));
    for shortfall in of_latency.into_iter().chain(of_recovery) {
        match shortfall {
            Ok(failure) => found.missed.push(failure),
            Err(why) => found.inconclusive.push(why),
        }
    }
    found
}

/// When operations are held to the limit on latency.
pub(crate) fn timed_intervals(facts: &Facts, load: Interval) -> Vec<Interval> {
    if facts.plan.store.objectives.latency.is_none() {
        return Vec::new();
    }
    let lags = facts.log.iter().filter(|logged| logged.event == RunEvent::Health(HealthEvent::DriverLagged));
    let prompt = lags
        .map(|logged| logged.during)
        .chain(relay_lags(facts))
        .chain(slews(facts))
        .collect::<Spans>()
        .gaps_after(Duration::ZERO);
    without_crashes(facts, &facts.fault_free(load))
        .into_iter()
        .flat_map(|interval| prompt.within(interval))
        .collect()
}

/// A crash is reported as such, and the recovery from it is no second failure.
fn without_crashes(facts: &Facts, intervals: &[Interval]) -> Vec<Interval> {
    let timeline = facts.timeline();
    let recoveries: Spans = timeline.unaccounted().map(|exit| timeline.recovery_from(exit.during)).collect();
    let running = recoveries.gaps_after(Duration::ZERO);
    intervals.iter().flat_map(|&interval| running.within(interval)).collect()
}

/// When a clock that had run fast ran slow to pay back its lead, which stretches the store's timers.
fn slews(facts: &Facts) -> impl Iterator<Item = Interval> {
    let faults = facts.journal.episodes.iter().flat_map(|episode| &episode.faults);
    faults.filter(|it| matches!(it.fault, Fault::ClockRate { percent: 1.., .. })).filter_map(|it| {
        let (begun, healed) = it.begun.zip(it.healed_at)?;
        Some(Interval { from: healed, until: healed + healed.since(begun) })
    })
}

/// When the tester's relays cut nodes off, each with as long again for the store to get over that.
pub(super) fn relay_lags(facts: &Facts) -> impl Iterator<Item = Interval> {
    let lags = facts.log.iter().filter(|logged| logged.event == RunEvent::Health(HealthEvent::RelayLagged));
    lags.map(|lag| Interval { until: lag.during.until + length(lag.during), ..lag.during })
}

/// The drivers' events about slow reads, or slow writes.
fn delays(facts: &Facts, are_reads: bool) -> Vec<(Interval, &ServiceEvent)> {
    let delays = facts.log.iter().filter_map(|logged| match &logged.event {
        RunEvent::Service(
            event @ (ServiceEvent::Stalled { of_reads, .. } | ServiceEvent::RefusedSlowly { of_reads, .. }),
        ) if *of_reads == are_reads => Some((logged.during, event)),
        _ => None,
    });
    delays.collect()
}

/// A driver's lag only adds to a latency. So all the operations can show that the limit was met, and only those that no lag
/// touched can show that it was missed.
fn latency(facts: &Facts, excuses: &[Excuse], limit: Duration, counted: &Coverage) -> Shortfall {
    let (mut all, mut timed, questions) =
        (counted.all_latencies, counted.latencies, coverage::questions(facts));
    let ([writes, reads], workers) = (&counted.stalls, facts.plan.workload.workers as usize);
    let mut after_recoveries = without_crashes(facts, &questions.fault_free);
    after_recoveries.retain(|it| facts.load.is_some_and(|load| load.start.0 < it.from.0));
    for (own, others, are_reads) in [(writes, reads, false), (reads, writes, true)] {
        let logged = delays(facts, are_reads);
        let [of_all, of_timed] = own.held_up(
            others,
            &logged,
            [&questions.fault_free, &questions.timed],
            &after_recoveries,
            limit,
            workers,
        );
        all += of_all;
        timed += of_timed;
    }
    let percentile = facts.plan.store.objectives.percentile;
    let allowed = (100.0 - percentile) / 100.0;
    let needed = (MIN_TAIL / allowed).round() as u64;
    // The run's last segment owes a whole sample. An earlier one may have as many slow operations as that sample could.
    let shows_it_met = |it: Latencies, is_enough: bool| {
        is_enough && (it.over + it.unknown) as f64 <= allowed * it.total().max(needed) as f64
    };
    let has_timed_sample = timed.total() >= needed;
    if shows_it_met(all, all.total() >= needed || facts.harm.is_some())
        || shows_it_met(timed, has_timed_sample)
    {
        return None;
    }

    // Too few timed operations still show a miss, if it would be one even had all the others been quick.
    let sample = if has_timed_sample { timed } else { all };
    let excess = timed.over as f64 / sample.total().max(needed) as f64 - allowed;
    let objective = format!("store.objectives asks for {percentile}% within {limit:?}");
    let of_all = format!("of {} operations with no fault in force", thousands(sample.total()));
    if excess <= 0.0 && sample.total() < needed && facts.harm.is_none() {
        return Some(Err(Reason::shortfall(format!(
            "{objective}, which a sample {of_all} can't show; it takes {}, so raise faults.quiet or workload.duration",
            thousands(needed)
        ))));
    }
    if excess <= 0.0 {
        let has_lagged = facts.log.iter().any(|it| it.event == RunEvent::Health(HealthEvent::DriverLagged));
        let advice = match sample == timed || !(has_lagged || relay_lags(facts).next().is_some()) {
            true => "If they met the end of a fault, raise faults.quiet",
            false => "The drivers were short of CPU time, which may be why, so give the tester more",
        };
        let slow = thousands(sample.over + sample.unknown);
        return Some(Err(Reason::suspicion(format!(
            "{objective}, and {slow} {of_all} were slower or got no answer. {advice}"
        ))));
    }
    let is_refusal =
        |it: &LoggedEvent| matches!(it.event, RunEvent::Service(ServiceEvent::RefusedSlowly { .. }));
    let held_up = match timed.over - counted.latencies.over {
        0 => String::new(),
        more if facts.log.iter().any(is_refusal) => {
            format!(", counting {} that the store refused too late or held up", thousands(more))
        }
        unsent => format!(", counting {} that came due while the store stalled", thousands(unsent)),
    };
    let evidence = format!("{objective}, and {} {of_all} were slower{held_up}", thousands(timed.over));
    let fault_free = questions.timed;
    let (nodes, during) =
        (Nodes::from_iter(facts.plan.store.node_ids()), Spans::from_iter(fault_free.clone()).hull()?);
    let mut troubles = excuses.iter().filter(|excuse| excuse.covers(Effect::Silence, &nodes, during));
    let troubled: Spans = troubles.clone().map(|excuse| excuse.during).collect();
    let excused: Duration = fault_free.iter().map(|&interval| troubled.length_within(interval)).sum();
    Some(match troubles.next() {
        Some(excuse) if excused.div_duration_f64(fault_free.into_iter().map(length).sum()) >= excess => {
            Err(not_attributed(&excuse.why, &evidence))
        }
        _ => Ok(StoreFailure::new(StoreFailureKind::Latency, nodes, during, evidence)),
    })
}

pub(super) fn not_attributed(why: &str, evidence: &str) -> Reason {
    Reason::suspicion(format!("{why}, so this is not attributed to the store: {evidence}"))
}
