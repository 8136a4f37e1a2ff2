//! Starting, killing and pausing.

use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use results::{Exit, OutsideSignal};
use sandbox::{
    Action, Condition, DiskFault, DiskOperation, ExitStatus, NodeSpec, Persistence, STOP_TIMEOUT, State,
};

use crate::exits::await_server;
use crate::fuse::fuse;
use crate::rig::*;

/// Two processes that print without end. One is in a session of its own and ignores SIGTERM.
const CHATTY: &str = "setsid bash -c 'trap \"\" TERM; while :; do echo far; sleep 0.002; done' &
                      while :; do echo near; sleep 0.002; done";

fn assert_silent(rig: &Rig) {
    let before = rig.output(N1).len();
    thread::sleep(Duration::from_millis(30));
    assert_eq!(rig.output(N1).len(), before);
}

fn assert_talking(rig: &Rig) {
    rig.await_lines(N1, rig.output(N1).len() + 2);
}

#[test]
fn kills_and_pauses_hold_and_are_confirmed_every_time() {
    for settable_clock in [false, true] {
        let rig = Rig::running(1, NodeSpec { settable_clock, ..script(CHATTY) });
        for round in 0..20 {
            assert_talking(&rig);
            rig.act(&[N1], Action::Pause);
            assert_silent(&rig);
            assert_confirmed(rig.probe(Condition::Paused));
            assert_refuted(rig.probe(Condition::Running), "paused");
            if round % 2 == 0 {
                rig.act(&[N1], Action::Resume);
                assert_talking(&rig);
            }
            rig.act(&[N1], Action::Kill);
            assert_silent(&rig);
            assert_confirmed(rig.probe(Condition::Dead));
            rig.act(&[N1], Action::Start);
            assert_refuted(rig.probe(Condition::Dead), "alive");
        }
        assert_eq!(rig.sandbox.status(N1).unwrap().unplanned_exits, 0);
    }
}

#[test]
fn a_store_that_ends_by_itself_is_reported_and_cannot_be_killed() {
    let rig = Rig::running(1, script("sleep 1000 & until [ -e stop ]; do sleep 0.01; done; rm stop; exit 3"));
    fs::write(rig.inside(N1, "/data/stop"), "").unwrap();
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Exited("exit code 3".into())));
    assert_refuted(rig.probe(Condition::Running), "ended by itself");
    assert_refuted(rig.attempt(Action::Pause), "ended by itself");
    assert_refuted(rig.attempt(Action::Kill), "nothing to kill");
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.sandbox.status(N1).unwrap().unplanned_exits, 1);
}

#[test]
fn a_program_that_is_not_there_is_an_error() {
    for settable_clock in [false, true] {
        let mut node = NodeSpec { settable_clock, ..script("") };
        node.program.command = vec!["no-such-store".into()];
        let rig = Rig::empty(1, None);
        rig.sandbox.add_node(node).unwrap();
        let error = rig.sandbox.act(&[N1], &Action::Start).unwrap_err().to_string();
        assert!(error.contains("cannot run no-such-store"), "{error}");
    }
}

#[test]
fn a_node_whose_init_is_killed_is_lost_and_takes_its_store_along() {
    let rig = Rig::running(2, script(IDLE));
    let store = rig.store(N1);
    signal(rig.init(N1), "KILL");
    assert!(eventually(|| !fs::exists(format!("/proc/{store}")).unwrap()));
    assert!(rig.sandbox.act(&[N1, N2], &Action::Pause).unwrap_err().to_string().contains("n1 is lost"));
    assert_eq!(rig.sandbox.status(N2).unwrap().state, State::Paused);
}

#[test]
fn the_stores_cpu_is_counted_apart_from_inits_and_across_kills() {
    let rig = Rig::running(1, script("while :; do :; done"));
    let spent = Duration::from_millis(300);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().store_cpu > spent));
    rig.act(&[N1], Action::Kill);
    let status = rig.sandbox.status(N1).unwrap();
    assert!(status.store_cpu > spent && status.init_cpu > Duration::ZERO, "{status:?}");
}

#[test]
fn sabotage_a_process_that_survives_its_kill() {
    let rig = Rig::running(1, script(IDLE));
    rig.act(&[N1], Action::Kill);
    let _survivor = rig.intrude(N1, IDLE);
    assert_refuted(rig.probe(Condition::Dead), "still alive");
    assert_refuted(rig.attempt(Action::Wipe), "still alive");
}

