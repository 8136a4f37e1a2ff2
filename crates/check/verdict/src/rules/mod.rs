//! The validity rules: what a run must show, beyond legal keys, before it may pass.
//!
//! A store that is down, a fault that did nothing and a record with a gap all give legal histories. So each rule here
//! asks for evidence that the plan was carried out, and gives a reason against a pass if there is none.

mod attribution;
pub(crate) mod clients;
mod hangs;
pub(crate) mod hidden_messages;
pub(crate) mod masked_losses;
mod restored;
mod starvation;

use std::collections::BTreeMap;
use std::iter::once;
use std::time::Duration;

use history::{Anomaly, OpSetDigest, Skew, count, thousands};
use plan::FaultKind;
use record::{FrameNo, Gap, Manifest};
use results::{Problem, StoreFailure};

pub(crate) use self::attribution::doubt_of_miss;
pub use self::attribution::unexcused_anomalies;
pub use self::clients::{rules_out_pass, unrecorded_values};
pub use self::hangs::unexplained_hangs;
pub use self::hidden_messages::{clock_faults_outlasted_at, hidden_until};
use crate::checks::Checks;
use crate::rules::attribution::Attribution;
use crate::rules::restored::Restored;
use crate::segments::{self, SegmentReport};
use crate::{
    Analysis, Availability, ClockReport, Facts, Questions, Reason, RecordReport, RunResult, RunVerdict,
    availability, coverage, incidents, signatures, simulation, store_failures,
};

/// Reasons of one sort beyond this many are counted and not listed. A night has thousands of faults.
const MAX_LISTED: usize = 10;
/// Replacing one lost role may stop the load for this long, which must not cost even a short run its verdict.
pub(crate) const FAILOVER_ALLOWANCE: Duration = Duration::from_secs(5);
/// A driver may be lost between two clock exchanges, and it waits for half a second to replace a slow one.
const UNTIMED_ALLOWANCE: Duration = Duration::from_secs(1);

/// The questions that an [`Analysis`] must answer for [`conclude`].
pub fn questions(facts: &Facts) -> Questions {
    let facts = &*facts.until_harm();
    let intervals = coverage::fault_windows(facts).map(|(_, window)| window).collect();
    let faults = masked_losses::fault_windows(facts).into_iter().map(|(_, window)| window).collect();
    Questions {
        drained: facts.drained,
        drained_at: facts.drained_at.clone(),
        healed: facts.healed,
        intervals,
        faults,
        coverage: coverage::questions(facts),
        waits: availability::waits(facts),
    }
}

