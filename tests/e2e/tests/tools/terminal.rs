//! A command's stdout and stderr: their reader may go away, and may be a terminal.

use e2e::SMALL_PLAN;

use crate::user_dir::UserDir;

#[test]
fn a_run_reaches_its_verdict_although_stderr_can_not_be_written() {
    let user_dir = UserDir::with("p.toml", SMALL_PLAN);
    let run = "faultline run p.toml --var bug=wrong-key:1/2 --duration 2s";
    user_dir.run(&format!("{run} --out piped 2>&1 | true; exit ${{PIPESTATUS[0]}}"), 1);
    assert!(user_dir.text("piped/result.json").contains(r#""verdict": "violation""#));
    user_dir.run("faultline-verify piped > /dev/full", 0);
    for failing in ["faultline run missing.toml", "faultline-verify missing"] {
        user_dir.run(&format!("{failing} 2> /dev/full"), 2);
    }
}

#[test]
fn a_readiness_command_can_not_control_the_terminal() {
    let readiness = r#"readiness = ["sh", "-c", 'printf "\033]0;canary\007"; exit 1']"#;
    let plan = SMALL_PLAN.replace("[store]", &format!("[store]\nready.start = '5s'\n{readiness}"));
    let user_dir = UserDir::with("p.toml", &plan);
    let on_a_terminal = "import os, pty; \
        exit(os.waitstatus_to_exitcode(pty.spawn(['faultline', 'run', 'p.toml', '--out', 'run'])))";
    let shown = user_dir.run(&format!("env -u NO_COLOR TERM=xterm python3 -c \"{on_a_terminal}\""), 5);
    assert!(shown.contains("]0;canary") && !shown.contains("\x1b]") && !shown.contains('\x07'), "{shown:?}");
}

#[test]
fn a_store_can_not_control_the_terminal_through_its_log_or_the_result() {
    let plan = r#"
        [store]
        nodes = 1
        port = 6379
        command = ["sh", "-c", 'printf "\033[31mred\033[0m \033]0;canary\007\n"; sleep 600']
        adapter = { kind = "refstore" }
        readiness = ["sh", "-c", 'printf "\033]0;canary\007"; exit 1']
        ready.start = "3s"
        [faults]
        kinds = []
    "#;
    let user_dir = UserDir::with("p.toml", plan);
    user_dir.run("faultline run p.toml --out run", 5);
    assert!(user_dir.text("run/logs/n1.log").contains("\x1b[31mred\x1b[0m ?]0;canary?\n"));
    let result = user_dir.text("run/result.json");
    assert!(
        result.contains("]0;canary") && !result.contains(r"\u001b") && !result.contains(r"\u0007"),
        "{result}"
    );
}
