//! Exits whose status or cause Linux does not simply tell to init.

use std::fs;
use std::time::{Duration, Instant};

use results::health::Cause;
use results::{OutsideSignal, StoreProcess};
use sandbox::{
    Action, Condition, DiskFault, DiskFaultKind, ExitStatus, Host, NodeSpec, Persistence, Reaction,
    SandboxSpec, State, Trigger, When,
};
use tempfile::TempDir;

use crate::controls::{compile, shipping};
use crate::fuse::fuse;
use crate::lifecycle::exits;
use crate::rig::*;

pub fn serving(command: &str) -> NodeSpec {
    NodeSpec { port: Some(7000), ..script(command) }
}

/// A node whose first process is `command`, on a kernel before Linux 6.15. `flags` are for old_kernel.c.
pub fn on_an_old_kernel(command: &str, flags: &str) -> (Rig, [TempDir; 2]) {
    serving_on_an_old_kernel(include_str!("server.c"), command, flags)
}

fn serving_on_an_old_kernel(source: &str, command: &str, flags: &str) -> (Rig, [TempDir; 2]) {
    let program = compile("server", source, "-pthread");
    let (rig, init) = started_on_an_old_kernel(shipping(&program, "server", serving(command)), flags);
    (rig, [init, program])
}

/// Starts a `node` whose init has loaded the library that is compiled from `source`.
pub fn started_with_library(node: NodeSpec, source: &str) -> (Rig, [TempDir; 2]) {
    let library = compile("library.so", source, "-w -shared -fPIC -ldl");
    let (rig, init) =
        started_on_an_old_kernel(node, &format!("'-DPRELOAD={:?}'", library.path().join("library.so")));
    (rig, [init, library])
}

pub fn started_on_an_old_kernel(node: NodeSpec, flags: &str) -> (Rig, TempDir) {
    let flags = format!("'-DINIT={:?}' {flags}", fixture());
    let init = compile("init", include_str!("old_kernel.c"), &flags);
    let (folder, host) = (tempfile::tempdir().unwrap(), Host { init: init.path().join("init"), ..host() });
    let rig = Rig::of(SandboxSpec { host, ..sandbox_spec(folder.path(), 1, None) }, folder);
    rig.sandbox.add_node(node).unwrap();
    rig.act(&[N1], Action::Start);
    (rig, init)
}

/// Waits until init has found the server that has printed the last of these lines. Init then has a pidfd for it.
pub fn await_server(rig: &Rig, lines: usize) {
    let (server, init) = (rig.await_lines(N1, lines).remove(lines - 1), rig.init(N1));
    // The node's own `/proc` has the node's ids.
    let pidfds = |pid: &str| {
        let descriptors = fs::read_dir(format!("/proc/{init}/root/proc/1/fdinfo")).unwrap().flatten();
        let line = format!("\nPid:\t{pid}\n");
        descriptors.filter(|it| fs::read_to_string(it.path()).is_ok_and(|info| info.contains(&line))).count()
    };
    // Without root, a poll gives init one pidfd for every process, its own included.
    rig.sandbox.status(N1).unwrap();
    assert!(eventually(|| pidfds(&server) > pidfds("1")));
    // Init answers only once it has finished the search.
    rig.sandbox.status(N1).unwrap();
}

fn end_server(rig: &Rig, lines: usize) {
    await_server(rig, lines);
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    rig.await_lines(N1, lines + 1);
}

/// Waits for the end of the server that printed the line of this index, which nothing reaps.
fn await_zombie(rig: &Rig, line: usize) {
    let status = rig.inside(N1, &format!("/proc/{}/status", rig.output(N1)[line]));
    let is_dead = |status: String| status.contains("(zombie)") && status.contains("Threads:\t1\n");
    assert!(eventually(|| fs::read_to_string(&status).is_ok_and(is_dead)));
}

/// The exits, including any that a wrapper's might still follow.
pub fn all_exits(rig: &Rig) -> Vec<ExitStatus> {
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
        await_zombie(&rig, 0);
        assert_eq!(all_exits(&rig), crashes);
    }
}

/// The shell forks for every server at once, since it becomes a process that reaps none. Each waits for its file.
#[test]
fn the_crash_of_a_server_that_nothing_reaps_is_noted_with_no_kill_and_so_is_the_next_servers() {
    let ways = ["thread", "0", "2", "kill", "orphan"];
    let program = compile("server", include_str!("server.c"), "-pthread");
    let start = |way| format!("(until rm {way} 2>/dev/null; do sleep 0.01; done; exec server {way}) & ");
    let node = serving(&format!("{}exec sleep 1000", ways.map(start).concat()));
    let rig = Rig::running(1, shipping(&program, "server", node));
    for (index, way) in ways.into_iter().enumerate() {
        fs::write(rig.inside(N1, &format!("/data/{way}")), "").unwrap();
        await_server(&rig, index + 1);
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        await_zombie(&rig, index);
    }
    let [abort, segfault, kill] =
        ["SIGABRT", "SIGSEGV", "SIGKILL"].map(|name| ExitStatus::Signal(name.into()));
    let crashes = [segfault, ExitStatus::Code(2), kill, abort];
    assert!(eventually(|| exits(&rig) == crashes), "{:?}", exits(&rig));
    assert_eq!(all_exits(&rig), crashes);
}

