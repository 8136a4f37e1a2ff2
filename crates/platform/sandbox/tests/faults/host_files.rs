//! A hostile store or image tries to reach the host's files through its node's init.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use sandbox::{Action, Disk, FuseSpec, NodeSpec, Persistence, Survival};

use crate::rig::*;

#[test]
fn no_descriptor_of_init_leads_to_the_directories_above_it() {
    let rig = Rig::running(1, script(IDLE));
    let identity = |path: &Path| fs::metadata(path).map(|found| (found.dev(), found.ino())).ok();
    let descriptors = fs::read_dir(format!("/proc/{}/fd", rig.init(N1))).unwrap();
    let paths = descriptors.map(|descriptor| descriptor.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(!directories.is_empty());
    for directory in directories {
        let top = identity(&directory.join("../".repeat(32)));
        assert_ne!(top, identity(Path::new("/")), "{directory:?} leads to the host's root");
        assert_ne!(top, identity(rig.spec.folder.parent().unwrap()));
    }
}

/// A working directory is looked up at the same point as the program is.
#[test]
fn a_store_cannot_name_a_descriptor_of_init_as_it_starts() {
    let rig = Rig::empty(1, None);
    let mut node = script(IDLE);
    node.program.env.insert("PATH".into(), (3..32).map(|fd| format!("/proc/self/fd/{fd}:")).collect());
    node.program.command = vec!["planted".into()];
    let planted = rig.spec.folder.join("planted");
    install(Path::new("/bin/true"), &planted);
    fs::set_permissions(&rig.spec.folder, fs::Permissions::from_mode(0o755)).unwrap();
    rig.sandbox.add_node(node).unwrap();
    let error = rig.sandbox.act(&[N1], &Action::Start).unwrap_err().to_string();
    assert!(error.contains("cannot run planted"), "{error}");
}

#[test]
fn as_root_a_disk_is_not_copied_while_a_paused_node_still_runs() {
    let rig = Rig::running(1, script(&format!("echo data > file; echo ready; {IDLE}")));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Pause);
    rig.sandbox.snapshot(N1, 1 << 20, &mut Vec::new()).unwrap();
    assert_confirmed(rig.probe(sandbox::Condition::Paused));

    let _unfrozen = rig.intrude(N1, "while :; do :; done");
    let error = rig.sandbox.snapshot(N1, 1 << 20, &mut Vec::new()).unwrap_err().to_string();
    assert!(error.contains("can't freeze the store"), "{error}");
}

#[test]
fn as_root_a_kept_disk_is_never_used_as_another_kind() {
    let (persistence, survival, sync_latency) =
        (Persistence::Journal, Survival::Fragment, [Duration::ZERO; 2]);
    let fuse = Disk::Fuse(FuseSpec {
        bytes: 64 << 20,
        persistence,
        survival,
        sync_latency,
        eviction: sandbox::Eviction::All,
    });
    let folder = tempfile::tempdir().unwrap();
    let node = |disk| NodeSpec { disk, persistent: Some(folder.path().join("n1")), ..script(IDLE) };
    drop(Rig::running(1, node(fuse)));
    // A store can put any bytes in the image, and so a whole file system.
    shell(&format!("mkfs.ext4 -q -F {:?}", folder.path().join("n1/image")));
    let error = Rig::empty(1, None).sandbox.add_node(node(EXT4)).unwrap_err().to_string();
    assert!(error.contains("is FUSE, and can't be used as ext4"), "{error}");
}

#[test]
fn a_running_store_can_neither_open_nor_copy_a_descriptor_of_init() {
    // Calls 434 and 438 are `pidfd_open` and `pidfd_getfd`. The store's own process is the control.
    let store = r#"exec perl -e '$| = 1; for $pid ($$ + 0, 1) { $pidfd = syscall 434, $pid, 0;
        $opened = grep { -e "/proc/$pid/fd/$_" or -e "/proc/$pid/task/$pid/fd/$_" } 0..255;
        $copied = grep { syscall(438, $pidfd, $_ + 0, 0) >= 0 } 0..255;
        printf "%d %d\n", $opened > 0, $copied > 0 } sleep'"#;
    assert_eq!(Rig::running(1, script(store)).await_lines(N1, 2), ["1 1", "0 0"]);
}
