//! No clock is believed: whatever is done to a driver's, the bound that is reported really held.
//!
//! Every process of a local run reads one raw clock, and a driver's error is a known function of it. So
//! these tests can undo the error, and hold each operation's bounds against the truth.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;

use clock::{Distortion, Exchange, Local};
use dossier::Dossier;
use history::{Header, Model, Moment, Op, OpId, Skew, Time, jsonl};
use record::{Decoder, Entry, FileName, Finish, Frame, Frames, Record, Sealed, Timed};
use verdict::Verdict;

use crate::harness::{Outcome, Setup, frame_files};

/// One key, so that every operation is 2 ms from the next on the same key.
const WRONG_CLOCKS: &str = r#"
    workload = { keys = 1, rate = 500 }
    tester.clock_error = { offset = "50ms", drift_ppm = 100 }
"#;

#[test]
fn clocks_50_ms_apart_invent_violations_only_if_they_are_believed() {
    let outcome = Setup::new(WRONG_CLOCKS).finish();
    outcome.assert_pass();
    let readings = Readings::of(&outcome);
    readings.assert_bounds_held();

    let raw = outcome.beside("raw.jsonl");
    readings.write_raw_history(&raw);
    assert_eq!(outcome.check(&raw).verdict(), Verdict::Violation);
}

#[test]
fn a_drift_far_over_the_assumed_limit_is_still_within_the_bounds() {
    let plan = r#"
        workload = { keys = 1, rate = 500 }
        tester.clock_error = { offset = "50ms", drift_ppm = 50000 }
    "#;
    let outcome = Setup::new(plan).finish();
    outcome.assert_pass();
    Readings::of(&outcome).assert_bounds_held();
}

/// A run's operations, each with what its driver's clock read.
struct Readings {
    ops: Vec<(Timed, Finish, Distortion)>,
    /// The least and the most that the run's timeline can be ahead of the raw clock.
    origin: (i64, i64),
}

impl Readings {
    fn of(outcome: &Outcome) -> Readings {
        let dossier = Dossier::at(outcome.folder());
        let (plan, record) = (dossier.facts().unwrap().plan, Record::open(&dossier.record()).unwrap());
        let (mut finishes, mut origin) = (HashMap::new(), (i64::MIN, i64::MAX));
        for sealed in &record.manifest().unwrap().streams {
            let number = sealed.driver.strip_prefix("driver-").unwrap().parse().unwrap();
            let (offset_ns, drift) = plan.tester.clock_error.of_driver(number, plan.staff().drivers);
            let error = Distortion { offset_ns, drift_ppm: drift as i32 };
            let (finished, exchanges) = decode(&dossier.record(), sealed);
            finishes.extend(finished.into_iter().map(|(id, finish)| (id, (finish, error))));
            for Exchange { sent, received, stamp, .. } in exchanges {
                origin.0 = origin.0.max(stamp.0 - undo(error, received));
                origin.1 = origin.1.min(stamp.0 - undo(error, sent));
            }
        }
        assert!(origin.0 <= origin.1, "the drivers' clocks were not as wrong as the plan says");

        let mut ops = Vec::new();
        let with_readings = |timed: &Timed| {
            ops.extend(finishes.remove(&timed.op.id).map(|(finish, error)| (timed.clone(), finish, error)));
            anyhow::Ok(())
        };
        record.each(with_readings).unwrap();
        assert!(finishes.is_empty() && !ops.is_empty());
        Readings { ops, origin }
    }

    /// Wherever the origin really lies, each operation's bounds contain all of it.
    fn assert_bounds_held(&self) {
        for (Timed { op, .. }, finish, error) in &self.ops {
            let began = Moment((undo(*error, finish.sent) + self.origin.0).into());
            let ended = Moment((undo(*error, finish.received) + self.origin.1).into());
            assert!(op.earliest() <= began && ended <= op.latest(), "{op:?} ran from {began:?} to {ended:?}");
        }
    }

    /// The history as a tester that believed its clocks would have it.
    fn write_raw_history(&self, path: &Path) {
        let header = Header { model: Model::Register, hosts: None };
        let mut file = jsonl::Writer::new(BufWriter::new(File::create(path).unwrap()), header).unwrap();
        for (timed, finish, _) in &self.ops {
            let mut op = Op { start: Time(finish.sent.0), skew: Skew(0), host: None, ..timed.op.clone() };
            if let history::Outcome::Ok { end, .. } = &mut op.outcome {
                *end = Time(finish.received.0);
            }
            file.push(&timed.key_name(), &op).unwrap();
        }
        file.finish(false).unwrap();
    }
}

/// The outcomes and the exchanges in a stream, as its driver wrote them.
fn decode(record: &Path, sealed: &Sealed) -> (Vec<(OpId, Finish)>, Vec<Exchange>) {
    let mut frames = BTreeMap::new();
    for path in frame_files(record) {
        let name = FileName::parse(path.file_name().unwrap().to_str().unwrap()).unwrap();
        if name.stream == sealed.stream {
            let bytes = fs::read(path).unwrap();
            let intact = Frames::new(name.stream, name.first, &bytes);
            frames.extend(intact.map(|(frame, _)| (frame.number, frame.bytes.to_vec())));
        }
    }
    let (mut decoder, mut latest) = (Decoder::default(), HashMap::new());
    let (mut finishes, mut exchanges) = (Vec::new(), Vec::new());
    for (&number, bytes) in frames.range(..sealed.closure.end.frame) {
        let visit = |entry| {
            match entry {
                Entry::Start { worker, seq, .. } => {
                    latest.insert(worker, OpId { worker: sealed.workers.start + worker as i64, seq });
                }
                Entry::Finish { worker, finish, .. } => finishes.push((latest[&worker], finish)),
                Entry::Exchange(exchange) => exchanges.push(exchange),
                Entry::Checkpoint(_) | Entry::Close { .. } => {}
            }
            Ok(())
        };
        decoder.decode(Frame { number, bytes }, visit).unwrap();
    }
    (finishes, exchanges)
}

/// What the raw clock read when the distorted one read `local`. Each round shrinks the error by the drift.
fn undo(error: Distortion, local: Local) -> i64 {
    (0..16).fold(local.0, |raw, _| raw - (error.apply(raw).0 - local.0))
}
