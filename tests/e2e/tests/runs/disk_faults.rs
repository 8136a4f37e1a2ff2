//! Crash points and failing disks in whole runs: each is confirmed on the store's own requests, can overlap other faults
//! on one node, and is removed by the successor of a nemesis that dies during it.

use e2e::Setup;
use nix::sys::signal::Signal;
use verdict::Verdict;

use crate::faults::with_stores_served_from_outside;

fn script(steps: &[(u32, u32, &str)]) -> String {
    let step = |(at, until, fault): &(u32, u32, &str)| {
        format!("{{ at = '{at}ms', until = '{until}ms', fault.{fault} }}")
    };
    format!(
        "[[faults.scripts]]\nname = '{}'\nsteps = [{}]\n",
        steps[0].2.replace('\'', ""),
        steps.iter().map(step).collect::<Vec<_>>().join(", ")
    )
}

/// The store allocates its log 1 MiB ahead, so only a heavy load meets a full disk.
const LARGE_VALUES: &str = "workload.value_size = '32 KiB'\nstore.disk = '512 MiB'\n";
const CRASH_POINT: &str = "crash-point = { nodes = 'all', at = ['fsync *'], effect = 'power-loss' }";
const STALL: &str = "slow-disk = { nodes = 'all', by = '1h' }";
const FAILING_SYNCS: &str = "disk-error = { nodes = 'all', operation = 'sync' }";
const FULL: &str = "disk-full = { nodes = 'all' }";

#[test]
fn as_root_disk_faults_overlap_other_faults_on_the_same_nodes() {
    // A power loss ends every request, and the next is sent only once its start is synced. So the record is in memory.
    let scripts = [
        script(&[(0, 500, STALL), (300, 400, "power-loss = 'all'")]),
        script(&[(0, 500, FAILING_SYNCS), (300, 400, "power-loss = 'all'")]),
        script(&[(0, 200, "kill = 'n1'"), (100, 1000, "disk-error = { nodes = 'n1', operation = 'read' }")]),
        script(&[
            (0, 300, CRASH_POINT),
            (200, 2000, "crash-point = { nodes = 'n1', at = ['write *', 'fsync *'], when = 'after' }"),
        ]),
        script(&[(500, 1500, FULL), (0, 2000, "clock-jump = { nodes = 'n1', by = '+1h' }")]),
        script(&[
            (0, 600, "delay = { nodes = 'n1', by = '20ms' }"),
            (0, 600, "partition = [{ from = 'n1', to = 'n2' }, { from = 'n2', to = 'n3', one_way = true }]"),
        ]),
    ];
    let outcome = Setup::new(&format!(
        "{LARGE_VALUES}workload.duration = '8s'\nfaults.quiet = '100ms'\n{}",
        scripts.concat()
    ))
    .in_memory()
    .finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.faults.iter().filter(|fault| fault.confirmed).count(), 12);
}

/// Each node runs a decoy that writes and syncs all the time, and so meets every fault.
#[test]
fn as_root_no_disk_fault_counts_if_clients_are_served_from_outside_the_node() {
    let decoy = "while :; do dd if=/dev/zero of=log bs=8k count=1 oflag=append conv=notrunc,fsync; sleep 0.02; done 2>/dev/null";
    let scripts = [STALL, FAILING_SYNCS, FULL, CRASH_POINT].map(|fault| script(&[(0, 300, fault)]));
    let outcome =
        with_stores_served_from_outside(decoy, &format!("faults.quiet = '100ms'\n{}", scripts.concat()));
    for kind in ["crash-point", "slow-disk", "disk-error", "disk-full"] {
        outcome.assert_because(Verdict::Invalid, &[kind, "port 6379"]);
    }
    assert!(outcome.result.faults.iter().all(|fault| !fault.confirmed));
}

#[test]
fn as_root_no_lost_write_or_starvation_counts_if_clients_are_served_from_outside_the_node() {
    let decoy =
        "while :; do echo record | dd of=log oflag=append conv=notrunc,fsync; sleep 0.02; done 2>/dev/null";
    let steps = script(&[
        (0, 100, "lost-write = { nodes = 'n1' }"),
        (0, 100, "cpu-starvation = { nodes = 'n2', percent = 10 }"),
    ]);
    let plan = format!(
        "store.tolerates.lost_writes = true\nworkload.duration = '2s'\nfaults.quiet = '100ms'\n{steps}"
    );
    let outcome = with_stores_served_from_outside(decoy, &plan);
    for kind in ["lost-write", "cpu-starvation"] {
        outcome.assert_because(Verdict::Invalid, &[kind, "port 6379"]);
    }
    assert!(outcome.result.faults.iter().all(|fault| !fault.confirmed));
}

#[test]
fn as_root_a_crash_point_that_a_script_names_and_the_store_never_reaches() {
    let outcome =
        Setup::new(&script(&[(0, 300, "crash-point = { nodes = 'n1', at = ['unlink no-such-file'] }")]))
            .finish();
    outcome.assert_because(Verdict::Invalid, &["never reached", "unlink no-such-file"]);
    assert_eq!((outcome.result.faults.len(), outcome.result.faults_not_reached.len()), (0, 1));
}

