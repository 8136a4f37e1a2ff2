//! What a run's restores may have lost, and whether its reads show what they kept.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Counts, Interval, Restore, Restores, Time, count, eventual};
use plan::{BACKUP, Fault, FaultKind, Plan, RESTORE, Step};
use results::spans::Spans;

use crate::{Facts, Reason};

/// Restores may excuse the writes of at most this share of the load.
const MAX_EXCUSED_SHARE: f64 = 0.75;

/// `settings` with the times of the run's restores. They are all in the journal once the last fault has been healed,
/// unless a restore was left unfinished. Until then no loss is excused, and none is blamed.
pub(crate) fn with_times(settings: eventual::Settings, facts: &Facts) -> eventual::Settings {
    let restores = &facts.journal.restores;
    let are_known =
        settings.restores_unknown && facts.journalled_until().is_some() && restores.unfinished.is_none();
    match are_known.then(|| Restores::new(restores.finished.clone())).flatten() {
        Some(restores) => eventual::Settings { restores_unknown: false, restores, ..settings },
        None => settings,
    }
}

/// A restore also hides what other faults lost since its backup, unless a read came first. So each kind of fault, and
/// enough of the load, must lie outside those intervals.
pub(crate) fn invalid_reasons(facts: &Facts, counts: &Counts) -> Vec<Reason> {
    let restores = &facts.journal.restores.finished;
    let lag = facts.plan.backup_lag();
    let mut is_hidden = BTreeMap::new();
    for fault in facts.journal.injections().filter(|fault| fault.is_confirmed()) {
        let kind = fault.fault.kind();
        let hides = |restore: &Restore, window: Interval| {
            // The reads before a restore show the loss of any write that is older than `lag` by then.
            let is_tested = (window.from.0..=window.until.0).contains(&restore.backup.0)
                && (window.until + lag).0 <= restore.from.0
                && facts.journal.restores.fully_read.contains(&restore.from);
            restore.hides(window, lag) && !(is_tested && only_disturbs_backups(&facts.plan, kind))
        };
        *is_hidden.entry(kind).or_insert(true) &=
            fault.window.is_some_and(|window| restores.iter().any(|restore| hides(restore, window)));
    }
    is_hidden.retain(|kind, is_hidden| *is_hidden && *kind != FaultKind::Action);
    let of_kinds = is_hidden.keys().map(|kind| {
        format!("every {kind} came between a backup and its restore, which hides any loss; lengthen the load, or end one over max_staleness before the backup")
    });
    let load = facts.whole_load().map(|load| facts.account().unsuspended().length_within(load));
    let of_load = load.filter(|load| excused(facts) > load.mul_f64(MAX_EXCUSED_SHARE)).map(|load| {
        let excused = excused(facts);
        format!("restores excuse the loss of {excused:.1?} of the {load:.1?} of writes; restore less often, or sooner after a backup")
    });
    let shortfalls = of_kinds.chain(of_load).chain(none_checked(facts, counts)).map(Reason::shortfall);
    shortfalls.chain(unread(restores, counts).map(|why| facts.lacks(why))).collect()
}

/// Whether the plan has this `kind` only in scripts with a backup. Such a fault tests the backup, which the restore shows.
fn only_disturbs_backups(plan: &Plan, kind: FaultKind) -> bool {
    let mut scripts =
        plan.faults.scripts.iter().filter(|script| script.steps.iter().any(|it| it.fault.kind() == kind));
    !plan.faults.kinds.contains(&kind) && scripts.all(|script| script.steps.iter().any(is_backup))
}

fn is_backup(step: &Step) -> bool {
    matches!(&step.fault, Fault::Action { name, .. } if name == BACKUP || name == RESTORE)
}

/// A backup may lack just the keys that no read showed.
fn unread(restores: &[Restore], counts: &Counts) -> Option<String> {
    let keys = |index| counts.get(&Restore::counter(Restore::KEYS_OVERWRITTEN, index));
    let first = (0..restores.len()).find(|&index| keys(index) > 0)?;
    Some(format!(
        "restore {} was not checked, since no read showed what it left in {}; see that the adapter sends no write again after its timeout",
        first + 1,
        count(keys(first), "key")
    ))
}

/// A segment that was ended early need not have a restore with anything to keep, since the last one owes every fault of
/// the plan. Nor need a run that may lack whole kinds, unless a script asks for it.
fn none_checked(facts: &Facts, counts: &Counts) -> Option<String> {
    let restores = Some(&facts.journal.restores).filter(|log| !log.is_empty() && facts.harm.is_none())?;
    if restores.unfinished.is_some() {
        return Some("a restore was left unfinished".into());
    }
    let (sums, faults) = (summed(counts), &facts.plan.faults);
    let is_owed = faults.require_every_kind
        || faults.scripts.iter().any(|it| !it.optional && it.steps.iter().any(is_backup));
    (is_owed && sums.get(Restore::KEYS_READ) + sums.get(Restore::KEYS_OVERWRITTEN) == 0).then(|| {
        "no restore was checked, since no value that its backup had to hold was read afterwards; let the load run for longer than max_staleness before the backup".into()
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
            "The run had {}, and after {} every key of the backup was read. The writes of {:.1?} were too recent for a backup, and were allowed to be lost.",
            count(restores.len() as u64, "restore"),
            checked(restores, counts),
            excused(facts)
        )
    })
}

fn excused(facts: &Facts) -> Duration {
    let (restores, lag) = (&facts.journal.restores.finished, facts.plan.backup_lag());
    let Some(load) = facts.load else { return Duration::ZERO };
    let excused: Spans = restores.iter().map(|restore| restore.excused(lag)).collect();
    let (writing, since_start) =
        (facts.account().unsuspended(), Interval { from: load.start, until: Time(i64::MAX) });
    excused.within(since_start).map(|part| writing.length_within(part)).sum()
}