/// Without root, Linux may keep the status of such a zombie from init.
#[test]
fn the_exit_of_an_undumpable_server_that_nothing_reaps_is_noted_and_dated_by_itself() {
    let hide = "#include <sys/prctl.h>
        __attribute__((destructor)) static void hide(void) { prctl(PR_SET_DUMPABLE, 0); }";
    let program = compile("server", &format!("{}\n{hide}", include_str!("server.c")), "-pthread");
    let rig = Rig::running(1, shipping(&program, "server", serving("server 2 & exec sleep 1000")));
    await_server(&rig, 1);
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    await_zombie(&rig, 0);
    // Init has seen the exit by its second answer.
    (0..2).for_each(|_| drop(rig.sandbox.status(N1).unwrap()));
    let seen = Instant::now();
    assert!(eventually(|| !exits(&rig).is_empty()));
    let (waited, exit) = (seen.elapsed(), rig.sandbox.status(N1).unwrap().recent_exits.remove(0));
    assert!(
        [ExitStatus::Code(2), ExitStatus::Unknown].contains(&exit.status) && exit.age >= waited,
        "{exit:?}"
    );
}

/// Without root, init may not list such a process's descriptors.
#[test]
fn a_supervisor_does_not_hide_the_crash_of_a_server_that_is_undumpable_from_its_start() {
    let hide = "#include <sys/prctl.h>
        __attribute__((constructor)) static void hide(void) { prctl(PR_SET_DUMPABLE, 0); }";
    let program = compile("server", &format!("{}\n{hide}", include_str!("server.c")), "-pthread");
    let node = serving("(server 0; server thread; echo) 2>/dev/null; sleep 1000");
    let rig = Rig::running(1, shipping(&program, "server", node));
    (1..=2).for_each(|lines| end_server(&rig, lines));
    assert_eq!(all_exits(&rig), [ExitStatus::Signal("SIGSEGV".into())]);
}

#[test]
fn before_linux_5_14_a_supervised_server_that_init_cannot_find_is_reported() {
    let library = compile("old_proc.so", include_str!("old_proc.c"), "-shared -fPIC -ldl");
    let flags = format!("'-DPRELOAD={:?}'", library.path().join("old_proc.so"));
    let (supervised, _programs) = on_an_old_kernel("server 2; sleep 1000", &flags);
    // Init hears of its own child's exit, and needs no descriptors of a helper.
    let (first, _programs) = on_an_old_kernel("exec server 2", &flags);
    let with_helper = r#"cp /bin/sleep /tmp/server; cp "$(command -v server)" /tmp/visible
        /tmp/server 1000 & /tmp/visible 2; sleep 1000"#;
    let (visible, _programs) = on_an_old_kernel(with_helper, &flags);

    let is_reported = |rig: &Rig| rig.problems() == [Cause::HiddenServer];
    assert!(eventually(|| is_reported(&supervised)));
    first.await_lines(N1, 1);
    await_server(&visible, 1);
    assert!(!is_reported(&first) && !is_reported(&visible));
}

/// A child of the server creates a file and prints a line while Linux frees the server's memory, which takes tens of
/// milliseconds.
fn assert_crash_is_noted_at(event: &str, reaction: Reaction, node: impl Fn(&str) -> NodeSpec) {
    let server = r#"perl -MPOSIX -MIO::Socket -e '$| = 1; if (!fork) { $parent = getppid;
            do { open SIZE, "/proc/$parent/statm" } while <SIZE> > 0; open GONE, ">gone"; print "gone\n"; sleep 1000 }
        $held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000); $memory = "x"; $memory x= 400e6;
        $SIG{USR1} = sub { POSIX::_exit(2) }; print "$$\n"; select undef, undef, undef, 0.01 while 1'"#;
    for command in [format!("exec {server}"), format!("{server}; sleep 1000")] {
        let rig = Rig::running(1, node(&command));
        rig.await_lines(N1, 1);
        if !command.starts_with("exec") {
            await_server(&rig, 1);
        }
        let trigger =
            Trigger { any_of: vec![event.into()], except: Vec::new(), nth: 1, when: When::After, reaction };
        rig.act(&[N1], Action::Arm { id: 1, trigger });
        let first = rig.store(N1);
        signal(if command.starts_with("exec") { first } else { children(first)[0] }, "USR1");
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
        assert_eq!(exits(&rig), [ExitStatus::Code(2)], "{command}");
    }
}

#[test]
fn a_crash_point_at_a_line_does_not_hide_the_crash_of_a_server_that_has_begun_to_exit() {
    assert_crash_is_noted_at("log: gone", Reaction::Kill, serving);
}

#[test]
fn as_root_a_power_loss_at_a_file_operation_does_not_hide_the_crash_of_a_server_that_has_begun_to_exit() {
    let node = |command: &str| NodeSpec { disk: fuse(Persistence::Journal), ..serving(command) };
    assert_crash_is_noted_at("create gone", Reaction::PowerLoss { seed: 1 }, node);
}

/// Each bound follows from the order of events, however long they take.
#[test]
fn as_root_an_exits_uptime_begins_at_the_last_power_loss_and_not_at_the_stores_start() {
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..script(HANDLES_SIGTERM) });
    rig.await_lines(N1, 1);
    std::thread::sleep(Duration::from_millis(300));
    let before = Instant::now();
    rig.act(&[N1], Action::PowerLoss { seed: 1 });
    let after = Instant::now();
    rig.act(&[N1], Action::Start);
    rig.await_lines(N1, 2);
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::Start);
    rig.await_lines(N1, 3);
    let least = after.elapsed();
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| !exits(&rig).is_empty()));
    let exit = rig.sandbox.status(N1).unwrap().recent_exits.remove(0);
    assert!((least..=before.elapsed()).contains(&exit.uptime), "{exit:?}");
}

