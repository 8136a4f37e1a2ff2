# N-8 On the `ext4` disk, a store that outgrows `store.disk` and frees the space within 100 ms is blamed for stopping

Status: open.

With 8 MiB left, a store asked for 16, got `ENOSPC` and stopped: `store-failure`, with no word about the disk. Init noticed a full disk only when a sample found under 1 MiB free, and a refused `fallocate` takes nothing.

That is fixed on the FUSE disks, which are the default. The daemon now records every request of the store's that did not fit while no `disk-full` fault was in force: a refusal, a short write, or the write-back of a mapped page. Init reports that as the same problem of the host, so the run is invalid and says to raise `store.disk`. That also covers a store that deletes its partial file at once.

The test is `as_root_a_request_that_outgrows_the_disk_is_a_problem_of_the_plan_unless_a_fault_filled_it` in `sandbox/tests/faults/as_linux.rs`.

Real ext4 keeps what it could allocate, so the samples see it there, unless the store frees the space within 100 ms. `as_root_known_bug_n_8_a_request_that_outgrows_ext4_is_noticed_although_its_space_is_freed_at_once`, in the same file, shows that. No fix has been built. Ext4 has no counter of the requests that it refused. Init could trap each `unlink` and truncation, and take a sample before it lets the call go on, but [a signal can interrupt a trapped call](N-18-sync-interrupted.md), and a file can also be freed by its last `close`.
