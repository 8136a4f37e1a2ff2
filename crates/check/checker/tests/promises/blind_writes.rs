//! The models that brute force decides by trying each rule of their pages on every tuple of operations.

use std::time::Duration;

use history::eventual::{self, Call, Reply};
use history::{Counts, KeyHistory, Moment, Op, Outcome, Restore, Restores, Time, Value, ttl};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{Store, compare, judge, ok, op};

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

fn applied_by(write: &Span, reads: &[Span]) -> i128 {
    reads.iter().filter(|read| read.value == write.value).fold(write.hi, |hi, read| hi.min(read.hi))
}

fn nanos(length: Duration) -> i128 {
    length.as_nanos() as i128
}

fn apply(held: &mut Option<Value>, call: &Call) -> Reply {
    let Call::Write { value } = call else { return Reply::Value(held.clone()) };
    *held = Some(value.clone());
    Reply::Done
}

/// Whether a restore before the `read` may have dropped the `write`.
fn is_excused(settings: &eventual::Settings, write: &Span, read: &Span, reads: &[Span]) -> bool {
    let (all, lag) = (settings.restores.as_slice(), settings.max_staleness.map_or(0, nanos));
    all.iter().enumerate().any(|(index, restore)| {
        let [backup, from, until] = [restore.backup, restore.from, restore.until].map(|at| at.exact().0);
        let is_seen = reads.iter().any(|other| other.value == write.value && other.lo > until);
        let may_return = all[index + 1..].iter().any(|later| later.backup.exact().0 <= until);
        read.hi >= from && write.lo <= until && write.hi + lag >= backup && (!is_seen || may_return)
    })
}

impl Store for eventual::Settings {
    /// What the key held after each operation and restore, and when.
    type State = Vec<(i64, Option<Value>)>;

    /// A correct store has settled once its writes have stopped.
    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> Call {
        match unique {
            _ if unique >= self.writes_per_key.into() => Call::SettledRead,
            _ if rng.random_ratio(3, 5) => Call::Write { value: unique.into() },
            _ => Call::Read,
        }
    }

    fn apply(&self, states: &mut Self::State, call: &Call, now: i64) -> Reply {
        let at =
            |states: &Self::State, time| states.iter().rfind(|it| it.0 <= time).and_then(|it| it.1.clone());
        for Restore { backup, from, .. } in self.restores.as_slice() {
            if from.0 <= now && states.last().is_none_or(|last| last.0 < from.0) {
                // A backup takes a while, so it may hold a write that it need not.
                states.push((from.0, at(states, backup.0 + crate::TICK)));
            }
        }
        let mut held = at(states, now);
        let reply = apply(&mut held, call);
        states.push((now, held));
        reply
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
            let applied = applied_by(source, &reads);
            let is_missed =
                |it: &&Span| applied < it.lo && staleness.is_some_and(|bound| it.hi + bound < read.lo);
            let missed =
                || writes.iter().filter(is_missed).filter(|write| !is_excused(self, write, read, &reads));
            let is_too_much =
                |first: &Span, last: &Span| self.max_loss.is_none_or(|it| last.lo - first.hi > nanos(it));
            let has_spread = |seen: &Span, by: &Span| {
                writes.iter().filter(|write| write.value == seen.value).all(|write| {
                    write.value.is_none()
                        || write.op.is_ok()
                        || applied_by(write, &reads) + nanos(self.converges_within) < by.lo
                })
            };
            let differs = |other: &Span| {
                (other.is_settled && begun(other) == begun(read) && other.value != read.value)
                    && (has_spread(read, other) && has_spread(other, read))
            };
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
        ttl::Reply(apply(held, call))
    }

