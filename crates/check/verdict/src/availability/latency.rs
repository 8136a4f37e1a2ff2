//! Did the store meet `store.objectives.latency`? The drivers' [probes](LatencyEvent) are the only evidence.
//!
//! A lag of the tester only adds to a latency, and may hide that the store was slow too. So a pass needs all the probes to
//! meet the limit, those that a lag delayed or kept from being sent included. Blame needs the probes that no lag touched.
//!
//! Probes are left out only by when they were due, and never by how they fared, so that the rest are a fair sample. That goes
//! for each recovery, and for the time in which a machine was starved. A store that met the limit even so has earned its pass,
//! provided that it had by the planned end too: an extension must not dilute what the plan's own load showed.
//! Any other is judged on the calm time alone, and the load [goes on](load_owed_to_latency) to make up for the rest.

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
use crate::{Facts, Load, Reason, coverage};
use results::spans::{Spans, length, overlap};

/// A percentile is judged on so many operations that this many may exceed it.
const MIN_TAIL: f64 = 10.0;
/// A moment's severe starvation may cost a store an election.
const MIN_AFTERMATH: Duration = Duration::from_secs(2);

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
    limit.map(|limit| Periods::judged(facts, limit).measured_sample(facts)).unwrap_or_default()
}

/// For how long a load that has lasted until its end in `facts` should go on, to make again the probes of starved time.
pub fn load_owed_to_latency(facts: &Facts) -> Duration {
    let (Some(limit), Some(Load { start, end: Some(until) })) =
        (facts.plan.store.objectives.latency, facts.load)
    else {
        return Duration::ZERO;
    };
    let (load, objective, whole) =
        (Interval { from: start, until }, Objective::of(facts), Periods::of(facts, limit));
    let calm_time = length(load) - whole.starved.length_within(load);
    let is_undecided = !(objective.is_passed_by(whole.measured_sample(facts))
        && whole.is_met_with_starved_time(facts))
        && objective.is_met_by(whole.calm(facts).measured_sample(facts));
    if is_undecided { facts.plan.workload.duration.saturating_sub(calm_time) } else { Duration::ZERO }
}

/// What `store.objectives` asks of one segment's sample.
struct Objective {
    /// The share that may be slow.
    allowed: f64,
    needed: u64,
    owes_sample: bool,
    of_earlier_segments: Latencies,
}

impl Objective {
    fn of(facts: &Facts) -> Objective {
        let allowed = (100.0 - facts.plan.store.objectives.percentile) / 100.0;
        let mut of_earlier_segments = Latencies::default();
        facts.earlier.iter().for_each(|segment| of_earlier_segments += segment.report.latencies);
        let owes_sample = facts.harm.is_none() && facts.plan.store.objectives.require_sample;
        Objective { allowed, needed: (MIN_TAIL / allowed).round() as u64, owes_sample, of_earlier_segments }
    }

    /// A small sample may have as many slow operations as a whole one could.
    fn is_met_by(&self, sample: Latencies) -> bool {
        (sample.over + sample.unknown) as f64 <= self.allowed * sample.total().max(self.needed) as f64
    }

    /// The run's segments together owe a whole sample.
    fn is_passed_by(&self, sample: Latencies) -> bool {
        let mut of_the_run = sample;
        of_the_run += self.of_earlier_segments;
        let has_sample =
            sample.total() >= self.needed || of_the_run.total() >= self.needed && self.is_met_by(of_the_run);
        self.is_met_by(sample) && (has_sample || !self.owes_sample)
    }
}

