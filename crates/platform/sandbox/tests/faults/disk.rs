//! Power loss, wipes and damage.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use nix::sched::{CloneFlags, unshare};
use sandbox::health::{Cause, Monitor};
use sandbox::{Action, Condition, Disk, Incarnation, NodeSpec, Persistence, State, seems_intact};

use crate::fuse::fuse;
use crate::host_sync::{Trial, expect_loss, lose_power, unless_the_host_syncs};
use crate::rig::*;

/// A script that prints what it finds, and then overwrites both files but syncs only one.
const CARELESS: &str = r#"
    echo "$(cat synced 2>/dev/null) $(cat unsynced 2>/dev/null) $(cat id) $(cat /tmp/* 2>/dev/null)"
    life=$(( $(cat synced 2>/dev/null) + 1 ))
    echo $life > synced; sync synced .
    echo $life > unsynced; echo stale > /tmp/stale
    echo written; exec sleep 1000"#;

fn careless(disk: Disk) -> NodeSpec {
    NodeSpec { disk, rendered: [("/data/id".into(), "me".into())].into(), ..script(CARELESS) }
}

#[test]
fn as_root_power_loss_drops_just_what_was_not_synced_on_every_node() {
    unless_the_host_syncs(power_loss_drops_just_what_was_not_synced);
}

fn power_loss_drops_just_what_was_not_synced() -> Trial {
    let rig = Rig::running(3, careless(EXT4));
    let all = rig.sandbox.nodes();
    for incarnation in 1..=10 {
        all.iter().for_each(|&node| drop(rig.await_lines(node, 2 * incarnation)));
        if incarnation % 2 == 0 {
            rig.act(&all, Action::Pause);
        }
        let mut trial = lose_power(&rig, &all, 0);
        assert_confirmed(rig.probe(Condition::Dead));
        rig.act(&all, Action::Start);
        for &node in &all {
            let found = &rig.await_lines(node, 2 * incarnation + 1)[2 * incarnation];
            // A sync may come between the script's two unsynced writes, or reach only one of them.
            let durable = found.replacen(&format!(" {incarnation} "), "  ", 1).replacen("stale", "", 1);
            assert_eq!(durable, format!("{incarnation}  me "), "{found}");
            trial = trial.and(expect_loss(found, &durable, found));
        }
        trial?;
    }
    Ok(())
}

#[test]
fn as_root_every_writable_directory_loses_just_what_was_not_synced() {
    unless_the_host_syncs(every_directory_loses_just_what_was_not_synced);
}

fn every_directory_loses_just_what_was_not_synced() -> Trial {
    let store = r#"
        writable=$(cut -d' ' -f5 /proc/self/mountinfo | while read -r it; do
            [ -d "$it" ] && touch "$it/probe" 2>/dev/null && echo "$it"; done | sort)
        for it in $writable; do echo -n "$it:$(cat $it/file 2>/dev/null) "; done; echo
        for it in $writable; do echo synced > $it/file; sync $it/file $it; done
        for it in $writable; do echo -n UNSYNC 1<> $it/file; done
        echo "$(ipcs -m | grep -c ^0x) segments"
        ipcmk -M 4096 > /dev/null; echo written > /dev/stderr; exec sleep 1000"#;
    let rig = Rig::running(1, NodeSpec { disk: EXT4, ..script(store) });
    rig.await_lines(N1, 3);
    let loss = lose_power(&rig, &[N1], 0);
    rig.act(&[N1], Action::Start);
    let expected =
        ["/config:synced ", "/data:synced ", "/dev/shm: ", "/run: ", "/tmp:synced ", "/var:synced "];
    let found = &rig.await_lines(N1, 6)[3..5];
    assert_eq!([&found[0].replace("UNSYNC", "synced"), &found[1]], [&expected.concat(), "0 segments"]);
    loss.and(expect_loss(&found[0], &expected.concat(), &found[0]))
}

#[test]
fn damage_and_wipes_reach_every_writable_directory_and_flip_as_many_bits_as_asked() {
    let rig = Rig::running(1, script("head -c 5000 /dev/zero | tr '\\0' x > /var/db; echo; sleep 1000"));
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::FlipBits { bits: 4096, files: Vec::new(), seed: 7 });
    let damaged = fs::read(rig.inside(N1, "/var/db")).unwrap();
    assert_eq!(damaged.iter().map(|byte| (byte ^ b'x').count_ones()).sum::<u32>(), 4096);
    rig.act(&[N1], Action::Wipe);
    assert!(!rig.inside(N1, "/var/db").exists());
}

