//! Refutes a FIFO queue's witness by bounds on when each message entered and left, where a search would have to try
//! every order of its concurrent enqueues.
//!
//! When a dequeue takes effect, every message that was enqueued before the one it delivers has left the queue, and if
//! it finds none, so has every message enqueued by then. A message leaves by a dequeue that names it, or by an unknown
//! dequeue, one for each.

use history::{Call, Moment, Op, Outcome, Value};
use rustc_hash::FxHashMap;

use crate::search::is_blind_dequeue;
use crate::state::{seen, written};

/// What a queue's whole history says of each message.
#[derive(Default)]
pub(crate) struct Queue<'a> {
    /// The starts of each value's enqueues.
    enqueues: FxHashMap<&'a Value, Vec<Moment>>,
    /// The first start of a dequeue that delivered each value.
    deliveries: FxHashMap<&'a Value, Moment>,
    /// The starts of the unknown dequeues, in order.
    blind_dequeues: Vec<Moment>,
}

/// A message that was enqueued once, and that a witness shows to have been in the queue.
struct Message {
    entered_by: Moment,
    /// The first moment at which a dequeue that names it can have taken it.
    delivered_from: Moment,
    /// How many of its deliveries the witness shows. With none, an unknown dequeue may have taken it instead.
    shown_deliveries: usize,
}

impl<'a> Queue<'a> {
    pub fn of(history: &'a [Op]) -> Queue<'a> {
        let mut queue = Queue::default();
        for op in history.iter().filter(|op| op.outcome != Outcome::Failed) {
            if let Some(value) = written(op) {
                queue.enqueues.entry(value).or_default().push(op.earliest());
            }
            for value in seen(op) {
                let first = queue.deliveries.entry(value).or_insert(Moment::NEVER);
                *first = op.earliest().min(*first);
            }
            queue.blind_dequeues.extend(is_blind_dequeue(op).then(|| op.earliest()));
        }
        queue.blind_dequeues.sort_unstable();
        queue
    }

    /// Whether `op` is an acknowledged enqueue of a value that no other operation names.
    pub fn is_undelivered(&self, op: &Op) -> bool {
        let is_alone = |value| self.enqueues[value].len() == 1 && !self.deliveries.contains_key(value);
        op.is_ok() && written(op).is_some_and(is_alone)
    }

    /// If so, `witness` has no legal order, even with the help of the history's other operations.
    pub fn refutes(&self, witness: &[Op]) -> bool {
        let messages = self.messages(witness);
        let is_impossible = |dequeue: &Op| {
            let Some(value) = seen(dequeue).first() else { return !self.can_be_empty(&messages, dequeue) };
            match self.enqueues.get(value).map(Vec::as_slice) {
                Some(&[enqueued]) => self.emptied(&messages, enqueued) > dequeue.latest(),
                Some(_) => false,
                None => true,
            }
        };
        messages.iter().any(|message| message.shown_deliveries > 1)
            || witness.iter().filter(|op| op.call == Call::Dequeue && op.is_ok()).any(is_impossible)
    }

    /// The last to be delivered comes first.
    fn messages(&self, witness: &[Op]) -> Vec<Message> {
        let mut messages = FxHashMap::default();
        for op in witness.iter().filter(|op| op.is_ok()) {
            let is_unique = |value: &&Value| self.enqueues.get(value).is_some_and(|starts| starts.len() == 1);
            let Some(value) = written(op).or(seen(op).first()).filter(is_unique) else { continue };
            let delivered_from = self.deliveries.get(value).copied().unwrap_or(Moment::NEVER);
            let unshown = Message { entered_by: Moment::NEVER, delivered_from, shown_deliveries: 0 };
            let message = messages.entry(value).or_insert(unshown);
            message.entered_by = op.latest().min(message.entered_by);
            if op.call == Call::Dequeue {
                message.delivered_from = op.earliest();
                message.shown_deliveries += 1;
            }
        }
        let mut messages: Vec<Message> = messages.into_values().collect();
        messages.sort_unstable_by_key(|message| std::cmp::Reverse(message.delivered_from));
        messages
    }

    /// The first moment from `since` on by which every message that had entered before `since` can have left. Unknown
    /// dequeues are best spent on the messages that would otherwise leave last.
    fn emptied(&self, messages: &[Message], since: Moment) -> Moment {
        let (mut emptied, mut blind_dequeues) = (since, self.blind_dequeues.iter());
        for message in messages.iter().filter(|message| message.entered_by < since) {
            let taken = (message.shown_deliveries == 0).then(|| blind_dequeues.next()).flatten();
            emptied = emptied.max(message.delivered_from.min(taken.copied().unwrap_or(Moment::NEVER)));
        }
        emptied
    }

    /// More messages may enter while the dequeue waits for the earlier ones to leave.
    fn can_be_empty(&self, messages: &[Message], dequeue: &Op) -> bool {
        let later = |&moment: &Moment| Some(self.emptied(messages, moment)).filter(|&next| next > moment);
        let mut moments = std::iter::successors(Some(dequeue.earliest()), later);
        moments.all(|moment| moment <= dequeue.latest())
    }
}
