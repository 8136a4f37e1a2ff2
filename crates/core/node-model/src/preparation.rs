//! What a node runs at its next start: the plan's `init` command, a restore, a repair or the store.
//!
//! Such a command takes the store's place until it has succeeded, so faults reach it and its failure is the node's exit. The
//! engine syncs its writes before the store starts. An interrupted `init` or restore starts again on an empty disk, so a store
//! never starts on a half-initialised one. An interrupted repair starts again on the disk as it is. Its work may be done by
//! then, so the store starts even if that repetition fails, and gets a new repair if it still refuses the disk.

use fault_protocol::{Evidence, ExitStatus, State};
use serde::{Deserialize, Serialize};

/// The default is that of a new disk.
#[derive(Default)]
pub struct Preparation {
    progress: Progress,
    /// A restore or a repair, which takes the place of `init` until it has succeeded.
    prelude: Option<Vec<String>>,
    repeats_a_repair: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Due,
    Begun,
    Done,
    /// The disk has been prepared, and a repair has begun.
    Repairing,
}

/// What a disk still needs, as an agent keeps it through its own restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Unfinished {
    /// The disk needs the plan's `init`, or this restore in its place.
    NewDisk(Option<Vec<String>>),
    Repair(Vec<String>),
}

impl Preparation {
    /// Continues on a disk that an earlier incarnation of the node has left.
    pub fn resume(unfinished: Option<Unfinished>) -> Preparation {
        let (progress, prelude) = match unfinished {
            None => (Progress::Done, None),
            Some(Unfinished::NewDisk(restore)) => (Progress::Begun, restore),
            Some(Unfinished::Repair(command)) => (Progress::Repairing, Some(command)),
        };
        Preparation { progress, prelude, repeats_a_repair: false }
    }

    pub fn unfinished(&self) -> Option<Unfinished> {
        match self.progress {
            Progress::Due | Progress::Begun => Some(Unfinished::NewDisk(self.prelude.clone())),
            Progress::Done | Progress::Repairing => self.prelude.clone().map(Unfinished::Repair),
        }
    }

    /// Whether what runs, or ran last, is the store.
    pub fn is_done(&self) -> bool {
        self.progress == Progress::Done
    }

    pub fn prelude(&self) -> Option<&Vec<String>> {
        self.prelude.as_ref()
    }

    /// Has the next start run this restore, on a disk that has just been wiped, or else this repair.
    pub fn set_prelude(&mut self, command: Vec<String>) {
        self.prelude = Some(command);
    }

    /// Confirmed unless a restore or a repair is due.
    pub fn probe_prelude(&self) -> Evidence {
        match self.prelude {
            Some(_) => Evidence::unconfirmed("a restore or a repair has yet to succeed"),
            None => Evidence::confirmed("no restore or repair is due"),
        }
    }

    pub fn refusal_of_a_repair(&self) -> Option<Evidence> {
        matches!(self.progress, Progress::Due | Progress::Begun)
            .then(|| Evidence::unconfirmed("the disk has yet to be prepared"))
    }

    /// Moves on to what a dead node in this `state` runs next. Returns whether the disk must be wiped first.
    #[must_use]
    pub fn begin_start(&mut self, has_init: bool, state: &State) -> bool {
        let earlier = self.progress;
        self.repeats_a_repair = earlier == Progress::Repairing && *state == State::Stopped;
        self.progress = match earlier {
            _ if self.prelude.is_none() && (self.is_done() || !has_init) => Progress::Done,
            Progress::Due | Progress::Begun => Progress::Begun,
            Progress::Done | Progress::Repairing => Progress::Repairing,
        };
        earlier == Progress::Begun && !self.is_done()
    }

    /// What was started, for the node's log.
    pub fn describe(&self) -> String {
        match &self.prelude {
            Some(command) => format!("the command `{:.200}`", command.join(" ")),
            None if self.is_done() => "the store".to_owned(),
            None => "the init command".to_owned(),
        }
    }

    /// Whether the store is to start, now that the node's first process has ended with this `status`.
    pub fn is_completed_by(&self, status: &ExitStatus) -> bool {
        !self.is_done() && matches!(status, ExitStatus::Code(code) if *code == 0 || self.repeats_a_repair)
    }

    pub fn finish(&mut self) {
        *self = Preparation::resume(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILED: ExitStatus = ExitStatus::Code(1);

    /// What a start after a kill runs, and whether it wipes the disk.
    fn start(preparation: &mut Preparation) -> (String, bool) {
        let wipes = preparation.begin_start(true, &State::Stopped);
        (preparation.describe(), wipes)
    }

    #[test]
    fn an_interrupted_init_or_restore_starts_again_on_an_empty_disk_and_must_succeed() {
        for (restore, name) in [(None, "the init command"), (Some("restore"), "the command `restore`")] {
            let mut preparation = Preparation::default();
            restore.inspect(|&it| preparation.set_prelude(vec![it.into()]));
            assert_eq!(start(&mut preparation), (name.into(), false));
            assert!(preparation.refusal_of_a_repair().is_some());
            let mut preparation = Preparation::resume(preparation.unfinished());
            assert_eq!(start(&mut preparation), (name.into(), true));
            assert!(
                !preparation.is_completed_by(&FAILED) && preparation.is_completed_by(&ExitStatus::Code(0))
            );
            preparation.finish();
            assert_eq!(
                (start(&mut preparation), preparation.unfinished()),
                (("the store".into(), false), None)
            );
        }
    }

    #[test]
    fn only_a_repair_that_was_interrupted_may_fail_and_none_wipes_the_disk() {
        let mut preparation = Preparation::resume(None);
        preparation.set_prelude(vec!["repair".into()]);
        assert_eq!(start(&mut preparation), ("the command `repair`".into(), false));
        assert!(!preparation.is_completed_by(&FAILED));
        assert!(!preparation.begin_start(true, &State::Exited("code 1".into())));
        assert!(!preparation.is_completed_by(&FAILED));
        assert!(!start(&mut preparation).1 && preparation.is_completed_by(&FAILED));
    }
}
