//! Exits whose status or cause Linux does not simply tell to init.

use std::fs;

use sandbox::{Action, Condition, ExitStatus, Host, NodeSpec, SandboxSpec, State};
use tempfile::TempDir;

use crate::controls::{compile, shipping};
use crate::lifecycle::exits;
use crate::rig::*;

fn serving(command: &str) -> NodeSpec {
    NodeSpec { port: Some(7000), ..script(command) }
}

/// A node whose first process is `command`, on a kernel before Linux 6.15. `flags` are for old_kernel.c.
fn on_an_old_kernel(command: &str, flags: &str) -> (Rig, [TempDir; 2]) {
    let flags = format!("'-DINIT={:?}' {flags}", fixture());
    let init = compile("init", include_str!("old_kernel.c"), &flags);
    let program = compile("server", include_str!("server.c"), "-pthread");
    let (folder, host) = (tempfile::tempdir().unwrap(), Host { init: init.path().join("init"), ..host() });
    let rig = Rig::of(SandboxSpec { host, ..sandbox_spec(folder.path(), 1, None) }, folder);
    rig.sandbox.add_node(shipping(&program, "server", serving(command))).unwrap();
    rig.act(&[N1], Action::Start);
    (rig, [init, program])
}

/// Waits until init has found the server that has printed the last of these lines. Init then has a pidfd for it.
fn await_server(rig: &Rig, lines: usize) {
    let pid = format!("\nPid:\t{}\n", rig.await_lines(N1, lines)[lines - 1]);
    let init = rig.init(N1);
    // The node's own `/proc` has the node's ids.
    let is_found = || {
        let descriptors = fs::read_dir(format!("/proc/{init}/root/proc/1/fdinfo")).unwrap();
        descriptors.flatten().any(|it| fs::read_to_string(it.path()).is_ok_and(|info| info.contains(&pid)))
    };
    assert!(eventually(is_found));
    // Init answers only once it has finished the search.
    rig.sandbox.status(N1).unwrap();
}

fn end_server(rig: &Rig, lines: usize) {
    await_server(rig, lines);
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    rig.await_lines(N1, lines + 1);
}

/// The exits, including any that a wrapper's might still follow.
fn all_exits(rig: &Rig) -> Vec<ExitStatus> {
    rig.act(&[N1], Action::Kill);
    exits(rig)
}

#[test]
fn a_kill_does_not_erase_the_crash_of_a_server_that_nothing_has_reaped() {
    let program = compile("server", include_str!("server.c"), "-pthread");
    for (way, crashes) in [("thread", vec![ExitStatus::Signal("SIGSEGV".into())]), ("0", Vec::new())] {
        let node = serving(&format!("server {way} & exec sleep 1000"));
        let rig = Rig::running(1, shipping(&program, "server", node));
        await_server(&rig, 1);
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        let status = rig.inside(N1, &format!("/proc/{}/status", rig.output(N1)[0]));
        let is_dead = |status: String| status.contains("(zombie)") && status.contains("Threads:\t1\n");
        assert!(eventually(|| fs::read_to_string(&status).is_ok_and(is_dead)));
        assert_eq!(all_exits(&rig), crashes);
    }
}

#[test]
fn before_linux_6_15_a_supervisor_hides_no_crash_and_may_restart_its_server() {
    let ways = ["0", "abort", "term", "2", "thread", "kill", "orphan", "0"];
    let (rig, _programs) = on_an_old_kernel(
        &format!(
            "for way in {}; do server $way; sh -c 'exit 9'; done 2>/dev/null; echo; sleep 1000",
            ways.join(" ")
        ),
        "",
    );
    (1..=ways.len()).for_each(|lines| end_server(&rig, lines));
    let [abort, segfault] = ["SIGABRT", "SIGSEGV"].map(|name| ExitStatus::Signal(name.into()));
    assert_eq!(all_exits(&rig), [abort.clone(), ExitStatus::Code(2), segfault, abort]);
}

#[test]
fn before_linux_6_15_a_server_is_watched_through_an_exec_and_a_pause() {
    let (rig, _programs) = on_an_old_kernel("server exec; echo; sleep 1000", "");
    end_server(&rig, 1);
    let status = rig.inside(N1, &format!("/proc/{}/status", rig.output(N1)[1]));
    assert!(eventually(|| fs::read_to_string(&status).unwrap().contains("TracerPid:\t1\n")));
    rig.act(&[N1], Action::Pause);
    assert_confirmed(rig.probe(Condition::Paused));
    rig.act(&[N1], Action::Resume);
    end_server(&rig, 2);
    assert_eq!(all_exits(&rig), [ExitStatus::Code(3)]);
}

