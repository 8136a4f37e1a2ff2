//! Chooses the first schedules to try, from a failed run's episodes.

use std::time::Duration;

use history::{Interval, Op, Time};
use plan::{FaultKind, Script};
use record::Record;
use verdict::causes::{InjectedFaults, KeyRequests, Suspect, Witness};
use verdict::{Facts, Lead, RunResult};

use crate::{Schedule, suspects};

/// How many episodes before the first failure to replay, in the order in which they are tried. Most bugs need one or
/// two, but the failure may show an episode late.
const LENGTHS: [usize; 6] = [3, 1, 6, 12, 24, 64];
const USUAL_LENGTH: usize = LENGTHS[0];
/// How many later failures have their own episodes tried.
const OTHER_FAILURES: usize = 3;
/// How many violations have their keys' requests read.
const TRACED: usize = 200;
/// Where the guesses from those requests go among the schedules. They alternate with whole episodes, which a bug needs
/// if one of its faults touches no request.
const GUESS_PLACES: [usize; 4] = [0, 2, 4, 6];

pub struct Origin {
    /// The schedules that may reproduce the failure, the likeliest first.
    pub schedules: Vec<Schedule>,
    /// How long after the start of the load the failure first showed.
    pub shown_after: Duration,
}

impl Origin {
    /// The starting points for the failures of a run that have one of these `signatures`.
    pub fn of(facts: &Facts, result: &RunResult, signatures: &[String], record: Option<&Record>) -> Origin {
        let episodes: Vec<(Time, &Script)> =
            facts.journal.episodes.iter().map(|episode| (episode.began, &episode.script)).collect();
        let witnesses = witnesses(result, signatures);
        let mut failures = failure_times(result, signatures, &witnesses);
        failures.sort_by_key(|failure| failure.until.0);
        let (start, end) = (result.load.start.unwrap_or_default(), Time(i64::MAX));
        let first = failures.first().copied().unwrap_or(Interval { from: end, until: end });

        let begun_by = |at: Time| episodes.partition_point(|(began, _)| began.0 <= at.0);
        let ending_at = |end: usize, length: usize| end.saturating_sub(length)..end;
        let last = begun_by(first.until);
        let mut ranges = LENGTHS.map(|length| ending_at(last, length)).to_vec();
        // A lost write may be read long after the fault that lost it, which is then the first to follow the write.
        let after_the_write = ending_at(last.min(begun_by(first.from) + USUAL_LENGTH - 1), USUAL_LENGTH);
        let mut others: Vec<usize> = failures.iter().map(|failure| begun_by(failure.until)).collect();
        others.dedup();
        let others = others.into_iter().skip(1).take(OTHER_FAILURES).map(|end| ending_at(end, USUAL_LENGTH));
        ranges.insert(1, after_the_write);
        ranges.splice(4..4, others);

        let mut schedules = Vec::new();
        for schedule in ranges.into_iter().map(|range| Schedule::of(range.map(|at| (at, episodes[at].1)))) {
            if !schedules.contains(&schedule) {
                schedules.push(schedule);
            }
        }
        // Those run one episode at a time, and the failure may need two to overlap.
        let batch = facts.journal.batches().rfind(|batch| batch.began().0 <= first.until.0);
        if let Some(script) = batch.filter(|it| it.episodes().len() > 1).and_then(|it| it.script(start)) {
            schedules.insert(schedules.len().min(2), Schedule::of([(episodes.len(), &script)]));
        }
        let guesses = record.map(|record| guesses(facts, &witnesses, record)).unwrap_or_default();
        for (guess, place) in guesses.into_iter().zip(GUESS_PLACES) {
            let place = place.min(schedules.len());
            if !schedules[..place].contains(&guess) {
                schedules.retain(|schedule| *schedule != guess);
                schedules.insert(place, guess);
            }
        }
        Origin { schedules, shown_after: first.until.since(start) }
    }
}

/// When a run had shown a failure with one of these `signatures`. `None` if it has none.
pub fn time_of_failure(facts: &Facts, result: &RunResult, signatures: &[String]) -> Option<Time> {
    let witnesses = witnesses(result, signatures);
    let first = failure_times(result, signatures, &witnesses).into_iter().map(|it| it.until.0).min()?;
    // The witness of a lost message ends with its enqueue, long before a checker can know of the loss.
    let confirmed = facts.first_violation.filter(|_| !witnesses.is_empty());
    Some(Time(first.max(confirmed.unwrap_or_default().0)))
}

/// The key and the operations of each violation that has one of these `signatures`.
fn witnesses<'a>(result: &'a RunResult, signatures: &[String]) -> Vec<(&'a str, Vec<Op>)> {
    let violations = result.run_verdict.all_violations();
    let wanted = violations.filter(|it| signatures.contains(&result.signature_of_anomaly(it.kind)));
    wanted.map(|it| (it.key.as_str(), result.operations_of(it))).collect()
}

/// The scripts of the episodes that had begun when a `lead` of this run showed.
pub fn scripts_before(lead: &Lead, facts: &Facts, result: &RunResult) -> Vec<Script> {
    let witness = lead.violation.iter().flat_map(|violation| result.operations_of(violation));
    let ends = witness.map(|op| op.end().unwrap_or(op.start));
    let shown = ends.chain(lead.store_failure.iter().map(|it| it.during.until)).map(|time| time.0).max();
    let episodes =
        facts.journal.episodes.iter().filter(|episode| shown.is_none_or(|shown| episode.began.0 <= shown));
    episodes.map(|episode| episode.script.clone()).collect()
}

/// Schedules of only the steps that touched the violated keys, the likeliest first.
fn guesses(facts: &Facts, witnesses: &[(&str, Vec<Op>)], record: &Record) -> Vec<Schedule> {
    let witnesses: Vec<_> = witnesses.iter().take(TRACED).map(|(key, ops)| Witness { key, ops }).collect();
    let faults = InjectedFaults::of(&facts.journal);
    let keys = KeyRequests::around(&witnesses, record);
    let suspects: Vec<_> = keys.iter().map(|key| Suspect::all(key, &faults)).collect();
    let scripts = || facts.journal.episodes.iter().map(|episode| &episode.script).enumerate();
    let may_reset = facts.plan.faults.planned_kinds().contains(&FaultKind::ConnectionReset);
    // The number after the episodes' is that of a batch.
    let number = facts.journal.episodes.len() + 1;
    let hang_ups =
        suspects::hang_ups(&suspects).filter(|_| may_reset).map(|it| Schedule::of([(number, &it)]));
    let of_the_run =
        suspects::guesses(&suspects).into_iter().map(|steps| Schedule::of_steps(scripts(), &steps));
    hang_ups.into_iter().chain(of_the_run).collect()
}

/// For each failure, the interval from its first operation until it showed.
fn failure_times(result: &RunResult, signatures: &[String], witnesses: &[(&str, Vec<Op>)]) -> Vec<Interval> {
    let witnesses = witnesses.iter().filter_map(|(_, ops)| {
        let from = ops.iter().map(|op| op.start).min_by_key(|time| time.0)?;
        let until = ops.iter().map(|op| op.end().unwrap_or(op.start)).max_by_key(|time| time.0)?;
        Some(Interval { from, until })
    });
    let store_failures =
        result.store_failures.iter().filter(|it| signatures.contains(&result.signature_of(it)));
    witnesses.chain(store_failures.map(|failure| failure.during)).collect()
}
