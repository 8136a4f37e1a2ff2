//! A script that has a role in one group, and names a node of another.

use std::fs;

use e2e::{Outcome, Setup};

const PLAN: &str = r#"engine = "simulated"
    workload = { workers = 10, rate = 100, duration = "3s" }
    store = { port = 6379, ship = ["faultline-refstore"], adapter.kind = "refstore", groups = [
        { name = "kv", nodes = 3, command = """{{ ['faultline-refstore', '--groups=1', '--data=/data', '--node', node.number]
            + nodes | each('--peers={address}') }}""" },
        { name = "meta", nodes = 1, serves = false, command = ["sleep", "1000"] },
    ] }
    [[faults.scripts]]
    name = "it"
    group = "kv"
    roles = { L = "leader", F = "follower" }
    steps = [{ at = "0s", until = "400ms", fault.kill = "n4 F" }, { at = "1s", until = "1400ms", fault.pause = "L" }]"#;

fn victims(outcome: &Outcome) -> Vec<String> {
    outcome.assert_pass();
    let names = |nodes: &Vec<String>| nodes.join(" ");
    outcome.result.faults.iter().map(|fault| names(&fault.nodes)).collect()
}

#[test]
fn one_step_falls_on_a_follower_and_on_a_node_of_another_group() {
    for seed in ["--seed=1", "--seed=2", "--seed=3"] {
        let outcome = Setup::exactly(PLAN).flags(&[seed]).finish();
        let [killed, paused] = &victims(&outcome)[..] else { panic!("{:?}", outcome.result.faults) };
        let follower = killed.strip_suffix(" n4").expect(killed);
        assert!(follower.len() == 2 && follower != paused && paused != "n4", "{killed}, and then {paused}");

        let schedule = fs::read_to_string(outcome.folder().join("schedule.toml")).unwrap();
        assert_eq!(victims(&Setup::exactly(&schedule).finish()), victims(&outcome));
    }
}
