//! An export gets the verdict of the record that it came from.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use clock::{Exchange, Local};
use history::evidence::CheckSettings;
use history::{Call, Model, NodeId, Reply, Time};
use plan::{Overrides, Plan};
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, FrameNo, Manifest, Proof, Sealed, Start, Stream,
    StreamId,
};
use verdict::{Facts, RunDir};

use crate::{check, faultline, text};

const MS: i64 = 1_000_000;
const ROUNDS: i64 = 3000;

/// Driver 0 writes a new value in each round, and driver 1, whose clock is far ahead, then reads what
/// was written `lag` rounds before.
fn record_stream(folder: &Path, driver: u32, lag: i64) -> Sealed {
    let (stream, worker) = (Stream { id: StreamId(driver), salt: 7 }, i64::from(driver));
    let local = |time: i64| Local(time + worker * 50_000 * MS);
    let exchange = |time| Exchange {
        sent: local(time),
        received: local(time + 2000),
        stamp: Time(time + 1000),
        leap_ns: 0,
    };
    let mut encoder = Encoder::new(stream, worker..worker + 1, CHUNK_BYTES);
    let mut frames = Vec::new();
    for round in 0..ROUNDS {
        encoder.exchange(exchange(round * 10 * MS));
        let (call, reply) = match driver {
            0 => (Call::Write(round.into()), Reply::Done),
            _ => (Call::Read, Reply::Saw(Some((round - lag).max(0).into()))),
        };
        let sent = (round * 10 + 1 + worker * 4) * MS;
        encoder.start(worker, &Start { key: 3, call, node: NodeId(0), is_final: false, at_home: false });
        encoder.finish(
            worker,
            &Finish {
                sent: local(sent),
                received: local(sent + MS),
                answer: Answer::Ok(reply),
                revisions: None,
            },
            &[],
        );
        frames.extend(encoder.cut().unwrap());
    }
    encoder.exchange(exchange(ROUNDS * 10 * MS));
    encoder.close();
    frames.extend(encoder.cut().unwrap());

    let name = FileName { stream, first: FrameNo(0), serial: 0 }.to_string();
    fs::write(folder.join(name), frames.iter().flat_map(|frame| frame.bytes.clone()).collect::<Vec<_>>())
        .unwrap();
    let closure =
        Closure { end: frames.last().unwrap().end, proof: Proof::Counted, at: Some(Time(ROUNDS * 20 * MS)) };
    Sealed { stream, driver: format!("driver-{driver}"), workers: worker..worker + 1, closure }
}

fn record_run(dir: &Path, lag: i64) {
    let folder = dir.join("record/recorder-0");
    fs::create_dir_all(&folder).unwrap();
    let streams = [0, 1].map(|driver| record_stream(&folder, driver, lag)).into();
    Manifest { streams, recorded: 2 * ROUNDS as u64, machines: 1, ..Manifest::default() }
        .save(&dir.join("record"))
        .unwrap();
    CheckSettings { model: Model::Register, drained: false }.save(dir).unwrap();
}

/// For each format, the exit codes of the export and of a check of it.
fn export_and_check(dir: &Path) -> [(i32, i32); 2] {
    ["jsonl", "jepsen"].map(|format| {
        let out = dir.join(format);
        (
            faultline("export", dir, &["--to", format, "--out", text(&out)]).status.code().unwrap(),
            check(&out, &[]).0,
        )
    })
}

#[test]
fn both_formats_keep_a_pass_and_a_violation() {
    for (lag, verdict) in [(0, 0), (1, 1)] {
        let dir = tempfile::tempdir().unwrap();
        record_run(dir.path(), lag);
        assert_eq!(export_and_check(dir.path()), [(0, verdict); 2]);
        assert_eq!(check(&dir.path().join("jepsen"), &[]).1["operations"], 2 * ROUNDS);
    }
}

#[test]
fn an_export_can_not_hide_a_gap() {
    let dir = tempfile::tempdir().unwrap();
    record_run(dir.path(), 0);
    let path = fs::read_dir(dir.path().join("record/recorder-0")).unwrap().next().unwrap().unwrap().path();
    let bytes = fs::read(&path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
    assert_eq!(export_and_check(dir.path()), [(4, 4); 2]);
}

#[test]
fn an_export_is_not_marked_as_drained_if_the_store_may_still_hold_a_missing_message() {
    const PLAN: &str = r#"
        store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
        workload = { model = "at-least-once-queue" }"#;
    for (drained_without, drained) in [(vec![], true), (vec![NodeId(0)], false)] {
        let dir = tempfile::tempdir().unwrap();
        record_run(dir.path(), 0);
        let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
        let facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
        RunDir::at(dir.path()).save_facts(&Facts { drained: true, drained_without, ..facts }).unwrap();
        CheckSettings { model: Model::Register, drained: true }.save(dir.path()).unwrap();
        export_and_check(dir.path());
        for (format, mark) in [("jsonl", r#""drained":true"#), ("jepsen", ":faultline/drained true")] {
            assert_eq!(
                fs::read_to_string(dir.path().join(format)).unwrap().contains(mark),
                drained,
                "{format}"
            );
        }
    }
}
