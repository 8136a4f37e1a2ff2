//! A host kills a part of the store, and the run goes on: with a fresh cluster, if the plan does not tolerate the kill.

use std::fs;

use e2e::{NODES, Outcome, Run, Setup, check, faultline, output, require_root, verify};
use nix::sys::signal::Signal;
use verdict::Verdict;

const NO_KILLS: &str =
    "store.tolerates.damaged_disks = 0\nfaults.kinds = ['partition']\nworkload.duration = '4s'";

#[test]
fn as_root_a_run_passes_through_two_fresh_clusters_and_every_command_agrees() {
    require_root();
    let run = Setup::new(NO_KILLS).under_load();
    run.process("n1").kill();
    await_load_of_segment(&run, 2);
    run.store("n2").kill();
    let outcome = run.finish();
    outcome.assert_pass();
    let lost = outcome.result.segments.iter().map(|segment| segment.harm.lost.len());
    assert_eq!(Vec::from_iter(lost), [1, 0]);

    for format in ["jsonl", "jepsen"] {
        let again = check(&outcome.export(format).unwrap());
        assert_eq!((again.verdict(), again.keys()), (Verdict::Pass, outcome.result.run_verdict.keys()));
    }
    assert!(outcome.export("parquet").is_some());
    assert!(outcome.folder().join("segments/2/report.html").is_file());
    output(faultline().arg("check").arg(outcome.folder()).arg("--out").arg(outcome.beside("again")));
    assert_eq!(verify(&outcome.beside("again")), 0);

    // One segment's folder can't stand in for another's.
    fs::remove_dir_all(outcome.folder().join("segments/1")).unwrap();
    output(
        std::process::Command::new("cp")
            .args(["-r", "2", "1"])
            .current_dir(outcome.folder().join("segments")),
    );
    assert_eq!(check(&outcome.folder()).verdict(), Verdict::Incomplete);
    assert!(!outcome.verify());
}

/// Each store waits for a file before it starts, so that the kills can't come too late.
#[test]
fn as_root_a_cluster_is_set_up_again_if_the_host_kills_a_store_or_an_init_while_it_starts() {
    require_root();
    let store = "until [ -e /tmp/go ]; do sleep 0.05; done; exec faultline-refstore --node={{ node.number }} \
                 --peers={{ nodes | each('{address}') | join(',') }} --data=/data";
    let run = Setup::new(&format!("{NO_KILLS}\nstore.command = ['sh', '-c', \"{store}\"]")).start();
    let await_start = |false_starts: usize| {
        run.wait_for("the stores and the recorders to start", || {
            let work = fs::read_dir(run.folder().join("work")).ok()?.flatten();
            let unused =
                work.filter(|entry| entry.file_name().to_string_lossy().starts_with("record-before"));
            (unused.count() == false_starts && run.folder().join("record").is_dir()).then_some(())?;
            let inits = run.processes().into_iter().filter(|it| it.command[1] == "node");
            let stores = Vec::from_iter(
                inits.flat_map(|init| init.children()).filter(|it| it.command.contains(&"-c".into())),
            );
            (stores.len() == NODES.len()).then_some(stores)
        })
    };
    await_start(0)[0].kill();
    await_start(1)[1].parent().unwrap().kill();
    await_start(2).iter().for_each(|store| fs::write(store.path("root/tmp/go"), "").unwrap());
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.segments, []);
    let events = &outcome.result.events;
    assert_eq!(events.iter().filter(|it| it.what.contains("was set up again")).count(), 2, "{events:#?}");
}

#[test]
fn a_setup_whose_nemesis_is_lost_is_run_again_only_on_a_fresh_cluster() {
    let seconds = format!("4.{:08}", std::process::id());
    let plan =
        format!("store.readiness = ['true']\nstore.setup = ['sleep', '{seconds}']\nworkload.duration = '2s'");
    let run = Setup::new(&plan).start();
    run.wait_for("the setup", || e2e::Process::with_arguments(&["sleep", &seconds]).pop());
    run.process("nemesis-0").kill();
    let outcome = run.finish();
    outcome.assert_pass();
    let events = &outcome.result.events;
    assert_eq!(events.iter().filter(|it| it.what.contains("was set up again")).count(), 1, "{events:#?}");
}

#[test]
fn as_root_a_disks_daemon_and_an_init_that_the_host_stops_are_resumed() {
    require_root();
    let run = Setup::new("faults.kinds = ['slow-disk']\nworkload.duration = '4s'").under_load();
    let daemon = run.processes().into_iter().find(|it| it.flag("--disk-of") == Some("n1")).unwrap();
    [daemon, run.process("n2")].iter().for_each(|process| process.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.segments, []);
}

