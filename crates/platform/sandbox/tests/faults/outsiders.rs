//! A listener that no process of the node holds refutes a fault, unless it is one that the store is still closing.

use std::process::{Command, Stdio};

use sandbox::{Condition, State};

use crate::controls::{compile, shipping};
use crate::rig::{Intruder, N1, Rig, eventually, script};

/// Any probe of a fault on the node's processes would do.
fn finds_an_outsider(rig: &Rig) -> bool {
    rig.probe(Condition::Paused).detail.contains("a process outside the node listens on its port 7000")
}

/// Linux takes away a process's descriptors, and only then releases their files. The memory files make that slow.
#[test]
fn a_store_that_is_exiting_is_no_outsider() {
    let source = r#"int main(void) { fallocate(memfd_create("before", 0), 0, 0, 64 << 20);
        struct sockaddr_in any = { AF_INET, htons(7000) }; int listener = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(listener, (void *)&any, sizeof any) || listen(listener, 1)) return 1;
        fallocate(memfd_create("after", 0), 0, 0, 64 << 20); write(1, "\n", 1); usleep(50000); }"#;
    let headers =
        "-w -D_GNU_SOURCE -include unistd.h -include fcntl.h -include sys/mman.h -include netinet/in.h";
    let program = compile("store", source, headers);
    for _ in 0..3 {
        let rig = Rig::running(1, shipping(&program, "store", script("exec store")));
        rig.await_lines(N1, 1);
        while rig.sandbox.status(N1).unwrap().state == State::Running {
            assert!(!finds_an_outsider(&rig));
        }
    }
}

#[test]
fn as_root_a_listener_in_the_nodes_network_alone_is_an_outsider() {
    let rig = Rig::running(1, script("exec sleep 1000"));
    assert!(!finds_an_outsider(&rig));
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/proc/{}/ns/net", rig.init(N1))).stdin(Stdio::null());
    command.args([
        "perl",
        "-MIO::Socket",
        "-e",
        "$held = IO::Socket::INET->new(Listen => 1, LocalPort => 7000); sleep",
    ]);
    let _outsider = Intruder(command.spawn().unwrap());
    assert!(eventually(|| finds_an_outsider(&rig)));
}
