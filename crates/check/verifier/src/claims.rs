//! What a folder's `result.json` and `facts.json` say.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use history::evidence::CheckSettings;
use history::{GroupModel, Model, log};
use record::Record;
use serde::Deserialize;
use serde::de::IgnoredAny;

/// The verdicts, the most severe first. The first that a result's reasons name is its verdict.
const VERDICTS: [&str; 6] = ["incomplete", "violation", "store-failure", "invalid", "unknown", "pass"];

/// The fields of `result.json` that are verified.
#[derive(Deserialize)]
pub struct Claims {
    pub verdict: String,
    pub reasons: Vec<Reason>,
    /// How many keys have been confirmed as violated in the run's earlier segments.
    #[serde(skip)]
    pub violated_earlier: u64,
    pub operations: u64,
    pub keys: KeyCounts,
    pub violations: Vec<ShownViolation>,
    #[serde(default)]
    pub further_violations: Vec<ShownViolation>,
    #[serde(default)]
    store_failures: Vec<IgnoredAny>,
    record: Option<RecordCounts>,
    /// The result of a run has its model here.
    run: Option<HasModel>,
    /// The result of a history file has it here.
    model: Option<Model>,
}

#[derive(Deserialize)]
struct HasModel {
    model: Model,
}

#[derive(Deserialize)]
pub struct Reason {
    pub verdict: String,
    pub class: Option<history::ReasonClass>,
}

#[derive(Deserialize)]
struct RecordCounts {
    issued: u64,
    recorded: u64,
    gaps: Vec<IgnoredAny>,
}

impl Claims {
    pub fn load(dir: &Path) -> anyhow::Result<Claims> {
        let path = dir.join("result.json");
        let claims =
            history::read_in(dir, "result.json").and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        claims.with_context(|| path.display().to_string())
    }

    /// How the result disagrees with itself, if it does.
    pub fn contradiction(&self) -> Option<String> {
        let gives = |verdict: &str| self.reasons.iter().any(|reason| reason.verdict == verdict);
        if let Some(reason) = self.reasons.iter().find(|reason| !VERDICTS.contains(&reason.verdict.as_str()))
        {
            return Some(format!("{:?} is not a verdict", reason.verdict));
        }
        let most_severe = VERDICTS.into_iter().find(|verdict| gives(verdict)).unwrap_or("pass");
        if self.verdict != most_severe {
            return Some(format!("its verdict is {:?}, but its reasons give {most_severe:?}", self.verdict));
        }
        let has_gap = |record: &RecordCounts| !record.gaps.is_empty() || record.issued != record.recorded;
        let analysis = [
            ("incomplete", self.record.as_ref().is_some_and(has_gap)),
            ("store-failure", !self.store_failures.is_empty()),
        ];
        let (missing, _) = analysis.into_iter().find(|(verdict, found)| *found && !gives(verdict))?;
        Some(format!("what it reports calls for the reason {missing:?}, which it lacks"))
    }
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct KeyCounts {
    pub total: u64,
    pub passed: u64,
    pub violated: u64,
    pub unknown: u64,
}

#[derive(Deserialize)]
pub struct ShownViolation {
    pub key: String,
    pub witness: Vec<serde_json::Value>,
}

/// The fields of `facts.json` that decide the rules for a key.
#[derive(Deserialize)]
struct Rules {
    plan: Plan,
    drained: bool,
    #[serde(default)]
    journal: Journal,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Journal {
    restores: RestoreLog,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct RestoreLog {
    finished: Vec<history::Restore>,
}

#[derive(Deserialize)]
struct Plan {
    workload: HasModel,
    #[serde(default)]
    faults: serde_json::Value,
}

impl Plan {
    /// Clock faults shorten a log's retention, or span it, and the result then claims only the `used` one.
    /// Restores weaken a register's promise, but only those that are in the `journal`.
    fn model_given(&self, used: Model, journal: &Journal) -> Model {
        match (self.workload.model.group(), used.group()) {
            (Some(GroupModel::Eventual(planned)), Some(GroupModel::Eventual(used)))
                if used.restores.as_slice() == journal.restores.finished
                    || used.restores_unknown && used.restores.is_empty() =>
            {
                let history::eventual::Settings { restores_unknown, restores, .. } = used;
                history::eventual::Settings { restores_unknown, restores, ..planned }.into()
            }
            (Some(GroupModel::Log(planned)), Some(GroupModel::Log(used)))
                if (Some(Duration::from_nanos(1))..=planned.retention).contains(&used.retention)
                    && self.faults.to_string().contains("\"clock-") =>
            {
                let log::Settings {
                    retention,
                    retention_without_jumps,
                    jumps_span_retention,
                    clock_jumps,
                    ..
                } = used;
                log::Settings {
                    retention,
                    retention_without_jumps,
                    jumps_span_retention,
                    clock_jumps,
                    ..planned
                }
                .into()
            }
            (Some(GroupModel::Bank(planned)), Some(GroupModel::Bank(used))) if used.opens_at_zero => {
                history::bank::Settings { opens_at_zero: true, ..planned }.into()
            }
            _ => self.workload.model,
        }
    }
}

/// How the folder's files disagree with `used`, by which its evidence was verified. Weaker rules would confirm a pass
/// that the result's own rules do not.
pub fn disagreement(dir: &Path, claims: &Claims, used: CheckSettings) -> anyhow::Result<Option<String>> {
    let mut models = vec![("result.json", claims.run.as_ref().map(|run| run.model).or(claims.model))];
    if claims.run.is_some() || dir.join(Record::FOLDER).is_dir() {
        let path = dir.join("facts.json");
        let rules = match history::read_in(dir, "facts.json") {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Some("the run has no facts.json".into()));
            }
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let Rules { plan, drained, journal } = rules.with_context(|| path.display().to_string())?;
        if drained != used.drained {
            return Ok(Some(
                "facts.json and the evidence disagree on whether the queues were drained".into(),
            ));
        }
        models.push(("facts.json", Some(plan.model_given(used.model, &journal))));
    }
    let other = models.into_iter().find(|(_, model)| *model != Some(used.model));
    Ok(other.map(|(file, model)| {
        let (model, used) = (serde_json::json!(model), serde_json::json!(used.model));
        format!("{file} has the model {model}, but the evidence is for {used}")
    }))
}
