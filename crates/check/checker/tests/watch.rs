//! Compares the `watch` checker with a search over every assignment of revisions to updates.
//!
//! For a longer run: `CASES=1000000 cargo test --release -p checker --test watch`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use checker::{CheckResult, Coverage, Limits};
use history::watch::{Batch, Call, Event, Keys, Poll, Reply, Revision, Settings, Update, counted};
use history::{Anomaly, Counts, KeyHistory, Moment, Op, OpId, Outcome, Skew, Time, Value};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const KEYS: u16 = 4;
const LAST_REVISION: Revision = 8;

fn history(ops: &[Op]) -> KeyHistory<'_> {
    KeyHistory { model: Settings::default().into(), drained: true, ops }
}

fn events_of(update: &Update, revision: Revision) -> impl Iterator<Item = Event> {
    let puts = update.puts.iter().map(|&key| (key, Some(update.value.clone())));
    let edits = puts.chain(update.deletes.iter().map(|&key| (key, None)));
    edits.map(move |(key, value)| Event { revision, key, value })
}

/// An operation before it is numbered. With no reply, it failed or its outcome is unknown.
struct Draft {
    call: Call,
    reply: Option<Reply>,
    failed: bool,
    start: i64,
    end: i64,
}

/// What the clients of a correct store would see. Revision `r` is written at time `4 * r`.
fn legal_drafts(random: &mut ChaCha8Rng) -> Vec<Draft> {
    let (mut drafts, mut events, mut deleted) = (Vec::new(), Vec::new(), BTreeSet::new());
    let revisions: Vec<Revision> = (1..=LAST_REVISION).collect();
    let count = random.random_range(1..=4);
    let mut revisions: Vec<Revision> = revisions.choose_multiple(random, count).copied().collect();
    revisions.sort_unstable();
    for revision in revisions {
        let count = random.random_range(1..=3);
        let keys = rand::seq::index::sample(random, KEYS.into(), count).into_iter().map(|key| key as u16);
        let (deletes, puts) = keys.partition(|&key| random.random_ratio(1, 3) && deleted.insert(key));
        let update = Update { value: Value::Int(revision as i64), puts, deletes };
        let (is_acknowledged, at) = (random.random_ratio(2, 3), 4 * revision as i64);
        let happens = is_acknowledged || random.random_ratio(2, 3);
        events.extend(events_of(&update, revision).filter(|_| happens));
        let (start, end) = (at - random.random_range(0..6), at + random.random_range(0..6));
        let reply = is_acknowledged.then_some(Reply::Revision(revision));
        drafts.push(Draft {
            call: Call::Update(update),
            reply,
            failed: !happens && random.random(),
            start,
            end,
        });
    }
    for _ in 0..random.random_range(1..=4) {
        let keys = Keys(random.random_range(0..2), random.random_range(2..=KEYS));
        let (first, from_now) = (random.random_range(1..=5), random.random_ratio(1, 5));
        let last = random.random_range(first - 1..=LAST_REVISION);
        let from = if from_now && first <= last { first + 1 } else { first };
        let is_wanted = |event: &&Event| keys.contains(event.key) && (first..=last).contains(&event.revision);
        let batch = Batch {
            events: events.iter().filter(is_wanted).cloned().collect(),
            progress: random.random_ratio(1, 3).then_some(last),
            compacted: random.random_ratio(1, 10).then_some(LAST_REVISION),
        };
        let (call, end) =
            (Call::Poll(Poll { keys, from, from_now, ask_progress: false }), 4 * last as i64 + 1);
        drafts.push(Draft { call, reply: Some(Reply::Batch(batch)), failed: false, start: end - 2, end });
    }
    drafts
}

