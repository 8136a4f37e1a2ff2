//! Did the store meet the plan's limits on latency and on the time to recover?
//!
//! A slow host makes any store slow, so each limit has the same three answers as a silence has. Only a run that is valid
//! in every other way can blame the store for a miss.

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time, thousands};
use results::event_log::{HealthEvent, LoggedEvent, RunEvent, ServiceEvent};
use results::journal::Nodes;
use results::{StoreFailure, StoreFailureKind};

use super::recovery::recoveries;
use super::slews::slews_first_parts;
use super::spans::{Spans, length};
use crate::attribution::{Effect, Excuse, Timeline};
use crate::{Analysis, Availability, Coverage, Facts, Latencies, Reason, coverage};

/// A percentile is judged on so many operations that this many may exceed it.
const MIN_TAIL: f64 = 10.0;
/// The operations that no lag touched stand for the others only if they are this share of all. Fewer may miss every stall.
const MIN_TIMED_SHARE: f64 = 0.25;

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
        .chain(slews_first_parts(facts))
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

/// When the tester's relays cut nodes off, each with as long again for the store to get over that.
pub(super) fn relay_lags(facts: &Facts) -> impl Iterator<Item = Interval> {
    let lags = facts.log.iter().filter(|logged| logged.event == RunEvent::Health(HealthEvent::RelayLagged));
    lags.map(|lag| Interval { until: lag.during.until + length(lag.during), ..lag.during })
}

/// The beginning of each `fault_free` interval that follows a recovery, until the store must have recovered and a request of
/// that time has had its `limit`.
fn after_recoveries(facts: &Facts, fault_free: &[Interval], limit: Duration) -> Vec<Interval> {
    let store = &facts.plan.store;
    let allowed = store.objectives.recovery.unwrap_or(store.ready.heal) + limit;
    let heals = facts.log.iter().filter(|logged| logged.event == RunEvent::Service(ServiceEvent::Healed));
    let heals = BTreeSet::from_iter(heals.map(|logged| logged.during.until.0));
    let mut disturbed = facts.load.map_or(i64::MAX, |load| load.start.0);
    let beginnings = without_crashes(facts, fault_free).into_iter().filter_map(|Interval { from, until }| {
        let since = Some(std::mem::replace(&mut disturbed, until.0)).filter(|since| *since < from.0)?;
        let healed = heals.range(since + 1..=from.0).next_back().map_or(from, |&at| Time(at));
        Some(Interval { from, until: Time(until.0.min((healed + allowed).0)) })
    });
    beginnings.collect()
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

/// All the requests with no fault in force, those of them that no lag of the tester touched, and all but the slow ones that
/// such lags explain.
fn samples(facts: &Facts, limit: Duration, counted: &Coverage) -> [Latencies; 3] {
    let mut samples = [counted.all_latencies, counted.latencies, counted.unexplained_latencies];
    let questions = coverage::questions(facts);
    let ([writes, reads], workers) = (&counted.stalls, facts.plan.workload.workers as usize);
    let after_recoveries = after_recoveries(facts, &questions.fault_free, limit);
    for (own, others, are_reads) in [(writes, reads, false), (reads, writes, true)] {
        let logged = delays(facts, are_reads);
        let held_up = own.held_up(others, &logged, &questions, &after_recoveries, limit, workers);
        samples.iter_mut().zip(held_up).for_each(|(sample, more)| *sample += more);
    }
    samples
}

/// What a segment adds to the run's sample: all its requests, without the slow ones that lags explain.
pub(crate) fn latency_sample(facts: &Facts, analysis: &Analysis) -> Latencies {
    let Some(limit) = facts.plan.store.objectives.latency.filter(|_| facts.harm.is_some()) else {
        return Latencies::default();
    };
    let [.., unexplained] = samples(facts, limit, &analysis.coverage);
    unexplained
}

/// A driver's lag only adds to a latency. So all the operations can show that the limit was met, and only those that no lag
/// touched can show that it was missed. Those can also show that it was met, if the lags are long enough to explain the rest.
fn latency(facts: &Facts, excuses: &[Excuse], limit: Duration, counted: &Coverage) -> Shortfall {
    let [all, timed, unexplained] = samples(facts, limit, counted);
    let percentile = facts.plan.store.objectives.percentile;
    let allowed = (100.0 - percentile) / 100.0;
    let needed = (MIN_TAIL / allowed).round() as u64;
    // The run's segments together owe a whole sample. An earlier one may have as many slow operations as that sample could.
    let shows_it_met = |it: Latencies, is_enough: bool| {
        is_enough && (it.over + it.unknown) as f64 <= allowed * it.total().max(needed) as f64
    };
    let has_timed_sample = timed.total() >= needed;
    let owes_sample = facts.harm.is_none() && facts.plan.store.objectives.require_sample;
    let completes_a_sample = |own: Latencies| {
        let mut sum = own;
        facts.earlier.iter().for_each(|segment| sum += segment.report.latencies);
        own.total() >= needed || shows_it_met(sum, sum.total() >= needed)
    };
    // What the stalls held up is estimated from the drivers' rates, and a driver that lags finds those too low. So for a pass,
    // that estimate grows by the share of the operations that lags touched.
    let lagged = 1.0 - counted.latencies.total() as f64 / counted.all_latencies.total().max(1) as f64;
    let at_most = |sample: Latencies, recorded: Latencies| Latencies {
        unknown: sample.unknown + ((sample.total() - recorded.total()) as f64 * lagged) as u64,
        ..sample
    };
    let is_enough = completes_a_sample(all) || !owes_sample;
    if shows_it_met(at_most(all, counted.all_latencies), is_enough)
        || shows_it_met(
            timed,
            has_timed_sample && timed.total() as f64 >= MIN_TIMED_SHARE * all.total() as f64,
        ) && shows_it_met(at_most(unexplained, counted.unexplained_latencies), true)
    {
        return None;
    }

    // Too few timed operations still show a miss, if it would be one even had all the others been quick.
    let sample = if has_timed_sample && !shows_it_met(timed, true) { timed } else { all };
    let excess = timed.over as f64 / sample.total().max(needed) as f64 - allowed;
    let objective = format!("store.objectives asks for {percentile}% within {limit:?}");
    let of_all = format!("of {} operations with no fault in force", thousands(sample.total()));
    if excess <= 0.0 && sample.total() < needed && owes_sample {
        return Some(Err(Reason::shortfall(format!(
            "{objective}, which a sample {of_all} can't show; it takes {}, so raise faults.quiet or workload.duration",
            thousands(needed)
        ))));
    }
    if excess <= 0.0 || shows_it_met(all, is_enough) {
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
    let fault_free = coverage::questions(facts).timed;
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
