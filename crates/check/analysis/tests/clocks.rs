//! Records whose clocks misbehave. The store's operations are given in true time, and each driver has its own clock.

use std::fs;
use std::io::{self, Cursor};
use std::path::Path;
use std::time::SystemTime;

use analysis::batch::check_file;
use analysis::streaming::{Arrivals, Batch, Ending, Frontier, LiveCheck, Recheck, Share, check_record};
use clock::{Exchange, Local};
use history::evidence::CheckSettings;
use history::{Anomaly, Call, Interval, Moment, NodeId, OpId, Reply, Time, Value, lock};
use plan::{Overrides, Plan};
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, FrameNo, Manifest, Proof, Record, Sealed, Start,
    Stream, StreamId, SuspectClocks,
};
use verdict::{Analysis, CheckConfig, Facts, Questions, Tally, Violation};

const MS: i64 = 1_000_000;
const END_MS: i64 = 12_000;

/// What a clock reads at a true time, in nanoseconds.
type Reading = fn(i64) -> i64;

struct Run {
    /// Lines of the plan.
    plan: &'static str,
    reference: Reading,
    drivers: [Reading; 2],
    /// The true time of the reference's answers, and of each way between it and a driver.
    is_answering: fn(i64) -> bool,
    delay: i64,
    /// The driver, the true start in milliseconds, the call and the reply. Each takes 0.1 ms, on one key.
    ops: Vec<(usize, i64, Call, Reply)>,
    at_home: bool,
}

impl Run {
    fn of(ops: Vec<(usize, i64, Call, Reply)>) -> Run {
        let right: Reading = |now| now;
        Run {
            plan: "",
            reference: right,
            drivers: [right; 2],
            is_answering: |_| true,
            delay: MS / 10,
            ops,
            at_home: false,
        }
    }

    fn facts(&self) -> Facts {
        let store =
            r#"store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }"#;
        let plan =
            Plan::parse(&format!("{store}\n{}", self.plan), Path::new("plan.toml"), &Overrides::default());
        Facts::new("0123456789ab".into(), plan.unwrap(), SystemTime::UNIX_EPOCH, 1)
    }

    /// The facts of a run that died with these violations, after its controller had found no excuse for them.
    fn facts_after(&self, confirmed: Vec<Violation>, clocks_are_suspect: bool) -> Facts {
        let unexcused = confirmed.iter().map(|violation| violation.kind).collect();
        Facts { confirmed, unexcused, clocks_are_suspect, ..self.facts() }
    }

    fn save_record(&self, folder: &Path) {
        fs::create_dir_all(folder.join("recorder-0")).unwrap();
        let streams = (0..2).map(|driver| self.record(driver, folder)).collect();
        Manifest { streams, recorded: self.ops.len() as u64, machines: 1, ..Manifest::default() }
            .save(folder)
            .unwrap();
    }

    fn analyse(&self, questions: &Questions) -> Analysis {
        let folder = tempfile::tempdir().unwrap();
        self.save_record(folder.path());
        let record = Record::open(folder.path()).unwrap();
        check_record(&record, &CheckConfig::of(&self.facts().plan), questions, None).unwrap()
    }

