//! Replaying in step with the record must accept just the keys that replaying each key whole does.

use std::fs::File;

use history::evidence::Writer;
use history::{Call, KeyHistory, Model, OpId, Outcome, Reply, Revisions, Skew, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const KEYS: u64 = 40;
const FILES: u64 = 3;

type Placements = Vec<(u64, OpId)>;

/// A legal history of registers, and the operations that took effect, both in order of time.
fn history(length: u64, rng: &mut impl Rng) -> (Vec<(u64, Op)>, Placements) {
    let (mut store, mut ops, mut placed) = (FxHashMap::default(), Vec::new(), Vec::new());
    for index in 0..length {
        let (key, now) = (rng.random_range(0..KEYS), index as i64 * 10);
        let (call, reply) = match rng.random() {
            true => (Call::Write(now.into()), Reply::Done),
            false => (Call::Read, Reply::Saw(store.get(&key).cloned())),
        };
        let (outcome, took_effect) = match rng.random_range(0..10) {
            0 => (Outcome::Failed, false),
            1 => (Outcome::Unknown, rng.random()),
            _ => (Outcome::Ok { end: Time(now + 5), reply }, true),
        };
        let id = OpId { worker: (index % 2) as i64, seq: index / 2 };
        if took_effect {
            placed.push((key, id));
            if let Call::Write(value) = &call {
                store.insert(key, value.clone());
            }
        }
        ops.push((
            key,
            Op {
                id,
                call,
                start: Time(now),
                outcome,
                skew: Skew(0),
                host: None,
                node: None,
                revisions: None,
            },
        ));
    }
    (ops, placed)
}

fn forge(placed: &mut Placements, ops: &[(u64, Op)], rng: &mut impl Rng) {
    let (one, other) = (rng.random_range(0..placed.len()), rng.random_range(0..placed.len()));
    let (key, op) = &ops[rng.random_range(0..ops.len())];
    match rng.random_range(0..6) {
        0 => drop(placed.remove(one)),
        1 => placed.swap(one, other),
        2 => placed.insert(one, placed[one]),
        3 => placed[one].0 = rng.random_range(0..=KEYS),
        4 => placed[one].1.seq += 1 << 40,
        _ => placed.insert(one, (*key, op.id)),
    }
}

fn is_confirmed_whole(key: u64, ops: &[(u64, Op)], placed: &Placements) -> bool {
    let ops: Vec<Op> = ops.iter().filter(|(of, _)| *of == key).map(|(_, op)| op.clone()).collect();
    let index = |(_, id): &(u64, OpId)| ops.iter().position(|op| op.id == *id).map(|index| index as u32);
    let order: Option<Vec<u32>> = placed.iter().filter(|(of, _)| *of == key).map(index).collect();
    let history = KeyHistory { model: Model::Register, drained: false, ops: &ops };
    !ops.is_empty() && order.is_some_and(|order| verifier::confirm_order(history, &order).is_ok())
}

/// The keys that are rejected, and the most operations that were held at once.
fn replay(ops: &[(u64, Op)], placed: &Placements) -> (Vec<u64>, usize) {
    let dir = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..FILES).map(|share| dir.path().join(format!("{share}.bin"))).collect();
    let mut files: Vec<_> = paths.iter().map(|path| Writer::new(File::create(path).unwrap())).collect();
    for &(key, id) in placed {
        files[(key % FILES) as usize].order(key, [id].into_iter()).unwrap();
    }
    files.iter_mut().for_each(|file| file.flush().unwrap());

    let mut orders = Orders::new(
        Replay::new(Model::Register).unwrap(),
        dir.path(),
        &paths,
        Part::WHOLE,
        FxHashSet::default(),
    )
    .unwrap();
    let mut max_held = 0;
    for (key, op) in ops {
        assert_eq!(orders.add(*key, op.clone(), op.earliest()).unwrap(), None);
        max_held = max_held.max(orders.held.len());
    }
    let (passed, rejected) = orders.finish().unwrap();
    let rejected: Vec<u64> = rejected.into_iter().map(|(key, _)| key).collect();
    assert_eq!(passed, (0..KEYS).filter(|key| !rejected.contains(key)).count() as u64);
    (rejected, max_held)
}

#[test]
fn forged_orders_are_rejected_as_they_are_for_a_whole_key() {
    let mut rejections = 0;
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (ops, mut placed) = history(3 * OPS_BETWEEN_REPLAYS, rng);
        (0..8).for_each(|_| forge(&mut placed, &ops, rng));
        let has_evidence_or_operations = |key: &u64| *key < KEYS || placed.iter().any(|(of, _)| of == key);
        let keys = (0..=KEYS).filter(has_evidence_or_operations);
        let expected: Vec<u64> = keys.filter(|&key| !is_confirmed_whole(key, &ops, &placed)).collect();
        rejections += expected.len();
        assert_eq!(replay(&ops, &placed).0, expected, "seed {seed}");
    }
    assert!(rejections > 300, "{rejections}");
}

#[test]
fn the_operations_held_do_not_grow_with_the_run() {
    let (ops, placed) = history(50 * OPS_BETWEEN_REPLAYS, &mut ChaCha8Rng::seed_from_u64(0));
    let (rejected, max_held) = replay(&ops, &placed);
    assert!(rejected.is_empty() && max_held as u64 <= OPS_BETWEEN_REPLAYS, "{rejected:?}, {max_held}");
}

#[test]
fn a_revision_that_goes_back_is_rejected_however_long_ago_the_greater_one_was() {
    let (mut ops, placed) = history(3 * OPS_BETWEEN_SWEEPS, &mut ChaCha8Rng::seed_from_u64(0));
    let mut reporting: Vec<&mut Op> =
        ops.iter_mut().filter(|(key, op)| *key == 0 && op.is_ok()).map(|(_, op)| op).collect();
    reporting[0].revisions = Revisions { key: None, store: Some(2) }.boxed();
    reporting.pop().unwrap().revisions = Revisions { key: None, store: Some(1) }.boxed();
    assert_eq!(replay(&ops, &placed).0, [0]);
}
