//! Keys of a run that is too long to hold in memory. The limits are scaled down with the records.

mod further;

use std::io;
use std::time::Duration;

use analysis::KeyVerdict;
use analysis::streaming::{Arrivals, Batch, Ending, Frontier, LiveCheck, Lookup, Recheck, Share, Traffic};
use history::{
    Anomaly, Call, Found, Header, KeyHistory, Model, Moment, Op, OpId, OpSetDigest, Outcome, Reply, Skew,
    Time, Value, jsonl,
};
use record::{Margin, Timed};
use synthetic::{Flaw, MILLISECOND, Mix, Recipe};
use verdict::{Analysis, CheckConfig, Questions};

const TIME_LIMIT: Duration = Duration::from_secs(60);
/// Room for about 9,000 operations.
const KEY_MEMORY: u64 = 1 << 20;

/// One key's operations, by start.
struct InMemory(Vec<Op>);

fn timed(op: &Op) -> Timed {
    Timed { key: 0, op: op.clone(), is_final: false, orphan: false, is_late: false, margin: Margin::None }
}

impl Lookup for InMemory {
    fn fetch(&self, id: OpId, _: Moment) -> anyhow::Result<Option<Timed>> {
        Ok(self.0.iter().find(|op| op.id == id).map(timed))
    }

    fn scan(&self, _: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> anyhow::Result<()> {
        Ok(self.0.iter().try_for_each(|op| sink(&timed(op)))?)
    }

    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> anyhow::Result<()> {
        Ok(self.0.iter().try_for_each(|op| sink(&timed(op), op.earliest()))?)
    }
}

impl InMemory {
    /// One operation after another, 10 ns apart. One with no reply is unknown.
    fn in_turn(steps: impl IntoIterator<Item = (Call, Option<Reply>)>) -> InMemory {
        InMemory(
            (0..)
                .zip(steps)
                .map(|(seq, (call, reply))| op(seq, call, 10 * seq, 10 * seq + 1, reply))
                .collect(),
        )
    }

    /// Checks the key as a live checker does in a night's run, with a round at each of the `watermarks`.
    fn check(&self, model: Model, watermarks: &[i128]) -> Analysis {
        self.check_until(Moment::NEVER, model, watermarks)
    }

    fn check_until(&self, gap: Moment, model: Model, watermarks: &[i128]) -> Analysis {
        self.check_within(KEY_MEMORY, gap, model, watermarks)
    }

    fn check_within(&self, key_memory: u64, gap: Moment, model: Model, watermarks: &[i128]) -> Analysis {
        let check_config = CheckConfig {
            model,
            all_keys_are_home_keys: false,
            key_timeout: TIME_LIMIT,
            key_memory,
            keep_certificates: false,
            searches_violated_keys: true,
            payloads: Default::default(),
            duration: Duration::from_secs(6 * 3600),
            timeout: Duration::from_secs(1),
        };
        let mut shard =
            LiveCheck::new(check_config, Share { index: 0, of: 1 }, io::sink(), &Default::default());
        let (mut recheck, mut arrivals) = (Recheck::new(check_config), Arrivals::default());
        let (mut traffic, ops) = (Traffic::new(&check_config), self.0.iter().map(timed).collect::<Vec<_>>());
        traffic.note(&ops);
        arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops)));
        for watermark in watermarks.iter().copied().map(Moment).chain([Moment::NEVER]) {
            let frontier = Frontier { watermark, gap };
            recheck.open(shard.advance(frontier, arrivals.due(0, frontier)).unwrap(), self).unwrap();
            recheck.read_so_far(self).unwrap();
            arrivals.pass(frontier);
        }
        let (mut analysis, others) =
            shard.conclude(&Questions { drained: true, ..Questions::default() }).unwrap();
        analysis.merge(traffic.conclude(&Questions::default()));
        let header = Header { model, hosts: None };
        let ending = Ending {
            watermark: gap,
            drained: true,
            drained_at: Default::default(),
            operations: 864_000_000,
            header,
        };
        recheck.close(others, &ending, self, &mut analysis, &mut io::sink()).unwrap();
        analysis
    }

    #[track_caller]
    fn assert_passes(&self, model: Model, watermarks: &[i128]) {
        let tally = self.check(model, watermarks).tally;
        assert_eq!((tally.keys().passed, tally.keys().total), (1, 1), "{tally:?}");
        assert_eq!(tally.certified(), self.0.iter().map(|op| OpSetDigest::of(op.id)).sum());
    }
}

