//! A summary for a job's page or a pull request, short enough to be read at a glance.
//!
//! It will be shown as HTML to people who trust it, so whatever a store supplied is escaped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Skew, count};
use verdict::{RunResult, RunVerdict, Verdict};

use crate::summary::{Batch, FailureEntry, Overview, Subject};

const MAX_KEYS: u64 = 5;
const MAX_LOG_LINES: usize = 12;
const MAX_REASONS: usize = 10;

pub fn of_one(subject: Subject) -> String {
    let run_verdict = subject.run_verdict;
    let reasons = run_verdict.reasons().iter().take(MAX_REASONS);
    let mut rows = vec![["Checked".to_owned(), run_verdict.totals()]];
    rows.extend(subject.run.into_iter().flat_map(figures));
    rows.extend(subject.run.and_then(|result| result.run.build.clone()).map(|build| ["Build".into(), build]));
    rows.extend(
        subject.run.and_then(|result| result.run.describe_vars()).map(|vars| ["Variables".into(), vars]),
    );
    let blocks = [
        heading(&subject.title(), run_verdict.verdict(), run_verdict.headline()),
        reasons.map(|reason| format!("- **{}**: {}\n", reason.verdict, escape(&reason.why))).collect(),
        table(["", ""], rows),
        failures(&[subject]),
        violations(run_verdict),
        store_failures(&subject),
        subject.run.map(retries).unwrap_or_default(),
        run_verdict
            .notes()
            .iter()
            .map(|note| format!("> {}\n", escape(note)))
            .collect::<Vec<_>>()
            .join(">\n"),
    ];
    blocks.into_iter().filter(|block| !block.is_empty()).collect::<Vec<String>>().join("\n")
}

pub fn of_many(plan: &str, batch: &Batch, subjects: &[Subject]) -> String {
    let verdict = batch.verdict();
    let passed = subjects.iter().filter(|subject| subject.run_verdict.verdict() == Verdict::Pass).count();
    let headline = format!("{verdict}, with {passed} of {} passed", count(subjects.len() as u64, "run"));
    let row = |&Subject { variant, run_verdict, run, .. }: &Subject| {
        let why =
            run_verdict.reasons().first().map_or_else(|| run_verdict.totals(), |reason| reason.why.clone());
        let hidden = run.and_then(|result| result.hidden_reason());
        [
            variant.to_owned(),
            run.map(|result| result.run.seed.to_string()).unwrap_or_default(),
            format!("{} {}", mark(run_verdict.verdict()), run_verdict.headline()),
            why + &hidden.map(|(verdict, why)| format!("; otherwise {verdict}: {why}")).unwrap_or_default(),
        ]
    };
    let runs = table(["Run", "Seed", "Verdict", "Why"], subjects.iter().map(row));
    let left_out = |(kind, why): (_, &String)| format!("- No run injected {kind}: {}\n", escape(why));
    let left_out = batch.kinds_left_out().iter().map(left_out).collect();
    let blocks = [heading(plan, verdict, &headline), failures(subjects), runs, left_out];
    blocks.into_iter().filter(|block| !block.is_empty()).collect::<Vec<String>>().join("\n")
}

pub fn of_hunt(hunt: &Overview) -> String {
    let reasons = hunt.reasons.iter().take(MAX_REASONS);
    let failure = |FailureEntry { signature, status, details, .. }: &FailureEntry| {
        let details: String =
            details.iter().map(|(label, text)| format!("  - {label}: {}\n", escape(text))).collect();
        format!("- **{}** ({})\n{details}", escape(signature), escape(status))
    };
    let mut blocks = vec![
        heading(&hunt.plan, hunt.verdict, &hunt.verdict.to_string()),
        reasons.map(|(verdict, why)| format!("- **{verdict}**: {}\n", escape(why))).collect(),
        table(["", ""], hunt.figures.iter().map(|(label, text)| [label.to_string(), text.clone()])),
        hunt.failures.iter().map(failure).collect(),
    ];
    for (title, heads, rows) in &hunt.tables {
        blocks.push(format!(
            "<details><summary>{title}</summary>\n\n{}\n</details>\n",
            table(*heads, rows.clone())
        ));
    }
    blocks.retain(|block| !block.is_empty());
    blocks.join("\n")
}

