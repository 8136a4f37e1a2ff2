//! Bursts and idle stretches change what a store meets, and not what a pass needs.

use e2e::Setup;
use verdict::Verdict;

/// The stretch is longer than the store's limit, and than any stall that a run is allowed.
const IDLE: &str = r#"
    store.ready.heal = "6s"
    tester.final_reads_timeout = "3s"
    workload = { duration = "6s", shape = { idle = "8s", idle_after = "3s" } }
"#;

#[test]
fn a_store_passes_with_an_idle_stretch_that_counts_for_none_of_its_load() {
    let outcome = Setup::new(IDLE).finish();
    outcome.assert_pass();
    let load = &outcome.result.load;
    assert!(load.longest_stall_s >= 7.0 && load.seconds >= 14.0, "{load:?}");
    assert!(outcome.verify());
}

#[test]
fn as_root_a_store_that_stops_serving_while_it_is_idle_does_not_pass() {
    let run = Setup::new(IDLE).under_load();
    let has_begun = |name| {
        let log = std::fs::read_to_string(run.folder().join(format!("logs/controller-{name}.log")));
        log.is_ok_and(|log| log.contains("the load is idle"))
    };
    run.wait_for("the idle stretch", || (0..2).any(has_begun).then_some(()));
    e2e::NODES.into_iter().for_each(|node| {
        run.store(node).in_network(
            "nft 'add table ip deaf; add chain ip deaf in { type filter hook input priority 0; }
                  add rule ip deaf in tcp dport 6379 reject with tcp reset'",
        );
    });
    assert_ne!(run.finish().verdict(), Verdict::Pass);
}

#[test]
fn bursts_come_on_top_of_the_plans_rate() {
    let shape = "workload = { rate = 20, duration = '8s', shape = { burst_rate = 400, burst_share = 0.5 } }";
    let outcome = Setup::new(shape).finish();
    outcome.assert_pass();
    let (load, steady) = (&outcome.result.load, 20.0 * outcome.result.load.seconds);
    assert!(load.ok as f64 > 4.0 * steady, "{load:?}");
}
