//! A write with an unknown outcome takes effect at one moment, or never.
//!
//! The histories come from a simulated store whose network delays such writes, and no rule of a model is restated here.

use std::time::Duration;

use history::eventual::{self, Call, Reply};
use history::{Anomaly, Counts, KeyHistory, Model, Op, Outcome, Skew, ttl};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{judge, ok, op};

const TTL: i64 = 100;

#[derive(Clone, Copy)]
enum Event {
    Write(i64),
    UnknownWrite(i64),
    Read(Option<i64>),
}
use Event::{Read, UnknownWrite, Write};

fn read_after_write() -> Model {
    eventual::Settings { max_staleness: Some(Duration::ZERO), ..Default::default() }.into()
}

fn expiring() -> Model {
    let ttl = Duration::from_nanos(TTL as u64);
    ttl::Settings { ttl, min_ttl_percent: 100, max_lateness: Duration::ZERO, ..Default::default() }.into()
}

fn ops(model: Model, events: &[(i64, Event)]) -> Vec<Op> {
    let one = |&(at, event): &(i64, Event)| {
        let (call, reply) = match event {
            Write(value) => (Call::Write { value: value.into() }, Some(Reply::Done)),
            UnknownWrite(value) => (Call::Write { value: value.into() }, None),
            Read(value) => (Call::Read, Some(Reply::Value(value.map(Into::into)))),
        };
        match model == expiring() {
            true => {
                op(at, ttl::Call(call), at, reply.map_or(Outcome::Unknown, |it| ok(at + 1, ttl::Reply(it))))
            }
            false => op(at, call, at, reply.map_or(Outcome::Unknown, |it| ok(at + 1, it))),
        }
    };
    events.iter().map(one).collect()
}

/// How many writes are excused, or the anomaly and the length of its witness.
fn verdict(model: Model, events: &[(i64, Event)]) -> Result<u64, (Anomaly, usize)> {
    let (ops, mut counts) = (ops(model, events), Counts::default());
    checker::count(KeyHistory { model, drained: true, ops: &ops }, &mut counts);
    judge(model, &ops)
        .map_or(Ok(counts.get(Counts::EXCUSED_WRITES)), |(kind, witness)| Err((kind, witness.len())))
}

#[test]
fn an_unknown_write_that_was_read_cannot_replace_a_later_write() {
    let [first, seen, later, again] =
        [(0, UnknownWrite(1)), (10, Read(Some(1))), (20, Write(2)), (30, Read(Some(1)))];
    assert_eq!(verdict(read_after_write(), &[first, seen, later]), Ok(0));
    assert_eq!(verdict(read_after_write(), &[first, later, again]), Ok(1));
    assert_eq!(verdict(read_after_write(), &[first, seen, later, again]), Err((Anomaly::LostWrite, 4)));
}

#[test]
fn an_unknown_write_excuses_one_early_expiry() {
    for (unknown, expiries) in [(0, 1), (1, 1), (1, 2), (3, 3), (3, 9), (300, 300), (40, 41)] {
        let early = |value: i64| [(1000 + 20 * value, Write(value)), (1010 + 20 * value, Read(None))];
        let events = (1..=unknown).map(|at| (at, UnknownWrite(-at))).chain((1..=expiries).flat_map(early));
        let expected = match expiries <= unknown {
            true => Ok(expiries as u64),
            false => Err((Anomaly::EarlyExpiry, 2 * (unknown as usize + 1))),
        };
        assert_eq!(verdict(expiring(), &Vec::from_iter(events)), expected);
    }
}

#[test]
fn an_unknown_write_that_is_read_afterwards_excuses_no_expiry() {
    let events = [(0, UnknownWrite(1)), (200, Write(2)), (210, Read(None)), (220, Read(Some(1)))];
    assert_eq!(verdict(expiring(), &events), Err((Anomaly::EarlyExpiry, 4)));
}

/// A correct store. A delayed write's time to live runs from when it was sent, or from when it arrived.
fn simulate(rng: &mut ChaCha8Rng, ttl: i64) -> Vec<(i64, Event)> {
    let (mut held, mut delayed, mut now) = (None, Vec::new(), 0);
    let next = |value| {
        now += rng.random_range(2..TTL / 2);
        if !delayed.is_empty() && rng.random_ratio(1, 8) {
            let (value, sent) = delayed.swap_remove(rng.random_range(0..delayed.len()));
            held = Some((value, if rng.random() { sent } else { now }));
        }
        held.take_if(|(_, since)| now - *since >= ttl);
        let event = match rng.random_range(0..10) {
            0 => UnknownWrite(value),
            1..4 => Write(value),
            _ => Read(held.map(|(value, _)| value)),
        };
        match event {
            UnknownWrite(_) => delayed.push((value, now)),
            Write(_) => held = Some((value, now)),
            Read(_) => {}
        }
        (now, event)
    };
    (0..200).map(next).collect()
}

#[test]
fn a_correct_store_passes_however_long_its_unknown_writes_are_delayed() {
    for (model, ttl) in [(read_after_write(), i64::MAX), (expiring(), TTL)] {
        let mut excused = 0;
        for seed in 0..1000 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let events = simulate(rng, ttl);
            excused += verdict(model, &events).unwrap_or_else(|flaw| panic!("{model} {seed}: {flaw:?}"));
            let skewed =
                ops(model, &events).into_iter().map(|op| Op { skew: Skew(rng.random_range(0..60)), ..op });
            assert_eq!(judge(model, &Vec::from_iter(skewed)), None, "{model} {seed}");
        }
        assert!(excused > 1000, "{model} needed only {excused} of its unknown writes");
    }
}
