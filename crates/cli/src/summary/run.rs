//! A run's result, for the terminal.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

use history::{Skew, count, thousands};
use results::incidents::Incident;
use verdict::{Against, Failure, Gone, RunResult};

use crate::folder::publish;
use crate::hunt::percent;
use crate::output::Output;
use crate::replay::command_to_look;
use crate::status_line::clock;

const MAX_OF_A_LABEL: usize = 3;
const LONGEST_ERROR: usize = 150;

/// Prints the result, and gives the code to exit with. `folder` is where it is kept.
pub fn announce(result: &RunResult, folder: Option<&Path>, output: Output) -> anyhow::Result<ExitCode> {
    let page = folder.and_then(|folder| publish(result, folder));
    let mut rows = details(result, folder);
    rows.extend(
        folder.and_then(|folder| command_to_look(result, folder)).map(|command| ("to look", command)),
    );
    rows.extend(page.map(|page| ("report", page.display().to_string())));
    let text = || super::render(&result.run_verdict, &result.header(), &rows, &result.store_failures);
    output.print(result, text)?;
    Ok(ExitCode::from(result.run_verdict.verdict().exit_code()))
}

fn rate(sent: u64, offered: u64) -> String {
    match offered {
        0 => format!("{sent} op/s"),
        _ if sent > offered + offered / 10 => {
            format!("{sent} op/s ({offered} offered, plus bursts and re-reads)")
        }
        _ => format!("{sent} op/s of {offered} offered"),
    }
}

fn details(result: &RunResult, folder: Option<&Path>) -> Vec<(&'static str, String)> {
    let RunResult { record, load, clock, timing, .. } = result;
    let rate = rate(load.median_ops_per_s, load.offered_ops_per_s);
    let outcomes = format!("{} ok, {} failed, {} unknown", load.ok, load.failed, load.unknown);
    let mut rows = Vec::new();
    if load.start.is_some() || record.issued > 0 {
        rows.push(("load", format!("{rate} for {:.0} s: {outcomes}", load.seconds)));
        rows.extend(
            load.errors.iter().take(MAX_OF_A_LABEL).map(|(text, times)| ("error", error(text, *times))),
        );
        rows.push(("record", format!("{} issued, {} recorded", record.issued, record.recorded)));
        rows.push(("faults", faults(result)));
        rows.extend((!result.faults.is_empty()).then(|| ("coverage", result.coverage.summary())));
        rows.extend(result.code_coverage.map(|code| ("code", code.to_string())));
        rows.push(("clocks", format!("within {}", Skew(clock.max_skew_ns))));
    }
    rows.extend(result.deliveries.map(|taken| ("allowed", taken.to_string())));
    rows.extend(incidents(result));
    rows.extend(first_few("unplanned", result.unplanned.iter().map(|incident| &incident.what)));
    rows.extend(first_few("survived", result.events.iter().map(|event| &event.what)));
    rows.extend(timing.first_violation_s.map(|after| ("first seen", format!("after {after:.1} s"))));
    let lost = Some(result.writes.lost).filter(|&lost| lost > 0);
    rows.extend(
        lost.map(|lost| ("lost", format!("at least {}", count(lost, result.run.model.unit_of_loss())))),
    );
    rows.extend(result.failures.iter().map(|failure| ("failure", failure.label())));
    rows.extend(result.against.iter().flat_map(|against| comparison(against, &result.failures)));
    let leads = result.leads.iter().map(|lead| &lead.failure);
    rows.extend(leads.map(|lead| ("lead", format!("{}: {}", lead.label(), lead.example))));
    rows.extend(result.trace.iter().map(|trace| match result.repeatable {
        Some(true) => ("trace", format!("{trace}, which a replay has repeated")),
        _ => ("trace", trace.clone()),
    }));
    rows.extend(result.run.build.clone().map(|build| ("build", build)));
    rows.push(("seed", result.run.seed.to_string()));
    rows.extend(result.run.describe_vars().map(|vars| ("variables", vars)));
    rows.extend(folder.map(|folder| ("folder", folder.display().to_string())));
    rows
}

