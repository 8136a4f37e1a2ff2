//! A store across regions: the links stand for the whole run, and a fault can take a whole region.

use std::fs;

use e2e::{NODES, Setup, output};
use verdict::Verdict;

use crate::faults::{enter, hub};

const REGIONS: &str = "network = { between_regions = { delay = '10ms', bandwidth = '50 Mbit/s' }, regions = {
    us.nodes = 'n1', eu.nodes = 'n2', ap.zones = { ap-a = 'n3' } } }
    workload = { workers = 60, rate = 200, duration = '3s' }\n";

#[test]
fn a_correct_store_passes_with_the_latency_of_its_links() {
    let faults = "faults = { kinds = ['partition', 'kill'], hold = '300ms', tune = {
        partition.targets = ['region'], kill.targets = ['zone'] } }";
    let outcome = Setup::new(&format!("{REGIONS}{faults}")).finish();
    outcome.assert_pass();
    // Every operation needs a round trip to another region, after each heal too.
    assert!(outcome.result.load.median_latency_s >= Some(0.02), "{:?}", outcome.result.load);
    let kills = Vec::from_iter(outcome.result.faults.iter().filter(|it| it.kind.name() == "kill"));
    assert!(!kills.is_empty() && kills.iter().all(|kill| kill.nodes == ["n3"]), "{kills:?}");
}

/// A follower that answers from its own copy is stale for as long as its link delays a commit.
#[test]
fn a_store_that_reads_locally_is_caught_with_no_fault() {
    let outcome = Setup::new(REGIONS).flags(&["--var", "bug=follower-reads"]).finish();
    outcome.assert_verdict(Verdict::Violation);
}

#[test]
fn as_root_links_that_are_removed_for_a_while_make_the_run_invalid() {
    // The store starts to serve only after the sabotage, so the run can't end before it.
    let command = r#"store.command = ["sh", "-c", """until [ -e /data/go ]; do sleep 0.05; done
        exec faultline-refstore --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --data=/data/db"""]"#;
    let run = Setup::new(&format!("{REGIONS}{command}")).in_own_network().start();
    let log = run.folder().join("logs/nemesis-0.log");
    run.wait_for("the links", || fs::read_to_string(&log).ok().filter(|log| log.contains("are in force")));
    output(enter(&hub(&run)).args(["nft", "flush", "table", "netdev", "faultline"]));
    NODES.iter().for_each(|node| fs::write(run.process(node).path("root/data/go"), "").unwrap());
    let outcome = run.finish();
    outcome.assert_because(Verdict::Invalid, &["changed the firewall"]);
}