    fn record(&self, driver: usize, folder: &Path) -> Sealed {
        let (stream, worker) = (Stream { id: StreamId(driver as u32), salt: 7 }, driver as i64);
        let mut encoder = Encoder::new(stream, worker..worker + 1, CHUNK_BYTES);
        let read = |now| Local(self.drivers[driver](now));
        let mut bytes = Vec::new();
        for now in (0..=END_MS).map(|ms| ms * MS) {
            if now % (70 * MS) == 0 {
                bytes.extend(encoder.cut().unwrap().into_iter().flat_map(|frame| frame.bytes));
            }
            let stamped = now - self.delay;
            if now % (100 * MS + 2 * self.delay / MS * MS) == 0 && (self.is_answering)(now / MS) {
                let stamp = Time((self.reference)(stamped));
                encoder.exchange(Exchange {
                    sent: read(stamped - self.delay),
                    received: read(now),
                    stamp,
                    leap_ns: 0,
                });
            }
            for (.., call, reply) in self.ops.iter().filter(|op| (op.0, op.1 * MS) == (driver, now)) {
                let (call, at_home) = (call.clone(), self.at_home);
                encoder.start(worker, &Start { key: 0, call, node: NodeId(0), is_final: false, at_home });
                let (sent, received, answer) = (read(now), read(now + MS / 10), Answer::Ok(reply.clone()));
                encoder.finish(worker, &Finish { sent, received, answer, revisions: None }, &[]);
            }
        }
        encoder.close();
        let frame = encoder.cut().unwrap().unwrap();
        let name = FileName { stream, first: FrameNo(0), serial: 0 };
        bytes.extend(&frame.bytes);
        fs::write(folder.join("recorder-0").join(name.to_string()), bytes).unwrap();
        let closure = Closure { end: frame.end, proof: Proof::Counted, at: Some(Time(2 * END_MS * MS)) };
        Sealed { stream, driver: format!("driver-{driver}"), workers: worker..worker + 1, closure }
    }

    fn export(&self, for_jepsen: bool) -> Vec<u8> {
        let (folder, mut export) = (tempfile::tempdir().unwrap(), Vec::new());
        self.save_record(&folder.path().join(Record::FOLDER));
        CheckSettings { model: self.facts().plan.checked_model(), drained: false }
            .save(folder.path())
            .unwrap();
        let source = report::export::Source::open(folder.path()).unwrap();
        if for_jepsen { source.to_jepsen(&mut export) } else { source.to_jsonl(&mut export) }.unwrap();
        export
    }

    /// In JSON Lines, and in Jepsen's format.
    fn violated_keys_of_exports(&self) -> [u64; 2] {
        [false, true].map(|for_jepsen| {
            let export = Cursor::new(self.export(for_jepsen));
            check_file(export, &Default::default(), Default::default(), None, &())
                .unwrap()
                .0
                .run_verdict
                .keys()
                .violated
        })
    }

    /// Checks the key as in a night's run, whose live checker found a corrupt value when it had read `so_far`.
    fn long_key_after(&self, so_far: &Run) -> Tally {
        let open = |run: &Run| {
            let folder = tempfile::tempdir().unwrap();
            run.save_record(folder.path());
            (Record::open(folder.path()).unwrap(), folder)
        };
        let ((so_far, _kept), (record, _also_kept)) = (open(so_far), open(self));
        let check_config = CheckConfig { key_memory: 1 << 20, ..CheckConfig::of(&self.facts().plan) };
        let mut shard =
            LiveCheck::new(check_config, Share { index: 0, of: 1 }, io::sink(), &Default::default());
        let (mut recheck, mut arrivals, mut ops) =
            (Recheck::new(check_config), Arrivals::default(), Vec::new());
        let reading = record
            .each_by_time(|_, batch| {
                ops.extend(batch);
                io::Result::Ok(())
            })
            .unwrap();
        arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops)));
        for (watermark, record) in [(Time(5043 * MS).exact(), &so_far), (Moment::NEVER, &record)] {
            let frontier = Frontier { watermark, gap: Moment::NEVER };
            recheck.open(shard.advance(frontier, arrivals.due(0, frontier)).unwrap(), record).unwrap();
            arrivals.pass(frontier);
            assert_eq!(recheck.violation(0).unwrap().kind, Anomaly::CorruptValue);
        }
        let (mut analysis, others) = shard.conclude(&Questions::default()).unwrap();
        analysis.streams = reading.streams;
        let header = record.header(check_config.model);
        let ending = Ending {
            watermark: Moment::NEVER,
            drained: false,
            drained_at: Default::default(),
            operations: 864_000_000,
            header,
        };
        recheck.close(others, &ending, &record, &mut analysis, &mut io::sink()).unwrap();
        analysis.tally
    }

    /// Whether the key passed, was violated or is unknown.
    fn key(&self) -> &'static str {
        let keys = self.analyse(&Questions::default()).tally.keys();
        match (keys.passed, keys.violated, keys.unknown) {
            (1, 0, 0) => "passed",
            (0, 1, 0) => "violated",
            (0, 0, 1) => "unknown",
            _ => panic!("{keys:?}"),
        }
    }
}

