//! A port that one process opens, and on which its child serves.

use sandbox::{ExitStatus, NodeSpec};

use crate::rig::*;

/// The first process opens the port, and runs `prelude`, in which `client()` connects to it and `take()` accepts. Its child then
/// runs `child` until init has had time to look, and exits with 101.
fn exits_of_a_child(prelude: &str, child: &str, is_watched: bool) -> Vec<ExitStatus> {
    let program = format!(
        r#"$| = 1; $port = IO::Socket::INET->new(Listen => 99, LocalPort => 7000);
        sub client {{ push @held, IO::Socket::INET->new(q(127.0.0.1:7000)) }} sub take {{ push @held, scalar $port->accept }}
        {prelude};
        if (!fork) {{ print qq($$\n); {child}; select(undef, undef, undef, 0.02) until -e q(/data/end); exit 101 }}
        wait; print qq(reaped\n); sleep 1000"#
    );
    let rig = Rig::running(
        1,
        NodeSpec { port: Some(7000), ..script(&format!("exec perl -MIO::Socket -e '{program}'")) },
    );
    match is_watched {
        true => crate::exits::await_server(&rig, 1),
        false => std::thread::sleep(std::time::Duration::from_secs(1)),
    }
    std::fs::write(rig.inside(N1, "/data/end"), "").unwrap();
    rig.await_lines(N1, 2);
    // A kill reports any exit that was still waiting for its wrapper's.
    rig.act(&[N1], sandbox::Action::Kill);
    crate::lifecycle::exits(&rig)
}

#[test]
fn the_failure_of_a_child_that_accepts_on_its_parents_port_is_seen() {
    assert_eq!(exits_of_a_child("", "for (1, 2) { client(); take() }", true), [ExitStatus::Code(101)]);
}

#[test]
fn the_failure_of_a_child_that_only_inherited_the_port_and_its_connections_is_not_judged() {
    assert_eq!(exits_of_a_child("for (1, 2) { client(); take() }", "", false), []);
}
