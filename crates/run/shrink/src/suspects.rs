//! Ranks a failed run's steps by how they touched the keys that were violated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Connections, Fault, FaultKind, Names, Script, Step};
use verdict::causes::{GroundKind, Suspect};

use crate::schedule::StepId;

/// How many kinds of fault are tried alone.
const KINDS_ALONE: usize = 2;

/// Sets of steps that may reproduce the failure alone, the likeliest first. `violations` has each one's ranked suspects.
///
/// The true cause touched nearly every violated key, while the other faults vary. So each violation has one vote, which
/// its suspects share by weight, and the kind with the most votes leads.
pub(crate) fn guesses(violations: &[Vec<Suspect>]) -> Vec<BTreeSet<StepId>> {
    let id = |suspect: &Suspect| (suspect.fault.episode, suspect.fault.step);
    let mut votes = BTreeMap::<FaultKind, BTreeMap<StepId, f64>>::new();
    for suspects in violations {
        // Squared, so that many weak suspects of a common kind don't outvote one strong one.
        let strength = |suspect: &Suspect| f64::from(suspect.weight().pow(2));
        let total: f64 = suspects.iter().map(strength).sum();
        for suspect in suspects {
            *votes.entry(suspect.fault.kind()).or_default().entry(id(suspect)).or_default() +=
                strength(suspect) / total;
        }
    }
    let mut kinds: Vec<BTreeMap<StepId, f64>> = votes.into_values().collect();
    kinds.sort_by(|a, b| b.values().sum::<f64>().total_cmp(&a.values().sum()));
    let best = kinds.iter().filter_map(|steps| steps.iter().max_by(|a, b| a.1.total_cmp(b.1)));
    let mut guesses: Vec<BTreeSet<StepId>> = best.take(KINDS_ALONE).map(|(&step, _)| [step].into()).collect();

    // The bug may need several faults, so the second guess is all that touched one key with the likeliest step.
    let has_likeliest = |suspects: &&Vec<Suspect>| suspects.iter().any(|it| guesses[0].contains(&id(it)));
    if let Some(suspects) = violations.iter().filter(has_likeliest).min_by_key(|suspects| suspects.len()) {
        guesses.insert(1, suspects.iter().map(id).collect());
    }
    guesses
}

/// A script that only makes clients hang up, if most violations follow a write that was interrupted at a live node.
///
/// Any fault that makes a write time out may have done that, and does so too seldom to reproduce the failure reliably.
pub(crate) fn hang_ups(violations: &[Vec<Suspect>]) -> Option<Script> {
    let follows_a_hang_up = |suspect: &&Suspect| {
        suspect.grounds[0].kind == GroundKind::InterruptedLastWrite && !suspect.fault.stops_nodes()
    };
    let count = violations.iter().filter_map(|suspects| suspects.first()).filter(follows_a_hang_up).count();
    (2 * count > violations.len()).then(|| {
        let (nodes, every) = (Names(vec![Names::ALL.to_owned()]), Duration::from_millis(100));
        let fault = Fault::ConnectionReset { nodes, of: Connections::Clients, every };
        let name = fault.kind().name().to_owned();
        Script {
            name,
            steps: vec![Step::new(Duration::ZERO, Duration::from_secs(1), fault)],
            ..Script::default()
        }
    })
}
