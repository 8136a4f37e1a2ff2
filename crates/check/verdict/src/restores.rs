//! What a run's restores may have lost.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Restore, Restores, Time, count, eventual};
use plan::FaultKind;

use crate::Facts;

/// Restores may excuse the writes of at most this share of the load.
const MAX_EXCUSED_SHARE: f64 = 0.75;

/// `settings` with the times of the run's restores. They are all in the journal once the last fault has been healed,
/// unless a restore was left unfinished. Until then no loss is excused, and none is blamed.
pub(crate) fn with_times(settings: eventual::Settings, facts: &Facts) -> eventual::Settings {
    let restores = &facts.journal.restores;
    let are_known = settings.restores_unknown && facts.healed.is_some() && restores.unfinished.is_none();
    match are_known.then(|| Restores::new(restores.finished.clone())).flatten() {
        Some(restores) => eventual::Settings { restores_unknown: false, restores, ..settings },
        None => settings,
    }
}

/// A restore also hides what other faults lost since its backup, unless a read came first. So each kind of fault, and
/// enough of the load, must lie outside those intervals.
pub(crate) fn invalid_reasons(facts: &Facts) -> Vec<String> {
    let restores = &facts.journal.restores.finished;
    let is_excused = |at: Time| restores.iter().any(|it| (it.backup.0..=it.until.0).contains(&at.0));
    let mut is_hidden = BTreeMap::new();
    for fault in facts.journal.injections().filter(|fault| fault.is_confirmed()) {
        *is_hidden.entry(fault.fault.kind()).or_insert(true) &=
            fault.window.is_some_and(|it| is_excused(it.from));
    }
    is_hidden.retain(|kind, is_hidden| *is_hidden && *kind != FaultKind::Action);
    let of_kinds = is_hidden.keys().map(|kind| {
        format!("every {kind} came between a backup and its restore, which hides any loss; lengthen the load")
    });
    let load = facts.load.and_then(|load| Some(load.end?.since(load.start)));
    let of_load = load.filter(|load| excused(restores) > load.mul_f64(MAX_EXCUSED_SHARE)).map(|load| {
        let excused = excused(restores);
        format!("restores excuse the loss of {excused:.1?} of the {load:.1?} of writes; restore sooner after a backup")
    });
    of_kinds.chain(of_load).collect()
}

/// What a pass does not show.
pub(crate) fn note(facts: &Facts) -> Option<String> {
    let restores = &facts.journal.restores.finished;
    (!restores.is_empty()).then(|| {
        format!(
            "The run had {}. The writes of the {:.1?} between backups and restores were allowed to be lost.",
            count(restores.len() as u64, "restore"),
            excused(restores)
        )
    })
}

fn excused(restores: &[Restore]) -> Duration {
    restores.iter().map(|restore| restore.until.since(restore.backup)).sum()
}