fn change(draft: &mut Draft, random: &mut ChaCha8Rng) {
    let revision = random.random_range(1..=LAST_REVISION);
    match (&mut draft.reply, random.random_range(0..12)) {
        (_, 0) => (draft.reply, draft.failed) = (None, random.random()),
        (_, 1 | 2) => {
            let shift = random.random_range(-12..12);
            (draft.start, draft.end) = (draft.start + shift, draft.end + shift);
        }
        (Some(Reply::Revision(own)), _) => *own = revision,
        (Some(Reply::Batch(batch)), 3) => batch.progress = Some(revision),
        (Some(Reply::Batch(Batch { events, .. })), kind) if !events.is_empty() => {
            let (one, other) = (random.random_range(0..events.len()), random.random_range(0..events.len()));
            let old = events[one].revision;
            match kind {
                4 => drop(events.remove(one)),
                5 => events.retain(|event| event.revision != old),
                6 => events.insert(other, events[one].clone()),
                7 => events.swap(one, other),
                8 => events[one].key = random.random_range(0..KEYS),
                9 => events[one].value = random.random::<bool>().then_some(Value::Int(revision as i64)),
                _ => events
                    .iter_mut()
                    .filter(|event| event.revision == old)
                    .for_each(|event| event.revision = revision),
            }
        }
        _ => {}
    }
}

fn case(seed: u64, changes: u64) -> Vec<Op> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut drafts = legal_drafts(random);
    for _ in 0..changes {
        let victim = random.random_range(0..drafts.len());
        change(&mut drafts[victim], random);
    }
    drafts.shuffle(random);
    let op = |(seq, draft): (u64, Draft)| Op {
        id: OpId { worker: 0, seq },
        call: draft.call.into(),
        start: Time(draft.start),
        outcome: match draft.reply {
            Some(reply) => Outcome::Ok { end: Time(draft.end), reply: reply.into() },
            None if draft.failed => Outcome::Failed,
            None => Outcome::Unknown,
        },
        skew: Skew(random.random_range(0..4) / 3),
        host: None,
        node: None,
        revisions: None,
    };
    (0..).zip(drafts).map(op).collect()
}

type Applied<'a> = (Revision, &'a Op, &'a Update);

/// Whether the updates can be given revisions that explain every poll. The `optional` ones may have happened or not,
/// at any time.
fn is_legal(ops: &[Op], optional: &[Op]) -> bool {
    let updates = ops.iter().chain(optional).filter_map(|op| match op.call_of::<Settings>()? {
        Call::Update(update) if op.outcome != Outcome::Failed => Some((op, update)),
        _ => None,
    });
    assign(&updates.collect::<Vec<_>>(), &mut Vec::new(), ops)
}

fn assign<'a>(updates: &[(&'a Op, &'a Update)], applied: &mut Vec<Applied<'a>>, ops: &[Op]) -> bool {
    let Some((&(op, update), rest)) = updates.split_first() else { return explains(applied.clone(), ops) };
    let revisions = match op.reply_of::<Settings>() {
        Some(&Reply::Revision(revision)) => revision..=revision,
        _ if assign(rest, applied, ops) => return true,
        _ => 1..=LAST_REVISION,
    };
    revisions.into_iter().any(|revision| {
        let is_free = applied.iter().all(|other| other.0 != revision);
        applied.push((revision, op, update));
        let is_legal = is_free && assign(rest, applied, ops);
        applied.pop();
        is_legal
    })
}

