//! Decides a register's steps, spending effort only where they are hard.
//!
//! The sweep runs with a narrow beam. At a snag there are two possibilities, and both are pursued in
//! turns with doubling effort: the beam dropped the right candidate, so go back and try a wider one; or
//! the history is illegal, so try to refute the steps around the snag by themselves. In the end the beam
//! would go back to the start and drop nothing, so the search is complete, given the time.

use super::attempt::Attempt;
use super::beam::{Beam, Counted};
use super::blocks::Blocks;
use super::schedule::Schedule;
use super::steps::{Need, Steps};
use super::sweep::{Outlook, Snag, Sweep};
use super::{relaxation, repair};
use crate::budget::{Budget, Exhausted};
use crate::rules::{Decision, Exhibit};

const NARROW: Beam = Beam { width: 2, counted: Counted::All };
/// The beam that settles most small refutations.
pub(super) const MODEST_WIDTH: usize = 64;

pub(super) fn decide(steps: &Steps, budget: Budget) -> Result<Decision, Exhausted> {
    let (schedule, budget) = match construct(steps, budget)? {
        Construction::Decided(decision) => return Ok(decision),
        Construction::Open(schedule, budget) => (schedule, budget),
    };
    let mut search = Search { steps, schedule: &schedule, sweep: Sweep::new(&schedule), budget };
    while let Some(snag) = search.sweep.advance(usize::MAX, NARROW, budget)? {
        if let Some(suspects) = search.resolve(snag)? {
            return Ok(Decision::Illegal(suspects));
        }
    }
    Ok(Decision::Legal(search.sweep.order(steps)))
}

/// A legal order, if one sweep finds it with a narrow beam, or else with a modest one.
pub(super) fn easy_order(steps: &Steps, budget: Budget) -> Result<Option<Vec<u32>>, Exhausted> {
    let (schedule, budget) = match construct(steps, budget)? {
        Construction::Decided(Decision::Legal(order)) => return Ok(Some(order)),
        Construction::Decided(Decision::Illegal(_)) => return Ok(None),
        Construction::Open(schedule, budget) => (schedule, budget),
    };
    for width in [NARROW.width, MODEST_WIDTH] {
        let mut sweep = Sweep::new(&schedule);
        if sweep.advance(usize::MAX, Beam { width, ..NARROW }, budget)?.is_none() {
            return Ok(Some(sweep.order(steps)));
        }
    }
    Ok(None)
}

/// Tries for a refutation with a beam of this `width`. Counts of pending writes multiply the candidates, so
/// it first counts none, then only those of the state that was lacking, and only then all.
pub(super) fn glance(steps: &Steps, width: usize, budget: Budget) -> Result<Outlook, Exhausted> {
    let (schedule, budget) = match construct(steps, budget)? {
        Construction::Decided(Decision::Legal(_)) => return Ok(Outlook::Legal),
        Construction::Decided(Decision::Illegal(_)) => return Ok(Outlook::Illegal),
        Construction::Open(schedule, budget) => (schedule, budget),
    };
    let snag = match Sweep::new(&schedule).advance(usize::MAX, NARROW, budget)? {
        None => return Ok(Outlook::Legal),
        Some(snag) if snag.certain => return Ok(Outlook::Illegal),
        Some(snag) => snag,
    };
    let exhaust =
        |schedule: &Schedule, counted| Sweep::new(schedule).exhaust(Beam { width, counted }, budget);
    if !schedule.pools.is_empty() {
        let outlook = exhaust(&schedule, Counted::None)?;
        if outlook != Outlook::Legal {
            return Ok(outlook);
        }
        if let Need::Is(lacking) = schedule.tasks[snag.task].step.needs {
            let refuted = match construct(&steps.waiving(|step| !step.required), budget)? {
                Construction::Decided(decision) => matches!(decision, Decision::Illegal(_)),
                Construction::Open(schedule, _) => {
                    exhaust(&schedule, Counted::Only(lacking))? == Outlook::Illegal
                }
            };
            if refuted {
                return Ok(Outlook::Illegal);
            }
        }
    }
    exhaust(&schedule, Counted::All)
}

