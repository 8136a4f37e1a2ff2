# N-8 A store that outgrew `store.disk` in `fallocate` was blamed

Status: fixed.

With 8 MiB left, a store asked for 16, got `ENOSPC` and stopped: `store-failure`, with no word about the disk. Init noticed a full disk only when a sample found under 1 MiB free, and a refused `fallocate` takes nothing.

The daemon now records every request of the store's that did not fit while no `disk-full` fault was in force: a refusal, a short write, or the write-back of a mapped page. Init reports that as the same problem of the host, so the run is invalid and says to raise `store.disk`. That also covers a store that deletes its partial file at once.

The test is `as_root_a_request_that_outgrows_the_disk_is_a_problem_of_the_plan_unless_a_fault_filled_it` in `sandbox/tests/faults/as_linux.rs`. Real ext4 keeps what it could allocate, so the samples see it there, unless the store frees the space within 100 ms.
