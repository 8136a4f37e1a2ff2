//! What a failed run keeps for whoever has to find the cause.

use std::fs::{self, File};
use std::io::Read;
use std::process::Command;

use e2e::{Outcome, Setup, output};
use nix::sys::signal::Signal;
use results::{StoreFailure, StoreFailureKind};
use verdict::{RunDir, Verdict};

use crate::simulated::{KILL_ALL, REFSTORE, assert_replays, starting_with};

fn kept_file(outcome: &Outcome, node: &str, path: &str) -> String {
    let archive = File::open(outcome.folder().join(format!("disks/{node}.tar.zst"))).unwrap();
    let (mut archive, mut text) = (tar::Archive::new(zstd::Decoder::new(archive).unwrap()), String::new());
    let mut entry =
        archive.entries().unwrap().flatten().find(|entry| *entry.path_bytes() == *path.as_bytes()).unwrap();
    entry.read_to_string(&mut text).map(|_| text).unwrap()
}

fn missed_recovery(outcome: &Outcome) -> &StoreFailure {
    let failures = &outcome.result.store_failures;
    failures
        .iter()
        .find(|it| it.kind == StoreFailureKind::NoRecovery)
        .unwrap_or_else(|| panic!("{:#?}", outcome.result))
}

#[test]
fn the_first_violation_keeps_every_disk_before_later_faults_change_it() {
    let kills = "workload = { rate = 100, duration = '40s' }
        faults.scripts = [
            { name = 'first', start = '1s', steps = [{ at = '0s', until = '400ms', fault.kill = 'all' }] },
            { name = 'late', start = '35s', steps = [{ at = '0s', until = '400ms', fault.kill = 'all' }] }]";
    let outcome = starting_with("rm -rf /data/db; echo start >>/data/starts", kills).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.faults.len(), 2);
    for node in ["n1", "n2", "n3"] {
        assert_eq!(kept_file(&outcome, node, "data/starts"), "start\nstart\n");
    }
    assert!(outcome.result.run_verdict.notes().iter().any(|note| note.contains("kept in disks/")));
    assert_replays(&outcome);
}

#[test]
fn a_run_that_fails_fast_keeps_them_too_and_keeping_none_gives_the_same_run() {
    let run = |limit| {
        let plan = format!("{KILL_ALL}\ntester.keep_disks = '{limit}'");
        starting_with("rm -rf /data/db; echo start >>/data/starts", &plan).flags(&["--fail-fast"]).finish()
    };
    let (kept, not_kept) = (run("10 MB"), run("0 B"));
    kept.assert_verdict(Verdict::Violation);
    assert_eq!(kept_file(&kept, "n2", "data/starts"), "start\nstart\n");
    assert!(kept.result.trace == not_kept.result.trace && !not_kept.folder().join("disks").exists());
}

/// After its restart n3 logs a panic, and then so much that its last lines lack it. It never serves again.
const N3_GETS_STUCK: &str = "echo '10:00 INFO an exception was handled'
    if ! mkdir /data/ran 2>/dev/null && [ {{ node.number }} = 3 ]; then
        echo 'thread apply panicked at src/wal.rs:7:1:'; echo 'the WAL has no header'
        yes 'ERROR the channel is closed' | head -n 20000; echo 'fatal: giving up'; exec sleep 1000
    fi";

#[test]
fn a_missed_recovery_names_the_broken_node_and_its_first_fatal_line() {
    // With the second, no node serves, so only the logs tell the nodes apart.
    for others in ["", "[ -e /data/starts ] && exec sleep 1000; touch /data/starts"] {
        let plan = format!("store.ready.heal = '3s'\n{KILL_ALL}");
        let outcome = starting_with(&format!("{N3_GETS_STUCK}\n{others}"), &plan).finish();
        let (missed, line) =
            (missed_recovery(&outcome), "n3: thread apply panicked at src/wal.rs:7:1: the WAL has no header");
        assert_eq!((missed.nodes.join(" "), missed.first_fatal_line.as_deref()), ("n3".into(), Some(line)));
        assert!(missed.log[0] == line && missed.disks == ["disks/n3.tar.zst"], "{missed:#?}");
        assert!(
            fs::read_to_string(outcome.folder().join("summary.md"))
                .unwrap()
                .contains("the WAL has no header")
        );
    }
}

