//! The easier history in which only some exhibits are required, and all the other writes are optional.
//!
//! It holds only the writes that could help an exhibit, so with unique values its size follows the
//! exhibits and not the key.

use rustc_hash::FxHashSet;

use super::search::{self, MODEST_WIDTH};
use super::steps::{Need, State, Step, Steps};
use super::sweep::Outlook;
use crate::budget::{Budget, Exhausted};
use crate::rules::{Decision, Effort, Exhibit, Rules};
use crate::span::{DAWN, NEVER, Span};

/// What becomes of the optional writes that are over before any exhibit begins. There may be millions,
/// and all that they can do is to leave some state behind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Past {
    /// Harder than the truth: if this is legal, so is that.
    Ignored,
    /// One blind write for each state that they set. Easier than the truth, but only where swaps are
    /// concerned: if this is illegal, so is that.
    Summarised,
    Kept,
}

pub(super) fn refutes(
    steps: &Steps,
    exhibits: &[Exhibit],
    effort: Effort,
    budget: Budget,
) -> Result<bool, Exhausted> {
    if effort == Effort::Quick {
        return Ok(glance(steps, exhibits, MODEST_WIDTH, budget)? == Outlook::Illegal);
    }
    let judge = |past| {
        let (relaxed, has_past, budget) = relax(steps, exhibits, past, budget)?;
        Ok((matches!(search::decide(&relaxed, budget)?, Decision::Illegal(_)), has_past))
    };
    match judge(Past::Ignored)? {
        (true, true) => Ok(judge(Past::Summarised)?.0 || judge(Past::Kept)?.0),
        (illegal, _) => Ok(illegal),
    }
}

pub(super) fn glance(
    steps: &Steps,
    exhibits: &[Exhibit],
    width: usize,
    budget: Budget,
) -> Result<Outlook, Exhausted> {
    let (relaxed, _, budget) = relax(steps, exhibits, Past::Summarised, budget)?;
    search::glance(&relaxed, width, budget)
}

/// Also tells whether there was any past to deal with, and what is left of the budget.
fn relax(
    steps: &Steps,
    exhibits: &[Exhibit],
    past: Past,
    budget: Budget,
) -> Result<(Steps, bool, Budget), Exhausted> {
    let required = || exhibits.iter().map(|exhibit| &steps[exhibit.index]).filter(|step| step.required);
    let window = Span {
        start: required().map(|step| step.span.start).min().unwrap_or(NEVER),
        end: required().map(|step| step.span.end).max().unwrap_or(DAWN),
    };
    let shown = exhibits.iter().map(|exhibit| exhibit.index).chain([steps.initial()]).collect();
    let mut helpers = Helpers { steps, window, past, shown, found: Vec::new(), has_past: false };

    let waived = |exhibit: &Exhibit| {
        let step = steps[exhibit.index];
        Step { needs: if exhibit.as_write { Need::Nothing } else { step.needs }, ..step }
    };
    helpers.found.extend(exhibits.iter().map(waived));
    helpers.gather();
    let budget = budget.admit(helpers.found.len(), super::Register::BYTES_PER_OP)?;
    Ok((Steps::renumbering(helpers.found), helpers.has_past, budget))
}

/// Finds the writes that the steps found so far could see.
struct Helpers<'a> {
    steps: &'a Steps,
    /// From the exhibits' first start to their last end.
    window: Span,
    past: Past,
    shown: FxHashSet<u32>,
    found: Vec<Step>,
    has_past: bool,
}

impl Helpers<'_> {
    fn gather(&mut self) {
        let any_will_do = self.found.iter().any(|step| matches!(step.needs, Need::IsNot(_)));
        if any_will_do {
            let everything = self.steps.iter().filter(|(_, step)| step.sets.is_some());
            self.add(everything.map(|(index, _)| index), State::OTHER, true);
        }
        let mut sought = FxHashSet::default();
        let mut next = 0;
        while let Some(step) = self.found.get(next) {
            next += 1;
            if let Need::Is(state) = step.needs
                && sought.insert(state)
            {
                self.add(self.steps.writers(state).iter().copied(), state, !any_will_do);
            }
        }
    }

    /// Adds a write of `summary` for those `writes` that are past, and the rest if they are `new`.
    fn add(&mut self, writes: impl Iterator<Item = u32>, summary: State, new: bool) {
        let mut any_past = false;
        for index in writes {
            let step = self.steps[index];
            let is_past = step.span.precedes(self.window);
            let wanted = new && (!is_past || self.past == Past::Kept);
            if self.window.precedes(step.span)
                || (is_past && any_past && !wanted)
                || self.shown.contains(&index)
            {
                continue;
            }
            any_past |= is_past;
            self.found.extend(wanted.then_some(Step { required: false, ..step }));
        }
        if any_past && self.past == Past::Summarised {
            let span = Span::at(self.window.start - 1);
            self.found.push(Step { span, needs: Need::Nothing, sets: Some(summary), required: false });
        }
        self.has_past |= any_past;
    }
}
