//! Did the store meet `store.objectives.latency`? The drivers' [probes](LatencyEvent) are the only evidence.
//!
//! A lag of the tester only adds to a latency, and may hide that the store was slow too. So a pass needs all the probes to
//! meet the limit, those that a lag delayed or kept from being sent included. Blame needs the probes that no lag touched.

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time, thousands};
use results::event_log::{HealthEvent, LatencyEvent, ProbeOutcome, Probes, RunEvent, ServiceEvent};
use results::journal::Nodes;
use results::{StoreFailure, StoreFailureKind};
use serde::{Deserialize, Serialize};

use super::objectives::{Shortfall, not_attributed, relay_lags};
use super::slews::{slewed_intervals, slews_first_parts};
use crate::attribution::{Effect, Excuse};
use crate::{Facts, Reason, coverage};
use results::spans::{Spans, length, overlap};

/// A percentile is judged on so many operations that this many may exceed it.
const MIN_TAIL: f64 = 10.0;

/// Operations by whether they succeeded within `store.objectives.latency`. Those that were refused in time are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
pub struct Latencies {
    pub within: u64,
    pub over: u64,
    pub unknown: u64,
}

impl Latencies {
    pub fn total(self) -> u64 {
        self.within + self.over + self.unknown
    }
}

impl std::ops::AddAssign for Latencies {
    fn add_assign(&mut self, other: Latencies) {
        self.within += other.within;
        self.over += other.over;
        self.unknown += other.unknown;
    }
}

/// What a segment that a harm has ended adds to the run's sample.
pub(crate) fn latency_sample(facts: &Facts) -> Latencies {
    let limit = facts.plan.store.objectives.latency.filter(|_| facts.harm.is_some());
    limit.map(|limit| Periods::of(facts, limit)).map(|it| it.sample(facts, &it.measured)).unwrap_or_default()
}

pub(super) fn latency(facts: &Facts, excuses: &[Excuse], limit: Duration) -> Shortfall {
    if let Some(conclusion) = earlier_conclusion(facts) {
        return conclusion;
    }
    let periods = Periods::of(facts, limit);
    let [all, unlagged] = [&periods.measured, &periods.unlagged].map(|when| periods.sample(facts, when));
    let percentile = facts.plan.store.objectives.percentile;
    let allowed = (100.0 - percentile) / 100.0;
    let needed = (MIN_TAIL / allowed).round() as u64;
    // The run's segments together owe a whole sample. An earlier one may have as many slow operations as that sample could.
    let is_met = |it: Latencies| (it.over + it.unknown) as f64 <= allowed * it.total().max(needed) as f64;
    let owes_sample = facts.harm.is_none() && facts.plan.store.objectives.require_sample;
    let mut of_the_run = all;
    facts.earlier.iter().for_each(|segment| of_the_run += segment.report.latencies);
    let has_sample = all.total() >= needed || of_the_run.total() >= needed && is_met(of_the_run);
    if is_met(all) && (has_sample || !owes_sample) {
        return None;
    }

    // Too few unlagged operations still show a miss, if it would be one even had all the others been quick.
    let sample = if unlagged.total() >= needed && !is_met(unlagged) { unlagged } else { all };
    let excess = unlagged.over as f64 / sample.total().max(needed) as f64 - allowed;
    let objective = format!("store.objectives asks for {percentile}% within {limit:?}");
    let of_all = format!("of {} operations with no fault in force", thousands(sample.total()));
    if excess <= 0.0 && sample.total() < needed && owes_sample {
        return Some(Err(Reason::shortfall(format!(
            "{objective}, which a sample {of_all} can't show; it takes {}, so raise faults.quiet or workload.duration",
            thousands(needed)
        ))));
    }
    if excess <= 0.0 {
        let advice = match sample == unlagged {
            true => "If they met the end of a fault, raise faults.quiet",
            false => "The drivers were short of CPU time, which may be why, so give the tester more",
        };
        let slow = thousands(sample.over + sample.unknown);
        return Some(Err(Reason::suspicion(format!(
            "{objective}, and {slow} {of_all} were slower or got no answer. {advice}"
        ))));
    }
    let evidence = format!("{objective}, and {} {of_all} were slower", thousands(unlagged.over));
    let (nodes, timed) = (Nodes::from_iter(facts.plan.store.node_ids()), periods.unlagged);
    let (during, timed) = (timed.hull()?, Vec::from(timed));
    let mut troubles = excuses.iter().filter(|excuse| excuse.covers(Effect::Silence, &nodes, during));
    let troubled: Spans = troubles.clone().map(|excuse| excuse.during).collect();
    let excused: Duration = timed.iter().map(|&interval| troubled.length_within(interval)).sum();
    Some(match troubles.next() {
        Some(excuse) if excused.div_duration_f64(timed.into_iter().map(length).sum()) >= excess => {
            Err(not_attributed(&excuse.why, &evidence))
        }
        _ => Ok(StoreFailure::new(StoreFailureKind::Latency, nodes, during, evidence)),
    })
}

fn earlier_conclusion(facts: &Facts) -> Option<Shortfall> {
    facts.log.iter().find_map(|logged| match &logged.event {
        RunEvent::Latency(LatencyEvent::JudgedEarlier { missed, inconclusive }) => Some(
            missed
                .as_deref()
                .cloned()
                .map(Ok)
                .or(inconclusive.as_ref().map(|why| Err(Reason::suspicion(why)))),
        ),
        _ => None,
    })
}

/// The times that decide how a probe counts, by when it was due.
struct Periods {
    /// A probe that was due then had its whole limit with no fault in force.
    measured: Spans,
    /// The parts of those in which it also met no lag of the tester.
    unlagged: Spans,
    /// A probe that was due then may have met a lag.
    lagged: Spans,
    /// From the end of each recovery until the store must have recovered.
    after_recoveries: Spans,
    slewed: Spans,
}