/// A thread can't end while the disk holds its request.
#[test]
fn as_root_a_fault_does_not_hide_the_crash_of_a_server_whose_thread_waits_for_the_disk() {
    let syncs = r#"#include <fcntl.h>
        static void *sync_once(void *unused) { int file = open("/data/log", O_CREAT | O_WRONLY, 0600);
            while (unlink("/data/sync")) usleep(1000);
            dprintf(file, "x"), dprintf(1, "%d\n", gettid()), fsync(file); return NULL; }
        static void crash(int signal) { _exit(2); }
        __attribute__((constructor)) static void begin(void) { pthread_t thread;
            signal(SIGUSR1, crash), pthread_create(&thread, NULL, sync_once, NULL); }"#;
    let source = include_str!("server.c").replace(r#"unlink("/data/go")"#, "pause()");
    let program = compile("server", &format!("{source}\n{syncs}"), "-pthread");
    let faults = [Action::PowerLoss { seed: 1 }, Action::Kill];
    for (fault, is_old) in faults.iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        let node = NodeSpec { disk: fuse(Persistence::Journal), ..serving("server 0; sleep 1000") };
        let node = shipping(&program, "server", node);
        let (rig, _init) = match is_old {
            true => started_on_an_old_kernel(node, ""),
            false => (Rig::running(1, node), open_folder()),
        };
        await_server(&rig, 1);
        rig.act(&[N1], Action::InjectDiskFault(DiskFault::Slow { latency: Duration::from_secs(60) }));
        fs::write(rig.inside(N1, "/data/sync"), "").unwrap();
        let lines = rig.await_lines(N1, 2);
        let read = |line: usize, file| {
            fs::read_to_string(rig.inside(N1, &format!("/proc/{}/{file}", lines[line]))).unwrap()
        };
        assert!(eventually(|| read(1, "syscall").starts_with(&format!("{} ", libc::SYS_fsync))));
        signal(children(rig.store(N1))[0], "USR1");
        assert!(eventually(|| read(0, "status").contains("(zombie)")));
        rig.act(&[N1], fault.clone());
        assert_eq!(exits(&rig), [ExitStatus::Code(2)], "{fault:?}, old kernel: {is_old}");
    }
}

/// Whatever the limit on a core's size, a dump begins by waiting for the other threads. Here the disk holds one.
#[test]
fn as_root_a_fault_does_not_hide_the_crash_of_a_server_that_is_dumping_core() {
    let syncs = r#"#include <fcntl.h>
        static void *sync_once(void *unused) { int file = open("/data/log", O_CREAT | O_WRONLY, 0600);
            while (access("/tmp/sync", F_OK)) usleep(1000);
            dprintf(file, "x"), fsync(file); return NULL; }
        __attribute__((constructor)) static void begin(void) { pthread_t thread;
            signal(SIGUSR1, (void (*)(int))abort), pthread_create(&thread, NULL, sync_once, NULL); }"#;
    let source = include_str!("server.c").replace(r#"unlink("/data/go")"#, "pause()");
    let program = compile("server", &format!("{source}\n{syncs}"), "-pthread");
    for command in ["exec server 0", "server 0; sleep 1000"] {
        for fault in [Action::PowerLoss { seed: 1 }, Action::Kill] {
            let node = NodeSpec { disk: fuse(Persistence::Journal), ..serving(command) };
            let rig = Rig::running(1, shipping(&program, "server", node));
            let is_first = command.starts_with("exec");
            if !is_first {
                await_server(&rig, 1);
            }
            assert!(eventually(|| rig.output(N1).len() == 1 && rig.inside(N1, "/data/log").exists()));
            rig.act(&[N1], Action::InjectDiskFault(DiskFault::Slow { latency: Duration::from_secs(60) }));
            fs::write(rig.inside(N1, "/tmp/sync"), "").unwrap();
            assert!(eventually(|| rig.probe(Condition::DiskFaultMet(DiskFaultKind::Slow)).confirmed));
            signal(if is_first { rig.store(N1) } else { children(rig.store(N1))[0] }, "USR1");
            let status = rig.inside(N1, &format!("/proc/{}/status", rig.output(N1)[0]));
            assert!(eventually(|| fs::read_to_string(&status).unwrap().contains("CoreDumping:\t1")));
            rig.act(&[N1], fault.clone());
            assert_eq!(exits(&rig), [ExitStatus::Signal("SIGABRT".into())], "{command}: {fault:?}");

            rig.act(&[N1], Action::Start);
            rig.act(&[N1], fault.clone());
            assert_eq!(exits(&rig).len(), 1, "{command}: {fault:?}");
        }
    }
}

/// Linux signals the oldest process first, so the idle ones give the server time to see its pipe close.
#[test]
fn as_root_a_servers_answer_to_the_power_loss_of_its_helper_is_no_crash() {
    let source = r#"int main(void) { int ends[2]; pipe(ends);
        if (!fork()) pause();
        close(ends[1]);
        for (int i = 0; i < 500; i++) if (!fork()) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}), pause();
        if (fork()) pause();
        int listener = socket(AF_INET, SOCK_STREAM, 0); struct sockaddr_in address = {AF_INET, htons(7000)};
        bind(listener, (void *)&address, sizeof address), listen(listener, 1), dprintf(1, "%d\n", getpid());
        read(ends[0], ends, 1), _exit(1); }"#;
    let flags = "-w -D_GNU_SOURCE -include unistd.h -include stdio.h -include sched.h -include netinet/in.h";
    let program = compile("store", source, flags);
    let node = NodeSpec { disk: fuse(Persistence::Journal), ..serving("exec store") };
    let rig = Rig::running(1, shipping(&program, "store", node));
    for round in 1..=5 {
        await_server(&rig, round);
        rig.act(&[N1], Action::PowerLoss { seed: 1 });
        assert_eq!(exits(&rig), []);
        rig.act(&[N1], Action::Start);
    }
}

