//! Crashes of the processes that are neither a node's first nor its server.

use results::StoreProcess;
use sandbox::{
    Action, DiskFault, DiskOperation, ExitStatus, NodeCommand, NodeSpec, Persistence, Reaction, State,
    Trigger, When,
};

use crate::controls::{compile, shipping};
use crate::exits::{all_exits, on_an_old_kernel, serving, started_on_an_old_kernel};
use crate::fuse::fuse;
use crate::lifecycle::exits;
use crate::rig::*;

const OVER: &str = "echo over; sleep 1000";

fn crash(signal: &str) -> String {
    format!("sh -c 'kill -{signal} $$'")
}

fn exits_when_over(rig: &Rig) -> Vec<String> {
    assert!(eventually(|| rig.output(N1).contains(&"over".to_owned())));
    all_exits(rig).iter().map(ExitStatus::to_string).collect()
}

fn on_fuse(command: &str) -> NodeSpec {
    NodeSpec { disk: fuse(Persistence::Journal), ..serving(command) }
}

/// Starts the `node` after `action`.
fn started_after(action: Action, node: NodeSpec) -> Rig {
    let rig = Rig::empty(1, None);
    rig.sandbox.add_node(node).unwrap();
    rig.act(&[N1], action);
    drop(rig.attempt(Action::Start));
    rig
}

/// The exits of a store that a crash point kills as it makes the file `last`. No poll comes before that.
fn exits_at_a_crash_point(node: NodeSpec) -> Vec<ExitStatus> {
    let any_of = vec!["create last".into()];
    let trigger =
        Trigger { any_of, except: Vec::new(), nth: 1, when: When::Before, reaction: Reaction::Kill };
    let rig = started_after(Action::Arm { id: 1, trigger }, node);
    let log = rig.spec.logs.join("n1.log");
    assert!(eventually(|| std::fs::read_to_string(&log).unwrap().contains("killed the store")));
    exits(&rig)
}

/// No poll finds the process, and the kill comes before its crash would have been reported.
#[test]
fn a_kill_does_not_hide_the_crash_of_a_short_lived_helper() {
    for signal in ["SEGV", "FPE", "ABRT", "BUS", "ILL"] {
        let rig = Rig::running(1, serving(&format!("{}; {OVER}", crash(signal))));
        assert_eq!(exits_when_over(&rig), [format!("SIG{signal}")]);
    }
}

#[test]
fn the_crash_of_a_fork_that_nothing_waits_for_is_reported_on_any_kernel() {
    let command = format!("perl -e '$SIG{{CHLD}} = q(IGNORE); fork or kill SEGV, $$; wait'; {OVER}");
    assert_eq!(exits_when_over(&Rig::running(1, serving(&command))), ["SIGSEGV"]);
    assert_eq!(exits_when_over(&on_an_old_kernel(&command, "").0), ["SIGSEGV"]);
}

#[test]
fn a_crash_is_reported_after_hundreds_of_processes_that_ended_well() {
    let command = format!("for _ in {{1..300}}; do (:); done; {}; {OVER}", crash("ABRT"));
    assert_eq!(exits_when_over(&Rig::running(1, serving(&command))), ["SIGABRT"]);
    assert_eq!(exits_when_over(&on_an_old_kernel(&command, "").0), ["SIGABRT"]);
}

#[test]
fn as_root_a_crash_point_does_not_hide_a_helpers_abort() {
    let node = on_fuse(&format!("{}; > last", crash("ABRT")));
    assert_eq!(exits_at_a_crash_point(node), [ExitStatus::Signal("SIGABRT".into())]);
}

/// Linux signals the oldest process first, so the idle ones give the last time to see its pipe close.
#[test]
fn as_root_a_helper_may_abort_as_a_kill_takes_its_peer() {
    let source = r#"int main(void) { int ends[2]; pipe(ends);
        if (!fork()) pause();
        close(ends[1]);
        for (int i = 0; i < 500; i++) if (!fork()) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}), pause();
        if (!fork()) read(ends[0], ends, 1), __builtin_trap();
        usleep(50000), creat("last", 0600), write(1, "over\n", 5), pause(); }"#;
    let program =
        compile("store", source, "-w -D_GNU_SOURCE -include unistd.h -include sched.h -include fcntl.h");
    let node = shipping(&program, "store", on_fuse("exec store"));
    assert_eq!(exits_when_over(&Rig::running(1, node.clone())), [""; 0]);
    assert_eq!(exits_at_a_crash_point(node), []);
}

