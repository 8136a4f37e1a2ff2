//! Decides a register's steps, spending effort only where they are hard.
//!
//! The sweep runs with a narrow beam. At a snag there are two possibilities, and both are pursued in
//! turns with doubling effort: the beam dropped the right candidate, so go back and try a wider one; or
//! the history is illegal, so try to refute the steps around the snag by themselves. In the end the beam
//! would go back to the start and drop nothing, so the search is complete, given the time.

use super::blocks::Blocks;
use super::moves::Beam;
use super::relaxation;
use super::schedule::Schedule;
use super::steps::Steps;
use super::sweep::{Snag, Sweep};
use crate::budget::{Budget, Exhausted};
use crate::rules::{Decision, Exhibit};

const NARROW: Beam = Beam { width: 2, reuse_pending: false };
/// How far a sweep goes back at a snag, in tasks for each candidate of the beam.
const REWIND: usize = 4;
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

/// Whether a beam of this `width` is enough to show that there is no legal order.
pub(super) fn is_plainly_illegal(steps: &Steps, width: usize, budget: Budget) -> Result<bool, Exhausted> {
    let (schedule, budget) = match construct(steps, budget)? {
        Construction::Decided(decision) => return Ok(matches!(decision, Decision::Illegal(_))),
        Construction::Open(schedule, budget) => (schedule, budget),
    };
    let sweep = |beam| Sweep::new(&schedule).advance(usize::MAX, beam, budget);
    match sweep(NARROW)? {
        None => return Ok(false),
        Some(snag) if snag.certain => return Ok(true),
        Some(_) => {}
    }
    // With no counts to tell them apart there are far fewer candidates.
    if !schedule.pools.is_empty()
        && let Some(snag) = sweep(Beam { width, reuse_pending: true })?
    {
        return Ok(snag.certain);
    }
    Ok(sweep(Beam { width, reuse_pending: false })?.is_some_and(|snag| snag.certain))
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
    if let Some(order) = blocks.complete() {
        return Ok(Construction::Decided(Decision::Legal(order)));
    }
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
            self.sweep.rewind(snag.task.saturating_sub(REWIND * width));
            let beam = Beam { width, ..NARROW };
            let Some(again) = self.sweep.advance(snag.task + width, beam, self.budget)? else {
                return Ok(None);
            };
            snag = Snag { task: snag.task.max(again.task), certain: again.certain };
            if !snag.certain
                && width.ilog2() % 2 == 1
                && let Some(suspects) = self.refute_around(snag.task, 2 * width, width.max(MODEST_WIDTH))?
            {
                return Ok(Some(suspects));
            }
        }
        let everything =
            || self.steps.iter().filter(|(_, step)| step.required).map(|(index, _)| index).collect();
        Ok(Some(
            self.refute_around(snag.task, self.schedule.tasks.len(), width.max(MODEST_WIDTH))?
                .unwrap_or_else(everything),
        ))
    }

    /// Looks for suspects in ever larger windows of tasks, up to `reach` before the given one.
    fn refute_around(&self, task: usize, reach: usize, width: usize) -> Result<Option<Vec<u32>>, Exhausted> {
        let (tasks, budget) = (&self.schedule.tasks, self.budget.reserve(self.sweep.bytes())?);
        for size in (1..=reach.next_power_of_two().ilog2()).map(|power| 1 << power) {
            let window = tasks[task.saturating_sub(size)..tasks.len().min(task + 1 + size / 2)].iter();
            let suspects = window
                .map(|task| task.index)
                .filter(|&index| self.steps[index].required && index != self.steps.initial());
            let exhibits: Vec<Exhibit> = suspects.map(Exhibit::unchanged).collect();
            if relaxation::plainly_refutes(self.steps, &exhibits, width, budget)? {
                return Ok(Some(exhibits.iter().map(|exhibit| exhibit.index).collect()));
            }
        }
        Ok(None)
    }
}
