//! A team's own model: the checker and the verifier against brute force, and against files that misbehave.

mod models;

use std::time::Duration;

use checker::{CheckResult, Limits, check};
use history::own::{Datum, Settings};
use history::{KeyHistory, Op, OpId, Operations, Outcome, Skew, Time};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};
use verifier::{Rejection, confirm_order, confirm_witness, needless_operation};

use self::models::{BAG, COUNTER, LIST, REGISTER, State, TestModel, settings};

const LIMIT: Duration = Duration::from_secs(600);
const LIMITS: Limits = Limits { time: LIMIT, memory: 1 << 30 };

/// An operation with no `reply` has an unknown outcome.
fn op(seq: usize, f: &str, value: i64, (start, end): (i64, i64), reply: Option<Json>) -> Op {
    let ok = |reply| Outcome::Ok { end: Time(end), reply: Datum::new(reply).unwrap().into() };
    Op {
        id: OpId { worker: 0, seq: seq as u64 },
        call: Settings::default().parse_call(f, Some(json!([value]))).unwrap().into(),
        start: Time(start),
        outcome: reply.map_or(Outcome::Unknown, ok),
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    }
}

fn in_turn<'a>(calls: impl IntoIterator<Item = (&'a str, i64, Option<Json>)>) -> Vec<Op> {
    let each = |(seq, (f, value, reply))| op(seq, f, value, (2 * seq as i64, 2 * seq as i64 + 1), reply);
    calls.into_iter().enumerate().map(each).collect()
}

fn history<'a>(lua: &str, ops: &'a [Op]) -> KeyHistory<'a> {
    KeyHistory { model: settings(lua).into(), drained: true, ops }
}

/// A correct store's history, in which one reply may then have been replaced by that of another state.
fn random_ops(model: &TestModel, length: usize, ok_share: f64, rng: &mut ChaCha8Rng) -> Vec<Op> {
    let (mut state, mut ops, width) = (State::new(), Vec::new(), rng.random_range(1..8));
    let mut states = vec![State::new(), vec![2]];
    for seq in 0..length {
        let (f, value, at) =
            (*model.operations.choose(rng).unwrap(), rng.random_range(1..=3), 2 * seq as i64);
        let (next, reply) = (model.outcomes)(&state, f, value).choose(rng).unwrap().clone();
        let interval = (at - rng.random_range(0..width), at + rng.random_range(0..width));
        let mut new = op(seq, f, value, interval, rng.random_bool(ok_share).then_some(reply));
        new.skew = Skew(rng.random_bool(0.1).into());
        match (new.is_ok(), rng.random_range(0..10)) {
            (false, 0..=1) => new.outcome = Outcome::Failed,
            // Unknown and without effect, or a lost write.
            (false, 2..=4) | (true, 0) => {}
            _ => state = next,
        }
        ops.push(new);
        states.push(state.clone());
    }
    let one = rng.random_range(0..ops.len());
    let other_state = &states[rng.random_range(0..states.len())];
    let (_, other_reply) =
        (model.outcomes)(other_state, ops[one].call.name(), 1).choose(rng).unwrap().clone();
    if let Outcome::Ok { reply, .. } = &mut ops[one].outcome {
        *reply = Datum::new(other_reply).unwrap().into();
    }
    ops.shuffle(rng);
    ops
}

fn after(model: &TestModel, state: &State, op: &Op) -> Vec<State> {
    let value = op.call_of::<Settings>().unwrap().args.to_json()[0].as_i64().unwrap();
    let fits = |reply: &Json| op.reply_of::<Settings>().is_none_or(|given| given.to_json() == *reply);
    (model.outcomes)(state, op.call.name(), value)
        .into_iter()
        .filter(|it| fits(&it.1))
        .map(|it| it.0)
        .collect()
}

/// Tries every order of every subset that has all the `ok` operations.
fn is_legal(model: &TestModel, state: &State, ops: &[Op]) -> bool {
    let goes_first = |first: usize| {
        let (op, rest) = (&ops[first], [&ops[..first], &ops[first + 1..]].concat());
        op.outcome != Outcome::Failed
            && !rest.iter().any(|other| other.precedes(op))
            && after(model, state, op).iter().any(|next| is_legal(model, next, &rest))
    };
    !ops.iter().any(Op::is_ok) || (0..ops.len()).any(goes_first)
}

/// Whether the witness is illegal if the outcome of every other operation is unknown.
fn is_closed(model: &TestModel, ops: &[Op], witness: &[Op]) -> bool {
    let loosen = |op: &Op| match witness.contains(op) || !op.is_ok() {
        true => op.clone(),
        false => Op { outcome: Outcome::Unknown, ..op.clone() },
    };
    !is_legal(model, &State::new(), &ops.iter().map(loosen).collect::<Vec<_>>())
}

