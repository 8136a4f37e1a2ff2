# N-17 After one failed sync, a kill dropped every later write to that file

Status: fixed.

A store answered a failed sync by writing its whole log again, and went on appending. A kill 2 s later lost about 195 keys. Until a sync had succeeded, the eviction at the store's death undid all of the file's pending writes. Linux never drops a dirty page.

The eviction now drops only the pages that have not been written since the failure, and the later writes stay pending. If nothing was written since, the file goes back to its last sync, as before.

The test is `as_root_a_kill_after_a_failed_sync_drops_only_the_pages_that_were_not_written_again` in `sandbox/tests/faults/as_linux.rs`. The page that was not written again is still lost there.
