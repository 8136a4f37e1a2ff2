//! The times against which a run's witnesses are confirmed, once a clock has broken the drift limit.
//!
//! Such a run widens the operations of each violated key to their causal bounds, and reports only the violations that
//! remain. So that is the history in which a witness must be illegal, and in which it is minimal.

use std::path::Path;

use anyhow::Context;
use history::evidence::{self, Evidence, Key, Reader};
use history::{Model, Op, Outcome};
use record::{Record, SuspectClocks, Timed};
use rustc_hash::{FxHashMap, FxHashSet};

/// Widens the operations of the keys that have a witness.
pub struct Widening {
    clocks: SuspectClocks,
    keys: FxHashSet<Key>,
}

impl Widening {
    /// `None` if every clock kept the drift limit. This reads the whole record.
    pub fn of(dir: &Path, model: Model) -> anyhow::Result<Option<Widening>> {
        let Some(clocks) = Record::in_run_folder(dir)?.suspect_clocks(model, |_| ()) else { return Ok(None) };
        let mut keys = FxHashSet::default();
        for path in evidence::files(dir)? {
            for entry in Reader::open(dir, &path)? {
                let (key, evidence) = entry.with_context(|| path.display().to_string())?;
                keys.extend(matches!(evidence, Evidence::Witness { .. }).then_some(key));
            }
        }
        Ok(Some(Widening { clocks, keys }))
    }

    pub fn apply(&self, Timed { key, op, margin, .. }: Timed) -> Op {
        if self.keys.contains(&Key::Numbered(key)) { self.clocks.widen(op, margin) } else { op }
    }
}

/// For witnesses that are confirmed against the recorded times: gives those times back to each operation that is shown
/// widened.
pub fn restore_times(dir: &Path, model: Model, witnesses: &mut [(&str, Vec<Op>)]) -> std::io::Result<()> {
    if witnesses.is_empty() || !dir.join(Record::FOLDER).is_dir() {
        return Ok(());
    }
    let mut recorded: FxHashMap<_, _> =
        witnesses.iter().flat_map(|(_, witness)| witness).map(|op| (op.id, None)).collect();
    let clocks = Record::in_run_folder(dir)?.suspect_clocks(model, |timed| {
        recorded.entry(timed.op.id).and_modify(|found| *found = Some(timed.clone()));
    });
    let Some(clocks) = clocks else { return Ok(()) };
    for shown in witnesses.iter_mut().flat_map(|(_, witness)| witness) {
        let Some(Timed { op, margin, .. }) = &recorded[&shown.id] else { continue };
        let mut restored = Op { start: op.start, ..shown.clone() };
        if let (Outcome::Ok { end, .. }, Some(recorded)) = (&mut restored.outcome, op.end()) {
            *end = recorded;
        }
        if clocks.widen(restored.clone(), *margin) == *shown {
            *shown = restored;
        }
    }
    Ok(())
}
