//! A node that is created again after its agent's death must have all that a kill keeps, or else count as a lost disk.

use std::io::Read;
use std::process::{Command, Stdio};

use sandbox::{Action, Incarnation, NodeSpec, Persistence, lacks_at_most_mapped_pages, seems_intact};

use crate::controls::{compile, shipping};
use crate::fuse::{Shell, fuse};
use crate::rig::*;

/// Runs `write`, and ends the node just after `harm`. Returns what `read` then prints, or `None` for a lost disk.
fn after_recreation(node: NodeSpec, write: &str, harm: impl FnOnce(&Rig), read: &str) -> Option<String> {
    let folder = tempfile::tempdir().unwrap();
    let persistent = folder.path().join("n1");
    let node = NodeSpec { persistent: Some(persistent.clone()), ..node };
    let shell = Shell::of(node.clone());
    assert_eq!(shell.run(write), "0");
    shell.0.sandbox.status(N1).unwrap();
    let ended = Incarnation::on(&persistent).unwrap();
    harm(&shell.0);
    drop(shell);
    assert!(eventually(|| seems_intact(&persistent, ended).is_ok()));
    assert!(node.disk == sandbox::Disk::Directory || lacks_at_most_mapped_pages(&persistent, ended).unwrap());
    seems_intact(&persistent, ended).unwrap().then(|| Shell::of(node).run(read))
}

#[test]
fn a_node_that_has_lost_system_v_memory_counts_as_a_lost_disk() {
    let is_kept = |write| after_recreation(script(""), write, |_| (), "true").is_some();
    assert!(!is_kept("ipcmk --shmem 4096 >/dev/null"));
    assert!(
        is_kept("perl -e 'shmwrite shmget(7, 56, 01600), pack(l, 679834894), 0, 4 or die'"),
        "PostgreSQL has such a segment"
    );
    assert!(is_kept("true"));
}

/// Returns whether the disk counted as intact.
fn assert_a_mapped_page_is_kept(harm: impl FnOnce(&Rig)) -> bool {
    assert_a_page_is_kept_under("PROT_WRITE", harm)
}

/// The mapping has that `protection` once it has been written.
fn assert_a_page_is_kept_under(protection: &str, harm: impl FnOnce(&Rig)) -> bool {
    let source = r#"int main(void) { int file = open("mapped", O_RDWR | O_CREAT, 0600); ftruncate(file, 1);
        char *page = mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0); *page = 'x'; mprotect(page, 1, THEN);
        write(1, "\n", 1); pause(); }"#;
    let flags = format!("-w -DTHEN={protection} -include unistd.h -include fcntl.h -include sys/mman.h");
    let program = compile("map", source, &flags);
    let node = shipping(&program, "map", NodeSpec { disk: fuse(Persistence::Journal), ..script("") });
    let found = after_recreation(node, "head -n 1 < <(exec map 2>&1)", harm, "tr -d '\\0' < mapped");
    assert!(found.as_ref().is_none_or(|found| found == "0 x"), "{found:?}");
    found.is_some()
}

#[test]
fn as_root_a_node_that_is_killed_and_created_again_has_its_mapped_pages() {
    assert!(assert_a_mapped_page_is_kept(|rig| rig.act(&[N1], Action::Kill)));
    assert!(assert_a_mapped_page_is_kept(|_| ()), "the agent alone has ended");
}

/// A mapping outside the node stands for a page that is still on its way to the daemon when the store has ended.
#[test]
fn as_root_a_mapped_page_that_outlasts_the_store_is_written_before_the_node_ends() {
    let source = r#"int main(int count, char **arguments) { int file = open(arguments[1], O_RDWR | O_CREAT, 0600);
        ftruncate(file, 1); char *page = mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0); *page = *arguments[2];
        write(1, "\n", 1); pause(); }"#;
    let program = compile("map", source, "-w -include unistd.h -include fcntl.h -include sys/mman.h");
    let node = shipping(&program, "map", NodeSpec { disk: fuse(Persistence::Journal), ..script("") });
    let mut outsider = None;
    let map_from_outside = |rig: &Rig| {
        let mut command = Command::new(program.path().join("map"));
        command.arg(rig.inside(N1, "/data/late")).arg("y").stdout(Stdio::piped());
        let Intruder(child) = outsider.insert(Intruder(command.spawn().unwrap()));
        child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    };
    let start = "touch late; head -n 1 < <(exec map mapped x 2>&1)";
    assert_eq!(after_recreation(node, start, map_from_outside, "cat late").as_deref(), Some("0 y"));
}

