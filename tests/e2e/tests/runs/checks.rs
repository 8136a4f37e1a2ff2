//! A plan's check commands. `verdict/tests/golden/scripts/checks` has the rules that judge them.

use e2e::Setup;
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
    let outcome = Setup::new(plan).finish();
    outcome.assert_because(Verdict::StoreFailure, &["the check terms failed with exit code 1"]);
    assert_eq!(outcome.result.run_verdict.reasons().len(), 1, "{:#?}", outcome.result.run_verdict.reasons());
    assert_eq!(outcome.result.store_failures[0].log, ["terms: a new term"]);
    assert_eq!(outcome.result.failures[0].signature, "check/terms");
}
