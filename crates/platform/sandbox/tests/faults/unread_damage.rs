//! What an exit says of whether the store may have read its disk's damage.

use std::fs;
use std::time::Duration;

use sandbox::{Action, Disk, NodeSpec, Persistence};

use crate::fuse::fuse;
use crate::lifecycle::exits;
use crate::rig::*;

/// The store writes one file, which gets the `damage`. It then runs each of the `scripts` in an incarnation of its own,
/// exits, and loses power if its disk can. Returns, for each exit, whether the damage was unread.
fn is_unread_after(disk: Disk, damage: Action, scripts: &[&str]) -> Vec<bool> {
    let store = "[ -e /tmp/next ] && { . /tmp/next; exit 3; }
        mkdir d; seq 2000 > d/f; sync d/f d .; seq 2 2001 1<> d/f; sync d/f; echo; exec sleep 1000";
    let rig = Rig::running(1, NodeSpec { disk, ..script(store) });
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], damage);
    for (earlier, next) in scripts.iter().enumerate() {
        fs::write(rig.inside(N1, "/tmp/next"), next).unwrap();
        drop(rig.attempt(Action::Start));
        assert!(eventually(|| exits(&rig).len() > earlier));
        if disk != Disk::Directory {
            rig.act(&[N1], Action::Flush);
            rig.act(&[N1], Action::PowerLoss { seed: 0 });
        }
    }
    rig.sandbox
        .status(N1)
        .unwrap()
        .recent_exits
        .iter()
        .map(|exit| exit.unread_damage == Duration::MAX)
        .collect()
}

fn flip() -> Action {
    Action::FlipBits { bits: 1, files: Vec::new(), seed: 0 }
}

#[test]
fn as_root_damage_is_unread_until_the_store_opens_its_file_on_any_disk() {
    for disk in [Disk::Directory, EXT4, fuse(Persistence::Journal)] {
        let found = is_unread_after(disk, flip(), &["ls -lR >/dev/null", "echo > other", ": < d/f", ""]);
        assert_eq!(found, [true, true, false, false], "{disk:?}");
    }
    let lost_write = Action::LoseWrite { is_misdirected: false, seed: 0 };
    assert_eq!(is_unread_after(fuse(Persistence::Journal), lost_write, &["", ": < d/f"]), [true, false]);
}

#[test]
fn damage_that_is_opened_by_another_name_or_needs_no_open_may_have_been_read() {
    for scripts in
        [["", "mv d e; : < e/f"], ["ln d/f g", ": < g"], ["mv d e; mkdir d; echo > d/f", ": < e/f"]]
    {
        assert_eq!(is_unread_after(Disk::Directory, flip(), &scripts), [true, false], "{scripts:?}");
    }
    let truncation = Action::Truncate { bytes: 1, files: Vec::new(), seed: 0 };
    assert_eq!(is_unread_after(Disk::Directory, truncation, &[""]), [false]);
}

#[test]
fn a_restore_leaves_no_damage_that_could_excuse_an_exit() {
    let store = "[ -e f ] && { : < f; exit 3; }; seq 2000 > f; echo; exec sleep 1000";
    let rig = Rig::running(1, script(store));
    rig.await_lines(N1, 1);
    let restore = Action::Command(sandbox::NodeCommand::Restore(vec!["touch".into(), "f".into()]));
    rig.act(&[N1], Action::Kill);
    for (earlier, action) in [flip(), restore].into_iter().enumerate() {
        rig.act(&[N1], action);
        drop(rig.attempt(Action::Start));
        assert!(eventually(|| exits(&rig).len() > earlier));
    }
    let exits = rig.sandbox.status(N1).unwrap().recent_exits;
    assert_eq!(Vec::from_iter(exits.iter().map(|exit| exit.unread_damage == Duration::MAX)), [false, true]);
}
