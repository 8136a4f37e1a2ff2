//! Whether a run's journal has the faults that a pass needs, as far as that takes no judgement.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value as Json;

#[derive(Deserialize)]
pub struct Episode {
    turn: u64,
    faults: Vec<Injection>,
    #[serde(default)]
    ending: Json,
}

#[derive(Deserialize)]
struct Injection {
    /// Its one key is the fault's kind.
    fault: BTreeMap<String, IgnoredAny>,
    injected: Option<Probe>,
    held: Option<Probe>,
    healed: Option<Probe>,
    #[serde(default)]
    not_reached: bool,
}

#[derive(Deserialize)]
struct Probe {
    confirmed: bool,
}

/// `planned` is the table `faults` of the plan.
pub fn obstacle(planned: &Json, episodes: &[Episode]) -> Option<&'static str> {
    let is_void = |episode: &Episode| {
        ["Abandoned", "Spoiled", "Interrupted"].iter().any(|how| episode.ending.get(how).is_some())
    };
    // A later attempt at a turn replaces the earlier.
    let mut turns = BTreeMap::new();
    turns.extend(episodes.iter().filter(|episode| !is_void(episode)).map(|episode| (episode.turn, episode)));
    let mut confirmed = BTreeSet::new();
    for fault in turns.values().flat_map(|episode| &episode.faults).filter(|fault| !fault.not_reached) {
        let probes = [&fault.injected, &fault.held, &fault.healed];
        if !probes.iter().all(|probe| probe.as_ref().is_some_and(|probe| probe.confirmed)) {
            return Some("a fault was not confirmed");
        }
        confirmed.extend(fault.fault.keys().map(String::as_str));
    }
    let mut listed = planned["kinds"].as_array().into_iter().flatten().filter_map(Json::as_str);
    let lacks_a_kind = planned["require_every_kind"] != false && listed.any(|kind| !confirmed.contains(kind));
    // The plan's scripts take the first turns.
    let scripts = planned["scripts"].as_array().map_or(0, Vec::len) as u64;
    (lacks_a_kind || (0..scripts).any(|turn| !turns.contains_key(&turn)))
        .then_some("a planned fault is missing")
}
