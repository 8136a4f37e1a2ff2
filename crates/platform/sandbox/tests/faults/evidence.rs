//! A node's files and stacks are kept while its store runs on, and the store can't tell.

use std::fs::{self, File};
use std::io::Read;

use sandbox::Condition;

use crate::controls::{compile, shipping};
use crate::rig::*;

/// Takes them again until they have all of the `frames`, since the store may only be starting.
#[track_caller]
fn stacks_with(rig: &Rig, frames: &[&str]) -> String {
    let (file, mut stacks) = (tempfile::NamedTempFile::new().unwrap(), String::new());
    let has_all = eventually(|| {
        rig.sandbox.write_stacks(N1, File::create(&file).unwrap()).unwrap();
        stacks = fs::read_to_string(&file).unwrap();
        frames.iter().all(|frame| stacks.contains(frame))
    });
    assert!(has_all, "{stacks}");
    stacks
}

#[test]
fn the_stacks_of_a_deadlock_and_of_a_loop_are_unwound_and_no_call_is_interrupted() {
    let folder = compile("hung", include_str!("hung.c"), "-pthread -g -O1");
    let rig = Rig::running(1, shipping(&folder, "hung", script("exec hung")));
    for _ in 0..3 {
        stacks_with(
            &rig,
            &["pthread_mutex_lock", "wait_for_lock at ", ", running\n    spin at ", "epoll_wait", "main at "],
        );
    }
    fs::write(rig.inside(N1, "/data/go-on"), "").unwrap();
    assert_eq!(rig.await_lines(N1, 1), ["went on"]);
    assert_confirmed(rig.probe(Condition::Running));
    assert!(rig.problems().is_empty() && rig.deviations().is_empty());
}

/// Debian strips its etcd.
#[test]
fn a_go_program_shows_its_goroutines_and_runs_on() {
    let rig = Rig::running(1, script("exec etcd --data-dir /data/etcd 2>/dev/null"));
    let stacks = stacks_with(&rig, &["etcdserver.(*EtcdServer).run at ", "raft.(*node).run at "]);
    assert!(stacks.contains(" waiting goroutine") && stacks.contains("runtime.selectgo in "), "{stacks}");
    assert_confirmed(rig.probe(Condition::Running));
}

#[test]
fn files_that_grow_shrink_and_go_during_the_copy_leave_a_whole_archive_and_no_link_is_followed() {
    let churn = "echo kept >still; ln -s /etc/passwd link; echo started
        while :; do head -c 300000 /dev/zero >shrinks; echo more >>grows; echo x >goes; rm goes; done";
    let rig = Rig::running(1, script(churn));
    rig.await_lines(N1, 1);
    for _ in 0..30 {
        let (mut archive, mut still) = (Vec::new(), String::new());
        rig.sandbox.copy_files(N1, 1 << 20, &mut archive).unwrap();
        for entry in tar::Archive::new(&archive[..]).entries().unwrap() {
            let mut entry = entry.unwrap();
            match entry.path().unwrap().to_str().unwrap() {
                "data/still" => drop(entry.read_to_string(&mut still).unwrap()),
                name => assert_ne!(name, "data/link"),
            }
        }
        assert_eq!(still, "kept\n");
    }
}