impl Periods {
    fn of(facts: &Facts, limit: Duration) -> Periods {
        let fault_free = without_crashes(facts, &coverage::questions(facts).fault_free);
        let unslewed = slews_first_parts(facts).collect::<Spans>().gaps_after(Duration::ZERO);
        let measured = fault_free.iter().flat_map(|&interval| unslewed.within(interval));
        let measured = Spans::from_iter(
            measured
                .filter(|it| length(*it) > limit)
                .map(|it| Interval { until: before(it.until, limit), ..it }),
        );
        let lags = facts.log.iter().filter(|it| it.event == RunEvent::Health(HealthEvent::DriverLagged));
        // An entry places each of its slow probes only to within half of a limit.
        let widen = |lag: Interval| Interval {
            from: before(lag.from, limit + limit / 2),
            until: lag.until + limit / 2,
        };
        let lagged: Spans = lags.map(|it| it.during).chain(relay_lags(facts)).map(widen).collect();
        let prompt = lagged.gaps_after(Duration::ZERO);
        Periods {
            unlagged: Vec::from(measured.clone()).into_iter().flat_map(|it| prompt.within(it)).collect(),
            measured,
            lagged,
            after_recoveries: after_recoveries(facts, &fault_free),
            slewed: slewed_intervals(facts),
        }
    }

    /// The probes that were due `when`. If several shared each request, the counts are scaled down to the requests.
    fn sample(&self, facts: &Facts, when: &Spans) -> Latencies {
        let logged = facts.log.iter().filter_map(|logged| match &logged.event {
            RunEvent::Latency(LatencyEvent::Probes(probes)) => Some(probes),
            _ => None,
        });
        let (mut sum, mut prompt, mut requests) = (Latencies::default(), 0.0, 0.0);
        for probes in logged.flatten() {
            for &interval in when.touching(probes.due) {
                sum += self.count(probes, interval);
                if let ProbeOutcome::Prompt { sent } = probes.outcome {
                    let count = f64::from(probes.count_within(interval));
                    prompt += count;
                    requests += count * f64::from(sent) / f64::from(probes.count.max(1));
                }
            }
        }
        let scale =
            |count: u64| (count as f64 * if requests > 0.0 { requests / prompt } else { 1.0 }).round() as u64;
        Latencies { within: scale(sum.within), over: scale(sum.over), unknown: scale(sum.unknown) }
    }

    fn count(&self, probes: &Probes, interval: Interval) -> Latencies {
        let all = |interval| u64::from(probes.count_within(interval));
        let among = |spans: &Spans, interval| spans.within(interval).map(all).sum::<u64>();
        match probes.outcome {
            ProbeOutcome::Prompt { .. } => Latencies { within: all(interval), ..Latencies::default() },
            ProbeOutcome::Slow { last_served, is_borderline } => {
                let owed = self.once_recovered(interval, probes.due, last_served);
                let within = if is_borderline { among(&self.slewed, owed) } else { 0 };
                Latencies { within, over: all(owed) - within, unknown: 0 }
            }
            ProbeOutcome::Unanswered { last_served } => {
                let unknown = all(self.once_recovered(interval, probes.due, last_served));
                Latencies { unknown, ..Latencies::default() }
            }
            ProbeOutcome::Unsent => {
                Latencies { unknown: among(&self.lagged, interval), ..Latencies::default() }
            }
        }
    }

    /// A store may say that it is ready before every node answers. So the wait for a node's first answer after a recovery
    /// is left to the limits on recovery. This is the rest of the `interval`.
    fn once_recovered(&self, interval: Interval, due: Interval, last_served: Option<Time>) -> Interval {
        let recoveries = self.after_recoveries.touching(overlap(due, interval).unwrap_or(due)).iter();
        let mut unanswered = recoveries.filter(|it| last_served.is_none_or(|at| at.0 < it.from.0));
        let from = unanswered
            .next_back()
            .map_or(interval.from.0, |it| it.until.0.clamp(interval.from.0, interval.until.0));
        Interval { from: Time(from), ..interval }
    }
}

/// A crash is reported as such, and the recovery from it is no second failure.
fn without_crashes(facts: &Facts, intervals: &[Interval]) -> Vec<Interval> {
    let timeline = facts.timeline();
    let recoveries: Spans = timeline.unaccounted().map(|exit| timeline.recovery_from(exit.during)).collect();
    let running = recoveries.gaps_after(Duration::ZERO);
    intervals.iter().flat_map(|&interval| running.within(interval)).collect()
}

/// The beginning of each `fault_free` interval that follows a recovery, until the store must have recovered.
fn after_recoveries(facts: &Facts, fault_free: &[Interval]) -> Spans {
    let store = &facts.plan.store;
    let allowed = store.objectives.recovery.unwrap_or(store.ready.heal);
    let heals = facts.log.iter().filter(|logged| logged.event == RunEvent::Service(ServiceEvent::Healed));
    let heals = BTreeSet::from_iter(heals.map(|logged| logged.during.until.0));
    let mut disturbed = facts.load.map_or(i64::MAX, |load| load.start.0);
    let beginnings = fault_free.iter().filter_map(|&Interval { from, until }| {
        let since = Some(std::mem::replace(&mut disturbed, until.0)).filter(|since| *since < from.0)?;
        let healed = heals.range(since + 1..=from.0).next_back().map_or(from, |&at| Time(at));
        Some(Interval { from, until: Time((healed + allowed).0.clamp(from.0, until.0)) })
    });
    beginnings.collect()
}

fn before(time: Time, length: Duration) -> Time {
    Time(time.0.saturating_sub_unsigned(length.as_nanos() as u64))
}