/// Runs the store: applies each update as early as it can be, and compares each poll with the events so far.
fn explains(mut applied: Vec<Applied>, ops: &[Op]) -> bool {
    applied.sort_by_key(|(revision, ..)| *revision);
    let (mut now, mut feed) = (Moment::BEGINNING, Vec::new());
    for (revision, op, update) in applied {
        now = now.max(op.earliest());
        if now > op.latest() {
            return false;
        }
        feed.extend(events_of(update, revision).map(|event| (now, event)));
    }
    ops.iter().all(|op| {
        if let Some(Reply::Entries(entries)) = op.reply_of::<Settings>() {
            let mut lengths = (0..=feed.len()).filter(|&length| {
                let (before, after) = feed.split_at(length);
                before.last().is_none_or(|(at, last)| {
                    *at <= op.latest() && after.first().is_none_or(|(_, next)| next.revision > last.revision)
                })
            });
            return lengths
                .any(|length| state(feed[..length].iter().map(|(_, event)| event.clone())) == *entries);
        }
        let (Some(Call::Poll(poll)), Some(Reply::Batch(batch))) =
            (op.call_of::<Settings>(), op.reply_of::<Settings>())
        else {
            return true;
        };
        let revisions = || batch.events.iter().map(|event| event.revision);
        let first = revisions().filter(|_| poll.from_now).fold(poll.from, Revision::min);
        let last = batch.progress.or(revisions().max()).unwrap_or(0);
        let owed = feed
            .iter()
            .filter(|(_, event)| poll.keys.contains(event.key) && (first..=last).contains(&event.revision));
        batch.progress.is_none_or(|progress| progress + 1 >= poll.from)
            && revisions().is_sorted()
            && owed.clone().count() == batch.events.len()
            && owed.into_iter().all(|(at, event)| *at <= op.latest() && batch.events.contains(event))
    })
}

