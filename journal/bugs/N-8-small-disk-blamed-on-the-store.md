# N-8 A store that outgrew `store.disk` was blamed for stopping, unless the disk stayed full for 100 ms

Status: fixed.

With 8 MiB left, a store asked for 16, got `ENOSPC` and stopped: `store-failure`, with no word about the disk. Init noticed a full disk only when a sample found under 1 MiB free. On the FUSE disk a refused `fallocate` takes nothing, and on either disk a store may delete its partial file between two samples.

The FUSE daemon now records every request of the store's that did not fit while no `disk-full` fault was in force: a refusal, a short write, or the write-back of a mapped page. Init reports that as the same problem of the host, so the run is invalid and says to raise `store.disk`.

Real ext4 keeps what it could allocate, so it stays full until something is freed. Init now takes a sample before anything is (`sandbox/src/inside/space.rs`). It traps the calls that unlink, rename, truncate or punch a hole, which is safe now that [no signal interrupts a trapped call](N-18-sync-interrupted.md). A file is also freed by its last `close`, or its process's death. For that, a fanotify event holds each file that was open until init has looked.

No record that ext4 keeps would do. Its allocator's statistics miss a refusal, which comes before the allocator is asked, and `sra_exceeded_retry_limit` counts one only while other blocks are being freed. The blocks that were ever used also grow in a store that only cycles through them. Quotas give `EDQUOT`, and need a format that not every kernel has. A first version read the fanotify events in the usual way. That opens each file, which would wake a FIFO's writer, so they are now dropped unopened. It also missed `MADV_REMOVE`, and the last close of an unlinked file that was open only for reading.

The tests are in `sandbox/tests/faults/as_linux.rs`: `as_root_a_request_that_outgrows_the_disk_is_a_problem_of_the_plan_unless_a_fault_filled_it` for FUSE, and for ext4 `as_root_a_request_that_outgrows_ext4_is_noticed_although_its_space_is_freed_at_once` and `as_root_a_full_ext4_is_noticed_however_its_space_is_freed`. In the control, ten times the disk's size passes through it and nothing is reported.

On ext4, each of those calls now costs a trap, and so does `sigaction`. Each close of a file wakes init. [D-133](D-133-ext4-freed-through-io-uring.md) and [D-223](D-223-direct-write-outgrows-ext4.md) cover `io_uring` and direct writes. Only the periodic samples see space that is freed on a machine that can't trap: one before Linux 5.19, or not x86-64.