/// The result of one [segment](crate::segments), which is nearly always the whole run. `manifest` is `None` if its record was never sealed.
pub fn conclude(facts: &Facts, manifest: Option<&Manifest>, analysis: &Analysis) -> RunResult {
    let (whole_journal, facts) = (&facts.journal, &*facts.until_harm());
    // The controller commits the load's start before any driver hears of it, so such a run has nothing to record.
    let is_empty = facts.ended_before_load && analysis.tally.operations() == 0;
    let gaps = if is_empty && manifest.is_none() { Vec::new() } else { gaps(facts, manifest, analysis) };
    let record = RecordReport::of(manifest, &gaps, analysis);
    let clock = ClockReport::of(facts, analysis);
    let mut tally = analysis.tally.clone();
    let Restored { doubts, unexamined, notes: of_restored } =
        Restored::add_to(&mut tally, facts, &clock, manifest, &analysis.delivered_late, gaps.is_empty());
    let Availability { mut missed, inconclusive, tried_again } = availability(facts, &analysis.service);
    if !gaps.is_empty() {
        // Beyond the prefix, the journal may lack the fault that explains a wait.
        missed.retain(|miss| facts.prefix.as_ref().is_none_or(|it| miss.during.until.0 <= it.until.0));
        // Only the operations show a miss, and those were still whole when the run judged them.
        crate::circumstances::keep_longer(&mut missed, facts.missed.clone());
    }
    let timeline = facts.timeline();
    let Attribution { mut tally, mut failures, mut withdrawn, note } =
        Attribution::of(facts, &timeline, &clock, tally, missed);
    withdrawn.extend(restored::withdraw_unexamined(&mut tally, &unexamined));
    let checks = Checks::of(facts, &timeline);
    failures.extend(checks.failures);
    // Only a start that succeeds with no crash shows that the plan is right.
    failures.extend(facts.failed_first_start.clone().filter(|_| facts.load.is_some()));
    failures.sort_by_key(|failure| failure.during.until.0);
    let withdrawn = withdrawn.into_iter().map(Reason::suspicion).chain(checks.inconclusive);
    let inconclusive = [inconclusive, checks.unfinished].concat();

    let unknown = manifest.filter(|_| gaps.is_empty()).and_then(|manifest| uncertified(manifest, analysis));
    let unknown = unknown.into_iter().chain(listed(doubts));
    let incomplete = listed(gaps.into_iter().map(|gap| gap.what)).map(Reason::incomplete);
    let skew = skew_over_limit(&clock).filter(|_| !incidents::account_for_skew(facts, analysis));
    let mut invalid: Vec<Reason> = shortened(withdrawn)
        .chain(invalid_reasons(facts, analysis, inconclusive))
        .chain(skew.map(Reason::shortfall))
        .chain(listed(untimed_streams(facts, manifest, analysis)).map(Reason::shortfall))
        .chain(closed_without_clock(manifest).map(Reason::suspicion))
        .chain(crate::restores::invalid_reasons(facts, &analysis.counts))
        .chain(timeline.deaths_for_memory().map(Reason::suspicion))
        .chain(timeline.hosts().hidden_server().map(Reason::suspicion))
        .collect();
    let objectives = availability::objectives(facts, &timeline, analysis);
    match invalid.is_empty() && record.gaps.is_empty() {
        true => failures.extend(objectives.missed),
        false => invalid.extend(objectives.missed.iter().map(missed_in_an_invalid_run)),
    }
    invalid.extend(objectives.inconclusive);
    let segment = SegmentReport::of(facts, &invalid, availability::latency_sample(facts));
    let failed = listed(store_failures::reasons(&failures))
        .map(|why| simulation::reason_for_store_failure(facts, why));
    // A host's problem is no reason by itself. It follows the reasons that it may explain, and otherwise is only worth a note.
    let unhealthy = timeline.hosts().describe(facts.load.map(|load| load.start)).into_iter();
    let (causes, survived): (Vec<_>, Vec<_>) = unhealthy
        .partition(|(cause, _)| !invalid.is_empty() || !record.gaps.is_empty() && !cause.is_transient());
    let of_cause = match invalid.iter().all(Reason::is_shortfall) {
        _ if invalid.is_empty() => Reason::incomplete,
        true => Reason::shortfall,
        false => Reason::suspicion,
    };
    let causes = listed(causes.into_iter().map(|(_, why)| why)).map(of_cause);
    let invalid = invalid.into_iter().chain(causes).chain(facts.harm.iter().map(segments::cut_short));
    let unknown = unknown.into_iter().chain(store_failures::left_out(&timeline)).map(Reason::unknown);
    let reasons = Vec::from_iter(incomplete.chain(failed).chain(invalid).chain(unknown));
    let run_verdict = RunVerdict::reach(tally, reasons.clone())
        .at_level_of(facts.plan.workload.model)
        .stopped_early(facts.was_stopped_at_violation());
    let mut result = RunResult::new(run_verdict, facts, record, failures, analysis);
    result.faults_not_counted = whole_journal.not_counted_in(&facts.journal);
    result.segments.extend(segment);
    if hidden_messages::doubt(facts).is_some() {
        result.writes.lost = result.writes.lost.min(facts.drained_at.len() as u64);
    }
    result.failures = signatures::group(&result, &facts.plan.known_failures);
    result.only_lacks_coverage = result.run_verdict.has_only_shortfalls();
    let of_hosts = listed(survived.iter().map(|(_, problem)| format!("During the run, {problem}.")))
        .chain(starvation::note(facts))
        .chain(listed(tried_again.into_iter().chain(objectives.tried_again).chain(checks.tried_again)))
        .chain(note);
    notes(facts, &result)
        .into_iter()
        .chain(crate::restores::note(facts, &analysis.counts))
        .chain(of_hosts)
        .chain(of_restored)
        .for_each(|note| result.run_verdict.note(note));
    simulation::qualify(&mut result, facts);
    crate::faster_clocks::qualify(result, &analysis.tally, reasons)
}