#[test]
fn as_root_a_file_whose_path_is_too_long_for_the_kernel_is_saved_and_meets_every_fault() {
    for (disk, depth) in [(Disk::Directory, 10_000), (EXT4, 2100), (fuse(Persistence::Journal), 2100)] {
        let store = format!(
            r#"exec perl -e '$| = 1; mkdir "d" and chdir "d" or die for 1..{depth};
                open F, ">file"; syswrite F, "data"; print "written\n"; sleep'"#
        );
        // A busy disk takes tens of seconds to remove that many directories.
        let folder = if disk == Disk::Directory { "/dev/shm".into() } else { std::env::temp_dir() };
        let rig = Rig::in_folder(tempfile::tempdir_in(folder).unwrap(), 1, None);
        rig.sandbox.add_node(NodeSpec { disk, ..script(&store) }).unwrap();
        rig.act(&[N1], Action::Start);
        assert_eq!(rig.await_lines(N1, 1), ["written"]);
        let mut saved = Vec::new();
        rig.sandbox.snapshot(N1, 1 << 20, &mut saved).unwrap();
        let mut archive = tar::Archive::new(&saved[..]);
        let file = archive.entries().unwrap().next().unwrap().unwrap();
        assert!(*file.path_bytes() == *format!("data/{}file", "d/".repeat(depth)).as_bytes());
        assert_eq!(std::io::read_to_string(file).unwrap(), "data");

        rig.act(&[N1], Action::Flush);
        rig.act(&[N1], if disk == Disk::Directory { Action::Kill } else { Action::PowerLoss { seed: 0 } });
        rig.act(&[N1], Action::FlipBits { bits: 1, files: Vec::new(), seed: 0 });
        rig.act(&[N1], Action::Truncate { bytes: 1, files: Vec::new(), seed: 0 });
        rig.act(&[N1], Action::Wipe);
    }
}

#[test]
fn as_root_a_directory_whose_host_was_full_for_a_moment_reports_that() {
    let store = "echo; until [ -e /tmp/go ]; do sleep 0.01; done
        cat /dev/zero 2>/dev/null > big; rm big; echo; exec sleep 1000";
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    let host = tempfile::tempdir().unwrap();
    shell(&format!("mount --make-rprivate /; mount -t tmpfs -o size=20m host {}", host.path().display()));
    let rig = Rig::in_folder(tempfile::tempdir_in(&host).unwrap(), 1, None);
    rig.sandbox.add_node(NodeSpec { port: Some(7000), ..script(store) }).unwrap();
    rig.act(&[N1], Action::Start);
    let was_full = || {
        let monitor = Monitor::start(&[]).unwrap();
        rig.sandbox.check_health(&monitor);
        monitor.check().iter().any(|report| report.problem.cause == Cause::DiskFull)
    };
    rig.await_lines(N1, 1);
    assert!(!was_full());
    fs::write(rig.inside(N1, "/tmp/go"), "").unwrap();
    rig.await_lines(N1, 2);
    assert_eq!([was_full(), was_full()], [true, false]);
    drop(rig);
    shell(&format!("umount --lazy {}", host.path().display()));
}

/// A seccomp filter stands in for a file system that fails one sync and keeps no count of it.
#[test]
fn as_root_a_directory_whose_host_failed_one_sync_reports_that() {
    let source = r#"int main(void) { int file = creat("log", 0600);
        struct sock_filter fail[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fdatasync, 0, 1),
            BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EIO), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, fail});
        fsync(file), fsync(-1), read(open("/proc/self/mem", O_RDONLY), fail, 1), write(1, "\n", 1);
        while (access("/tmp/go", F_OK)) usleep(1000);
        fdatasync(file), write(1, "\n", 1), pause(); }"#;
    let headers = ["errno", "fcntl", "unistd", "sys/prctl", "sys/syscall", "linux/filter", "linux/seccomp"];
    let program = crate::controls::compile(
        "store",
        source,
        &format!("-w {}", headers.map(|it| format!("-include {it}.h")).join(" ")),
    );
    let node = NodeSpec { port: Some(7000), ..script("exec store") };
    let rig = Rig::running(1, crate::controls::shipping(&program, "store", node));
    let had_error = || {
        let monitor = Monitor::start(&[]).unwrap();
        rig.sandbox.check_health(&monitor);
        monitor.check().iter().any(|report| report.problem.cause == Cause::DiskError)
    };
    rig.await_lines(N1, 1);
    assert!(!had_error());
    fs::write(rig.inside(N1, "/tmp/go"), "").unwrap();
    rig.await_lines(N1, 2);
    assert_eq!([had_error(), had_error()], [true, false]);
}

