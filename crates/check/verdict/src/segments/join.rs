//! Makes one result of the results of a run's segments.

use std::time::Duration;

use history::Time;
use history::segments::{FOLDER, key_name};
use results::event_log::IncidentKind;
use results::incidents::Incident;

use super::{EarlierSegment, SegmentReport};
use crate::{Facts, GapReport, Reason, RunResult, signatures, too_many_incidents};

/// Adds the `earlier` segments to the result of the `last`, whose `facts` list them. An earlier result is `None` if its
/// folder is lost. That is a gap, and its reasons still stand.
pub fn join(mut last: RunResult, facts: &Facts, mut earlier: Vec<Option<RunResult>>) -> RunResult {
    let Some(first) = facts.earlier.first() else { return last };
    earlier.resize(facts.earlier.len(), None);
    let (mut counted, mut is_whole) = (Duration::ZERO, true);
    for (index, (known, result)) in facts.earlier.iter().zip(earlier).enumerate().rev() {
        let (number, result) = (index + 1, result.filter(|result| is_result_of(known, result, facts)));
        let mut reasons = result.as_ref().map_or(known.reasons.clone(), RunResult::lasting_reasons);
        reasons.iter_mut().for_each(|reason| reason.why = format!("in segment {number}, {}", reason.why));
        let report = result.as_ref().map_or(&known.report, |result| &result.segments[0]).clone();
        let ahead =
            last.load.start.or(facts.checked).map_or(report.as_planned(), |next| next.since(report.start));
        add_replacement(&mut last, &report, ahead);
        match result {
            Some(result) => add_figures(&mut last, result, number),
            None => {
                let what = format!("the record of segment {number} is missing from {FOLDER}/{number}");
                reasons.push(Reason::incomplete(&what));
                last.record.gaps.push(GapReport { what, after: Some(report.start) });
            }
        }
        (counted, is_whole) = (counted + report.counted(), is_whole && reasons.is_empty());
        last.run_verdict.add_reasons(reasons);
        last.segments.insert(0, report);
    }
    if is_whole && counted + facts.plan.workload.duration < first.planned {
        let why =
            format!("only {counted:.1?} of the load on earlier clusters counts, so the run was too short");
        last.run_verdict.add_reasons(vec![Reason::shortfall(why)]);
    }
    let uncounted = Duration::try_from_secs_f64(last.load.uncounted_s).unwrap_or(Duration::MAX);
    let too_many = too_many_incidents(&facts.whole_plan(), uncounted);
    last.run_verdict.add_reasons(too_many.map(Reason::shortfall).into_iter().collect());
    last.only_lacks_coverage = last.run_verdict.has_only_shortfalls();
    for (number, known) in (1..).zip(&facts.earlier) {
        last.run_verdict.note(format!(
            "The cluster of segment {number} was replaced, since {}. Its keys are named as in {}, and its files and its \
             report are in {FOLDER}/{number}.",
            known.report.harm.what,
            key_name(number, "k0")
        ));
    }
    last.run_verdict = last.run_verdict.requalified_by(facts.plan.workload.model, last.load.shortfall());
    last.failures = signatures::group(&last, &facts.plan.known_failures);
    last
}

fn is_result_of(known: &EarlierSegment, result: &RunResult, facts: &Facts) -> bool {
    result.run.id == facts.run && matches!(&result.segments[..], [own] if own.start == known.report.start)
}

/// Moves the load's start back to that of the `earlier` segment, which was so far `ahead`.
fn add_replacement(all: &mut RunResult, earlier: &SegmentReport, ahead: Duration) {
    let SegmentReport { start, harm, shortfall, .. } = earlier;
    let (from, what) = match shortfall {
        None => (Time(harm.since.0.max(start.0)), harm.what.clone()),
        Some(shortfall) => {
            (*start, format!("{}. The load until then does not count, since {shortfall}", harm.what))
        }
    };
    all.incidents
        .insert(0, Incident { from, until: *start + ahead, kind: IncidentKind::ClusterReplaced, what });
    all.load.start = Some(*start);
    all.load.seconds += ahead.as_secs_f64();
    all.load.uncounted_s += ahead.saturating_sub(earlier.as_planned()).as_secs_f64();
    all.timing.first_violation_s.iter_mut().for_each(|after| *after += ahead.as_secs_f64());
}