/// What the keys hold after these events, in order.
fn state(events: impl Iterator<Item = Event>) -> Vec<(u16, Value)> {
    let last: BTreeMap<_, _> = events.map(|event| (event.key, event.value)).collect();
    last.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

/// The anomaly, provided that the checker agrees with brute force and the verifier with the checker.
fn check_and_verify(ops: &[Op]) -> Result<Option<Anomaly>, String> {
    match (checker::check(history(ops), &Limits::default()), is_legal(ops, &[])) {
        (CheckResult::Legal { order }, true) => {
            verifier::confirm_order(history(ops), &order).map_err(|why| format!("{why}: {order:?}"))?;
            Ok(None)
        }
        (CheckResult::Illegal { kind, witness, .. }, false) => {
            let left_out = ops.iter().filter(|op| !witness.contains(op));
            let optional =
                left_out.map(|op| Op { outcome: Outcome::Unknown, start: Time(-100), ..op.clone() });
            let has_read = witness.iter().any(|op| op.call.name() == "read");
            if witness.len() > if has_read { 7 } else { 4 }
                || is_legal(&witness, &optional.collect::<Vec<_>>())
            {
                return Err(format!("the witness is too long, or other operations excuse it: {witness:#?}"));
            }
            verifier::confirm_witness(history(ops), &witness, Duration::from_secs(600))
                .map_err(|why| format!("{why}: {witness:#?}"))?;
            let needless = verifier::needless_operation(history(ops), &witness, Duration::from_secs(600));
            assert_eq!(needless, Ok(None), "{witness:#?}");
            Ok(Some(kind))
        }
        (check_result, legal) => {
            Err(format!("brute force says legal = {legal}, and the checker {check_result:?}"))
        }
    }
}

#[test]
fn the_checker_agrees_with_brute_force() {
    let cases: u64 = std::env::var("CASES").map_or(20_000, |cases| cases.parse().expect("CASES is a number"));
    let verdict = |seed| {
        let ops = case(seed, seed % 4);
        let verdict = check_and_verify(&ops)
            .unwrap_or_else(|complaint| panic!("seed {seed}: {complaint}\nin {ops:#?}"));
        assert!(seed % 4 != 0 || verdict.is_none(), "seed {seed}: a correct store was accused");
        verdict
    };
    let anomalies: Vec<Anomaly> = (0..cases).into_par_iter().filter_map(verdict).collect();
    println!("{cases} cases, {} illegal", anomalies.len());
    assert!((cases / 5..cases * 4 / 5).contains(&(anomalies.len() as u64)));
    assert_eq!(BTreeSet::from_iter(anomalies).len(), 11, "some kind of anomaly never came up");
}

/// Rule 9 is exact if every update that happened is placed, and the read shows the last. Otherwise it must blame nobody.
#[test]
fn a_read_of_keys_holds_every_update_up_to_the_newest_that_it_shows() {
    let verdict = |seed: u64| {
        let (mut ops, random) = (case(seed, 0), &mut ChaCha8Rng::seed_from_u64(seed));
        let is_exact = seed.is_multiple_of(2);
        let late = |seq, call: Call, reply: Reply| Op {
            id: OpId { worker: 1, seq },
            call: call.into(),
            start: Time(100 + 10 * seq as i64),
            outcome: Outcome::Ok { end: Time(100 + 10 * seq as i64), reply: reply.into() },
            ..case(seed, 0).remove(0)
        };
        // In these cases an update's value is its revision. With no polls, any unknown update may have happened.
        let revision = |update: &Update| if let Value::Int(own) = update.value { own as u64 } else { 0 };
        ops.retain(|op| op.call.name() == "update" && (op.is_ok() || !is_exact));
        let marker = Update { value: Value::Int(9), puts: vec![KEYS], deletes: Vec::new() };
        ops.push(late(0, Call::Update(marker), Reply::Revision(9)));
        let mut events = Vec::new();
        for op in ops.iter().filter(|op| op.outcome != Outcome::Failed) {
            let Some(Call::Update(update)) = op.call_of::<Settings>() else { continue };
            events.extend(events_of(update, revision(update)).filter(|_| op.is_ok() || seed % 4 == 1));
        }
        events.sort_by_key(|event| event.revision);
        if is_exact && events.len() > 1 && random.random() {
            events.remove(random.random_range(0..events.len() - 1));
        }
        ops.push(late(1, Call::Read { keys: Keys(0, KEYS + 1) }, Reply::Entries(state(events.into_iter()))));
        let verdict = check_and_verify(&ops).unwrap_or_else(|why| panic!("seed {seed}: {why}\nin {ops:#?}"));
        assert!(verdict.is_none() || verifier::confirm_order(history(&ops), &[]).is_err(), "seed {seed}");
        verdict
    };
    let anomalies: Vec<Anomaly> = (0..4000).into_par_iter().filter_map(verdict).collect();
    assert!(anomalies.len() > 300 && anomalies.iter().all(|&kind| kind == Anomaly::LostWrite));
}

#[test]
fn an_unknown_update_that_a_read_shows_owes_its_events() {
    let (keys, marker) = (Keys(0, 2), Update { value: Value::Int(9), puts: vec![1], deletes: Vec::new() });
    let unknown = Update { value: Value::Int(2), puts: vec![0], deletes: Vec::new() };
    let poll = |from, events: Vec<Event>, progress| {
        let call = Call::Poll(Poll { keys, from, from_now: false, ask_progress: false });
        (call, Some(Reply::Batch(Batch { events, progress: Some(progress), compacted: None })))
    };
    for (is_shown, polls, expected) in [
        (true, vec![poll(1, events_of(&unknown, 2).collect(), 3)], None),
        (true, vec![poll(1, vec![], 1), poll(3, vec![], 3)], None),
        (false, vec![poll(1, vec![], 3)], None),
        (true, vec![poll(1, vec![], 3)], Some(Anomaly::MissedEvent)),
        (true, vec![poll(1, vec![], 1), poll(1, vec![], 2), poll(3, vec![], 3)], Some(Anomaly::MissedEvent)),
    ] {
        let calls = [
            (Call::Update(unknown.clone()), None),
            (
                Call::Read { keys },
                Some(Reply::Entries(Vec::from_iter(is_shown.then_some((0, Value::Int(2)))))),
            ),
            (Call::Update(marker.clone()), Some(Reply::Revision(4))),
        ];
        assert_in_turn(calls.into_iter().chain(polls), expected);
    }

    let update = |value: i64, puts: &[u16], deletes: &[u16]| Update {
        value: value.into(),
        puts: puts.into(),
        deletes: deletes.into(),
    };
    for (entries, expected) in [(&[0, 1][..], None), (&[1], Some(Anomaly::MissedEvent))] {
        let calls = [
            (Call::Update(update(1, &[0, 1], &[])), Some(Reply::Revision(1))),
            (Call::Update(update(2, &[], &[0])), None),
            (
                Call::Read { keys },
                Some(Reply::Entries(entries.iter().map(|&key| (key, Value::Int(1))).collect())),
            ),
            (Call::Update(marker.clone()), Some(Reply::Revision(4))),
            poll(2, vec![], 3),
        ];
        assert_in_turn(calls.into_iter(), expected);
    }
}

/// Checks calls that follow one another. One with no reply is unknown.
#[track_caller]
fn assert_in_turn(calls: impl Iterator<Item = (Call, Option<Reply>)>, expected: Option<Anomaly>) {
    let ops = (0..).zip(calls).map(|(seq, (call, reply))| Op {
        id: OpId { worker: seq, seq: 0 },
        call: call.into(),
        start: Time(100 * seq),
        outcome: reply
            .map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(100 * seq), reply: reply.into() }),
        ..case(0, 0).remove(0)
    });
    let ops = Vec::from_iter(ops);
    assert_eq!(check_and_verify(&ops), Ok(expected));
    assert_eq!(verifier::confirm_order(history(&ops), &[]).is_ok(), expected.is_none());
}