#[test]
fn as_root_a_power_loss_is_no_stop_from_outside_after_the_host_has_signalled_a_helper() {
    let program = compile("server", include_str!("server.c"), "-pthread");
    for name in ["TERM", "KILL"] {
        let node = NodeSpec { disk: fuse(Persistence::Journal), ..serving("sleep 1000 & server 0; true") };
        let rig = Rig::running(1, shipping(&program, "server", node));
        assert_has_bpf(&rig);
        await_server(&rig, 1);
        signal(children(rig.store(N1))[0], name);
        rig.act(&[N1], Action::PowerLoss { seed: 1 });
        assert_eq!(exits(&rig), [], "{name}");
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
    let [abort, segfault, kill] =
        ["SIGABRT", "SIGSEGV", "SIGKILL"].map(|name| ExitStatus::Signal(name.into()));
    assert_eq!(all_exits(&rig), [abort.clone(), ExitStatus::Code(2), segfault, kill, abort]);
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

/// With a settable clock, init also stops the server at its `exec` to prepare the new program.
#[test]
fn before_linux_6_15_the_status_of_a_server_that_ends_just_after_an_exec_is_known() {
    let source = include_str!("server.c").replace(r#""server", "server", "3""#, r#""false", "false""#);
    let program = compile("server", &source, "-pthread");
    for settable_clock in [false, true] {
        let node = NodeSpec { settable_clock, ..serving("server exec; echo; sleep 1000") };
        let (rig, _init) = started_on_an_old_kernel(shipping(&program, "server", node), "");
        end_server(&rig, 1);
        assert_eq!(all_exits(&rig), [ExitStatus::Code(1)], "{settable_clock}");
    }
}

#[test]
fn as_root_before_linux_6_15_a_child_that_ended_well_passes_no_deviation_on() {
    let source = r#"static void await(char *file) { while (access(file, F_OK)) time(0), usleep(1000); }
        int main(void) { await("slow");
            if (!fork()) signal(SIGALRM, SIG_IGN), ualarm(1000, 0), await("go"), _exit(0);
            wait(0); return 2; }"#;
    let program = compile("store", source, "-w -include unistd.h -include signal.h -include time.h");
    let node = NodeSpec { variable_clock_rate: true, ..serving("exec store") };
    let (rig, _init) = started_on_an_old_kernel(shipping(&program, "store", node), "");
    drop(rig.attempt(Action::SetClockRate { percent: -50 }));
    fs::write(rig.inside(N1, "/data/slow"), "").unwrap();
    assert!(eventually(|| !rig.deviations().is_empty()));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| !exits(&rig).is_empty()));
    assert_eq!(rig.sandbox.status(N1).unwrap().recent_exits[0].deviation, None);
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

const HANDLES_SIGTERM: &str =
    "trap 'exit 3' TERM; echo up; until rm go 2>/dev/null; do sleep 0.01; done; kill $$";

#[test]
fn as_root_an_exit_tells_of_a_sigterm_from_the_host_and_of_no_other() {
    let rig = Rig::running(1, serving(HANDLES_SIGTERM));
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
            (exit.status, exit.outside_signal == OutsideSignal::Seen),
            (ExitStatus::Code(3), sender == "host"),
            "{round}"
        );
        rig.act(&[N1], Action::Start);
    }
}

/// Whether the store handles the signal, waits for it or dies of it, and whoever sends it.
#[test]
fn without_bpf_no_exit_rules_out_a_signal_from_the_host() {
    let source = listening(WAITS_FOR_SIGTERM);
    for flags in ["-DNO_BPF", "-DNO_BPF -DNO_PERF"] {
        let stores =
            [(HANDLES_SIGTERM, 1), ("exec server", 2), ("exec server fd", 2), ("echo; exec sleep 1000", 1)];
        for (command, lines) in stores {
            let (rig, _programs) = serving_on_an_old_kernel(&source, command, flags);
            rig.await_lines(N1, lines);
            signal(rig.store(N1), "TERM");
            assert_eq!(outside_signal(&rig), OutsideSignal::Unknown, "{command}, {flags}");
        }
        let (rig, _programs) = on_an_old_kernel(HANDLES_SIGTERM, flags);
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert_eq!(outside_signal(&rig), OutsideSignal::Unknown, "{flags}");
    }
}

/// Takes SIGTERM with `sigwait`, or with a `signalfd` if it is given an argument.
const WAITS_FOR_SIGTERM: &str = r#"#include <signal.h>
    #include <sys/signalfd.h>
    #include <unistd.h>
    int main(int count, char **arguments) { sigset_t term; int taken[32];
        sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0);
        if (write(1, "\n", 1) != 1) return 100;
        return count > 1 ? read(signalfd(-1, &term, 0), taken, sizeof taken) < 0 : sigwait(&term, taken); }"#;

