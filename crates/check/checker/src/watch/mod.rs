//! The `watch` model: a log whose offsets are revisions, read through a filter on keys.
//!
//! Every event names its update and every poll says where it began, so nothing is searched. The table of
//! revisions is the log's.

mod reads;
mod rules;
mod unplaced;
mod updates;

use std::ops::ControlFlow::{Break, Continue};

use history::ReasonClass::Shortfall;
use history::watch::{Call, Settings, counted};
use history::{Counts, InvalidReason, KeyHistory, Op, count};
use rustc_hash::FxHashMap;

use self::rules::{Rules, Violation, as_poll};
use self::updates::{Updates, as_update};
use crate::budget::{Budget, Exhausted};
use crate::group::{Coverage, GroupRules};
use crate::span::Scale;
use crate::{CheckResult, Limits};

const BYTES_PER_OP: usize = 192;
/// A store may compact whenever it likes, so it could hide missing events that way. This limits how many.
const MAX_UNDELIVERED_PERCENT: u64 = 5;

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        let undecided = |limit: Exhausted| CheckResult::Undecided {
            reason: limit.describe(limits, "while checking events"),
        };
        let ops = history.ops;
        match (Budget::new(limits).admit(ops.len(), BYTES_PER_OP), Updates::of(ops)) {
            (Err(limit), _) => undecided(limit),
            (_, Err(reason)) => CheckResult::Undecided { reason },
            (Ok(budget), Ok(updates)) => {
                decide(&Rules { ops, updates, scale: Scale::of(ops), budget }).unwrap_or_else(undecided)
            }
        }
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        let Ok(updates) = Updates::of(ops) else { return };
        let mut in_order: Vec<&Op> = ops.iter().collect();
        in_order.sort_unstable_by_key(|op| op.id);
        let (mut is_delivered, mut replayed) = (vec![false; ops.len()], 0);
        let mut watches: FxHashMap<i64, &Op> = FxHashMap::default();
        for op in in_order {
            if let Some(Call::Watch { .. }) = op.call_of::<Settings>() {
                watches.insert(op.id.worker, op);
            }
            let events = as_poll(op).into_iter().flat_map(|(_, batch)| &batch.events);
            for update in events.filter_map(|event| updates.source_of(event)) {
                is_delivered[update as usize] = true;
                replayed += u64::from(
                    watches.get(&op.id.worker).is_some_and(|watch| ops[update as usize].precedes(watch)),
                );
            }
        }
        let undelivered =
            ops.iter().zip(is_delivered).filter(|(op, seen)| !seen && op.is_ok() && as_update(op).is_some());
        counts.add(counted::UNDELIVERED_UPDATES, undelivered.count() as u64);
        counts.add(counted::REPLAYED_EVENTS, replayed);
    }

    fn invalid_reasons(&self, coverage: &Coverage) -> Vec<InvalidReason> {
        let lacks = |name| coverage.is_run && coverage.counts.get(name) == 0;
        let [updates, undelivered] =
            [counted::UPDATES, counted::UNDELIVERED_UPDATES].map(|name| coverage.counts.get(name));
        let reasons = [
            (!coverage.is_run && coverage.counts.get(counted::EVENTS) == 0, Shortfall, "no watch delivered an event".to_owned()),
            (
                undelivered * 100 > updates * MAX_UNDELIVERED_PERCENT,
                coverage.unless_stopped(), format!(
                    "no watch delivered {undelivered} of {}, which is over {MAX_UNDELIVERED_PERCENT}%; \
                     compact less often, or add workers",
                    count(updates, "acknowledged update")
                ),
            ),
            (
                coverage.counts.get(counted::COMPACTED_WATCHES) > 0 && lacks(counted::READS),
                Shortfall, "the store compacted its history, and no read of keys succeeded, so a lost update would go unseen; \
                 have the adapter answer `watch-read`, or set `compact = false` and turn the store's own compaction off"
                    .to_owned(),
            ),
        ];
        reasons
            .into_iter()
            .filter_map(|(applies, class, why)| applies.then_some(InvalidReason { class, why }))
            .collect()
    }
}

fn decide(rules: &Rules) -> Result<CheckResult, Exhausted> {
    let all: Vec<u32> = (0..rules.ops.len() as u32).collect();
    let op = |index: u32| &rules.ops[index as usize];
    Ok(match rules.check(&all)? {
        Continue(mut order) => {
            order.extend(all.iter().filter(|&&index| op(index).is_ok() && as_update(op(index)).is_none()));
            CheckResult::Legal { order }
        }
        Break(violation) => {
            let Violation { kind, explanation, witness } = minimise(rules, violation)?;
            let mut witness: Vec<Op> = witness.into_iter().map(|index| op(index).clone()).collect();
            witness.sort_by_key(|op| (op.earliest(), op.id));
            CheckResult::Illegal { kind, explanation, witness }
        }
    })
}

/// Some of a witness's operations may break a rule without the rest.
fn minimise(rules: &Rules, violation: Violation) -> Result<Violation, Exhausted> {
    for position in 0..violation.witness.len() {
        let mut rest = violation.witness.clone();
        rest.remove(position);
        if let Break(smaller) = rules.check(&rest)? {
            return minimise(rules, smaller);
        }
    }
    Ok(violation)
}
