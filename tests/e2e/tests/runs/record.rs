//! Whatever happens to a recorder or a driver, no request reaches the store that the record lacks.

use std::fs;
use std::path::Path;

use e2e::{Links, NODES, Outcome, Process, Run, Setup, frame_files};
use nix::sys::signal::Signal;
use record::{Proof, Record};
use verdict::RunDir;

/// Long enough for a lease to run out and a successor to do some work.
const LOAD: &str = r#"workload = { rate = 1000, duration = "8s" }"#;

#[test]
fn killing_a_recorder_loses_nothing() {
    let run = Setup::new(LOAD).under_load();
    let recorder = busiest_recorder(&run);
    run.process(&recorder).kill();
    let outcome = audit(run);
    outcome.assert_pass();
    assert!(outcome.has_event(&format!("{recorder} on local was lost")));
}

#[test]
fn freezing_a_recorder_loses_nothing() {
    let run = Setup::new(LOAD).under_load();
    let recorder = busiest_recorder(&run);
    run.process(&recorder).signal(Signal::SIGSTOP);
    let outcome = audit(run);
    outcome.assert_pass();
    assert!(outcome.has_event(&format!("{recorder} on local was lost")));
}

#[test]
fn as_root_cutting_a_recorder_off_loses_nothing() {
    let run = Setup::new(LOAD).in_own_network().under_load();
    let (links, recorder) = (Links::of(&run), run.process(&busiest_recorder(&run)));
    let ports: Vec<u16> = links.sockets(&recorder).iter().map(|socket| socket.local_address.port()).collect();
    links.cut(&ports);
    audit(run).assert_pass();
}

/// It still reaches the coordination store, so it keeps its lease and is never replaced.
#[test]
fn as_root_a_recorder_that_nobody_can_reach_loses_nothing() {
    let run = Setup::new(LOAD).in_own_network().under_load();
    let links = Links::of(&run);
    links.cut(&[links.port(&run.process(&busiest_recorder(&run)))]);
    audit(run).assert_pass();
}

#[test]
fn killing_a_recorder_and_wiping_its_disk_loses_nothing() {
    let run = Setup::new(LOAD).under_load();
    let recorder = busiest_recorder(&run);
    run.process(&recorder).kill();
    fs::remove_dir_all(run.folder().join("record").join(recorder)).unwrap();
    audit(run).assert_pass();
}

#[test]
fn wiping_the_disk_under_a_running_recorder_loses_nothing() {
    let run = Setup::new(LOAD).under_load();
    wipe(&run.folder().join("record").join(busiest_recorder(&run)));
    let outcome = audit(run);
    outcome.assert_pass();
    assert_survives_the_loss_of_any_recorder(&outcome);
}

#[test]
fn killing_a_driver_leaves_its_requests_unknown_and_none_missing() {
    let run = Setup::new(r#"workload = { rate = 1000, duration = "8s", timeout = "30s" }"#).under_load();
    // A request that waits at a stopped store is certainly in flight, and is served after its driver's death.
    let (driver, stores) = (run.process("driver-0"), NODES.map(|node| run.store(node)));
    stores.iter().for_each(|store| store.hang());
    let waiting = run.wait_for("requests to wait", || Some(unanswered(&driver)).filter(|&n| n > 0));
    driver.kill();
    stores.iter().for_each(|store| store.signal(Signal::SIGCONT));
    let outcome = audit(run);
    outcome.assert_pass();

    let in_flight = outcome.result.record.in_flight_at_driver_loss;
    assert!((waiting..=10).contains(&in_flight), "{in_flight} of 10 workers in flight, {waiting} seen");
    assert!(outcome.result.load.unknown >= in_flight);
    let record = Record::open(&RunDir::at(outcome.folder()).record()).unwrap();
    let killed = record.manifest().unwrap().streams.iter().find(|sealed| sealed.driver == "driver-0");
    assert_eq!(killed.unwrap().closure.proof, Proof::Fenced);
}

/// Finishes the run, and compares the store's own count of its requests with the record.
fn audit(run: Run) -> Outcome {
    // The nodes last as long as the command does, and the verdict does not wait for it.
    run.command.signal(Signal::SIGSTOP);
    run.wait_for("the verdict", || run.folder().join("result.json").exists().then_some(()));
    let received: u64 = NODES.into_iter().map(|node| requests(&run, node)).sum();
    run.command.signal(Signal::SIGCONT);

    let outcome = run.finish();
    let (answered, recorded) = (outcome.result.load.ok, outcome.result.record.recorded);
    assert!((answered..=recorded).contains(&received), "{received} received, {recorded} recorded");
    outcome
}

fn requests(run: &Run, node: &str) -> u64 {
    let ask = r"exec 3<>/dev/tcp/198.18.0.NUMBER/6379; printf '*1\r\n$8\r\nREQUESTS\r\n' >&3; head -n 1 <&3";
    let reply = run.process(node).in_network(&ask.replace("NUMBER", &node[1..]));
    reply.trim().strip_prefix(':').unwrap().parse().unwrap()
}

/// At least how many of a driver's operations the stores owe an answer, whether or not they have read them.
/// One question to each store may be no operation, but ask who leads.
fn unanswered(driver: &Process) -> u64 {
    let is_waiting = |socket: &&str| {
        // `ss` leaves out a figure that is 0.
        let ms_since = |name| {
            let figure = socket.split_whitespace().find_map(|word| word.strip_prefix(name));
            figure.map_or(0, |figure| figure.parse::<u64>().unwrap())
        };
        ms_since("lastsnd:") < ms_since("lastrcv:")
    };
    let sockets = driver.in_network("ss --tcp --info --processes --numeric --oneline state established");
    // The nemesis shares the namespace, and has questions of its own.
    let own = sockets.lines().filter(|socket| socket.contains(&format!("pid={},", driver.pid)));
    own.filter(is_waiting).count().saturating_sub(NODES.len()) as u64
}

fn busiest_recorder(run: &Run) -> String {
    let held = |name: &String| frame_files(&run.folder().join("record").join(name)).len();
    (0..3).map(|number| format!("recorder-{number}")).max_by_key(held).unwrap()
}

fn wipe(folder: &Path) {
    let files = frame_files(folder);
    assert!(!files.is_empty());
    files.into_iter().for_each(|file| fs::remove_file(file).unwrap());
}

/// Lost copies were restored, so the finished record has two of everything again.
fn assert_survives_the_loss_of_any_recorder(outcome: &Outcome) {
    let entries = fs::read_dir(outcome.folder().join("record")).unwrap().map(|entry| entry.unwrap().path());
    for recorder in entries.filter(|path| path.is_dir()).collect::<Vec<_>>() {
        fs::rename(&recorder, outcome.beside("lost")).unwrap();
        outcome.assert_pass();
        fs::rename(outcome.beside("lost"), &recorder).unwrap();
    }
}
