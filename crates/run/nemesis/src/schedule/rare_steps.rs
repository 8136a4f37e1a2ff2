//! Crash points that wait, beside an episode's other steps, for the file operations that no episode can provoke at will.
//!
//! A store compacts its files, or cleans up after a crash, in only a few of its tasks. A chain of crash points can't wait for
//! that, and a trigger that is armed on every replica throughout an episode costs no time until it fires.

use std::collections::BTreeMap;

use plan::{CrashEffect, Cue, EventSide, Fault, FaultKind};
use results::events::is_file_operation;
use results::journal::Episode;

use super::draft::Draft;

const STEP_NAME: &str = "rare-step";
/// A kind counts as tried once so many episodes have waited for it in vain.
const WAITS_A_TRY: f64 = 8.0;
/// Each kind is tried again after so many episodes.
const EPISODES_A_ROUND: f64 = 60.0;

#[derive(Clone, Default)]
pub(super) struct RareSteps {
    /// By kind of file operation that is not routine, how often it has occurred, and how often a crash has followed it.
    kinds: BTreeMap<String, (u32, f64)>,
    episodes: u32,
}

/// Whether an operation of this `kind` may destroy data.
pub(super) fn changes_a_name(kind: &str) -> bool {
    ["rename ", "unlink ", "truncate "].iter().any(|verb| kind.starts_with(verb))
}

impl RareSteps {
    pub fn observe(&mut self, episode: &Episode) {
        self.episodes += 1;
        let sightings = episode.trace.iter().flat_map(|trace| trace.sightings());
        for each in sightings.filter(|each| is_file_operation(each.kind) && !each.kind.contains(" /")) {
            self.kinds.entry(each.kind.to_owned()).or_default().0 += 1;
        }
        for (step, injection) in episode.script.steps.iter().zip(&episode.faults) {
            let Fault::CrashPoint { at, when: EventSide::After, .. } = &step.fault else { continue };
            let is_own = step.name.as_ref().is_some_and(|name| name.starts_with(STEP_NAME));
            let awaited = at
                .iter()
                .filter(|_| is_own && injection.fired.is_empty())
                .map(|kind| (kind, WAITS_A_TRY.recip()));
            for (kind, tries) in
                injection.fired.values().take(1).map(|firing| (&firing.kind, 1.0)).chain(awaited)
            {
                self.kinds.get_mut(kind).into_iter().for_each(|(_, all)| *all += tries);
            }
        }
    }

    fn untried(&self) -> Vec<String> {
        let commonest = self.kinds.values().map(|(count, _)| *count).max().unwrap_or_default();
        let rounds = (f64::from(self.episodes) / EPISODES_A_ROUND).ceil();
        let is_wanted = |(kind, (count, tries)): &(&String, &(u32, f64))| match changes_a_name(kind) {
            true => *count <= commonest / 5 && *tries < 2.0 * rounds,
            false => *count <= commonest / 10 && *tries < rounds && kind.starts_with("fsync"),
        };
        self.kinds.iter().filter(is_wanted).map(|(kind, _)| kind.clone()).collect()
    }
}

/// Kills the first replica that makes an untried rare operation before the `end`.
pub(super) fn await_rare_steps(draft: &mut Draft, end: &Cue) {
    let (at, mut nodes) = (draft.knowledge.rare_steps.untried(), draft.all());
    // While a trigger is armed, a node that has stopped at a disk failure is not started again.
    nodes.retain(|&node| {
        [FaultKind::DiskError, FaultKind::DiskFull].iter().all(|&kind| draft.spans_of(kind, node).is_empty())
    });
    if !at.is_empty() && !nodes.is_empty() && draft.allows(FaultKind::CrashPoint, &draft.all()) {
        let (except, when, effect) = (Vec::new(), EventSide::After, CrashEffect::Kill);
        let step = draft.inject_as(
            STEP_NAME,
            Fault::CrashPoint { nodes, at, except, nth: 1, when, effect },
            &Cue::default(),
        );
        draft.wait_until(&step, end);
    }
}
