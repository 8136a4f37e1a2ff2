//! What experiments have shown of a simulated failure. This is the only part of the page that names a cause.

mod plot;
mod sequence;

use askama::Template;
use results::experiments::{Certainty, Experiments, Finding, TestedFault};

use self::plot::Plot;
use self::sequence::Sequence;
use crate::html::markup::Html;
use crate::html::source::{Run, Source};
use crate::html::words::{self, clip, count};

const MAX_WINDOWS: usize = 2;

#[derive(Template)]
#[template(path = "experiments/findings.html")]
pub struct Findings {
    runs: u64,
    signatures: String,
    conclusions: Vec<String>,
    plot: Html,
    faults: Vec<FaultRow>,
    untested_faults: u64,
    sequences: Vec<Html>,
}

struct FaultRow {
    number: usize,
    time: String,
    label: String,
    finding: Finding,
    same_seed: &'static str,
    with: String,
    without: String,
}

impl Findings {
    /// `None` unless the folder has experiments on just this run.
    pub fn of(source: &Source) -> Option<Findings> {
        let run = source.run()?;
        let experiments = Experiments::saved_in(&source.folder, run.result.trace.as_ref()?)?;
        Some(Findings {
            runs: experiments.runs,
            signatures: clip(&experiments.signatures.join(" or "), 300),
            conclusions: conclusions(&experiments, run),
            plot: Html::of(&Plot::of(&experiments, run)),
            faults: (1..)
                .zip(&experiments.faults)
                .map(|(number, fault)| FaultRow::of(number, fault, run))
                .collect(),
            sequences: (experiments.windows.iter().take(MAX_WINDOWS))
                .map(|window| Html::of(&Sequence::of(window, &experiments, run)))
                .collect(),
            untested_faults: experiments.untested_faults as u64,
        })
    }
}

fn conclusions(experiments: &Experiments, run: &Run) -> Vec<String> {
    let having = |finding| experiments.faults.iter().filter(move |fault| fault.finding() == finding);
    let named =
        |fault: &TestedFault| format!("the {} at {}", clip(&fault.fault, 120), run.clock(fault.begun));
    let mattered = Vec::from_iter(having(Finding::Mattered).map(named));
    let of_faults = match having(Finding::Undecided).count() as u64 {
        _ if experiments.faults.is_empty() => "No fault came before the failure.".to_owned(),
        _ if !mattered.is_empty() => {
            format!("The failure is rarer without {}.", mattered.join(", and without "))
        }
        0 => "No single fault is needed, though one may stand in for another.".to_owned(),
        undecided => format!(
            "No fault was shown to matter, and too few runs failed to judge {}.",
            count(undecided, "fault")
        ),
    };
    let certainty = experiments.certainty();
    let of_time = match certainty {
        Some(Certainty { after: None, by }) => {
            format!("It is certain from the start of the load: {} runs with new seeds failed.", by.rate)
        }
        Some(Certainty { after: Some(after), by }) => format!(
            "It became certain between {} and {}: {} runs failed with a new seed from the first, and {} from the second.",
            run.clock(after.at),
            run.clock(by.at),
            after.rate,
            by.rate
        ),
        None => "No moment was found from which it is certain.".to_owned(),
    };
    let of_rise = experiments.steepest_rise().map(|[before, after]| {
        let (from, until) = (run.clock(before.at), run.clock(after.at));
        format!(
            "Its chance rose most between {from} and {until}, from {} runs to {}.",
            before.rate, after.rate
        )
    });
    [of_faults].into_iter().chain(of_rise).chain([of_time]).collect()
}

impl FaultRow {
    fn of(number: usize, fault: &TestedFault, run: &Run) -> FaultRow {
        let rate =
            |rate: results::FailureRate| if rate.tries == 0 { String::new() } else { rate.to_string() };
        FaultRow {
            number,
            time: run.clock(fault.begun),
            label: clip(&fault.fault, 120),
            finding: fault.finding(),
            same_seed: fault
                .failed_with_the_same_seed
                .map_or("", |failed| if failed { "failed" } else { "did not fail" }),
            with: rate(fault.with),
            without: rate(fault.without),
        }
    }
}