#[test]
fn sabotage_a_server_out_of_the_kills_reach() {
    let rig = Rig::running(1, script(IDLE));
    let _server = within(&rig.network_of(N1), || TcpListener::bind("0.0.0.0:2379").unwrap());
    assert_refuted(rig.attempt(Action::Kill), "port 2379");
}

/// Lifts a pause or puts it back, behind init's back.
fn set_held(rig: &Rig, held: bool) {
    let store = rig.store(N1);
    match crate::isolation::cgroup_of(store) {
        Some(cgroup) => fs::write(cgroup.join("cgroup.freeze"), if held { "1" } else { "0" }).unwrap(),
        None => signal(store, if held { "STOP" } else { "CONT" }),
    }
    assert!(eventually(|| rig.probe(Condition::Paused).detail.contains("not stopped") != held));
}

#[test]
fn sabotage_an_idle_store_that_is_let_go_for_one_request() {
    let rig =
        Rig::running(1, script("mkfifo requests; exec 3<> requests; echo; while read -u 3; do echo; done"));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Pause);
    fs::write(rig.inside(N1, "/data/requests"), "\n").unwrap();
    set_held(&rig, false);
    rig.await_lines(N1, 2);
    let status = format!("/proc/{}/status", rig.store(N1));
    assert!(eventually(|| fs::read_to_string(&status).unwrap().contains("(sleeping)")));
    assert_refuted(rig.probe(Condition::Paused), "not stopped");
    set_held(&rig, true);
    assert_refuted(rig.probe(Condition::Paused), "woke");
}

#[test]
fn signals_that_wait_for_a_paused_store_do_not_count_as_its_running() {
    let kinds = ["HUP", "USR1", "USR2", "ALRM", "URG", "WINCH"];
    let store = format!("trap : {}; mkfifo idle; echo; while :; do read <> idle; done", kinds.join(" "));
    let rig = Rig::running(1, script(&store));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Pause);
    for kind in kinds.repeat(2) {
        signal(rig.store(N1), kind);
    }
    assert_confirmed(rig.probe(Condition::Paused));
}

#[test]
fn sabotage_a_pause_that_is_lifted_and_put_back() {
    let rig = Rig::running(1, script("mkfifo idle; while :; do echo; read -t 0.002 <> idle; done"));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Pause);
    set_held(&rig, false);
    rig.await_lines(N1, rig.output(N1).len() + 10);
    assert_refuted(rig.probe(Condition::Paused), "not stopped");
    set_held(&rig, true);
    assert_refuted(rig.probe(Condition::Paused), "woke");
}

#[test]
fn sabotage_a_process_that_joins_a_paused_node() {
    let rig = Rig::running(1, script(IDLE));
    rig.act(&[N1], Action::Pause);
    let _newcomer = rig.intrude(N1, IDLE);
    assert_refuted(rig.probe(Condition::Paused), "not stopped");
}

/// A pause that waited for it to go would be of a store that had served on, and then lost a part.
#[test]
fn as_root_sabotage_a_process_that_escapes_the_freezer_and_soon_ends() {
    let rig = Rig::running(1, script(IDLE));
    let cgroup = crate::isolation::cgroup_of(rig.store(N1)).expect("this test needs root, and cgroup v2");
    let until_frozen = format!("until grep -q 'frozen 1' {}/cgroup.events; do :; done", cgroup.display());
    let _fugitive = rig.intrude(N1, &format!("{until_frozen}; sleep 1.8"));
    assert_refuted(rig.attempt(Action::Pause), "not stopped");
}

