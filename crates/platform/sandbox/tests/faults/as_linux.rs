//! A node's disk does only what Linux may do. Real ext4 is the control, where it can be given the fault.

use std::time::Instant;

use sandbox::health::{Cause, Monitor};
use sandbox::{
    Action, Disk, DiskFault, DiskFaultKind, DiskOperation, Eviction, FuseSpec, Incarnation, NodeSpec,
    Persistence, seems_intact,
};

use crate::controls::{compile, shipping};
use crate::fuse::{DROP_ALL, Shell, fuse};
use crate::host_sync::{Bystander, expect_loss, lose_power, unless_the_host_syncs};
use crate::rig::*;

const POWER_LOSS: Action = Action::PowerLoss { seed: DROP_ALL };
/// Prints the first byte of each page of `log`.
const PAGES: &str = "tr '\\0' 0 < log | fold -w 4096 | cut -c1";

fn both_disks() -> [Disk; 2] {
    [fuse(Persistence::Journal), EXT4]
}

fn journal() -> FuseSpec {
    let Disk::Fuse(spec) = fuse(Persistence::Journal) else { unreachable!() };
    spec
}

/// A command that fills a page of `log` with a letter.
fn write_page(page: u32, letter: char) -> String {
    format!(
        "head -c 4096 /dev/zero | tr '\\0' {letter} | dd of=log bs=4096 seek={page} iflag=fullblock conv=notrunc status=none"
    )
}

/// Leaves `log` with a synced page, and two more whose sync has failed.
fn after_a_failed_sync(spec: FuseSpec) -> Shell {
    let shell = Shell::on(Disk::Fuse(spec));
    shell.run(&format!("{}; sync log", write_page(0, 'a')));
    shell.fail(DiskOperation::Sync, Some(1));
    let failed = shell.run(&format!("{}; {}; sync log", write_page(1, 'b'), write_page(2, 'c')));
    assert!(failed.contains("Input/output error"), "{failed}");
    shell
}

#[test]
fn as_root_a_power_loss_empties_the_directories_that_are_in_memory_and_a_kill_does_not() {
    for disk in both_disks() {
        let shell = Shell::on(disk);
        let find = "find /dev/shm /run /tmp -type f";
        shell.run("mkdir /run/d; for it in /dev/shm /run/d /tmp; do echo x > $it/f; sync $it/f $it; done");
        shell.restart_after(Action::Kill);
        assert_eq!(shell.run(find), "0 /dev/shm/f /run/d/f /tmp/f", "{disk:?}");
        for _ in 0..2 {
            shell.restart_after(POWER_LOSS);
            assert_eq!(shell.run(find), "0 /tmp/f", "{disk:?}");
        }
    }
}

#[test]
fn as_root_a_power_loss_changes_the_boot_id_and_a_kill_does_not() {
    for disk in both_disks() {
        let shell = Shell::on(disk);
        let boot_id = || {
            shell.run("grep -E '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' /proc/sys/kernel/random/boot_id")
        };
        let first = boot_id();
        shell.restart_after(Action::Kill);
        assert_eq!(boot_id(), first);
        shell.restart_after(POWER_LOSS);
        assert!(boot_id() != first && boot_id().starts_with("0 "), "{first}");
    }
}

#[test]
fn as_root_a_node_that_is_recreated_on_its_kept_disk_keeps_its_boot_id() {
    let folder = tempfile::tempdir().unwrap();
    let persistent = Some(folder.path().join("n1"));
    let node = NodeSpec { disk: fuse(Persistence::Journal), persistent, ..script("") };
    let boot_id = |shell: &Shell| shell.run("cat /proc/sys/kernel/random/boot_id");
    let shell = Shell::of(node.clone());
    shell.restart_after(POWER_LOSS);
    let last = boot_id(&shell);
    drop(shell);
    assert_eq!(boot_id(&Shell::of(node)), last);
}

#[test]
fn a_store_that_may_make_a_user_namespace_may_mount_its_own_proc() {
    let shell = Shell::on(Disk::Directory);
    assert_eq!(shell.run("! unshare -Urm true 2>/dev/null || unshare -Urpf --mount-proc true").trim(), "0");
}

