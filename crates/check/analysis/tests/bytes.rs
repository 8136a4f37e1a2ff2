//! The memory of a check is bounded by bytes, whatever the size of the replies and however many keys are violated.
//!
//! The allocator counts for the whole process, so the tests take turns.

use std::fs;
use std::io::{self, Cursor};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use analysis::batch::{Limits, check_file};
use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Scratch, Share, check_record};
use clock::{Exchange, Local};
use history::{Call, Model, Moment, NodeId, Op, OpId, Options, Outcome, Reply, Skew, Time, Value};
use parking_lot::Mutex;
use peak_alloc::PeakAlloc;
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, FrameNo, Manifest, Margin, Proof, Record,
    Sealed, Start, Stream, StreamId, Timed,
};
use verdict::{CheckConfig, KeyCounts, Questions};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
static TURN: Mutex<()> = Mutex::new(());

/// The result of `work` on one thread, and the most that it allocated, in MiB.
fn measure<T: Send>(work: impl FnOnce() -> T + Send) -> (T, usize) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let before = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    (pool.install(work), ALLOCATOR.peak_usage().saturating_sub(before) >> 20)
}

fn config(model: Model) -> CheckConfig {
    CheckConfig {
        model,
        all_keys_are_home_keys: false,
        key_timeout: Duration::from_secs(600),
        key_memory: 1 << 30,
        keep_certificates: false,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_secs(60),
        timeout: Duration::from_secs(1),
    }
}

/// Saves one worker's operations, 1 ms apart, and checks the record.
fn check(model: Model, steps: impl Iterator<Item = (u64, Call, Reply)>) -> (KeyCounts, usize) {
    let folder = tempfile::tempdir().unwrap();
    save(folder.path(), steps);
    let record = Record::open(folder.path()).unwrap();
    measure(|| check_record(&record, &config(model), &Questions::default(), None).unwrap().tally.keys())
}

fn save(folder: &Path, steps: impl Iterator<Item = (u64, Call, Reply)>) {
    const MS: i64 = 1_000_000;
    let stream = Stream { id: StreamId(0), salt: 7 };
    let (mut encoder, mut recorded, mut next) = (Encoder::new(stream, 0..1, CHUNK_BYTES), 0, FrameNo(0));
    fs::create_dir(folder.join("recorder-0")).unwrap();
    let mut write = |encoder: &mut Encoder| {
        let frame = encoder.cut().unwrap().unwrap();
        let name = FileName { stream, first: std::mem::replace(&mut next, frame.end.frame), serial: 0 };
        fs::write(folder.join("recorder-0").join(name.to_string()), &frame.bytes).unwrap();
        frame.end
    };
    let exchange = |now| Exchange { sent: Local(now), received: Local(now), stamp: Time(now), leap_ns: 0 };
    encoder.exchange(exchange(0));
    for (key, call, reply) in steps {
        recorded += 1;
        let now = recorded * MS;
        encoder.start(0, &Start { key, call, node: NodeId(0), is_final: false, at_home: false });
        let (sent, received) = (Local(now), Local(now + MS / 10));
        encoder.finish(0, &Finish { sent, received, answer: Answer::Ok(reply), revisions: None }, &[]);
        if recorded % 10 == 0 {
            encoder.exchange(exchange(now + MS / 2));
            write(&mut encoder);
        }
    }
    encoder.exchange(exchange((recorded + 1) * MS));
    encoder.close();
    let closure =
        Closure { end: write(&mut encoder), proof: Proof::Counted, at: Some(Time((recorded + 2) * MS)) };
    let streams = vec![Sealed { stream, driver: "driver-0".into(), workers: 0..1, closure }];
    Manifest { streams, recorded: recorded as u64, machines: 1, ..Manifest::default() }.save(folder).unwrap();
}

fn value_of(seq: u64) -> Value {
    OpId { worker: 0, seq }.value().into()
}

/// The reads take 190 MiB together.
#[test]
fn a_round_of_long_lists_has_fewer_operations() {
    let _turn = TURN.lock();
    let steps = (0..5000).flat_map(|length| {
        let list: Arc<[Value]> = (0..=length).map(|place| value_of(2 * place)).collect();
        [(0, Call::Append(value_of(2 * length)), Reply::Done), (0, Call::Read, Reply::List(list))]
    });
    let (keys, mib) = check(Model::Append, steps);
    assert!((keys.passed, keys.total) == (1, 1) && mib < 64, "{keys:?} in {mib} MiB");
}

