//! An adapter that the host ends is an incident. One that ends by itself may have dropped a reply: see `clients`.

use std::fs;

use e2e::{Outcome, Process, Run};
use nix::sys::signal::Signal;
use results::event_log::IncidentKind;
use verdict::Verdict;

use crate::plans::one_node;

fn adapters(run: &Run) -> Vec<Process> {
    let wrappers = run.agent().children().into_iter().filter(|it| it.command.contains(&"--adapter".into()));
    wrappers.flat_map(|wrapper| wrapper.children()).collect()
}

/// Kills the adapters' programs, and stops their successors for good.
fn with_adapters_ended_by_the_host(store: &str) -> Outcome {
    let plan = "workload = { mix = { read = 50, write = 50 }, rate = 200, keys = 5, duration = '8s' }";
    let run = one_node(store, Some("escapes"), plan).under_load();
    let first = adapters(&run);
    first.iter().for_each(Process::kill);
    let successors = run.wait_for("new adapters", || Some(adapters(&run)).filter(|new| !new.is_empty()));
    successors.iter().for_each(|adapter| adapter.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    let incidents = &outcome.result.incidents;
    assert!(incidents.iter().any(|incident| incident.kind == IncidentKind::AdapterKilled), "{incidents:#?}");
    outcome
}

#[test]
fn as_root_a_correct_store_passes_although_the_host_ends_its_adapters() {
    with_adapters_ended_by_the_host("honest").assert_pass();
}

#[test]
fn as_root_a_damaged_value_is_found_although_the_host_ends_the_adapters() {
    with_adapters_ended_by_the_host("garbles").assert_verdict(Verdict::Violation);
}

/// The program is a shell, which exits with 137 when its child is killed.
fn with_the_adapters_child_killed(kill: impl Fn(&Process)) -> Outcome {
    with_a_shell_as_the_adapter("python3 /files/adapter.py escapes; exit $?", |shell| {
        shell.children().iter().for_each(&kill)
    })
}

fn with_a_shell_as_the_adapter(script: &str, disturb: impl Fn(&Process)) -> Outcome {
    let plan = "workload = { mix = { read = 50, write = 50 }, rate = 200, keys = 5, duration = '4s' }";
    let setup = one_node("honest", Some("escapes"), plan);
    let (direct, by_shell) =
        ("['python3', '/files/adapter.py', 'escapes']", format!("['sh', '-c', '{script}']"));
    let plan = fs::read_to_string(setup.path("plan.toml")).unwrap();
    assert!(plan.contains(direct));
    fs::write(setup.path("plan.toml"), plan.replace(direct, &by_shell)).unwrap();
    let run = setup.under_load();
    adapters(&run).iter().for_each(disturb);
    run.finish()
}

#[test]
fn as_root_a_kill_of_an_adapters_child_is_an_incident_only_if_it_came_from_the_host() {
    let has_incident =
        |outcome: &Outcome| outcome.result.incidents.iter().any(|it| it.kind == IncidentKind::AdapterKilled);
    let by_host = with_the_adapters_child_killed(Process::kill);
    by_host.assert_pass();
    assert!(has_incident(&by_host));

    let from_inside = with_the_adapters_child_killed(|child| {
        let status = fs::read_to_string(child.path("status")).unwrap();
        let ids = status.lines().find(|line| line.starts_with("NSpid")).unwrap();
        child.enter("--pid", &format!("kill -9 {}", ids.rsplit('\t').next().unwrap())).status().unwrap();
        child.await_end();
    });
    assert!(!has_incident(&from_inside));
}

/// The shell exits as a JVM does.
#[test]
fn as_root_the_hosts_sigterm_to_an_adapter_is_an_incident() {
    let script = r#"trap "exit 143" TERM; exec 3<&0; python3 /files/adapter.py escapes <&3 & wait"#;
    let outcome = with_a_shell_as_the_adapter(script, |shell| shell.signal(Signal::SIGTERM));
    outcome.assert_pass();
    assert!(outcome.result.incidents.iter().any(|it| it.kind == IncidentKind::AdapterKilled));
}
