//! The verifier's shortcuts against the definitions, with none: every subset, in every order.

use std::time::Duration;

use history::{Call, Found, Model, Op, Outcome, Reply, Skew, Value};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use verifier::{Excerpt, Rejection, confirm_witness, needless_operation};

use crate::notation::{AMPLE, key, ops};

/// What the key holds after `op`, if its reply was right. A register is a list of at most one.
fn step(held: &[Value], op: &Op) -> Option<Vec<Value>> {
    let first = held.first().cloned();
    let (after, replies) = match &op.call {
        Call::Read => (held.to_vec(), vec![Reply::Saw(first), Reply::List(held.into())]),
        Call::Write(value) => (vec![value.clone()], vec![Reply::Done]),
        Call::Delete => (vec![], vec![Reply::Done]),
        Call::Cas { expect, value } if *expect == first => (vec![value.clone()], vec![Reply::Swapped]),
        Call::Cas { .. } => (
            held.to_vec(),
            [Found::Untold, first.map_or(Found::Null, Found::Value)].map(Reply::Refused).into(),
        ),
        Call::Append(value) | Call::Enqueue(value) => {
            (held.iter().chain([value]).cloned().collect(), vec![Reply::Done])
        }
        Call::Group(_) => return None,
        Call::Dequeue => (held.iter().skip(1).cloned().collect(), vec![Reply::Saw(first)]),
    };
    (op.outcome != Outcome::Failed && op.reply().is_none_or(|reply| replies.contains(reply))).then_some(after)
}

/// Whether some order holds every operation that is marked as required, and any of the others.
fn has_order(held: &[Value], left: &[(&Op, bool)]) -> bool {
    left.iter().all(|&(_, required)| !required)
        || (0..left.len()).any(|index| {
            let mut rest = left.to_vec();
            let (next, _) = rest.remove(index);
            if rest.iter().any(|&(op, required)| required && op.precedes(next)) {
                return false;
            }
            rest.retain(|(op, _)| !op.precedes(next));
            step(held, next).is_some_and(|held| has_order(&held, &rest))
        })
}

fn random_history(model: Model, random: &mut impl Rng) -> Vec<Op> {
    let mut text = String::new();
    let (length, span) = (random.random_range(1..=9), random.random_range(2..14));
    for unique in 0..length {
        let start = random.random_range(0..span);
        let end = match random.random_range(0..12) {
            0 => "x".to_owned(),
            1..4 => "?".to_owned(),
            _ => (start + random.random_range(0..4)).to_string(),
        };
        let [a, b] = [(); 2].map(|()| *["null", "1", "1", "2", "3"].choose(random).unwrap());
        let (written, some) = (random.random_range(1..6), random.random_range(0..length));
        let list: String =
            (0..length).filter(|_| random.random_ratio(1, 4)).map(|item| format!(" {item}")).collect();
        let call = match (model, random.random_range(0..10)) {
            (Model::Register, 0..3) => format!("write {written}"),
            (Model::Register, 3) => "delete".to_owned(),
            (Model::Register, 4 | 5) => format!("cas {a} {written}"),
            (Model::Register, 6) => format!("cas {a} {written} refused"),
            (Model::Register, 7) => format!("cas {a} {written} found {b}"),
            (Model::Register, _) => format!("read {a}"),
            (Model::Append, 0..7) => format!("append {unique}"),
            (Model::Append, _) => format!("read list{list}"),
            (_, 0..5) => format!("enqueue {unique}"),
            (_, 5 | 6) => "dequeue null".to_owned(),
            _ => format!("dequeue {some}"),
        };
        text += &format!("{start}-{end} {call};");
    }
    ops(&text).into_iter().map(|op| Op { skew: Skew(random.random_ratio(1, 5).into()), ..op }).collect()
}

fn agrees_with_brute_force(model: Model) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let cases = std::env::var("CASES").map_or(60_000, |cases| cases.parse().unwrap());
    let (mut confirmed, mut rejected) = (0, 0);
    for _ in 0..cases {
        let history = random_history(model, &mut random);
        let witness: Vec<Op> = history.iter().filter(|_| random.random_ratio(2, 3)).cloned().collect();
        let mark = |op| (op, Op::is_ok(op) && witness.contains(op));
        let legal = has_order(&[], &witness.iter().map(mark).collect::<Vec<_>>());
        let excused = has_order(&[], &history.iter().map(mark).collect::<Vec<_>>());

        let expected = if legal {
            Err(Rejection::Legal)
        } else if excused {
            Err(Rejection::Open)
        } else {
            Ok(())
        };
        match confirm_witness(key(model, &history), &witness, AMPLE).map(drop) {
            Err(Rejection::Unwritten(_)) => continue,
            answer => assert_eq!(answer, expected, "witness {witness:#?} of {history:#?}"),
        }
        *if excused { &mut rejected } else { &mut confirmed } += 1;
    }
    assert!(confirmed > cases / 10 && rejected > cases / 10, "{confirmed} confirmed, {rejected} rejected");
}

#[test]
fn registers() {
    agrees_with_brute_force(Model::Register);
}

