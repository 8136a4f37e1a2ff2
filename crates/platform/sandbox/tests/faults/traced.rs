//! A process that init traces behaves as it does in Linux. The control is a node that traps nothing.

use results::DeviationKind;
use sandbox::health::Cause;
use sandbox::{Action, Exit, ExitStatus, NodeSpec, Persistence, State};

use crate::controls::{compile, shipping};
use crate::fuse::fuse;
use crate::rig::*;

fn trapping() -> NodeSpec {
    NodeSpec { disk: fuse(Persistence::Journal), ..script("") }
}

/// Runs a case of traced.c.
#[track_caller]
fn assert_holds_on(nodes: &[NodeSpec], case: &str) {
    let folder = compile("traced", include_str!("traced.c"), "-pthread");
    for node in nodes {
        let program = program(&format!("traced {case} 2>&1; sleep 1000"));
        let rig = Rig::running(1, shipping(&folder, "traced", NodeSpec { program, ..node.clone() }));
        assert_eq!(rig.await_outcome(N1), ["ok"], "{case} on {:?}", node.disk);
    }
}

#[track_caller]
fn assert_holds(case: &str) {
    assert_holds_on(&[script(""), trapping(), NodeSpec { settable_clock: true, ..script("") }], case);
}

#[test]
fn as_root_a_parent_is_told_how_its_traced_child_ended() {
    assert_holds("ends");
}

#[test]
fn as_root_init_is_told_how_a_traced_store_ended() {
    let folder = compile("traced", include_str!("traced.c"), "-pthread");
    for (way, how) in [(0, "SIGSEGV"), (1, "SIGABRT"), (2, "SIGKILL"), (3, "code 1"), (4, "code 9")] {
        let program = program(&format!("until [ -e go ]; do sleep 0.01; done; exec traced crash {way}"));
        let rig = Rig::running(1, shipping(&folder, "traced", NodeSpec { program, ..trapping() }));
        std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        let state = || rig.sandbox.status(N1).unwrap().state;
        assert!(eventually(|| matches!(state(), State::Exited(it) if it.contains(how))), "{:?}", state());
    }
}

#[test]
fn as_root_a_traced_child_can_be_reaped_once_its_pidfd_is_ready() {
    assert_holds("pidfd");
}

#[test]
fn as_root_a_traced_child_that_is_killed_in_a_stop_can_be_reaped_too() {
    assert_holds_on(&[trapping()], "killed");
}

#[test]
fn as_root_a_traced_process_may_exec_while_it_sets_a_handler() {
    assert_holds("exec");
}

#[test]
fn as_root_a_traced_process_may_spawn_from_many_threads() {
    assert_holds("spawns");
}

#[test]
fn as_root_a_signal_of_a_fault_that_another_thread_sends_interrupts_no_sync() {
    for signal in [libc::SIGABRT, libc::SIGPIPE, libc::SIGSEGV] {
        assert_holds_on(&[trapping()], &format!("sync-among {signal}"));
    }
}

#[test]
fn as_root_an_ignored_signal_ends_no_wait_that_has_no_timeout() {
    assert_holds("endless-wait");
}

#[test]
fn as_root_an_ignored_signal_ends_no_timed_wait() {
    assert_holds("timed-wait");
}

#[test]
fn as_root_every_timed_wait_times_out_among_ignored_signals_and_is_interrupted_by_a_handled_one() {
    let nodes = [script(""), trapping(), NodeSpec { variable_clock_rate: true, ..script("") }];
    for signal in [libc::SIGWINCH, libc::SIGUSR2] {
        assert_holds_on(&nodes, &format!("waits-among {signal}"));
    }
}

#[test]
fn as_root_an_ignored_signal_does_not_make_a_timed_wait_begin_again() {
    assert_holds_on(&[trapping(), NodeSpec { variable_clock_rate: true, ..script("") }], "late-signal");
}