/// One row for each signature, the new ones first.
fn failures(subjects: &[Subject]) -> String {
    let mut runs = BTreeMap::<_, u64>::new();
    for failure in subjects.iter().filter_map(|subject| subject.run).flat_map(|result| &result.failures) {
        *runs.entry((&failure.known, &failure.signature)).or_default() += 1;
    }
    let row = |((known, signature), runs): ((&Option<String>, &String), u64)| {
        let status = known.as_ref().map_or("new".to_owned(), |note| format!("known: {note}"));
        [signature.clone(), status, runs.to_string()]
    };
    if runs.is_empty() {
        String::new()
    } else {
        table(["Failure", "Status", "Runs"], runs.into_iter().map(row))
    }
}

fn heading(title: &str, verdict: Verdict, headline: &str) -> String {
    format!("## {} {}: {headline}\n", mark(verdict), escape(title))
}

fn mark(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::Pass => "✅",
        Verdict::Violation | Verdict::StoreFailure => "❌",
        Verdict::Incomplete | Verdict::Invalid | Verdict::Unknown => "⚠️",
    }
}

fn figures(result: &RunResult) -> [[String; 2]; 6] {
    let RunResult { run, record, faults, clock, load, .. } = result;
    let confirmed = faults.iter().filter(|fault| fault.confirmed).count();
    let duration = humantime::format_duration(Duration::from_secs(load.seconds.round() as u64));
    let outcomes = format!("{} ok, {} failed, {} unknown", load.ok, load.failed, load.unknown);
    [
        ("Load", format!("{} op/s for {duration}: {outcomes}", load.median_ops_per_s)),
        ("Record", format!("{} issued, {} recorded", record.issued, record.recorded)),
        ("Faults", format!("{confirmed} of {} confirmed", result.attempted_faults().count())),
        ("Coverage", result.coverage.summary()),
        ("Clocks", format!("within {}", Skew(clock.max_skew_ns))),
        ("Run", format!("{}, seed {}, begun {}", run.id, run.seed, run.began)),
    ]
    .map(|(label, text)| [label.to_owned(), text])
}

fn violations(run_verdict: &RunVerdict) -> String {
    let shown = || run_verdict.sample(MAX_KEYS as usize);
    let keys: BTreeSet<&String> = shown().map(|violation| &violation.key).collect();
    let rest = run_verdict.keys().violated.saturating_sub(keys.len() as u64);
    let mut list: String = shown()
        .map(|each| format!("- **{}** on {}. {}\n", each.kind, escape(&each.key), escape(&each.explanation)))
        .collect();
    if rest > 0 {
        list += &format!("- … and {}.\n", count(rest, "more violated key"));
    }
    list
}

fn store_failures(subject: &Subject) -> String {
    let mut list = String::new();
    for (first, _) in subject.distinct_store_failures().into_iter().take(MAX_KEYS as usize) {
        list +=
            &format!("- **{}**: {}, {}.\n", first.kind, escape(&first.evidence), escape(&first.context()));
        list.extend(first.log.iter().take(MAX_LOG_LINES).map(|line| format!("  - {}\n", escape(line))));
    }
    list
}

fn retries(result: &RunResult) -> String {
    let mut attempts = result.earlier_attempts();
    let mut list: String = (attempts.by_ref().take(MAX_REASONS))
        .map(|attempt| format!("- **retried** {}: {}\n", escape(&attempt.description), escape(&attempt.why)))
        .collect();
    match attempts.count() as u64 {
        0 => {}
        rest => list += &format!("- … and {}.\n", count(rest, "more retried attempt")),
    }
    list
}

fn table<const N: usize>(heads: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let line = |cells: [String; N]| format!("| {} |\n", cells.join(" | "));
    let rows: String = rows.into_iter().map(|cells| line(cells.map(|cell| escape(&cell)))).collect();
    line(heads.map(str::to_owned)) + &line(heads.map(|_| "---".to_owned())) + &rows
}

/// Leaves one line of text that can't open a tag, a link, a cell or a span of code.
fn escape(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        match character {
            '\\' | '`' | '*' | '_' | '[' | ']' | '|' | '~' | '$' => escaped.extend(['\\', character]),
            '<' => escaped.push_str("&lt;"),
            '&' => escaped.push_str("&amp;"),
            control if control.is_control() => escaped.push(' '),
            plain => escaped.push(plain),
        }
    }
    escaped
}