#[test]
fn before_linux_6_15_the_testers_own_stops_are_no_exits() {
    let (rig, _programs) = on_an_old_kernel("trap 'kill $!; wait; exit 0' TERM; server 2 & wait", "");
    await_server(&rig, 1);
    rig.act(&[N1], Action::Terminate);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Stopped));
    rig.act(&[N1], Action::Start);
    await_server(&rig, 2);
    assert_eq!(all_exits(&rig), []);
}

#[test]
fn before_linux_6_15_the_end_of_a_server_that_cannot_be_traced_is_reported() {
    let (rig, _programs) = on_an_old_kernel("server 2; echo; sleep 1000", "-DNO_PTRACE");
    end_server(&rig, 1);
    assert_eq!(all_exits(&rig), [ExitStatus::Unknown]);
}

#[test]
fn as_root_an_exit_tells_of_a_sigterm_from_the_host_and_of_no_other() {
    let store = "trap 'exit 3' TERM; echo up; until rm go 2>/dev/null; do sleep 0.01; done; kill $$";
    let rig = Rig::running(1, serving(store));
    for (round, sender) in ["store", "host", "tester", "host", "store"].into_iter().enumerate() {
        rig.await_lines(N1, round + 1);
        match sender {
            "store" => fs::write(rig.inside(N1, "/data/go"), "").unwrap(),
            "host" => signal(rig.store(N1), "TERM"),
            _ => rig.act(&[N1], Action::Terminate),
        }
        assert!(eventually(|| exits(&rig).len() > round));
        let exit = rig.sandbox.status(N1).unwrap().recent_exits.remove(round);
        assert_eq!(
            (exit.status, exit.had_outside_sigterm),
            (ExitStatus::Code(3), sender == "host"),
            "{round}"
        );
        rig.act(&[N1], Action::Start);
    }
}

#[test]
fn as_root_known_bug_d_435_an_exit_tells_of_a_sigterm_from_the_host_that_the_store_waited_for() {
    let source = r#"int main(void) { long term = 1 << 14; syscall(SYS_rt_sigprocmask, 0, &term, 0L, 8L);
        write(1, "\n", 1); syscall(SYS_rt_sigtimedwait, &term, 0L, 0L, 8L); return 0; }"#;
    let program = compile("store", source, "-w -include unistd.h -include sys/syscall.h");
    let rig = Rig::running(1, shipping(&program, "store", serving("exec store")));
    rig.await_lines(N1, 1);
    signal(rig.store(N1), "TERM");
    assert!(eventually(|| !exits(&rig).is_empty()));
    assert!(rig.sandbox.status(N1).unwrap().recent_exits[0].had_outside_sigterm);
}

#[test]
fn as_root_a_supervised_servers_orderly_stop_is_reported_only_after_a_sigterm_from_the_host() {
    let handler = "#include <signal.h>\n#include <unistd.h>\nstatic void stop(int signal) { _exit(0); }
        __attribute__((constructor)) static void handle(void) { signal(SIGTERM, stop); }";
    let program = compile("server", &format!("{}\n{handler}", include_str!("server.c")), "-pthread");
    let command = "server 0; server term; server 0; echo; sleep 1000";
    let rig = Rig::running(1, shipping(&program, "server", serving(command)));
    (1..=2).for_each(|lines| end_server(&rig, lines));
    await_server(&rig, 3);
    assert_eq!(exits(&rig), []);

    signal(children(rig.store(N1))[0], "TERM");
    rig.await_lines(N1, 4);
    assert!(eventually(|| !exits(&rig).is_empty()));
    let exit = rig.sandbox.status(N1).unwrap().recent_exits.remove(0);
    assert_eq!((exit.status, exit.is_orderly_stop), (ExitStatus::Code(0), true));
}

#[test]
fn as_root_known_bug_d_533_a_parent_death_signal_is_no_sigterm_from_the_host() {
    let source = r#"static void stop(int signal) { write(1, "\n", 1); _exit(0); }
        int main(void) { int ready[2]; pipe(ready); signal(SIGTERM, stop);
            if (fork()) return read(ready[0], ready, 1) != 1;
            prctl(PR_SET_PDEATHSIG, SIGTERM); write(ready[1], "", 1); pause(); }"#;
    let program = compile("job", source, "-w -include unistd.h -include signal.h -include sys/prctl.h");
    let rig = Rig::running(
        1,
        shipping(&program, "job", serving("until rm go 2>/dev/null; do sleep 0.01; done; job | cat; exit 2")),
    );
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| !exits(&rig).is_empty()));
    assert!(!rig.sandbox.status(N1).unwrap().recent_exits[0].had_outside_sigterm);
}