/// An exiting process leaves its cgroup a moment before it is a zombie. To make that moment last, this one
/// is the first of a PID namespace, and so waits there for a member that nobody reaps.
#[test]
fn as_root_a_process_that_is_exiting_does_not_spoil_a_pause() {
    let rig = Rig::running(1, script(IDLE));
    let only_child = |parent| {
        assert!(eventually(|| children(parent).len() == 1));
        children(parent)[0]
    };
    let unshare = rig.intrude(N1, "exec unshare --pid --fork sleep 1000");
    let first = only_child(only_child(unshare.0.id()));
    let enter = [&format!("--target={first}"), "--pid", "sleep", "1000"];
    let mut reaper = Command::new("nsenter").args(enter).spawn().unwrap();
    let member = only_child(reaper.id());
    let is_in = |state, pid| fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(state);
    signal(reaper.id(), "STOP");
    // Until the signal has been taken, it could still reap.
    assert!(eventually(|| is_in(") T ", reaper.id())));
    signal(first, "KILL");
    drop(unshare);
    assert!(eventually(|| is_in(") Z ", member)));

    let paused = rig.attempt(Action::Pause);
    let lingered = fs::read_to_string(format!("/proc/{first}/stat")).is_ok_and(|stat| !stat.contains(") Z "));
    signal(reaper.id(), "CONT");
    reaper.wait().unwrap();
    assert!(lingered);
    assert_confirmed(paused);
}

#[test]
fn a_parent_held_in_vfork_counts_as_paused() {
    let folder = open_folder();
    let source = r#"int main(void) { if (vfork() == 0) { write(1, "\n", 1); pause(); } }"#;
    fs::write(folder.path().join("store.c"), source).unwrap();
    shell(&format!("cd {}; cc -w -include unistd.h -o store store.c", folder.path().display()));
    let mut node = script("exec store");
    node.program.shipped.insert("store".into(), folder.path().join("store"));
    let rig = Rig::running(1, node);
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Pause);
    rig.act(&[N1], Action::Resume);
}

/// A node whose first process is `command`, in which `serve HOW` listens on the node's port, and ends as HOW says after 500 ms.
fn serving(command: &str) -> Rig {
    Rig::running(1, server(command))
}

fn server(command: &str) -> NodeSpec {
    let serve = r#"serve() { perl -MIO::Socket -e '$| = 1; $held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000);
        print qq(serving\n); select(undef, undef, undef, 0.5); eval $ARGV[0]' "$1"; }"#;
    NodeSpec { port: Some(7000), ..script(&format!("{serve}\n{command}")) }
}

pub fn exits(rig: &Rig) -> Vec<ExitStatus> {
    // Without BPF, a supervised server's every orderly stop is reported, since the host may have asked for it.
    let is_crash = |exit: &Exit| !exit.is_orderly_stop() || exit.outside_signal == OutsideSignal::Seen;
    rig.sandbox
        .status(N1)
        .unwrap()
        .recent_exits
        .into_iter()
        .filter(is_crash)
        .map(|exit| exit.status)
        .collect()
}

#[test]
fn a_restart_loop_does_not_hide_a_crash() {
    for (how, status) in
        [("kill ABRT, $$", ExitStatus::Signal("SIGABRT".into())), ("exit 2", ExitStatus::Code(2))]
    {
        let rig = serving(&format!("while :; do serve '{how}'; done"));
        assert!(eventually(|| exits(&rig).contains(&status)), "{how}");
        assert_eq!(rig.sandbox.status(N1).unwrap().state, State::Running);
    }
}

#[test]
fn a_supervisor_may_restart_its_server_and_run_helpers_that_fail() {
    let rig = serving("while :; do serve 'exit 0'; sh -c 'exit 134'; serve 'kill TERM, $$'; done");
    assert!(eventually(|| rig.output(N1).iter().filter(|line| line.contains("serving")).count() > 5));
    assert_eq!(exits(&rig), []);
}

#[test]
fn a_wrapper_that_ends_with_its_server_makes_one_crash() {
    let rig = serving("serve 'exit 2'; exit 3");
    assert!(eventually(|| !exits(&rig).is_empty()));
    assert_eq!(exits(&rig), [ExitStatus::Code(3)]);
}

/// A stopped init stands in for a store that makes a call last for as long as it may.
#[test]
fn an_interrupter_fails_the_calls_that_wait_for_a_node() {
    let rig = Rig::running(1, script(IDLE));
    let init = rig.init(N1);
    signal(init, "STOP");
    let answer = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| rig.sandbox.status(N1));
        rig.sandbox.interrupter().end_nodes();
        waiting.join().unwrap()
    });
    signal(init, "CONT");
    let error = format!("{:#}", answer.unwrap_err());
    assert!(error.contains("has exited") || error.contains("Broken pipe"), "{error}");
}

