//! Whatever is done to a driver's clock, the skew bound that is reported really held.
//!
//! Every process of a local run reads one raw clock, and a driver's error is a known function of it. So these
//! tests can undo the error, and compare each operation's bounds with true time.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use clock::{Distortion, Exchange, Local};
use e2e::{Links, Outcome, Run, Setup, check, frame_files, repository};
use history::{Header, Model, Moment, Op, OpId, Skew, Time, jsonl};
use nix::sys::signal::Signal;
use record::{Decoder, Entry, FileName, Finish, Frame, Frames, Record, Sealed, Timed};
use verdict::{RunDir, Verdict};

/// One key, so that every operation is 2 ms from the next on the same key.
const WRONG_CLOCKS: &str = r#"
    workload = { keys = 1, rate = 500 }
    tester.clock_error = { offset = "50ms", drift_ppm = 100 }
"#;

/// An operation that waited longer than that for a disk would hide the error.
#[test]
fn clocks_50_ms_apart_invent_violations_only_if_they_are_believed() {
    let outcome = Setup::new(WRONG_CLOCKS).in_memory().finish();
    outcome.assert_pass();
    let readings = Readings::of(&outcome);
    readings.assert_bounds_held();

    let raw = outcome.beside("raw.jsonl");
    readings.write_raw_history(&raw);
    assert_eq!(check(&raw).verdict(), Verdict::Violation);
}

/// Neighbouring exchanges agree at this drift and delay, so the recorded times are narrower than the causal bounds.
#[test]
fn a_loss_under_a_clock_that_breaks_the_drift_limit_is_shown_as_it_is_exported() {
    let plan = r#"
        store.nodes = 1
        store.tolerates = { damaged_disks = 0, repairs = false }
        store.command = ["sh", "-c", "rm -rf /data/*; exec faultline-refstore --node=1 --peers={{ node.address }} --data=/data"]
        workload.model = "append"
        tester = { home_keys = "none", clock_error = { drift_ppm = 5000, delay = "1ms" } }
        faults.scripts = [{ name = "forget", steps = [{ at = "1s", until = "2s", fault.kill = "n1" }] }]
    "#;
    let outcome = Setup::new(plan).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(RunDir::at(outcome.folder()).facts().unwrap().clocks_are_suspect);
    assert!(outcome.verify());

    let export = fs::read_to_string(outcome.export("jsonl").unwrap()).unwrap();
    let lines: Vec<serde_json::Value> = export.lines().map(|line| line.parse().unwrap()).collect();
    let mut shown = outcome.result.run_verdict.violations().iter().flat_map(|violation| &violation.witness);
    assert_eq!(shown.find(|op| !lines.contains(op)), None);
}

