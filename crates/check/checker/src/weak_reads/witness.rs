//! Cuts an illegal history down to a minimal witness.
//!
//! A read that leaves the witness is dropped, but a write only becomes unknown, and so may still have taken effect. Neither
//! step can make a legal history illegal, so nothing that the witness leaves out could excuse it.

use history::weak_reads::Settings;
use history::{Op, TimeLimit, Value};
use rustc_hash::FxHashMap;

use super::Step;
use super::versions::{self, Violation};
use crate::{CheckResult, Limits};

/// The `violation` is of all the `steps`.
pub(super) fn find(
    settings: Settings,
    ops: &[Op],
    steps: &[Step],
    violation: &Violation,
    limits: &Limits,
) -> CheckResult {
    let writes =
        steps.iter().enumerate().filter_map(|(place, step)| Some((step.written()?, place))).collect();
    let (history, time_limit) = (History { settings, ops, steps, writes }, TimeLimit::after(limits.time));
    let acknowledged = (0..steps.len()).filter(|&place| steps[place].is_ok);
    // Many witnesses may be minimal. The clearest is of the operations that broke the rule, unless their outcomes are unknown.
    let mut kept = history
        .with_writes(acknowledged.clone().filter(|&place| violation.named.contains(&steps[place].index)));
    if history.violation(&kept).is_none() {
        kept = history.with_writes(acknowledged);
    }
    // Halves, then quarters and so on, so that a few culprits among many operations cost few tries.
    let (mut size, mut has_shrunk) = (kept.len(), true);
    while size > 1 || has_shrunk {
        (size, has_shrunk) = (size.div_ceil(2), false);
        for from in (0..kept.len()).step_by(size).rev() {
            if time_limit.is_reached() {
                let reason = "reached the time limit while cutting a violation down to a minimal witness";
                return CheckResult::Undecided { reason: reason.to_owned() };
            }
            let rest =
                history.with_writes(kept.iter().take(from).chain(kept.iter().skip(from + size)).copied());
            if rest.len() < kept.len() && history.violation(&rest).is_some() {
                (kept, has_shrunk) = (rest, true);
            }
        }
    }
    let Violation { kind, explanation, .. } =
        history.violation(&kept).expect("every step has kept it illegal");
    let mut witness: Vec<Op> = kept.into_iter().map(|place| steps[place].op.clone()).collect();
    witness.sort_by_key(|op| (op.earliest(), op.id));
    CheckResult::Illegal { kind, explanation, witness }
}

struct History<'s, 'a> {
    settings: Settings,
    ops: &'a [Op],
    steps: &'s [Step<'a>],
    /// The place among the `steps` of each value's write.
    writes: FxHashMap<&'a Value, usize>,
}

impl History<'_, '_> {
    /// The steps at these places, and the write of each value that they read, sorted.
    fn with_writes(&self, places: impl Iterator<Item = usize> + Clone) -> Vec<usize> {
        let values = places.clone().filter_map(|place| self.steps[place].read()).flatten();
        let mut all: Vec<usize> =
            values.filter_map(|value| self.writes.get(value).copied()).chain(places).collect();
        all.sort_unstable();
        all.dedup();
        all
    }

    /// What is wrong even if only the `shown` steps are known to have happened.
    fn violation(&self, shown: &[usize]) -> Option<Violation> {
        let relax = |(place, step): (usize, _)| match shown.binary_search(&place).is_ok() {
            true => Some(step),
            false => Step::written(&step).map(|_| Step { is_ok: false, ..step }),
        };
        let steps: Vec<Step> = self.steps.iter().copied().enumerate().filter_map(relax).collect();
        versions::order(self.settings, self.ops, &steps).err()
    }
}
