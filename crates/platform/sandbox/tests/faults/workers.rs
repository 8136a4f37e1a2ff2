//! A port that one process opens, and on which its child serves.

use std::time::Duration;
use std::{fs, thread};

use sandbox::{Action, ExitStatus, NodeSpec};

use crate::exits::await_server;
use crate::lifecycle::exits;
use crate::rig::*;

const TWO_CLIENTS: &str = "client(), take() for 1, 2";

/// The first process opens the port, and runs `prelude`, in which `client()` connects to it and `take()` accepts. Its child then
/// runs `child`, and exits with that `code` once `await_look` has returned.
fn exits_of_a_child(prelude: &str, child: &str, code: u8, await_look: fn(&Rig)) -> Vec<ExitStatus> {
    let program = format!(
        r#"$| = 1; sub open_port {{ $port = IO::Socket::INET->new(Listen => 99, LocalPort => 7000, ReusePort => 1) }}
        sub client {{ push @held, IO::Socket::INET->new(q(127.0.0.1:7000)) }} sub take {{ push @held, scalar $port->accept }}
        open_port(); {prelude};
        if (!fork) {{ {child}; print qq($$\n); select(undef, undef, undef, 0.02) until -e q(/data/end); exit {code} }}
        wait; print qq(reaped\n); sleep 1000"#
    );
    let node = NodeSpec { port: Some(7000), ..script(&format!("exec perl -MIO::Socket -e '{program}'")) };
    let rig = Rig::running(1, node);
    await_look(&rig);
    fs::write(rig.inside(N1, "/data/end"), "").unwrap();
    rig.await_lines(N1, 2);
    // A kill reports any exit that was still waiting for its wrapper's.
    rig.act(&[N1], Action::Kill);
    exits(&rig)
}

fn until_watched(rig: &Rig) {
    await_server(rig, 1);
}

fn for_five_looks(rig: &Rig) {
    rig.await_lines(N1, 1);
    thread::sleep(Duration::from_secs(1));
}

#[test]
fn the_failure_of_a_child_that_accepts_on_its_parents_port_is_seen() {
    for code in [101, 134] {
        assert_eq!(exits_of_a_child("", TWO_CLIENTS, code, until_watched), [ExitStatus::Code(code)]);
    }
}

#[test]
fn so_is_that_of_a_child_which_listens_on_the_same_port_later() {
    let child = "close $port; sleep 1; open_port(); $port->blocking(0); client(), take() for 1 .. 40";
    assert_eq!(exits_of_a_child("", child, 101, until_watched), [ExitStatus::Code(101)]);
}

#[test]
fn the_failure_of_a_child_that_only_inherited_the_port_and_its_connections_is_not_judged() {
    let of_a_worker = format!("if (fork) {{ sleep 1000 }} {TWO_CLIENTS}");
    for prelude in [TWO_CLIENTS, &of_a_worker] {
        assert_eq!(exits_of_a_child(prelude, "", 101, for_five_looks), [], "{prelude}");
    }
}

#[test]
fn known_bug_y_502_the_failure_of_a_worker_that_accepts_one_connection_as_it_starts_is_seen() {
    assert_eq!(exits_of_a_child("", "client(), take()", 101, for_five_looks), [ExitStatus::Code(101)]);
}