fn gaps(facts: &Facts, manifest: Option<&Manifest>, analysis: &Analysis) -> Vec<Gap> {
    let mut gaps: Vec<Gap> = analysis.streams.iter().filter_map(|stream| stream.gap.clone()).collect();
    let Some(manifest) = manifest else {
        gaps.insert(0, Gap::anywhere("the record has no manifest, so nothing proves where it ends"));
        return gaps;
    };
    // The manifest's gaps are what no live recorder could deliver at the seal. A stream that has been read since, as
    // from the files of a lost recorder, has a summary that says what it really lacks.
    let events = manifest.event_streams.iter().map(|sealed| sealed.stream.id);
    let read = analysis.streams.iter().map(|read| read.stream).chain(events);
    let was_read = |gap: &&Gap| read.clone().any(|stream| gap.stream == Some(stream));
    gaps.extend(manifest.gaps.iter().filter(|gap| !was_read(gap)).cloned());
    let unread =
        || manifest.event_streams.iter().filter_map(|sealed| sealed.missing_events(FrameNo(0))).collect();
    gaps.extend(facts.log_gaps.clone().unwrap_or_else(unread));
    let (issued, checked) = (manifest.issued(), analysis.tally.operations());
    if gaps.is_empty() && issued != checked {
        gaps.push(Gap::anywhere(format!(
            "{} were issued, but {checked} were checked",
            count(issued, "operation")
        )));
    }
    gaps
}

/// The verifier gets a run in pieces, from streaming code that is not trusted to pass on all of it. So if every key
/// has passed, the certificates together must cover exactly what the drivers recorded.
fn uncertified(manifest: &Manifest, analysis: &Analysis) -> Option<String> {
    let (keys, certified) = (analysis.tally.keys(), analysis.tally.certified());
    let recorded: OpSetDigest = analysis.streams.iter().map(|stream| stream.op_set_digest).sum();
    let is_covered = certified.count() == manifest.issued() && certified == recorded;
    (keys.passed == keys.total && !is_covered).then(|| {
        format!(
            "a bug in Faultline: the {} that the verifier was shown are not the {} that were issued",
            count(certified.count(), "operation"),
            thousands(manifest.issued())
        )
    })
}

/// The ways in which the run did not carry out its plan.
fn invalid_reasons(facts: &Facts, analysis: &Analysis, inconclusive: Vec<Reason>) -> Vec<Reason> {
    let of_problem = |problem: &Problem| match problem {
        Problem::Cancelled => Reason::shortfall(problem.to_string()),
        Problem::NoResult | Problem::Other(_) => Reason::suspicion(problem.to_string()),
    };
    let problems = shortened(facts.problems.iter().map(of_problem));
    if facts.load.is_none() && !facts.problems.is_empty() {
        return problems.collect();
    }
    let of_clients = (clients::broken_model(facts).into_iter())
        .chain(listed(clients::lost_replies(facts)))
        .chain(listed(unexplained_hangs(facts)))
        .chain(clients::dropped_canary(facts))
        .chain(clients::misplaced_value(facts, analysis));
    let reasons = problems
        .chain(of_clients.map(Reason::suspicion))
        .chain(coverage::reasons(facts, analysis))
        .chain(shortened(inconclusive))
        .chain(missing_final_reads(facts, analysis).map(|why| facts.lacks(why)))
        .chain(store_failures::uncollected(facts).map(|why| facts.lacks(why)))
        .chain(masked_losses::unaudited_faults(facts, analysis));
    match coverage::load_cut_short(facts).filter(|_| facts.was_stopped_at_violation()) {
        // Every other shortfall follows from this one.
        Some(why) => once(Reason::shortfall(format!("{why}, at its first violation")))
            .chain(reasons.filter(|reason| !reason.is_shortfall()))
            .collect(),
        None => reasons.collect(),
    }
}

