//! Keys with 300 pending writes, which a search over their subsets would never finish.

use std::time::{Duration, Instant};

use history::{Anomaly, Op, Outcome, bank, counter, eventual, scan, set, ttl, unique_ids};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Store, TICK, judge, ok, op};

const PENDING: usize = 300;
const LENGTH: i64 = 2000;

/// When the writes with unknown outcomes take effect.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Pending {
    Never,
    HalfAtOnce,
    /// Together, near the end.
    HalfLate,
}

/// About eight operations overlap. With `is_corrupt`, each reply of the last 100 is garbled.
fn history<S: Store>(store: &S, pending: Pending, is_corrupt: bool, seed: u64) -> Vec<Op> {
    let (rng, mut state) = (&mut ChaCha8Rng::seed_from_u64(seed), S::State::default());
    let (mut unknown, mut late) = (0, Vec::new());
    let next = |seq: i64| {
        let (call, now) = (store.draw(rng, seq), seq * TICK);
        let [before, after] = [(); 2].map(|()| rng.random_range(0..8 * TICK));
        if seq == LENGTH - 200 {
            late.drain(..).for_each(|call| drop(store.apply(&mut state, &call, now)));
        }
        if !S::observes(&call) && unknown < PENDING && rng.random() {
            unknown += 1;
            match pending {
                Pending::HalfAtOnce if rng.random() => drop(store.apply(&mut state, &call, now)),
                Pending::HalfLate if rng.random() => late.push(call.clone()),
                _ => {}
            }
            return op(seq, call, now - before, Outcome::Unknown);
        }
        let mut reply = store.apply(&mut state, &call, now);
        if is_corrupt && seq >= LENGTH - 100 {
            reply = store.apply(&mut S::State::default(), &call, now);
            S::corrupt(&mut reply, rng);
        }
        op(seq, call, now - before, ok(now + after, reply))
    };
    let ops = Vec::from_iter((0..LENGTH).map(next));
    assert_eq!(unknown, PENDING);
    ops
}

fn decide<S: Store>(store: S) {
    decide_with(store, &[Pending::Never, Pending::HalfAtOnce, Pending::HalfLate]);
}

fn decide_with<S: Store>(store: S, cases: &[Pending]) {
    let seeds = std::env::var("SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    for &pending in cases {
        for is_corrupt in [false, true] {
            let time = |seed| {
                let (ops, began) = (history(&store, pending, is_corrupt, seed), Instant::now());
                assert_eq!(judge(store, &ops).is_some(), is_corrupt, "{store:?} {pending:?} {seed}");
                began.elapsed()
            };
            let slowest = (0..seeds).map(time).max().unwrap();
            println!("{slowest:10.1?} {} {pending:?}, corrupt: {is_corrupt}", store.into());
        }
    }
}

#[test]
fn sets_scans_and_ids_are_decided() {
    decide(set::Settings::default());
    decide(scan::Settings::default());
    decide(scan::Settings { names: 2, values: false, ..Default::default() });
    decide(unique_ids::Settings::default());
}

/// The cases that are left out here and below are often `unknown`. See `journal/common-promises.md`.
#[test]
fn counters_are_decided() {
    let counter = |max_amount| counter::Settings { max_amount, ..Default::default() };
    decide(counter(1));
    decide(counter(5));
    decide_with(counter(99), &[Pending::Never, Pending::HalfLate]);
}

#[test]
fn banks_are_decided() {
    let bank = |max_amount| bank::Settings { max_amount, ..Default::default() };
    decide_with(bank(5), &[Pending::Never, Pending::HalfLate]);
    decide_with(bank(100), &[Pending::Never]);
}

#[test]
fn registers_with_blind_writes_are_decided() {
    let writes_per_key = u32::MAX;
    decide(eventual::Settings { max_staleness: Some(Duration::ZERO), writes_per_key, ..Default::default() });
    decide(ttl::Settings { ttl: Duration::from_nanos(30), writes_per_key, ..Default::default() });
}

/// No read came between the adds, so the loss shows only if every one of them is counted.
#[test]
fn a_counter_that_lacks_one_of_many_adds_has_them_all_as_its_witness() {
    let add = |seq| {
        op(seq, counter::Call::Add { amount: 1 }, seq * TICK, ok(seq * TICK + 25, counter::Reply::Done))
    };
    for (count, needed) in [(49_999, 50_001), (10, 12)] {
        let read = op(-1, counter::Call::Read, 1 << 40, ok(1 << 41, counter::Reply::Count(count)));
        let ops = Vec::from_iter((0..50_000).map(add).chain([read]));
        let (kind, witness) = judge(counter::Settings::default(), &ops).unwrap();
        assert_eq!((kind, witness.len()), (Anomaly::LostWrite, needed));
    }
}

#[test]
fn a_banks_witness_that_is_hard_to_minimize_is_confirmed() {
    let read = |at: i64, balances: [i64; 8]| {
        op(at, bank::Call::Read, at, ok(at + 1, bank::Reply::Balances((0..).zip(balances).collect())))
    };
    let (mut rng, mut balances) = (ChaCha8Rng::seed_from_u64(1), [1000; 8]);
    let mut ops = vec![read(0, balances)];
    for turn in 1..300 {
        let (from, amount) = (rng.random_range(0..8), if turn == 1 { 500 } else { rng.random_range(1..6) });
        let (to, at) = ((from + rng.random_range(1..8)) % 8, 10 * turn);
        ops.push(op(at, bank::Call::Transfer { from, to, amount }, at, ok(at + 95, bank::Reply::Done)));
        if turn > 1 {
            balances[from as usize] -= amount;
            balances[to as usize] += amount;
        }
    }
    ops.push(read(9000, balances));
    let (_, witness) = crate::judge(bank::Settings::default(), &ops).unwrap();
    let history = history::KeyHistory { model: bank::Settings::default().into(), drained: true, ops: &ops };
    assert_eq!((witness.len(), verifier::needless_operation(history, &witness, crate::LIMIT)), (3, Ok(None)));
}

/// The first read refutes the second, and so does any one add. Without the first read, the other adds are needless.
#[test]
fn a_set_that_lost_all_of_its_many_values_has_a_witness_of_two_operations() {
    let values = 0..50_000;
    let add =
        |value: i64| op(value, set::Call::Add { value: value.into() }, value, ok(value, set::Reply::Done));
    let read = |seq, values| op(seq, set::Call::Read, seq, ok(seq, set::Reply::Values(values)));
    let reads =
        [read(values.end, values.clone().map(Into::into).collect()), read(values.end + 1, Vec::new())];
    let (kind, witness) =
        judge(set::Settings::default(), &Vec::from_iter(values.map(add).chain(reads))).unwrap();
    assert_eq!((kind, witness.len()), (Anomaly::LostWrite, 2));
}
