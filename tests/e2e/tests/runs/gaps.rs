//! What the record lacks is a gap. A gap is never a pass, and never causes a violation.
//!
//! The store is correct in all but one of these. With a driver's writes missing, the other driver's reads
//! look like values that nobody wrote, so a checker that ignored a gap would have plenty to report.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use e2e::{Links, Outcome, Run, Setup, assert_whole, check, frame_files, output, require_root};
use nix::sys::signal::Signal;
use verdict::Verdict;

const RECORDERS: [&str; 3] = ["recorder-0", "recorder-1", "recorder-2"];

type Damage = fn(&Path);

const DAMAGE: [(&str, Damage); 4] = [
    ("a flipped bit", |file| edit(file, |bytes, middle| bytes[middle] ^= 4)),
    ("half cut off", |file| edit(file, |bytes, middle| bytes.truncate(middle))),
    ("the last byte cut off", |file| edit(file, |bytes, _| bytes.truncate(bytes.len() - 1))),
    ("removal", |file| fs::remove_file(file).unwrap()),
];

fn damage_to_a_finished_record(model: &str) {
    let outcome = Setup::new(&format!("workload.model = '{model}'")).finish();
    outcome.assert_pass();
    let record = outcome.folder().join("record");
    let copies = first_stream(&record);
    let one_recorder: Vec<_> =
        copies.iter().filter(|file| file.parent() == copies[0].parent()).cloned().collect();
    for (name, damage) in DAMAGE {
        println!("{name}");
        undoing(&one_recorder, damage, || outcome.assert_pass());
        undoing(&copies, damage, || assert_found_incomplete(&outcome));
    }
    let manifests = ["manifest.json", "manifest.spare.json"].map(|name| record.join(name));
    for (_, damage) in [DAMAGE[1], DAMAGE[3]] {
        undoing(&manifests[..1], damage, || outcome.assert_pass());
        undoing(&manifests, damage, || assert_found_incomplete(&outcome));
    }
}

#[test]
fn damage_to_one_copy_costs_nothing_and_to_every_copy_is_a_gap() {
    damage_to_a_finished_record("register");
}

#[test]
fn deliveries_that_the_record_lost_are_not_messages_that_the_store_lost() {
    damage_to_a_finished_record("at-least-once-queue");
}

#[test]
fn a_violation_before_a_gap_is_still_shown() {
    let outcome = Setup::new("vars.bug = 'corrupt-value:1/5'").simulated().finish();
    outcome.assert_verdict(Verdict::Violation);
    undoing(&first_stream(&outcome.folder()), DAMAGE[2].1, || {
        let again = check(&outcome.folder());
        let the_rest = if again.keys().unknown > 0 { ", and some keys unknown" } else { "" };
        assert_eq!(
            again.headline(),
            format!("incomplete, and a violation before the gap{the_rest} (simulated)")
        );
        assert_ne!(again.violations(), []);
        assert!(again.violations().iter().all(|violation| !violation.witness.is_empty()));
    });
}

#[test]
fn every_copy_lost_in_the_middle_of_a_run() {
    let run = Setup::new("").under_load();
    let recorders = RECORDERS.map(|name| run.process(name));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGSTOP));
    first_stream(&run.folder()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGCONT));
    assert_incomplete(&run.finish());
}

#[test]
fn a_gap_is_reported_at_once_and_ends_a_long_run() {
    let run = Setup::new("workload.duration = '1h'").under_load();
    let recorders = RECORDERS.map(|name| run.process(name));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGSTOP));
    first_stream(&run.folder()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGCONT));
    run.await_progress("this run can no longer pass: the record has a gap");
    assert_incomplete(&run.finish());
}