#[test]
fn as_root_a_host_that_fills_up_reaches_neither_the_disk_nor_the_store() {
    let store = r#"set -e; echo "$(wc -c < big) bytes"
        until [ -e /tmp/go ]; do sleep 0.01; done
        head -c 20M /dev/urandom > big; sync big; seq 500000; touch /tmp/done; exec sleep 1000"#;
    // The mount is this thread's alone, and goes with it.
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    let host = tempfile::tempdir().unwrap();
    let path = host.path().display();
    shell(&format!("mount --make-rprivate /; mount -t tmpfs -o size=160m host {path}"));
    let rig = Rig::in_folder(tempfile::tempdir_in(&host).unwrap(), 1, None);
    let rendered = [("/data/big".into(), String::new())].into();
    rig.sandbox.add_node(NodeSpec { disk: EXT4, rendered, ..script(store) }).unwrap();
    rig.act(&[N1], Action::Start);
    rig.await_lines(N1, 1);
    assert_eq!(rig.sandbox.status(N1).unwrap().log_error, None);

    shell(&format!("! cat /dev/zero > {path}/filler; touch {}", rig.inside(N1, "/tmp/go").display()));
    assert!(eventually(|| rig.inside(N1, "/tmp/done").exists()));
    let status = rig.sandbox.status(N1).unwrap();
    assert_eq!(status.state, State::Running);
    assert!(status.log_error.unwrap().contains("No space left"));
    rig.act(&[N1], Action::PowerLoss { seed: 0 });
    assert_eq!(fs::read(rig.inside(N1, "/data/big")).unwrap().len(), 20 << 20);
    rig.act(&[N1], Action::Start);
    drop(rig);
    shell(&format!("umount --lazy {path}"));
}

#[test]
fn as_root_power_loss_under_load_never_takes_an_acknowledged_write() {
    let writer = r#"n=$(wc -l < log); echo "found $n"
        while :; do n=$((n + 1)); echo $n >> log; sync -d log; echo "saved $n"; done"#;
    let rendered = [("/data/log".into(), String::new())].into();
    let rig = Rig::running(2, NodeSpec { disk: EXT4, rendered, ..script(writer) });
    for _ in 0..25 {
        rig.await_lines(N1, rig.output(N1).len() + 5);
        rig.act(&[N1, N2], Action::PowerLoss { seed: 0 });
        rig.act(&[N1, N2], Action::Start);
    }
    for node in [N1, N2] {
        let mut saved = 0;
        for line in rig.output(node) {
            match line.split_once(' ').map(|(what, count)| (what, count.parse::<u32>().unwrap())).unwrap() {
                ("saved", count) => saved = count,
                (_, found) => assert!(found >= saved, "{node} saved {saved}, and then found {found}"),
            }
        }
    }
}

#[test]
fn a_kill_loses_nothing_and_a_directory_cannot_lose_power() {
    let rig = Rig::running(1, careless(Disk::Directory));
    rig.await_lines(N1, 2);
    assert!(rig.sandbox.act(&[N1], &Action::PowerLoss { seed: 0 }).is_err());
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.await_lines(N1, 3)[2], "1 1 me stale");
}

fn wipe_leaves_only_rendered_files(disk: Disk) {
    let rig = Rig::running(1, careless(disk));
    rig.await_lines(N1, 2);
    assert_refuted(rig.attempt(Action::Wipe), "still alive");
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::Wipe);
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.await_lines(N1, 3)[2], "  me ");
}

#[test]
fn a_wipe_empties_a_directory() {
    wipe_leaves_only_rendered_files(Disk::Directory);
}

