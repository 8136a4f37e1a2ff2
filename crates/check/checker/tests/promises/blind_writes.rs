//! The models that brute force decides by trying each rule of their pages on every tuple of operations.

use std::time::Duration;

use history::eventual::{self, Call, Reply};
use history::{Moment, Op, Outcome, Value, ttl};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{Store, compare};

#[derive(Clone, Copy)]
struct Span<'a> {
    lo: i128,
    hi: i128,
    value: Option<&'a Value>,
    op: &'a Op,
    is_settled: bool,
}

/// The writes that did not fail, after one of `null` that precedes everything, and the reads that are `shown`.
fn spans<'a>(ops: &'a [Op], shown: &[Op]) -> (Vec<Span<'a>>, Vec<Span<'a>>) {
    let first = Moment::BEGINNING.0;
    let (mut writes, mut reads) =
        (vec![Span { lo: first, hi: first, value: None, op: &ops[0], is_settled: false }], vec![]);
    for op in ops.iter().filter(|op| op.outcome != Outcome::Failed) {
        let call = op.call_of::<eventual::Settings>().or(op.call_of::<ttl::Settings>().map(|call| &call.0));
        let reply =
            op.reply_of::<eventual::Settings>().or(op.reply_of::<ttl::Settings>().map(|reply| &reply.0));
        let hi = if shown.contains(op) { op.latest() } else { Moment::NEVER }.0;
        let span =
            |value| Span { lo: op.earliest().0, hi, value, op, is_settled: call == Some(&Call::SettledRead) };
        match (call, reply) {
            (Some(Call::Write { value }), _) => writes.push(span(Some(value))),
            (_, Some(Reply::Value(value))) if shown.contains(op) => reads.push(span(value.as_ref())),
            _ => {}
        }
    }
    (writes, reads)
}

fn nanos(length: Duration) -> i128 {
    length.as_nanos() as i128
}

impl Store for eventual::Settings {
    type State = Option<Value>;

    /// A correct store has settled once its writes have stopped.
    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> Call {
        match unique {
            _ if unique >= self.writes_per_key.into() => Call::SettledRead,
            _ if rng.random_ratio(3, 5) => Call::Write { value: unique.into() },
            _ => Call::Read,
        }
    }

    fn apply(&self, held: &mut Option<Value>, call: &Call, _: i64) -> Reply {
        let Call::Write { value } = call else { return Reply::Value(held.clone()) };
        *held = Some(value.clone());
        Reply::Done
    }

    fn corrupt(reply: &mut Reply, rng: &mut ChaCha8Rng) {
        if let Reply::Value(value) = reply {
            *value = rng.random_ratio(2, 3).then(|| rng.random_range(0..6).into());
        }
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        let (writes, reads) = spans(ops, shown);
        let begun = |read: &Span| writes.iter().filter(|write| write.lo <= read.hi).count();
        reads.iter().all(|read| {
            let Some(source) = writes.iter().find(|write| write.value == read.value && write.lo <= read.hi)
            else {
                return false;
            };
            let staleness = if read.is_settled { Some(0) } else { self.max_staleness.map(nanos) };
            let is_missed =
                |it: &&Span| source.hi < it.lo && staleness.is_some_and(|bound| it.hi + bound < read.lo);
            let missed = || writes.iter().filter(is_missed);
            let is_too_much =
                |first: &Span, last: &Span| self.max_loss.is_none_or(|it| last.lo - first.hi > nanos(it));
            let differs =
                |other: &Span| other.is_settled && begun(other) == begun(read) && other.value != read.value;
            let diverges = read.is_settled && reads.iter().any(differs);
            !diverges && !missed().any(|first| missed().any(|last| is_too_much(first, last)))
        })
    }
}

impl Store for ttl::Settings {
    /// With the time of its write.
    type State = (Option<Value>, i64);

    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> ttl::Call {
        ttl::Call(match unique - i64::from(self.writes_per_key) {
            3.. => Call::SettledRead,
            ..0 if rng.random() => Call::Write { value: unique.into() },
            _ => Call::Read,
        })
    }

    fn apply(&self, (held, since): &mut Self::State, ttl::Call(call): &ttl::Call, now: i64) -> ttl::Reply {
        held.take_if(|_| i128::from(now - *since) >= nanos(self.ttl));
        if let Call::Write { .. } = call {
            *since = now;
        }
        ttl::Reply(eventual::Settings::default().apply(held, call, now))
    }

    fn corrupt(reply: &mut ttl::Reply, rng: &mut ChaCha8Rng) {
        eventual::Settings::corrupt(&mut reply.0, rng);
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        let (mut writes, reads) = spans(ops, shown);
        for write in &mut writes {
            write.hi = reads
                .iter()
                .filter(|read| read.value == write.value)
                .fold(write.hi, |hi, read| hi.min(read.hi));
        }
        reads.iter().all(|read| {
            let follows = |hi: i128, other: &Span| hi < other.lo && other.hi < read.lo;
            let may_have_expired = |write: &Span| {
                let hi = write.hi.min(write.op.latest().0);
                write.lo + nanos(self.min_ttl()) <= read.hi && !writes.iter().any(|other| follows(hi, other))
            };
            let may_be_seen = |write: &Span| {
                let mut endings = writes.iter().chain(reads.iter().filter(|read| read.value.is_none()));
                (write.value == read.value && write.lo <= read.hi && !read.is_settled)
                    && (self.faults_extend || read.lo <= write.hi + nanos(self.max_ttl()))
                    && !endings.any(|other| follows(write.hi, other))
            };
            writes
                .iter()
                .any(|write| if read.value.is_none() { may_have_expired(write) } else { may_be_seen(write) })
        })
    }
}

#[test]
fn convergence_staleness_and_loss_agree_with_brute_force() {
    for bounds in [[None, None], [Some(0), None], [Some(10), None], [Some(0), Some(10)], [None, Some(0)]] {
        let [max_staleness, max_loss] = bounds.map(|bound| bound.map(Duration::from_nanos));
        compare(eventual::Settings { max_staleness, max_loss, writes_per_key: 5, ..Default::default() });
    }
}

#[test]
fn expiry_agrees_with_brute_force() {
    for (faults_extend, min_ttl_percent, lateness) in [(false, 100, 0), (false, 50, 5), (true, 100, 0)] {
        let [ttl, max_lateness] = [20, lateness].map(Duration::from_nanos);
        compare(ttl::Settings { ttl, min_ttl_percent, max_lateness, faults_extend, writes_per_key: 4 });
    }
}