fn is_legal_order(model: &TestModel, ops: &[Op], order: &[u32]) -> bool {
    let placed: Vec<&Op> = order.iter().map(|&index| &ops[index as usize]).collect();
    let step =
        |states: Vec<State>, op: &&Op| states.iter().flat_map(|state| after(model, state, op)).collect();
    ops.iter().all(|op| if placed.contains(&op) { op.outcome != Outcome::Failed } else { !op.is_ok() })
        && (0..placed.len()).all(|at| !placed[at..].iter().any(|later| later.precedes(placed[at])))
        && !placed.iter().fold(vec![State::new()], step).is_empty()
}

/// `OWN_MODEL_CASES` gives a longer test.
fn compare_with_brute_force(model: &TestModel) {
    let cases = std::env::var("OWN_MODEL_CASES").map_or(10_000, |cases| cases.parse().unwrap());
    let (mut rng, mut violations) = (ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..cases {
        let ops = random_ops(model, rng.random_range(1..=7), 0.75, &mut rng);
        let history = history(model.lua, &ops);
        match check(history, &LIMITS) {
            CheckResult::Legal { order } => {
                assert!(is_legal_order(model, &ops, &order), "{ops:#?}");
                confirm_order(history, &order).unwrap();
            }
            CheckResult::Illegal { witness, .. } => {
                violations += 1;
                assert!(
                    !is_legal(model, &State::new(), &ops) && is_closed(model, &ops, &witness),
                    "{ops:#?}"
                );
                for at in 0..witness.len() {
                    assert!(
                        !is_closed(model, &ops, &[&witness[..at], &witness[at + 1..]].concat()),
                        "{ops:#?}"
                    );
                }
                confirm_witness(history, &witness, LIMIT).unwrap();
                assert_eq!(needless_operation(history, &witness, LIMIT), Ok(None));
                let needless = needless_operation(history, &ops, LIMIT).unwrap();
                assert_eq!(needless.is_some(), ops.len() > witness.len(), "{ops:#?}");
            }
            undecided => panic!("{undecided:?}"),
        }

        let some: Vec<Op> = ops.iter().filter(|_| rng.random_bool(0.7)).cloned().collect();
        assert_eq!(
            confirm_witness(history, &some, LIMIT).is_ok(),
            is_closed(model, &ops, &some),
            "{ops:#?} {some:#?}"
        );
        let mut order: Vec<u32> = (0..ops.len() as u32).filter(|_| rng.random_bool(0.9)).collect();
        order.sort_by_cached_key(|&index| ops[index as usize].id.seq + rng.random_range(0..3));
        assert_eq!(
            confirm_order(history, &order).is_ok(),
            is_legal_order(model, &ops, &order),
            "{ops:#?} {order:?}"
        );
    }
    assert!((cases / 40..cases / 2).contains(&violations), "{violations}");
}

#[test]
fn a_register_agrees_with_brute_force() {
    compare_with_brute_force(&REGISTER);
}

#[test]
fn a_counter_agrees_with_brute_force() {
    compare_with_brute_force(&COUNTER);
}

#[test]
fn a_list_agrees_with_brute_force() {
    compare_with_brute_force(&LIST);
}

#[test]
fn a_model_that_chooses_agrees_with_brute_force() {
    compare_with_brute_force(&BAG);
}

/// The witness's sequence numbers and the explanation, once the verifier has confirmed it.
fn violation(history: KeyHistory) -> (Vec<u64>, String) {
    let CheckResult::Illegal { witness, explanation, .. } = check(history, &LIMITS) else {
        panic!("no violation")
    };
    confirm_witness(history, &witness, LIMIT).unwrap();
    assert_eq!(needless_operation(history, &witness, LIMIT), Ok(None));
    (witness.iter().map(|op| op.id.seq).collect(), explanation)
}

fn assert_passes(history: KeyHistory) {
    let CheckResult::Legal { order } = check(history, &LIMITS) else { panic!("no order") };
    confirm_order(history, &order).unwrap();
}

/// At this length some searches run out of work, and the verifier must not then find the witness too long.
#[test]
fn the_verifier_accepts_the_witnesses_of_keys_as_long_as_a_runs() {
    let cases = std::env::var("OWN_MODEL_LONG_CASES").map_or(10, |cases| cases.parse().unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for model in [REGISTER, COUNTER, BAG] {
        for _ in 0..cases {
            let ops = random_ops(&model, 64, 0.95, &mut rng);
            let history = history(model.lua, &ops);
            match check(history, &LIMITS) {
                CheckResult::Illegal { .. } => drop(violation(history)),
                _ => assert_passes(history),
            }
        }
    }
}

#[test]
fn a_stale_read_takes_three_operations() {
    let writes = (1..=30).map(|value| ("set", value, Some(Json::Null)));
    let ops = in_turn(writes.chain([("get", 0, Some(json!([29])))]));
    assert_eq!(violation(history(REGISTER.lua, &ops)).0, [28, 29, 30]);
}

#[test]
fn a_counter_that_was_reset_takes_two_operations() {
    let additions = (0..32).map(|at| ("add", 1 + at % 9, Some(Json::Null)));
    let ops = in_turn(additions.chain([("get", 0, Some(json!(0)))]));
    let (witness, explanation) = violation(history(COUNTER.lua, &ops));
    assert_eq!(witness.len(), 2);
    assert!(explanation.starts_with("The get (worker 0 #32) returned 0, which m.lua"), "{explanation}");
}

/// With its pushes left out, the list could be in any of 32! orders.
#[test]
fn a_witness_stays_closed_where_a_minimal_one_is_too_hard_to_find() {
    let pushes = (1..=32).map(|value| ("push", value, Some(Json::Null)));
    let ops = in_turn(pushes.chain([("get", 0, Some(json!([])))]));
    let (witness, explanation) = violation(history(LIST.lua, &ops));
    assert!(
        witness.len() < ops.len() && explanation.contains("Fewer operations may show the same"),
        "{explanation}"
    );
}

#[test]
fn three_hundred_pending_writes_are_decided_either_way() {
    let pending = || (1..=300).map(|value| ("set", value, None));
    let reads = |values: [i64; 4]| values.map(|value| ("get", 0, Some(json!([value]))));
    assert_passes(history(REGISTER.lua, &in_turn(pending().chain(reads([250, 7, 7, 300])))));
    assert_eq!(
        violation(history(REGISTER.lua, &in_turn(pending().chain(reads([250, 7, 7, 250]))))).0.len(),
        3
    );

    let pending = || (0..300).map(|at| ("add", 1 + at % 5, None));
    let reads = |values: [i64; 2]| values.map(|value| ("get", 0, Some(json!(value))));
    assert_passes(history(COUNTER.lua, &in_turn(pending().chain(reads([17, 30])))));
    assert_eq!(violation(history(COUNTER.lua, &in_turn(pending().chain(reads([17, 16]))))).0.len(), 2);
}

#[test]
fn a_key_that_exhausts_its_budget_is_undecided() {
    let ops = in_turn((1..=30).map(|value| ("push", value, None)).chain([("get", 0, Some(json!([0])))]));
    for (limits, limit) in [
        (Limits { time: Duration::from_millis(50), ..LIMITS }, "time limit"),
        (Limits { memory: 4 << 20, ..LIMITS }, "memory limit"),
    ] {
        let result = check(history(LIST.lua, &ops), &limits);
        assert!(matches!(&result, CheckResult::Undecided { reason } if reason.contains(limit)), "{result:?}");
    }
    let rejection = confirm_witness(history(LIST.lua, &ops), &ops[30..], Duration::from_millis(50));
    assert_eq!(rejection, Err(Rejection::TooHard));
}

#[test]
fn a_file_that_misbehaves_in_one_state_gives_neither_a_pass_nor_a_violation() {
    let ops = in_turn((1..=5).map(|total| ("add", 1, Some(json!(total)))));
    for (mistake, message) in [
        ("error('no')", "m.lua, line 4: no"),
        ("while true do end", "m.lua, line 4: one call ran for more than"),
        ("total = calls > 1 and total or 0", "m.lua, line 3: the model is not deterministic"),
    ] {
        let lua = format!(
            "local calls = 0
            return {{ initial = 0, operations = {{ get = {{ read = function(total) return total end }},
              add = {{ step = function(total) calls = calls + 1
                if total == 3 then {mistake} end
                return total + 1, total + 1 end }} }} }}"
        );
        let history = history(&lua, &ops);
        match check(history, &LIMITS) {
            CheckResult::Undecided { reason } => assert!(reason.starts_with(message), "{reason}"),
            result => assert!(
                mistake.contains("calls") && matches!(result, CheckResult::Legal { .. }),
                "{result:?}"
            ),
        }
        let rejections =
            [confirm_order(history, &[0, 1, 2, 3, 4]).err(), confirm_witness(history, &ops, LIMIT).err()];
        for rejection in rejections {
            assert!(
                matches!(&rejection, Some(Rejection::BrokenModel(why)) if why.starts_with(message)),
                "{rejection:?}"
            );
        }
    }
}

#[test]
fn an_operation_that_the_file_lacks_is_undecided() {
    let result = check(history(LIST.lua, &in_turn([("pop", 0, None)])), &LIMITS);
    assert!(
        matches!(&result, CheckResult::Undecided { reason } if reason.contains("an operation `pop`")),
        "{result:?}"
    );
}

/// Whether a list's witness can do without a push depends on every order of the pushes that it leaves out. These two models
/// differ in one step of one such order, so nothing short of taking that step tells whether the witness is closed.
#[test]
fn one_step_among_factorially_many_decides_whether_a_witness_is_closed() {
    let pushes = (1..=5).map(|value| ("push", value, Some(Json::Null)));
    let ops = in_turn(pushes.chain([("get", 0, Some(json!([])))]));
    let empties = "if table.concat(list) == '31425' then return {} end return list end } } }";
    let other = LIST.lua.replace("return list end } } }", empties);
    let confirm = |lua| confirm_witness(history(lua, &ops), &ops[4..], LIMIT).map(drop);
    assert_eq!([confirm(LIST.lua), confirm(&other)], [Ok(()), Err(Rejection::Open)]);
}