#[test]
fn as_root_a_wipe_empties_a_file_system() {
    wipe_leaves_only_rendered_files(EXT4);
}

#[test]
fn damage_lands_in_what_was_written_and_follows_no_link() {
    let store = "head -c 1000 /dev/zero | tr '\\0' x > log; truncate -s 1M log; ln -s /config/a link; echo; sleep 1000";
    let rig =
        Rig::running(2, NodeSpec { rendered: [("a".into(), "a".repeat(5000))].into(), ..script(store) });
    let both = [N1, N2];
    both.iter().for_each(|&node| drop(rig.await_lines(node, 1)));
    rig.act(&both, Action::Kill);
    let log = |node| fs::read(rig.inside(node, "/data/log")).unwrap();
    let before = log(N1);

    rig.act(&both, Action::FlipBits { bits: 3, files: Vec::new(), seed: 7 });
    let flipped = |from: usize, to: usize| -> u32 {
        before[from..to].iter().zip(&log(N1)[from..to]).map(|(old, new)| (old ^ new).count_ones()).sum()
    };
    assert_eq!((flipped(0, 1000), flipped(1000, 1 << 20)), (3, 0));
    rig.act(&both, Action::Truncate { bytes: 10, files: Vec::new(), seed: 7 });
    assert!((990..1000).contains(&log(N1).len()));
    assert_eq!(log(N1), log(N2), "a seed does the same damage again");

    rig.act(&[N1], Action::Wipe);
    assert_refuted(
        rig.attempt(Action::FlipBits { bits: 1, files: Vec::new(), seed: 7 }),
        "nothing to damage",
    );
}

#[test]
fn as_root_sabotage_a_disk_that_writes_through() {
    let rig = Rig::running(1, careless(EXT4));
    let canary = rig.inside(N1, "/.faultline/disk/canary");
    shell(&format!("chattr +S {}", canary.display()));
    assert_refuted(rig.attempt(Action::PowerLoss { seed: 0 }), "kept a write that was never synced");
}

#[test]
fn as_root_sabotage_a_disk_that_is_flushed_from_outside() {
    let rig = Rig::running(1, careless(EXT4));
    rig.await_lines(N1, 2);
    shell(&format!("for i in $(seq 40); do sync -f {}; sleep 0.03; done", rig.inside(N1, "/data").display()));
    assert_refuted(rig.attempt(Action::PowerLoss { seed: 0 }), "kept unsynced writes");
    assert_eq!(fs::read_to_string(rig.inside(N1, "/data/unsynced")).unwrap(), "1\n");
}

#[test]
fn as_root_one_flush_from_outside_refutes_a_power_loss_and_the_stores_own_do_not() {
    let store = crate::fuse::Shell::on(EXT4);
    store.run("echo unsynced > log");
    shell(&format!("sync -f {}", store.0.inside(N1, "/data").display()));
    assert_refuted(store.0.attempt(Action::PowerLoss { seed: 0 }), "kept unsynced writes");
    crate::host_sync::unless_the_host_syncs(|| {
        store.start();
        store.run("sync; for _ in {1..8}; do sleep 0.11; sync -f .; done");
        crate::host_sync::lose_power(&store.0, &[N1], 0)
    });
}

#[test]
fn as_root_sabotage_a_disk_that_is_flushed_from_outside_on_linux_5_15() {
    let flags = format!("'-DINIT={:?}' -DLINUX_5_15", fixture());
    let init = crate::controls::compile("init", include_str!("old_kernel.c"), &flags);
    let host = sandbox::Host { init: init.path().join("init"), ..host() };
    let folder = tempfile::tempdir().unwrap();
    let rig = Rig::of(sandbox::SandboxSpec { host, ..sandbox_spec(folder.path(), 1, None) }, folder);
    rig.sandbox.add_node(careless(EXT4)).unwrap();
    rig.act(&[N1], Action::Start);
    rig.await_lines(N1, 2);
    assert_confirmed(rig.attempt(Action::PowerLoss { seed: 0 }));
    shell(&format!("for i in $(seq 40); do sync -f {}; sleep 0.03; done", rig.inside(N1, "/data").display()));
    assert_refuted(rig.attempt(Action::PowerLoss { seed: 0 }), "kept unsynced writes");
}