    fn corrupt(reply: &mut ttl::Reply, rng: &mut ChaCha8Rng) {
        eventual::Settings::corrupt(&mut reply.0, rng);
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        let (mut writes, reads) = spans(ops, shown);
        for write in &mut writes {
            write.hi = applied_by(write, &reads);
        }
        let is_separated =
            |hi: i128, read: &Span| writes.iter().any(|other| hi < other.lo && other.hi < read.lo);
        let may_have_expired = |write: &Span, read: &Span| {
            let is_read_later =
                |other: &Span| other.value.is_some() && other.value == write.value && read.hi < other.lo;
            write.lo + nanos(self.min_ttl()) <= read.hi
                && !is_separated(write.hi.min(write.op.latest().0), read)
                && !reads.iter().any(is_read_later)
        };
        let mut absences = Vec::from_iter(reads.iter().filter(|read| read.value.is_none()));
        absences.sort_by_key(|read| read.hi);
        let has_enough_writes = (1..1u32 << absences.len()).all(|chosen| {
            let series =
                Vec::from_iter((0..).zip(&absences).filter(|(at, _)| chosen >> at & 1 == 1).map(|it| *it.1));
            let explaining =
                writes.iter().filter(|write| series.iter().any(|read| may_have_expired(write, read)));
            !series.windows(2).all(|pair| is_separated(pair[0].hi, pair[1]))
                || explaining.count() >= series.len()
        });
        has_enough_writes
            && reads.iter().filter(|read| read.value.is_some()).all(|read| {
                let follows = |hi: i128, other: &Span| hi < other.lo && other.hi < read.lo;
                let may_be_seen = |write: &Span| {
                    let mut endings = writes.iter().chain(reads.iter().filter(|read| read.value.is_none()));
                    (write.value == read.value && write.lo <= read.hi)
                        && !(read.is_settled && write.op.is_ok())
                        && (self.faults_extend && !read.is_settled
                            || read.lo <= write.hi + nanos(self.max_ttl()))
                        && !endings.any(|other| follows(write.hi, other))
                };
                writes.iter().any(may_be_seen)
            })
    }
}

#[test]
fn convergence_staleness_and_loss_agree_with_brute_force() {
    for bounds in [[None, None], [Some(0), None], [Some(10), None], [Some(0), Some(10)], [None, Some(0)]] {
        let [max_staleness, max_loss] = bounds.map(|bound| bound.map(Duration::from_nanos));
        let settings =
            eventual::Settings { max_staleness, max_loss, writes_per_key: 5, ..Default::default() };
        compare(settings);
        compare(eventual::Settings { converges_within: Duration::from_nanos(2), ..settings });
    }
}

fn restored(times: &[[i64; 3]]) -> eventual::Settings {
    let restores = times.iter().map(|times| times.map(Time)).map(|[backup, from, until]| Restore {
        backup,
        from,
        until,
    });
    eventual::Settings {
        max_staleness: Some(Duration::ZERO),
        restores: Restores::new(restores.collect()).unwrap(),
        ..Default::default()
    }
}

fn write(value: i64, at: i64) -> Op {
    op(at, Call::Write { value: value.into() }, at, ok(at + 1, Reply::Done))
}

fn read(value: i64, at: i64) -> Op {
    op(at, Call::Read, at, ok(at + 1, Reply::Value(Some(value.into()))))
}

#[test]
fn restores_agree_with_brute_force() {
    compare(restored(&[[5, 24, 26]]));
    compare(eventual::Settings {
        max_staleness: Some(Duration::from_nanos(10)),
        ..restored(&[[15, 24, 31]])
    });
    compare(eventual::Settings { max_loss: Some(Duration::ZERO), ..restored(&[[5, 24, 26]]) });
    compare(restored(&[[-5, 14, 16], [25, 44, 46]]));
    compare(restored(&[[-5, 24, 26], [5, 44, 46]]));
}

#[test]
fn a_write_that_a_restore_may_drop_can_neither_return_nor_vanish_later() {
    for (first, second, witness) in [(1, 1, None), (2, 2, None), (1, 2, Some(4)), (2, 1, Some(4))] {
        let ops = [write(1, 50), write(2, 150), read(first, 300), read(second, 400)];
        assert_eq!(judge(restored(&[[100, 200, 210]]), &ops).map(|(_, ops)| ops.len()), witness);
    }
}

