//! Node groups, the steps of a store's first start, and operator actions.

use std::fs;

use e2e::Setup;
use verdict::Verdict;

const REFSTORE: &str =
    "faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/store";

fn lines(outcome: &e2e::Outcome, node: &str, prefix: &str) -> Vec<String> {
    let log = fs::read_to_string(outcome.folder().join(format!("logs/{node}.log"))).unwrap();
    log.lines().filter_map(|line| Some(line.strip_prefix(prefix)?.to_owned())).collect()
}

/// The gate is a web server that takes a second to start, and that logs each request. The store's `init` fails unless
/// the gate is up.
#[test]
fn groups_start_in_order_and_each_step_runs_as_often_as_it_should() {
    let plan = r#"
        seed = 1

        [store]
        port = 6379
        ship = ["faultline-refstore"]
        adapter.kind = "refstore"

        [[store.groups]]
        name = "gate"
        nodes = 1
        serves = false
        command = ["sh", "-c", "sleep 1; exec python3 -u -m http.server 8000"]
        readiness = ["bash", "-c", "echo > /dev/tcp/{{ node.address }}/8000"]
        setup = ["bash", "-c", "exec 3<>/dev/tcp/{{ node.address }}/8000; printf 'GET /setup HTTP/1.0\r\n\r\n' >&3; cat <&3"]

        [[store.groups]]
        name = "data"
        nodes = 3
        after = ["gate"]
        tolerates.damaged_disks = 1
        init = ["bash", "-c", "echo > /dev/tcp/{{ groups.gate[0].address }}/8000 && mkdir /data/store && echo step: init"]
        command = ["sh", "-c", """
            echo step: founding={{ node.founding }}; test -d /data/store &&
            exec faultline-refstore --node={{ node.index + 1 }} --data=/data/store \
                --peers={{ nodes | each('{address}') | join(',') }}"""]

        [workload]
        rate = 200
        workers = 10
        keys = 10
        duration = "3s"

        [[faults.scripts]]
        name = "restart and wipe"
        steps = [
            { at = "0s", until = "200ms", fault.kill = "n1 n2" },
            { at = "1s", until = "1200ms", fault.wipe = "n2" },
        ]"#;
    let outcome = Setup::exactly(plan).finish();
    outcome.assert_pass();
    let steps = ["init", "founding=true", "founding=false", "init", "founding=false"];
    assert_eq!(lines(&outcome, "n2", "step: "), steps);
    assert_eq!(lines(&outcome, "n1", "").iter().filter(|line| line.contains("GET /setup")).count(), 1);
}

#[test]
fn a_step_that_fails_is_shown_with_its_status_and_its_output() {
    let fails = "['sh', '-c', 'echo no licence; exit 3']";
    for (field, words) in [
        ("init", ["exit code 3 from its init command", "no licence"]),
        ("command", ["exit code 3", "no licence"]),
        ("setup", ["the setup of store failed: sh ended with exit status: 3", "no licence"]),
    ] {
        let outcome = Setup::new(&format!("store.readiness = ['true']\nstore.{field} = {fails}")).finish();
        outcome.assert_because(Verdict::Invalid, &words);
    }
}

fn script(actions: &[(&str, &str)]) -> String {
    let script = |(name, nodes): &(&str, &str)| {
        let step =
            format!("at = '0s', until = '500ms', fault.action = {{ name = '{name}', nodes = '{nodes}' }}");
        format!("{{ name = '{name}', steps = [{{ {step} }}] }}")
    };
    format!("faults.scripts = [{}]", actions.iter().map(script).collect::<Vec<_>>().join(", "))
}

#[test]
fn members_are_changed_and_upgraded_under_load() {
    let plan = format!(
        r#"store.command = ["sh", "-c", "echo build: {{{{ node.build }}}}; exec {REFSTORE}"]
        store.builds = ["old", "new"]
        store.actions = {{ add-member = {{}}, remove-member = {{}} }}
        workload.duration = "5s"
        {}"#,
        script(&[("remove-member", "n2"), ("upgrade", "all"), ("replace-member", "n2")])
    );
    let outcome = Setup::new(&plan).finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.unplanned, []);
    assert_eq!(lines(&outcome, "n1", "build: "), ["old", "new"]);
    assert_eq!(lines(&outcome, "n2", "build: "), ["old", "old", "new", "new"]);
}

