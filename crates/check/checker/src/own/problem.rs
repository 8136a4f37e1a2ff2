//! One question for the search: which operations must take effect with their replies, and which only may.

use rustc_hash::FxHashMap;

use super::transitions::{CallId, ReplyId};
use crate::budget::{Budget, Exhausted};
use crate::span::{Span, Tick};

/// An operation that did not fail.
#[derive(Clone, Copy)]
pub(super) struct Step {
    /// Its place in the history.
    pub index: u32,
    pub span: Span,
    pub call: CallId,
    /// `None` if its outcome is unknown.
    pub reply: Option<ReplyId>,
    pub is_read: bool,
}

/// An operation, and the one before it in its list that the model can't tell from it.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub step: Step,
    pub twin: Option<u32>,
}

pub(super) struct Problem {
    /// Sorted by end. The first of these that an order has yet to place is its *front*.
    pub required: Vec<Candidate>,
    /// Sorted by start. Each may take effect at any time after its start, with any reply, or never. None is a read.
    pub optional: Vec<Candidate>,
    /// For each front in turn, the required operations from it on that begin before it ends.
    overlapping: Vec<u32>,
    offsets: Vec<usize>,
}

impl Problem {
    /// An operation whose outcome is unknown is optional, whatever `is_required` says.
    pub fn new(
        steps: &[Step],
        is_required: impl Fn(&Step) -> bool,
        budget: Budget,
    ) -> Result<Problem, Exhausted> {
        let (mut required, mut optional): (Vec<Step>, Vec<Step>) =
            steps.iter().partition(|step| step.reply.is_some() && is_required(step));
        required.sort_unstable_by_key(|step| (step.span.end, step.index));
        optional.retain(|step| !step.is_read);
        optional.sort_unstable_by_key(|step| (step.span.start, step.index));

        let first_front = |(place, step): (usize, &Step)| {
            // Few operations overlap, so the first front is near.
            let mut distance = 1;
            while distance <= place && required[place - distance].span.end >= step.span.start {
                distance *= 2;
            }
            let from = place.saturating_sub(distance);
            from + required[from..place].partition_point(|front| front.span.precedes(step.span))
        };
        let first_fronts: Vec<usize> = required.iter().enumerate().map(first_front).collect();
        let entries: usize = first_fronts.iter().enumerate().map(|(place, first)| place + 1 - first).sum();
        budget.reserve(entries.saturating_mul(size_of::<u32>()))?;
        let mut offsets = vec![0; required.len() + 1];
        for (place, &first) in first_fronts.iter().enumerate() {
            offsets[first..=place].iter_mut().for_each(|count| *count += 1);
        }
        (1..offsets.len()).for_each(|front| offsets[front] += offsets[front - 1]);
        let mut overlapping = vec![0; entries];
        for (place, &first) in first_fronts.iter().enumerate().rev() {
            for offset in &mut offsets[first..=place] {
                *offset -= 1;
                overlapping[*offset] = place as u32;
            }
        }
        Ok(Problem {
            required: with_twins(required, |step| step.reply),
            optional: with_twins(optional, |_| None),
            overlapping,
            offsets,
        })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.overlapping[..])
    }

    /// The required operations that may be placed at `front`, which is the first of them. They are sorted.
    #[inline]
    pub fn overlapping(&self, front: u32) -> &[u32] {
        &self.overlapping[self.offsets[front as usize]..self.offsets[front as usize + 1]]
    }

    /// No operation that begins after this can be placed at `front`.
    #[inline]
    pub fn deadline(&self, front: u32) -> Tick {
        self.required[front as usize].step.span.end
    }
}

fn with_twins(steps: Vec<Step>, reply: impl Fn(&Step) -> Option<ReplyId>) -> Vec<Candidate> {
    let mut last = FxHashMap::default();
    let candidate = |(step, place): (Step, u32)| {
        let twin = if step.is_read { None } else { last.insert((step.call, reply(&step)), place) };
        Candidate { step, twin }
    };
    steps.into_iter().zip(0..).map(candidate).collect()
}