#[test]
fn a_restored_key_counts_as_read_only_if_a_read_shows_what_the_restore_left() {
    let counted = |later: &[Op]| {
        let (ops, mut counts) = ([&[write(1, 50)], later].concat(), Counts::default());
        let model = restored(&[[100, 200, 210], [500, 600, 610]]).into();
        checker::count(KeyHistory { model, drained: true, ops: &ops }, &mut counts);
        Vec::from_iter(counts.iter().filter_map(|(name, _)| name.strip_prefix("restored_keys_"))).join(" ")
    };
    assert_eq!(counted(&[read(1, 300), write(2, 310), read(2, 700)]), "read/1");
    assert_eq!(counted(&[read(1, 700)]), "read/1");
    assert_eq!(counted(&[read(1, 205), write(2, 300), read(2, 700)]), "overwritten/1");
    assert_eq!(counted(&[read(1, 300), write(2, 650), read(2, 700)]), "overwritten/2 read/1");
    let slow = Op { outcome: ok(220, Reply::Done), ..write(2, 190) };
    assert_eq!(counted(&[slow, read(2, 300)]), "overwritten/1");
    assert_eq!(counted(&[Op { outcome: Outcome::Unknown, ..write(2, 205) }, read(2, 300)]), "overwritten/1");
}

#[test]
fn a_restore_counts_only_for_a_value_that_it_had_to_keep_and_that_was_read_back() {
    let counted = |ops: &[Op]| {
        let (model, mut counts) = (restored(&[[100, 200, 210], [500, 600, 610]]).into(), Counts::default());
        checker::count(KeyHistory { model, drained: true, ops }, &mut counts);
        Vec::from_iter(counts.iter().filter_map(|(name, _)| name.strip_prefix("restored_keys_"))).join(" ")
    };
    let absent = || op(700, Call::Read, 700, ok(701, Reply::Value(None)));
    assert_eq!(counted(&[write(1, 150), absent()]), "");
    assert_eq!(counted(&[write(1, 150), write(2, 650), read(2, 700)]), "");
    assert_eq!(counted(&[write(1, 300), absent()]), "");
    assert_eq!(counted(&[write(1, 150), write(2, 300), read(2, 700)]), "read/2");
}

#[test]
fn expiry_agrees_with_brute_force() {
    for (faults_extend, min_ttl_percent, lateness) in [(false, 100, 0), (false, 50, 5), (true, 100, 0)] {
        let [ttl, max_lateness] = [20, lateness].map(Duration::from_nanos);
        compare(ttl::Settings { ttl, min_ttl_percent, max_lateness, faults_extend, writes_per_key: 4 });
    }
}

#[test]
fn an_unknown_write_that_lands_during_the_settled_reads_gets_its_own_time_to_settle() {
    let time = Duration::from_nanos(100);
    let unknown = |op| Op { outcome: Outcome::Unknown, ..op };
    let seen = |value: Option<i64>| Reply::Value(value.map(Value::from));
    let kind = |violation: Option<(history::Anomaly, _)>| violation.map(|(kind, _)| kind.name());

    let settled = |value, at| op(at, Call::SettledRead, at, ok(at + 1, seen(value)));
    let model = eventual::Settings { converges_within: time, ..Default::default() };
    for (last, at, expected) in [(Some(1), 900, None), (None, 550, None), (None, 900, Some("divergence"))] {
        let ops = [unknown(write(1, 0)), settled(None, 400), settled(Some(1), 500), settled(last, at)];
        assert_eq!(kind(judge(model, &ops)), expected);
    }

    let settled = |value, at| op(at, ttl::Call(Call::SettledRead), at, ok(at + 1, ttl::Reply(seen(value))));
    let model = ttl::Settings { ttl: time, max_lateness: time, faults_extend: true, ..Default::default() };
    for (last, at, expected) in [(None, 900, None), (Some(1), 650, None), (Some(1), 900, Some("late-expiry"))]
    {
        let late = op(0, ttl::Call(Call::Write { value: 1.into() }), 0, Outcome::Unknown);
        let ops = [late, settled(None, 400), settled(Some(1), 500), settled(last, at)];
        assert_eq!(kind(judge(model, &ops)), expected);
    }
}

/// Stored results have such witnesses.
#[test]
fn settled_reads_of_acknowledged_writes_are_a_witness_by_themselves() {
    let settled =
        |value: i64, at| op(at, Call::SettledRead, at, ok(at + 1, Reply::Value(Some(value.into()))));
    let ops = [write(1, 0), write(2, 1), settled(1, 400), settled(2, 500)];
    let history = KeyHistory { model: eventual::Settings::default().into(), drained: true, ops: &ops };
    verifier::confirm_witness(history, &ops[2..], crate::LIMIT).unwrap();
}
