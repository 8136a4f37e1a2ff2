//! Damage to a stopped node's disk, with each kind of file in turn.
//!
//! Each kind of file has checks of its own, and a store that notices any damage mostly discards the whole disk. So one fault
//! damages one file.

use std::time::Duration;

use plan::{Cue, Fault, FaultKind};
use results::journal::Nodes;

use super::choices::Axis;
use super::draft::{Draft, Injected};

/// The files whose damage an episode can best show.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Files {
    /// Those that are written for every request. They hold the writes that few other nodes have.
    Logs,
    /// The others. They hold most of what a node serves.
    Checkpoints,
}

pub(super) fn is_allowed(draft: &Draft, nodes: &Nodes) -> bool {
    FaultKind::ALL.iter().any(|kind| kind.damages_disk() && draft.allows(*kind, nodes))
}

/// Damages the disks of `nodes`, mostly in one of the `wanted` files, and starts the nodes again.
pub(super) fn inflict(draft: &mut Draft, nodes: &Nodes, wanted: Files, at: &Cue) -> Option<Injected> {
    let (axis, truncations, whole_disk) = match wanted {
        Files::Logs => (Axis::LogDamage, 1.0, 0.45),
        Files::Checkpoints => (Axis::CheckpointDamage, 0.35, 0.1),
    };
    let files = draft.knowledge.kept_files();
    let weight = |file: &str| {
        let is_wanted = draft.knowledge.is_routine_file(file) == (wanted == Files::Logs);
        // A store numbers the files that hold its data.
        let size = if file.contains('#') { 1.0 } else { 0.4 };
        if is_wanted { size } else { size / 4.0 }
    };
    let total: f64 = files.iter().copied().map(weight).sum();
    let mut shares = Vec::from_iter(files.iter().map(|&file| (Some(file), weight(file) / total)));
    shares.extend(shares.is_empty().then_some((None, 1.0)));

    let mut values =
        vec![((FaultKind::Wipe, None), whole_disk), ((FaultKind::LostWrite, None), whole_disk / 2.0)];
    for (file, share) in shares {
        values.extend([
            ((FaultKind::BitFlip, file), share),
            ((FaultKind::Truncate, file), share * truncations),
        ]);
    }
    values.retain(|((kind, _), _)| draft.allows(*kind, nodes));
    values
        .iter_mut()
        .filter(|((kind, _), _)| !draft.knowledge.has_confirmed(*kind))
        .for_each(|(_, weight)| *weight *= 1.5);
    let (kind, file) = draft.choose(axis, values)?;
    let mut fault = draft.fault(kind, nodes);
    if let Fault::BitFlip { files, .. } | Fault::Truncate { files, .. } = &mut fault {
        files.extend(file.map(str::to_owned));
    }
    // One flip seldom meets a value that is read, and many spoil the framing, which even a store with no checksum notices.
    if let Fault::BitFlip { bits, .. } = &mut fault {
        *bits = (*bits).clamp(3, 8);
    }
    Some(draft.hold(fault, at, Duration::ZERO))
}