/// The checker gives up on the frames for good, and the recorders can read them again before the seal.
#[test]
fn as_root_a_read_error_that_outlasts_the_checker_and_then_ends_is_no_gap() {
    require_root();
    let run = Setup::new("workload.duration = '1h'").under_load();
    let files = first_stream(&run.folder());
    let set_mode = |mode| {
        files.iter().for_each(|file| fs::set_permissions(file, fs::Permissions::from_mode(mode)).unwrap())
    };
    set_mode(0);
    run.await_progress("this run can no longer pass: the record has a gap");
    set_mode(0o644);
    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    assert_whole(&outcome.result);
    outcome.assert_no_violation();
    assert_eq!(check(&outcome.folder()).verdict(), outcome.verdict());
}

#[test]
fn every_copy_damaged_in_the_middle_of_a_run() {
    let run = Setup::new("").under_load();
    let recorders = RECORDERS.map(|name| run.process(name));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGSTOP));
    frame_files(&run.folder())
        .into_iter()
        .for_each(|file| edit(&file, |bytes, _| bytes.iter_mut().take(200).for_each(|byte| *byte = 0)));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGCONT));
    assert_incomplete(&run.finish());
}

/// Nobody is left who knows where its stream ended.
#[test]
fn a_driver_lost_with_every_recorder_and_their_disks() {
    let run = Setup::new("").under_load();
    let victims = RECORDERS.iter().chain(&["driver-0"]).map(|name| run.process(name)).collect::<Vec<_>>();
    victims.iter().for_each(|victim| victim.signal(Signal::SIGSTOP));
    frame_files(&run.folder()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    victims.iter().for_each(|victim| victim.kill());
    assert_incomplete(&run.finish());
}

/// It can't record a start, so it sends nothing, and the counts prove that nothing is missing.
#[test]
fn as_root_a_driver_cut_off_from_all_recorders_for_a_while() {
    let (run, links) = with_a_driver_cut_off();
    sleep(Duration::from_secs(3));
    links.heal();
    run.finish().assert_pass();
}

#[test]
fn as_root_a_driver_cut_off_from_all_recorders_until_it_gives_up() {
    let (run, links) = with_a_driver_cut_off();
    run.process("driver-0").await_end();
    links.heal();
    let outcome = run.finish();
    outcome.assert_pass();
    assert!(outcome.has_event("driver-0 on local was lost"));
}

/// Nothing is missing and the store serves at the end, but it was left alone for nearly all of the load. A busy host
/// would make that up, were there any extension.
#[test]
fn as_root_all_drivers_cut_off_for_most_of_the_load_earn_no_pass() {
    let run =
        Setup::new("workload.duration = '16s'\ntester.max_extension = '0s'").in_own_network().under_load();
    let links = Links::of(&run);
    links.cut(&RECORDERS.map(|name| links.port(&run.process(name))));
    sleep(Duration::from_secs(11));
    links.heal();
    run.finish().assert_because(Verdict::Invalid, &["the tester stalled"]);
}

/// The cut may cost half of the load. The record is in memory, so that a busy disk does not cost the other half.
fn with_a_driver_cut_off() -> (Run, Links) {
    let run = Setup::new("workload.duration = '8s'").in_memory().in_own_network().under_load();
    let links = Links::of(&run);
    let recorders = RECORDERS.map(|name| links.port(&run.process(name)));
    links.bar(&recorders);
    links.cut(&links.dialled(&run.process("driver-0"), &recorders));
    (run, links)
}

/// The load is long enough to get there at any rate, with much on record by then.
#[test]
fn recorders_that_reach_their_limit() {
    let outcome = Setup::new("tester.recorder_limit = '20 KiB'\nworkload.duration = '1m'").finish();
    assert_out_of_room(&outcome, "the recorder has reached its limit");
}

#[test]
fn as_root_recorders_whose_disk_fills_up() {
    require_root();
    let setup = Setup::new("");
    let share = r#"mount --make-rshared / && exec "$@""#;
    let run = setup.under(&["unshare", "--mount", "sh", "-c", share, "sh"]).under_load();
    // Only the run sees this disk, so the record is moved onto it and is gone when the run ends.
    let recorders = RECORDERS.map(|name| run.process(name));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGSTOP));
    let script = "cp -a record old; mount -t tmpfs -o size=1m full record; cp -a old/* record; rm -r old
                  ! cat /dev/zero >record/ballast";
    output(&mut run.command.enter("--mount", &format!("cd {:?}; {script}", run.folder())));
    recorders.iter().for_each(|recorder| recorder.signal(Signal::SIGCONT));
    assert_out_of_room(&run.finish(), "No space left");
}

