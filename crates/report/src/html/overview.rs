//! The top of the page: the verdict and its reasons.

use std::collections::BTreeSet;

use askama::Template;
use askama::filters::HtmlSafe;
use verdict::{KeyCounts, Verdict};

use crate::html::sighting::{Setting, Sighting};
use crate::html::source::{Run, Source, Subject};
use crate::html::words::{self, capitalised, clip, count, number};

const MAX_BUILDS: usize = 5;
const MAX_REASONS: usize = 60;

/// A verdict's sign. The six differ in shape, so that none depends on its colour.
#[derive(Template)]
#[template(path = "sign.html")]
pub struct Sign(pub Verdict);

impl HtmlSafe for Sign {}

pub struct Overview {
    pub verdict: Verdict,
    /// The verdict's name, and then the others that apply.
    pub headline: (String, String),
    pub advice: String,
    pub reasons: Vec<(Verdict, String)>,
    /// What the violations have in common.
    pub pattern: Option<String>,
    /// The signatures of a run's failures, each new or known.
    pub failures: Vec<String>,
    pub name: String,
    pub particulars: Vec<String>,
    pub figures: Vec<Figure>,
}

pub struct Figure {
    pub amount: String,
    pub label: &'static str,
    pub detail: String,
}

impl Overview {
    pub fn of(source: &Source, sightings: &[Sighting]) -> Overview {
        let run_verdict = source.run_verdict();
        let reasons = run_verdict.reasons().iter().take(MAX_REASONS);
        let (name, particulars) = identity(source);
        let (first, rest) = run_verdict.headline().split_once(',').unwrap_or((run_verdict.headline(), ""));
        Overview {
            verdict: run_verdict.verdict(),
            headline: (capitalised(first), clip(rest, 200)),
            advice: advice(source),
            reasons: reasons.map(|reason| (reason.verdict, capitalised(&clip(&reason.why, 600)))).collect(),
            pattern: source.run().and_then(|run| pattern(run, sightings)),
            failures: (source.run().iter().flat_map(|run| &run.result.failures))
                .take(MAX_REASONS)
                .map(|failure| clip(&failure.label(), 300))
                .collect(),
            name,
            particulars,
            figures: figures(source),
        }
    }
}

fn advice(source: &Source) -> String {
    let passed = source.header.model.group().filter(|_| source.run_verdict().verdict() == Verdict::Pass);
    match passed.map(|model| (model.name(), model.level())) {
        Some((_, Some(level))) => format!(
            "Every operation kept the promises of the level that was checked: {level}. A pass at this level says \
             nothing of what the level allows, which may include stale reads."
        ),
        Some((name, None)) if source.run().is_some() => format!(
            "Every operation kept the promises of the {name} model. A pass says nothing of what the model allows, \
             which may include reads that lag."
        ),
        _ => advice_at_no_level(source).to_owned(),
    }
}

fn advice_at_no_level(source: &Source) -> &'static str {
    let run_verdict = source.run_verdict();
    let has_store_failure =
        run_verdict.reasons().iter().any(|reason| reason.verdict == Verdict::StoreFailure);
    match run_verdict.verdict() {
        Verdict::Pass if source.run().is_none() => {
            "This history is legal. A separate verifier replayed a legal order for every key."
        }
        Verdict::Pass => {
            "The store kept its promises in this run: it lost no acknowledged write, corrupted no value and \
             served no stale read that a client could see."
        }
        Verdict::Violation => {
            "Do not trust this build. The store gave answers that no correct store could give."
        }
        Verdict::Incomplete if run_verdict.keys().violated > 0 => {
            "Do not trust this build. Part of the record is missing, but the store had broken its promises \
             before that."
        }
        Verdict::Incomplete if has_store_failure => {
            "Do not trust this build. Part of the record is missing, but the store also crashed, missed a limit or \
             failed a check."
        }
        Verdict::Incomplete => {
            "This proves nothing about the build. Part of the record is missing, and a violation could be in \
             that part. Run it again."
        }
        Verdict::StoreFailure => {
            "Do not trust this build. The store crashed, missed a limit or failed a check."
        }
        Verdict::Invalid => {
            "This proves nothing about the build: the run did not carry out its plan. Fix the following, and run it again."
        }
        Verdict::Unknown => {
            "This is not a pass. No violation was found, but an undecided key could hide one."
        }
    }
}

