//! What a record with no manifest says of its run, by itself.

use std::path::Path;
use std::time::SystemTime;

use history::{Interval, Restore, Time};
use plan::{Overrides, Plan};
use record::{Encoder, FileName, Listed, Record, Stream, StreamId};
use results::event_log::{ControlEvent, IncidentKind, LoggedEvent, RunEvent};
use results::{Problem, StoreFailure, StoreFailureKind};
use verdict::{Facts, Load};

const LOAD_START: Time = Time(1);

fn logged(source: &str, until: i64, event: RunEvent) -> LoggedEvent {
    LoggedEvent { source: source.into(), during: Interval { from: LOAD_START, until: Time(until) }, event }
}

/// The events of one round of the controller's, which had read so many of the nemesis's.
fn round(until: i64, of_nemesis: usize, changes: Vec<ControlEvent>) -> Vec<LoggedEvent> {
    let events = [("nemesis-0".into(), of_nemesis)].into();
    let mark = ControlEvent::PrefixEnds { run: "run".into(), segments_ended: 0, events };
    let events = changes.into_iter().chain([mark]);
    events.map(|event| logged("controller-0", until, RunEvent::Control(event))).collect()
}

fn stream(id: u32) -> ControlEvent {
    let workers = i64::from(id)..i64::from(id) + 1;
    ControlEvent::Stream(Listed { stream: Stream { id: StreamId(id), salt: 0 }, workers, closure: None })
}

/// The first facts of `run`, once they have read a record with these `events`.
fn facts_from(run: &str, events: &[LoggedEvent]) -> Facts {
    let stream = Stream { id: StreamId::of_events(0), salt: 1 };
    let mut encoder = Encoder::new(stream, 0..0, record::CHUNK_BYTES);
    events.iter().for_each(|event| encoder.event(&event.to_json()));
    let (frame, folder) = (encoder.cut().unwrap().unwrap(), tempfile::tempdir().unwrap());
    let recorder = folder.path().join("recorder-0");
    std::fs::create_dir(&recorder).unwrap();
    let name = FileName { stream, first: frame.number, serial: 1 };
    std::fs::write(recorder.join(name.to_string()), frame.bytes).unwrap();

    let plan = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
    let plan = Plan::parse(plan, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new(run.into(), plan, SystemTime::UNIX_EPOCH, 1);
    facts.read_events(&Record::open(folder.path()).unwrap()).unwrap();
    facts
}

/// Two whole rounds, and a third that lacks its mark. The second depends on an event of the nemesis's.
fn rounds() -> Vec<LoggedEvent> {
    let progress =
        ControlEvent::Progress { load_ended: None, healed: None, drained_without: Vec::new(), harm: None };
    let restore = Restore { backup: Time(2), from: Time(8), until: Time(12) };
    let first = vec![stream(0), progress, ControlEvent::Restoring(Some(restore))];
    let second = vec![
        stream(1),
        ControlEvent::Restored { restore, was_read: true },
        ControlEvent::Restoring(None),
        ControlEvent::Problem(Problem::Cancelled),
    ];
    let unmarked = vec![logged("controller-0", 30, RunEvent::Control(stream(2)))];
    [round(10, 0, first), round(20, 1, second), unmarked].concat()
}

#[test]
fn the_facts_are_those_of_the_last_mark() {
    let of_nemesis = logged("nemesis-0", 15, RunEvent::incident(IncidentKind::Stall, ""));
    let facts = facts_from("run", &[rounds(), vec![of_nemesis]].concat());
    let (prefix, restores) = (facts.prefix.unwrap(), facts.journal.restores);
    assert_eq!((prefix.until, prefix.streams.len()), (Time(20), 2));
    assert_eq!((restores.finished.len(), restores.unfinished, restores.fully_read), (1, None, vec![Time(8)]));
    assert_eq!(facts.load, Some(Load { start: LOAD_START, end: None }));
    assert_eq!(facts.problems, [Problem::Cancelled]);
}

#[test]
fn a_mark_counts_for_nothing_if_an_event_before_it_is_lost() {
    let facts = facts_from("run", &rounds());
    let prefix = facts.prefix.unwrap();
    assert_eq!((prefix.until, prefix.streams.len()), (Time(10), 1));
    assert!(facts.journal.restores.unfinished.is_some() && facts.problems.is_empty());
}

#[test]
fn the_marks_of_another_run_count_for_nothing() {
    let facts = facts_from("another", &rounds());
    assert_eq!((facts.prefix, facts.load), (None, None));
}

#[test]
fn a_failed_first_start_is_in_the_record() {
    let during = Interval { from: Time(0), until: Time(0) };
    let failure = StoreFailure::new(StoreFailureKind::FirstStart, Vec::new(), during, "it exited");
    let events = round(10, 0, vec![ControlEvent::FailedFirstStart(failure.clone().into())]);
    assert_eq!(facts_from("run", &events).failed_first_start, Some(failure));
}
