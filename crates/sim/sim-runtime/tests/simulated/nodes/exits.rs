//! What a node reports of an exit that the tester did not cause.

use fault_protocol::{DiskFault, DiskOperation, ExitStatus, State};
use results::StoreProcess::{Command, Helper, Server};

use super::*;

#[tokio::test(start_paused = true)]
async fn each_crash_is_reported_once_with_the_process_that_had_it() {
    let signal = |name: &str| ExitStatus::Signal(name.to_owned());
    let server = "scenes echo_server & sleep 0.1;";
    for (script, expected) in [
        ("exit 3".to_owned(), vec![(Command, ExitStatus::Code(3))]),
        (format!("{server} kill -SEGV $!; sleep 100"), vec![(Server, signal("SIGSEGV"))]),
        (format!("{server} kill -SEGV $!; wait; exit 1"), vec![(Command, signal("SIGSEGV"))]),
        (format!("{server} kill -KILL $!; sleep 100"), vec![(Server, signal("SIGKILL"))]),
        ("exec scenes inherited_port".to_owned(), vec![(Server, ExitStatus::Code(1))]),
        ("exec scenes pre_forked".to_owned(), vec![(Server, ExitStatus::Code(2))]),
        (format!("{server} kill $!; sleep 100"), vec![]),
        (format!("{server} bash -c 'kill -ABRT $$'; sleep 100"), vec![(Helper, signal("SIGABRT"))]),
        (format!("{server} false; bash -c 'kill $$'; sleep 100"), vec![]),
        ("bash -c 'kill -ABRT $$'; exit $?".to_owned(), vec![(Command, ExitStatus::Code(134))]),
    ] {
        let nodes = Nodes::start(&script).await;
        sleep(millis(1000)).await;
        let status = nodes.status();
        let exits =
            Vec::from_iter(status.recent_exits.iter().map(|exit| (exit.process, exit.status.clone())));
        assert_eq!((&exits, status.unplanned_exits as usize), (&expected, expected.len()), "{script}");
        assert_eq!(
            matches!(status.state, State::Exited(_)),
            exits.first().is_some_and(|exit| exit.0 == Command)
        );
        for exit in status.recent_exits {
            assert!(exit.age > millis(1800) && nodes.log().contains(&results::exit_id(exit.id)), "{exit:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_exit_has_the_error_that_the_store_was_given_and_its_last_line_comes_first_in_the_log() {
    let nodes = Nodes::start(TICKER).await;
    let fault = DiskFault::Error { operation: DiskOperation::Sync, count: Some(1), any_of: vec![] };
    nodes.confirm(Action::InjectDiskFault(fault)).await;
    sleep(millis(100)).await;
    assert!(nodes.status().recent_exits[0].had_io_error());
    assert!(
        nodes
            .log()
            .contains("fatal: Input/output error\nfaultline: the store ended by itself, with exit code 3")
    );
    assert!(nodes.act(Action::Pause).await.has(fault_protocol::Circumstance::StoreExited));

    nodes.confirm(Action::Configure(running("exit 3"))).await;
    nodes.confirm(Action::Start).await;
    sleep(millis(100)).await;
    assert_eq!(nodes.status().recent_exits[1].io_error, None);
}

#[tokio::test(start_paused = true)]
async fn only_damage_that_the_store_has_opened_can_excuse_its_exit() {
    let nodes = Nodes::start("echo data > file; exec sleep 100").await;
    nodes.confirm(Action::Kill).await;
    nodes.confirm(Action::FlipBits { bits: 1, files: vec![], seed: 1 }).await;
    for (script, may_be_excused) in [("ls; exit 1", false), ("cat file > /dev/null; exit 1", true)] {
        nodes.confirm(Action::Configure(running(script))).await;
        nodes.confirm(Action::Start).await;
        sleep(millis(100)).await;
        assert_eq!(nodes.status().recent_exits.last().unwrap().unread_damage < millis(200), may_be_excused);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_emulated_is_no_exit_of_the_stores() {
    let nodes = Nodes::start("kill -STOP $$").await;
    assert!(matches!(nodes.cluster.failure(), Some((_, Failure::Unsupported { .. }))));
    assert!(nodes.cluster.status(N1).is_err() && nodes.cluster.act(&[N1], &Action::Kill).await.is_err());
    assert!(nodes.cluster.await_firing(N1, 1, Duration::MAX).await.is_err());
    assert!(!nodes.log().contains(results::EXIT_LOG_LINE));
}