/// Driver 1 writes a register, and driver 0 reads it.
fn write_and_read(write_ms: i64, read_ms: i64, sees_it: bool) -> Vec<(usize, i64, Call, Reply)> {
    let value = Value::Int(OpId { worker: 1, seq: 0 }.value());
    let saw = Reply::Saw(sees_it.then(|| value.clone()));
    vec![(1, write_ms, Call::Write(value), Reply::Done), (0, read_ms, Call::Read, saw)]
}

/// Stands still for 10 ms, and then runs twice as fast until it is right. The first time an exchange meets that.
fn stalling(now: i64) -> i64 {
    let behind = |began_ms: i64| (10 * MS - (now - (began_ms + 10) * MS).abs()).max(0);
    now - behind(990) - behind(5040)
}

#[test]
fn a_clock_that_was_caught_stalling_convicts_nobody_when_it_stalls_between_two_exchanges() {
    let run = |ops| Run { drivers: [stalling, |now| now], ..Run::of(ops) };
    assert_eq!(run(write_and_read(5045, 5050, true)).key(), "unknown");
    assert_eq!(run(write_and_read(5045, 5500, true)).key(), "passed");
}

#[test]
fn the_export_of_a_run_whose_clock_was_caught_stalling_convicts_nobody() {
    let run = |ops| Run { drivers: [stalling, |now| now], ..Run::of(ops) };
    assert_eq!(run(write_and_read(5045, 5050, true)).violated_keys_of_exports(), [0, 0]);
    assert_eq!(run(write_and_read(5045, 5500, false)).violated_keys_of_exports(), [1, 1]);
    assert_eq!(Run::of(write_and_read(5045, 5047, false)).violated_keys_of_exports(), [1, 1]);
}

/// Enough operations for several batches, of which the later ones begin before the earlier ones once they are widened.
#[test]
fn an_export_for_jepsen_keeps_its_widened_operations_in_order() {
    let reads = (200..11_000).flat_map(|ms| [0, 1].map(|driver| (driver, ms, Call::Read, Reply::Saw(None))));
    let run = Run { drivers: [stalling, |now| now], ..Run::of(reads.collect()) };
    assert_eq!(run.violated_keys_of_exports(), [0, 0]);
}

#[test]
fn the_export_of_a_lock_has_the_time_that_the_reference_did_not_count() {
    let violated_keys = |run: Run| {
        let (checked, _) =
            check_file(Cursor::new(run.export(false)), &Default::default(), Default::default(), None, &())
                .unwrap();
        checked.run_verdict.keys().violated
    };
    assert_eq!(violated_keys(two_grants(2500, 4550)), 0);
    assert_eq!(violated_keys(two_grants(6000, 7000)), 1);
}

#[test]
fn a_violation_that_was_confirmed_during_the_run_is_not_restored_once_it_is_withdrawn() {
    let seen_before_it_was_written = Run::of(write_and_read(5045, 5040, true)).analyse(&Questions::default());
    let run = Run { drivers: [stalling, |now| now], ..Run::of(write_and_read(5045, 5050, true)) };
    let facts = Facts { confirmed: seen_before_it_was_written.tally.violations().to_vec(), ..run.facts() };
    assert_eq!(facts.confirmed.len(), 1);
    assert_eq!(
        verdict::conclude(&facts, None, &run.analyse(&Questions::default())).run_verdict.keys().violated,
        0
    );
}

/// The read is placed before the write, so a checker that has not yet been given the write finds a value that nobody
/// wrote.
#[test]
fn a_value_that_was_read_too_early_by_a_stalled_clock_is_not_restored_as_corrupt() {
    let run = |ops| Run { drivers: [stalling, |now| now], ..Run::of(ops) };
    let ops = write_and_read(5045, 5050, true);
    let confirmed = run(ops[1..].to_vec()).analyse(&Questions::default()).tally.violations().to_vec();
    assert_eq!(confirmed[0].kind, Anomaly::CorruptValue);
    let run = run(ops);
    let result =
        verdict::conclude(&Facts { confirmed, ..run.facts() }, None, &run.analyse(&Questions::default()));
    assert_eq!(result.run_verdict.violations(), []);
}

