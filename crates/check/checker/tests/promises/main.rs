//! Compares the checker and the verifier with brute force, for each of the common promises.
//!
//! For a longer run: `CASES=1000000 cargo test --release -p checker --test promises`.

mod blind_writes;
mod large;
mod linearizable;
mod unknown_writes;

use std::fmt::Debug;
use std::time::Duration;

use checker::{CheckResult, Limits};
use history::{Anomaly, KeyHistory, Listed, Model, Op, OpId, Outcome, Skew, Time};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const LIMIT: Duration = Duration::from_secs(600);
/// The time from one operation's effect to the next.
const TICK: i64 = 10;

/// A correct store of one model.
trait Store: Listed<Call: Into<history::Call>, Reply: Into<history::Reply>> + Into<Model> + Debug {
    type State: Clone + Default;

    /// `unique` is a value that no other call has.
    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> Self::Call;
    fn apply(&self, state: &mut Self::State, call: &Self::Call, now: i64) -> Self::Reply;
    fn corrupt(reply: &mut Self::Reply, rng: &mut ChaCha8Rng);
    /// Brute force. Only the `shown` operations must take effect and get their replies.
    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool;
}

fn op(seq: i64, call: impl Into<history::Call>, start: i64, outcome: Outcome) -> Op {
    let id = OpId { worker: seq, seq: 0 };
    Op {
        id,
        call: call.into(),
        start: Time(start),
        outcome,
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    }
}

fn ok(end: i64, reply: impl Into<history::Reply>) -> Outcome {
    Outcome::Ok { end: Time(end), reply: reply.into() }
}

/// Unless the store `is_correct`, it sometimes goes back to an old state, garbles a reply or applies a failed write.
fn history<S: Store>(store: &S, rng: &mut ChaCha8Rng, is_correct: bool) -> Vec<Op> {
    let (mut states, slack) = (vec![S::State::default()], *[0, 2, 6].choose(rng).unwrap());
    let length = rng.random_range(1..=8);
    let next = |seq: i64| {
        let errs = |rng: &mut ChaCha8Rng| !is_correct && rng.random_ratio(1, 7);
        let (call, now) = (store.draw(rng, seq), seq * TICK);
        let mut state =
            if errs(rng) || errs(rng) { states.choose(rng) } else { states.last() }.unwrap().clone();
        let mut reply = store.apply(&mut state, &call, now);
        if errs(rng) {
            S::corrupt(&mut reply, rng);
        }
        let [before, after] = [(); 2].map(|()| rng.random_range(0..=slack) * TICK / 2);
        let (outcome, is_applied) = match rng.random_range(0..10) {
            0 => (Outcome::Failed, errs(rng)),
            1 | 2 => (Outcome::Unknown, rng.random()),
            _ => (ok(now + after, reply), true),
        };
        states.extend(is_applied.then_some(state));
        Op { skew: Skew(if rng.random_ratio(1, 8) { 5 } else { 0 }), ..op(seq, call, now - before, outcome) }
    };
    let mut ops: Vec<Op> = (0..length).map(next).collect();
    ops.shuffle(rng);
    ops
}

/// The anomaly and its witness, which the verifier has confirmed, or `None` once it has confirmed a certificate.
fn judge(model: impl Into<Model>, ops: &[Op]) -> Option<(Anomaly, Vec<Op>)> {
    let history = KeyHistory { model: model.into(), drained: true, ops };
    match checker::check(history, &Limits { time: LIMIT, ..Limits::default() }) {
        CheckResult::Legal { order } => verifier::confirm_order(history, &order).map(|_| None),
        CheckResult::Illegal { kind, witness, .. } => {
            verifier::confirm_witness(history, &witness, LIMIT).map(|_| Some((kind, witness)))
        }
        CheckResult::Undecided { reason } => panic!("{reason}"),
    }
    .unwrap_or_else(|rejection| panic!("{rejection}: {:?}", &ops[..ops.len().min(10)]))
}

fn has_the_writes_that_it_saw(witness: &[Op], ops: &[Op]) -> bool {
    let writes = |ops: &[Op], value| ops.iter().any(|op| checker::written(op) == Some(value));
    witness.iter().flat_map(checker::seen).all(|value| writes(witness, value) || !writes(ops, value))
}

fn compare<S: Store>(store: S) {
    let cases = std::env::var("CASES").map_or(10_000, |cases| cases.parse().unwrap());
    let is_illegal = |&seed: &u64| {
        let (rng, is_correct) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 4 == 0);
        let ops = history(&store, rng, is_correct);
        let history = KeyHistory { model: store.into(), drained: true, ops: &ops };
        let (is_legal, violation) = (store.is_legal(&ops, &ops), judge(store, &ops));
        assert!(is_legal || !is_correct, "the rules blame a correct store: {store:?} {seed} {ops:#?}");
        assert_eq!(violation.is_none(), is_legal, "{store:?} {seed} {ops:#?}");
        if let Some((_, witness)) = violation {
            assert!(!store.is_legal(&ops, &witness), "{store:?} {seed} {witness:#?}");
            assert!(has_the_writes_that_it_saw(&witness, &ops), "{store:?} {seed} {witness:#?}");
            assert_eq!(
                verifier::needless_operation(history, &witness, LIMIT),
                Ok(None),
                "{seed} {witness:#?} {ops:#?}"
            );
        }
        for _ in 0..4 {
            let mut order = Vec::from_iter(0..ops.len() as u32);
            order.retain(|&index| ops[index as usize].is_ok() || rng.random());
            order.sort_by_cached_key(|&index| ops[index as usize].start.0 + rng.random_range(0..4 * TICK));
            assert!(
                is_legal || verifier::confirm_order(history, &order).is_err(),
                "{store:?} {seed} {order:?}"
            );
            let forged = Vec::from_iter(ops.iter().filter(|_| rng.random_ratio(2, 3)).cloned());
            let is_confirmed = verifier::confirm_witness(history, &forged, LIMIT).is_ok();
            assert!(!is_confirmed || !store.is_legal(&ops, &forged), "{store:?} {seed} {forged:#?}");
        }
        !is_legal
    };
    let illegal = (0..cases).into_par_iter().filter(is_illegal).count() as u64;
    assert!((cases / 20..cases * 3 / 4).contains(&illegal), "{illegal} of {cases} were illegal");
}