fn comparison(
    Against { build, changed, gone, .. }: &Against,
    failures: &[Failure],
) -> Vec<(&'static str, String)> {
    let new = failures.iter().filter(|failure| failure.known.is_none()).count();
    let mut rows =
        vec![("against", format!("{build}: {new} new, {} known, {} gone", failures.len() - new, gone.len()))];
    rows.extend(changed.iter().map(|(signature, why)| ("changed", format!("{signature}: {why}"))));
    rows.extend(gone.iter().map(|Gone { signature, confidence, .. }| {
        ("gone", format!("{signature}, with {} confidence that it has become rarer", percent(*confidence)))
    }));
    rows
}

fn incidents(RunResult { incidents, load, .. }: &RunResult) -> Vec<(&'static str, String)> {
    let describe = |incident: &Incident| {
        let when = match load.start.filter(|start| start.0 <= incident.until.0) {
            Some(start) => format!("at {}", clock(incident.from.since(start))),
            None => "before the load".to_owned(),
        };
        format!("{when}, for {:.1} s: {}", incident.length().as_secs_f64(), incident.what)
    };
    let mut rows = first_few("incident", Vec::from_iter(incidents.iter().map(describe)).iter());
    let uncounted = format!("{:.1} s of the load lay in incidents", load.uncounted_s);
    rows.extend((load.uncounted_s > 0.0).then_some(("uncounted", uncounted)));
    rows
}

/// The text may have come from the store.
fn error(text: &str, times: u64) -> String {
    let more = if text.chars().count() > LONGEST_ERROR { "…" } else { "" };
    format!("{} × {:.LONGEST_ERROR$}{more}", thousands(times), text.replace(char::is_control, " "))
}

fn first_few<'a>(
    label: &'static str,
    mut texts: impl Iterator<Item = &'a String>,
) -> Vec<(&'static str, String)> {
    let mut rows: Vec<_> = texts.by_ref().take(MAX_OF_A_LABEL).map(|text| (label, text.clone())).collect();
    let rest = texts.count();
    rows.extend((rest > 0).then(|| (label, format!("… and {rest} more; --json lists them."))));
    rows
}

fn faults(result: &RunResult) -> String {
    let mut kinds = BTreeMap::<_, u64>::new();
    result
        .faults
        .iter()
        .filter(|fault| fault.confirmed)
        .for_each(|fault| *kinds.entry(fault.kind).or_default() += 1);
    let (confirmed, planned) = (kinds.values().sum::<u64>(), count(result.faults.len() as u64, "fault"));
    let kinds: Vec<String> = kinds.iter().map(|(kind, times)| format!("{times} {kind}")).collect();
    match confirmed {
        0 if result.faults.is_empty() => "none".into(),
        0 => format!("none of {planned} confirmed"),
        _ => format!("{confirmed} of {planned} confirmed: {}", kinds.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_counted_cut_short_and_cannot_control_the_terminal() {
        assert_eq!(error("failed: \x1b[2Jbusy", 1200), "1,200 × failed:  [2Jbusy");
        assert_eq!(error(&"é".repeat(151), 1), format!("1 × {}…", "é".repeat(150)));
    }

    #[test]
    fn what_is_left_out_is_counted() {
        let shown = |total: usize| {
            let texts: Vec<String> = (1..=total).map(|number| number.to_string()).collect();
            first_few("survived", texts.iter()).into_iter().map(|(_, text)| text).collect::<Vec<_>>()
        };
        assert_eq!(shown(3), ["1", "2", "3"]);
        assert_eq!(shown(5), ["1", "2", "3", "… and 2 more; --json lists them."]);
    }

    #[test]
    fn a_rate_above_the_offer_is_explained() {
        assert_eq!(rate(98, 100), "98 op/s of 100 offered");
        assert_eq!(rate(328, 100), "328 op/s (100 offered, plus bursts and re-reads)");
    }
}
