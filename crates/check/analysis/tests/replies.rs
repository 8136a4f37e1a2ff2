//! Replies that came late, or that no outcome holds, judged from a record on disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use analysis::streaming::check_record;
use clock::{Exchange, Local};
use history::{Call, Interval, NodeId, Reply, Time};
use plan::{Overrides, Plan};
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, FrameNo, Manifest, Proof, Record, Sealed, Start,
    Stream, StreamId, UnrecordedValue,
};
use verdict::{CheckConfig, Obligation, Questions};

const MS: i64 = 1_000_000;

/// Saves a stream of one worker, whose number is the stream's. `write` adds its operations.
fn save_stream(folder: &Path, number: u32, write: impl FnOnce(&mut Encoder)) -> Sealed {
    let (stream, workers) = (Stream { id: StreamId(number), salt: 7 }, number.into()..i64::from(number) + 1);
    let mut encoder = Encoder::new(stream, workers.clone(), CHUNK_BYTES);
    let exchange =
        |ms| Exchange { sent: Local(ms * MS), received: Local(ms * MS), stamp: Time(ms * MS), leap_ns: 0 };
    encoder.exchange(exchange(0));
    write(&mut encoder);
    encoder.exchange(exchange(3000));
    encoder.close();
    let frame = encoder.cut().unwrap().unwrap();
    let copy = folder.join(format!("recorder-{number}"));
    fs::create_dir(&copy).unwrap();
    fs::write(copy.join(FileName { stream, first: FrameNo(0), serial: 0 }.to_string()), &frame.bytes)
        .unwrap();
    let closure = Closure { end: frame.end, proof: Proof::Counted, at: Some(Time(4000 * MS)) };
    Sealed { stream, driver: format!("driver-{number}"), workers, closure }
}

fn start(key: u64, call: Call) -> Start {
    Start { key, call, node: NodeId(0), is_final: false, at_home: false }
}

fn finish(from_ms: i64, until_ms: i64, reply: Reply) -> Finish {
    Finish {
        sent: Local(from_ms * MS),
        received: Local(until_ms * MS),
        answer: Answer::Ok(reply),
        revisions: None,
    }
}

/// 1 is overwritten by 2 before the read begins, and 2 by 3 while the read waits.
#[test]
fn a_late_read_is_checked_over_its_whole_wait_and_serves_nobody() {
    let text = r#"store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }"#;
    let plan = Plan::parse(text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    for (seen, violated) in [(1, 1), (2, 0), (3, 0)] {
        let folder = tempfile::tempdir().unwrap();
        let sealed = save_stream(folder.path(), 0, |encoder| {
            let write = |encoder: &mut Encoder, value: i64, ms| {
                encoder.start(0, &start(0, Call::Write(value.into())));
                encoder.finish(0, &finish(ms, ms + 1, Reply::Done), &[]);
            };
            write(encoder, 1, 100);
            write(encoder, 2, 200);
            encoder.start(0, &start(0, Call::Read));
            let overdue = encoder.overdue(0);
            write(encoder, 3, 1400);
            encoder.finish_late(overdue, &finish(300, 2000, Reply::Saw(Some(seen.into()))), &[]);
        });
        Manifest { streams: vec![sealed], ..Manifest::default() }.save(folder.path()).unwrap();
        let record = Record::open(folder.path()).unwrap();
        let questions = Questions {
            waits: vec![Interval { from: Time(0), until: Time(3000 * MS) }],
            ..Default::default()
        };
        let analysis = check_record(&record, &CheckConfig::of(&plan), &questions, None).unwrap();
        assert_eq!((analysis.tally.keys().violated, analysis.tally.keys().passed), (violated, 1 - violated));
        let is_served = |service| analysis.service.waits[0][&service].first_success.is_some();
        assert!(is_served(Obligation::Writes) && !is_served(Obligation::Reads));
    }
}

#[test]
fn a_value_counts_as_sent_to_its_own_key_by_any_driver_whatever_the_outcome() {
    let folder = tempfile::tempdir().unwrap();
    let write = |number: u32| {
        let call = Call::Write(i64::from(number).into());
        save_stream(folder.path(), number, |encoder| _ = encoder.start(number.into(), &start(7, call)))
    };
    Manifest { streams: vec![write(0), write(1)], ..Manifest::default() }.save(folder.path()).unwrap();
    let values = |values: &[(u64, i64)]| -> BTreeSet<_> {
        values.iter().map(|&(group, value)| UnrecordedValue { group, value, key: None }).collect()
    };
    let never_sent = |asked| analysis::never_sent(&Record::open(folder.path()).unwrap(), values(asked));
    assert_eq!(never_sent(&[(7, 0), (7, 1), (7, 2), (8, 1)]), Some(values(&[(7, 2), (8, 1)])));

    fs::remove_dir_all(folder.path().join("recorder-1")).unwrap();
    assert_eq!((never_sent(&[(7, 0)]), never_sent(&[(7, 1)])), (Some(values(&[])), None));
}

/// One driver takes a message between 300 and 400 ms. Another receives it too, and can't acknowledge it.
#[test]
fn a_failed_acknowledgement_hides_no_delivery_of_a_message_that_had_been_taken() {
    let text = r#"store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
        workload.model = "fifo-queue""#;
    let plan = Plan::parse(text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    for (began_ms, violated) in [(200, 0), (350, 0), (500, 1)] {
        let folder = tempfile::tempdir().unwrap();
        let taker = save_stream(folder.path(), 0, |encoder| {
            encoder.start(0, &start(0, Call::Enqueue(7.into())));
            encoder.finish(0, &finish(100, 101, Reply::Done), &[]);
            encoder.start(0, &start(0, Call::Dequeue));
            encoder.finish(0, &finish(300, 400, Reply::Saw(Some(7.into()))), &[]);
        });
        let other = save_stream(folder.path(), 1, |encoder| {
            encoder.start(1, &start(0, Call::Dequeue));
            encoder.finish(1, &Finish { answer: Answer::Unknown, ..finish(began_ms, 600, Reply::Done) }, &[]);
        });
        let manifest =
            Manifest { streams: vec![taker, other], recorded: 3, machines: 1, ..Manifest::default() };
        manifest.save(folder.path()).unwrap();
        let delivery =
            record::Unacknowledged { dequeue: history::OpId { worker: 1, seq: 0 }, queue: 0, value: 7 };
        let record = Record::open(folder.path()).unwrap().with_redeliveries(&[(delivery, Time(600 * MS))]);
        let tally =
            check_record(&record, &CheckConfig::of(&plan), &Questions::default(), None).unwrap().tally;
        assert_eq!((tally.keys().violated, tally.keys().passed), (violated, 1 - violated), "{began_ms}");
        assert!(tally.violations().iter().all(|it| it.kind == history::Anomaly::Duplicate));
    }
}
