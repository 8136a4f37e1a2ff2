//! Did the store meet the plan's limits on latency and on the time to recover?
//!
//! A slow host makes any store slow, so each limit has the same three answers as a silence has. Only a run that is valid
//! in every other way can blame the store for a miss.

use std::time::Duration;

use history::{Interval, Time, thousands};
use results::event_log::{HealthEvent, RunEvent};
use results::journal::Nodes;
use results::{StoreFailure, StoreFailureKind};

use super::MIN_PROBES;
use super::spans::{Spans, earlier, later, length};
use super::windows::{Owes, Window, Windows};
use crate::attribution::{Effect, Excuse, Timeline};
use crate::{Analysis, Availability, Coverage, Facts, Latencies, Reason, Service, Wait, coverage};

/// A percentile is judged on so many operations that this many may exceed it.
const MIN_TAIL: f64 = 10.0;

/// What was missed, or else why the limit is not known to be met. `None` if it is.
type Shortfall = Option<Result<StoreFailure, Reason>>;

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
    let prompt = lags.map(|logged| logged.during).collect::<Spans>().gaps_after(Duration::ZERO);
    facts.fault_free(load).into_iter().flat_map(|interval| prompt.within(interval)).collect()
}

/// A driver's lag only adds to a latency. So all the operations can show that the limit was met, and only those that no lag
/// touched can show that it was missed.
fn latency(facts: &Facts, excuses: &[Excuse], limit: Duration, counted: &Coverage) -> Shortfall {
    let (all, timed) = (counted.all_latencies, counted.latencies);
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
        let advice = match sample == timed {
            true => "If they met the end of a fault, raise faults.quiet",
            false => "The drivers were short of CPU time, which may be why, so give the tester more",
        };
        let slow = thousands(sample.over + sample.unknown);
        return Some(Err(Reason::suspicion(format!(
            "{objective}, and {slow} {of_all} were slower or got no answer. {advice}"
        ))));
    }
    let evidence = format!("{objective}, and {} {of_all} were slower", thousands(timed.over));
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

/// The longest recovery that is the store's doing, or else the longest in doubt.
fn recoveries(facts: &Facts, excuses: &[Excuse], limit: Duration, analysis: &Analysis) -> Shortfall {
    let (windows, nodes) = (Windows::of(facts), Nodes::from_iter(facts.plan.store.node_ids()));
    let answers = &analysis.service.waits[analysis.service.waits.len().saturating_sub(windows.waits.len())..];
    let late = windows.all.iter().filter(|window| window.owes == Owes::Everything).filter_map(|window| {
        let fault = facts.journal.faults_before(window.during.from)?;
        let writes = window.waits.clone().next().and_then(|first| answers.get(first)?.get(&Service::Writes));
        let written = writes.and_then(|wait| wait.edge_success.or(wait.first_success));
        // Nothing is written once the load has ended.
        let load_end = facts.load?.end?;
        let unserved_until = earlier(window.during.until, load_end);
        let until = written.unwrap_or(later(unserved_until, window.ready.unwrap_or(unserved_until)));
        let during = Interval { until, ..window.during };
        (length(during) > limit).then_some(())?;
        let evidence = format!(
            "the store took {:.1?} to recover, and store.objectives allows {limit:?}",
            length(during)
        );
        let shortfall = match excuses.iter().find(|excuse| excuse.covers_wait(&nodes, during)) {
            Some(excuse) => Err(not_attributed(&excuse.why, &evidence)),
            None if !was_asked(window, writes, limit) => {
                Err(not_attributed("the tester was not asking the store as its limit ended", &evidence))
            }
            None => Ok(StoreFailure {
                after_fault: Some(fault),
                ..StoreFailure::new(StoreFailureKind::SlowRecovery, nodes.clone(), during, evidence)
            }),
        };
        Some((length(during), shortfall))
    });
    late.max_by_key(|(lasted, shortfall)| (shortfall.is_ok(), *lasted)).map(|(_, shortfall)| shortfall)
}

/// Whether the store was found unready after its `limit`, or was sent writes in vain until the limit's last tenth.
fn was_asked(window: &Window, writes: Option<&Wait>, limit: Duration) -> bool {
    let age = |time: &Time| time.since(window.during.from);
    let refusal = window.readiness.first().and_then(|wait| wait.refusal.as_ref());
    let in_time = writes.iter().flat_map(|wait| &wait.attempts).map(age).filter(|&sent| sent <= limit);
    refusal.is_some_and(|(at, _)| age(at) > limit)
        || in_time.clone().count() >= MIN_PROBES as usize && in_time.max() >= Some(limit - limit / 10)
}

fn not_attributed(why: &str, evidence: &str) -> Reason {
    Reason::suspicion(format!("{why}, so this is not attributed to the store: {evidence}"))
}