#[test]
fn a_watch_may_begin_at_a_revision_only_once_its_update_has_begun() {
    for seed in 0..2000 {
        let mut ops = case(seed, 0);
        let (revision, end) = (seed % LAST_REVISION, Time((seed / LAST_REVISION % 32) as i64));
        let watch = Op {
            id: OpId { worker: 1, seq: 0 },
            call: Call::Watch { keys: Keys(0, KEYS), from: None }.into(),
            start: end,
            outcome: Outcome::Ok { end, reply: Reply::Revision(revision).into() },
            ..ops[0].clone()
        };
        let CheckResult::Legal { order } = checker::check(history(&ops), &Limits::default()) else {
            panic!()
        };
        // In these cases an update's value is its revision.
        let is_early =
            order.iter().map(|&index| &ops[index as usize]).any(|op| match op.call_of::<Settings>() {
                Some(Call::Update(Update { value: Value::Int(own), .. })) => {
                    *own as u64 <= revision && watch.precedes(op)
                }
                _ => false,
            });
        ops.push(watch);
        let confirmed = match checker::check(history(&ops), &Limits::default()) {
            CheckResult::Legal { order } if !is_early => {
                verifier::confirm_order(history(&ops), &order).is_ok()
            }
            CheckResult::Illegal { witness, .. } if is_early => {
                verifier::confirm_witness(history(&ops), &witness, Duration::from_secs(600)).is_ok()
            }
            _ => false,
        };
        assert!(confirmed, "seed {seed}");
    }
}

#[test]
fn a_store_that_withholds_what_is_checked_earns_no_pass() {
    let reasons = |changed: &str, number| {
        let (mut counts, enough) = (Counts::default(), 100);
        for name in [
            counted::UPDATES,
            counted::EVENTS,
            counted::REPLAYED_EVENTS,
            counted::PROGRESS_NOTICES,
            counted::COMPACTIONS,
        ] {
            counts.add(name, if name == changed { 0 } else { enough });
        }
        counts.add(counted::UNDELIVERED_UPDATES, number);
        let coverage = Coverage { counts: &counts, is_run: true, was_stopped: false };
        let model = history::Model::from(Settings::default());
        checker::invalid_reasons(model, &coverage).len() + model.missing_counts(&counts, None).len()
    };
    assert_eq!([reasons("", 5), reasons("", 6)], [0, 1]);
    for name in [counted::EVENTS, counted::REPLAYED_EVENTS, counted::PROGRESS_NOTICES, counted::COMPACTIONS] {
        assert_eq!(reasons(name, 0), 1, "{name}");
    }
}
