//! A hunt's line in the lists of a team's runs.

use anyhow::{Context, Result};
use coordination::{Coordinator, RunId};
use hunt::{Coverage, Hunt, Ledger, clip};
use report::nights::Kind;
use verdict::Verdict;

use super::{HEARD, LEDGER, SPEC, Spec};
use crate::nights::Digest;

/// It has a verdict only if the `ledger` is final.
pub fn of(spec: &Spec, ledger: &Ledger) -> Digest {
    let (settings, tally) = (&spec.settings, &ledger.tally);
    let conclusion = tally.conclude(settings);
    let failures = tally.findings.iter().map(|finding| verdict::Failure {
        known: finding.failure.known.as_deref().map(clip),
        ..finding.failure.clone()
    });
    let shortfall = tally.kept.iter().find_map(|run| Some(run.shortfall.clone()?.1));
    let unheard =
        (!tally.unheard.is_empty()).then(|| "a machine was lost with a run that may have failed".into());
    let why = conclusion.problems.first().cloned().or(shortfall).or(unheard);
    Digest {
        plan: Some(clip(&spec.name)),
        engine: settings.engine,
        build: spec.build.clone(),
        against: settings.against.as_ref().map(|build| build.name.clone()),
        confirms_a_fix: settings.fix.is_some(),
        setup: spec.setup(),
        verdict: ledger.is_over.then_some(conclusion.verdict),
        why: why.filter(|_| ledger.is_over && conclusion.verdict != Verdict::Pass),
        has_looked: ledger.is_over && conclusion.verdict_of_new_failures == Verdict::Pass,
        failures: failures.collect(),
        changed: conclusion.changed,
        figures: ledger.as_build("", settings.engine, spec.files().digest()),
        coverage: Coverage { combinations: Default::default(), ..tally.coverage.clone() },
        kinds_left_out: tally.kinds_left_out.clone(),
        operations: tally.operations.issued,
        seconds: ledger.searched_for.unwrap_or_default().as_secs_f64(),
        machines: tally.most_machines as u64,
        ..Digest::blank(Kind::Hunt, spec.began)
    }
}

/// For a hunt that no command has concluded, from its part of the `store`. Only a conclusion reads the [late runs](super::late_runs),
/// so there is no pass if any of the team's `kept` runs is one.
pub async fn unconcluded(store: &Coordinator, id: &RunId, kept: &[RunId]) -> Result<(Digest, Ledger)> {
    let spec = store.value(&SPEC).await?.context("etcd no longer has it")?;
    let mut hunt = Hunt::new(spec.settings.clone(), store.value(&LEDGER).await?.unwrap_or_default());
    store.value(&HEARD).await?.iter().flatten().for_each(|machine| hunt.note_heard(machine));
    let (mut digest, ledger) = (of(&spec, hunt.ledger()), hunt.ledger().clone());
    let mut numbers = kept.iter().filter_map(|run| agent::hunting::number_of_run(id, run));
    if digest.has_looked
        && numbers.any(|number| ledger.tally.kept.iter().all(|run| run.name.number != number))
    {
        digest.has_looked = false;
        digest.verdict = digest.verdict.map(|it| if it == Verdict::Pass { Verdict::Incomplete } else { it });
        digest.why =
            Some(format!("it has runs that were never counted; `faultline fleet attach {id}` counts them"));
    }
    Ok((digest, ledger))
}
