//! Greedily inserts the loose steps, which are bound to no write, into the order of the blocks.
//!
//! A loose observer takes the first place where the state matches. If there is none in time, or a loose swap finds
//! the wrong state, a write that nothing else is bound to may be moved earlier. A step that still does not fit is
//! placed anyway, and its place is noted as a defect.

use std::iter::{Copied, Peekable};
use std::slice;

use super::blocks::Blocks;
use super::steps::{Need, State, Steps};
use crate::budget::{Budget, Exhausted};
use crate::span::{NEVER, Tick};

/// How many places ahead to look for a write to bring forward.
const LOOKAHEAD: usize = 4096;
/// A pass over up to this many observers takes no longer than reading the clock.
const FEW_WAITING: usize = 32;

/// An order of all the required steps that respects time.
pub(super) struct Attempt {
    pub order: Vec<u32>,
    /// The places at which the order breaks the model. With none, the order is legal.
    pub defects: Vec<usize>,
}

impl Attempt {
    pub fn new(steps: &Steps, blocks: &Blocks, budget: Budget) -> Result<Attempt, Exhausted> {
        let mut fitter = Fitter {
            steps,
            blocks,
            attempt: Attempt {
                order: Vec::with_capacity(blocks.order.len() + blocks.loose.len()),
                defects: Vec::new(),
            },
            state: State::NULL,
            arrivals: blocks.loose.iter().copied().peekable(),
            waiting: Vec::new(),
            soonest_end: NEVER,
            brought_forward: vec![false; blocks.order.len()],
        };
        for (place, ceiling) in blocks.ceilings().into_iter().enumerate() {
            // Each place costs a pass over the waiting observers.
            if fitter.waiting.len() > FEW_WAITING {
                budget.check_time()?;
            }
            match blocks.order.get(place) {
                Some(_) if fitter.brought_forward[place] => {}
                Some(&index) => {
                    fitter.clear_way(place, steps[index].span.start, ceiling);
                    if !steps[index].needs.accepts(fitter.state) {
                        fitter.bring_forward(steps[index].needs, place, ceiling);
                    }
                    fitter.place(index);
                }
                None => fitter.clear_way(place, NEVER, ceiling),
            }
        }
        Ok(fitter.attempt)
    }
}

struct Fitter<'a> {
    steps: &'a Steps,
    blocks: &'a Blocks<'a>,
    attempt: Attempt,
    state: State,
    /// The loose observers that have not begun, those that have but don't fit yet, and the first end of those.
    arrivals: Peekable<Copied<slice::Iter<'a, u32>>>,
    waiting: Vec<u32>,
    soonest_end: Tick,
    brought_forward: Vec<bool>,
}

impl Fitter<'_> {
    /// Places the loose observers that fit here, and all that end before `start`.
    fn clear_way(&mut self, place: usize, start: Tick, ceiling: Tick) {
        let steps = self.steps;
        loop {
            let horizon = ceiling.min(self.soonest_end);
            if let Some(loose) = self.arrivals.next_if(|&loose| steps[loose].span.start <= horizon) {
                if steps[loose].needs.accepts(self.state) {
                    self.attempt.order.push(loose);
                } else {
                    self.waiting.push(loose);
                    self.soonest_end = self.soonest_end.min(steps[loose].span.end);
                }
            } else if self.soonest_end >= start {
                return;
            } else if !self.bring_forward(steps[self.waiting[0]].needs, place, ceiling) {
                self.attempt.defects.push(self.attempt.order.len());
                self.attempt.order.append(&mut self.waiting);
                self.soonest_end = NEVER;
            }
        }
    }

    /// Places a later write that meets the `need`, if one is a block by itself and this is between blocks.
    fn bring_forward(&mut self, need: Need, place: usize, ceiling: Tick) -> bool {
        let Blocks { order, binding, .. } = self.blocks;
        let is_boundary = |place: usize| {
            order.get(place).is_none_or(|&index| binding.deduction(index).source.get().is_none())
        };
        if !is_boundary(place) {
            return false;
        }
        let horizon = ceiling.min(self.soonest_end);
        let ahead = (place + 1..order.len()).take(LOOKAHEAD).map(|later| (later, &self.steps[order[later]]));
        let mut begun = ahead.take_while(|(_, step)| step.span.start <= horizon);
        let found = begun.find(|&(later, step)| {
            step.is_blind()
                && step.sets.is_some_and(|sets| need.accepts(sets))
                && is_boundary(later + 1)
                && !self.brought_forward[later]
        });
        let Some((later, _)) = found else { return false };
        self.brought_forward[later] = true;
        self.place(order[later]);
        true
    }

    fn place(&mut self, index: u32) {
        let (steps, Attempt { order, defects }) = (self.steps, &mut self.attempt);
        defects.extend((!steps[index].needs.accepts(self.state)).then_some(order.len()));
        order.push(index);
        if let Some(state) = steps[index].sets {
            self.state = state;
            order.extend(self.waiting.extract_if(.., |&mut loose| steps[loose].needs.accepts(state)));
            self.soonest_end = self.waiting.iter().map(|&loose| steps[loose].span.end).min().unwrap_or(NEVER);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use history::{Call, Op, OpId, Outcome, Reply, Skew, Time};

    use super::*;
    use crate::Limits;

    /// Every read waits for the deletes at the end, so each write costs a pass over all of them.
    #[test]
    fn an_attempt_with_many_waiting_reads_stops_at_the_time_limit() {
        let writes =
            (0..200).map(|value| (Call::Write(value.into()), Reply::Done, 10 * value, 10 * value + 1));
        let reads = (0..200).map(|_| (Call::Read, Reply::Saw(None), 5, 5000));
        let deletes = [3000, 4000].map(|at| (Call::Delete, Reply::Done, at, at + 1));
        let op = |(seq, (call, reply, start, end))| Op {
            id: OpId { worker: 0, seq },
            call,
            start: Time(start),
            outcome: Outcome::Ok { end: Time(end), reply },
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        let ops: Vec<Op> = (0..).zip(writes.chain(reads).chain(deletes)).map(op).collect();
        let steps = Steps::compile(&ops);
        let blocks = Blocks::arrange(&steps).unwrap();
        let within = |time| Attempt::new(&steps, &blocks, Budget::new(&Limits { time, ..Limits::default() }));
        assert!(within(Duration::MAX).is_ok_and(|attempt| attempt.defects.is_empty()));
        assert_eq!(within(Duration::ZERO).err(), Some(Exhausted::Time));
    }
}