#[test]
fn as_root_an_ignored_signal_cuts_no_write_short() {
    assert_holds("long-write");
}

#[test]
fn as_root_an_ignored_signal_cuts_no_write_to_a_named_pipe_short() {
    assert_holds("named-pipe");
}

#[test]
fn as_root_an_ignored_signal_cuts_no_read_short_that_waits_for_all() {
    assert_holds("reads-of-all");
}

#[test]
fn as_root_an_ignored_signal_that_another_thread_takes_ends_no_wait_unless_that_is_reported() {
    assert_holds_on(&[script("")], "many-waits");
    assert_holds_unless_reported("many-waits", DeviationKind::InterruptedWait);
}

#[track_caller]
fn assert_holds_unless_reported(case: &str, kind: DeviationKind) {
    let (rig, _program) = running(case);
    let outcome = rig.await_outcome(N1);
    assert!(outcome == ["ok"] || rig.deviations().contains(&kind), "{outcome:?}");
}

/// Runs a case of traced.c as the node's first process.
fn exit_of(case: &str) -> Exit {
    let folder = compile("traced", include_str!("traced.c"), "-pthread");
    let program = program(&format!("until [ -e go ]; do sleep 0.01; done; exec traced {case}"));
    let rig = Rig::running(1, shipping(&folder, "traced", NodeSpec { program, ..trapping() }));
    std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
    let exits = || rig.sandbox.status(N1).unwrap().recent_exits;
    assert!(eventually(|| !exits().is_empty()), "{case}");
    exits().remove(0)
}

#[test]
fn as_root_a_crash_at_a_wait_that_an_ignored_signal_ended_is_in_doubt() {
    let exit = exit_of("many-waits");
    assert!(exit.status == ExitStatus::Code(0) || met_deviation(&exit), "{exit:?}");
}

/// The last way crashes 3 s after the signals.
#[test]
fn as_root_a_crash_is_in_doubt_only_after_ignored_signals_that_may_have_woken_another_thread() {
    for way in 0..6 {
        assert_eq!(
            met_deviation(&exit_of(&format!("crash-after-signals {way}"))),
            way == 0 || way == 5,
            "{way}"
        );
    }
}

/// The worker exits with 1, aborts, exits with 0, is killed, or meets a `SIGSEGV`.
#[test]
fn as_root_a_crash_is_in_doubt_if_a_worker_has_just_failed_after_such_signals() {
    for way in 0..5 {
        assert_eq!(met_deviation(&exit_of(&format!("crash-after-worker {way}"))), way < 2, "{way}");
    }
}

/// A crash reporter dumps the stacks only once the abort has begun.
#[test]
fn as_root_a_crash_is_in_doubt_if_the_store_had_traced_its_own_thread_before_it() {
    for (case, is_in_doubt) in
        [("crash-after-dumps 0", false), ("crash-after-dumps 1", true), ("dumps-after-abort", false)]
    {
        let exit = exit_of(case);
        assert_eq!((met_deviation(&exit), exit.status), (is_in_doubt, ExitStatus::Code(1)), "{case}");
    }
}

#[test]
fn as_root_a_deviation_is_reported_with_its_age_and_excuses_no_crash_after_a_restart() {
    let folder = compile("traced", include_str!("traced.c"), "-pthread");
    let program = program("[ -e ran ] && exit 1; touch ran; traced syncs-and-dumps dd; sleep 1000");
    let rig = Rig::running(1, shipping(&folder, "traced", NodeSpec { program, ..trapping() }));
    assert_eq!(rig.await_outcome(N1), ["ok"]);
    let [first] = rig.sandbox.status(N1).unwrap().deviations[..] else { panic!("{:?}", rig.deviations()) };
    rig.act(&[N1], Action::Kill);
    drop(rig.attempt(Action::Start));
    assert!(eventually(|| !rig.sandbox.status(N1).unwrap().recent_exits.is_empty()));
    let status = rig.sandbox.status(N1).unwrap();
    assert!(!met_deviation(&status.recent_exits[0]));
    assert!(matches!(status.deviations[..], [same] if same.id == first.id && same.age > first.age));
}

