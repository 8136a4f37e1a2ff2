//! What a run's restores may have lost, and whether its reads show what they kept.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Counts, Restore, Restores, Time, count, eventual};
use plan::FaultKind;

use crate::{Facts, Reason};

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
pub(crate) fn invalid_reasons(facts: &Facts, counts: &Counts) -> Vec<Reason> {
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
    of_kinds.chain(of_load).chain(none_checked(facts, counts)).map(Reason::shortfall).collect()
}

/// A segment that was ended early need not have a checked restore, since the last one owes every fault of the plan.
fn none_checked(facts: &Facts, counts: &Counts) -> Option<String> {
    let restores = Some(&facts.journal.restores).filter(|log| !log.is_empty() && facts.harm.is_none())?;
    if restores.unfinished.is_some() {
        return Some("a restore was left unfinished".into());
    }
    (checked(&restores.finished, counts) == 0).then(|| match summed(counts).get(Restore::KEYS_OVERWRITTEN) {
        0 => "no restore was checked, since no key of its backup was read afterwards; let the load run before the backup and after the restore".into(),
        keys => format!(
            "no restore was checked, since no read showed what was restored in {}; lengthen the load, or restore with no other fault in force",
            count(keys, "key")
        ),
    })
}

/// How many `restores` were followed by a read of every key that the backup had to hold, before any write replaced it.
fn checked(restores: &[Restore], counts: &Counts) -> usize {
    let keys = |counter, index| counts.get(&Restore::counter(counter, index));
    let is_checked =
        |&index: &usize| keys(Restore::KEYS_READ, index) > 0 && keys(Restore::KEYS_OVERWRITTEN, index) == 0;
    (0..restores.len()).filter(is_checked).count()
}

/// `counts` with those of all restores added up. A night has thousands of restores.
pub(crate) fn summed(counts: &Counts) -> Counts {
    let mut sums = Counts::default();
    for (name, number) in counts.iter() {
        let of_restores =
            [Restore::KEYS_READ, Restore::KEYS_OVERWRITTEN].into_iter().find(|it| name.starts_with(it));
        sums.add(of_restores.unwrap_or(name).to_owned(), number);
    }
    sums
}

/// What a pass does not show.
pub(crate) fn note(facts: &Facts, counts: &Counts) -> Option<String> {
    let restores = &facts.journal.restores.finished;
    (!restores.is_empty()).then(|| {
        format!(
            "The run had {}, and after {} every key of the backup was read. The writes of the {:.1?} between backups and restores were allowed to be lost.",
            count(restores.len() as u64, "restore"),
            checked(restores, counts),
            excused(restores)
        )
    })
}

fn excused(restores: &[Restore]) -> Duration {
    restores.iter().map(|restore| restore.until.since(restore.backup)).sum()
}
