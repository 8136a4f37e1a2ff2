//! A verdict, for a terminal. It shows a few of everything, and leaves the rest to `--json`.

mod run;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};

use anstyle::{AnsiColor, Style};
use history::{Header, Op, count, jsonl};
use plan::FaultKind;
use results::StoreFailure;
use verdict::{RunVerdict, Verdict, Violation};

use crate::output::plain;

pub use run::announce;

const MAX_VIOLATIONS: usize = 3;
const MAX_FAILURES: usize = 3;
const MAX_UNKNOWN_KEYS: usize = 5;
const WIDTH: usize = 100;
const DIM: Style = Style::new().dimmed();
const BOLD: Style = Style::new().bold();

/// The headline and the table under it. `details` are further rows, each a label and its text.
pub fn table(run_verdict: &RunVerdict, details: &[(&str, String)]) -> String {
    let color = color(run_verdict.verdict());
    let mut lines = vec![format!("{color}{}{color:#}", run_verdict.headline().to_uppercase())];
    lines.extend(run_verdict.reasons().iter().map(|reason| row(&reason.verdict.to_string(), &reason.why)));
    lines.push(row("checked", &run_verdict.totals()));
    lines.extend(details.iter().map(|(label, text)| row(label, text)));
    lines.join("\n")
}

/// The [`table`], and then the evidence and the notes.
pub fn render(
    run_verdict: &RunVerdict,
    header: &Header,
    details: &[(&str, String)],
    failures: &[StoreFailure],
) -> String {
    let mut lines = vec![table(run_verdict, details)];
    let shown = exemplars(run_verdict.all_violations().collect());
    lines.extend(shown.iter().map(|violation| describe(violation, header)));
    let shown_keys: BTreeSet<&str> = shown.iter().map(|violation| violation.key.as_str()).collect();
    lines.extend(more(run_verdict.keys().violated, shown_keys.len(), "more violated key"));

    let failures = StoreFailure::distinct(failures);
    lines.extend(failures.iter().take(MAX_FAILURES).map(|(first, _)| describe_failure(first)));
    lines.extend(more(failures.len() as u64, MAX_FAILURES, "more store failure"));

    // After a gap every key is unknown, for the reason already given.
    if run_verdict.verdict() != Verdict::Incomplete {
        let shown = run_verdict.unknown_keys().iter().take(MAX_UNKNOWN_KEYS);
        lines.extend(shown.map(|unknown| {
            format!(
                "\n{BOLD}key {}: unknown{BOLD:#}\n{}",
                unknown.key.escape_debug(),
                paragraph(&unknown.reason)
            )
        }));
        lines.extend(more(run_verdict.keys().unknown, MAX_UNKNOWN_KEYS, "more unknown key"));
    }

    lines.push(String::new());
    lines.extend(
        run_verdict.notes().iter().map(|note| format!("{DIM}{}{DIM:#}", textwrap::fill(&plain(note), WIDTH))),
    );
    lines.join("\n") + "\n"
}

pub fn color(verdict: Verdict) -> Style {
    let color = match verdict {
        Verdict::Pass => AnsiColor::Green,
        Verdict::Violation | Verdict::StoreFailure => AnsiColor::Red,
        Verdict::Incomplete | Verdict::Invalid | Verdict::Unknown => AnsiColor::Yellow,
    };
    color.on_default().bold()
}

pub fn row(label: &str, text: &str) -> String {
    let (label, blank) = (format!("  {label:<11} "), " ".repeat(14));
    textwrap::fill(
        &plain(text),
        textwrap::Options::new(WIDTH).initial_indent(&label).subsequent_indent(&blank),
    )
}

/// The row for the kinds of fault that no run of a batch or a hunt injected, if there are any.
pub fn left_out_row(kinds: &BTreeMap<FaultKind, String>) -> Option<String> {
    let names: Vec<&str> = kinds.keys().map(|kind| kind.name()).collect();
    (!names.is_empty()).then(|| row("left out", &format!("{}; summary.md says why", names.join(", "))))
}

fn paragraph(text: &str) -> String {
    textwrap::indent(&textwrap::fill(&plain(text), WIDTH - 2), "  ")
}

/// The violations to show: one of each kind before a second of any, and the shortest witnesses first.
fn exemplars(mut rest: Vec<&Violation>) -> Vec<&Violation> {
    rest.sort_by_key(|violation| violation.witness.len());
    let mut shown: Vec<&Violation> = Vec::new();
    while shown.len() < MAX_VIOLATIONS && !rest.is_empty() {
        let novel = rest.iter().position(|next| shown.iter().all(|other| other.kind != next.kind));
        shown.push(rest.remove(novel.unwrap_or(0)));
    }
    shown
}

fn describe(violation: &Violation, header: &Header) -> String {
    let ops = violation.witness.iter().map(|object| jsonl::parse_object(header, object).map(|(_, op)| op));
    let render = |ops: Vec<Op>| {
        let place = |(op, object): (&Op, _)| Some((op.id, timeline::place(object)?));
        let places = ops.iter().zip(&violation.witness).filter_map(place).collect();
        timeline::render(ops, &places, WIDTH - 2)
    };
    let witness = ops.collect::<Result<Vec<Op>, _>>().map_or_else(|unreadable| unreadable, render);
    let (key, explanation) = (violation.key.escape_debug(), paragraph(&violation.explanation));
    format!(
        "\n{BOLD}key {key}: {}{BOLD:#}\n{explanation}\n\n{}",
        violation.kind,
        textwrap::indent(&witness, "  ")
    )
}

fn describe_failure(failure: &StoreFailure) -> String {
    let (kind, nodes) = (failure.kind, failure.nodes.join(" "));
    let mut text = format!("\n{BOLD}{kind} of {nodes}, {}{BOLD:#}", failure.context());
    if let Some(line) = &failure.first_fatal_line {
        text += &format!("\n  The first fatal line, of {}", line.replace(char::is_control, " "));
    }
    for line in &failure.log {
        text += &format!("\n  {DIM}{}{DIM:#}", line.replace(char::is_control, " "));
    }
    let kept = [&failure.disks[..], &failure.stacks].concat();
    if !kept.is_empty() {
        text += &format!("\n{}", paragraph(&format!("Kept in the run's folder: {}", kept.join(" "))));
    }
    text
}

fn more(total: u64, shown: usize, noun: &str) -> Option<String> {
    let rest = total.saturating_sub(shown as u64);
    (rest > 0).then(|| format!("\n… and {}; --json lists them.", count(rest, noun)))
}