#[test]
fn an_action_whose_probe_sees_nothing_makes_the_run_invalid() {
    let plan = format!(
        r#"store.ready.heal = "1s"
        store.actions.vacuum = {{ run = ["echo", "7"], probe = ["sh", "-c", "echo it printed {{{{ output }}}}; false"] }}
        workload.duration = "2s"
        {}"#,
        script(&[("vacuum", "n1")])
    );
    Setup::new(&plan)
        .finish()
        .assert_because(Verdict::Invalid, &["action vacuum at n1", "not confirmed", "it printed 7"]);
}

#[test]
fn an_action_whose_probe_always_passes_makes_the_run_invalid() {
    let plan = format!(
        r#"store.ready.heal = "1s"
        store.actions.vacuum = {{ run = ["true"], probe = ["true"] }}
        workload.duration = "2s"
        {}"#,
        script(&[("vacuum", "n1")])
    );
    Setup::new(&plan).finish().assert_because(Verdict::Invalid, &["passes before the action has been run"]);
}

fn with_action(command: &str) -> e2e::Outcome {
    let plan = format!(
        r#"store.actions.vacuum = {{ run = ["bash", "-c", "{command}"], probe = ["test", "{{{{ output }}}}", "=", "7"] }}
            workload.duration = "2s"
            store.ready.heal = "4s"
            {}"#,
        script(&[("vacuum", "n1")])
    );
    Setup::new(&plan).finish()
}

#[test]
fn an_action_is_confirmed_only_if_it_or_its_probe_needs_the_store() {
    with_action("echo 7").assert_because(Verdict::Invalid, &["both pass with no route to the store"]);
    // This is slow, and ends 0.1 s later with no network.
    with_action("sleep 1.5; (: > /dev/tcp/{{ node.address }}/6379) || sleep 0.1; echo 7")
        .assert_because(Verdict::Invalid, &["vacuum at n1 was not confirmed"]);
    with_action(": > /dev/tcp/{{ node.address }}/6379 && echo 7").assert_pass();
}

#[test]
fn an_action_that_passes_with_no_network_only_after_the_load_is_not_confirmed() {
    with_action("(: > /dev/tcp/{{ node.address }}/6379) || sleep 5; echo 7")
        .assert_because(Verdict::Invalid, &["both pass with no route to the store"]);
}

#[test]
fn an_action_is_tried_with_no_network_although_another_group_has_one_of_that_name() {
    let vacuum = |command: &str| {
        format!(
            r#"actions.vacuum = {{ run = ["bash", "-c", "{command}"], probe = ["test", "{{{{ output }}}}", "=", "7"] }}"#
        )
    };
    let plan = format!(
        r#"seed = 1
        workload = {{ rate = 200, workers = 10, keys = 10, duration = "3s" }}
        {}
        [store]
        port = 6379
        ship = ["faultline-refstore"]
        adapter.kind = "refstore"
        ready.heal = "4s"
        [[store.groups]]
        name = "data"
        nodes = 3
        command = ["sh", "-c", "exec {REFSTORE}"]
        {}
        [[store.groups]]
        name = "sidecar"
        nodes = 1
        serves = false
        command = ["sleep", "1000"]
        {}"#,
        script(&[("vacuum", "n1"), ("vacuum", "n4")]),
        vacuum(": > /dev/tcp/{{ node.address }}/6379 && echo 7"),
        vacuum("echo 7"),
    );
    Setup::exactly(&plan).finish().assert_because(Verdict::Invalid, &["vacuum at n4 was not confirmed"]);
}

/// NATS 2.10 stops in that way, and so does a Go program whose last flush fails.
#[test]
fn exit_code_1_in_answer_to_sigterm_is_no_store_failure_and_passes_only_if_declared() {
    let run_with = |expected_exits: &str| {
        let plan = format!(
            r#"store.command = ["sh", "-c", "trap 'exit 1' TERM; {REFSTORE} & wait"]
            store.actions.restart = {{}}
            store.expected_exits = [{expected_exits}]
            workload.duration = "2s"
            {}"#,
            script(&[("restart", "n1")])
        );
        Setup::new(&plan).finish()
    };
    run_with("").assert_because(Verdict::Invalid, &["exit code 1 in answer to SIGTERM"]);
    run_with(r#"{ code = 1, after = ["action"] }"#).assert_pass();
}