#[test]
fn as_root_a_long_write_among_signals_sends_just_the_bytes_that_it_counts() {
    for signal in [libc::SIGWINCH, libc::SIGUSR2] {
        assert_holds(&format!("writes-among {signal}"));
    }
}

/// The store's tracer detaches, or ends.
#[test]
fn as_root_no_signal_interrupts_a_sync_after_the_store_has_traced_its_own_thread() {
    for way in [0, 1] {
        assert_holds_on(&[trapping()], &format!("own-tracer {way}"));
    }
}

/// Init can't keep a signal from that thread's trapped calls.
#[test]
fn as_root_a_store_that_goes_on_tracing_its_own_thread_is_reported() {
    let (rig, _program) = running("own-tracer 2");
    assert!(eventually(|| rig.problems() == [Cause::Deviation]));
    assert_eq!(rig.deviations(), [DeviationKind::InterruptedCall, DeviationKind::InterruptedSync]);
}

#[test]
fn as_root_a_sync_that_a_signal_withdraws_under_the_stores_own_tracer_is_reported() {
    let (rig, _program) = running("withdrawn-sync");
    assert_eq!(rig.await_outcome(N1), ["ok"]);
    assert!(eventually(|| rig.problems() == [Cause::Deviation]));
}

/// Starts a case of traced.c.
fn running(case: &str) -> (Rig, tempfile::TempDir) {
    let folder = compile("traced", include_str!("traced.c"), "-pthread");
    let program = program(&format!("traced {case} 2>&1; sleep 1000"));
    (Rig::running(1, shipping(&folder, "traced", NodeSpec { program, ..trapping() })), folder)
}

/// The store then hangs, which must not be held against it.
#[test]
fn as_root_a_thread_that_signals_starve_under_the_stores_own_tracer_is_reported() {
    let (rig, _program) = running("own-tracer-signals 1");
    assert!(eventually(|| rig.deviations().contains(&DeviationKind::InterruptedCall)));
}

#[test]
fn as_root_a_thread_under_the_stores_own_tracer_takes_its_signals_and_is_reported() {
    let (rig, _program) = running("own-tracer-signals 0");
    assert_eq!((rig.await_outcome(N1), rig.problems()), (vec!["ok".into()], vec![]));
    assert_eq!(rig.deviations(), [DeviationKind::InterruptedCall]);
}

#[test]
fn as_root_a_sync_in_a_store_that_traces_its_own_thread_is_reported() {
    for (steps, problems) in [
        ("sdd", &[Cause::Deviation][..]),
        ("dds", &[Cause::Deviation]),
        ("sds", &[Cause::Deviation]),
        ("ddd", &[]),
    ] {
        let (rig, _program) = running(&format!("syncs-and-dumps {steps}"));
        assert_eq!((rig.await_outcome(N1), &rig.problems()[..]), (vec!["ok".into()], problems), "{steps}");
    }
}

#[test]
fn as_root_no_signal_interrupts_a_sync_that_the_stores_own_tracer_had_stopped_unless_that_is_reported() {
    assert_holds_unless_reported("dumps 1", DeviationKind::InterruptedCall);
}

#[test]
fn as_root_no_signal_interrupts_a_sync_as_the_store_attaches_to_its_own_thread_unless_that_is_reported() {
    assert_holds_unless_reported("dumps 0", DeviationKind::InterruptedCall);
}

#[test]
fn as_root_a_thread_that_was_made_as_init_attached_is_traced_too() {
    assert_holds_on(&[trapping()], "missed");
}

