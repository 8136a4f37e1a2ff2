//! `--code-coverage`, on a store whose start-up is a C program that we know the paths of.

use std::fs;

use e2e::{Setup, shell};
use verdict::Verdict;

/// The loop would take minutes at each start if its probes stayed in the process.
const LAUNCHER: &str = r#"
    #include <sys/stat.h>
    #include <unistd.h>
    volatile long sum;
    void first_start(void) { sum = 1; }
    void restart(void) { sum = 2; }
    void unreachable(void) { sum = 3; }
    int main(int count, char **words) {
        if (mkdir("/config/lived", 0700) == 0) first_start(); else restart();
        if (count == 0) unreachable();
        for (long turn = 0; turn < 100000000; turn++) if (turn & 1) sum = turn;
        return execvp(words[1], words + 1);
    }
"#;

fn launched(changes: &str) -> Setup {
    let store = r#"
        store.ship = ["faultline-refstore", "./launcher"]
        store.command = ["launcher", "faultline-refstore", "--node={{ node.number }}",
            "--peers=198.18.0.1,198.18.0.2,198.18.0.3", "--data=/data", "--bug={{ bug }}"]
    "#;
    let setup = Setup::new(&[store, changes].concat()).flags(&["--code-coverage"]);
    fs::write(setup.path("launcher.c"), LAUNCHER).unwrap();
    shell(&format!("cd {} && cc -g launcher.c -o launcher", setup.path("").display()));
    setup
}

#[test]
fn as_root_coverage_survives_kills_and_tells_what_only_they_reached() {
    assert_tells_what_kills_reached(launched("faults.kinds = ['kill']"));
}

#[test]
fn a_simulated_run_has_its_coverage_and_the_same_trace_as_without() {
    let plan = "workload = { rate = 100, duration = '3s' }
        faults.scripts = [{ name = 'it', start = '1s', steps = [{ at = '0s', until = '400ms', fault.kill = 'n1' }] }]";
    let measured = assert_tells_what_kills_reached(launched(plan).flags(&["--engine", "simulated"]));
    let replay = e2e::faultline().args(["replay", "--json"]).arg(measured.folder()).output().unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&replay.stdout).unwrap()["identical"], true);
}

fn assert_tells_what_kills_reached(setup: Setup) -> e2e::Outcome {
    let corpus = setup.path("corpus");
    let outcome = setup.flags(&["--corpus", corpus.to_str().unwrap()]).finish();
    outcome.assert_pass();

    let code = outcome.result.code_coverage.unwrap();
    assert!(100 < code.reached && code.reached < code.functions, "{code:?}");
    assert_eq!(verdict::RunDir::at(outcome.folder()).result().unwrap().code_coverage, Some(code));
    for folder in [outcome.folder(), corpus] {
        let lcov = fs::read_to_string(folder.join("coverage.lcov")).unwrap();
        assert!(lcov.contains("FNDA:1,first_start\nFNDA:1,main\nFNDA:1,restart\nFNDA:0,unreachable\n"));
        let page = fs::read_to_string(folder.join("coverage.html")).unwrap();
        let (_, of_launcher) = page.split_once("launcher.c").unwrap();
        let lists =
            Vec::from_iter(of_launcher.split("<pre>").skip(1).map(|it| it.split('<').next().unwrap()));
        assert_eq!(lists[..2], ["restart", "unreachable"]);
    }
    outcome
}

#[test]
fn as_root_a_measured_run_keeps_its_violation() {
    let outcome = launched("vars.bug = 'dropped-write:1/20'").finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.code_coverage.unwrap().reached_only_after_faults, 0);
    assert!(outcome.verify());
}

#[test]
fn a_plan_that_ships_no_native_program_is_refused() {
    let setup = Setup::new("store = { ship = [], command = ['sleep', '60'] }");
    let why = setup.flags(&["--code-coverage"]).refusal();
    assert!(why.contains("add the store's program there"), "{why}");
}