fn pattern(run: &Run, sightings: &[Sighting]) -> Option<String> {
    let first = sightings.iter().min_by_key(|sighting| sighting.shown())?;
    let lost = match run.result.writes.lost {
        0 => String::new(),
        lost => format!("The store lost at least {}. ", count(lost, run.result.run.model.unit_of_loss())),
    };
    let began = format!(
        "{lost}The first violation showed {} into the load",
        words::span(run.seconds(first.shown()).max(0.0))
    );
    if first.setting == Setting::BeforeAnyFault {
        return Some(format!("{began}, before any fault: the store does this unprovoked."));
    }
    let mut settings: Vec<Setting> = sightings.iter().map(|sighting| sighting.setting).collect();
    settings.sort();
    let commonest = settings.chunk_by(Setting::eq).max_by_key(|same| same.len())?;
    let share = match (commonest.len() as u64, settings.len() as u64) {
        (_, 1) => "It was".to_owned(),
        (some, all) if some == all => format!("All {} listed were", number(all)),
        (some, all) => format!("{} of the {} listed were", number(some), number(all)),
    };
    Some(format!("{began}. {share} {}.", commonest[0].words()))
}

fn identity(source: &Source) -> (String, Vec<String>) {
    match &source.subject {
        Subject::File(checked, format) => (format.file_name().into(), vec![checked.model.to_string()]),
        Subject::Run(run) => {
            let run = &run.result.run;
            let mut particulars = vec![
                clip(&run.began, 40).replace('T', " ").replace('Z', " UTC"),
                run.model.to_string(),
                count(u64::from(run.nodes), "node"),
                count(run.machines as u64, "machine"),
                format!("seed {}", run.seed),
                format!("run {}", clip(&run.id, 40)),
            ];
            particulars.extend(run.describe_vars().map(|vars| clip(&vars, 400)));
            let builds = run.digests.iter().take(MAX_BUILDS);
            particulars.extend(builds.map(|(name, digest)| {
                format!("{} {}", clip(name, 60), clip(digest.trim_start_matches("sha256:"), 12))
            }));
            (clip(&run.name, 80), particulars)
        }
    }
}

fn figures(source: &Source) -> Vec<Figure> {
    let KeyCounts { total, passed, violated, unknown } = source.run_verdict().keys();
    let figure = |amount, label, detail| Figure { amount, label, detail };
    let keys = figure(
        format!("{} of {}", number(passed), number(total)),
        "keys passed",
        format!("{} violated, {} unknown", number(violated), number(unknown)),
    );
    let operations = |detail| figure(number(source.run_verdict().operations()), "operations", detail);
    let Some(Run { result, .. }) = source.run() else { return vec![keys, operations(String::new())] };

    if result.load.start.is_none() {
        return Vec::new();
    }

    let load = &result.load;
    let confirmed = result.faults.iter().filter(|fault| fault.confirmed).count() as u64;
    let kinds: BTreeSet<_> = result.attempted_faults().map(|fault| fault.kind).collect();
    let offered = match load.offered_ops_per_s {
        0 => String::new(),
        offered => format!("{} offered, ", number(offered)),
    };
    vec![
        keys,
        operations(format!("{} failed, {} unknown", number(load.failed), number(load.unknown))),
        figure(
            format!("{} of {}", number(confirmed), number(result.attempted_faults().count() as u64)),
            "faults confirmed",
            count(kinds.len() as u64, "kind"),
        ),
        figure(number(load.median_ops_per_s), "op/s", format!("{offered}for {}", words::span(load.seconds))),
    ]
}