/// As etcd reads its database.
#[test]
fn as_root_a_node_that_only_reads_a_mapping_is_intact_although_it_dies_with_its_daemon() {
    let source = r#"int main(void) { int file = open("mapped", O_RDWR | O_CREAT, 0600); write(file, "x", 1);
        write(1, mmap(0, 1, PROT_READ, MAP_SHARED, file, 0), 1); write(1, "\n", 1); pause(); }"#;
    let program = compile("map", source, "-w -include unistd.h -include fcntl.h -include sys/mman.h");
    let node = shipping(&program, "map", NodeSpec { disk: fuse(Persistence::Journal), ..script("") });
    let (start, harm) =
        ("head -n 1 < <(exec map 2>&1) | tr -d x", |rig: &Rig| signal(rig.daemon(N1), "KILL"));
    assert_eq!(after_recreation(node, start, harm, "cat mapped").as_deref(), Some("0 x"));
}

#[test]
fn as_root_a_node_that_dies_with_its_daemon_has_its_mapped_pages_or_is_not_intact() {
    for protection in ["PROT_WRITE", "PROT_READ"] {
        assert_a_page_is_kept_under(protection, |rig| signal(rig.daemon(N1), "KILL"));
    }
}

#[test]
fn a_node_that_has_lost_a_small_segment_of_data_counts_as_a_lost_disk() {
    for bytes in [8, 56] {
        let write = format!("perl -e 'shmwrite shmget(7, {bytes}, 01600), q(term=7), 0, 8 or die'");
        assert_eq!(after_recreation(script(""), &write, |_| (), "true"), None);
    }
}

#[test]
fn a_segment_that_is_made_after_the_last_poll_is_not_lost_unnoticed_with_init() {
    let harm = |rig: &Rig| {
        std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert!(eventually(|| rig.inside(N1, "/data/made").exists()));
        signal(rig.init(N1), "KILL");
    };
    let write = "(until [ -e go ]; do sleep 0.01; done; ipcmk --shmem 4096 > draft; mv draft made) >/dev/null 2>&1 & true";
    assert_eq!(after_recreation(script(""), write, harm, "true"), None);
}

#[test]
fn as_root_a_mapping_that_is_made_after_the_last_poll_is_not_lost_unnoticed_with_the_daemon() {
    let source = r#"int main(void) { int file = open("mapped", O_RDWR | O_CREAT, 0600); ftruncate(file, 1);
        while (access("go", F_OK)) usleep(1000);
        *(char *)mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0) = 'x'; creat("made", 0600); pause(); }"#;
    let program = compile("map", source, "-w -include unistd.h -include fcntl.h -include sys/mman.h");
    // The clock's shim maps a page too.
    let node = NodeSpec { disk: fuse(Persistence::Journal), settable_clock: true, ..script("") };
    let harm = |rig: &Rig| {
        std::fs::write(rig.inside(N1, "/data/go"), "").unwrap();
        assert!(eventually(|| rig.inside(N1, "/data/made").exists()));
        signal(rig.daemon(N1), "KILL");
    };
    let start = "map >/dev/null 2>&1 & true";
    assert_eq!(after_recreation(shipping(&program, "map", node), start, harm, "true"), None);
}

#[test]
fn a_node_with_no_segment_is_intact_although_its_init_is_killed() {
    let harm = |rig: &Rig| signal(rig.init(N1), "KILL");
    assert_eq!(after_recreation(script(""), "echo kept > file", harm, "cat file").as_deref(), Some("0 kept"));
}
