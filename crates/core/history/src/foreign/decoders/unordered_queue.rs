//! Queues that deliver each message at most once, in any order.
//!
//! Messages don't constrain each other, so each is a FIFO queue of its own. Only a dequeue that found nothing spans
//! them: it is illegal exactly if some message was certainly in the queue at each of its moments. The fewest such
//! messages entered and left in one order, so they and that dequeue make a FIFO queue which is illegal for that reason alone.

use std::collections::BTreeMap;

use super::queue::QueueCall;
use super::{Completion, Decoder, Operation};
use crate::foreign::layout::Parts;
use crate::foreign::output::{Origin, Output};
use crate::{Call, Model, Outcome, Reply, Value};

#[derive(Default)]
pub(in crate::foreign) struct UnorderedQueues(BTreeMap<String, Queue>);

type Step = (Origin, Call, Outcome);

#[derive(Default)]
struct Queue {
    /// The enqueue and the deliveries of each message.
    messages: BTreeMap<Value, Vec<Step>>,
    /// The dequeues that returned no message.
    others: Vec<Step>,
    /// When the first drain that was not acknowledged began. It may have taken every message.
    lost_drain: Option<i64>,
    /// What such drains had received. Each counts as a delivery only of a message that has no other.
    received_in_part: Vec<(Origin, Value)>,
}

/// The time for which a message was certainly in the queue.
struct Stay<'a> {
    from: i64,
    until: i64,
    message: &'a Value,
}

impl Decoder for UnorderedQueues {
    type Call = QueueCall;

    fn call(&self, parts: &Parts) -> Result<QueueCall, String> {
        QueueCall::of(parts)
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<QueueCall>,
        completion: Completion,
        _: &mut Output,
    ) -> Result<(), String> {
        let queue = self.0.entry(key).or_default();
        if call == QueueCall::Drain && !matches!(completion, Completion::Ok(_)) {
            queue.lost_drain = queue.lost_drain.into_iter().chain([origin.start.0]).min();
        }
        queue.received_in_part.extend(call.received_in_part(&completion).into_iter().map(|it| (origin, it)));
        for (call, outcome) in call.expand(origin, &completion)? {
            let steps = match (&call, &outcome) {
                (Call::Enqueue(message), _) | (_, Outcome::Ok { reply: Reply::Saw(Some(message)), .. }) => {
                    queue.messages.entry(message.clone()).or_default()
                }
                _ => &mut queue.others,
            };
            steps.push((origin, call, outcome));
        }
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note("An unordered queue is checked as one FIFO queue for each message, named QUEUE/MESSAGE.");
        for (name, mut queue) in self.0 {
            for (origin, message) in std::mem::take(&mut queue.received_in_part) {
                let steps = queue.messages.entry(message.clone()).or_default();
                if steps.iter().all(|(_, call, _)| *call != Call::Dequeue) {
                    steps.push((origin, Call::Dequeue, origin.ok(Reply::Saw(Some(message)))));
                }
            }
            let (wrongly_empty, present) = queue.wrongly_empty().unzip();
            let present = present.unwrap_or_default();
            for (index, (origin, call, outcome)) in queue.others.into_iter().enumerate() {
                // No other dequeue may take the messages that show the violation.
                let is_apart = wrongly_empty.is_some_and(|wrong| wrong != index);
                output.add(
                    origin,
                    &if is_apart { format!("{name}/nil") } else { name.clone() },
                    call,
                    outcome,
                );
            }
            for (message, steps) in queue.messages {
                let key =
                    if present.contains(&message) { name.clone() } else { format!("{name}/{message:#}") };
                steps.into_iter().for_each(|(origin, call, outcome)| output.add(origin, &key, call, outcome));
            }
        }
        Model::FifoQueue
    }
}

impl Queue {
    /// The index in `others` of a dequeue that can't have found the queue empty, and the messages that show it.
    fn wrongly_empty(&self) -> Option<(usize, Vec<Value>)> {
        let stays = self.stays();
        // For each stay, the one that ends last of those that begin no later.
        let mut longest: Vec<&Stay> = Vec::new();
        for stay in &stays {
            longest.push(longest.last().copied().filter(|last| last.until >= stay.until).unwrap_or(stay));
        }
        let mut empties =
            self.others.iter().enumerate().filter(|(_, step)| matches!(step.2, Outcome::Ok { .. }));
        empties.find_map(|(index, (origin, ..))| {
            let (mut covered, mut present) = (origin.start.0, Vec::new());
            while covered < origin.end.0 {
                let begun = stays.partition_point(|stay| stay.from < covered);
                let stay = longest[..begun].last().filter(|stay| stay.until > covered)?;
                covered = stay.until;
                present.push(stay.message.clone());
            }
            Some((index, present))
        })
    }

    /// In order of their beginnings. The unknown dequeues take the undelivered messages, the earliest the earliest,
    /// which empties the queue as often as any choice does.
    fn stays(&self) -> Vec<Stay<'_>> {
        let mut stays: Vec<Stay> = Vec::new();
        for (message, steps) in &self.messages {
            let acknowledged = steps.iter().filter(|(.., outcome)| matches!(outcome, Outcome::Ok { .. }));
            let from = acknowledged.map(|(origin, ..)| origin.end.0).min();
            let deliveries = steps.iter().filter(|(_, call, _)| *call == Call::Dequeue);
            let until = deliveries.map(|(origin, ..)| origin.start.0).min().unwrap_or(i64::MAX);
            stays.extend(from.map(|from| Stay { from, until, message }));
        }
        stays.sort_by_key(|stay| stay.from);
        let unknown = self.others.iter().filter(|(.., outcome)| *outcome == Outcome::Unknown);
        let mut takers: Vec<i64> = unknown.map(|(origin, ..)| origin.start.0).collect();
        takers.sort_unstable();
        let mut takers = takers.into_iter();
        for stay in stays.iter_mut().filter(|stay| stay.until == i64::MAX) {
            stay.until = takers.next().into_iter().chain(self.lost_drain).min().unwrap_or(i64::MAX);
        }
        stays
    }
}
