//! Tests each fault by what a program in the node observes, and each probe by sabotaging its fault.
//!
//! The tests need root. Those not named `as_root` are also run again without it.

mod as_linux;
mod asleep;
mod clock;
mod controls;
mod deadlines;
mod disk;
mod evidence;
mod exits;
mod fuse;
mod helpers;
mod holds;
mod host_files;
mod host_sync;
mod isolation;
mod large_networks;
mod lifecycle;
mod limits;
mod lines;
mod locks;
mod network;
mod outages;
mod outsiders;
mod rates;
mod recreation;
mod resets;
mod rig;
mod shim;
mod standing_links;
mod throttle;
mod traced;
mod unread_damage;
mod upgrades;
mod workers;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, fs};

#[test]
fn as_root_runs_all_else_again_without_root() {
    let folder = rig::open_folder();
    let (tests, fixture) = (folder.path().join("tests"), folder.path().join("fixture"));
    rig::install(&env::current_exe().unwrap(), &tests);
    rig::install(&rig::fixture(), &fixture);

    let mut command = Command::new(&fixture);
    command.arg("unprivileged").arg(&tests).args(["--skip", "as_root", "--skip", "known_bug_"]);
    command.uid(65534).gid(65534);
    let output = command.env(rig::FIXTURE, &fixture).current_dir("/").output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && report.contains("test lifecycle::"), "{report}");
}

/// Where `/dev/fuse` is open only to root, this has its user id and none of its privileges.
#[test]
fn as_root_the_fuse_disk_needs_no_more_than_a_user_namespace() {
    let mut command = Command::new("unshare");
    command.arg("--map-root-user").arg(env::current_exe().unwrap());
    let output = command.args(["fuse::", "--skip", "known_bug_"]).output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && report.contains("test fuse::"), "{report}");
}

#[test]
fn as_root_a_machine_that_lacks_nothing_is_surveyed_with_one_sandbox() {
    let folder = rig::open_folder();
    let [draft, init, births] = ["draft", "init", "births"].map(|name| folder.path().join(name));
    let script = format!("#!/bin/sh\necho node >>{births:?}\nexec {:?} \"$@\"\n", rig::fixture());
    fs::write(&draft, script).unwrap();
    rig::install(&draft, &init);

    let can = sandbox::capabilities(&sandbox::Host { init, ..rig::host() });
    assert_eq!(
        fs::read_to_string(births).unwrap(),
        "node\n".repeat(3),
        "two inits and a disk's daemon: {can:?}"
    );
    assert!(can.are_all_there(), "{can:?}");
    assert_eq!([sandbox::check_traps(), sandbox::check_socket_removal()], [Ok(()), Ok(())]);
}

#[test]
fn the_survey_knows_what_takes_root() {
    let can = sandbox::capabilities(&rig::host());
    assert_eq!([&can.nodes, &can.partition, &can.clock], [&Ok(()); 3]);
    assert!(can.delay.is_ok(), "{can:?}");
    let is_root = fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295");
    for outcome in [can.power_loss, can.overlay] {
        assert_eq!(outcome.is_ok(), is_root, "{outcome:?}");
        assert!(outcome.err().is_none_or(|remedy| remedy.contains("root")));
    }
}