/// Whatever made the run invalid may also have slowed the store down.
fn missed_in_an_invalid_run(missed: &StoreFailure) -> Reason {
    Reason::suspicion(format!(
        "the run did not go as planned, so this is not attributed to the store: {}",
        missed.evidence
    ))
}

/// A write that nobody looks for after the last fault can be lost unseen.
fn missing_final_reads(facts: &Facts, analysis: &Analysis) -> Option<String> {
    if facts.plan.workload.model.properties().needs_drain && !facts.drained {
        return Some("the queues were not drained".into());
    }
    (analysis.unread > 0)
        .then(|| format!("{} had no final read from every replica", count(analysis.unread, "key")))
}

/// Such a stream's last operations have no end, so their outcomes were not checked.
fn closed_without_clock(manifest: Option<&Manifest>) -> Option<String> {
    let mut proved =
        manifest?.streams.iter().filter(|sealed| sealed.closure.proof != record::Proof::Unproved);
    let sealed = proved.find(|sealed| sealed.closure.at.is_none())?;
    Some(format!("no reference clock answered when the stream of {} was closed", sealed.driver))
}

fn skew_over_limit(clock: &ClockReport) -> Option<String> {
    let (measured, limit) = (Skew(clock.max_skew_ns), Skew(clock.limit_ns));
    (measured > limit).then(|| format!("the skew bound reached {measured}, over the plan's limit of {limit}"))
}

/// Operations that no clock exchange followed have no skew bound, and are all concurrent with each other.
fn untimed_streams(facts: &Facts, manifest: Option<&Manifest>, analysis: &Analysis) -> Vec<String> {
    let limit = UNTIMED_ALLOWANCE + facts.plan.tester.skew_limit;
    let reason = |stream: &record::Summary| {
        format!(
            "the driver of {} sent operations for {:.1?} after its last exchange of clocks, over the limit of \
             {limit:.1?}, so a stale read among them could not be seen",
            stream.stream, stream.untimed_for
        )
    };
    let in_incidents = |stream: &record::Summary| {
        let sealed = manifest?.streams.iter().find(|sealed| sealed.stream.id == stream.stream)?;
        Some(incidents::before_closing(facts, sealed.closure.at?))
    };
    let is_over = |stream: &&record::Summary| {
        stream.untimed_for > limit && stream.untimed_for > limit + in_incidents(stream).unwrap_or_default()
    };
    analysis.streams.iter().filter(is_over).map(reason).collect()
}

/// What even a pass does not cover.
fn notes(facts: &Facts, result: &RunResult) -> Vec<String> {
    let RunResult { record, clock, writes, .. } = result;
    if facts.load.is_none() && result.run_verdict.keys().total == 0 {
        return Vec::new();
    }
    let blind = Duration::from_nanos(clock.blind_window_ns);
    let allowed = checker::allowed_staleness(facts.plan.workload.model, &result.counts);
    let unseen = || format!("A read that was stale by less than {blind:.1?} may have gone unseen.");
    let mut notes = vec![allowed.unwrap_or_else(unseen)];
    if writes.unobserved > 0 {
        let percent = 100.0 * writes.unobserved as f64 / writes.acknowledged as f64;
        notes.push(format!(
            "{percent:.1}% of acknowledged writes were overwritten before anything observed them."
        ));
    }
    if facts.plan.checks_revisions() {
        notes.push(
            "Each key's revisions were checked against time, against its values and between replicas.".into(),
        );
    }
    notes.extend(coverage::rereads(facts));
    notes.extend(crate::clock_jumps::note(facts));
    notes.extend(masked_losses::note(facts.plan.workload.model, *writes));
    notes.extend(redelivery_note(facts, result));
    notes.extend(result.note_on_known_violations());
    notes.extend(coverage::unfaulted_groups(facts));
    notes.extend(coverage::trusted_probes(facts));
    notes.extend(coverage::pace::note(facts));
    notes.extend(coverage::refused_swaps(&result.counts));
    notes.extend(saved_first_start(facts, result));
    notes.extend(persistence_model(facts, result));
    if record.machines == 1 {
        notes.push("The record was kept on one machine, and would not have survived its loss.".into());
    }
    if record.in_flight_at_driver_loss > 0 {
        let operations = count(record.in_flight_at_driver_loss, "operation");
        notes.push(format!("The loss of a driver left {operations} with an unknown outcome."));
    }
    let untimed = clock.hosts.iter().map(|host| host.untimed_operations).sum();
    if untimed > 0 {
        let operations = count(untimed, "operation");
        notes.push(format!(
            "{operations} came after a driver's last exchange of clocks. Staleness there may have gone unseen for longer."
        ));
    }
    let mut left_out = BTreeMap::<String, Vec<&str>>::new();
    for (kind, why) in &result.kinds_left_out {
        let why = why.replace(&format!("a {kind} "), "a fault of this kind ");
        left_out.entry(why).or_default().push(kind.name());
    }
    notes.extend(left_out.iter().map(|(why, kinds)| format!("Left out: {} ({why}).", kinds.join(", "))));
    if !result.faults_not_reached.is_empty() {
        let faults = count(result.faults_not_reached.len() as u64, "more fault");
        notes.push(format!(
            "Either the store or its load never reached {faults}, listed in faults_not_reached."
        ));
    }
    if facts.plan.faults.planned_kinds().is_empty() {
        notes.push("The plan has no faults.".into());
    } else if facts.harm.is_none() {
        notes.extend(result.coverage.gaps());
    }
    if !facts.plan.tester.keep_certificates {
        notes.push(
            "Each key's order was verified and not kept. `faultline check --out` makes them again.".into(),
        );
    }
    notes
}

