//! What the episodes so far say of backups and restores.
//!
//! A restore excuses the loss of every write since shortly before its backup. The verdict wants one that had values to keep,
//! and wants most of the load and each kind of fault left unexcused. A schedule that is drawn blindly can miss all three.

use std::time::Duration;

use history::{Interval, Restore, Time};
use plan::{BACKUP, Fault, FaultKind, Names, Plan, RESTORE, Script, Step};
use results::journal::{Episode, Origin};

use super::Turn;

/// Long enough for the load to have had writes acknowledged.
const MIN_WRITING_TIME: Duration = Duration::from_millis(300);
/// Lets the restore's step overlap a request.
const STEP_LENGTH: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(super) struct Restores<'a> {
    plan: &'a Plan,
    /// Each excuses at least as much as the one that the verdict will see.
    past: Vec<Restore>,
    /// When the backup began that the next restore would use.
    backup: Option<Time>,
    /// From the load's start or the store's recovery from its last restore, until the end of the last episode.
    writing: Option<Interval>,
    has_had_values_to_keep: bool,
}

impl<'a> Restores<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Restores { plan, past: Vec::new(), backup: None, writing: None, has_had_values_to_keep: false }
    }

    pub fn observe(&mut self, episode: &Episode) {
        let until = episode.ended().or(episode.last_heal()).unwrap_or(episode.began);
        let load_start = Time(episode.began.0 - episode.script.start.unwrap_or_default().as_nanos() as i64);
        let mut from = self.writing.map_or(load_start, |writing| writing.from);
        let mut faults =
            Vec::from_iter(episode.faults.iter().map(|it| (it.begun.unwrap_or(episode.began), it)));
        faults.sort_by_key(|(begun, _)| begun.0);
        for (begun, injection) in faults {
            let Fault::Action { name, .. } = &injection.fault else { continue };
            if name == BACKUP && injection.is_confirmed() {
                self.backup = Some(begun);
            } else if name == RESTORE {
                // One that was not confirmed may have been carried out all the same, or may have left its backup unused.
                let backup = self.backup.unwrap_or(begun);
                self.backup.take_if(|_| injection.is_confirmed());
                self.past.push(Restore { backup, from: begun, until });
                self.has_had_values_to_keep |= episode.stands()
                    && injection.is_confirmed()
                    && backup.since(from) >= self.plan.backup_lag() + MIN_WRITING_TIME;
                from = until;
            }
        }
        self.writing = Some(Interval { from, until });
    }

    pub fn hide(&self, fault: Interval) -> bool {
        self.past.iter().rev().any(|restore| restore.hides(fault, self.plan.backup_lag()))
    }

    /// `turn`, with a backup in place of each drawn restore that would excuse too much. One that stays begins late enough for
    /// the reads before it to show what the last episode lost.
    pub fn paced(&self, mut turn: Turn) -> Turn {
        if self.plan.faults.scripts.iter().any(|script| script.name == turn.script.name) {
            turn.quiet = turn.quiet.max(self.wait_of_a_repeat(&turn.script));
            return turn;
        }
        let quiet = turn.quiet.max(self.plan.backup_lag());
        let mut is_due = self.is_due_after(turn.quiet) && self.is_due_after(quiet);
        for step in &mut turn.script.steps {
            if let Fault::Action { name, nodes } = &mut step.fault
                && name == RESTORE
            {
                if std::mem::take(&mut is_due) {
                    turn.quiet = quiet;
                    continue;
                }
                *name = BACKUP.to_owned();
                nodes.0.truncate(1);
            }
        }
        turn
    }

    /// How long an optional `script` that repeats, as those of a shrunk plan do, waits before it takes a backup. Otherwise
    /// its restores would have nothing to keep, and would excuse the whole load.
    fn wait_of_a_repeat(&self, script: &Script) -> Duration {
        let has = |script: &Script, action| {
            script
                .steps
                .iter()
                .any(|step| matches!(&step.fault, Fault::Action { name, .. } if name == action))
        };
        let takes_a_backup = has(script, BACKUP) || has(script, RESTORE) && self.backup.is_none();
        let lag = self.plan.backup_lag();
        let is_checked =
            lag < self.plan.workload.duration && self.plan.faults.scripts.iter().any(|it| has(it, RESTORE));
        if !(script.optional && script.repeat && takes_a_backup && is_checked) {
            return Duration::ZERO;
        }
        let last_excused = self.past.last().map(|it| lag + it.until.since(it.backup)).unwrap_or_default();
        self.min_writing_time().max(lag + last_excused).saturating_sub(self.written())
    }

    fn written(&self) -> Duration {
        self.writing.map(|writing| writing.until.since(writing.from)).unwrap_or_default()
    }

    /// The next step towards a restore that has values to keep, if the run needs one and has had none.
    pub fn owed(&self) -> Option<Turn> {
        let Plan { store, faults, workload, seed, .. } = self.plan;
        let is_needed =
            store.has_restore() && faults.kinds.contains(&FaultKind::Action) || !self.past.is_empty();
        if !is_needed || self.has_had_values_to_keep || self.plan.backup_lag() >= workload.duration {
            return None;
        }
        let quiet = self
            .min_writing_time()
            .saturating_sub(self.written())
            .max(faults.quiet.least)
            .max(self.plan.backup_lag());
        let (name, nodes) = match self.is_due_after(quiet) {
            true => (RESTORE, Vec::from_iter(store.node_ids())),
            false => (BACKUP, vec![store.node_ids().find(|node| store.runs_inside(BACKUP, *node))?]),
        };
        let nodes = Names(nodes.iter().map(ToString::to_string).collect());
        let step = Step::new(Duration::ZERO, STEP_LENGTH, Fault::Action { name: name.to_owned(), nodes });
        Some(Turn {
            script: Script {
                name: format!("a {name} with values to keep"),
                steps: vec![step],
                ..Script::default()
            },
            origin: Origin::MissingKind,
            covers: Vec::new(),
            quiet,
            is_required: true,
            needs_named_roles: false,
            seed: *seed,
        })
    }

    /// A backup that is taken after this long must hold more writes than it may lack.
    fn min_writing_time(&self) -> Duration {
        self.plan.backup_lag().saturating_mul(2).saturating_add(MIN_WRITING_TIME)
    }

    /// Whether a restore after this much `quiet` would have enough to keep, and leave half of the load unexcused.
    fn is_due_after(&self, quiet: Duration) -> bool {
        let Interval { from, until } = self.writing.unwrap_or(Interval { from: Time(0), until: Time(0) });
        let (now, lag) = (until + quiet, self.plan.backup_lag());
        let excuses_too_much = |backup: Time| {
            let so_far = Restore::time_excused(&self.past, lag, Time(i64::MIN));
            so_far + lag + now.since(backup) > self.plan.workload.duration / 2
                && now.since(backup) > backup.since(from)
        };
        self.backup.unwrap_or(now).since(from) >= self.min_writing_time()
            && !self.backup.is_some_and(excuses_too_much)
    }
}