fn op(seq: i64, call: Call, start: i64, end: i64, reply: Option<Reply>) -> Op {
    let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(end), reply });
    let id = OpId { worker: 0, seq: seq as u64 };
    Op { id, call, start: Time(start), outcome, skew: Skew(0), host: None, node: None, revisions: None }
}

/// 50,000 messages, each delivered at once unless it is `lost`.
fn deliveries(lost: &[i64]) -> InMemory {
    InMemory::in_turn((0..50_000).flat_map(|value| {
        let delivered = (!lost.contains(&value)).then_some(value.into());
        [(Call::Enqueue(value.into()), Some(Reply::Done)), (Call::Dequeue, Some(Reply::Saw(delivered)))]
    }))
}

#[test]
fn an_at_least_once_queue_is_decided_however_long_it_is() {
    deliveries(&[]).assert_passes(Model::AtLeastOnceQueue, &[]);
    let Analysis { tally, writes, .. } = deliveries(&[7, 30_000, 49_999]).check(Model::AtLeastOnceQueue, &[]);
    assert_eq!((tally.keys().total, tally.violations()[0].kind, writes.lost), (1, Anomaly::LostWrite, 3));
}

#[test]
fn every_acknowledged_write_is_counted_whatever_becomes_of_its_key() {
    for (model, lost) in [Model::AtLeastOnceQueue, Model::FifoQueue].into_iter().zip([&[][..], &[7]]) {
        assert_eq!(deliveries(lost).check(model, &[]).writes.acknowledged, 50_000, "{model}");
    }
}

#[test]
fn a_group_models_acknowledged_writes_are_counted() {
    use history::{log, transaction, watch};
    let count = |model: Model, call: Call, reply: Reply| {
        InMemory::in_turn([(call, Some(reply))]).check(model, &[]).writes.acknowledged
    };
    let send = log::Call::Send(log::Send { messages: vec![(0, 1.into()), (0, 2.into())], transaction: None });
    let sent = log::Reply::Sent { offsets: vec![0, 1] };
    assert_eq!(count(log::Settings::default().into(), send.into(), sent.into()), 2);

    let update = watch::Call::Update(watch::Update { value: 1.into(), puts: vec![0], deletes: Vec::new() });
    let opening = watch::Call::Watch { keys: watch::Keys(0, 1), from: None };
    let watches = |call: watch::Call| {
        count(watch::Settings::default().into(), call.into(), watch::Reply::Revision(2).into())
    };
    assert_eq!([update, opening].map(watches), [1, 0]);

    let append =
        transaction::Call::Txn { steps: vec![transaction::Step::Append { key: 0.into(), value: 1.into() }] };
    let written = transaction::Reply { refused: false, results: vec![transaction::StepResult::Written] };
    assert_eq!(count(transaction::Settings::default().into(), append.into(), written.into()), 1);
}

/// The checker keeps only a digest of what a list held, so the change is far behind its window.
#[test]
fn a_list_that_changes_an_old_value_is_caught() {
    let last_read_sees = |values: &[i64]| {
        let append = |value: i64| (Call::Append(value.into()), Some(Reply::Done));
        let read = |values: &[i64]| {
            (Call::Read, Some(Reply::List(values.iter().copied().map(Value::Int).collect())))
        };
        let record = InMemory::in_turn([append(0), append(1), read(&[0, 1]), append(3), read(values)]);
        let keys = record.check(Model::Append, &[25, 35]).tally.keys();
        (keys.passed, keys.violated)
    };
    assert_eq!(last_read_sees(&[0, 1, 3]), (1, 0));
    for wrong in [&[1, 0, 3][..], &[0, 9, 3], &[0, 3], &[3], &[], &[0, 1, 1, 3]] {
        assert_eq!(last_read_sees(wrong), (0, 1), "{wrong:?}");
    }
}