/// A traced process makes a `transfer` that blocks, and then its child ends. Returns the node's deviations.
fn deviations_after(transfer: &str) -> Vec<DeviationKind> {
    let source = r#"static void nothing(int signal) {} static char big[8 << 20];
        int main(void) { int ends[2], file = memfd_create("", 0); ftruncate(file, sizeof big);
            sigaction(SIGUSR1, &(struct sigaction){.sa_handler = nothing}, 0), socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
            if (!fork()) read(ends[1], big, 1), usleep(50000), _exit(0);
            TRANSFER; wait(0), write(1, "\n", 1), pause(); }"#;
    let headers = ["unistd", "signal", "sys/mman", "sys/socket", "sys/sendfile", "sys/wait"];
    let flags = format!("-w -D_GNU_SOURCE{}", headers.map(|it| format!(" -include {it}.h")).concat());
    let folder = compile("store", &source.replace("TRANSFER", transfer), &flags);
    let rig = Rig::running(
        1,
        shipping(&folder, "store", NodeSpec { program: program("exec store"), ..trapping() }),
    );
    rig.await_lines(N1, 1);
    rig.deviations()
}

#[test]
fn as_root_a_transfer_that_an_ignored_signal_cuts_short_is_a_deviation() {
    let timed = "setsockopt(*ends, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){99}, 16), write(*ends, big, sizeof big)";
    for transfer in ["sendfile(*ends, file, 0, sizeof big)", timed] {
        assert_eq!(deviations_after(transfer), [DeviationKind::InterruptedWait], "{transfer}");
    }
    assert_eq!(deviations_after("sendfile(*ends, file, 0, 100)"), []);
}

/// Runs a traced process whose first thread waits, with a signal `mask`, while its second does `work` now and then. Returns
/// the node once that thread has slept after its last round, and whether any wait has failed.
fn beside_a_wait(mask: &str, work: &str) -> (Rig, bool) {
    // The second thread sleeps between signals, so it never stops twice in a row.
    let source = r#"static void nothing(int signal) {} static sigset_t one; static volatile int is_over;
        static void *take(void *unused) { for (int i = 0; i < ROUNDS; i++) usleep(2000), WORK;
            usleep(2000), is_over = 1, pause(); }
        int main(void) { pthread_t taker; int poller = epoll_create1(0), failed = 0; sigaddset(&one, SIGWINCH);
            sigaction(SIGUSR1, &(struct sigaction){.sa_handler = nothing}, 0), sigprocmask(MASK, &one, 0);
            pthread_create(&taker, 0, take, 0);
            while (!is_over) failed |= epoll_wait(poller, &(struct epoll_event){0}, 1, 10) < 0;
            dprintf(1, "%d\n", failed), pause(); }"#;
    let headers = ["unistd", "signal", "stdio", "pthread", "sys/epoll"].map(|it| format!(" -include {it}.h"));
    let flags = format!("-w -pthread -DROUNDS=200 -DMASK={mask}{}", headers.concat());
    let folder = compile("store", &source.replace("WORK", work), &flags);
    let rig = Rig::running(
        1,
        shipping(&folder, "store", NodeSpec { program: program("exec store"), ..trapping() }),
    );
    let has_failed = rig.await_lines(N1, 1) != ["0"];
    (rig, has_failed)
}

#[test]
fn as_root_a_signal_that_is_taken_at_a_change_of_mask_ends_no_wait_unreported() {
    let work = "sigprocmask(SIG_BLOCK, &one, 0), kill(getpid(), SIGWINCH), sigprocmask(SIG_UNBLOCK, &one, 0)";
    let (rig, has_failed) = beside_a_wait("SIG_UNBLOCK", work);
    assert!(!has_failed || rig.deviations() == [DeviationKind::InterruptedWait]);
}

#[test]
fn as_root_a_signal_that_every_other_thread_blocks_is_no_deviation() {
    let work = "i < ROUNDS - 1 || (kill(getpid(), SIGWINCH), sigprocmask(SIG_UNBLOCK, &one, 0))";
    let (rig, has_failed) = beside_a_wait("SIG_BLOCK", work);
    assert_eq!((has_failed, rig.deviations()), (false, vec![]));
}
