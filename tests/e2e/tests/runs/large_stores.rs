//! Clusters with too many pairs of nodes to probe them all, and those with more nodes than the machine can hold.

use e2e::Setup;

/// Three nodes serve, and the others only take part in the faults.
fn plan(idle: u16) -> String {
    format!(
        r#"seed = 1
        store = {{ port = 6379, ship = ["faultline-refstore"], adapter.kind = "refstore", groups = [
            {{ name = "kv", nodes = 3, command = [
                "faultline-refstore", "--node={{{{ node.number }}}}", "--data=/data",
                "--peers={{{{ nodes | each('{{address}}') | join(',') }}}}",
            ] }},
            {{ name = "idle", nodes = {idle}, serves = false, votes = false, command = ["sleep", "1000"] }},
        ] }}
        workload = {{ workers = 20, rate = 200, duration = "4s" }}
        faults = {{ kinds = ["partition", "kill"], shapes = ["isolate", "ring"], scheduler = "rounds", hold = "200ms", quiet = "200ms" }}
        tester.skew_limit = "5s""#
    )
}

#[test]
fn forty_nodes_pass_and_the_evidence_says_that_pairs_were_sampled() {
    let outcome = Setup::exactly(&plan(37)).finish();
    outcome.assert_pass();
    let partitions = Vec::from_iter(outcome.result.faults.iter().filter(|it| it.kind.name() == "partition"));
    assert!(
        partitions.len() >= 2 && partitions.iter().all(|it| it.evidence.contains("pairs sampled")),
        "{partitions:?}"
    );
}

#[test]
fn too_many_nodes_are_refused_before_any_is_made() {
    let refusal = Setup::exactly(&plan(998)).refusal();
    assert!(refusal.contains("give from 1 to 1000 nodes"), "{refusal}");
    let refusal = Setup::exactly(&plan(97)).under(&["prlimit", "--nofile=512"]).refusal();
    assert!(refusal.contains("100 nodes need") && refusal.contains("ulimit -Hn"), "{refusal}");
}