#[test]
fn the_witness_from_a_long_run_is_minimal() {
    let swaps = [
        (None, 1016, 1025, true),
        (Some(0), 1024, 1032, true),
        (Some(1), 1032, 1040, true),
        (Some(2), 1041, 1046, true),
        (Some(3), 1057, 1065, true),
        (Some(4), 1071, 1149, true),
        (Some(4), 1075, 1080, true),
        (Some(6), 1089, 1095, false),
        (Some(5), 1097, 1103, false),
        (Some(5), 1115, 1121, false),
    ];
    let swap = |(seq, (expect, start, end, swapped)): (i64, (Option<i64>, i64, i64, bool))| {
        let reply = if swapped { Reply::Swapped } else { Reply::Refused(Found::Untold) };
        op(seq, Call::Cas { expect: expect.map(Value::Int), value: seq.into() }, start, end, Some(reply))
    };
    let record = InMemory((0..).zip(swaps).map(swap).collect());
    let (analysis, header) =
        (record.check(Model::Register, &[1047, 1114]), Header { model: Model::Register, hosts: None });
    let parse = |object| jsonl::parse_object(&header, object).unwrap().1;
    let witness: Vec<Op> = analysis.tally.violations()[0].witness.iter().map(parse).collect();
    let history = KeyHistory { model: Model::Register, drained: false, ops: &record.0 };
    for needless in &witness {
        let rest: Vec<Op> = witness.iter().filter(|op| op.id != needless.id).cloned().collect();
        assert!(verifier::confirm_witness(history, &rest, TIME_LIMIT).is_err(), "{needless:?} is needless");
    }
}

/// Two writes time out. The second lands at once and makes a swap fail, and the first lands later.
fn refusal_by_a_pending_write(found: Found, length: i64) -> InMemory {
    InMemory::in_turn((0..length).map(|seq| match seq {
        0 | 4 | 5 => (Call::Write(seq.into()), Some(Reply::Done)),
        1 | 2 => (Call::Write(seq.into()), None),
        3 => (Call::Cas { expect: Some(0.into()), value: 3.into() }, Some(Reply::Refused(found.clone()))),
        _ => (Call::Read, Some(Reply::Saw(Some(1.into())))),
    }))
}

#[test]
fn a_long_register_passes_whether_or_not_a_refusal_says_what_it_found() {
    refusal_by_a_pending_write(Found::Value(2.into()), 30_000).assert_passes(Model::Register, &[60]);
    // The shorter fits in memory, but leaves the checker no room.
    for length in [9000, 30_000] {
        refusal_by_a_pending_write(Found::Untold, length).assert_passes(Model::Register, &[60]);
    }
}

#[test]
fn long_registers_with_many_pending_writes_and_silent_refusals_pass() {
    for seed in 0..60 {
        let plain = Recipe::new(Model::Register, 12_000);
        let mut ops = Recipe {
            seed,
            found: 0.0,
            unknown: 0.05,
            landing: [0.2, 0.5, 1.0][seed as usize % 3],
            late: [20, 500][seed as usize % 2] * MILLISECOND,
            mix: Mix { delete: [0, 0, 0, 5, 5][seed as usize % 5], ..plain.mix },
            ..plain
        }
        .generate();
        ops.sort_by_key(Op::earliest);
        let watermarks: Vec<i128> = ops.iter().step_by(20).map(|op| op.earliest().0).collect();
        InMemory(ops).assert_passes(Model::Register, &watermarks);
    }
}

/// Seed 13 has more pending writes than a window has room for, and in seed 69 a refusal follows two concurrent writes.
#[test]
fn long_registers_whose_pending_writes_all_land_late_pass_in_little_memory() {
    for seed in 0..100 {
        let plain = Recipe::new(Model::Register, 12_000);
        let mix = Mix { delete: [0, 0, 0, 5, 5][seed as usize % 5], ..plain.mix };
        let mut ops =
            Recipe { seed, mix, unknown: 0.15, landing: 1.0, late: 3000 * MILLISECOND, ..plain }.generate();
        ops.sort_by_key(Op::earliest);
        let watermarks: Vec<i128> = ops.iter().step_by(20).map(|op| op.earliest().0).collect();
        let analysis =
            InMemory(ops).check_within(SMALL_KEY_MEMORY, Moment::NEVER, Model::Register, &watermarks);
        assert_eq!(analysis.tally.keys().passed, 1, "seed {seed}");
    }
}

