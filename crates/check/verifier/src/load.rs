//! Whether a run carried the load that a pass needs, as far as that takes no judgement.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use history::{Model, Time};
use serde::Deserialize;
use serde::de::IgnoredAny;

#[derive(Deserialize)]
struct Facts {
    plan: Plan,
    load: Option<Load>,
    #[serde(default)]
    earlier: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
struct Plan {
    workload: Workload,
}

#[derive(Deserialize)]
struct Workload {
    model: Model,
    duration: String,
    mix: Option<BTreeMap<String, u64>>,
}

#[derive(Deserialize)]
struct Load {
    start: Time,
    end: Option<Time>,
}

/// `succeeded` has each kind of operation that ever did. The segments of a run owe its load together, so only a run of one
/// segment is held to it. A missing file is reported elsewhere.
pub fn obstacle(dir: &Path, succeeded: &[&str]) -> Result<Option<String>> {
    let Ok(json) = history::read_in(dir, "facts.json") else { return Ok(None) };
    let context = || dir.join("facts.json").display().to_string();
    let Facts { plan: Plan { workload }, load, earlier } =
        serde_json::from_slice(&json).with_context(context)?;
    if !earlier.is_empty() {
        return Ok(None);
    }
    let planned = humantime::parse_duration(&workload.duration).with_context(context)?;
    if load.and_then(|load| Some(load.end?.since(load.start))).is_none_or(|lasted| lasted < planned) {
        return Ok(Some(format!("the load did not last for the plan's {}", workload.duration)));
    }
    let mix = workload.mix.iter().flatten().filter(|(_, weight)| **weight > 0).map(|(kind, _)| kind.as_str());
    let required = workload.model.group().map_or_else(|| mix.collect(), |model| model.required());
    Ok(required.into_iter().find(|kind| !succeeded.contains(kind)).map(|kind| format!("no {kind} succeeded")))
}