/// Runs a `script` in the shell of the command that a held run has `printed` for n3.
fn inside_n3(printed: &str, script: &str) -> String {
    let enter = printed.split("\nn3, at ").nth(1).unwrap().lines().nth(1).unwrap();
    output(Command::new("sh").args(["-c", &format!("{enter} -c '{script}'")]))
}

/// A value that nobody wrote is a violation however slow the host is. Only the hold can end a load of an hour in time.
#[test]
fn a_violation_ends_the_load_and_is_saved_while_its_cluster_is_held() {
    let plan = "workload = { rate = 200, duration = '1h' }";
    let run = Setup::new(plan).flags(&["--hold", "--var=bug=corrupt-value:1/5"]).start();
    run.wait_for("n3's commands", || {
        let printed = fs::read_to_string(run.folder().with_file_name("stderr")).ok()?;
        printed.split_once("\nn3, at ")?.1.contains("gdb -p").then_some(())
    });
    let saved = RunDir::at(run.folder()).result().unwrap();
    assert!(saved.run_verdict.keys().violated > 0, "{saved:#?}");
    let printed = fs::read_to_string(run.folder().with_file_name("stderr")).unwrap();
    let inside = inside_n3(&printed, "hostname; cat /proc/*/comm");
    assert!(inside.starts_with("n3\n") && inside.contains("faultline-refst"), "{inside}");

    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.run_verdict.keys().violated, saved.run_verdict.keys().violated);
}

#[test]
fn a_hung_store_has_its_stacks_kept_and_is_held_for_the_printed_command_to_enter() {
    let plan = format!(
        "store.command = ['sh', '-c', '''{N3_GETS_STUCK}\nexec {REFSTORE}''']\nstore.ready.heal = '10s'\n{KILL_ALL}"
    );
    let run = Setup::new(&plan).flags(&["--hold"]).start();
    run.await_progress("# sleep");
    let printed = fs::read_to_string(run.folder().with_file_name("stderr")).unwrap();
    let inside = inside_n3(&printed, "hostname; ls /data; cat /proc/*/comm");
    assert!(inside.starts_with("n3\ndb\nran\n") && inside.contains("sleep\n"), "{inside}");
    let attach = printed
        .lines()
        .find(|line| line.contains("# faultline-refst"))
        .unwrap()
        .replace('#', "-nx -batch -ex bt #");
    let attached = output(Command::new("sh").args(["-c", &attach]));
    assert!(attached.contains("main ()"), "{attached}");
    assert!(run.folder().join("result.json").exists());

    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    let stacks = fs::read_to_string(outcome.folder().join("logs/n3.stacks.txt")).unwrap();
    assert!(stacks.contains("(sleep)") && stacks.contains("nanosleep in "), "{stacks}");
    // On a starved host the store is not blamed, and the run is then invalid.
    let verdict = outcome.result.run_verdict.verdict();
    assert!(
        verdict != Verdict::Pass
            && (verdict == Verdict::Invalid || !outcome.result.store_failures.is_empty())
    );
    for failure in &outcome.result.store_failures {
        assert_eq!(
            (failure.kind, &failure.stacks[..]),
            (StoreFailureKind::NoRecovery, &["logs/n3.stacks.txt".to_owned()][..])
        );
    }
}

#[test]
fn only_a_real_run_is_held() {
    assert!(Setup::new("").flags(&["--hold", "--engine=simulated"]).refusal().contains("replay --until"));
}