/// The server has crashed, and its supervisor has printed "ended".
fn await_servers_end(rig: &Rig) {
    assert!(eventually(|| rig.output(N1).iter().any(|line| line == "ended")));
}

#[test]
fn as_root_a_power_loss_does_not_erase_a_crash_under_a_supervisor() {
    let node = server("serve 'sleep 2; kill ABRT, $$'; echo ended; sleep 1000");
    let rig = Rig::running(1, NodeSpec { disk: EXT4, ..node });
    await_servers_end(&rig);
    drop(rig.attempt(Action::PowerLoss { seed: 1 }));
    assert_eq!(exits(&rig), [ExitStatus::Signal("SIGABRT".into())]);
}

#[test]
fn two_crashes_within_a_second_under_a_supervisor_are_two() {
    let rig = serving("while :; do serve 'exit 2'; serve 'exit 3'; done");
    let has_both = || exits(&rig).windows(2).any(|pair| pair == [ExitStatus::Code(2), ExitStatus::Code(3)]);
    assert!(eventually(has_both), "{:?}", exits(&rig));
}

#[test]
fn a_wrapper_does_not_hide_its_servers_segmentation_fault_behind_its_own_status() {
    let rig = serving("serve 'sleep 2; kill SEGV, $$'; exit 1");
    assert!(eventually(|| !exits(&rig).is_empty()));
    assert_eq!(exits(&rig)[0], ExitStatus::Signal("SIGSEGV".into()));
}

#[test]
fn only_success_or_the_signal_itself_is_an_orderly_answer_to_sigterm() {
    for (code, is_orderly) in [(0, true), (143, true), (139, false), (2, false), (137, false), (131, false)] {
        let rig = Rig::running(1, script(&format!("trap 'exit {code}' TERM; echo up; sleep 1000 & wait")));
        rig.await_lines(N1, 1);
        rig.act(&[N1], Action::Terminate);
        assert!(eventually(|| rig.probe(Condition::Dead).confirmed));
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
        assert_eq!(exits(&rig), Vec::from_iter((!is_orderly).then_some(ExitStatus::Code(code))));
    }
}

#[test]
fn a_server_that_crashes_on_sigterm_is_seen_behind_a_wrapper_that_succeeds() {
    let server = "sleep 2; $SIG{TERM} = sub { exit 2 }; print qq(up\\n); sleep 1000";
    let rig =
        serving(&format!("trap 'kill -TERM -1; wait; exit 0' TERM; (trap : TERM; serve '{server}') & wait"));
    rig.await_lines(N1, 2);
    rig.act(&[N1], Action::Terminate);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
    assert_eq!(exits(&rig), [ExitStatus::Code(2)]);
}

#[test]
fn a_server_that_its_supervisor_kills_during_a_stop_has_crashed() {
    let server = "$SIG{TERM} = sub { kill KILL, $$ }; print qq($$\\n); sleep 1000";
    let rig =
        serving(&format!("trap 'kill -TERM -1; wait; exit 0' TERM; (trap : TERM; serve '{server}') & wait"));
    rig.await_lines(N1, 2);
    await_server(&rig, 2);
    rig.act(&[N1], Action::Terminate);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
    assert_eq!(exits(&rig), [ExitStatus::Signal("SIGKILL".into())]);
}

/// The server's output needs `cat`, which must therefore outlive it.
#[test]
fn a_server_gets_the_sigterm_that_its_wrapper_dies_of_and_its_status_counts() {
    for wrapper in ["sleep 1000 & SERVER & wait", "SERVER | cat", "(while :; do SERVER; done) & wait"] {
        for code in [0, 2] {
            let stop = format!("select undef, undef, undef, 0.1; print qq(saved\\n); exit {code}");
            let server = format!("serve '$SIG{{TERM}} = sub {{ {stop} }}; print qq(up\\n); sleep 1000'");
            let rig = serving(&wrapper.replace("SERVER", &server));
            rig.await_lines(N1, 2);
            rig.act(&[N1], Action::Terminate);
            assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Stopped), "{wrapper}");
            assert!(wrapper.ends_with("cat") || rig.output(N1).contains(&"saved".into()), "{wrapper}");
            assert_eq!(
                exits(&rig),
                Vec::from_iter((code != 0).then_some(ExitStatus::Code(code))),
                "{wrapper}"
            );
        }
    }
}