#[test]
fn a_bound_over_the_plans_limit_is_invalid() {
    let outcome = Setup::new(r#"tester.skew_limit = "1us""#).finish();
    outcome.assert_because(Verdict::Invalid, &["skew bound", "limit"]);
}

#[test]
fn stepping_a_drivers_wall_clock_changes_nothing() {
    let run = Setup::new(WRONG_CLOCKS).preloading(&repository("tests/e2e/tests/runs/step.c")).under_load();
    assert!(fs::read_to_string(run.process("driver-0").path("maps")).unwrap().contains("step.so"));
    assert_passes_within_bounds(&run.finish());
}

/// Each freeze is too short to cost it its lease, and so falls in the middle of requests and exchanges.
#[test]
fn a_driver_that_keeps_freezing_stays_within_its_bounds() {
    let run = Setup::new(WRONG_CLOCKS).under_load();
    let driver = run.process("driver-0");
    let outcome = run.finish_while(Duration::from_millis(100), |_| {
        driver.try_signal(Signal::SIGSTOP);
        sleep(Duration::from_millis(300));
        driver.try_signal(Signal::SIGCONT);
    });
    assert_passes_within_bounds(&outcome);
}

#[test]
fn a_driver_that_is_frozen_for_good_is_replaced() {
    let run = Setup::new(WRONG_CLOCKS).flags(&["--duration=8s"]).under_load();
    run.process("driver-0").signal(Signal::SIGSTOP);
    let outcome = run.finish();
    assert_passes_within_bounds(&outcome);
    assert!(outcome.has_event("driver-0 on local was lost"));
}

/// What a driver does between losing the reference and dying is timed far more loosely than the bound says.
#[test]
fn operations_that_no_exchange_confirmed_are_noted() {
    let run = Setup::new(WRONG_CLOCKS).flags(&["--duration=8s"]).under_load();
    let (driver, clocks) = (run.process("driver-0"), ["clock-0", "clock-1"].map(|name| run.process(name)));
    clocks.iter().for_each(|clock| clock.signal(Signal::SIGSTOP));
    sleep(Duration::from_secs(1));
    driver.kill();
    clocks.iter().for_each(|clock| _ = clock.try_signal(Signal::SIGCONT));
    let outcome = run.finish();
    let notes = outcome.result.run_verdict.notes();
    assert!(notes.iter().any(|note| note.contains("last exchange of clocks")), "{notes:#?}");
}

/// Each question is lost once and sent again, so it arrives late and its answer promptly. Taking the
/// middle of the round trip would be wrong by half of that delay.
#[test]
fn as_root_probes_delayed_on_the_way_out_widen_the_bound() {
    probes_delayed(|driver| format!("tcp sport {driver}"));
}

#[test]
fn as_root_probes_delayed_on_the_way_back_widen_the_bound() {
    probes_delayed(|driver| format!("tcp dport {driver}"));
}

fn probes_delayed(direction: fn(u16) -> String) {
    let run = Setup::new(WRONG_CLOCKS).in_own_network().under_load();
    let links = Links::of(&run);
    for port in probing_ports(&run, &links) {
        links.drop(&format!("{} tcp flags & psh == psh numgen inc mod 2 == 0", direction(port)));
    }
    let outcome = run.finish();
    assert_passes_within_bounds(&outcome);
    assert!(outcome.result.clock.max_skew_ns > 1_000_000, "the probes were not delayed");
}

#[test]
fn as_root_probes_that_are_cut_for_a_while_leave_a_bound_that_holds() {
    let (run, links) = with_probes_cut("8s");
    sleep(Duration::from_secs(4));
    links.heal();
    assert_passes_within_bounds(&run.finish());
}

/// Its last operations are never confirmed by an exchange, and it can't make its share of the final reads.
#[test]
fn as_root_probes_that_are_cut_for_good_invent_nothing() {
    let outcome = with_probes_cut("5s").0.finish();
    outcome.assert_no_violation();
    assert!(
        matches!(outcome.verdict(), Verdict::Pass | Verdict::Invalid),
        "{:#?}",
        outcome.result.run_verdict
    );
    Readings::of(&outcome).assert_bounds_held();
}

/// In memory, since 20 workers that wait for a busy disk to sync the record send too little of the load to
/// pass.
fn with_probes_cut(duration: &str) -> (Run, Links) {
    let run =
        Setup::new(WRONG_CLOCKS).in_memory().flags(&["--duration", duration]).in_own_network().under_load();
    let links = Links::of(&run);
    links.bar(&clock_ports(&run, &links));
    links.cut(&probing_ports(&run, &links));
    (run, links)
}

/// Those from which driver-0 asks the time.
fn probing_ports(run: &Run, links: &Links) -> Vec<u16> {
    let ports = links.dialled(&run.process("driver-0"), &clock_ports(run, links));
    assert!(!ports.is_empty(), "driver-0 follows no clock");
    ports
}

fn clock_ports(run: &Run, links: &Links) -> [u16; 2] {
    ["clock-0", "clock-1"].map(|name| links.port(&run.process(name)))
}

#[track_caller]
fn assert_passes_within_bounds(outcome: &Outcome) {
    outcome.assert_pass();
    Readings::of(outcome).assert_bounds_held();
}

#[test]
fn a_drift_far_over_the_assumed_limit_is_still_within_the_bounds() {
    let plan = r#"
        workload = { keys = 1, rate = 500 }
        tester.clock_error = { offset = "50ms", drift_ppm = 50000 }
    "#;
    assert_passes_within_bounds(&Setup::new(plan).finish());
}

/// A run's operations, each with what its driver's clock read.
struct Readings {
    ops: Vec<(Timed, Finish, Distortion)>,
    /// The least and the most that the run's timeline can be ahead of the raw clock.
    origin: (i64, i64),
}

impl Readings {
    fn of(outcome: &Outcome) -> Readings {
        let run_dir = RunDir::at(outcome.folder());
        let (plan, record) = (run_dir.facts().unwrap().plan, Record::open(&run_dir.record()).unwrap());
        let (mut finishes, mut origin) = (HashMap::new(), (i64::MIN, i64::MAX));
        for sealed in &record.manifest().unwrap().streams {
            let number = sealed.driver.strip_prefix("driver-").unwrap().parse().unwrap();
            let (offset_ns, drift) = plan.tester.clock_error.of_driver(number, plan.role_counts().drivers);
            let error = Distortion { offset_ns, drift_ppm: drift as i32 };
            let (finished, exchanges) = decode(&run_dir.record(), sealed);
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
                Entry::Event(_) | Entry::Overdue { .. } | Entry::Late { .. } | Entry::Unsent { .. } => {
                    unreachable!()
                }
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
