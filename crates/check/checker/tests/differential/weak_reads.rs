//! The `weak-reads` checker against a search of every sequence of writes, which follows `docs/models/weak-reads.md` rule by rule.

use checker::{CheckResult, Limits};
use history::weak_reads::{Call, Data, Level, Reply, Settings};
use history::{KeyHistory, Op, OpId, Outcome, Skew, Time, Value};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cases::show;
use crate::{TIME_LIMIT, seeds};

#[test]
fn weak_reads_agree_with_brute_force() {
    let illegal = seeds().into_par_iter().filter(|&seed| {
        let (settings, ops) = case(seed);
        !check_and_verify(settings, &ops)
            .unwrap_or_else(|why| panic!("seed {seed}, {settings:?}: {why}\n{}", show(&ops)))
    });
    let (illegal, total) = (illegal.count() as u64, seeds().end);
    println!("weak reads: {total} cases, {illegal} illegal");
    assert!(
        (total / 5..total * 4 / 5).contains(&illegal),
        "{illegal} of {total} is too lopsided to test much"
    );
}

/// A swap to the value `seq`, after those with a lower one. With no `reply` its outcome is unknown.
fn swap(seq: u64, expect: Option<i64>, reply: Option<Reply>) -> Op {
    let call = Call::Cas { session: 0, expect: expect.map(Value::Int), value: Value::Int(seq as i64) };
    let start = Time(10 * seq as i64);
    let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: start, reply: reply.into() });
    let id = OpId { worker: 0, seq };
    Op { id, call: call.into(), start, outcome, skew: Skew(0), host: None, node: None, revisions: None }
}

#[test]
fn a_pass_says_how_stale_its_reads_were() {
    let note = |reads: &[(i64, Option<i64>)]| {
        let read = |(seq, &(ms, value)): (u64, &(i64, Option<i64>))| {
            let (start, reply) = (Time(ms * 1_000_000 + 100), Reply::Value(value.map(Value::Int)));
            let outcome = Outcome::Ok { end: start, reply: reply.into() };
            Op { call: Call::Read { session: 1 }.into(), start, outcome, ..swap(seq, None, None) }
        };
        let writes = [swap(1, None, Some(Reply::Written)), swap(2, Some(1), Some(Reply::Written))];
        let ops: Vec<Op> = writes.into_iter().chain((3..).zip(reads).map(read)).collect();
        let model = history::Model::Group(history::GroupModel::WeakReads(Settings {
            level: Level::Stale,
            ..Settings::default()
        }));
        let mut counts = history::Counts::default();
        checker::count(KeyHistory { model, drained: true, ops: &ops }, &mut counts);
        checker::allowed_staleness(model, &counts).unwrap()
    };
    assert!(note(&[(15_000, Some(2))]).contains("No read was seen"));
    assert!(note(&[(0, None)]).contains("1 read was seen to be, by under 1 ms"));
    let lagging = note(&[(30, None), (15_000, Some(1)), (16_000, Some(2))]);
    assert!(lagging.contains("2 reads were seen to be, 1 of them by over 10 s"), "{lagging}");
}

#[test]
fn a_stale_store_may_not_refuse_the_first_swap_of_an_empty_key() {
    let is_legal = |other: Op| {
        let ops = [swap(2, None, Some(Reply::Refused)), other];
        check_and_verify(Settings { level: Level::Stale, ..Settings::default() }, &ops).unwrap()
    };
    assert!(!is_legal(swap(3, None, Some(Reply::Written))));
    assert!(!is_legal(swap(1, None, Some(Reply::Refused))));
    assert!(is_legal(swap(1, None, Some(Reply::Written))));
    assert!(is_legal(swap(1, None, None)));
}

#[test]
fn a_session_is_not_refused_a_swap_from_the_only_value() {
    let is_legal = |level, more: Option<Op>| {
        let ops = [swap(1, None, Some(Reply::Written)), swap(3, Some(1), Some(Reply::Refused))];
        let ops: Vec<Op> = ops.into_iter().chain(more).collect();
        check_and_verify(Settings { level, ..Settings::default() }, &ops).unwrap()
    };
    assert!(!is_legal(Level::Session, None));
    assert!(!is_legal(Level::Session, Some(swap(4, Some(1), None))));
    assert!(is_legal(Level::Session, Some(swap(2, Some(1), None))));
    assert!(is_legal(Level::Stale, None));
}

