//! A plan's check commands. `verdict/tests/golden/scripts/checks` has the rules that judge them.

use std::fs;
use std::time::Duration;

use e2e::{Outcome, Setup, require_root};
use nix::sys::signal::Signal;
use verdict::Verdict;

/// `terms` fails once a group has had an election since the check's first run, as it must have after every node is killed.
#[test]
fn a_check_that_fails_after_a_fault_is_a_store_failure_and_a_sound_one_is_none() {
    let plan = r#"
        workload.duration = "3s"
        faults = { kinds = ["kill"], scheduler = "rounds", tune.kill.targets = ["all"] }
        store.checks.answers.run = ["bash", "-c", "exec 3<> /dev/tcp/{{ node.address }}/{{ port }}"]
        store.checks.terms.run = ["python3", "-c", """
import socket, sys
def ask(*words):
    link = socket.create_connection(('{{ node.address }}', {{ port }}))
    link.sendall((f'*{len(words)}\\r\\n' + ''.join(f'${len(word)}\\r\\n{word}\\r\\n' for word in words)).encode())
    return link.recv(4096).decode().split()
term = ask('GROUPS')[3]
before = ask('CASNIL', 'first-term', term)[-1]
sys.exit('a new term' if before.startswith(':') and before != term else 0)"""]"#;
    let outcome = Setup::new(plan).simulated().finish();
    outcome.assert_because(Verdict::StoreFailure, &["the check terms failed with exit code 1"]);
    assert_eq!(outcome.result.run_verdict.reasons().len(), 1, "{:#?}", outcome.result.run_verdict.reasons());
    assert_eq!(outcome.result.store_failures[0].log, ["terms: a new term"]);
    assert_eq!(outcome.result.failures[0].signature, "check/terms");
}

/// The check's first run waits for the test to give it an exit code, if it ever does. Its nemesis is lost meanwhile.
fn with_the_nemesis_lost_during_a_check(code: Option<&str>) -> Outcome {
    require_root();
    let plan = "workload.duration = '2s'\n\
                store.checks.gate.run = ['sh', '-c', 'until [ -s /tmp/code ]; do sleep 0.05; done; exit $(cat /tmp/code)']";
    let run = Setup::new(plan).under_load();
    let agent = run.agent();
    let commands = || {
        let wrappers = agent.children().into_iter().filter(|it| it.command.contains(&"--adapter".into()));
        Vec::from_iter(
            wrappers.flat_map(|wrapper| wrapper.children()).filter(|it| it.command.contains(&"-c".into())),
        )
    };
    let (first, nemesis) = (run.wait_for("the check", || commands().pop()), run.process("nemesis-0"));
    let wrapper = first.parent().unwrap();
    nemesis.signal(Signal::SIGSTOP);
    if let Some(code) = code {
        fs::write(first.path("root/tmp/code"), code).unwrap();
        wrapper.await_end();
    }
    nemesis.try_signal(Signal::SIGKILL);
    wrapper.await_end();
    run.finish_while(Duration::from_millis(20), |_| {
        for command in commands() {
            fs::write(command.path("root/tmp/code"), "0").ok();
        }
    })
}

#[test]
fn as_root_a_check_that_is_killed_with_its_nemesis_is_run_again() {
    with_the_nemesis_lost_during_a_check(None).assert_pass();
}

#[test]
fn as_root_a_failure_that_a_lost_nemesis_never_recorded_rules_out_a_pass() {
    with_the_nemesis_lost_during_a_check(Some("1")).assert_because(
        Verdict::Invalid,
        &["the check gate failed with exit code 1 as its nemesis was lost"],
    );
}
