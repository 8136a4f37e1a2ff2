//! Counts the acknowledged writes that a key has lost. A key has one witness, however many there are.

use history::{Call, Model, Op, Outcome, Reply, Value};
use rustc_hash::FxHashSet;

/// `ops` is the whole history of a key that is known to have lost a write. A register's losses are counted as one.
pub(super) fn count(model: Model, ops: &[Op]) -> u64 {
    let lost = match model {
        Model::Register | Model::Group(_) => 1,
        Model::Append => {
            let reads = ops.iter().filter(|op| matches!(op.reply(), Some(Reply::List(_))));
            let last = reads.max_by_key(|op| op.earliest());
            last.map_or(0, |last| missing(ops, checker::seen(last).iter().collect(), &|op| op.precedes(last)))
        }
        Model::FifoQueue => {
            let excuses = ops.iter().filter(|op| op.call == Call::Dequeue && op.outcome == Outcome::Unknown);
            undelivered(ops).saturating_sub(excuses.count())
        }
        Model::AtLeastOnceQueue => undelivered(ops),
    };
    lost.max(1) as u64
}

/// The acknowledged messages that a queue never delivered.
pub(super) fn undelivered(ops: &[Op]) -> usize {
    missing(ops, ops.iter().flat_map(checker::seen).collect(), &|_| true)
}

fn missing(ops: &[Op], seen: FxHashSet<&Value>, is_due: &dyn Fn(&Op) -> bool) -> usize {
    let acknowledged = ops.iter().filter(|op| op.is_owed() && is_due(op)).filter_map(checker::written);
    acknowledged.filter(|value| !seen.contains(value)).count()
}

#[cfg(test)]
mod tests {
    use history::{OpId, Skew, Time};

    use super::*;

    /// One after another.
    fn history(steps: impl IntoIterator<Item = (Call, Option<Reply>)>) -> Vec<Op> {
        let op = |(seq, (call, reply)): (u64, (Call, Option<Reply>))| {
            let (id, start) = (OpId { worker: 0, seq }, Time(10 * seq as i64));
            let outcome =
                reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start.0 + 1), reply });
            Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None }
        };
        (0..).zip(steps).map(op).collect()
    }

    #[test]
    fn an_unknown_dequeue_excuses_one_message_of_a_fifo_queue_and_none_of_the_other_kind() {
        let enqueues = (1..=5).map(|value| (Call::Enqueue(value.into()), Some(Reply::Done)));
        let ops = history(
            enqueues.chain([(Call::Dequeue, None), (Call::Dequeue, Some(Reply::Saw(Some(5.into()))))]),
        );
        assert_eq!((count(Model::FifoQueue, &ops), count(Model::AtLeastOnceQueue, &ops)), (3, 4));
    }

    #[test]
    fn a_list_has_lost_what_its_last_read_should_have_seen() {
        let append = |value: i64| (Call::Append(value.into()), Some(Reply::Done));
        let read = (Call::Read, Some(Reply::List([1.into()].into())));
        assert_eq!(count(Model::Append, &history([append(1), append(2), append(3), read, append(4)])), 2);
    }
}
