//! A cycle of transactions, from top to bottom and back, with each dependency on the arrow between its two ends.

use askama::Template;
use checker::transaction::{self, Dependency, Reason};
use history::transaction::{Settings, Step, StepResult};
use history::{Op, Value};
use verdict::Violation;

use crate::html::markup::Html;
use crate::html::phrase::{Names, Phrase};

/// A longer cycle is left to the explanation.
const MAX_TRANSACTIONS: usize = 12;

#[derive(Template)]
#[template(path = "cycle.html")]
struct Cycle {
    members: Vec<Member>,
}

/// A transaction, and the dependency that leads from it to the next.
struct Member {
    label: String,
    outcome: &'static str,
    steps: Vec<StepLine>,
    dependency: &'static str,
    explanation: Phrase,
}

struct StepLine {
    text: Phrase,
    /// Whether it uses the key of a dependency into or out of its transaction.
    is_involved: bool,
}

pub(super) fn draw(settings: Settings, violation: &Violation, witness: &[Op]) -> Option<Html> {
    let cycle = transaction::cycle_in(settings.isolation, violation.kind, witness)?;
    let names = Names::of(witness);
    let member = |(into, out): (&Dependency, &Dependency)| {
        let op = &witness[out.from as usize];
        let results = op.reply_of::<Settings>().map(|reply| &reply.results);
        let line = |(index, step): (usize, &Step)| StepLine {
            text: names.explain(&match results.map(|results| &results[index]) {
                None | Some(StepResult::Written) => step.to_string(),
                Some(result) => format!("{step} → {result}"),
            }),
            is_involved: [into, out].into_iter().filter_map(key).any(|key| step.uses(key)),
        };
        Some(Member {
            label: transaction::label(out.from),
            outcome: op.outcome.name(),
            steps: op.call_of::<Settings>()?.steps().iter().enumerate().map(line).collect(),
            dependency: out.reason.name(),
            explanation: names.explain(&out.explain()),
        })
    };
    let members: Vec<Member> =
        cycle.iter().cycle().skip(cycle.len() - 1).zip(&cycle).map(member).collect::<Option<_>>()?;
    (members.len() <= MAX_TRANSACTIONS).then(|| Html::of(&Cycle { members }))
}

fn key(dependency: &Dependency) -> Option<&Value> {
    match &dependency.reason {
        Reason::WriteRead { key, .. }
        | Reason::WriteWrite { key, .. }
        | Reason::ReadWrite { key, .. }
        | Reason::Overwrite { key, .. } => Some(key),
        Reason::RealTime | Reason::Session => None,
    }
}
