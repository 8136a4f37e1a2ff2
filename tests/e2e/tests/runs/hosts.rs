//! Trouble on the machine is never reported as the store's, and the first reason says what it was.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use e2e::{HostDisk, MemoryCgroup, Outcome, Run, Setup, require_root};
use nix::sys::signal::Signal;
use verdict::Verdict;

/// However long this machine takes to bring the trouble about.
const UNTIL_INTERRUPTED: &str = "workload.duration = '10m'";

#[test]
fn as_root_a_node_that_the_oom_killer_ends_is_no_store_failure() {
    let cgroup = MemoryCgroup::new(600);
    // The node's main process takes the memory itself, so it is the OOM killer's choice on any machine.
    let command = r#"store.command = ["sh", "-c", """
        faultline-refstore --data=/data --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} &
        until rm /data/allocate 2>/dev/null; do sleep 0.1; done
        exec tail /dev/zero"""]"#;
    let run = Setup::new(&format!("{UNTIL_INTERRUPTED}\n{command}")).under(&cgroup.wrapper()).under_load();
    fs::write(run.process("n1").path("root/data/allocate"), "").unwrap();
    let outcome = end_after_a_failure(run);
    assert_blames_the_host(&outcome, "machine local ran out of memory");
    outcome.assert_because(Verdict::Invalid, &["not attributed to the store: n1 crashed"]);
}

#[test]
fn as_root_a_crash_is_the_stores_though_another_cgroup_is_out_of_memory() {
    let (ours, other) = (MemoryCgroup::new(600), MemoryCgroup::new(50));
    let run = Setup::new(UNTIL_INTERRUPTED).under(&ours.wrapper()).under_load();
    other.exhaust();
    run.store("n1").signal(Signal::SIGABRT);
    end_after_a_failure(run).assert_because(Verdict::StoreFailure, &["n1"]);
}

#[test]
fn as_root_a_store_whose_network_is_down_is_no_store_failure() {
    require_root();
    let run = Setup::new("store.ready.heal = '3s'").under_load();
    let inits = ["n1", "n2"].map(|node| run.process(node));
    let black_hole = |change| {
        for init in inits.iter().filter(|init| init.is_alive()) {
            // Taking the link down would also flush the node's static ARP entries.
            init.in_network(&format!("tc qdisc {change} dev eth0 root pfifo limit 0"));
        }
    };
    black_hole("add");
    sleep(Duration::from_secs(10));
    black_hole("del");
    assert_blames_the_host(&run.finish(), "machine local had a network failure");
}

#[test]
fn as_root_a_store_that_fills_its_own_disk_is_no_store_failure() {
    require_root();
    let plan = r#"
        faults = { kinds = ["power-loss"], tune.power-loss.targets = ["one"] }
        store.ready.heal = "5s"
        store.disk = "32 MiB"
        store.command = ["sh", "-c", """
            (sleep 3; cat /dev/zero >/data/ballast; kill -ABRT $$) &
            exec faultline-refstore --data=/data --node={{ node.number }} \\
                --peers={{ nodes | each('{address}') | join(',') }}"""]
    "#;
    let outcome = Setup::new(plan).finish();
    assert_blames_the_host(&outcome, "machine local had no room on the disk of n");
}

#[test]
fn as_root_a_violation_from_before_the_disk_filled_still_counts() {
    let plan = format!("{UNTIL_INTERRUPTED}\nvars.bug = 'dropped-write:1/3'");
    let (setup, disk) = on_a_disk_of_its_own(Setup::new(&plan));
    let run = setup.start();
    run.await_progress("violation:");
    // The trouble is dated from the last sample that did not show it.
    sleep(Duration::from_secs(1));
    // Too little room to be healthy, and enough for the recorders, whose loss would leave a gap.
    disk.fill_but(12);
    run.command.signal(Signal::SIGINT);
    let run_verdict = run.finish().result.run_verdict;
    assert_eq!(run_verdict.verdict(), Verdict::Violation, "{:#?}", run_verdict.reasons());
    assert!(serde_json::to_string(&run_verdict).unwrap().contains("machine local had a full disk"));
}

/// The recorders fail too, so the record may have a gap.
#[test]
fn as_root_a_violation_from_before_the_disk_had_no_room_at_all_is_still_shown() {
    let (setup, disk) =
        on_a_disk_of_its_own(Setup::new("vars.bug = 'dropped-write:1/3'\nworkload.duration = '8s'"));
    let run = setup.start();
    run.await_progress("violation:");
    sleep(Duration::from_secs(1));
    disk.fill();
    sleep(Duration::from_secs(1));
    disk.free();
    let run_verdict = run.finish().result.run_verdict;
    assert!(run_verdict.keys().violated > 0, "{:#?}", run_verdict.reasons());
    assert!(serde_json::to_string(&run_verdict).unwrap().contains("machine local had a full disk"));
}

#[test]
fn as_root_a_run_is_refused_on_a_full_or_broken_disk_and_says_which() {
    for (sicken, cause) in
        [(HostDisk::fill as fn(&HostDisk), "had a full disk"), (HostDisk::fail, "had disk errors")]
    {
        let (setup, disk) = on_a_disk_of_its_own(Setup::new("faults.kinds = ['power-loss']"));
        sicken(&disk);
        let why = setup.refusal();
        assert!(why.contains(cause) && !why.contains("root"), "{why}");
    }
}

fn end_after_a_failure(run: Run) -> Outcome {
    run.await_progress("store failure");
    run.command.signal(Signal::SIGINT);
    run.finish()
}

fn on_a_disk_of_its_own(setup: Setup) -> (Setup, HostDisk) {
    let disk = HostDisk::new(512);
    disk.mount_on(&setup.path("run"));
    (setup, disk)
}

#[track_caller]
fn assert_blames_the_host(outcome: &Outcome, cause: &str) {
    outcome.assert_verdict(Verdict::Invalid);
    outcome.assert_no_violation();
    assert_eq!(outcome.result.store_failures, []);
    let reasons = outcome.result.run_verdict.reasons();
    // A host's problem comes after the reason that it explains.
    let of_host = reasons.iter().skip(1).find(|reason| reason.why.starts_with("machine "));
    assert!(of_host.is_some_and(|reason| reason.why.starts_with(cause)), "{reasons:#?}");
}