/// Checks what `read` prints after `write` and a power loss.
///
/// A `sync` on the host saves all of an ext4 disk, and a trial that meets one may print
/// `if_synced`, and is made again.
#[track_caller]
fn assert_power_loss_leaves(disk: Disk, write: impl Fn(&Shell), read: &str, expected: &str, if_synced: &str) {
    let is_valid_trial = || {
        let (shell, bystander) = (Shell::on(disk), Bystander::new());
        write(&shell);
        let loss = shell.0.attempt(POWER_LOSS);
        shell.start();
        let found = shell.run(read);
        if found == expected && loss.confirmed {
            return true;
        }
        let is_explained = (found == expected || found == if_synced)
            && (loss.confirmed || loss.detail.starts_with("the disk kept"));
        assert!(is_explained && disk == EXT4 && bystander.was_synced(), "{disk:?}: {found}, {loss:?}");
        false
    };
    assert!(eventually(is_valid_trial), "the host synced during every trial");
}

#[test]
fn as_root_a_write_with_o_dsync_saves_only_its_own_pages() {
    let write = |shell: &Shell| {
        shell.run(&format!("{}; {}; sync log .", write_page(0, 'a'), write_page(1, 'a')));
        shell.run(&format!("{}; {} oflag=dsync", write_page(0, 'b'), write_page(1, 'c')));
    };
    for disk in both_disks() {
        assert_power_loss_leaves(disk, write, PAGES, "0 a c", "0 b c");
    }
}

#[test]
fn as_root_a_direct_write_must_be_aligned() {
    for disk in both_disks() {
        let shell = Shell::on(disk);
        let write =
            |bytes| shell.run(&format!("dd if=/dev/zero of=log bs={bytes} count=1 oflag=direct status=none"));
        assert!(write(100).contains("Invalid argument") && write(4096).trim() == "0", "{disk:?}");
    }
}

#[test]
fn as_root_a_flush_saves_the_first_start_on_either_disk() {
    let write = |shell: &Shell| {
        shell.run("mkdir db; echo first > db/snapshot");
        shell.0.act(&[N1], Action::Flush);
        shell.run("echo second >> db/snapshot");
    };
    for disk in both_disks() {
        assert_power_loss_leaves(disk, write, "cat db/snapshot", "0 first", "0 first second");
    }
}

#[test]
fn as_root_a_failed_sync_is_reported_once_to_each_descriptor_that_was_open() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.fail(DiskOperation::Sync, Some(1));
    let writers = r#"perl -MIO::Handle -e '
        sub opened { open my $file, ">>", "log"; $file }
        @early = (opened, opened); syswrite $_, "data" for @early;
        sub try_sync { print $_->sync ? "ok " : "failed " for @_ }
        try_sync $early[0]; try_sync opened; try_sync $early[1], @early'"#;
    assert_eq!(shell.run(&writers.replace('\n', "")), "0 failed ok failed ok ok");
}

#[test]
fn as_root_a_kill_after_a_failed_sync_drops_only_the_pages_that_were_not_written_again() {
    let shell = after_a_failed_sync(journal());
    shell.run(&format!("{}; {}", write_page(2, 'c'), write_page(3, 'd')));
    shell.restart_after(Action::Kill);
    assert_eq!(shell.run(PAGES), "0 a 0 c d");
    shell.restart_after(POWER_LOSS);
    assert!(!shell.run(PAGES).contains('d'), "the kill saved a page that was never synced");
}

#[test]
fn as_root_a_disk_that_does_not_evict_keeps_a_failed_syncs_pages_until_the_power_is_lost() {
    let shell = after_a_failed_sync(FuseSpec { eviction: Eviction::None, ..journal() });
    shell.restart_after(Action::Kill);
    assert_eq!(shell.run(&format!("sync log; {PAGES}")), "0 a b c");
    shell.restart_after(POWER_LOSS);
    assert_eq!(shell.run(PAGES), "0 a 0 0");
}