#[test]
fn a_violation_is_not_restored_if_the_record_that_showed_a_stalled_clock_is_lost() {
    let run = Run::of(write_and_read(5045, 5047, false));
    let confirmed = run.analyse(&Questions::default()).tally.violations().to_vec();
    let nothing = Analysis::none(&CheckConfig::of(&run.facts().plan), &Questions::default());
    let violated_keys = |clocks_are_suspect| {
        let facts = run.facts_after(confirmed.clone(), clocks_are_suspect);
        verdict::conclude(&facts, None, &nothing).run_verdict.keys().violated
    };
    assert_eq!((violated_keys(true), violated_keys(false)), (0, 1));
}

/// How many keys are violated, if `ops` were confirmed to be illegal and a clock broke its limit in a part of the record that
/// is lost: with `ops`, and after them.
fn violated_without_the_record(ops: Vec<(usize, i64, Call, Reply)>) -> [u64; 2] {
    let run = Run::of(ops);
    let analysis = run.analyse(&Questions::default());
    let facts = run.facts_after(analysis.tally.violations().to_vec(), true);
    let nothing = Analysis::none(&CheckConfig::of(&facts.plan), &Questions::default());
    [nothing, analysis].map(|left| verdict::conclude(&facts, None, &left).run_verdict.keys().violated)
}

#[test]
fn a_value_that_is_no_payload_outlives_the_record_whatever_the_clocks_did() {
    let damaged = Reply::Saw(Some(record::damaged(b"\xff")));
    assert_eq!(violated_without_the_record(vec![(0, 5045, Call::Read, damaged)]), [1, 1]);
}

/// As [`violated_without_the_record`], where the checker went on to check under causal bounds when it saw the clock stall.
fn upheld_without_the_record(ops: Vec<(usize, i64, Call, Reply)>) -> [u64; 2] {
    let (run, folder) = (Run::of(ops), tempfile::tempdir().unwrap());
    run.save_record(folder.path());
    let (record, check_config) = (Record::open(folder.path()).unwrap(), CheckConfig::of(&run.facts().plan));
    let mut shard = LiveCheck::new(check_config, Share { index: 0, of: 1 }, io::sink(), &Default::default());
    let (mut recheck, mut arrivals, mut ops) = (Recheck::new(check_config), Arrivals::default(), Vec::new());
    let reading = record.each(|timed| {
        ops.push(timed.clone());
        io::Result::Ok(())
    });
    let mut streams = reading.unwrap().streams;
    arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops)));
    let frontier = Frontier { watermark: Time(8000 * MS).exact(), gap: Moment::NEVER };
    recheck.open(shard.advance(frontier, arrivals.due(0, frontier)).unwrap(), &record).unwrap();
    let mut confirmed = vec![recheck.violation(0).unwrap()];

    streams[0].contradictions = 1;
    let clocks = SuspectClocks::of(&streams, check_config.model).unwrap();
    assert!(recheck.has_timed_violations());
    confirmed.extend(recheck.uphold_so_far(&clocks, frontier.watermark, &record).unwrap());
    assert!(!recheck.has_timed_violations());

    let facts = run.facts_after(confirmed, true);
    [Analysis::none(&check_config, &Questions::default()), run.analyse(&Questions::default())]
        .map(|left| verdict::conclude(&facts, None, &left).run_verdict.keys().violated)
}

#[test]
fn a_violation_outlives_the_record_exactly_if_it_holds_under_causal_bounds() {
    assert_eq!(upheld_without_the_record(write_and_read(5045, 5500, false)), [1, 1]);
    assert_eq!(upheld_without_the_record(write_and_read(5045, 5047, false)), [0, 0]);
}