/// The damaged values take 500 MiB together, and there were several copies of each.
#[test]
fn thousands_of_large_witnesses_are_not_held_in_memory() {
    let _turn = TURN.lock();
    let damaged = |key: u64| Reply::Saw(Some(format!("{key}{}", "x".repeat(128 << 10)).as_str().into()));
    let (keys, mib) = check(Model::Register, (0..4000).map(|key| (key, Call::Read, damaged(key))));
    assert!((keys.violated, keys.total) == (4000, 4000) && mib < 400, "{keys:?} in {mib} MiB");
}

/// The damaged values take 500 MiB together.
#[test]
fn a_key_with_thousands_of_damaged_replies_is_not_held_whole() {
    let _turn = TURN.lock();
    let damaged = |seq: u64| Reply::Saw(Some(format!("{seq}{}", "x".repeat(128 << 10)).as_str().into()));
    for (model, call) in [(Model::Register, Call::Read), (Model::AtLeastOnceQueue, Call::Dequeue)] {
        let (keys, mib) = check(model, (0..4000).map(|seq| (0, call.clone(), damaged(seq))));
        assert!((keys.violated, keys.total) == (1, 1) && mib < 300, "{model}: {keys:?} in {mib} MiB");
    }
}

/// Each message is delivered once, and damaged.
#[test]
fn a_key_whose_damaged_replies_were_left_out_is_not_fully_searched_and_has_lost_no_more() {
    let _turn = TURN.lock();
    let damaged = |seq: i64| Reply::Saw(Some(format!("{seq}{}", "x".repeat(128 << 10)).as_str().into()));
    let enqueues = (0..600).map(|seq| (0, Call::Enqueue(Value::Int(seq)), Reply::Done));
    let folder = tempfile::tempdir().unwrap();
    save(folder.path(), enqueues.chain((0..600).map(|seq| (0, Call::Dequeue, damaged(seq)))));
    let config = CheckConfig { searches_violated_keys: true, ..config(Model::AtLeastOnceQueue) };
    let questions = Questions { drained: true, ..Questions::default() };
    let tally = check_record(&Record::open(folder.path()).unwrap(), &config, &questions, None).unwrap().tally;
    let found = verdict::RunVerdict::reach(tally, Vec::new());
    assert_eq!(Vec::from_iter(found.violated_by_kind().keys().map(|kind| kind.name())), ["corrupt-value"]);
    assert_eq!(found.unsearched_keys(), 1);
}

#[test]
fn known_bug_w_83_a_checker_keeps_to_its_budget_however_many_messages_wait() {
    let _turn = TURN.lock();
    let ((), mib) = measure(|| {
        let (scratch, share) = (Scratch::new(&std::env::temp_dir(), 4 << 20), Share { index: 0, of: 1 });
        let mut shard = LiveCheck::new(config(Model::AtLeastOnceQueue), share, io::sink(), &scratch);
        let enqueue = |seq: u64| {
            let (id, call, start) = (OpId { worker: 0, seq }, Call::Enqueue(value_of(seq)), Time(seq as i64));
            let outcome = Outcome::Ok { end: start, reply: Reply::Done };
            let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
            Timed { key: 0, op, is_final: false, orphan: false, is_late: false, margin: Margin::None }
        };
        for first in (0..500_000).step_by(1000) {
            let mut arrivals = Arrivals::default();
            arrivals.add(Batch::new(1).fill(|ops| ops.extend((first..first + 1000).map(enqueue))));
            let frontier = Frontier { watermark: Moment((first + 1000).into()), gap: Moment::NEVER };
            shard.advance(frontier, arrivals.due(0, frontier)).unwrap();
        }
    });
    assert!(mib < 16, "{mib} MiB");
}

#[test]
fn known_bug_j_88_the_reads_of_a_jepsen_set_are_not_all_held_in_memory() {
    let _turn = TURN.lock();
    let (mut file, mut members) = (String::new(), String::new());
    for value in 0..3000 {
        members += &format!("{value} ");
        for (f, asked, answer) in
            [("add", &*value.to_string(), value.to_string()), ("read", "nil", format!("[{members}]"))]
        {
            file += &format!("{{:type :invoke, :process 0, :f :{f}, :value {asked}}}\n");
            file += &format!("{{:type :ok, :process 0, :f :{f}, :value {answer}}}\n");
        }
    }
    let limits = Limits { memory: 16 << 20, ..Limits::default() };
    let (checked, mib) =
        measure(|| check_file(Cursor::new(&file), &Options::default(), limits, None, &()).unwrap().0);
    assert!(checked.run_verdict.keys().passed == 1 && mib < 48, "{mib} MiB");
}
