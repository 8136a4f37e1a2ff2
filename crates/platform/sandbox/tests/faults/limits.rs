//! What a store may use of its machine.

use std::num::NonZeroU16;

use sandbox::{Action, ExitStatus, Limits, NodeSpec, State};

use crate::controls::{compile, shipping};
use crate::rig::*;

const MEMORY: Limits = Limits { memory_bytes: Some(64 << 20), cores: None, log_bytes: None };

fn limited(limits: Limits, store: &str) -> Rig {
    Rig::running(1, NodeSpec { limits, ..script(store) })
}

fn log(rig: &Rig) -> String {
    std::fs::read_to_string(rig.spec.logs.join("n1.log")).unwrap()
}

#[test]
fn a_store_that_outgrows_its_memory_is_killed_and_can_be_started_again() {
    let rig = limited(
        MEMORY,
        "[ -e ran ] && exec sleep 600; touch ran; (head -c 200M /dev/zero; sleep 600) | tail",
    );
    let status = || rig.sandbox.status(N1).unwrap();
    assert!(eventually(|| matches!(status().state, State::Exited(_))));
    assert_eq!(status().recent_exits[0].status, ExitStatus::OverMemory { limit_bytes: 64 << 20 });
    assert!(rig.sandbox.act(&[N1], &Action::Start).unwrap()[0].confirmed);
}

/// As a store that forks for a snapshot does. Six processes hold the same 20 MB.
#[test]
fn memory_that_processes_share_is_counted_once() {
    let store = "exec perl -e '$| = 1; $held = q(x); $held x= 20e6; fork or sleep for 1..5; sleep 2; print qq(alive\\n); sleep'";
    let rig = limited(MEMORY, store);
    assert!(eventually(|| log(&rig).contains("alive")));
}

#[test]
fn a_store_keeps_to_its_cores_even_if_it_asks_for_more() {
    let store = "echo first $(nproc); taskset -p ffffffff $$; until [ $(nproc) = 1 ]; do sleep 0.1; done; echo again; sleep 600";
    let rig = limited(Limits { cores: NonZeroU16::new(1), ..Limits::default() }, store);
    assert!(eventually(|| log(&rig).contains("again")));
    assert!(log(&rig).contains("first 1\n"));
}

#[test]
fn a_flood_of_output_stays_within_the_logs_size_and_keeps_its_last_lines() {
    let limits = Limits { log_bytes: Some(1 << 20), ..Limits::default() };
    let rig = limited(limits, "echo first; sleep 1; seq 3000000; echo last; exit 3");
    assert!(eventually(|| matches!(rig.sandbox.status(N1).unwrap().state, State::Exited(_))));
    let log = log(&rig);
    assert!(log.len() <= 1 << 20, "{}", log.len());
    assert!(["first\n", "left out", "3000000\nlast\n", "exit code 3"].iter().all(|part| log.contains(part)));
}

/// A child of `vfork` that is slow to reach its `exec`, beside a parent that has 60% of the limit.
#[test]
fn memory_that_a_child_of_vfork_borrows_is_counted_once() {
    let source = r#"#include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        char held[40 << 20];
        int main(void) {
            memset(held, 1, sizeof held);
            if (vfork() == 0) sleep(2), _exit(0);
            puts("alive"), fflush(stdout), pause();
        }"#;
    let folder = compile("spawns", source, "");
    let rig =
        Rig::running(1, shipping(&folder, "spawns", NodeSpec { limits: MEMORY, ..script("exec spawns") }));
    assert!(eventually(|| log(&rig).contains("alive") || log(&rig).contains("for using over")));
    assert_eq!(rig.sandbox.status(N1).unwrap().state, State::Running);
}

#[test]
fn a_full_log_has_the_last_lines_before_a_crash_that_the_store_survives() {
    let limits = Limits { log_bytes: Some(1 << 20), ..Limits::default() };
    let store = script("seq 300000; sh -c 'echo last; kill -SEGV $$'; sleep 1000");
    let rig = Rig::running(1, NodeSpec { limits, port: Some(7000), ..store });
    assert!(eventually(|| rig.sandbox.status(N1).unwrap().unplanned_exits > 0));
    assert!(log(&rig).contains("left out") && log(&rig).contains("300000\nlast\n"));
}