#[test]
fn a_violation_under_narrow_bounds_is_withdrawn_if_only_the_lost_part_of_the_record_showed_a_stalled_clock() {
    let violated_keys = |run: Run| {
        let facts = Facts { clocks_are_suspect: true, ..run.facts() };
        verdict::conclude(&facts, None, &run.analyse(&Questions::default())).run_verdict.keys().violated
    };
    assert_eq!(violated_keys(Run::of(write_and_read(5045, 5047, false))), 0);
    let widened = Run { drivers: [stalling, |now| now], ..Run::of(write_and_read(5045, 5500, false)) };
    assert_eq!(violated_keys(widened), 1);
}

#[test]
fn a_result_says_that_a_confirmed_violation_was_left_out_because_of_the_clocks() {
    let confirmed = Run::of(write_and_read(5045, 5500, false)).analyse(&Questions::default());
    let run = Run { drivers: [stalling, |now| now], ..Run::of(Vec::new()) };
    let facts = Facts { confirmed: confirmed.tally.violations().to_vec(), ..run.facts() };
    let result = verdict::conclude(&facts, None, &run.analyse(&Questions::default()));
    assert!(result.run_verdict.reasons().iter().any(|reason| reason.why.contains("drift limit")));
}

#[test]
fn a_long_keys_value_that_was_read_too_early_by_a_stalled_clock_is_not_reported_as_corrupt() {
    let later = || (5100..11_000).flat_map(|ms| [0, 1].map(|driver| (driver, ms, Call::Delete, Reply::Done)));
    let run = |ops| Run { drivers: [stalling, |now| now], ..Run::of(ops) };
    let ops = write_and_read(5045, 5050, true);
    let keys = |ops: &[_]| {
        let so_far = run(ops[ops.len() - 1..].to_vec());
        let keys = run(ops.iter().cloned().chain(later()).collect()).long_key_after(&so_far).keys();
        (keys.violated, keys.unknown)
    };
    assert_eq!(keys(&ops), (0, 1));
    assert_eq!(keys(&ops[1..]), (1, 0));
}

#[test]
fn a_key_that_is_too_long_to_hold_keeps_its_violation_exactly_if_that_holds_under_causal_bounds() {
    let value = Value::Int(OpId { worker: 1, seq: 0 }.value());
    let models = [
        ("register", Call::Write(value.clone()), Call::Read),
        ("fifo-queue", Call::Enqueue(value), Call::Dequeue),
    ];
    for (model, write, read) in models {
        let finds_nothing = |ms| (0, ms, read.clone(), Reply::Saw(None));
        let keys = |read_ms| {
            let ops = (1500..4500)
                .map(finds_nothing)
                .chain([(1, 5045, write.clone(), Reply::Done), finds_nothing(read_ms)]);
            let plan = format!("workload.model = '{model}'").leak();
            let run = Run { plan, drivers: [stalling, |now| now], ..Run::of(ops.collect()) };
            let (folder, plan) = (tempfile::tempdir().unwrap(), run.facts().plan);
            run.save_record(folder.path());
            let check_config = CheckConfig { key_memory: 256 << 10, ..CheckConfig::of(&plan) };
            let record = Record::open(folder.path()).unwrap();
            let keys =
                check_record(&record, &check_config, &Questions::default(), None).unwrap().tally.keys();
            (keys.violated, keys.unknown)
        };
        assert_eq!([keys(5500), keys(5060)], [(1, 0), (0, 1)], "{model}");
    }
}

#[test]
fn a_violation_that_holds_under_causal_bounds_is_reported_as_it_is_exported_whatever_the_clocks_did() {
    let run = Run { drivers: [stalling, |now| now], ..Run::of(write_and_read(5045, 5500, false)) };
    let (analysis, export) = (run.analyse(&Questions::default()), run.export(false));
    let lines: Vec<serde_json::Value> =
        serde_json::Deserializer::from_slice(&export).into_iter().map(Result::unwrap).collect();
    let witness = &analysis.tally.violations()[0].witness;
    assert!(witness.len() == 2 && witness.iter().all(|op| lines.contains(op)), "{witness:?} {lines:?}");
}

