//! A debugger sees each event once, and the simulation goes as it would have without it.

use std::fs;
use std::process::Command;
use std::time::Duration;

use code_coverage::Functions;
use results::timeline::What;
use sim_debugger::{Findings, Inspection, ProbedProgram, Session, Until};
use sim_supervisor::*;

use crate::rig::{Programs, Rig, seconds};

/// Also returns all that the caller of the simulation could tell: when each run returned, the trace and the counters.
fn run(programs: &Programs, command: &str, seed: u64, inspection: Option<Inspection>) -> (Findings, String) {
    let mut rig = Rig::of(programs, 2, seed);
    let session = inspection.map(|inspection| Session::attach(inspection, &mut rig.simulation).unwrap());
    let (guest, mut returns) = (rig.spawn(0, Role::Store, command), Vec::new());
    while rig.step(seconds(1)).unwrap() {
        returns.push(rig.simulation.now());
    }
    assert_eq!(rig.exits[&guest], Exit::Code(0));
    let findings = session.map(|session| session.finish(&mut rig.simulation)).unwrap_or_default();
    assert_eq!(findings.error, None);
    let simulation = &rig.simulation;
    (
        findings,
        format!("{returns:?} {} {:x} {:?}", rig.stdout(guest), simulation.trace(), simulation.counters()),
    )
}

fn probing(programs: &Programs, names: &[&str]) -> (Inspection, Vec<u64>) {
    let path = programs.path("probed").canonicalize().unwrap();
    let functions = Functions::of(&fs::read(&path).unwrap()).unwrap();
    let entries = Vec::from_iter(names.iter().flat_map(|name| functions.entries_of(name)));
    let mut offsets = entries.clone();
    offsets.sort();
    let program = ProbedProgram { path: path.to_str().unwrap().into(), offsets, stops: Vec::new() };
    (Inspection { probes: vec![program], ..Inspection::default() }, entries)
}

#[test]
fn each_call_is_seen_once_whatever_its_first_instruction_is() {
    let programs = Programs::build(&["probed"]);
    let names = ["plain", "begins_with_atomic", "begins_with_call", "begins_with_rdtsc", "in_busy_wait"];
    let (inspection, entries) = probing(&programs, &names);
    for seed in 0..5 {
        let (findings, trace) = run(&programs, "probed", seed, Some(inspection.clone()));
        assert_eq!(trace, run(&programs, "probed", seed, None).1);
        let calls_of = |entry| findings.calls.iter().filter(move |(_, _, call)| call.offset == entry);
        assert_eq!(Vec::from_iter(entries[..4].iter().map(|&entry| calls_of(entry).count())), [30; 4]);
        assert!(calls_of(entries[4]).next().is_some());
        let of_first_thread = calls_of(entries[0]).filter(|(_, _, call)| call.thread == 100);
        assert!(of_first_thread.map(|(_, _, call)| call.registers[7]).eq(0..10));
    }
}

#[test]
fn a_stop_at_any_time_changes_nothing() {
    let programs = Programs::build(&["probed"]);
    let plain = run(&programs, "probed", 1, None).1;
    for micros in [0, 7, 100, 333, 1000, 2000, 500_000] {
        let (time, folder) = (Duration::from_micros(micros), tempfile::tempdir().unwrap());
        let [disks, cores] = ["disks", "cores"].map(|name| Some(folder.path().join(name)));
        let inspection = Inspection {
            until: Some(Until::Time(time)),
            has_timeline: true,
            disks,
            cores,
            ..Inspection::default()
        };
        let (findings, trace) = run(&programs, "probed", 1, Some(inspection));
        assert_eq!(trace, plain);
        assert!((time..=time + MAX_OVERSHOOT).contains(&findings.stopped_at.unwrap()));
    }
}

#[test]
fn gdb_shows_the_thread_that_was_stopped_at_a_call_with_its_argument_and_the_other_threads() {
    let (programs, folder) = (Programs::build_with(&["probed"], &["-g"]), tempfile::tempdir().unwrap());
    let (mut inspection, entries) = probing(&programs, &["plain"]);
    let calls = run(&programs, "probed wait", 1, Some(inspection.clone())).0.calls;
    let (time, ..) = calls.iter().find(|(_, _, call)| (call.thread, call.registers[7]) == (100, 5)).unwrap();
    inspection.probes[0].stops = entries;
    (inspection.from, inspection.until, inspection.cores) =
        (*time, Some(Until::Call), Some(folder.path().into()));
    let (findings, _) = run(&programs, "probed wait", 1, Some(inspection));
    assert_eq!(Vec::from_iter(findings.cores.iter().map(|core| core.threads)), [2]);

    let mut gdb = Command::new("gdb");
    gdb.args(["-nx", "-batch", "-ex", "frame", "-ex", "thread apply all backtrace"]);
    let printed = gdb
        .arg(programs.path("probed"))
        .arg(&findings.cores[0].path)
        .output()
        .expect("scripts/setup installs gdb");
    let printed = String::from_utf8_lossy(&printed.stdout);
    assert!(printed.contains("#0  plain (round=round@entry=5)"), "{printed}");
    assert!(
        ["call_each (", " main (", "wait_for_ever ("].iter().all(|frame| printed.contains(frame)),
        "{printed}"
    );
}

#[test]
fn a_stop_at_a_log_line_saves_what_was_stored_to_a_mapping_and_the_packets_until_then() {
    let (programs, folder) = (Programs::build(&["probed"]), tempfile::tempdir().unwrap());
    let [disks, pcap] = ["disks", "pcap"].map(|name| Some(folder.path().join(name)));
    let until = Some(Until::LogLine("tore".into()));
    let inspection = Inspection { until, has_timeline: true, disks, pcap, ..Inspection::default() };
    let (findings, trace) = run(&programs, "probed store", 1, Some(inspection));
    assert_eq!(trace, run(&programs, "probed store", 1, None).1);
    assert_eq!(fs::read(folder.path().join("disks/n1/data/mapped")).unwrap(), b"kept");
    let [sent, logged] = &findings.timeline[..] else { panic!("{:#?}", findings.timeline) };
    assert!(
        matches!(&sent.what, What::Message { to, start, arrived: Some(_), .. } if to == "n2" && start == b"hello")
    );
    assert_eq!(logged.what, What::Log { line: "stored".into() });

    let capture = fs::File::open(folder.path().join("pcap")).unwrap();
    let printed = Command::new("tcpdump")
        .args(["-nr", "-"])
        .stdin(capture)
        .output()
        .expect("scripts/setup installs tcpdump");
    let printed = String::from_utf8_lossy(&printed.stdout);
    assert!(
        printed.contains("> 198.18.0.2.9: UDP, length 5") && printed.contains("udp port 9 unreachable"),
        "{printed}"
    );
}