/// As PostgreSQL's WAL writer does, and then its parent.
#[test]
fn as_root_a_helpers_abort_tells_of_its_disk_error_and_so_does_the_next_exit() {
    let fault = DiskFault::Error { operation: DiskOperation::Sync, count: Some(1), any_of: Vec::new() };
    let command =
        format!("echo > log; sync log; {}; until [ -e go ]; do sleep 0.01; done; exit 1", crash("ABRT"));
    let rig = started_after(Action::InjectDiskFault(fault), on_fuse(&command));
    assert!(eventually(|| !exits(&rig).is_empty()));
    std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| matches!(rig.sandbox.status(N1).unwrap().state, State::Exited(_))));
    let reported = rig.sandbox.status(N1).unwrap().recent_exits;
    assert_eq!(
        Vec::from_iter(reported.iter().map(|exit| (exit.process, exit.had_io_error()))),
        [(StoreProcess::Helper, true), (StoreProcess::Command, true)]
    );
}

/// The child makes none of the calls at which init meets a process.
#[test]
fn the_crash_of_a_raw_clone_is_reported_without_tracepoints() {
    // `fork`, `clone` and `clone3`, each with no flag but SIGCHLD.
    for call in ["57", "56, 17, 0, 0, 0, 0", "435, $words = pack(q(Q8), 0, 0, 0, 0, 17), 64"] {
        let command = format!("exec perl -e 'syscall {call} or kill SEGV, syscall 39; wait; exec q({OVER})'");
        assert_eq!(exits_when_over(&Rig::running(1, serving(&command))), ["SIGSEGV"], "{call}");
        assert_eq!(exits_when_over(&on_an_old_kernel(&command, "-DNO_PERF").0), ["SIGSEGV"], "{call}");
    }
}

#[test]
fn a_short_lived_helpers_crash_is_reported_without_tracepoints_or_traps() {
    // The crash is two programs away from the node's first.
    let command = format!("bash -c \"{}; true\"; {OVER}", crash("SEGV").replace('$', "\\$"));
    assert_eq!(exits_when_over(&on_an_old_kernel(&command, "-DNO_PERF -DLINUX_5_15").0), ["SIGSEGV"]);
}

#[test]
fn the_crash_of_a_child_between_vfork_and_exec_is_reported_without_tracepoints() {
    let source = r#"int main(void) { if (!vfork()) *(volatile int *)0 = 0;
        wait(0), write(1, "over\n", 5), pause(); }"#;
    let program = compile("store", source, "-w -include unistd.h -include sys/wait.h");
    let node = shipping(&program, "store", serving("exec store"));
    assert_eq!(exits_when_over(&Rig::running(1, node.clone())), ["SIGSEGV"]);
    assert_eq!(exits_when_over(&started_on_an_old_kernel(node, "-DNO_PERF").0), ["SIGSEGV"]);
}

#[test]
fn a_node_whose_processes_cannot_be_watched_in_any_way_says_so() {
    for flags in ["-DNO_PERF -DNO_PTRACE", "-DNO_PERF -DNO_PTRACE -DLINUX_5_15"] {
        let (rig, _programs) = on_an_old_kernel(&format!("{}; {OVER}", crash("SEGV")), flags);
        assert!(eventually(|| rig.output(N1).contains(&"over".to_owned())));
        assert_eq!(rig.problems(), [sandbox::health::Cause::HiddenServer], "{flags}");
    }
}

#[test]
fn the_abort_of_an_operators_command_is_not_the_stores() {
    let rig =
        Rig::running(1, serving(&format!("until [ -e go ]; do sleep 0.01; done; {}; {OVER}", crash("BUS"))));
    rig.act(&[N1], Action::Command(NodeCommand::Begin(program(&format!("{}; true", crash("ABRT"))).command)));
    assert!(eventually(|| rig.attempt(Action::Command(NodeCommand::Poll)).confirmed));
    std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert_eq!(exits_when_over(&rig), ["SIGBUS"]);
}

/// The command's second process has a group of its own, and lives through a poll before it aborts.
#[test]
fn a_helpers_abort_is_reported_while_an_operators_command_runs_and_the_commands_own_is_not() {
    let wait = |file| format!("until [ -e {file} ]; do sleep 0.01; done");
    let store = format!("{}; {}; {OVER}", wait("go"), crash("ABRT"));
    let aborts = format!("timeout 1000 sh -c '> up; {}; kill -BUS $$'", wait("polled"));
    let check = |rig: Rig| {
        let command = program(&format!("{aborts}; {}; > go; sleep 1000", crash("ILL"))).command;
        rig.act(&[N1], Action::Command(NodeCommand::Begin(command)));
        assert!(eventually(|| rig.inside(N1, "/data/up").exists()));
        assert_eq!(exits(&rig), []);
        std::fs::write(rig.inside(N1, "/data/polled"), "").unwrap();
        assert_eq!(exits_when_over(&rig), ["SIGABRT"]);
    };
    check(Rig::running(1, serving(&store)));
    let (rig, _programs) = on_an_old_kernel(&store, "-DNO_PERF");
    check(rig);
}
