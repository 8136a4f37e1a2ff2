//! A hunt's result in words. The terminal, the page, the Markdown and the JUnit file all show these.

use std::path::Path;

use history::{count, thousands};
use hunt::{Confirmation, Coverage, Gone, Tally};
use report::summary::{FailureEntry, Overview};
use verdict::Verdict;

use super::progress::describe_runs;
use super::result::{Finding, HuntResult, Lead, SimulatedFinding, Simulation};
use crate::output::one_line;
use crate::summary::{self, row};

pub fn of(plan: &str, result: &HuntResult, tally: &Tally) -> Overview {
    let Coverage { faults, crash_points, .. } = &result.coverage;
    let table = |title, heads, rows: Vec<[String; 2]>| (!rows.is_empty()).then_some((title, heads, rows));
    let tables = [
        table(
            "Faults",
            ["Kind", "Confirmed"],
            faults.iter().map(|(kind, n)| [kind.to_string(), thousands(*n)]).collect(),
        ),
        table(
            "Left out of every run",
            ["Kind", "Why"],
            result.kinds_left_out.iter().map(|(kind, why)| [kind.to_string(), why.clone()]).collect(),
        ),
        table(
            "Crash points",
            ["Event", "Crashes"],
            crash_points.iter().map(|(at, n)| [at.clone(), n.to_string()]).collect(),
        ),
    ];
    let mut failures: Vec<_> = result.findings.iter().map(of_finding).collect();
    failures.sort_by_key(|failure| !failure.is_new);
    failures.extend(result.leads.iter().filter(|lead| !lead.reproduced).map(of_lead));
    failures
        .extend(result.gone.iter().map(|gone| of_gone(gone, result.against.as_deref().unwrap_or_default())));
    Overview {
        plan: plan.to_owned(),
        verdict: result.verdict,
        seconds: result.seconds,
        reasons: reasons(result, tally),
        figures: figures(result, tally),
        failures,
        tables: tables.into_iter().flatten().collect(),
    }
}

pub fn render(overview: &Overview, result: &HuntResult, folder: &Path) -> String {
    let color = summary::color(overview.verdict);
    let mut lines = vec![format!("{color}{}{color:#}", overview.verdict.to_string().to_uppercase())];
    lines.extend(overview.figures.iter().map(|(label, text)| row(label, text)));
    let is_listed_below = |verdict| matches!(verdict, Verdict::Violation | Verdict::StoreFailure);
    let reasons = overview.reasons.iter().filter(|(verdict, _)| !is_listed_below(*verdict));
    lines.extend(reasons.map(|(verdict, why)| row(&verdict.to_string(), &one_line(why))));
    lines.extend(summary::left_out_row(&result.kinds_left_out));
    lines.push(row("folder", &folder.display().to_string()));
    for FailureEntry { signature, status, details, .. } in &overview.failures {
        lines.push(format!("\n{signature} ({status})"));
        lines.extend(details.iter().map(|(label, text)| row(label, text)));
    }
    lines.join("\n") + "\n"
}

fn reasons(result: &HuntResult, tally: &Tally) -> Vec<(Verdict, String)> {
    let mut reasons =
        Vec::from_iter(result.findings.iter().map(|found| (found.failure.verdict, found.failure.label())));
    for (&verdict, &runs) in result.verdicts.iter().filter(|(verdict, _)| **verdict != Verdict::Pass) {
        if reasons.iter().all(|(explained, _)| *explained != verdict) {
            let mut examples = tally.kept.iter().filter_map(|run| Some((run.name, run.shortfall.as_ref()?)));
            let example = examples
                .find(|(_, (of, _))| *of == verdict)
                .map(|(run, (_, why))| format!("; in {run}, {why}"));
            reasons.push((
                verdict,
                format!("{} had this verdict{}", count(runs, "run"), example.unwrap_or_default()),
            ));
        }
    }
    for (verdict, (run, why)) in &tally.hidden_reasons {
        reasons.push((*verdict, format!("in {run}, apart from its known failures: {why}")));
    }
    reasons.extend(result.problems.iter().map(|problem| (Verdict::Invalid, problem.clone())));
    reasons.extend(describe_missing(result).map(|why| (Verdict::Incomplete, why)));
    reasons.sort_by_key(|(verdict, _)| *verdict);
    reasons
}