/// Runs a server that answers its first SIGTERM with `stop`, and exits with 2 at a second.
fn terminated_behind(wrapper: &str, stop: &str) -> Rig {
    let server = format!(
        r#"perl -MIO::Socket -e '$| = 1; $held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000);
        $SIG{{TERM}} = sub {{ exit 2 if $asked++ }}; select undef, undef, undef, 0.5; print qq(up\n);
        select undef, undef, undef, 0.01 until $asked; {stop}'"#
    );
    let rig = serving(&wrapper.replace("SERVER", &server));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Terminate);
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Stopped), "{wrapper}");
    rig
}

#[test]
fn a_server_gets_no_second_sigterm_if_its_wrapper_passes_the_first_on_or_it_renames_itself() {
    let forwards = "trap 'kill $p; sleep 0.1' TERM; SERVER & p=$!; wait";
    for wrapper in [forwards, &format!("({forwards}) & wait"), "SERVER; true"] {
        let stop =
            "$0 = qq(stopping); print qq(saving\\n); select undef, undef, undef, 0.5; print qq(saved\\n)";
        let rig = terminated_behind(wrapper, stop);
        assert_eq!(exits(&rig), [], "{wrapper}");
        assert!(rig.output(N1).contains(&"saved".into()), "{wrapper}");
    }
}

#[test]
fn a_server_whose_wrapper_catches_sigterm_gets_one_in_the_end_and_its_exit_code_is_then_in_doubt() {
    for (trap, is_in_doubt) in [("kill $p; exit 0", false), ("exit 0", true)] {
        let rig = terminated_behind(&format!("trap '{trap}' TERM; SERVER & p=$!; wait"), "exit 3");
        let exit = rig.sandbox.status(N1).unwrap().recent_exits.remove(0);
        assert_eq!((exit.status, exit.deviation.is_some()), (ExitStatus::Code(3), is_in_doubt), "{trap}");
        assert_eq!(
            rig.deviations(),
            Vec::from_iter(is_in_doubt.then_some(results::DeviationKind::SecondSigterm))
        );
    }
}

/// Stops a server that needs 6 s to save, and gives up at a second SIGTERM. Returns whether it saved before the nemesis
/// would have killed it.
fn saves_in_time_behind(wrapper: &str) -> bool {
    let server = r"perl -MIO::Socket -e '$| = 1; $held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000);
        $SIG{TERM} = sub { exit 0 if $asked++ }; select undef, undef, undef, 0.5; print qq(up\n);
        select undef, undef, undef, 0.01 until $asked; select undef, undef, undef, 6; print qq(saved\n)'";
    let rig = serving(&wrapper.replace("SERVER", server));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Terminate);
    let began = Instant::now();
    loop {
        let (waited, status) = (began.elapsed(), rig.sandbox.status(N1).unwrap());
        if !status.is_terminating || waited > STOP_TIMEOUT + status.stop_delay {
            return rig.output(N1).contains(&"saved".into());
        }
        assert!(waited < 4 * STOP_TIMEOUT, "{wrapper}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_server_behind_a_wrapper_that_catches_sigterm_may_take_6_s_to_stop() {
    let [forwards, keeps] =
        ["kill $p; exit 0", "exit 0"].map(|trap| format!("trap '{trap}' TERM; SERVER & p=$!; wait"));
    let nested = format!("trap 'exit 0' TERM; ({forwards}) & wait");
    let outcomes = thread::scope(|scope| {
        [&forwards, &keeps, &nested]
            .map(|it| scope.spawn(|| saves_in_time_behind(it)))
            .map(|it| it.join().unwrap())
    });
    assert_eq!(outcomes, [true; 3]);
}

/// Stops a process that is not on the node's port, and needs 1 s to save. `begin` runs at its first SIGTERM.
fn stopped_off_the_port(wrapper: &str, begin: &str) -> Rig {
    let engine = format!(
        r"perl -e '$| = 1; $SIG{{TERM}} = sub {{ exit 0 if $asked++ }}; print qq(up\n);
        select undef, undef, undef, 0.01 until $asked; {begin}; print qq(saving\n); sleep 1; print qq(saved\n)'"
    );
    let rig = serving(&wrapper.replace("ENGINE", &engine));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Terminate);
    let began = Instant::now();
    loop {
        let (waited, status) = (began.elapsed(), rig.sandbox.status(N1).unwrap());
        if !status.is_terminating {
            return rig;
        }
        assert!(waited < (STOP_TIMEOUT + status.stop_delay).min(3 * STOP_TIMEOUT), "{wrapper}");
        thread::sleep(Duration::from_millis(10));
    }
}

