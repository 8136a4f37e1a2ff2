//! A made-up driver that remembers what it recorded, and the round trip of all of it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use clock::{Exchange, Local};
use history::{Call, Found, NodeId, OpId, Outcome, Reply, Skew, Time, Value, log, set};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use record::{
    Answer, Closure, Decoder, Encoded, Encoder, Entry, FileName, Finish, FrameNo, Frames, Manifest, Proof,
    Reading, Record, Sealed, Start, Stream, StreamId, Timed, damaged,
};

const WORKERS: i64 = 5;
/// The driver's clock is this far ahead of the truth.
const OFFSET: i64 = 50_000_000;

pub struct Script {
    pub sealed: Sealed,
    pub frames: Vec<Encoded>,
    pub ops: BTreeMap<OpId, (Start, Finish)>,
}

impl Script {
    pub fn new(id: u32, rounds: usize) -> Script {
        let rng = &mut ChaCha8Rng::seed_from_u64(id.into());
        let stream = Stream { id: StreamId(id), salt: rng.random() };
        let workers = i64::from(id) * WORKERS..i64::from(id + 1) * WORKERS;
        let (mut encoder, mut now) = (Encoder::new(stream, workers.clone(), 2000), OFFSET);
        let (mut frames, mut ops) = (Vec::new(), BTreeMap::new());
        let mut tick = |rng: &mut ChaCha8Rng| {
            now += rng.random_range(1..100_000);
            Local(now)
        };

        encoder.exchange(exchange(tick(rng), tick(rng)));
        for round in 1..=rounds {
            let begin = |worker| {
                let (start, answer) = operation(rng, encoder.next_id(worker));
                (encoder.start(worker, &start), start, answer)
            };
            let begun: Vec<_> = workers.clone().map(begin).collect();
            frames.extend(encoder.cut().unwrap());
            for (id, start, answer) in begun {
                let finish = Finish { sent: tick(rng), received: tick(rng), answer, revisions: None };
                encoder.finish(id.worker, &finish, &[]);
                ops.insert(id, (start, finish));
            }
            if round % 7 == 0 || round == rounds {
                encoder.exchange(exchange(Local(tick(rng).0 + 1000), Local(tick(rng).0 + 1000)));
                (0..100).for_each(|_| _ = tick(rng));
            }
        }
        encoder.close();
        frames.extend(encoder.cut().unwrap());

        let closure =
            Closure { end: frames.last().unwrap().end, proof: Proof::Counted, at: Some(truly(tick(rng))) };
        Script { sealed: Sealed { stream, driver: format!("driver-{id}"), workers, closure }, frames, ops }
    }

    /// Writes one copy, a file for each chunk, and returns the files.
    pub fn write(&self, folder: &Path) -> Vec<PathBuf> {
        let stream = self.sealed.stream;
        let continues = |_: &Encoded, next: &Encoded| {
            !Frames::new(stream, next.number, &next.bytes).next().unwrap().0.opens_chunk()
        };
        fs::create_dir_all(folder).unwrap();
        let write_chunk = |chunk: &[Encoded]| {
            let path = folder.join(FileName { stream, first: chunk[0].number, serial: 1 }.to_string());
            fs::write(&path, Vec::from_iter(chunk.iter().flat_map(|frame| frame.bytes.clone()))).unwrap();
            path
        };
        self.frames.chunk_by(continues).map(write_chunk).collect()
    }
}

pub fn truly(local: Local) -> Time {
    Time(local.0 - OFFSET)
}

pub fn exchange(sent: Local, received: Local) -> Exchange {
    Exchange { sent, received, stamp: truly(Local(sent.0.midpoint(received.0))), leap_ns: 0 }
}

pub fn seal(folder: &Path, scripts: &[&Script]) {
    let streams: Vec<Sealed> = scripts.iter().map(|script| script.sealed.clone()).collect();
    let recorded = scripts.iter().map(|script| script.ops.len() as u64).sum();
    Manifest { streams, recorded, machines: 1, ..Manifest::default() }.save(folder).unwrap();
}