/// Why the hunt is incomplete, if it is for lack of a machine's runs.
fn describe_missing(
    HuntResult { missing_machines, id, verdict_of_new_failures, .. }: &HuntResult,
) -> Option<String> {
    let (first, id) = missing_machines
        .first()
        .zip(id.as_ref())
        .filter(|_| *verdict_of_new_failures == Verdict::Incomplete)?;
    Some(format!(
        "{}, such as {first}, left with runs that may have failed; try `faultline fleet attach {id}` if they were only cut \
         off, and otherwise hunt again",
        count(missing_machines.len() as u64, "machine")
    ))
}

fn figures(result: &HuntResult, tally: &Tally) -> Vec<(&'static str, String)> {
    let HuntResult { lost, starved, preempted, coverage, .. } = result;
    let is_on_fleet = result.id.is_some();
    let tried = format!("{} and {}", count(result.operations, "operation"), count(result.faults, "fault"));
    let crashed_at = coverage.crash_points.values().filter(|crashes| **crashes > 0).count();
    let steps =
        Vec::from_iter(result.transitions.transitions.iter().flat_map(|transition| &transition.steps));
    let disturbed = steps.iter().filter(|step| !step.faults.is_empty()).count();
    let covered = [
        count(coverage.faults.len() as u64, "kind") + " of fault",
        count(coverage.combinations.len() as u64, "pair") + " of kinds",
        count(coverage.leader_changes, "leader change"),
        count(coverage.restarts, "restart"),
        format!("{crashed_at} of {}", count(coverage.crash_points.len() as u64, "crash point")),
        format!("{disturbed} of {} of transitions", count(steps.len() as u64, "step")),
    ];
    let new = result.findings.iter().filter(|finding| finding.failure.known.is_none()).count();
    let changes = format!("{new} new, {} known, {} gone", result.findings.len() - new, result.gone.len());
    let (clusters, machines) =
        (count(result.jobs as u64, "cluster"), count(result.machines as u64, "machine"));
    let of_engine = if result.simulation.is_some() { " real" } else { "" };
    let figures = [
        (
            "engine",
            result
                .engine
                .is_simulated()
                .then(|| "simulated, which says nothing of overload or latency".into()),
        ),
        ("build", result.build.clone()),
        ("code", result.code_coverage.map(|code| format!("{code}; see {}", report::html::CODE_COVERAGE))),
        ("against", result.against.as_ref().map(|build| format!("{build}: {changes}"))),
        ("fix", result.confirmation.as_ref().map(describe_fix)),
        ("runs", Some(describe_runs(tally))),
        ("simulated", result.simulation.as_ref().map(describe_simulation)),
        (
            "not counted",
            (is_on_fleet || *starved > 0)
                .then(|| format!("{lost} lost, {starved} starved, {preempted} preempted")),
        ),
        ("tried", Some(format!("{tried} in {:.0} s", result.seconds))),
        (
            "episodes",
            Some(format!(
                "{}{of_engine}; a pass needs {}",
                thousands(result.episodes),
                thousands(result.min_episodes)
            )),
        ),
        ("covered", Some(covered.join(", "))),
        ("fleet", result.id.as_ref().map(|id| format!("{id}, with up to {clusters} on {machines}"))),
    ];
    figures.into_iter().filter_map(|(label, text)| Some((label, text?))).collect()
}

fn describe_fix(confirmation: &Confirmation) -> String {
    let Confirmation { before, needed, passed, recurred, runs, confidence, confirmed, .. } = confirmation;
    let before = format!("the plan had failed in {} of {}", before.failed, count(before.tries, "run"));
    match confirmed {
        true => format!(
            "confirmed with {} confidence: {before}, and now passed {passed} of {passed}",
            percent(*confidence)
        ),
        false if *recurred > 0 => {
            format!("not confirmed: {before}, and now failed so in {recurred} of {runs}")
        }
        false => format!("not confirmed: {before}, and now passed {passed} of the {needed} needed"),
    }
}

