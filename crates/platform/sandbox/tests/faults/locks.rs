//! `flock`, POSIX locks and open file description locks on the FUSE disk. Real ext4 is the control.

use sandbox::{Action, Disk, NodeSpec};
use tempfile::TempDir;

use crate::controls::{compile, shipping};
use crate::fuse::{DROP_ALL, MODELS, Shell, fuse};
use crate::rig::*;

fn shell_on(disk: Disk, folder: &TempDir) -> Shell {
    Shell::of(shipping(folder, "locks", NodeSpec { disk, ..script("") }))
}

#[test]
fn as_root_two_processes_lock_a_file_as_they_do_on_ext4() {
    let folder = compile("locks", include_str!("locks.c"), "");
    let expected = shell_on(EXT4, &folder).run("locks");
    assert_eq!(expected.matches("shared-too=0 exclusive=11").count(), 3, "{expected}");
    for persistence in MODELS {
        assert_eq!(shell_on(fuse(persistence), &folder).run("locks"), expected, "{persistence:?}");
    }
}

#[test]
fn as_root_a_lock_outlasts_a_pause_and_ends_with_a_kill_or_a_power_loss() {
    let folder = compile("locks", include_str!("locks.c"), "");
    let try_each = "for kind in 0 1 2; do locks $kind try; done";
    for disk in [EXT4, fuse(MODELS[0])] {
        let shell = shell_on(disk, &folder);
        for fault in [Action::Kill, Action::PowerLoss { seed: DROP_ALL }] {
            assert_eq!(shell.run("for kind in 0 1 2; do locks $kind hold & done"), "0 hold=0 hold=0 hold=0");
            shell.0.act(&[N1], Action::Pause);
            shell.0.act(&[N1], Action::Resume);
            assert_eq!(shell.run(try_each), "0 try=11 try=11 try=11", "{disk:?}");
            shell.restart_after(fault);
            assert_eq!(shell.run(try_each), "0 try=0 try=0 try=0", "{disk:?}");
        }
    }
}