#[test]
fn clocks_that_keep_the_limit_still_convict_a_read_that_is_stale_by_2_ms() {
    let run =
        Run { drivers: [|now| now + now / 10_000, |now| now], ..Run::of(write_and_read(5045, 5047, false)) };
    assert_eq!(run.key(), "violated");
}

#[test]
fn a_home_key_convicts_a_brief_stale_read_whatever_its_clock_did() {
    let mut ops = write_and_read(5245, 5247, false);
    ops[1].0 = 1;
    assert_eq!(Run { drivers: [stalling; 2], at_home: true, ..Run::of(ops) }.key(), "violated");
}

/// Against such a clock the timeline seems to lose time throughout, which matters only to a model with durations.
#[test]
fn a_home_key_convicts_a_brief_stale_read_under_a_clock_that_is_always_fast() {
    let mut ops = write_and_read(5245, 5246, false);
    ops[1].0 = 1;
    assert_eq!(Run { drivers: [|now| now + now / 100; 2], at_home: true, ..Run::of(ops) }.key(), "violated");
}

/// In 100 ms this drift is less than a round trip, and the exchanges on either side of the turn agree.
#[test]
fn a_drift_that_turns_while_the_reference_is_out_of_reach_convicts_nobody() {
    let run = Run {
        drivers: [|now| now + (now - 6000 * MS).abs() / 200, |now| now],
        is_answering: |ms| !(4000..8000).contains(&ms),
        delay: MS,
        ..Run::of(write_and_read(5999, 6000, true))
    };
    assert_eq!(run.key(), "unknown");
}

/// A lease lasts 2 s, and the reference's machine is suspended from 3 s to 4 s.
fn two_grants(first_ms: i64, second_ms: i64) -> Run {
    let grant = |driver, at_ms, token| {
        (driver, at_ms, lock::Call::Acquire.into(), lock::Reply::Granted { token }.into())
    };
    Run {
        plan: r#"workload.model = "lock""#,
        reference: |now| now - (now - 3000 * MS).clamp(0, 1000 * MS),
        is_answering: |ms| !(3000..=4000).contains(&ms),
        ..Run::of(vec![grant(0, first_ms, 1), grant(1, second_ms, 2)])
    }
}

#[test]
fn time_that_the_reference_did_not_count_does_not_shorten_a_lease() {
    assert_eq!(two_grants(2500, 4550).key(), "unknown");
    assert_eq!(two_grants(6000, 7000).key(), "violated");
}

#[test]
fn a_run_is_invalid_if_a_driver_went_on_for_seconds_after_its_last_exchange() {
    let is_objected_to = |is_answering| {
        let reads = (20..1000).map(|tick| (0, 10 * tick, Call::Read, Reply::Saw(None))).collect();
        let run = Run { is_answering, ..Run::of(reads) };
        let result = verdict::conclude(&run.facts(), None, &run.analyse(&Questions::default()));
        result.run_verdict.reasons().iter().any(|reason| reason.why.contains("last exchange of clocks"))
    };
    assert!(is_objected_to(|ms| ms < 7000));
    assert!(!is_objected_to(|ms| ms < 9700));
}

/// The reference is 80 ms away, so a home key's operations are placed that much too early.
#[test]
fn a_home_key_shows_that_a_paused_node_answered_only_if_it_really_did() {
    let answered_a_pause = |read_ms| {
        let plan = r#"tester.home_keys = "all""#;
        let run = Run {
            plan,
            delay: 80 * MS,
            at_home: true,
            ..Run::of(vec![(0, read_ms, Call::Read, Reply::Saw(None))])
        };
        let mut questions = Questions::default();
        questions
            .coverage
            .stops
            .push((NodeId(0), Interval { from: Time(2000 * MS), until: Time(2900 * MS) }));
        !run.analyse(&questions).coverage.answered_stops.is_empty()
    };
    assert!(answered_a_pause(2400));
    assert!(!answered_a_pause(2905));
}