const FORWARDS: &str = "trap 'kill $!; sleep 0.2; exit 0' TERM; sleep 1000 & ENGINE & wait";

#[test]
fn a_process_that_is_not_on_the_port_gets_one_sigterm_and_its_time_to_stop() {
    let (nested, keeps) = (format!("({FORWARDS}) & wait"), FORWARDS.replace("kill $!; ", ""));
    for (wrapper, begin) in [(FORWARDS, ""), (FORWARDS, "$SIG{TERM} = DEFAULT"), (&nested, ""), (&keeps, "")]
    {
        let rig = stopped_off_the_port(wrapper, begin);
        assert!(rig.output(N1).contains(&"saved".into()), "{wrapper}: {begin}");
    }
}

/// The engine begins only once the server listens and has its handler.
#[test]
fn a_process_gets_no_second_sigterm_if_the_server_passes_the_first_on() {
    let wrapper = r#"cat > engine <<'END'
exec ENGINE
END
        perl -MIO::Socket -e '$held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000);
            $SIG{TERM} = sub { kill TERM, $engine; select undef, undef, undef, 0.01 until -e q(asked); exit 0 };
            $engine = fork or close($held) && exec qw(sh engine); sleep 1000'; true"#;
    let rig = stopped_off_the_port(wrapper, "mkdir q(asked)");
    assert!(rig.output(N1).contains(&"saved".into()), "{:?}", rig.output(N1));
}

#[test]
fn a_segmentation_fault_of_a_process_that_is_being_given_time_to_stop_is_a_crash() {
    let wrapper = FORWARDS.replace("sleep 0.2; ", "");
    let rig = stopped_off_the_port(
        &wrapper,
        "select undef, undef, undef, 0.01 until getppid == 1; sleep 2; kill SEGV, $$",
    );
    assert_eq!(exits(&rig), [ExitStatus::Signal("SIGSEGV".into())]);
}

#[test]
fn a_helper_may_answer_sigterm_with_an_error_but_not_with_a_segmentation_fault() {
    for (answer, crashes) in
        [("exit 2", Vec::new()), ("kill SEGV, $$", vec![ExitStatus::Signal("SIGSEGV".into())])]
    {
        let helper =
            format!(r"perl -e '$| = 1; $SIG{{TERM}} = sub {{ {answer} }}; print qq(up\n); sleep 1 while 1'");
        let rig = serving(&format!(r"{helper} & serve 'print qq(up\n); sleep 1000' & wait"));
        rig.await_lines(N1, 3);
        rig.act(&[N1], Action::Terminate);
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().state == State::Stopped));
        assert_eq!(exits(&rig), crashes);
    }
}

#[test]
fn a_store_is_terminating_until_the_last_of_its_processes_has_ended() {
    let helper =
        "perl -e '$| = 1; $SIG{TERM} = sub { print qq(staying\\n) }; print qq(up\\n); sleep 1 while 1'";
    let rig = Rig::running(1, script(&format!("{helper} & exec sleep 1000")));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Terminate);
    assert_eq!(rig.await_lines(N1, 2), ["up", "staying"]);
    assert!(rig.sandbox.status(N1).unwrap().is_terminating);
    rig.act(&[N1], Action::Kill);
    assert!(!rig.sandbox.status(N1).unwrap().is_terminating);
    assert_eq!(exits(&rig), []);
}

#[test]
fn a_node_that_is_created_again_remembers_its_crashes() {
    let (mut folder, kept) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let node = NodeSpec { persistent: Some(kept.path().join("disk")), ..script("exit 42") };
    let mut seen = Vec::new();
    for is_first in [true, false] {
        let rig = Rig::in_folder(folder, 1, None);
        rig.sandbox.add_node(node.clone()).unwrap();
        if is_first {
            drop(rig.attempt(Action::Start));
            assert!(eventually(|| !exits(&rig).is_empty()));
        }
        let recent = rig.sandbox.status(N1).unwrap().recent_exits;
        seen.push(recent.into_iter().map(|exit| (exit.id, exit.status)).collect::<Vec<_>>());
        folder = rig.into_folder();
    }
    assert_eq!(seen[0], seen[1]);
}