pub fn read(folder: &Path) -> (Reading, BTreeMap<OpId, Timed>) {
    let mut ops = BTreeMap::new();
    let keep = |timed: &Timed| ops.insert(timed.op.id, timed.clone()).map_or(Ok(()), |twin| Err(twin.op.id));
    let reading = Record::open(folder).unwrap().each(keep).expect("an operation came twice");
    (reading, ops)
}

fn operation(rng: &mut ChaCha8Rng, id: OpId) -> (Start, Answer) {
    let written = if rng.random_ratio(9, 10) { id.value().into() } else { value(rng) };
    let seen = rng.random_bool(0.9).then(|| value(rng));
    let (call, reply) = match rng.random_range(0..13) {
        0 => (Call::Read, Reply::Saw(seen)),
        1 => (Call::Write(written), Reply::Done),
        2 => (Call::Delete, Reply::Done),
        3 => (Call::Cas { expect: seen, value: written }, Reply::Swapped),
        4 => (
            Call::Cas { expect: None, value: written },
            Reply::Refused(seen.map_or(Found::Null, Found::Value)),
        ),
        5 => (Call::Cas { expect: seen, value: written }, Reply::Refused(Found::Untold)),
        6 => (Call::Append(written), Reply::Done),
        7 => (Call::Enqueue(written), Reply::Done),
        8 => (Call::Dequeue, Reply::Saw(seen)),
        9 | 10 => {
            let messages = (0..rng.random_range(0..9)).map(|at| (at, Value::Int(at as i64 + (7 << 32))));
            let poll = log::Poll { partition: 0, from: 0, replica: None, is_final: false };
            let messages = messages.chain(seen.map(|seen| (rng.random(), seen))).collect();
            (log::Call::Poll(poll).into(), log::Reply::Polled { messages }.into())
        }
        // The bytes of this text are no integers, so it is not packed.
        11 => (
            set::Call::Add { value: "ééééééé".into() }.into(),
            set::Reply::Values(vec![written, "ééééééé".into()]).into(),
        ),
        _ => (Call::Read, Reply::List((0..rng.random_range(0..9)).map(Value::Int).chain(seen).collect())),
    };
    let answer = match rng.random_range(0..10) {
        0 => Answer::Failed,
        1 => Answer::Unknown,
        _ => Answer::Ok(reply),
    };
    let key = [0, 1024, 5_000_000, u64::MAX][rng.random_range(0..4)];
    (Start { key, call, node: NodeId(rng.random()), is_final: rng.random(), at_home: false }, answer)
}

fn value(rng: &mut ChaCha8Rng) -> Value {
    match rng.random_range(0..4) {
        0 => damaged(&rng.random::<[u8; 3]>()),
        1 => Value::Int([i64::MIN, -1, 0, (1 << 52) - 1, 1 << 52, i64::MAX][rng.random_range(0..6)]),
        _ => OpId { worker: rng.random_range(0..2000), seq: rng.random_range(0..500_000) }.value().into(),
    }
}

#[test]
fn every_operation_comes_back_within_bounds_that_hold() {
    let (folder, scripts) = (tempfile::tempdir().unwrap(), [0, 1, 2].map(|id| Script::new(id, 600)));
    scripts.iter().for_each(|script| _ = script.write(&folder.path().join("recorder-0")));
    seal(folder.path(), &scripts.each_ref());

    let (reading, ops) = read(folder.path());
    assert_eq!((reading.issued, reading.recorded, reading.gaps), (9000, 9000, vec![]));
    for (id, (start, finish)) in scripts.iter().flat_map(|script| &script.ops) {
        let Timed { key, op, is_final, orphan, .. } = ops[id].clone();
        assert_eq!(
            Start { key, call: op.call.clone(), node: op.node.unwrap(), is_final, ..start.clone() },
            *start
        );
        assert!(!orphan && op.skew < Skew(100_000), "{op:?}");
        assert!(op.earliest() <= truly(finish.sent).earliest(Skew(0)), "{op:?}");
        assert!(op.latest() >= truly(finish.received).latest(Skew(0)), "{op:?}");
        let answer = match op.outcome {
            Outcome::Ok { reply, .. } => Answer::Ok(reply),
            Outcome::Failed => Answer::Failed,
            Outcome::Unknown => Answer::Unknown,
        };
        assert_eq!(answer, finish.answer);
    }
}