#[test]
fn as_root_sabotage_a_copy_of_the_mount_that_keeps_the_disk_alive() {
    let rig = Rig::running(1, careless(EXT4));
    let target = format!("--target={}", rig.init(N1));
    let mut holder = Command::new("nsenter");
    let holder =
        Intruder(holder.args([&target, "--mount", "unshare", "--mount", "sleep", "1000"]).spawn().unwrap());
    let name = Path::new("/proc").join(holder.0.id().to_string()).join("comm");
    assert!(eventually(|| fs::read_to_string(&name).unwrap() == "sleep\n"));
    assert!(
        !rig.sandbox.act(&[N1], &Action::PowerLoss { seed: 0 }).is_ok_and(|evidence| evidence[0].confirmed)
    );
}

#[test]
fn as_root_a_stores_own_syncs_save_nothing_else_and_are_not_taken_for_sabotage() {
    unless_the_host_syncs(own_syncs_save_nothing_else);
}

fn own_syncs_save_nothing_else() -> Trial {
    let store = "echo early > early; while :; do echo more >> log; sync log; echo; done";
    let rig = Rig::running(1, NodeSpec { disk: EXT4, ..script(store) });
    rig.await_lines(N1, 1);
    thread::sleep(Duration::from_secs(1));
    let loss = lose_power(&rig, &[N1], 0);
    loss.and(expect_loss(&fs::read_to_string(rig.inside(N1, "/data/early")).unwrap(), "", "early\n"))
}

#[test]
fn as_root_a_persistent_disk_keeps_every_write_for_the_next_incarnation_and_has_one_user_at_a_time() {
    let store = r#"echo "$(cat unsynced) $(cat /config/note)"
        echo $(( $(cat unsynced) + 1 )) | tee /config/note > next; mv next unsynced; echo written; exec sleep 1000"#;
    let rendered = ["/data/unsynced", "note"].map(|name| (name.into(), "0".into()));
    for disk in [Disk::Directory, EXT4] {
        let folder = tempfile::tempdir().unwrap();
        let persistent = Some(folder.path().join("n1"));
        let node = NodeSpec { disk, persistent, rendered: rendered.clone().into(), ..script(store) };
        for incarnation in 0..3 {
            let rig = Rig::empty(1, None);
            assert!(eventually(|| rig.sandbox.add_node(node.clone()).is_ok()));
            rig.act(&[N1], Action::Start);
            assert_eq!(rig.await_lines(N1, 2)[0], format!("{incarnation} {incarnation}"));
            let other = Rig::empty(1, None);
            let twin = other.sandbox.add_node(node.clone()).unwrap_err();
            assert!(format!("{twin:#}").contains("still has its disk"), "{twin:#}");
            if incarnation == 1 {
                signal(rig.init(N1), "KILL");
            }
        }
    }
}

#[test]
fn a_persistent_directory_is_intact_only_as_its_last_incarnation_left_it() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, shell) = (folder.path().join("n1"), |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(folder.path()).status();
        assert!(status.unwrap().success(), "{script}");
    });
    let is_whole = |incarnation| {
        assert!(eventually(|| seems_intact(&disk, incarnation).is_ok()));
        seems_intact(&disk, incarnation).unwrap()
    };
    let node = NodeSpec { persistent: Some(disk.clone()), ..script(IDLE) };

    let rig = Rig::running(1, node.clone());
    let first = Incarnation::on(&disk).unwrap();
    drop(rig);
    assert!(is_whole(first));
    shell("cp n1/vigil between-incarnations");

    let rig = Rig::running(1, node);
    let last = Incarnation::on(&disk).unwrap();
    shell("cp n1/vigil while-running");
    signal(rig.init(N1), "KILL");
    assert!(is_whole(last));
    shell("cp n1/vigil at-death");

    // A snapshot of the volume puts files back under the inodes that they had.
    for (copy, expected) in [("between-incarnations", false), ("while-running", false), ("at-death", true)] {
        shell(&format!("cp {copy} n1/vigil"));
        assert_eq!(is_whole(last), expected, "{copy}");
    }
    shell("cp -a n1/data copy; rm -r n1/data; mv copy n1/data");
    assert!(!is_whole(last));
}
