//! All that can be decided without a search, cheapest first.

use super::attempt::Attempt;
use super::blocks::Blocks;
use super::schedule::Schedule;
use super::steps::Steps;
use crate::budget::{Budget, Exhausted};
use crate::rules::Decision;

pub(super) enum Construction {
    Decided(Decision),
    /// The history needs a search, with what is left of the budget.
    Open(Box<Schedule>, Budget),
}

/// Decides what can be decided without a search, cheapest first. `repair` may make a legal order of an attempt that
/// has defects.
pub(super) fn construct(
    steps: &Steps,
    budget: Budget,
    repair: impl FnOnce(&Attempt) -> Result<Option<Vec<u32>>, Exhausted>,
) -> Result<Construction, Exhausted> {
    let blocks = match Blocks::arrange(steps) {
        Ok(blocks) => blocks,
        Err(suspects) => return Ok(Construction::Decided(Decision::Illegal(suspects))),
    };
    budget.check_time()?;
    let attempt = Attempt::new(steps, &blocks, budget)?;
    if attempt.defects.is_empty() {
        return Ok(Construction::Decided(Decision::Legal(attempt.order)));
    }
    if let Some(order) = repair(&attempt)? {
        return Ok(Construction::Decided(Decision::Legal(order)));
    }
    drop(attempt);
    if let Some(suspects) = blocks.find_enclosed() {
        return Ok(Construction::Decided(Decision::Illegal(suspects)));
    }
    budget.check_time()?;
    let budget = budget.admit(steps.len(), Schedule::BYTES_PER_STEP)?;
    Ok(Construction::Open(Box::new(Schedule::new(steps, &blocks)), budget))
}