fn check_and_verify(settings: Settings, ops: &[Op]) -> Result<bool, String> {
    let history = KeyHistory { model: settings.into(), drained: true, ops };
    let legal = is_legal(settings, ops, &mut Vec::new());
    match checker::check(history, &Limits::default()) {
        CheckResult::Legal { order } if legal => {
            verifier::confirm_order(history, &order).map_err(|why| format!("{why}: {order:?}"))?;
        }
        CheckResult::Illegal { witness, .. } if !legal => {
            let holds = |witness: &[Op]| is_witness(settings, ops, witness);
            let without = |place| [&witness[..place], &witness[place + 1..]].concat();
            if !holds(&witness) || (0..witness.len()).any(|place| holds(&without(place))) {
                return Err(format!("this is no minimal witness:\n{}", show(&witness)));
            }
            verifier::confirm_witness(history, &witness, TIME_LIMIT).map_err(|why| why.to_string())?;
            assert_eq!(
                verifier::needless_operation(history, &witness, TIME_LIMIT),
                Ok(None),
                "{}",
                show(&witness)
            );
        }
        check_result => {
            return Err(format!("brute force says legal = {legal}, and the checker {check_result:?}"));
        }
    }
    Ok(legal)
}

fn is_witness(settings: Settings, ops: &[Op], witness: &[Op]) -> bool {
    let is_read = |value: &Value| {
        let found = Reply::Found(Some(value.clone()));
        witness.iter().filter_map(read).flatten().any(|seen| seen == value)
            || witness.iter().any(|op| op.reply_of::<Settings>() == Some(&found))
    };
    let has_its_writes = ops.iter().all(|op| witness.contains(op) || !written(op).is_some_and(is_read));
    let relax = |op: &Op| match witness.contains(op) {
        true => Some(op.clone()),
        false => written(op).map(|_| Op { outcome: Outcome::Unknown, ..op.clone() }),
    };
    has_its_writes && !is_legal(settings, &ops.iter().filter_map(relax).collect::<Vec<_>>(), &mut Vec::new())
}

/// Whether some continuation of `sequence` meets every rule.
fn is_legal<'a>(settings: Settings, ops: &'a [Op], sequence: &mut Vec<&'a Op>) -> bool {
    let is_whole = ops.iter().all(|op| !op.is_ok() || written(op).is_none() || sequence.contains(&op));
    (is_whole && explains_the_reads(settings, ops, sequence))
        || ops.iter().filter(|op| written(op).is_some()).any(|next| {
            let is_expected = match next.call_of::<Settings>() {
                Some(Call::Cas { expect, .. }) => {
                    expect.as_ref() == sequence.last().and_then(|last| written(last))
                }
                _ => true,
            };
            is_expected && sequence.iter().all(|&placed| placed != next && !next.precedes(placed)) && {
                sequence.push(next);
                let is_legal = is_legal(settings, ops, sequence);
                sequence.pop();
                is_legal
            }
        })
}

fn explains_the_reads(settings: Settings, ops: &[Op], sequence: &[&Op]) -> bool {
    let values: Vec<Value> = sequence.iter().filter_map(|op| written(op).cloned()).collect();
    let version = |op: &Op| match read(op) {
        Some(seen) => (0..=values.len()).find(|&n| state(settings, &values[..n]) == seen),
        None => sequence.iter().position(|&placed| placed == op && op.is_ok()).map(|place| place + 1),
    };
    let session = |op: &Op| (op.id.worker, op.call_of::<Settings>().map(Call::session));
    let is_explained = |op: &&Op| {
        let Some(Call::Cas { expect, .. }) = op.call_of::<Settings>() else { return false };
        let earlier = || ops.iter().filter(|other| session(other) == session(op) && other.id.seq < op.id.seq);
        (0..=values.len()).any(|n| {
            values[..n].last() != expect.as_ref()
                && !matches!(op.reply_of::<Settings>(), Some(Reply::Found(found)) if found.as_ref() != values[..n].last())
                && sequence[..n].iter().all(|write| !op.precedes(write))
                && (settings.level == Level::Stale || earlier().all(|other| version(other) <= Some(n)))
        })
    };
    let mut refusals =
        ops.iter().filter(|op| matches!(op.reply_of::<Settings>(), Some(Reply::Refused | Reply::Found(_))));
    if !refusals.all(|op| is_explained(&op)) {
        return false;
    }
    ops.iter().filter(|op| read(op).is_some()).all(|op| {
        let mut earlier =
            ops.iter().filter(|other| session(other) == session(op) && other.id.seq < op.id.seq);
        version(op).is_some_and(|n| {
            sequence[..n].iter().all(|write| !op.precedes(write))
                && (settings.level == Level::Stale || earlier.all(|other| version(other) <= Some(n)))
        })
    })
}

