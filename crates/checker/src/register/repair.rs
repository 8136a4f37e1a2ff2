//! Mends a constructed order that is wrong in only a few places.
//!
//! On a long key, one refused `cas` in thousands needs two concurrent writes the other way round. To
//! search the whole key for that costs five times the time and twice the memory. A stretch of the order can
//! be rearranged by itself instead: time is respected across its edges whatever happens inside, and if a
//! blind write comes next, nothing after it can tell.

use std::collections::VecDeque;

use super::attempt::Attempt;
use super::search;
use super::steps::{Need, Step, Steps};
use crate::budget::{Budget, Exhausted};
use crate::span::{DAWN, NEVER, Span};

/// How far a stretch reaches to each side of a defect, at least.
const MARGIN: usize = 24;
pub(super) const LONGEST_STRETCH: usize = 1000;
/// How many unused pending writes a stretch may draw on.
const SPARES: usize = 4;

/// A legal order, if each defect can be mended where it is. If not, nothing is concluded.
pub(super) fn mend(steps: &Steps, attempt: &Attempt, budget: Budget) -> Result<Option<Vec<u32>>, Exhausted> {
    let Attempt { order, defects } = attempt;
    if defects.len() * 4 * MARGIN > order.len() {
        return Ok(None);
    }
    let mut mender =
        Mender { steps, mended: Vec::with_capacity(order.len()), spares: spares(steps, order), budget };
    let mut done = 0;
    for &defect in defects {
        if defect < done {
            continue;
        }
        // The initial write stays where it is.
        let from = defect.saturating_sub(MARGIN).max(done).max(1);
        let to = (defect + MARGIN..order.len())
            .find(|&place| steps[order[place]].is_blind())
            .unwrap_or(order.len());
        mender.mended.extend(&order[done..from]);
        if to - from > LONGEST_STRETCH || !mender.rearrange(&order[from..to])? {
            return Ok(None);
        }
        done = to;
    }
    mender.mended.extend(&order[done..]);
    Ok(Some(mender.mended))
}

/// The pending blind writes that are not in the order, oldest first.
fn spares(steps: &Steps, order: &[u32]) -> VecDeque<u32> {
    let mut used = vec![false; steps.len()];
    order.iter().for_each(|&index| used[index as usize] = true);
    let pending = steps
        .iter()
        .filter(|&(index, step)| !used[index as usize] && step.is_blind() && step.span.end == NEVER);
    let mut spares: Vec<u32> = pending.map(|(index, _)| index).collect();
    spares.sort_unstable_by_key(|&index| steps[index].span.start);
    spares.into()
}

struct Mender<'a> {
    steps: &'a Steps,
    mended: Vec<u32>,
    spares: VecDeque<u32>,
    budget: Budget,
}

impl Mender<'_> {
    /// Appends a legal order of the `stretch`, if one is easily found.
    fn rearrange(&mut self, stretch: &[u32]) -> Result<bool, Exhausted> {
        let steps = self.steps;
        let latest_start = stretch.iter().map(|&index| steps[index].span.start).max().unwrap_or(DAWN);
        let offered = self
            .spares
            .iter()
            .take(SPARES)
            .take_while(|&&spare| steps[spare].span.start <= latest_start)
            .count();
        let members: Vec<u32> = stretch.iter().copied().chain(self.spares.drain(..offered)).collect();

        let sets = self.mended.iter().rev().find_map(|&index| steps[index].sets);
        let so_far = Step { span: Span::at(DAWN + 1), needs: Need::Nothing, sets, required: true };
        let local = Steps::renumbering(members.iter().map(|&index| steps[index]).chain([so_far]).collect());
        let Some(order) = search::easy_order(&local, self.budget)? else { return Ok(false) };

        self.mended.extend(order.iter().filter_map(|&number| members.get(number as usize)));
        for number in (stretch.len()..members.len()).rev().filter(|&number| !order.contains(&(number as u32)))
        {
            self.spares.push_front(members[number]);
        }
        Ok(true)
    }
}