/// Medians can't be added, so those of the load that counts for longer are kept.
fn add_figures(all: &mut RunResult, mut earlier: RunResult, number: usize) {
    for note in earlier.run_verdict.notes() {
        if !all.run_verdict.notes().contains(note) {
            all.run_verdict.note(format!("Segment {number}: {note}"));
        }
    }
    all.run_verdict.add_keys_of(earlier.run_verdict, |key| key_name(number, key));

    for disk in earlier
        .store_failures
        .iter_mut()
        .flat_map(|failure| failure.disks.iter_mut().chain(&mut failure.stacks))
    {
        *disk = format!("{FOLDER}/{number}/{disk}");
    }
    all.store_failures.splice(..0, earlier.store_failures);
    all.leads.splice(..0, earlier.leads);
    if earlier.segments.iter().any(|own| own.shortfall.is_some()) {
        earlier.faults_not_counted.splice(..0, earlier.faults.drain(..));
        earlier.coverage.episodes = 0;
    }
    all.faults.splice(..0, earlier.faults);
    all.faults_not_reached.splice(..0, earlier.faults_not_reached);
    all.faults_not_counted.splice(..0, earlier.faults_not_counted);
    all.unplanned.splice(..0, earlier.unplanned);
    all.events.splice(..0, earlier.events);
    // A controller logs its earlier pauses again in each segment.
    let replaced = all.incidents[0].from;
    all.incidents.retain(|incident| incident.until.0 >= replaced.0);
    all.incidents.splice(..0, earlier.incidents.into_iter().filter(|incident| incident.until.0 < replaced.0));
    all.coverage.episodes += earlier.coverage.episodes;

    let (record, more) = (&mut all.record, earlier.record);
    record.issued += more.issued;
    record.recorded += more.recorded;
    record.in_flight_at_driver_loss += more.in_flight_at_driver_loss;
    record.machines = record.machines.min(more.machines);
    record.gaps.splice(..0, more.gaps);

    let (clock, more) = (&mut all.clock, earlier.clock);
    clock.max_skew_ns = clock.max_skew_ns.max(more.max_skew_ns);
    clock.blind_window_ns = clock.blind_window_ns.max(more.blind_window_ns);
    for host in more.hosts {
        let Some(same) = clock.hosts.iter_mut().find(|same| same.host == host.host) else {
            clock.hosts.push(host);
            continue;
        };
        same.max_skew_ns = same.max_skew_ns.max(host.max_skew_ns);
        same.contradictions += host.contradictions;
        same.untimed_operations += host.untimed_operations;
    }

    let counted: Duration = earlier.segments.iter().map(SegmentReport::as_planned).sum();
    let (load, more) = (&mut all.load, earlier.load);
    if counted.as_secs_f64() > (load.seconds - load.uncounted_s) / 2.0 {
        (load.median_ops_per_s, load.median_latency_s, load.p99_latency_s) =
            (more.median_ops_per_s, more.median_latency_s, more.p99_latency_s);
        (load.errors, all.timing.median_recovery_s) = (more.errors, earlier.timing.median_recovery_s);
    }

    load.longest_stall_s = load.longest_stall_s.max(more.longest_stall_s);
    load.ok += more.ok;
    load.failed += more.failed;
    load.unknown += more.unknown;

    let (timing, more) = (&mut all.timing, earlier.timing);
    timing.first_violation_s = more.first_violation_s.or(timing.first_violation_s);
    timing.longest_recovery_s =
        timing.longest_recovery_s.into_iter().chain(more.longest_recovery_s).reduce(f64::max);

    all.writes += earlier.writes;
    all.deliveries.iter_mut().zip(earlier.deliveries).for_each(|(all, more)| *all += more);
    all.counts += &earlier.counts;
    all.counts_during_faults += &earlier.counts_during_faults;
    all.cost.tester_cpu_s += earlier.cost.tester_cpu_s;
    all.cost.peak_memory_bytes = all.cost.peak_memory_bytes.max(earlier.cost.peak_memory_bytes);
    all.cost.processes.splice(..0, earlier.cost.processes);
}