impl InMemory {
    /// With a round for every 50 operations.
    fn check_long(mut ops: Vec<Op>, model: Model, key_memory: u64, gap: Moment) -> Analysis {
        ops.sort_by_key(Op::earliest);
        let watermarks: Vec<i128> = ops.iter().step_by(50).map(|op| op.earliest().0).collect();
        InMemory(ops).check_within(key_memory, gap, model, &watermarks)
    }
}

/// Room for 2,048 operations.
const SMALL_KEY_MEMORY: u64 = 256 << 10;

#[test]
fn a_list_or_a_queue_that_is_too_long_to_hold_gets_the_violation_of_its_whole_history() {
    let of_queues = [Flaw::Duplicate, Flaw::Lost, Flaw::Reordered, Flaw::FalseEmpty, Flaw::Corrupt];
    let of_lists = [Flaw::Duplicate, Flaw::Lost, Flaw::Reordered, Flaw::Stale, Flaw::Corrupt];
    for (model, flaws, read, write) in
        [(Model::FifoQueue, of_queues, 55, 45), (Model::Append, of_lists, 99, 1)]
    {
        for (flaw, seed) in flaws.into_iter().flat_map(|flaw| (0..6).map(move |seed| (flaw, seed))) {
            let plain = Recipe::new(model, 3000);
            let (mix, unknown) = (Mix { read, write, ..plain.mix }, [0.0, 0.01][seed as usize % 2]);
            let skew = [0, 0, MILLISECOND][seed as usize % 3];
            let mut ops = Recipe { seed, mix, unknown, skew, failed: 0.02, ..plain }.generate();
            flaw.plant(model, &mut ops);
            let [whole, long] = [1 << 30, SMALL_KEY_MEMORY]
                .map(|memory| InMemory::check_long(ops.clone(), model, memory, Moment::NEVER));
            let found = |analysis: &Analysis| {
                (analysis.tally.violations().first().map(|it| it.kind), analysis.writes.lost)
            };
            assert_eq!(found(&long), found(&whole), "{model}, {flaw:?}, seed {seed}");

            let header = Header { model, hosts: None };
            let parse = |object| jsonl::parse_object(&header, object).unwrap().1;
            let witness = Vec::from_iter(long.tally.violations()[0].witness.iter().map(parse));
            verifier::confirm_witness(KeyHistory { model, drained: true, ops: &ops }, &witness, TIME_LIMIT)
                .unwrap();
        }
    }
}

/// The window of such a backlog fits in memory only if it is not left to double.
#[test]
fn a_long_queue_passes_with_a_backlog_that_nearly_fills_its_memory() {
    let enqueue = |value: i64| (Call::Enqueue(value.into()), Some(Reply::Done));
    let dequeue = |value: i64| (Call::Dequeue, Some(Reply::Saw(Some(value.into()))));
    let flow = (0..20_000).flat_map(|value| [enqueue(value + 950), dequeue(value)]);
    let record = InMemory::in_turn((0..950).map(enqueue).chain(flow));
    record.assert_passes(Model::FifoQueue, &Vec::from_iter((0..410_000).step_by(500)));
}