#[test]
fn lists() {
    agrees_with_brute_force(Model::Append);
}

#[test]
fn queues() {
    agrees_with_brute_force(Model::FifoQueue);
}

fn is_excused(history: &[Op], witness: &[Op]) -> bool {
    has_order(&[], &history.iter().map(|op| (op, op.is_ok() && witness.contains(op))).collect::<Vec<_>>())
}

/// Random histories of each model that has an order, each with a random part.
fn cases() -> impl Iterator<Item = (Model, Vec<Op>, Vec<Op>)> {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    [Model::Register, Model::Append, Model::FifoQueue].into_iter().cycle().take(90_000).map(move |model| {
        let history = random_history(model, &mut random);
        let part = history.iter().filter(|_| random.random_ratio(1, 2)).cloned().collect();
        (model, history, part)
    })
}

/// With no time for a search, only the bounds can confirm a witness.
#[test]
fn bounds_alone_decide_a_whole_queue() {
    for (model, history, _) in cases().filter(|case| case.0 == Model::FifoQueue) {
        let is_confirmed = confirm_witness(key(model, &history), &history, Duration::ZERO).is_ok();
        assert_eq!(is_confirmed, !is_excused(&history, &history), "{history:#?}");
    }
}

#[test]
fn a_witness_is_minimal_exactly_if_no_part_of_it_is_a_witness() {
    let mut counts = [0, 0];
    for (model, history, witness) in cases() {
        let confirm = |witness: &[Op]| confirm_witness(key(model, &history), witness, AMPLE);
        // A failed write proves nothing, though it does keep a value from being `Unwritten`.
        if confirm(&witness).is_err() || witness.iter().any(|op| op.outcome == Outcome::Failed) {
            continue;
        }
        let is_needless = |op: &&Op| {
            let rest: Vec<Op> = witness.iter().filter(|other| other != op).cloned().collect();
            !is_excused(&history, &rest) && !matches!(confirm(&rest), Err(Rejection::Unwritten(_)))
        };
        let expected = witness.iter().find(is_needless).map(|op| op.id);
        let found = needless_operation(key(model, &history), &witness, AMPLE).unwrap();
        assert_eq!(found, expected, "witness {witness:#?} of {history:#?}");
        counts[usize::from(expected.is_some())] += 1;
    }
    assert!(counts.iter().all(|&count| count > 1000), "{counts:?}");
}

#[test]
fn an_excerpt_confirms_nothing_that_its_history_excuses_and_nearly_all_the_rest() {
    let (mut confirmed, mut missed) = (0, 0);
    for (model, history, witness) in cases() {
        let mut excerpt = Excerpt::new(model, &witness);
        history.iter().for_each(|op| excerpt.select(op));
        history.iter().for_each(|op| excerpt.summarise(op));
        let is_confirmed = |ops: &[Op]| confirm_witness(key(model, ops), &witness, AMPLE).is_ok();
        if is_confirmed(&excerpt.into_ops()) {
            assert!(
                !is_excused(&history, &witness) && is_confirmed(&history),
                "{witness:#?} of {history:#?}"
            );
            confirmed += 1;
        } else if is_confirmed(&history) {
            assert_eq!(model, Model::Register, "{witness:#?} of {history:#?}");
            missed += 1;
        }
    }
    assert!(confirmed > 10_000 && missed < confirmed / 50, "{confirmed} confirmed, {missed} missed");
}

#[test]
fn a_long_witness_of_a_queue_is_minimal_only_with_nothing_to_spare() {
    let needless = |text: String| {
        let history = ops(&text);
        let witness: Vec<Op> = history.iter().filter(|op| op.is_ok()).cloned().collect();
        confirm_witness(key(Model::FifoQueue, &history), &witness, AMPLE).unwrap();
        needless_operation(key(Model::FifoQueue, &history), &witness, AMPLE).unwrap().map(|op| op.seq)
    };
    let mass_loss = |lost: u64| {
        let enqueues: String = (0..lost).map(|value| format!("0-{} enqueue {value};", value + 1)).collect();
        enqueues + &"0-? dequeue null;".repeat(40) + "90-91 dequeue null"
    };
    assert_eq!((needless(mass_loss(41)), needless(mass_loss(42))), (None, Some(41)));

    // Each of 30 concurrent enqueues ends before the message ahead of it leaves, so the queue is never empty.
    let message =
        |n: u64| format!("0-{} enqueue {n}; {}-{} dequeue {n};", 10 * n + 1, 10 * n + 12, 10 * n + 13);
    let history = ops(&((0..30).map(message).collect::<String>() + "2-300 dequeue null"));
    let verdict = |witness: &[Op]| {
        confirm_witness(key(Model::FifoQueue, &history), witness, AMPLE).unwrap();
        needless_operation(key(Model::FifoQueue, &history), witness, AMPLE).unwrap().map(|op| op.seq)
    };
    // A dequeue that is left out takes its message no sooner.
    let enqueues: Vec<Op> = history.iter().step_by(2).cloned().collect();
    assert_eq!((verdict(&enqueues), verdict(&history)), (None, Some(1)));
}