#[test]
fn as_root_a_request_that_outgrows_the_disk_is_a_problem_of_the_plan_unless_a_fault_filled_it() {
    for outgrow in
        ["fallocate -l 300M big", "head -c 9M /dev/zero > big; fallocate -l 250M next; rm big next"]
    {
        let (shell, monitor) = (Shell::on(fuse(Persistence::Journal)), Monitor::start(&[]).unwrap());
        let is_too_small = || {
            shell.0.sandbox.check_health(&monitor);
            monitor.check().iter().any(|report| report.problem.cause == Cause::NodeDiskFull)
        };
        shell.inject(DiskFault::Full { free_bytes: 0 });
        assert!(shell.run("fallocate -l 1M small").contains("No space left"));
        shell.heal(DiskFaultKind::Full);
        assert!(!is_too_small());
        assert!(shell.run(outgrow).contains("No space left"));
        assert!(is_too_small(), "{outgrow}");
    }
}

#[test]
fn as_root_a_disk_below_a_stores_watermark_is_reported() {
    for disk in [fuse(Persistence::Journal), sandbox::Disk::Ext4 { bytes: 256 << 20 }] {
        let (shell, monitor) = (Shell::on(disk), Monitor::start(&[]).unwrap());
        let causes_after = |command| {
            shell.run(&format!("{command}; df . >/dev/null"));
            shell.0.sandbox.check_health(&monitor);
            let causes = monitor.check().into_iter().map(|report| report.problem.cause);
            Vec::from_iter(causes.filter(|cause| matches!(cause, Cause::NodeDiskLow | Cause::NodeDiskFull)))
        };
        assert_eq!(causes_after("fallocate -l 100M first"), []);
        assert_eq!(causes_after("fallocate -l 100M second"), [Cause::NodeDiskLow]);
    }
}

#[test]
fn as_root_a_disk_with_a_quarter_free_is_reported() {
    let (shell, monitor) = (Shell::on(sandbox::Disk::Ext4 { bytes: 1 << 30 }), Monitor::start(&[]).unwrap());
    shell.run("fallocate -l $(($(df --output=avail -B1 . | tail -1) - (256 << 20))) filler; df . >/dev/null");
    shell.0.sandbox.check_health(&monitor);
    assert!(monitor.check().into_iter().any(|report| report.problem.cause == Cause::NodeDiskLow));
}

fn is_found_full(shell: &Shell) -> bool {
    let monitor = Monitor::start(&[]).unwrap();
    shell.0.sandbox.check_health(&monitor);
    monitor.check().iter().any(|report| report.problem.cause == Cause::NodeDiskFull)
}

/// A sample may fall in the few milliseconds for which the disk is full, so five nodes try.
#[test]
fn as_root_a_request_that_outgrows_ext4_is_noticed_although_its_space_is_freed_at_once() {
    for _ in 0..5 {
        let shell = Shell::on(EXT4);
        assert!(shell.run("fallocate -l 10G big; rm big").contains("No space left"));
        assert!(is_found_full(&shell));
    }
}