fn of_finding(finding: &Finding) -> FailureEntry {
    let Finding { failure, first_seen_s, run, runs, engine, simulation, changed, shrunk, .. } = finding;
    let how = if engine.is_simulated() && simulation.is_some() { ", in simulation" } else { "" };
    let mut details = vec![
        ("seen", format!("in {}, first after {first_seen_s:.1} s{how}", count(*runs, "run"))),
        ("example", one_line(&failure.example)),
        ("run", run.display().to_string()),
    ];
    details.extend(simulation.iter().map(|it| ("real engine", describe_on_real_engine(it, *runs))));
    details.extend(changed.iter().map(|why| ("changed", one_line(why))));
    if let Some(shrunk) = shrunk {
        details.push(("shrunk", shrunk.describe()));
        details.extend(shrunk.plan.iter().map(|plan| ("plan", plan.display().to_string())));
        details.extend(shrunk.describe_other_failures().map(|other| ("also", other)));
    }
    FailureEntry {
        signature: failure.signature.clone(),
        status: failure.known.as_ref().map_or("new".to_owned(), |note| format!("known: {note}")),
        is_new: failure.known.is_none(),
        folder: run.file_name().map(|name| name.to_string_lossy().into_owned()),
        details,
    }
}

fn describe_simulation(Simulation { runs, episodes, fell_short, problem, run, .. }: &Simulation) -> String {
    let made = format!(
        "{} of those runs, with {}, which earn no pass",
        thousands(*runs),
        count(*episodes, "episode")
    );
    let parts = [
        (*runs > 0 || problem.is_none()).then_some(made),
        (*fell_short > 0).then(|| format!("{fell_short} more tested too little")),
        problem
            .as_ref()
            .map(|why| format!("{}: {}", if *runs > 0 { "no more" } else { "none" }, one_line(why))),
        run.as_ref().map(|run| format!("see {}", run.display())),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join("; ")
}

fn describe_on_real_engine(finding: &SimulatedFinding, all_runs: u64) -> String {
    match &finding.not_replayed {
        _ if finding.recurred => format!("showed in {} too", count(all_runs - finding.runs, "real run")),
        Some(why) => format!("not tried: {}", one_line(why)),
        None => format!("did not recur in {}; the failure stands", count(finding.real_replays, "replay")),
    }
}

fn of_lead(Lead { failure, run, runs, replays, .. }: &Lead) -> FailureEntry {
    let details = vec![
        (
            "seen",
            format!("in {}, and not in {}", count(*runs, "simulated run"), count(*replays, "real replay")),
        ),
        ("example", one_line(&failure.example)),
        ("run", run.display().to_string()),
    ];
    let folder = run.file_name().map(|name| name.to_string_lossy().into_owned());
    FailureEntry {
        signature: failure.signature.clone(),
        status: "lead".into(),
        is_new: false,
        folder,
        details,
    }
}

fn of_gone(Gone { signature, runs_before, confidence }: &Gone, build: &str) -> FailureEntry {
    let details = vec![
        ("seen", format!("in {} of {build}, and in none now", count(*runs_before, "run"))),
        ("confidence", format!("{} that it has become rarer", percent(*confidence))),
    ];
    FailureEntry { signature: signature.clone(), status: "gone".into(), is_new: false, folder: None, details }
}

/// Rounded down, so that no confidence reads as certainty.
pub fn percent(confidence: f64) -> String {
    format!("{}%", (confidence * 1e4).floor().min(9999.0) / 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shrink::Shrunk;

    #[test]
    fn the_summary_lists_a_failure_that_only_shrinking_found() {
        let (signature, example) = ("register/stale-read".into(), String::new());
        let failure =
            verdict::Failure { signature, example, verdict: Verdict::Violation, known: None, count: 1 };
        let (first_seen_s, run, archived, seed, vars, runs, sightings, changed, engine, simulation) =
            Default::default();
        let shrunk = Some(Shrunk::with_other_failure("register/lost-write"));
        let details = of_finding(&Finding {
            failure,
            first_seen_s,
            run,
            archived,
            seed,
            vars,
            runs,
            engine,
            sightings,
            simulation,
            changed,
            shrunk,
        })
        .details;
        assert!(details.contains(&("also", "register/lost-write, in shrunk.other-7".into())), "{details:?}");
    }
}