fn assert_has_bpf(rig: &Rig) {
    let mut descriptors = fs::read_dir(format!("/proc/{}/fd", rig.init(N1))).unwrap().flatten();
    assert!(
        descriptors.any(|it| fs::read_link(it.path()).is_ok_and(|to| to.as_os_str() == "anon_inode:bpf-map")),
        "init has loaded no BPF program: this test needs root, and a host that allows BPF"
    );
}

/// Waits for the store's first exit.
fn outside_signal(rig: &Rig) -> OutsideSignal {
    assert!(eventually(|| !exits(rig).is_empty()));
    rig.sandbox.status(N1).unwrap().recent_exits[0].outside_signal
}

fn had_outside_sigterm(rig: &Rig) -> bool {
    outside_signal(rig) == OutsideSignal::Seen
}

#[test]
fn as_root_an_exit_tells_of_a_sigterm_from_the_host_that_the_store_waited_for() {
    let program = compile("store", WAITS_FOR_SIGTERM, "");
    for command in ["exec store", "exec store signalfd"] {
        let rig = Rig::running(1, shipping(&program, "store", serving(command)));
        assert_has_bpf(&rig);
        rig.await_lines(N1, 1);
        signal(rig.store(N1), "TERM");
        assert!(had_outside_sigterm(&rig), "{command}");
    }
}

#[test]
fn as_root_without_bpf_an_exit_does_not_rule_out_a_sigterm_from_the_host_that_the_store_waited_for() {
    for command in ["exec server", "server; sleep 1000"] {
        let (rig, _programs) = serving_on_an_old_kernel(&listening(WAITS_FOR_SIGTERM), command, "-DNO_BPF");
        let is_first = command.starts_with("exec");
        rig.await_lines(N1, 2);
        if !is_first {
            await_server(&rig, 1);
        }
        signal(if is_first { rig.store(N1) } else { children(rig.store(N1))[0] }, "TERM");
        let reported = || rig.sandbox.status(N1).unwrap().recent_exits;
        assert!(eventually(|| !reported().is_empty()), "{command}");
        assert_eq!(reported()[0].outside_signal, OutsideSignal::Unknown, "{command}");
    }
}

/// Makes a program listen on the store's port, and print its id, before its `main`.
fn listening(source: &str) -> String {
    let listen = r#"#include <netinet/in.h>
        #include <stdio.h>
        __attribute__((constructor)) static void begin(void) { int listener = socket(AF_INET, SOCK_STREAM, 0);
            struct sockaddr_in address = {AF_INET, htons(7000)};
            bind(listener, (void *)&address, sizeof address), listen(listener, 1), dprintf(1, "%d\n", getpid()); }"#;
    format!("{source}\n{listen}")
}

/// Each child waits for its file. The first handles its own fault, as a JVM does, and the second only fails.
const HELPERS: &str = r#"#include <signal.h>
    #include <stdlib.h>
    #include <sys/wait.h>
    #include <unistd.h>
    static void recover(int signal) { _exit(0); }
    int main(void) { volatile int zero = 0, *nowhere = 0;
        for (int way = 0; way < 4; way++) {
            if (!fork()) {
                while (unlink("/data/go")) usleep(1000);
                if (way == 0) signal(SIGSEGV, recover);
                if (way == 1) exit(1);
                way == 3 ? raise(SIGFPE) : (*nowhere = zero);
            }
            wait(0), write(1, "\n", 1);
        }
        pause(); }"#;

#[test]
fn a_hardware_exception_is_reported_in_any_process_that_does_not_handle_it() {
    let program = compile("store", &listening(HELPERS), "-w");
    // A node with no port has no tracepoints, and neither has one without root.
    for port in [Some(7000), None] {
        let rig = Rig::running(1, shipping(&program, "store", NodeSpec { port, ..script("exec store") }));
        rig.await_lines(N1, 1);
        for ended in 0..4 {
            assert!(eventually(|| !children(rig.store(N1)).is_empty()));
            rig.sandbox.status(N1).unwrap();
            fs::write(rig.inside(N1, "/data/go"), "").unwrap();
            rig.await_lines(N1, ended + 2);
        }
        let crashes = ["SIGSEGV", "SIGFPE"].map(|name| ExitStatus::Signal(name.into()));
        assert!(eventually(|| exits(&rig).len() >= 2), "{port:?}: {:?}", exits(&rig));
        assert_eq!(all_exits(&rig), crashes, "{port:?}");
        let reported = rig.sandbox.status(N1).unwrap().recent_exits;
        assert!(reported.iter().all(|exit| exit.process == StoreProcess::Helper), "{reported:?}");
    }
}

#[test]
fn as_root_an_exit_tells_of_a_sigterm_from_a_process_of_the_host_that_runs_as_nobody() {
    let rig = Rig::running(1, serving(HANDLES_SIGTERM));
    rig.await_lines(N1, 1);
    shell(&format!("setpriv --reuid=65534 sh -c 'kill -TERM {}'", rig.store(N1)));
    assert!(had_outside_sigterm(&rig));
}

#[test]
fn as_root_a_sigterm_that_the_store_sends_does_not_cancel_one_from_the_host() {
    let rig = Rig::running(1, serving(&format!("timeout 0.01 sleep 1000; {HANDLES_SIGTERM}")));
    assert_has_bpf(&rig);
    rig.await_lines(N1, 1);
    signal(rig.store(N1), "TERM");
    assert!(had_outside_sigterm(&rig));
}

