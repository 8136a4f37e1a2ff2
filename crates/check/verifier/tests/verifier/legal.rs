//! No part of a legal history is a witness. These histories are legal by construction, and so can be longer than those
//! of `definition`.

use std::collections::VecDeque;
use std::time::Duration;

use history::{Call, Found, Model, Op, Outcome, Reply, Revisions, Skew, Time, Value};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use verifier::{Excerpt, as_write, confirm_witness};

use crate::notation::{id, key};

/// Runs random calls against a perfect store, one every 10 ns. Values repeat, clocks are wrong by up to their bounds,
/// and an unknown operation may take effect long after it began, or never.
fn legal_history(model: Model, random: &mut impl Rng) -> Vec<Op> {
    let (length, values) = (random.random_range(2..60), [2, 4, 30, 1000][random.random_range(0..4)]);
    let (width, has_revisions) = ([1, 11, 40, 200][random.random_range(0..4)], random.random_bool(0.3));
    let (mut held, mut revision, mut ops) = (VecDeque::<Value>::new(), 0, Vec::new());
    for seq in 0..length {
        let (value, first) = (Value::Int(random.random_range(0..values)), held.front().cloned());
        let call = match (model, random.random_range(0..10)) {
            (Model::Register, 0..3) => Call::Read,
            (Model::Register, 3..5) => Call::Write(value),
            (Model::Register, 5) => Call::Delete,
            (Model::Register, 6..8) => Call::Cas { expect: first.clone(), value },
            (Model::Register, _) => Call::Cas { expect: Some(random.random_range(0..values).into()), value },
            (_, 0..5) => Call::Enqueue(value),
            _ => Call::Dequeue,
        };
        let mut after = held.clone();
        let reply = match &call {
            Call::Read => Reply::Saw(first),
            Call::Dequeue => Reply::Saw(after.pop_front()),
            Call::Cas { expect, .. } if *expect != first => match random.random() {
                true => Reply::Refused(Found::Untold),
                false => Reply::Refused(first.map_or(Found::Null, Found::Value)),
            },
            Call::Write(value) | Call::Cas { value, .. } | Call::Enqueue(value) => {
                after.retain(|_| model != Model::Register);
                after.push_back(value.clone());
                if matches!(call, Call::Cas { .. }) { Reply::Swapped } else { Reply::Done }
            }
            _ => {
                after.clear();
                Reply::Done
            }
        };
        let (fate, skew) = (random.random_range(0..12), random.random_range(0..width).min(15));
        if fate > 1 {
            revision += u64::from(matches!(reply, Reply::Done | Reply::Swapped));
            held = after;
        }
        let now = 10 * seq + random.random_range(-skew..=skew);
        let start = Time(now - random.random_range(0..if fate < 4 { 300 } else { width }));
        let outcome = match fate {
            0 => Outcome::Failed,
            1..4 => Outcome::Unknown,
            _ => Outcome::Ok { end: Time(now + random.random_range(0..width)), reply },
        };
        let revisions = (model == Model::Register && has_revisions && fate >= 4)
            .then(|| Revisions { key: Some(revision), store: None }.into());
        let (id, skew) = (id(seq as u64), Skew(skew as _));
        ops.push(Op { id, call, start, outcome, skew, host: None, node: None, revisions });
    }
    ops
}

fn no_part_is_confirmed(model: Model, limit: Duration) {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for _ in 0..std::env::var("CASES").map_or(10_000, |cases| cases.parse().unwrap()) {
        let history = legal_history(model, &mut random);
        let share = if limit.is_zero() { random.random() } else { (5.0 / history.len() as f64).min(0.9) };
        let mut part: Vec<Op> = history.iter().filter(|_| random.random_bool(share)).cloned().collect();
        for op in part.iter_mut().filter(|_| random.random_ratio(1, 4)) {
            *op = as_write(op).unwrap_or(op.clone());
        }
        let mut excerpt = Excerpt::new(model, &part);
        history.iter().for_each(|op| excerpt.select(op));
        history.iter().for_each(|op| excerpt.summarise(op));
        for ops in [&history, &excerpt.into_ops()] {
            assert!(confirm_witness(key(model, ops), &part, limit).is_err(), "{part:#?} of {history:#?}");
        }
    }
}

#[test]
fn of_a_register() {
    no_part_is_confirmed(Model::Register, Duration::from_millis(100));
}

/// With no time for a search, only the bounds can confirm a witness.
#[test]
fn of_a_queue() {
    no_part_is_confirmed(Model::FifoQueue, Duration::ZERO);
}