enum Construction {
    Decided(Decision),
    Open(Box<Schedule>, Budget),
}

fn construct(steps: &Steps, budget: Budget) -> Result<Construction, Exhausted> {
    let blocks = match Blocks::arrange(steps) {
        Ok(blocks) => blocks,
        Err(suspects) => return Ok(Construction::Decided(Decision::Illegal(suspects))),
    };
    budget.check_time()?;
    let attempt = Attempt::new(steps, &blocks);
    if attempt.defects.is_empty() {
        return Ok(Construction::Decided(Decision::Legal(attempt.order)));
    }
    if steps.len() > 2 * repair::LONGEST_STRETCH
        && let Some(order) = repair::mend(steps, &attempt, budget)?
    {
        return Ok(Construction::Decided(Decision::Legal(order)));
    }
    drop(attempt);
    if let Some(suspects) = blocks.find_walled_in() {
        return Ok(Construction::Decided(Decision::Illegal(suspects)));
    }
    budget.check_time()?;
    let budget = budget.admit(steps.len(), Schedule::BYTES_PER_STEP)?;
    Ok(Construction::Open(Box::new(Schedule::new(steps, &blocks)), budget))
}

struct Search<'a> {
    steps: &'a Steps,
    schedule: &'a Schedule,
    sweep: Sweep<'a>,
    budget: Budget,
}

impl Search<'_> {
    /// Gets the sweep past the snag, or returns suspects.
    fn resolve(&mut self, mut snag: Snag) -> Result<Option<Vec<u32>>, Exhausted> {
        let mut width = NARROW.width;
        while !snag.certain {
            width *= 2;
            // A wasted pending write may lie far back, and it takes no very wide beam to avoid the waste.
            self.sweep.rewind(snag.task.saturating_sub((4 * width).max(width * width / 4)));
            let beam = Beam { width, ..NARROW };
            let Some(again) = self.sweep.advance(snag.task + width, beam, self.budget)? else {
                return Ok(None);
            };
            snag = Snag { task: snag.task.max(again.task), certain: again.certain };
            if !snag.certain
                && width > 2 * NARROW.width
                && let Some(suspects) = self.refute_around(snag.task, 2 * width * width, width)?
            {
                return Ok(Some(suspects));
            }
        }
        let everything =
            || self.steps.iter().filter(|(_, step)| step.required).map(|(index, _)| index).collect();
        Ok(Some(self.refute_around(snag.task, self.schedule.tasks.len(), width)?.unwrap_or_else(everything)))
    }

    /// Looks for suspects in a window of up to `reach` tasks before the given one. The window doubles while it
    /// is legal. If it is then too hard to judge, the sizes in between are bisected.
    fn refute_around(&self, task: usize, reach: usize, width: usize) -> Result<Option<Vec<u32>>, Exhausted> {
        let budget = self.budget.reserve(self.sweep.bytes())?;
        let (mut legal, mut unclear) = (1, None);
        loop {
            let size = unclear.map_or(2 * legal, |unclear| usize::midpoint(legal, unclear));
            if size == legal || legal > reach {
                return Ok(None);
            }
            let exhibits = self.window(task, size);
            match relaxation::glance(self.steps, &exhibits, width.max(MODEST_WIDTH), budget)? {
                Outlook::Legal => legal = size,
                Outlook::Unclear => unclear = Some(size),
                Outlook::Illegal => return Ok(Some(exhibits.iter().map(|exhibit| exhibit.index).collect())),
            }
        }
    }

    /// It reaches a little past the task, because what is in its way may be a read that comes later.
    fn window(&self, task: usize, size: usize) -> Vec<Exhibit> {
        let tasks = &self.schedule.tasks;
        let indexes = tasks[task.saturating_sub(size)..tasks.len().min(task + 1 + size / 2)]
            .iter()
            .map(|task| task.index);
        indexes
            .filter(|&index| self.steps[index].required && index != self.steps.initial())
            .map(Exhibit::unchanged)
            .collect()
    }
}