/// The plan chooses what a power loss may undo, and the store may not claim to survive that model.
fn persistence_model(facts: &Facts, result: &RunResult) -> Option<String> {
    let has_failure = !result.run_verdict.violations().is_empty() || !result.store_failures.is_empty();
    let model = facts.plan.persistence().filter(|_| has_failure)?;
    Some(format!(
        "This was found with store.persistence = \"{model}\", which says what a power loss may undo."
    ))
}

fn saved_first_start(facts: &Facts, result: &RunResult) -> Option<String> {
    let loses_power = |kind| matches!(kind, FaultKind::PowerLoss | FaultKind::CrashPoint);
    (facts.plan.saves_first_start() && result.faults.iter().any(|fault| loses_power(fault.kind))).then(|| {
        "The disks were saved once the store was first ready, so a sync that its first start lacks was not tested. \
         Set store.save_first_start = false to test that."
            .into()
    })
}

/// A store may hold a message for a connection that ended in silence, and only the plan says for how long.
fn redelivery_note(facts: &Facts, result: &RunResult) -> Option<String> {
    let workload = &facts.plan.workload;
    let has_lost = result.run_verdict.all_violations().any(|found| found.kind == Anomaly::LostWrite);
    (workload.model.properties().redelivers && has_lost).then(|| {
        format!(
            "Each queue that lost a message has since delivered a later one, redelivered one that was not \
             acknowledged, and been searched for {:?} (tester.final_reads_timeout) beyond the plan's redelivery of \
             {:?}. Raise either if the store may hide a message for longer.",
            facts.plan.tester.final_reads_timeout, workload.redelivery
        )
    })
}

/// As [`listed`], for invalid reasons of either class. Those that are only counted are a suspicion if any of them is.
pub(crate) fn shortened(reasons: impl IntoIterator<Item = Reason>) -> impl Iterator<Item = Reason> {
    let mut reasons = Vec::from_iter(reasons);
    if reasons.len() > MAX_LISTED + 1 {
        let more = reasons.split_off(MAX_LISTED);
        let of_more =
            if more.iter().all(Reason::is_shortfall) { Reason::shortfall } else { Reason::suspicion };
        reasons.push(of_more(format!("and {} more like these", more.len())));
    }
    reasons.into_iter()
}

pub(crate) fn listed(reasons: impl IntoIterator<Item = String>) -> impl Iterator<Item = String> {
    let mut reasons: Vec<String> = reasons.into_iter().collect();
    if reasons.len() > MAX_LISTED + 1 {
        let more = reasons.split_off(MAX_LISTED).len();
        reasons.push(format!("and {more} more like these"));
    }
    reasons.into_iter()
}