#[test]
fn as_root_a_sigterm_that_is_ignored_or_for_another_node_or_within_a_nested_namespace_excuses_nothing() {
    let nested = "unshare --user --pid --fork sh -c 'timeout 0.01 sleep 1000; echo $?'";
    // A shell blocks signals while it forks, and Linux does not ignore one that is blocked.
    let wait = r"$| = 1; print qq(up\n); select undef, undef, undef, 0.01 until unlink q(go); exit 2";
    let store = format!("{nested}; trap '' TERM; exec perl -e '{wait}'");
    let (rig, other) = (Rig::running(1, serving(&store)), Rig::running(1, serving(HANDLES_SIGTERM)));
    assert_eq!(
        rig.await_lines(N1, 2),
        ["124", "up"],
        "this test needs a host that lets any user make a user namespace"
    );
    other.await_lines(N1, 1);
    [&rig, &other].into_iter().for_each(|rig| signal(rig.store(N1), "TERM"));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert_eq!([&rig, &other].map(had_outside_sigterm), [false, true]);
}

#[test]
fn as_root_a_supervised_servers_death_by_a_signal_is_reported_unless_it_is_a_sigterm_from_inside() {
    let program = compile("server", include_str!("server.c"), "-pthread");
    for name in ["TERM", "KILL", "HUP"] {
        let command = "(server term; server kill; server 0; echo) 2>/dev/null; sleep 1000";
        let rig = Rig::running(1, shipping(&program, "server", serving(command)));
        assert_has_bpf(&rig);
        (1..=2).for_each(|lines| end_server(&rig, lines));
        await_server(&rig, 3);
        assert!(eventually(|| !exits(&rig).is_empty()));

        signal(children(children(rig.store(N1))[0])[0], name);
        assert!(eventually(|| exits(&rig).len() > 1));
        let reported = rig.sandbox.status(N1).unwrap().recent_exits;
        assert_eq!(
            Vec::from_iter(reported.iter().map(|exit| (exit.status.to_string(), exit.was_caused_by_host()))),
            [("SIGKILL".to_owned(), false), (format!("SIG{name}"), true)]
        );
    }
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
    assert_eq!(rig.sandbox.status(N1).unwrap().own_restarts, 4, "two stops, and two new servers");

    signal(children(rig.store(N1))[0], "TERM");
    rig.await_lines(N1, 4);
    assert!(eventually(|| !exits(&rig).is_empty()));
    let exit = rig.sandbox.status(N1).unwrap().recent_exits.remove(0);
    assert_eq!((exit.status.clone(), exit.is_orderly_stop()), (ExitStatus::Code(0), true));
}

#[test]
fn as_root_a_parent_death_signal_is_no_sigterm_from_the_host() {
    let source = r#"static void stop(int signal) { write(1, "\n", 1); _exit(0); }
        int main(void) { int ready[2]; pipe(ready); signal(SIGTERM, stop);
            if (fork()) return read(ready[0], ready, 1) != 1;
            prctl(PR_SET_PDEATHSIG, SIGTERM); write(ready[1], "", 1); pause(); }"#;
    let program = compile("job", source, "-w -include unistd.h -include signal.h -include sys/prctl.h");
    for job in ["job | cat", "unshare --user --pid --fork sh -c 'job | cat'"] {
        let command = format!("until rm go 2>/dev/null; do sleep 0.01; done; {job} && exit 2");
        let rig = Rig::running(1, shipping(&program, "job", serving(&command)));
        assert_has_bpf(&rig);
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert!(!had_outside_sigterm(&rig), "{job}");
        assert_eq!(exits(&rig), [ExitStatus::Code(2)], "{job}");
    }
}

/// A timer's interrupt finds any task running, so the timer expires 100 times.
#[test]
fn as_root_a_signal_from_the_stores_own_timer_is_not_from_the_host() {
    let source = r#"static void tick(int signal) {}
        int main(void) { timer_t timer; signal(SIGTERM, tick);
            if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGTERM}, &timer)) return 100;
            timer_settime(timer, 0, &(struct itimerspec){{0, 2000000}, {0, 2000000}}, 0);
            for (int i = 0; i < 100; i++) pause();
            return 2; }"#;
    let program = compile("store", source, "-w -include unistd.h -include signal.h -include time.h");
    let rig = Rig::running(
        1,
        shipping(&program, "store", serving("until rm go 2>/dev/null; do sleep 0.01; done; exec store")),
    );
    assert_has_bpf(&rig);
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(!had_outside_sigterm(&rig));
    assert_eq!(exits(&rig), [ExitStatus::Code(2)]);
}

#[test]
fn as_root_a_stopped_store_counts_as_paused_only_if_the_host_stopped_it() {
    let rig = Rig::running(1, serving("echo; until rm go 2>/dev/null; do sleep 0.01; done; kill -STOP $$"));
    assert_has_bpf(&rig);
    rig.await_lines(N1, 1);
    let state = || rig.sandbox.status(N1).unwrap().state;
    signal(rig.store(N1), "STOP");
    assert!(eventually(|| state() == State::Paused));
    rig.act(&[N1], Action::Resume);

    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| !rig.probe(Condition::Running).confirmed));
    assert_eq!(state(), State::Running);
}

