# D-243 A keeper removed the only copy of a file, because the manifest of a replaced attempt was damaged or lost

Status: fixed.

A keeper removes a replaced attempt if the archive has all of it ([O-11](O-11-unfinished-copy.md)). If the attempt's manifest was damaged, it compared `result.json` alone, and so removed the only log or record of a lost machine.
If the manifest was gone, it took the copy for unfinished and removed it with its result, although it had itself listed the copy in the run's entry.

The keeper now makes the comparison from the files on its disk when it can't read the manifest. A copy that the entry lists counts as finished.
The keeper also marks it with an empty file, `.listed`. A first version did not, and still removed the copy after `fleet fetch --archive`, whose new entry lists none.

The tests are `a_copy_whose_manifest_is_damaged_keeps_a_log_that_the_archive_lacks`, whose control is still removed, `a_listed_copy_that_loses_its_manifest_keeps_its_result`
and `a_copy_that_was_listed_and_lost_its_manifest_keeps_its_result_when_the_run_is_archived_again`, in `agent/src/archive/simulation/other_attempts.rs`.

A copy that loses its manifest before it is listed looks the same as an unfinished one. Cost: a copy with a damaged manifest is hashed once in each `--keep`, for as long as it stays.
