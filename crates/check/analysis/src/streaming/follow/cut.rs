//! How much of a window's legal order can be made final.
//!
//! The order is one of many, and a later read may require another. So an operation is final only once no later
//! operation can depend on its position: a write that has certainly been overwritten, an append that a read has fixed
//! in its list, an enqueue whose value has left the queue. What stays open is checked again with the next window,
//! which keeps every state that the key could be in, and not just this order's.

use std::collections::VecDeque;

use history::{Call, Model, Moment, Op};

use super::window::{Origin, Window, is_silent_refusal};

/// The length of the prefix of `order` that is final.
pub(super) fn cut(model: Model, window: &Window, order: &[u32]) -> usize {
    let steps: Vec<Step> = order
        .iter()
        .map(|&index| Step { op: &window.ops[index as usize], origin: window.origins[index as usize] })
        .collect();
    let settled = steps.iter().take_while(|step| step.origin != Origin::Unsettled).count();
    match model {
        _ if window.horizon == Moment::NEVER => order.len(),
        Model::Register => register(&steps, settled, window.horizon),
        Model::Append => list(&steps[..settled], window.horizon),
        Model::FifoQueue => queue(&steps[..settled], window.horizon),
        Model::AtLeastOnceQueue | Model::Group(_) => 0,
    }
}

struct Step<'a> {
    op: &'a Op,
    origin: Origin,
}

impl Step<'_> {
    /// Whether the operation precedes everything that the window does not show in full.
    fn is_over(&self, horizon: Moment) -> bool {
        self.op.latest() < horizon
    }

    fn overwrites(&self) -> bool {
        matches!(self.op.call, Call::Write(_) | Call::Delete)
    }

    fn changes(&self) -> bool {
        self.overwrites() || checker::written(self.op).is_some()
    }
}

/// A block is a write and what saw it, with any pending writes that led up to it. It is final if one of
/// its operations precedes one of a later block that is itself over. The last is final too if it is over
/// and all the others are, since then whatever comes must follow it.
///
/// A silent refusal fits nearly any block, so it says nothing of when the write before it took effect.
fn register(steps: &[Step], settled: usize, horizon: Moment) -> usize {
    let blocks: Vec<&[Step]> = steps.chunk_by(|step, next| !next.changes() || !step.op.is_ok()).collect();
    let mut overwritten_by = vec![Moment::BEGINNING; blocks.len()];
    for later in (1..blocks.len()).rev() {
        let starts = blocks[later].iter().filter(|step| step.is_over(horizon) && !is_silent_refusal(step.op));
        overwritten_by[later - 1] =
            starts.map(|step| step.op.earliest()).fold(overwritten_by[later], Moment::max);
    }

    let mut length = 0;
    for (block, overwritten_by) in blocks.iter().zip(overwritten_by) {
        let is_seen = block.iter().any(|step| step.op.is_ok() && !is_silent_refusal(step.op));
        let ends_before = |moment| {
            block.iter().any(|step| step.op.latest() < moment && !(is_seen && is_silent_refusal(step.op)))
        };
        let is_from_the_past = block[0].origin == Origin::Past || !block[0].changes();
        let is_last = length + block.len() == steps.len();
        let is_final = is_from_the_past || ends_before(if is_last { horizon } else { overwritten_by });
        if !is_final || length + block.len() > settled {
            break;
        }
        length += block.len();
    }
    outside_a_chain(steps, length)
}

/// Nothing can come between a write and the swaps that follow from it. So a write that may yet have to go
/// before the rest of a chain would have to go before all of it, and the cut must leave room for that.
fn outside_a_chain(steps: &[Step], cut: usize) -> usize {
    let (placed, rest) = steps.split_at(cut);
    if rest.first().is_none_or(Step::overwrites) {
        return cut;
    }
    let start = placed.iter().rposition(Step::overwrites).unwrap_or(0);
    let first_end = placed[start..].iter().map(|step| step.op.latest()).min().unwrap_or(Moment::BEGINNING);
    if rest.iter().any(|step| step.overwrites() && step.op.earliest() <= first_end) { start } else { cut }
}

/// A list's order is final up to the last read that is over: every read still to come must see at least as much.
fn list(steps: &[Step], horizon: Moment) -> usize {
    steps
        .iter()
        .rposition(|step| step.op.call == Call::Read && step.is_over(horizon))
        .map_or(0, |last| last + 1)
}

/// A queue's order is final up to the first enqueue whose value may still be dequeued. A value that this order gives
/// to an unknown dequeue may still be, until a value enqueued after it has been dequeued, or the queue has since been
/// found empty.
fn queue(steps: &[Step], horizon: Moment) -> usize {
    let over = steps.iter().take_while(|step| !step.op.is_ok() || step.is_over(horizon)).count();
    let (mut waiting, mut vanished, mut settled) = (VecDeque::new(), Vec::new(), 0);
    for (position, step) in steps[..over].iter().enumerate() {
        if step.op.call != Call::Dequeue {
            waiting.push_back(position);
            continue;
        }
        let taken = waiting.pop_front();
        if !step.op.is_ok() {
            vanished.push((taken.unwrap_or(position), position));
            continue;
        }
        let overtaker = steps[taken.unwrap_or(position)].op;
        vanished.retain(|&(enqueue, _)| !steps[enqueue].op.precedes(overtaker));
        settled = position + 1;
    }
    let in_doubt = vanished.into_iter().flat_map(|(enqueue, dequeue)| [enqueue, dequeue]).chain(waiting);
    in_doubt.filter(|&position| steps[position].origin != Origin::Past).fold(settled, usize::min)
}