#[test]
fn as_root_a_run_whose_whole_disk_fills_up_still_tells_its_verdict() {
    require_root();
    let mount = r#"mkdir run && mount -t tmpfs -o size=256m full run && exec "$@""#;
    let run = Setup::new("").under(&["unshare", "--mount", "sh", "-c", mount, "sh"]).start();
    run.await_progress("op/s");
    output(
        &mut run.command.enter("--mount", &format!("! cat /dev/zero >{:?}", run.folder().join("ballast"))),
    );
    assert_out_of_room(&run.finish(), "No space left");
}

#[test]
fn as_root_a_run_that_outgrows_its_disk_ends_with_a_whole_record() {
    require_root();
    let mount = r#"mkdir run && mount -t tmpfs -o size=256m full run && exec "$@""#;
    let setup = Setup::new("workload.duration = '60s'");
    let run = setup.under(&["unshare", "--mount", "sh", "-c", mount, "sh"]).start();
    run.await_progress("op/s");
    // A disk counts as full with 16 MiB free.
    let fill = "fallocate -l $(($(df --output=avail . | tail -1) - 17 * 1024))K ballast";
    output(&mut run.command.enter("--mount", &format!("cd {:?}; {fill}", run.folder())));
    let outcome = run.finish();
    assert_out_of_room(&outcome, "filled up");
    assert_whole(&outcome.result);
    assert!(!format!("{:?}", outcome.result.run_verdict.reasons()).contains("had a full disk"));
}

/// Incomplete, unless the counts prove that nothing is missing. Then the load stopped, which is invalid.
fn assert_out_of_room(outcome: &Outcome, cause: &str) {
    let (run_verdict, record) = (&outcome.result.run_verdict, &outcome.result.record);
    outcome.assert_no_violation();
    let is_whole = record.gaps.is_empty() && record.issued == record.recorded;
    assert_eq!(outcome.verdict(), if is_whole { Verdict::Invalid } else { Verdict::Incomplete });
    assert!(
        run_verdict.reasons().iter().any(|reason| reason.why.contains(cause)),
        "{:#?}",
        run_verdict.reasons()
    );
}

#[track_caller]
fn assert_incomplete(outcome: &Outcome) {
    outcome.assert_no_violation();
    assert_eq!(outcome.verdict(), Verdict::Incomplete, "{:#?}", outcome.result.run_verdict.reasons());
    assert!(!outcome.result.record.gaps.is_empty());
    assert_found_incomplete(outcome);
}

/// Asserts that every command that reads the folder finds it incomplete.
#[track_caller]
fn assert_found_incomplete(outcome: &Outcome) {
    let exports = ["jsonl", "jepsen"].into_iter().filter_map(|format| outcome.export(format));
    for path in [outcome.folder()].into_iter().chain(exports) {
        let run_verdict = check(&path);
        assert_eq!(
            (run_verdict.verdict(), run_verdict.violations()),
            (Verdict::Incomplete, &[][..]),
            "{path:?}"
        );
    }
    assert!(!outcome.verify(), "faultline-verify confirms a record with a gap");
}

/// Every copy of the first driver's stream.
fn first_stream(folder: &Path) -> Vec<PathBuf> {
    let is_first = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with("s0-");
    frame_files(folder).into_iter().filter(is_first).collect()
}

/// Calls `test` while `files` are damaged.
fn undoing(files: &[PathBuf], damage: Damage, test: impl FnOnce()) {
    let intact: Vec<_> = files.iter().map(|file| fs::read(file).unwrap()).collect();
    files.iter().for_each(|file| damage(file));
    test();
    files.iter().zip(intact).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
}

/// `change` is also given the middle of the file.
fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>, usize)) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    change(&mut bytes, middle);
    fs::write(file, bytes).unwrap();
}