#[test]
fn a_node_that_is_created_again_repeats_a_preparation_only_if_that_was_cut_short() {
    for is_restore in [false, true] {
        let (mut folder, kept) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        for (incarnation, prepare) in
            ["touch half; echo begun; sleep 600", "touch whole", "false"].into_iter().enumerate()
        {
            let store = format!("test -e whole && test ! -e half && echo ready {incarnation}; sleep 600");
            let mut node = NodeSpec { persistent: Some(kept.path().join("disk")), ..script(&store) };
            let command = |script: &str| ["sh", "-c", script].map(String::from).to_vec();
            match is_restore {
                true => _ = node.program.env.insert("PREPARE".into(), prepare.into()),
                false => node.program.init = command(prepare),
            }
            let rig = Rig::in_folder(folder, 1, None);
            rig.sandbox.add_node(node).unwrap();
            if is_restore && incarnation == 0 {
                rig.act(&[N1], Action::Command(sandbox::NodeCommand::Restore(command("eval $PREPARE"))));
            }
            let is_clear = || rig.attempt(Action::Command(sandbox::NodeCommand::ProbePrelude)).confirmed;
            assert_eq!(is_clear(), !is_restore || incarnation == 2);
            rig.act(&[N1], Action::Start);
            let line = if incarnation == 0 { "begun".into() } else { format!("ready {incarnation}") };
            assert!(eventually(|| rig.output(N1).contains(&line)), "{is_restore}: {:?}", rig.output(N1));
            folder = rig.into_folder();
        }
    }
}

/// The node is probed without a pause, so some of these commands end between a reap and a probe.
#[test]
fn an_init_command_that_ends_at_once_is_no_failed_start() {
    let mut node = script(IDLE);
    node.program.init = vec!["sleep".into(), "0.01".into()];
    let rig = Rig::running(1, node);
    for _ in 0..100 {
        for action in [Action::Kill, Action::Wipe, Action::Start] {
            rig.act(&[N1], action);
        }
        let began = std::time::Instant::now();
        while began.elapsed() < Duration::from_millis(30) {
            assert_confirmed(rig.probe(Condition::Running));
        }
    }
    assert_eq!(exits(&rig), []);
}

/// The worker ends once init has taken it for the server, and the wrapper 1.5 s later.
#[test]
fn as_root_a_worker_that_inherits_the_listener_and_its_wrapper_had_the_servers_disk_error() {
    let wait = |file| format!("select(undef, undef, undef, 0.01) until -e q({file})");
    let fails = format!("print qq($$\\n); {}; open F, q(>f); syswrite F, 1; fork and exit 1", wait("go"));
    let node = server(&format!(
        "serve '{fails}; print qq($$\\n); {}; exit 2' | cat; sleep 1.5; exit 3",
        wait("end")
    ));
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..node });
    await_server(&rig, 2);
    let error = DiskFault::Error { operation: DiskOperation::Write, count: Some(1), any_of: Vec::new() };
    rig.act(&[N1], Action::InjectDiskFault(error));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    await_server(&rig, 3);
    fs::write(rig.inside(N1, "/data/end"), "").unwrap();
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
    let exits = rig.sandbox.status(N1).unwrap().recent_exits;
    assert!(exits.len() > 1 && exits.iter().all(|exit| exit.had_io_error()), "{exits:?}");
}

/// The worker listens only after init has found the server, and ends once init has taken it for the next.
#[test]
fn as_root_a_worker_with_a_listener_of_its_own_had_the_servers_disk_error() {
    let store = r#"perl -MIO::Socket -e '$| = 1;
        sub serve { IO::Socket::INET->new(Listen => 1, LocalPort => 7000, ReusePort => 1) or die }
        sub await { select(undef, undef, undef, 0.01) until -e $_[0] }
        $held = serve; print "$$\n"; await "go";
        if (!fork) { $held = serve; print "$$\n"; mkdir "listens"; await "end"; exit 2 }
        await "listens"; open F, ">f"; syswrite F, 1; exit 1' | cat; exit 3"#;
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..server(store) });
    await_server(&rig, 1);
    let error = DiskFault::Error { operation: DiskOperation::Write, count: Some(1), any_of: Vec::new() };
    rig.act(&[N1], Action::InjectDiskFault(error));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    await_server(&rig, 2);
    fs::write(rig.inside(N1, "/data/end"), "").unwrap();
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
    let exits = rig.sandbox.status(N1).unwrap().recent_exits;
    assert!(exits.len() > 1 && exits.iter().all(|exit| exit.had_io_error()), "{exits:?}");
}