pub(super) fn latency(facts: &Facts, excuses: &[Excuse], limit: Duration) -> Shortfall {
    if let Some(conclusion) = earlier_conclusion(facts) {
        return conclusion;
    }
    let periods = Periods::judged(facts, limit);
    let [all, unlagged] = [&periods.measured, &periods.unlagged].map(|when| periods.sample(facts, when));
    let (percentile, asked) = (facts.plan.store.objectives.percentile, Objective::of(facts));
    let Objective { allowed, needed, owes_sample, .. } = asked;
    if asked.is_passed_by(all) {
        return None;
    }

    // Too few unlagged operations still show a miss, if it would be one even had all the others been quick.
    let sample = if unlagged.total() >= needed && !asked.is_met_by(unlagged) { unlagged } else { all };
    let excess = unlagged.over as f64 / sample.total().max(needed) as f64 - allowed;
    let objective = format!("store.objectives asks for {percentile}% within {limit:?}");
    let of_all = format!("of {} operations with no fault in force", thousands(sample.total()));
    if excess <= 0.0 && sample.total() < needed && owes_sample {
        let advice = match periods.with_starved_time {
            Some(whole) => format!(
                "and {} of {} were slower or got no answer if the time counts in which a machine was short of CPU time. \
                 Use a calmer host, or raise tester.max_extension",
                thousands(whole.over + whole.unknown),
                thousands(whole.total())
            ),
            None => "so raise faults.quiet or workload.duration".to_owned(),
        };
        return Some(Err(Reason::shortfall(format!(
            "{objective}, which a sample {of_all} can't show; it takes {}, {advice}",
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
    /// A probe that was due then had its whole limit with no fault in force, in a store that had recovered.
    measured: Spans,
    /// The parts of those in which it also met no lag of the tester.
    unlagged: Spans,
    /// A probe that was due then may have met a lag.
    lagged: Spans,
    /// A probe that was due then may have met a starved machine, or a store that was getting over that.
    starved: Spans,
    /// If some of that time has been left out, the sample with it.
    with_starved_time: Option<Latencies>,
    /// From when the store was ready after each heal until it must have recovered.
    after_recoveries: Spans,
    /// Whether the run's version logged the ends of recoveries. Before that, only slow probes were left out of them.
    knows_recoveries: bool,
    slewed: Spans,
}

impl Periods {
    /// The whole load if the store met its limit in that, and otherwise only the calm time.
    fn judged(facts: &Facts, limit: Duration) -> Periods {
        let whole = Periods::of(facts, limit);
        if whole.is_met_with_starved_time(facts) { whole } else { whole.calm(facts) }
    }

    fn is_met_with_starved_time(&self, facts: &Facts) -> bool {
        let (objective, counted) = (Objective::of(facts), facts.account().counted());
        let (mut left, from) = (facts.owed_load(), facts.load.map_or(Time(i64::MIN), |load| load.start));
        let planned = counted.within(Interval { from, until: Time(i64::MAX) }).map_while(|part| {
            let taken = length(part).min(left);
            left -= taken;
            (!taken.is_zero()).then(|| Interval { until: part.from + taken, ..part })
        });
        let planned = Spans::from_iter(planned.flat_map(|part| self.measured.within(part)));
        [&self.measured, &planned].into_iter().all(|when| objective.is_met_by(self.sample(facts, when)))
    }

    fn calm(self, facts: &Facts) -> Periods {
        let measured = without(&self.measured, &self.starved);
        let with_starved_time = (measured != self.measured).then(|| self.measured_sample(facts));
        Periods { measured, with_starved_time, ..self }
    }

    fn of(facts: &Facts, limit: Duration) -> Periods {
        let fault_free = without_crashes(facts, &coverage::questions(facts).fault_free);
        let recoveries = recoveries(facts);
        let left_out = slews_first_parts(facts).chain(recoveries.iter().flatten().copied());
        let measured = Vec::from(without(&fault_free.iter().copied().collect(), &left_out.collect()));
        let measured = Spans::from_iter(
            (measured.into_iter())
                .filter(|it| length(*it) > limit)
                .map(|it| Interval { until: before(it.until, limit), ..it }),
        );
        let lags = facts.log.iter().filter(|it| it.event == RunEvent::Health(HealthEvent::DriverLagged));
        // An entry places each of its slow probes only to within half of a limit.
        let widen = |lag: Interval| Interval {
            from: before(lag.from, limit + limit / 2),
            until: lag.until + limit / 2,
        };
        let starved = Vec::from_iter(starved_times(facts).map(widen));
        let lags = lags.map(|it| it.during).chain(relay_lags(facts)).map(widen);
        let lagged: Spans = lags.chain(starved.iter().copied()).collect();
        Periods {
            unlagged: without(&measured, &lagged),
            measured,
            lagged,
            starved: starved.into_iter().collect(),
            with_starved_time: None,
            knows_recoveries: recoveries.is_some(),
            after_recoveries: after_recoveries(facts, &fault_free),
            slewed: slewed_intervals(facts),
        }
    }

    fn measured_sample(&self, facts: &Facts) -> Latencies {
        self.sample(facts, &self.measured)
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
        let in_doubt = |owed| if self.knows_recoveries { all(interval) - all(owed) } else { 0 };
        match probes.outcome {
            ProbeOutcome::Prompt { .. } => Latencies { within: all(interval), ..Latencies::default() },
            ProbeOutcome::Slow { last_served, is_borderline } => {
                let owed = self.once_recovered(interval, probes.due, last_served);
                let within = if is_borderline { among(&self.slewed, owed) } else { 0 };
                Latencies { within, over: all(owed) - within, unknown: in_doubt(owed) }
            }
            ProbeOutcome::Unanswered { last_served } => {
                let owed = self.once_recovered(interval, probes.due, last_served);
                Latencies { unknown: all(owed) + in_doubt(owed), ..Latencies::default() }
            }
            ProbeOutcome::Unsent => {
                Latencies { unknown: among(&self.lagged, interval), ..Latencies::default() }
            }
        }
    }

    /// One driver may still have a connection that a fault has broken. So its wait for a node's first answer after a
    /// recovery can't blame the store. This is the rest of the `interval`.
    fn once_recovered(&self, interval: Interval, due: Interval, last_served: Option<Time>) -> Interval {
        let recoveries = self.after_recoveries.touching(overlap(due, interval).unwrap_or(due)).iter();
        let mut unanswered = recoveries.filter(|it| last_served.is_none_or(|at| at.0 < it.from.0));
        let from = unanswered
            .next_back()
            .map_or(interval.from.0, |it| it.until.0.clamp(interval.from.0, interval.until.0));
        Interval { from: Time(from), ..interval }
    }
}

fn without(spans: &Spans, left_out: &Spans) -> Spans {
    let kept = left_out.gaps_after(Duration::ZERO);
    Vec::from(spans.clone()).into_iter().flat_map(|span| kept.within(span)).collect()
}

/// When a machine was starved, each time with as long again for the store to get over that, up to `ready.heal`.
fn starved_times(facts: &Facts) -> impl Iterator<Item = Interval> {
    let (starvation, limit) = (facts.starvation(), facts.plan.store.ready.heal);
    Vec::from(starvation.anywhere().clone()).into_iter().map(move |span| {
        let least = if starvation.was_severe(span) { MIN_AFTERMATH } else { Duration::ZERO };
        Interval { until: span.until + length(span).max(least).min(limit), ..span }
    })
}

/// From each heal until the whole store was seen to serve, or else must have. A store may say that it is ready before that.
/// `None` for a run that logged no such time.
fn recoveries(facts: &Facts) -> Option<Vec<Interval>> {
    let served = times_of(facts, ServiceEvent::Serving);
    let recovery = |healed: i64| {
        let due = Time(healed) + time_to_recover(facts);
        Interval { from: Time(healed), until: served.range(healed..due.0).next().map_or(due, |&at| Time(at)) }
    };
    (!served.is_empty()).then(|| times_of(facts, ServiceEvent::Healed).into_iter().map(recovery).collect())
}

fn times_of(facts: &Facts, event: ServiceEvent) -> BTreeSet<i64> {
    let event = RunEvent::Service(event);
    facts.log.iter().filter(|logged| logged.event == event).map(|logged| logged.during.until.0).collect()
}

fn time_to_recover(facts: &Facts) -> Duration {
    facts.plan.store.objectives.recovery.unwrap_or(facts.plan.store.ready.heal)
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
    let (allowed, heals) = (time_to_recover(facts), times_of(facts, ServiceEvent::Healed));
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