/// What a read shows after these writes.
fn state(settings: Settings, values: &[Value]) -> &[Value] {
    if settings.data == Data::List { values } else { &values[values.len().saturating_sub(1)..] }
}

fn written(op: &Op) -> Option<&Value> {
    let (Call::Cas { value, .. } | Call::Append { value, .. }) = op.call_of::<Settings>()? else {
        return None;
    };
    (op.outcome == Outcome::Unknown || op.reply_of::<Settings>() == Some(&Reply::Written)).then_some(value)
}

fn read(op: &Op) -> Option<&[Value]> {
    match op.reply_of::<Settings>()? {
        Reply::Value(value) => Some(value.as_slice()),
        Reply::List(values) => Some(values),
        Reply::Written | Reply::Refused | Reply::Found(_) => None,
    }
}

/// Up to 9 operations on a store whose reads lag, and which makes a mistake now and then.
fn case(seed: u64) -> (Settings, Vec<Op>) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let level = if random.random() { Level::Session } else { Level::Stale };
    let data = if random.random() { Data::Register } else { Data::List };
    let (settings, count) = (Settings { level, data, ..Settings::default() }, random.random_range(3..10));
    let (mut applied, mut ops) = (Vec::new(), Vec::new());
    for seq in 0..count {
        let (session, value) = (random.random_range(0..2), Value::Int(seq));
        let any_value = |random: &mut ChaCha8Rng| Value::Int(random.random_range(0..count));
        let mut seen = state(settings, &applied[..random.random_range(0..=applied.len())]).to_vec();
        if random.random_ratio(1, 10) {
            seen.push(any_value(random));
            seen.shuffle(random);
        }
        let expect = if random.random_ratio(1, 6) { seen.pop() } else { applied.last().cloned() };
        let (call, reply) = match (data, random.random()) {
            (Data::Register, true) => (Call::Read { session }, Reply::Value(seen.pop())),
            (Data::List, true) => (Call::ReadList { session }, Reply::List(seen)),
            (Data::Register, false) => {
                let reply = match random.random_range(0..10) {
                    0 => Reply::Refused,
                    1 | 2 => Reply::Found(seen.pop()),
                    _ => Reply::Written,
                };
                (Call::Cas { session, expect, value: value.clone() }, reply)
            }
            (Data::List, false) => (Call::Append { session, value: value.clone() }, Reply::Written),
        };
        if reply == Reply::Written && random.random_ratio(7, 8) {
            applied.push(value);
        }
        let start = 2 * if random.random_ratio(1, 8) { random.random_range(0..count) } else { seq };
        let outcome = match random.random_range(0..20) {
            0 => Outcome::Failed,
            1..4 => Outcome::Unknown,
            _ => Outcome::Ok { end: Time(start + random.random_range(0..5)), reply: reply.into() },
        };
        let id = OpId { worker: i64::from(random.random_ratio(1, 4)), seq: seq as u64 };
        let skew = Skew(*[0, 0, 0, 1].choose(random).expect("there are four"));
        ops.push(Op {
            id,
            call: call.into(),
            start: Time(start),
            outcome,
            skew,
            host: None,
            node: None,
            revisions: None,
        });
    }
    ops.shuffle(random);
    (settings, ops)
}