/// The standby was forked before the error, but listens only once the server has ended.
#[test]
fn as_root_a_server_that_listens_only_after_a_disk_error_did_not_have_it() {
    let store = r#"perl -MIO::Socket -e '$| = 1;
        sub serve { IO::Socket::INET->new(Listen => 1, LocalPort => 7000, ReusePort => 1) or die }
        sub await { select(undef, undef, undef, 0.01) until -e $_[0] }
        if (!fork) { await "takeover"; $held = serve; print "$$\n"; await "end"; exit 2 }
        $held = serve; print "$$\n"; await "go"; open F, ">f"; syswrite F, 1; exit 1' | cat; sleep 1000"#;
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..server(store) });
    await_server(&rig, 1);
    let error = DiskFault::Error { operation: DiskOperation::Write, count: Some(1), any_of: Vec::new() };
    rig.act(&[N1], Action::InjectDiskFault(error));
    fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    assert!(eventually(|| exits(&rig).len() == 1));
    fs::write(rig.inside(N1, "/data/takeover"), "").unwrap();
    await_server(&rig, 2);
    fs::write(rig.inside(N1, "/data/end"), "").unwrap();
    assert!(eventually(|| exits(&rig).len() == 2));
    let exits = rig.sandbox.status(N1).unwrap().recent_exits;
    assert_eq!(exits.iter().map(|exit| exit.had_io_error()).collect::<Vec<_>>(), [true, false]);
    assert!(exits[1].io_error.is_some(), "the standby can't be told from a worker that listens late");
}

#[test]
fn as_root_a_wrapper_that_exits_long_after_its_server_had_the_servers_disk_error() {
    let fails = "serve 'sleep 2; until (-e q(go)) { select(undef, undef, undef, 0.01) } open F, q(>f); syswrite F, 1; exit 1'";
    for (then, had_io_error) in [("sleep 1.5", true), ("sleep 1.5; serve 'sleep 2; exit 0'", false)] {
        let node = server(&format!("{fails}; {then}; exit 1"));
        let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..node });
        rig.await_lines(N1, 1);
        let error = DiskFault::Error { operation: DiskOperation::Write, count: Some(1), any_of: Vec::new() };
        rig.act(&[N1], Action::InjectDiskFault(error));
        fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
        let exits = rig.sandbox.status(N1).unwrap().recent_exits;
        assert_eq!(exits.last().unwrap().had_io_error(), had_io_error, "{then}: {exits:?}");
    }
}

/// A failed sync is reported once to each open file.
#[test]
fn as_root_an_exit_dates_its_disk_error_by_the_delivery() {
    let store = r#"perl -MIO::Handle -e '$| = 1;
        sub await { select(undef, undef, undef, 0.01) until -e "/tmp/$_[0]" }
        open F, ">f"; open G, ">>f"; syswrite F, 1; print "up\n"; await "go";
        F->sync or print "failed\n"; await "end"; G->sync or exit 1'"#;
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..script(store) });
    rig.await_lines(N1, 1);
    let error = DiskFault::Error { operation: DiskOperation::Sync, count: Some(1), any_of: Vec::new() };
    rig.act(&[N1], Action::InjectDiskFault(error));
    fs::write(rig.inside(N1, "/tmp/go"), "").unwrap();
    rig.await_lines(N1, 2);
    std::thread::sleep(Duration::from_millis(300));
    let before_delivery = std::time::Instant::now();
    fs::write(rig.inside(N1, "/tmp/end"), "").unwrap();
    assert!(eventually(|| exits(&rig) == [ExitStatus::Code(1)]), "{:?}", exits(&rig));
    let error = rig.sandbox.status(N1).unwrap().recent_exits[0].io_error.unwrap();
    assert!(error.is_its_own && error.age <= before_delivery.elapsed(), "{error:?}");
}