#[test]
fn as_root_a_sigint_accounts_for_a_slow_exit_only_if_the_store_stopped_listening() {
    for (handler, expected) in [("", OutsideSignal::Survived), ("close $held;", OutsideSignal::Seen)] {
        let command = format!(
            r"exec perl -MIO::Socket -e '$| = 1; $held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000);
            $SIG{{INT}} = sub {{ {handler} print qq(asked\n) }}; print qq(up\n); select(undef, undef, undef, 0.01) until -e q(go)'"
        );
        let rig = Rig::running(1, serving(&command));
        assert_has_bpf(&rig);
        rig.await_lines(N1, 1);
        signal(rig.store(N1), "INT");
        rig.await_lines(N1, 2);
        for pause in [2100, 0] {
            assert_eq!(exits(&rig), []);
            std::thread::sleep(std::time::Duration::from_millis(pause));
        }
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert!(eventually(|| exits(&rig) == [ExitStatus::Code(0)]));
        assert_eq!(rig.sandbox.status(N1).unwrap().recent_exits[0].outside_signal, expected);
    }
}

#[test]
fn as_root_a_sighup_that_the_store_survived_does_not_account_for_its_exit() {
    let rig =
        Rig::running(1, serving("trap echo HUP; echo; until rm go 2>/dev/null; do sleep 0.01; done; exit 0"));
    assert_has_bpf(&rig);
    rig.await_lines(N1, 1);
    signal(rig.store(N1), "HUP");
    rig.await_lines(N1, 2);
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| exits(&rig) == [ExitStatus::Code(0)]));
    assert!(!had_outside_sigterm(&rig));
}

#[test]
fn as_root_an_exit_tells_of_any_signal_from_the_host_that_it_may_answer() {
    for name in ["HUP", "QUIT", "USR1", "USR2"] {
        let store = format!(
            r"exec perl -e '$| = 1; $SIG{{{name}}} = sub {{ exit 2 }}; print qq(\n); sleep 1 while 1'"
        );
        let rig = Rig::running(1, serving(&store));
        assert_has_bpf(&rig);
        rig.await_lines(N1, 1);
        signal(rig.store(N1), name);
        assert_eq!(outside_signal(&rig), OutsideSignal::Other, "{name}");
    }
}

/// The handler lacks `SA_RESTART`, so a node with a FUSE disk traces the store.
const TRACED: &str = r"exec perl -e '$| = 1; $SIG{ALRM} = sub {}; print qq(\n); sleep 1 while 1'";

#[test]
fn as_root_a_traced_store_that_the_host_has_stopped_counts_as_paused() {
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..serving(TRACED) });
    rig.await_lines(N1, 1);
    let status = fs::read_to_string(format!("/proc/{}/status", rig.store(N1))).unwrap();
    assert!(status.contains(&format!("TracerPid:\t{}\n", rig.init(N1))), "{status}");
    signal(rig.store(N1), "STOP");
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Paused));
    rig.act(&[N1], Action::Resume);
    assert_eq!(rig.sandbox.status(N1).unwrap().state, State::Running);
}

#[test]
fn without_bpf_a_stop_by_a_signal_is_reported_unless_it_is_the_testers() {
    for store in [TRACED, "echo; exec sleep 1000"] {
        let (rig, _programs) = on_an_old_kernel(store, "-DNO_BPF");
        rig.await_lines(N1, 1);
        for action in [Action::Pause, Action::Resume, Action::SetCpuShare { percent: 5 }] {
            rig.act(&[N1], action);
            (0..20).for_each(|_| assert_eq!(rig.deviations(), [], "{store}"));
        }
        rig.act(&[N1], Action::SetCpuShare { percent: 100 });
        signal(rig.store(N1), "STOP");
        assert!(eventually(|| rig.deviations() == [results::DeviationKind::UnattributedStop]), "{store}");
    }
}

#[test]
fn no_pause_or_kill_is_confirmed_if_the_stores_udp_port_is_served_from_outside() {
    for address in ["0.0.0.0:7000", "[::]:7000"] {
        let rig = Rig::running(1, serving(IDLE));
        let _server = within(&rig.network_of(N1), || std::net::UdpSocket::bind(address).unwrap());
        drop(rig.attempt(Action::Pause));
        assert_refuted(rig.probe(Condition::Paused), "port 7000");
        assert_refuted(rig.attempt(Action::Kill), "port 7000");
    }
}

#[test]
fn a_store_may_serve_its_own_udp_port() {
    let store = r"exec perl -MIO::Socket -e '$| = 1; $held = IO::Socket::INET->new(Proto => udp, LocalPort => 7000) or die;
        print qq(up\n); sleep'";
    let rig = Rig::running(1, serving(store));
    assert_eq!(rig.await_lines(N1, 1), ["up"]);
    rig.act(&[N1], Action::Pause);
    assert_confirmed(rig.probe(Condition::Paused));
    rig.act(&[N1], Action::Kill);
}

