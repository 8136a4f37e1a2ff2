//! Queues that keep their order, and queues that only promise to lose nothing.

use super::drains::Drains;
use super::{Completion, Decoder, Operation, list, misfit, seen, written};
use crate::foreign::layout::Parts;
use crate::foreign::output::{Origin, Output};
use crate::foreign::syntax::Edn;
use crate::{Call, Model, Options, Outcome, Reply, Shape, Value};

pub(in crate::foreign) struct Queues<'a> {
    model: Model,
    /// The user's options, if neither they nor the file say that the queue keeps its order.
    assuming: Option<&'a Options>,
    /// `None` if the file can have no `:drain`.
    drains: Option<Drains>,
}

#[derive(PartialEq)]
pub(in crate::foreign) enum QueueCall {
    Enqueue(Value),
    Dequeue,
    Drain,
}

impl QueueCall {
    pub(super) fn of(Parts { f, value, .. }: &Parts) -> Result<QueueCall, String> {
        match *f {
            "enqueue" => written(value).map(QueueCall::Enqueue),
            "dequeue" => Ok(QueueCall::Dequeue),
            "drain" => Ok(QueueCall::Drain),
            _ => Err(misfit(f, "queues", ":enqueue, :dequeue and :drain")),
        }
    }

    /// An `:ok` drain stands for a dequeue of each value, and one that found nothing.
    pub(super) fn expand(
        &self,
        origin: Origin,
        completion: &Completion,
    ) -> Result<Vec<(Call, Outcome)>, String> {
        Ok(match (self, completion) {
            (QueueCall::Enqueue(value), _) => {
                vec![(Call::Enqueue(value.clone()), completion.outcome(origin, |_| Ok(Reply::Done))?)]
            }
            (QueueCall::Drain, Completion::Ok(parts)) => {
                let found = list(&parts.value)?.into_iter().map(Some).chain([None]);
                found.map(|value| (Call::Dequeue, origin.ok(Reply::Saw(value)))).collect()
            }
            _ => vec![(Call::Dequeue, completion.outcome(origin, |value| seen(value).map(Reply::Saw))?)],
        })
    }

    /// The messages that a drain had received before it failed or timed out. They may be delivered again.
    pub(super) fn received_in_part(&self, completion: &Completion) -> Vec<Value> {
        let is_cut_short = *self == QueueCall::Drain && !matches!(completion, Completion::Ok(_));
        if is_cut_short { list(completion.value()).unwrap_or_default() } else { Vec::new() }
    }
}

impl<'a> Queues<'a> {
    pub fn fifo(options: &'a Options, is_assumed: bool) -> Queues<'a> {
        let assuming = (is_assumed && options.model.is_none()).then_some(options);
        Queues { model: Model::FifoQueue, assuming, drains: None }
    }

    pub fn at_least_once(has_drains: bool) -> Queues<'a> {
        Queues { model: Model::AtLeastOnceQueue, assuming: None, drains: has_drains.then(Drains::default) }
    }
}

impl Decoder for Queues<'_> {
    type Call = QueueCall;

    fn call(&self, parts: &Parts) -> Result<QueueCall, String> {
        match QueueCall::of(parts)? {
            QueueCall::Drain if self.drains.is_none() => {
                Err(misfit(parts.f, &format!("the `{}` model", self.model), ":enqueue and :dequeue"))
            }
            call => Ok(call),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<QueueCall>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        if let (Some(drains), QueueCall::Drain) = (&mut self.drains, &call) {
            drains.begin(&key);
            if matches!(completion, Completion::Ok(_)) {
                drains.drained(&key, origin.start);
            }
        }
        let received = call.received_in_part(&completion).into_iter();
        let received = received.map(|message| (Call::Dequeue, origin.ok(Reply::Saw(Some(message)))));
        let is_unowed = self.model.properties().redelivers
            && matches!(&completion, Completion::Ok(parts) if parts.event.fields.get("faultline/unowed") == Some(&Edn::True));
        for (call, mut outcome) in received.chain(call.expand(origin, &completion)?) {
            if is_unowed && matches!(call, Call::Enqueue(_)) {
                outcome = origin.ok(Reply::Unowed);
            }
            match (&mut self.drains, &call, &outcome) {
                (Some(drains), Call::Enqueue(message), Outcome::Ok { end, reply: Reply::Done }) => {
                    drains.enqueued(&key, message, *end);
                }
                (Some(drains), _, Outcome::Ok { reply: Reply::Saw(Some(message)), .. }) => {
                    drains.delivered(&key, message);
                }
                _ => {}
            }
            output.add(origin, &key, call, outcome);
        }
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        if let Some(drains) = self.drains {
            output.drained = drains.are_complete();
            output.last_drains = drains.last_drains();
        }
        output.caveats.assumption = self.assuming.map(|options| {
            [Shape::FifoQueue, Shape::UnorderedQueue]
                .map(|shape| Options { model: Some(shape), ..options.clone() })
        });
        self.model
    }
}
