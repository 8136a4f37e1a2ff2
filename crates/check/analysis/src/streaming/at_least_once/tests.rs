//! Compares the incremental check of a queue with a check of its whole history.

use std::time::Duration;

use history::{Anomaly, Call, Header, KeyHistory, Model, Op, OpSetDigest, Outcome, Reply, Skew};
use record::Timed;
use synthetic::{MILLISECOND, Recipe};

use super::*;
use crate::KeyVerdict;
use crate::streaming::recheck::{Ending, Lookup, Recheck};

const MODEL: Model = Model::AtLeastOnceQueue;
const KEY: u64 = 7;

struct InMemory(Vec<Timed>);

impl Lookup for InMemory {
    fn fetch(&self, id: OpId, _: Moment) -> anyhow::Result<Option<Timed>> {
        Ok(self.0.iter().find(|timed| timed.op.id == id).cloned())
    }

    fn scan(&self, _: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> anyhow::Result<()> {
        Ok(self.0.iter().try_for_each(sink)?)
    }
}

fn timed(key: u64, op: Op) -> Timed {
    Timed { key, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
}

fn config() -> CheckConfig {
    CheckConfig {
        all_keys_are_home_keys: false,
        timeout: Duration::from_secs(1),
        model: MODEL,
        key_timeout: Duration::from_secs(600),
        key_memory: 1 << 30,
        keep_certificates: false,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::ZERO,
    }
}

fn shard() -> QueueShard<io::Sink> {
    QueueShard::new(config(), io::sink(), &std::env::temp_dir())
}

fn advance(shard: &mut QueueShard<io::Sink>, ops: &[Timed], watermark: Moment) -> Vec<Suspect> {
    let due =
        ops.iter().rev().map(|timed| Due { key: timed.key, earliest: nanos(timed.op.earliest()), timed });
    shard.advance(Frontier { watermark, gap: Moment::NEVER }, due).unwrap()
}

/// Also returns how many violations were confirmed before the end.
fn check(mut ops: Vec<Timed>, round: usize, drained: bool) -> (Analysis, u64) {
    ops.sort_by_key(|timed| timed.op.earliest());
    let (record, mut shard, mut recheck) = (InMemory(ops), shard(), Recheck::new(config()));
    for (number, ops) in record.0.chunks(round).enumerate() {
        let watermark = record.0.get((number + 1) * round).map_or(Moment::NEVER, |next| next.op.earliest());
        recheck.open(advance(&mut shard, ops, watermark), &record).unwrap();
        recheck.read_so_far(&record).unwrap();
    }
    let confirmed_live = recheck.violated_keys();
    let (mut analysis, others) = shard.conclude(&Questions { drained, ..Questions::default() }).unwrap();
    let (header, drained_at) = (Header::of_run(MODEL, 0), Default::default());
    let ending = Ending { watermark: Moment::NEVER, drained, drained_at, operations: u64::MAX, header };
    recheck.close(others, &ending, &record, &mut analysis, &mut io::sink()).unwrap();
    if analysis.tally.keys().passed == analysis.tally.keys().total {
        assert_eq!(analysis.tally.certified(), record.0.iter().map(|it| OpSetDigest::of(it.op.id)).sum());
    }
    (analysis, confirmed_live)
}

/// Gives one dequeue the answer of another nearby, before or after it.
fn copy_an_answer(ops: &mut [Op], seed: usize) {
    let answered =
        Vec::from_iter((0..ops.len()).filter(|&at| matches!(ops[at].reply(), Some(Reply::Saw(_)))));
    let to = seed * 7919 % (answered.len() - 16) + 8;
    let answer = ops[answered[to + seed % 16 - 8]].reply().unwrap().clone();
    let Outcome::Ok { reply, .. } = &mut ops[answered[to]].outcome else { unreachable!() };
    *reply = answer;
}

#[test]
fn the_verdict_and_the_counts_are_those_of_the_whole_history() {
    let (mut verdicts, mut counted) = ([0, 0], verdict::ToleratedAnomalies::default());
    for seed in 0..1200_usize {
        let pick = |prime: usize, of: usize| ((seed * prime) >> 3) % of;
        let mut ops = Recipe {
            seed: seed as u64,
            gap: [MILLISECOND / 2, 2 * MILLISECOND, 30 * MILLISECOND][pick(31, 3)],
            latency: [MILLISECOND, 8 * MILLISECOND][pick(37, 2)],
            skew: [0, MILLISECOND / 4, 2 * MILLISECOND][pick(41, 3)],
            skew_varies: true,
            failed: 0.02,
            unknown: [0.0, 0.05][pick(43, 2)],
            ..Recipe::new(MODEL, 300)
        }
        .generate();
        (0..seed % 3).for_each(|copy| copy_an_answer(&mut ops, seed + copy));
        let early_null = |op: &Op| Op {
            id: OpId { worker: op.id.worker + 10_000, ..op.id },
            call: Call::Dequeue,
            outcome: Outcome::Ok { end: Time(op.start.0 + 1000), reply: Reply::Saw(None) },
            ..op.clone()
        };
        ops.extend(Vec::from_iter(ops.iter().step_by(20).map(early_null)));
        let drained = seed % 5 > 0;
        let whole = KeyVerdict::on(KeyHistory { model: MODEL, drained, ops: &ops }, &Default::default());
        let all = ops.iter().map(|op| timed(KEY, op.clone())).collect();
        let (Analysis { tally, tolerated_anomalies, .. }, _) = check(all, [1, 7, 1000][pick(47, 3)], drained);
        assert_eq!(tally.violations().first().map(|it| it.kind), whole.kind(), "seed {seed}");
        assert_eq!(tally.keys().passed, u64::from(whole.kind().is_none()), "seed {seed}");
        if matches!(whole.kind(), None | Some(Anomaly::LostWrite)) {
            assert_eq!(tolerated_anomalies, checker::tolerated_anomalies(&ops), "seed {seed}");
        }
        verdicts[usize::from(whole.kind().is_some())] += 1;
        counted += tolerated_anomalies;
    }
    assert!(verdicts.iter().all(|&count| count > 200), "both verdicts must be common: {verdicts:?}");
    assert!(counted.duplicates.min(counted.reorderings).min(counted.early_nulls) > 200, "{counted}");
}

fn op(seq: u64, call: Call, outcome: impl FnOnce(Time) -> Outcome) -> Op {
    let (id, start) = (OpId { worker: 0, seq }, Time(10 * seq as i64));
    let outcome = outcome(Time(start.0 + 1));
    Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None }
}

fn enqueue(seq: u64, outcome: impl FnOnce(Time) -> Outcome) -> Timed {
    timed(KEY, op(seq, Call::Enqueue((seq as i64).into()), outcome))
}

fn delivery(key: u64, seq: u64, value: Value) -> Timed {
    timed(key, op(seq, Call::Dequeue, |end| Outcome::Ok { end, reply: Reply::Saw(Some(value)) }))
}

fn acknowledged(end: Time) -> Outcome {
    Outcome::Ok { end, reply: Reply::Done }
}

/// So many messages that the first ones are on the disk by the end, at 20,010.
fn busy_night() -> impl Iterator<Item = Timed> {
    (5..10_005).flat_map(|pair| {
        [enqueue(2 * pair, acknowledged), delivery(KEY, 2 * pair + 1, (2 * pair as i64).into())]
    })
}

#[test]
fn the_first_message_is_judged_rightly_whatever_becomes_of_it_at_the_end() {
    let (taken, again) = (|| delivery(KEY, 1, 0.into()), |key| delivery(key, 20_010, 0.into()));
    for (name, ends, kind) in [
        ("late", vec![enqueue(0, acknowledged), again(KEY)], None),
        ("lost", vec![enqueue(0, acknowledged)], Some(Anomaly::LostWrite)),
        ("a duplicate", vec![enqueue(0, acknowledged), taken(), again(KEY)], None),
        ("unknown", vec![enqueue(0, |_| Outcome::Unknown), again(KEY)], None),
        ("refused", vec![enqueue(0, |_| Outcome::Failed), again(KEY)], Some(Anomaly::AbortedRead)),
        ("misplaced", vec![enqueue(0, acknowledged), taken(), again(KEY + 1)], Some(Anomaly::CorruptValue)),
        ("damaged", vec![delivery(KEY, 20_010, "garbage".into())], Some(Anomaly::CorruptValue)),
    ] {
        let (analysis, confirmed_live) = check(busy_night().chain(ends).collect(), 500, true);
        assert_eq!(analysis.tally.violations().first().map(|it| it.kind), kind, "{name}");
        assert_eq!(analysis.tally.keys().unknown, 0, "{name}");
        assert_eq!(confirmed_live, u64::from(kind.is_some() && name != "lost"), "{name}");
    }
}

#[test]
fn a_duplicate_that_is_older_than_the_watermark_is_left_to_the_whole_history() {
    let (mut shard, night) = (shard(), Vec::from_iter(busy_night()));
    advance(&mut shard, &night, Moment(300_000));
    let mut straggler = night[1].clone();
    straggler.op.id.worker = 1;
    assert!(advance(&mut shard, &[straggler], Moment::NEVER).is_empty());
    let (_, others) = shard.conclude(&Questions::default()).unwrap();
    assert!(matches!(others[..], [UnresolvedKey { key: KEY, messages: None, .. }]));
}

#[test]
fn a_resumed_check_knows_the_queues_and_suspects_only_messages_since_its_checkpoint() {
    let (mut first, mut second, mut bytes) = (shard(), shard(), Vec::new());
    advance(&mut first, &[enqueue(0, acknowledged), delivery(3, 1, 0.into())], Moment(20));
    first.save(&mut bytes);
    second.restore(&mut &bytes[..]).unwrap();
    let refusal = enqueue(2, |_| Outcome::Failed);
    assert!(advance(&mut second, &[refusal, delivery(KEY, 3, 0.into())], Moment(40)).is_empty());
    assert_eq!(advance(&mut second, &[delivery(KEY, 4, 2.into())], Moment(50)).len(), 1);
    let mut queues = Vec::from_iter(second.used_queues());
    queues.sort_unstable();
    assert_eq!(queues, [3, KEY]);
}

/// A drain that began at 15 did not find the message, which a dequeue at 30 gets.
#[test]
fn a_record_with_a_gap_shows_a_late_delivery_only_if_it_reaches_that_far() {
    let ok = |reply: Reply| move |end| Outcome::Ok { end, reply };
    let ops = [
        op(0, Call::Dequeue, ok(Reply::Saw(None))),
        op(1, Call::Enqueue(Value::Int(1)), ok(Reply::Done)),
        op(3, Call::Dequeue, ok(Reply::Saw(Some(Value::Int(1))))),
    ];
    let questions = Questions { drained_at: [(KEY, Time(15))].into(), ..Questions::default() };
    let is_shown = |until: i64| {
        let (mut shard, read) = (shard(), ops.iter().filter(|op| op.start.0 < until));
        advance(&mut shard, &Vec::from_iter(read.map(|op| timed(KEY, op.clone()))), Time(until).exact());
        shard.conclude(&questions).unwrap().0.delivered_late.contains(&KEY)
    };
    assert_eq!([5, 25, 40].map(is_shown), [false, false, true]);
}