#[test]
fn a_repair_that_was_interrupted_may_fail_when_it_is_repeated() {
    let rig = Rig::running(1, script("touch index; echo up; sleep 1000"));
    let repair = |command: &str| {
        let command = ["sh", "-ec", command].map(String::from).to_vec();
        rig.act(&[N1], Action::Kill);
        rig.act(&[N1], Action::Command(sandbox::NodeCommand::Repair(command)));
        drop(rig.sandbox.act(&[N1], &Action::Start).unwrap());
    };
    rig.await_lines(N1, 1);
    repair("rm index 2>/dev/null; echo removed; sleep 1000");
    rig.await_lines(N1, 2);
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.await_lines(N1, 3), ["up", "removed", "up"]);
    let doubts = rig.sandbox.status(N1).unwrap().deviations;
    assert_eq!(Vec::from_iter(doubts.iter().map(|it| it.kind)), [results::DeviationKind::UnfinishedRepair]);

    repair("exit 3");
    assert!(eventually(|| exits(&rig) == [ExitStatus::Code(3)]));
}

fn without_a_cgroup(node: NodeSpec) -> Rig {
    let folder = open_folder();
    let [draft, init] = ["draft", "init"].map(|name| folder.path().join(name));
    let hide = r#"mount -t tmpfs none /sys/fs/cgroup && exec "$0" "$@""#;
    fs::write(&draft, format!("#!/bin/sh\nexec unshare --mount sh -c '{hide}' {:?} \"$@\"\n", fixture()))
        .unwrap();
    install(&draft, &init);
    let spec = SandboxSpec { host: Host { init, ..host() }, ..sandbox_spec(folder.path(), 1, None) };
    let rig = Rig::of(spec, folder);
    rig.sandbox.add_node(node).unwrap();
    rig.act(&[N1], Action::Start);
    assert_has_bpf(&rig);
    rig
}

#[test]
fn as_root_without_a_cgroup_an_exit_tells_of_a_sigterm_from_nobody() {
    let rig = without_a_cgroup(serving(
        r"exec perl -e '$| = 1; $SIG{TERM} = sub { exit 3 }; print qq(\n); sleep 1 while 1'",
    ));
    rig.await_lines(N1, 1);
    shell(&format!("setpriv --reuid=65534 sh -c 'kill -TERM {}'", rig.store(N1)));
    assert!(had_outside_sigterm(&rig));
}

#[test]
fn as_root_without_a_cgroup_a_sigterm_within_a_nested_namespace_excuses_nothing() {
    let rig =
        without_a_cgroup(serving("unshare --user --pid --fork sh -c 'timeout 0.01 sleep 1000'; exit $?"));
    assert!(!had_outside_sigterm(&rig));
    assert_eq!(exits(&rig), [ExitStatus::Code(124)]);
}

/// No test can end a process within a read of its `status`, so the library makes every such read wait for the disk, as the
/// write-back of its mappings would. Init's first thread is left alone.
#[test]
fn as_root_a_crash_point_fires_although_the_look_at_the_store_waits_for_the_disk() {
    let library = r#"#define _GNU_SOURCE
        #include <fcntl.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, ...) { __builtin_va_list rest; __builtin_va_start(rest, flags);
            if (getpid() == 1 && gettid() != 1 && strstr(path, "/status")) access("/data/absent", F_OK);
            return syscall(SYS_openat, AT_FDCWD, path, flags, __builtin_va_arg(rest, int)); }"#;
    let store = "mkdir folder; until [ -e /tmp/go ]; do sleep 0.01; done; > folder/last; sleep 1000";
    let node = NodeSpec { disk: fuse(Persistence::Journal), ..serving(store) };
    let (rig, _programs) = started_with_library(node, library);
    let any_of = vec!["create folder/last".into()];
    let trigger =
        Trigger { any_of, except: Vec::new(), nth: 1, when: When::Before, reaction: Reaction::Kill };
    rig.act(&[N1], Action::Arm { id: 1, trigger });
    fs::write(rig.inside(N1, "/tmp/go"), "").unwrap();
    let log = rig.spec.logs.join("n1.log");
    assert!(eventually(|| fs::read_to_string(&log).unwrap().contains("killed the store")));
    assert_eq!(exits(&rig), []);
}

#[test]
fn as_root_a_kill_is_self_inflicted_unless_the_host_or_the_kernel_has_sent_one() {
    let is_self_inflicted = |store: &str, is_child_killed_by_host: bool| {
        let rig = Rig::running(1, serving(&format!("echo; until [ -e /tmp/go ]; do :; done; {store}")));
        rig.await_lines(N1, 1);
        fs::write(rig.inside(N1, "/tmp/go"), "").unwrap();
        if is_child_killed_by_host {
            assert!(eventually(|| !children(rig.store(N1)).is_empty()));
            signal(children(rig.store(N1))[0], "KILL");
        }
        assert!(eventually(|| !exits(&rig).is_empty()));
        rig.sandbox.status(N1).unwrap().recent_exits[0].is_self_inflicted
    };
    assert!(is_self_inflicted("kill -KILL $$", false));
    assert!(is_self_inflicted("kill -TERM $$", false));
    assert!(!is_self_inflicted("sleep 1000; kill -TERM $$", true));
    // Like the OOM killer, this limit has the kernel send SIGKILL while the store itself is running.
    assert!(!is_self_inflicted("ulimit -t 1; while :; do :; done", false));
}

#[test]
fn an_exit_is_announced_once_it_has_been_saved() {
    let rig = Rig::running(1, script("until [ -e /data/go ]; do sleep 0.05; done; exit 3"));
    let announcements = rig.sandbox.exit_saved().unwrap();
    assert!(announcements.recv(&mut [0]).is_err());
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| announcements.recv(&mut [0]).is_ok()));
    assert_eq!(rig.sandbox.saved_exits(N1).unwrap()[0].status, ExitStatus::Code(3));
}