#[test]
fn an_operation_is_fetched_as_it_is_read_and_from_its_own_chunks() {
    let (folder, script) = (tempfile::tempdir().unwrap(), Script::new(1, 300));
    let files = script.write(&folder.path().join("recorder-0"));
    seal(folder.path(), &[&script]);
    let (record, (_, ops)) = (Record::open(folder.path()).unwrap(), read(folder.path()));
    for (&id, timed) in &ops {
        assert_eq!(record.fetch(id).unwrap().as_ref(), Some(timed));
    }
    assert_eq!(record.fetch(OpId { worker: 5, seq: 300 }), Ok(None));
    assert_eq!(record.fetch(OpId { worker: 0, seq: 0 }), Ok(None));

    files[..files.len() / 2].iter().for_each(|file| fs::remove_file(file).unwrap());
    let late = OpId { worker: 5, seq: 290 };
    assert_eq!(record.fetch(late).unwrap().as_ref(), Some(&ops[&late]), "it read from the beginning");
}

#[test]
fn payloads_and_damaged_bytes_are_kept() {
    let stream = Stream { id: StreamId(0), salt: 1 };
    let mut encoder = Encoder::new(stream, 0..1, 1000);
    encoder.exchange(exchange(Local(0), Local(0)));
    encoder.start(0, &Start { key: 1, call: Call::Read, node: NodeId(0), is_final: false, at_home: false });
    let answer = Answer::Ok(Reply::Saw(Some(damaged(b"a\xff\\"))));
    encoder.finish(
        0,
        &Finish { sent: Local(1999), received: Local(2001), answer, revisions: None },
        b"payload",
    );
    let bytes = encoder.cut().unwrap().unwrap().bytes;

    let mut last = None;
    let frame = Frames::new(stream, FrameNo(0), &bytes).next().unwrap().0;
    Decoder::default().decode(frame, |entry| Ok(_ = last.replace(entry))).unwrap();
    let answer = Answer::Ok(Reply::Saw(Some(r"a\xff\\".into())));
    let finish = Finish { sent: Local(1000), received: Local(3000), answer, revisions: None };
    assert_eq!(last, Some(Entry::Finish { worker: 0, finish, payload: b"payload" }));
}

#[test]
fn a_list_costs_only_what_is_new_in_it() {
    let stream = Stream { id: StreamId(0), salt: 1 };
    let (mut encoder, mut decoder) = (Encoder::new(stream, 0..1, 1 << 20), Decoder::default());
    encoder.exchange(exchange(Local(0), Local(0)));
    let sizes = [500, 501, 400, 2000, 2000].map(|length| {
        let answer = Answer::Ok(Reply::List((0..length).map(Value::Int).collect()));
        let finish = Finish { sent: Local(0), received: Local(0), answer, revisions: None };
        encoder
            .start(0, &Start { key: 1, call: Call::Read, node: NodeId(0), is_final: false, at_home: false });
        encoder.finish(0, &finish, &[]);

        let (frame, mut last) = (encoder.cut().unwrap().unwrap(), None);
        let intact = Frames::new(stream, frame.number, &frame.bytes).next().unwrap().0;
        decoder.decode(intact, |entry| Ok(_ = last.replace(entry))).unwrap();
        assert_eq!(last, Some(Entry::Finish { worker: 0, finish, payload: &[] }));
        frame.bytes.len()
    });
    assert!(sizes[0] > 1000 && sizes[1] < 30 && sizes[2] < 30, "{sizes:?}");
}