/// Each witness needs an operation from the queue's first moments.
#[test]
fn a_long_queue_is_held_to_what_it_did_long_ago() {
    let enqueue = |value: i64| (Call::Enqueue(value.into()), Some(Reply::Done));
    let dequeue = |value: Option<i64>| (Call::Dequeue, Some(Reply::Saw(value.map(Value::Int))));
    let kind = |first: &[(Call, Option<Reply>)], last: &[(Call, Option<Reply>)], gap| {
        let middle = (0..3000).flat_map(|value| [enqueue(value), dequeue(Some(value))]);
        let InMemory(ops) =
            InMemory::in_turn(first.iter().cloned().chain(middle).chain(last.iter().cloned()));
        let tally = InMemory::check_long(ops, Model::FifoQueue, SMALL_KEY_MEMORY, gap).tally;
        assert!(gap < Moment::NEVER || tally.keys().unknown == 0, "{tally:?}");
        tally.violations().first().map(|violation| violation.kind)
    };
    let vanishing = [enqueue(-1), (Call::Dequeue, None)];
    for gap in [Moment::NEVER, Moment(1_000_000)] {
        assert_eq!(kind(&[], &[dequeue(Some(0))], gap), Some(Anomaly::Duplicate));
        assert_eq!(kind(&vanishing, &[dequeue(Some(-1))], gap), Some(Anomaly::Reordered));
        assert!(kind(&vanishing, &[enqueue(-2), dequeue(None)], gap).is_some());
        assert_eq!(kind(&vanishing, &[enqueue(-2), (Call::Dequeue, None), dequeue(None)], gap), None);
        assert_eq!(kind(&[(Call::Enqueue((-1).into()), None)], &[dequeue(Some(-1))], gap), None);
    }
}

#[test]
fn a_fifo_queue_that_lost_thousands_more_than_its_unknown_dequeues_took_is_violated() {
    let witness_length = |lost: i64, last: Option<i64>| {
        let enqueues = (0..lost).chain(last).map(|value| (Call::Enqueue(value.into()), Some(Reply::Done)));
        let dequeue = (Call::Dequeue, Some(Reply::Saw(last.map(Value::Int))));
        let InMemory(ops) =
            InMemory::in_turn(vec![(Call::Dequeue, None); 5000].into_iter().chain(enqueues).chain([dequeue]));
        match KeyVerdict::on(
            KeyHistory { model: Model::FifoQueue, drained: true, ops: &ops },
            &Default::default(),
        ) {
            KeyVerdict::Violated { witness, .. } => witness.len(),
            KeyVerdict::Passed { .. } => 0,
            KeyVerdict::Unknown { reason } => panic!("{reason}"),
        }
    };
    assert_eq!((witness_length(10_000, None), witness_length(10_000, Some(-1))), (5002, 5003));
    assert_eq!((witness_length(5000, None), witness_length(5000, Some(-1))), (0, 0));
}

/// Its backlog is checked again only now and then, and no round follows the gap.
#[test]
fn a_violation_behind_a_long_backlog_is_found_before_a_gap() {
    let enqueues = (0..1000i64).map(|value| (Call::Enqueue(value.into()), Some(Reply::Done)));
    let record = InMemory::in_turn(enqueues.chain([(Call::Dequeue, Some(Reply::Saw(Some((-1).into()))))]));
    assert_eq!(record.check_until(Moment(20_000), Model::FifoQueue, &[9995]).tally.keys().violated, 1);
}

#[test]
fn a_key_with_a_stale_read_is_also_reported_for_a_later_corrupt_value() {
    let write = |value: i64| (Call::Write(value.into()), Some(Reply::Done));
    let read = |value: i64| (Call::Read, Some(Reply::Saw(Some(value.into()))));
    let record = InMemory::in_turn([write(0), write(1), read(0), read(1), read(-1)]);
    let tally = record.check(Model::Register, &[25]).tally;
    assert!(tally.violations().iter().any(|violation| violation.kind == Anomaly::CorruptValue), "{tally:?}");
}

#[test]
fn the_verifier_confirms_a_witness_of_many_concurrent_enqueues() {
    let enqueue = |seq: i64| op(seq, Call::Enqueue(seq.into()), 0, 1, Some(Reply::Done));
    let dequeue =
        |seq: i64, saw| op(100 + seq, Call::Dequeue, 10 + 10 * seq, 11 + 10 * seq, Some(Reply::Saw(saw)));
    let deliveries = (0..30).map(|seq| dequeue(seq, (seq < 29).then_some(seq.into())));
    let ops: Vec<Op> = (0..30).map(enqueue).chain(deliveries).collect();
    let history = KeyHistory { model: Model::FifoQueue, drained: true, ops: &ops };
    verifier::confirm_witness(history, &ops, Duration::from_secs(10)).unwrap();
}