#[test]
fn as_root_a_kill_that_the_plan_tolerates_needs_no_fresh_cluster() {
    require_root();
    let script = "scripts = [{ name = 'late', start = '3s', steps = [{ at = '0s', until = '500ms', fault.kill = 'all' }] }]";
    let run =
        Setup::new(&format!("workload.duration = '4s'\nfaults = {{ kinds = [], {script} }}")).under_load();
    run.store("n2").kill();
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.segments, []);
    assert!(
        outcome
            .result
            .unplanned
            .iter()
            .any(|exit| exit.what.contains("SIGKILL, after a signal from outside"))
    );
}

#[test]
fn as_root_violations_before_and_after_an_incident_both_stand() {
    require_root();
    let run = Setup::new(NO_KILLS).under_load();
    plant_a_value(&run);
    run.process("n1").kill();
    await_load_of_segment(&run, 2);
    plant_a_value(&run);
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
    assert_eq!(violated_keys(&outcome), ["s1/k0", "k0"]);
    assert_eq!(check(&outcome.export("jsonl").unwrap()).keys(), outcome.result.run_verdict.keys());
    assert!(fs::read_to_string(outcome.folder().join("report.html")).unwrap().contains("segments/1"));
}

/// The first segment's first facts stand for those of an etcd that was restored from a backup.
#[test]
fn as_root_a_run_that_dies_on_a_fresh_cluster_keeps_the_violations_of_both() {
    require_root();
    let mut run = Setup::new(&NO_KILLS.replace("4s", "10m")).under_load();
    let first_facts = fs::read(run.folder().join("facts.json")).unwrap();
    plant_a_value(&run);
    run.process("n1").kill();
    await_load_of_segment(&run, 2);
    plant_a_value(&run);
    let agent = run.agent();
    run.command.kill();
    run.end();
    agent.await_end();
    let keys = || Vec::from_iter(check(&run.folder()).violations().iter().map(|it| it.key.clone()));
    assert_eq!(keys(), ["s1/k0", "k0"]);
    fs::write(run.folder().join("facts.json"), first_facts).unwrap();
    assert_eq!(keys(), ["s1/k0", "k0"]);
}

#[test]
fn as_root_the_verifier_confirms_a_run_whose_violations_were_withdrawn() {
    require_root();
    let store = "rm -rf /data/*; exec faultline-refstore --node=1 --peers={{ node.address }} --data=/data";
    let plan = format!("{NO_KILLS}\nstore.nodes = 1\nstore.command = ['sh', '-c', '{store}']");
    let run = Setup::new(&plan.replace("'partition'", "")).under_load();
    run.store("n1").kill();
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Invalid);
    assert!(outcome.result.run_verdict.keys().unknown > 0 && outcome.verify());
}

#[test]
fn as_root_fail_fast_goes_on_after_a_known_violation_even_to_a_fresh_cluster() {
    require_root();
    let known = "known_failures = [{ signature = 'register/corrupt-value', note = 'filed' }]";
    let run = Setup::new(&format!("{NO_KILLS}\n{known}")).flags(&["--fail-fast"]).under_load();
    plant_a_value(&run);
    run.process("n1").kill();
    let result = run.finish().result;
    assert_eq!((result.run_verdict.headline(), result.segments.len()), ("violation", 1));
}

fn await_load_of_segment(run: &Run, number: usize) {
    let earlier = run.folder().join(format!("segments/{}", number - 1));
    let bytes = || {
        e2e::frame_files(&run.folder().join("record"))
            .iter()
            .flat_map(fs::metadata)
            .map(|file| file.len())
            .sum::<u64>()
    };
    run.wait_for("a fresh cluster's load", || {
        (earlier.is_dir() && run.folder().join("record").is_dir() && bytes() > 4096).then_some(())
    });
}

/// Writes a value that no worker wrote, until a read has seen it and the controller has found the nodes healthy since.
fn plant_a_value(run: &Run) {
    run.wait_for("a violation", || {
        let set = r"read own _ < <(hostname -I); exec 3<>/dev/tcp/$own/6379; printf '*3\r\n$3\r\nSET\r\n$2\r\nk0\r\n$1\r\nx\r\n' >&3; read -t 0.2 <&3";
for node in NODES {
run.process(node).enter("--net", set).output().unwrap();
}
        let saved = verdict::RunDir::at(run.folder()).confirmed();
        let is_examined = |it: &verdict::Violation| saved.circumstances.unexcused.contains(&it.kind);
        saved.confirmed.iter().any(|it| it.key == "k0" && is_examined(it)).then_some(())
    });
}

fn violated_keys(outcome: &Outcome) -> Vec<&str> {
    outcome.result.run_verdict.violations().iter().map(|violation| violation.key.as_str()).collect()
}

#[test]
fn as_root_a_node_whose_init_is_killed_is_started_empty_if_the_store_tolerates_that() {
    require_root();
    let plan = "store.tolerates = { damaged_disks = 1, repairs = true }\nfaults.kinds = []\nworkload.duration = '4s'";
    let run = Setup::new(plan).under_load();
    run.process("n3").kill();
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.segments, []);
}
