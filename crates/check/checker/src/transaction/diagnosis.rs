//! Naming a cycle as Adya does, and putting it into words. Nothing here affects a verdict.

use history::Anomaly;
use history::transaction::Abridged;

use super::cycle::{Dependency, Reason, Source};
use super::{TxnId, label};
use crate::diagnosis::Diagnosis;

impl Reason {
    /// The dependency's usual abbreviation.
    pub fn name(&self) -> &'static str {
        match self {
            Reason::WriteRead { .. } => "wr",
            Reason::WriteWrite { .. } | Reason::Overwrite { .. } => "ww",
            Reason::ReadWrite { .. } => "rw",
            Reason::RealTime => "realtime",
            Reason::Session => "process",
        }
    }
}

impl Dependency {
    /// One sentence that says why `from` comes before `to`.
    pub fn explain(&self) -> String {
        format!("{} is before {}, because {}.", label(self.from), label(self.to), self.because())
    }

    /// As [`explain`](Self::explain), and says whether the two may still overlap.
    pub(super) fn explain_with_overlap(&self) -> String {
        let (first, second) = (label(self.from), label(self.to));
        match self.reason {
            Reason::ReadWrite { source: Source::Item | Source::Range, .. } => {
                format!("{first} began before {second} committed, because {}.", self.because())
            }
            _ => format!("{first} committed before {second} began, because {}.", self.because()),
        }
    }

    fn because(&self) -> String {
        let (first, second) = (label(self.from), label(self.to));
        match &self.reason {
            Reason::WriteRead { key, value } => format!("{second} found {first}'s {value} in key {key}"),
            Reason::WriteWrite { key, value, later, reader } => format!(
                "{}'s read of key {key} has {first}'s {value}, and {second}'s {later} is not before it",
                label(*reader)
            ),
            Reason::ReadWrite { key, missed, source: Source::Range, .. } => {
                format!("{first}'s range read did not return key {key}, to which {second} wrote {missed}")
            }
            Reason::ReadWrite { key, list, missed, source } => format!(
                "{first} found {} in key {key}{}, and did not see {second}'s {missed}",
                Abridged(list),
                if *source == Source::Writer { ", which it also wrote" } else { "" }
            ),
            Reason::Overwrite { key, value, later } => {
                format!("{second}'s {later} replaced {first}'s {value} in key {key}")
            }
            Reason::RealTime => format!("{first} ended before {second} began"),
            Reason::Session => format!("one worker ran {first} and then {second}"),
        }
    }
}

pub(super) fn of_cycle(cycle: &[Dependency]) -> Diagnosis {
    let (kind, summary) = classify(cycle);
    let steps: Vec<String> = cycle.iter().map(Dependency::explain).collect();
    Diagnosis::new(kind, format!("{summary}. {} No order satisfies all of these.", steps.join(" ")))
}

/// The transactions that the explanation of `cycle` mentions.
pub(super) fn mentioned(cycle: &[Dependency]) -> impl Iterator<Item = TxnId> {
    cycle.iter().flat_map(|dependency| match dependency.reason {
        Reason::WriteWrite { reader, .. } => [dependency.from, reader],
        _ => [dependency.from; 2],
    })
}

fn classify(cycle: &[Dependency]) -> (Anomaly, &'static str) {
    if is_lost_update(cycle) {
        return (
            Anomaly::LostUpdate,
            "Lost update: two transactions read one version of a key, and both replaced it",
        );
    }
    let has = |wanted: fn(&Reason) -> bool| cycle.iter().any(|dependency| wanted(&dependency.reason));
    let real_time = has(|reason| *reason == Reason::RealTime);
    let session = has(|reason| *reason == Reason::Session);
    let anti = anti_dependencies(cycle);
    let are_adjacent = (0..anti.len()).any(|index| anti[index] && anti[(index + 1) % anti.len()]);
    let (plain, with_real_time, with_session, summary) = match anti.iter().filter(|&&is_anti| is_anti).count()
    {
        0 if has(|reason| matches!(reason, Reason::WriteRead { .. })) => {
            (Anomaly::G1c, Anomaly::G1cRealtime, Anomaly::G1cProcess, "Circular information flow")
        }
        0 => (Anomaly::G0, Anomaly::G0Realtime, Anomaly::G0Process, "Write cycle"),
        1 if real_time || session => {
            (Anomaly::GSingle, Anomaly::GSingleRealtime, Anomaly::GSingleProcess, "Stale read or lost write")
        }
        1 => (Anomaly::GSingle, Anomaly::GSingleRealtime, Anomaly::GSingleProcess, "Read skew"),
        _ if !are_adjacent => {
            (Anomaly::GNonadjacent, Anomaly::GNonadjacentRealtime, Anomaly::GNonadjacentProcess, "Long fork")
        }
        _ if has(|reason| matches!(reason, Reason::ReadWrite { source: Source::Range, .. })) => {
            (Anomaly::G2, Anomaly::G2Realtime, Anomaly::G2Process, "Write skew on a range (a phantom)")
        }
        _ => (Anomaly::G2Item, Anomaly::G2ItemRealtime, Anomaly::G2ItemProcess, "Write skew"),
    };
    match (real_time, session) {
        (true, _) => (with_real_time, summary),
        (_, true) => (with_session, summary),
        _ => (plain, summary),
    }
}

fn is_lost_update(cycle: &[Dependency]) -> bool {
    let [first, second] = cycle else { return false };
    match (&first.reason, &second.reason) {
        (Reason::ReadWrite { key, source: Source::Writer, .. }, Reason::ReadWrite { key: other, .. }) => {
            key == other
        }
        _ => false,
    }
}

/// Which dependencies count as `rw`. One between two writers of a key is also `ww`, and counts as that beside
/// another `rw`, so that no cycle that snapshot isolation forbids is called write skew.
fn anti_dependencies(cycle: &[Dependency]) -> Vec<bool> {
    let length = cycle.len();
    let mut anti: Vec<bool> =
        cycle.iter().map(|edge| matches!(edge.reason, Reason::ReadWrite { .. })).collect();
    for (index, dependency) in cycle.iter().enumerate() {
        let is_between_writers =
            matches!(dependency.reason, Reason::ReadWrite { source: Source::Writer, .. });
        if is_between_writers && (anti[(index + 1) % length] || anti[(index + length - 1) % length]) {
            anti[index] = false;
        }
    }
    anti
}