/// Each disk fault keeps a majority from serving. The successor goes on only once the store has served, so a pass shows that
/// it removed the fault before it injected that again. The kill of n3 only tells the test when to strike.
fn the_nemesis_is_killed_during(fault: &str) {
    let steps = script(&[(0, 2500, &fault.replacen("'all'", "'n1 n2'", 1)), (1500, 2500, "kill = 'n3'")]);
    let run = Setup::new(&format!("{LARGE_VALUES}{steps}")).start();
    let (nemesis, signal) = (run.process("nemesis-0"), run.store("n3"));
    signal.await_end();
    nemesis.signal(Signal::SIGKILL);
    let outcome = run.finish();
    outcome.assert_pass();
    let [fault, _] = outcome.result.faults.as_slice() else { panic!("{:#?}", outcome.result.faults) };
    assert!(fault.earlier_attempts[0].why.contains("the nemesis was lost"), "{fault:#?}");
    assert_eq!(outcome.result.unplanned.len(), 1, "{:#?}", outcome.result.unplanned);
}

#[test]
fn as_root_the_nemesis_is_killed_during_a_crash_point() {
    the_nemesis_is_killed_during(CRASH_POINT);
}

#[test]
fn as_root_the_nemesis_is_killed_during_a_stalled_sync() {
    the_nemesis_is_killed_during(STALL);
}

#[test]
fn as_root_the_nemesis_is_killed_during_failing_syncs() {
    the_nemesis_is_killed_during(FAILING_SYNCS);
}

#[test]
fn as_root_the_nemesis_is_killed_during_a_full_disk() {
    the_nemesis_is_killed_during(FULL);
}

#[test]
fn as_root_the_nemesis_is_killed_during_connection_resets() {
    the_nemesis_is_killed_during("connection-reset = { nodes = 'all', of = 'all', every = '20ms' }");
}

#[test]
fn as_root_the_nemesis_is_killed_during_a_wrong_clock_rate() {
    the_nemesis_is_killed_during("clock-rate = { nodes = 'all', percent = 10 }");
}

/// The hold alone keeps n1 from its peers, so a pass shows that the successor released it.
#[test]
fn the_nemesis_is_killed_during_a_held_link_half_open_connections_and_a_starved_cpu() {
    let steps = script(&[
        (0, 1500, "half-open = 'n2'"),
        (100, 1500, "link-hold = { from = 'n1', to = 'rest' }"),
        (0, 1500, "cpu-starvation = { nodes = 'n2', percent = 20 }"),
        (700, 1500, "kill = 'n3'"),
    ]);
    let run = Setup::new(&format!("workload.duration = '3s'\n{steps}")).without_root().start();
    let (nemesis, signal) = (run.process("nemesis-0"), run.store("n3"));
    signal.await_end();
    nemesis.signal(Signal::SIGKILL);
    let outcome = run.finish();
    outcome.assert_pass();
    let faults = &outcome.result.faults;
    assert!(faults.len() == 4 && faults.iter().all(|fault| fault.confirmed), "{faults:#?}");
    assert!(faults[0].earlier_attempts[0].why.contains("the nemesis was lost"), "{faults:#?}");
}

#[test]
fn as_root_all_is_every_kind_that_the_store_tolerates_and_the_rest_are_named() {
    let plan =
        "store.tolerates.damaged_disks = 0\nfaults = { kinds = 'all', hold = '300ms', quiet = '100ms' }";
    let outcome = Setup::new(plan).finish();
    outcome.assert_pass();
    let result = &outcome.result;
    for kind in plan::FaultKind::ALL {
        let is_injected = result.faults.iter().any(|fault| fault.kind == *kind && fault.confirmed);
        assert_ne!(is_injected, result.kinds_left_out.contains_key(kind), "{kind}");
        assert!(
            is_injected
                || !kind.needs_fuse()
                || kind.damages_disk()
                || result.kinds_left_out[kind].contains("never reached"),
            "{kind}"
        );
    }
    assert!(result.kinds_left_out[&plan::FaultKind::Wipe].contains("damaged_disks"));
    assert!(result.kinds_left_out[&plan::FaultKind::LostWrite].contains("lost_writes"));
}

#[test]
fn all_is_refused_until_the_plan_leaves_out_what_the_machine_cannot_inject() {
    let setup = |kinds: &str| {
        Setup::new(&format!("[faults]\n{kinds}\nhold = '200ms'\nquiet = '50ms'")).without_root()
    };
    let why = setup("kinds = { all_except = { clock-jump = 'too slow' } }").refusal();
    assert!(why.contains("power-loss"), "{why}");
    let outcome = setup(why.lines().last().unwrap()).finish();
    outcome.assert_pass();
    let left_out = &outcome.result.kinds_left_out;
    assert_eq!(left_out[&plan::FaultKind::ClockJump], "too slow");
    assert!(left_out.keys().all(|kind| !kind.is_network()), "{left_out:#?}");
}
