//! Queues that deliver each value once, in order.
//!
//! With unique values, an `ok` dequeue names the enqueue that it undoes, and an unknown enqueue that
//! nobody delivered never happened. What is left open is how each undelivered value left the queue, if it
//! did, and `lifetimes` settles that without search. So a whole history takes O(n log n).
//!
//! A witness is harder, since a value's own dequeue may have been left out of it. The value can then
//! leave by that dequeue or by an unknown one, and neither is always better. That choice is searched.

mod diagnosis;
mod lifetimes;
mod mass_loss;

use history::{Call, KeyHistory, Op, Outcome, Reply};

use self::lifetimes::{Conflict, Event, Lifetime, Traffic};
use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::span::{Scale, Span};
use crate::values::{ValueMap, seen, written};

pub(crate) use self::diagnosis::diagnose;

/// Beyond this many suspects, a witness is first sought by counting.
const MAX_SUSPECTS_TO_SHRINK: usize = 16;

pub(crate) struct Queue<'a> {
    ops: &'a [Op],
    spans: Vec<Span>,
    /// The enqueues that did not fail, by value.
    enqueues: ValueMap<'a, u32>,
    /// The `ok` dequeues of each enqueue's value, as sorted pairs of their indexes.
    deliveries: Vec<(u32, u32)>,
    /// The unknown dequeues, sorted by start.
    unknown_dequeues: Vec<Event>,
}

impl<'a> Rules<'a> for Queue<'a> {
    const BYTES_PER_OP: usize = 260;

    fn new(history: KeyHistory<'a>) -> Self {
        let ops = history.ops;
        let scale = Scale::of(ops);
        let spans: Vec<Span> = ops.iter().map(|op| scale.span(op)).collect();
        let indexed = || (0..).zip(ops);
        let mut enqueues = ValueMap::with_capacity_and_hasher(ops.len() / 2, <_>::default());
        enqueues.extend(indexed().filter_map(|(index, op)| Some((written(op)?, index))));

        let delivery = |(index, op): (u32, &Op)| Some((*enqueues.get(seen(op).first()?)?, index));
        let mut deliveries: Vec<_> = indexed().filter_map(delivery).collect();
        deliveries.sort_unstable();

        let unknown = indexed().filter(|(_, op)| op.call == Call::Dequeue && op.outcome == Outcome::Unknown);
        let mut unknown_dequeues: Vec<_> =
            unknown.map(|(index, _)| Event { index, span: spans[index as usize] }).collect();
        unknown_dequeues.sort_unstable_by_key(|event| event.span.start);
        Queue { ops, spans, enqueues, deliveries, unknown_dequeues }
    }

    fn decide(&self, budget: Budget) -> Result<Decision, Exhausted> {
        let traffic = match self.traffic(0..self.ops.len() as u32) {
            Ok(traffic) => traffic,
            Err(suspects) => return Ok(Decision::Illegal(suspects)),
        };
        budget.check_time()?;
        Ok(match traffic.settle() {
            Ok(settled) => Decision::Legal(settled.order()),
            Err(conflict) => Decision::Illegal(traffic.suspects(&conflict)),
        })
    }

    fn refutes(&self, witness_ops: &[WitnessOp], _: Effort, budget: Budget) -> Result<bool, Exhausted> {
        let Ok(mut traffic) = self.traffic(witness_ops.iter().map(|witness_op| witness_op.index)) else {
            return Ok(true);
        };
        let mut spare_exits = Vec::new();
        for lifetime in &mut traffic.lifetimes {
            let mut exits = Vec::new();
            if lifetime.dequeue.is_none() {
                exits.push(None);
                exits.extend(self.dequeues_of(lifetime.enqueue.index).map(Some));
                lifetime.dequeue = exits.pop().flatten();
            }
            spare_exits.push(exits);
        }
        Ok(!has_way_out(traffic, spare_exits, budget)?)
    }

    fn minimal_witness(&self, suspects: &[u32]) -> Option<Vec<u32>> {
        (suspects.len() > MAX_SUSPECTS_TO_SHRINK).then(|| self.mass_loss()).flatten()
    }

    fn diagnose(&self, witness: &[Op]) -> Diagnosis {
        diagnose(witness, self.ops, true)
    }
}

impl Queue<'_> {
    /// Pairs the `ok` operations among `required`. Fails with suspects if a value comes out that did not go
    /// in, or comes out twice.
    fn traffic(&self, required: impl Iterator<Item = u32>) -> Result<Traffic<'_>, Vec<u32>> {
        let mut pairs = Vec::new();
        let mut empties = Vec::new();
        for index in required {
            match self.ops[index as usize].reply() {
                None => {}
                Some(Reply::Saw(None)) => empties.push(self.event(index)),
                Some(Reply::Saw(Some(value))) => {
                    pairs.push((*self.enqueues.get(value).ok_or_else(|| vec![index])?, Some(index)));
                }
                Some(_) => pairs.push((index, None)),
            }
        }
        pairs.sort_unstable();
        let lifetime = |mentions: &[(u32, Option<u32>)]| match *mentions {
            [.., (_, Some(first)), (_, Some(second))] => Err(vec![first, second]),
            [.., (enqueue, dequeue)] => {
                Ok(Lifetime { enqueue: self.event(enqueue), dequeue: dequeue.map(|index| self.event(index)) })
            }
            [] => unreachable!("chunks are not empty"),
        };
        let lifetimes = pairs.chunk_by(|a, b| a.0 == b.0).map(lifetime).collect::<Result<_, _>>()?;
        Ok(Traffic { lifetimes, empties, unknown_dequeues: &self.unknown_dequeues })
    }

    fn dequeues_of(&self, enqueue: u32) -> impl Iterator<Item = Event> {
        let from = self.deliveries.partition_point(|&(other, _)| other < enqueue);
        self.deliveries[from..]
            .iter()
            .take_while(move |&&(other, _)| other == enqueue)
            .map(|&(_, index)| self.event(index))
    }

    fn event(&self, index: u32) -> Event {
        Event { index, span: self.spans[index as usize] }
    }
}

/// Whether the traffic has a legal order if each lifetime may end by one of its spare dequeues instead. Lifetimes
/// outside a conflict can't resolve it, so only those in it are changed.
fn has_way_out(
    mut traffic: Traffic,
    spare_exits: Vec<Vec<Option<Event>>>,
    budget: Budget,
) -> Result<bool, Exhausted> {
    let mut untried = vec![(traffic.lifetimes.clone(), spare_exits)];
    let bytes_each = traffic.lifetimes.len() * (size_of::<Lifetime>() + 128);
    while let Some((lifetimes, mut spare_exits)) = untried.pop() {
        budget.check_time()?;
        traffic.lifetimes = lifetimes;
        let Err(Conflict { lifetimes: involved, .. }) = traffic.settle() else { return Ok(true) };
        // Each attempt changes one lifetime, and leaves those before it as they are for good.
        for number in involved {
            let Some(exit) = spare_exits[number].pop() else { continue };
            budget.admit(untried.len() + 1, bytes_each)?;
            let mut lifetimes = traffic.lifetimes.clone();
            lifetimes[number].dequeue = exit;
            untried.push((lifetimes, spare_exits.clone()));
            spare_exits[number].clear();
        }
    }
    Ok(false)
}
