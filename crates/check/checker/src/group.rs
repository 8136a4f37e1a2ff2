//! What the checker needs from a group model.

use history::{Counts, GroupModel, InvalidReason, KeyHistory, Model, Op, ReasonClass};

use crate::{CheckResult, Limits};

/// Implemented by a model's settings.
pub(crate) trait GroupRules {
    /// Decides one key group. Unless `history.drained`, more operations may follow.
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult;

    /// Counts what only a whole group shows, whether or not it is legal.
    fn count(&self, _ops: &[Op], _counts: &mut Counts) {}

    /// How many acknowledged writes of an illegal group its last read lacks, unless `count` has counted them.
    fn lost_writes(&self, _ops: &[Op]) -> u64 {
        0
    }

    /// Why a history whose groups are all legal is not a pass. What a run must have tested is no such reason, but one of its
    /// model's [required counts](history::RequiredCount).
    fn invalid_reasons(&self, _coverage: &Coverage) -> Vec<InvalidReason> {
        Vec::new()
    }

    /// If these settings let a read be stale by any amount, a sentence that says so, with what the `counts` show.
    fn allowed_staleness(&self, _counts: &Counts) -> Option<String> {
        None
    }
}

pub(crate) fn rules(model: &GroupModel) -> &dyn GroupRules {
    history::settings_of!(model)
}

/// What all the groups of a history did together.
#[derive(Clone, Copy, Debug)]
pub struct Coverage<'a> {
    /// The counters of each operation and of each whole group.
    pub counts: &'a Counts,
    /// Whether Faultline's own workload made the history.
    pub is_run: bool,
    /// Whether the run was ended early on purpose, perhaps before its final reads.
    pub was_stopped: bool,
}

impl Coverage<'_> {
    /// The class of a reason that the final reads of a correct store would have removed.
    pub(crate) fn unless_stopped(&self) -> ReasonClass {
        if self.was_stopped { ReasonClass::Shortfall } else { ReasonClass::Suspicion }
    }
}

/// Adds what the model counts of one whole group.
pub fn count(history: KeyHistory, counts: &mut Counts) {
    if let Model::Group(model) = &history.model {
        rules(model).count(history.ops, counts);
    }
}

/// How many writes an illegal group lost, given what [`count`] made of it. A loss shows only in a final read.
pub fn lost_writes(history: KeyHistory, counts: &Counts) -> u64 {
    let model = history.model.group().filter(|_| history.drained);
    counts.get(Counts::LOST_WRITES) + model.map_or(0, |model| rules(&model).lost_writes(history.ops))
}

/// Why a history of this model is `invalid`, even if all of it is legal.
pub fn invalid_reasons(model: Model, coverage: &Coverage) -> Vec<InvalidReason> {
    model.group().map(|model| rules(&model).invalid_reasons(coverage)).unwrap_or_default()
}

/// What a pass says about staleness, if the model does not rule it out.
pub fn allowed_staleness(model: Model, counts: &Counts) -> Option<String> {
    rules(&model.group()?).allowed_staleness(counts)
}