/// Call 285 is `fallocate`, and its mode 3 punches a hole. So does `madvise`, call 28, with advice 9.
#[test]
fn as_root_a_full_ext4_is_noticed_however_its_space_is_freed() {
    // A tracepoint tells of the first way, and only a sample of the second.
    let fills = ["syscall 285, fileno F, 0, 0, 1 << 33", r#"1 while syswrite F, "x" x 65536"#];
    let ways = [
        ("", "truncate F, 0"),
        ("", r#"open G, ">big""#),
        ("", "syscall 285, fileno F, 3, 0, 1 << 33"),
        (r#"open G, ">other""#, r#"rename "other", "big"; close F"#),
        (r#"unlink "big""#, "close F"),
        (r#"unlink "big""#, "kill 9, $$"),
        (r#"`fallocate -l 9M old`; open G, "<old"; unlink "old""#, "close G; truncate F, 0"),
        (r#"open F, "+<big"; $at = syscall 9, 0, 1 << 26, 3, 1, fileno F, 0"#, "syscall 28, $at, 1 << 26, 9"),
    ];
    for (fill, (before, after)) in fills.into_iter().flat_map(|fill| ways.map(|way| (fill, way))) {
        let shell = Shell::on(EXT4);
        shell.restart_after(POWER_LOSS);
        let said = shell.run(&format!(r#"perl -e 'open F, ">big"; {before}; {fill}; warn $!; {after}'"#));
        assert!(said.contains("No space left") && is_found_full(&shell), "{after}: {said}");
        assert_eq!(shell.run("sync -f .; fallocate -l 30M next"), "0", "{after}");
    }
}

/// A sample may fall in the moment for which the disk is full, so five nodes try.
fn assert_is_noticed_although_a_ring_frees_the_space(flags: &str, fill: &str) {
    let source = r#"#include <liburing.h>
        #include <unistd.h>
        struct io_uring ring;
        struct io_uring_cqe *done;
        char bytes[1 << 16];
        int file;
        int submit(void) {
          for (io_uring_submit(&ring); io_uring_peek_cqe(&ring, &done) != 0;) {}
          int result = done->res;
          return io_uring_cqe_seen(&ring, done), result;
        }
        int allocate(void) { return posix_fallocate(file, 0, 1L << 33); }
        int append(void) { while (write(file, bytes, sizeof bytes) > 0) {} return errno; }
        int append_by_ring(void) {
          for (int result;;) {
            io_uring_prep_write(io_uring_get_sqe(&ring), file, bytes, sizeof bytes, -1);
            if ((result = submit()) < 0) return -result;
          }
        }
        int main(void) {
          if (io_uring_queue_init(8, &ring, FLAGS) != 0 || (file = creat("big", 0600)) < 0) return 1;
          // The kernel begins to poll at the first request.
          io_uring_prep_nop(io_uring_get_sqe(&ring));
          if (submit() != 0 || FILL() != ENOSPC) return 2;
          io_uring_prep_fallocate(io_uring_get_sqe(&ring), file, 3, 0, 1L << 33);
          return submit();
        }"#;
    let folder = compile("punch", source, &format!("-luring -DFLAGS={flags} -DFILL={fill}"));
    for _ in 0..5 {
        let shell = Shell::of(shipping(&folder, "punch", NodeSpec { disk: EXT4, ..script("") }));
        assert_eq!(shell.run("fallocate -l 45M filler; punch"), "0");
        assert!(is_found_full(&shell), "the full disk went unnoticed: {fill}");
    }
}

#[test]
fn as_root_a_full_ext4_is_noticed_although_io_uring_frees_its_space() {
    for fill in ["allocate", "append"] {
        assert_is_noticed_although_a_ring_frees_the_space("0", fill);
    }
}

#[test]
fn as_root_a_full_ext4_is_noticed_although_a_polled_ring_frees_its_space() {
    for fill in ["allocate", "append_by_ring"] {
        assert_is_noticed_although_a_ring_frees_the_space("IORING_SETUP_SQPOLL", fill);
    }
}

#[test]
fn as_root_a_buffered_write_that_fills_ext4_is_noticed_although_a_polled_ring_frees_its_space() {
    assert_is_noticed_although_a_ring_frees_the_space("IORING_SETUP_SQPOLL", "append");
}

#[test]
fn as_root_a_polled_ring_does_not_make_an_empty_ext4_look_full() {
    let source = "#include <liburing.h>
        struct io_uring ring;
        int main(void) { return io_uring_queue_init(8, &ring, IORING_SETUP_SQPOLL); }";
    let folder = compile("ring", source, "-luring");
    let shell = Shell::of(shipping(&folder, "ring", NodeSpec { disk: EXT4, ..script("") }));
    assert_eq!(shell.run("ring"), "0");
    assert!(!is_found_full(&shell));
}

/// Ext4 gives back what it had allocated for such a write before the call returns.
#[test]
fn as_root_a_direct_write_that_outgrows_ext4_is_noticed() {
    for _ in 0..5 {
        let shell = Shell::on(EXT4);
        shell.run("fallocate -l $(( $(df --output=avail . | tail -1) - 1500 ))K filler");
        assert!(shell.run("dd if=/dev/zero of=big bs=2M count=1 oflag=direct").contains("No space left"));
        assert!(is_found_full(&shell), "the full disk went unnoticed");
    }
}

#[test]
fn as_root_a_sync_saves_all_of_its_own_ext4_disk_and_nothing_of_another_nodes() {
    unless_the_host_syncs(|| {
        let (shell, other) = (Shell::on(EXT4), Shell::on(EXT4));
        other.run("echo old > log; sync log .; echo new 1<> log");
        shell.run("echo new > log; sync");
        let [own_loss, other_loss] = [&shell, &other].map(|it| lose_power(&it.0, &[N1], DROP_ALL));
        [&shell, &other].iter().for_each(|it| it.start());
        assert_eq!(shell.run("cat log"), "0 new");
        own_loss.and(other_loss).and(expect_loss(&other.run("cat log"), "0 old", "0 new"))
    });
}

#[test]
fn as_root_ext4_is_not_found_full_because_many_blocks_pass_through_it() {
    let shell = Shell::on(EXT4);
    assert_eq!(shell.run("for it in {1..20}; do fallocate -l 30M big && rm big; done"), "0");
    assert!(!is_found_full(&shell));
}

#[test]
fn as_root_watching_ext4_interrupts_no_call_and_changes_no_fifo() {
    let shell = Shell::on(EXT4);
    let store = r#"perl -MPOSIX -MTime::HiRes=ualarm -e '$SIG{ALRM} = sub {}; ualarm 300, 300;
        for (1..500) { open F, ">a" and truncate F, 0 and rename "a", "b" and unlink "b" or die $! }
        mkfifo "p", 0600; for (1..50) { open F, "+<p"; close F; open F, ">p" and die "opened" } print $!; ualarm 0'"#;
    assert_eq!(shell.run(&store.replace('\n', "")), "0 Interrupted system call");
}

#[test]
fn as_root_a_directory_may_become_a_file_during_a_sync() {
    let store = r#"exec perl -e '$| = 1; mkdir "wide"; mkdir "wide/$_" for 1..50; mkdir "d"; open F, ">f";
        unless (fork) { syscall 316, -100, $d = "d", -100, $f = "f", 2 while 1 }
        syscall 162 for 1..200; print "synced\n"; sleep'"#;
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..script(store) });
    assert!(eventually(|| rig.sandbox.status(N1).is_err() || !rig.output(N1).is_empty()));
    assert_eq!(rig.output(N1), ["synced"]);
}

#[test]
fn as_root_damage_skips_the_holes_of_a_sparse_file() {
    for disk in both_disks() {
        let shell = Shell::on(disk);
        shell.run("echo head > map; truncate -s 1M map; echo tail >> map; truncate -s 8T map");
        shell.0.act(&[N1], Action::Kill);
        let flipped = shell.0.attempt(Action::FlipBits { bits: 1, files: Vec::new(), seed: 1 });
        assert!(flipped.detail.contains("in the 1048581 bytes of /data/map"), "{flipped:?}");
    }
}

/// `sync other` commits the journal, and with it the rename or the truncation.
#[test]
fn as_root_a_file_that_is_replaced_without_a_sync_is_never_left_empty_on_a_disk_that_stands_for_ext4() {
    let own_name = (fuse(Persistence::OwnName), "0 other:x");
    let whole = both_disks().map(|disk| (disk, "0 other:x renamed:new rewritten:new"));
    let write = |shell: &Shell| {
        shell.run("echo old | tee renamed > rewritten; sync renamed rewritten .");
        shell.run("echo new > draft; mv draft renamed; echo new > rewritten; echo new > a; mv a fresh");
        // `sync_file_range` with `WAIT_BEFORE` alone waits for the writes that ext4 has begun, and begins none.
        shell.run("perl -e 'for (<*>) { open F, $_; syscall 277, fileno F, 0, 0, 1 }'");
        shell.run("echo x > other; sync other .");
    };
    for (disk, expected) in whole.into_iter().chain([own_name]) {
        let if_synced = "0 fresh:new other:x renamed:new rewritten:new";
        assert_power_loss_leaves(disk, write, "grep -H '[nx]' *", expected, if_synced);
    }
}

#[test]
fn as_root_syncfs_reports_a_failed_sync_and_a_retry_does_not_save_its_pages() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.run("echo old > log; sync log");
    shell.fail(DiskOperation::Sync, Some(1));
    assert_eq!(shell.run("echo new 1<> log; sync -f log 2>/dev/null; echo $?; sync -f log"), "0 1");
    assert_confirmed(shell.0.probe(sandbox::Condition::DiskFaultMet(sandbox::DiskFaultKind::Error)));
    shell.restart_after(Action::Kill);
    assert_eq!(shell.run("cat log"), "0 old");
}

#[test]
fn as_root_msync_reports_a_failed_sync_of_a_mapped_page() {
    let source = r#"int main(void) { char *page = mmap(0, 1, PROT_WRITE, MAP_SHARED, open("log", O_RDWR), 0);
        *page = 'x'; return msync(page, 1, MS_SYNC) ? errno : 0; }"#;
    let program =
        crate::controls::compile("map", source, "-w -include errno.h -include fcntl.h -include sys/mman.h");
    let node = sandbox::NodeSpec { disk: fuse(Persistence::Journal), ..script("") };
    let shell = Shell::of(crate::controls::shipping(&program, "map", node));
    shell.run("echo old > log; sync log");
    shell.fail(DiskOperation::Sync, Some(1));
    assert_eq!(shell.run("map"), libc::EIO.to_string());
    shell.restart_after(Action::Kill);
    assert_eq!(shell.run("cat log"), "0 old");
}

/// Linux keeps such pages unless it is short of memory, so a store may build on them and lose them later.
#[test]
fn as_root_a_failed_syncs_pages_outlast_restarts_until_their_file_is_synced_or_the_power_is_lost() {
    for fault in [Action::Kill, POWER_LOSS] {
        let shell = after_a_failed_sync(FuseSpec { eviction: Eviction::OnceSkipped, ..journal() });
        shell.restart_after(Action::Kill);
        assert_eq!(shell.run(&format!("sync log; {PAGES}")), "0 a b c");
        shell.restart_after(fault);
        assert_eq!(shell.run(PAGES), "0 a 0 0");
    }
}

/// `/proc/uptime`, and then `CLOCK_BOOTTIME`, in seconds.
fn uptimes(shell: &Shell) -> [f64; 2] {
    [
        "cut -d ' ' -f 1 /proc/uptime",
        "python3 -c 'import time; print(time.clock_gettime(time.CLOCK_BOOTTIME))'",
    ]
    .map(|command| shell.run(command).strip_prefix("0 ").unwrap().parse().unwrap())
}

/// Each bound follows from the order of events, however long they take.
#[test]
fn as_root_a_power_loss_resets_the_uptime_and_neither_a_kill_nor_a_new_agent_does() {
    for (disk, variable_clock_rate) in both_disks().into_iter().zip([true, false]) {
        let folder = tempfile::tempdir().unwrap();
        let persistent = Some(folder.path().join("n1"));
        let node = NodeSpec { disk, persistent, variable_clock_rate, ..script("") };
        let (shell, before) = (Shell::of(node.clone()), Instant::now());
        shell.restart_after(POWER_LOSS);
        let after = Instant::now();
        let assert_counts_from_the_loss = |shell: &Shell| {
            // `/proc/uptime` is rounded down to 10 ms.
            let (least, uptimes) = (after.elapsed().as_secs_f64() - 0.01, uptimes(shell));
            let is_within = |uptime: &f64| (least..before.elapsed().as_secs_f64()).contains(&(uptime - 30.0));
            assert!(uptimes.iter().all(is_within), "{uptimes:?}");
        };
        assert_counts_from_the_loss(&shell);
        shell.restart_after(Action::Kill);
        assert_counts_from_the_loss(&shell);
        drop(shell);
        let persistent = node.persistent.as_deref().unwrap();
        assert!(eventually(|| seems_intact(persistent, Incarnation::on(persistent).unwrap()).is_ok()));
        assert_counts_from_the_loss(&Shell::of(node));
    }
}

#[test]
fn as_root_syncfs_of_another_file_system_saves_nothing() {
    for disk in both_disks() {
        assert_power_loss_leaves(
            disk,
            |shell| drop(shell.run("echo old > log; sync; echo new >> log; sync -f /")),
            "cat log",
            "0 old",
            "0 old new",
        );
    }
}

#[test]
fn as_root_a_failed_syncfs_is_reported_once_to_each_descriptor_that_was_open() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.fail(DiskOperation::Sync, Some(1));
    let writers = r#"perl -e 'sub opened { open my $file, ">>", shift; $file } @early = (opened("a"), opened("b"));
        sub try_sync { print syscall(306, fileno $_) ? "failed " : "ok " for @_ }
        try_sync $early[0]; try_sync opened("b"); try_sync $early[1], @early'"#;
    assert_eq!(shell.run(&writers.replace('\n', "")), "0 failed ok failed ok ok");
}
