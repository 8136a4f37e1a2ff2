# D-243 A keeper removed the only copy of a file, because the manifest of a replaced attempt was damaged or lost

Status: fixed.

A keeper removes a replaced attempt if the archive has all of it ([O-11](O-11-unfinished-copy.md)). If the attempt's manifest was damaged, it compared `result.json` alone, and so removed the only log or record of a lost machine.
If the manifest was gone, it took the copy for unfinished and removed it with its result, although it had itself listed the copy in the run's entry.

The keeper now makes the comparison from the files on its disk when it can't read the manifest. A copy that the entry lists counts as finished.

The tests are `a_copy_whose_manifest_is_damaged_keeps_a_log_that_the_archive_lacks`, whose control is still removed, and `a_listed_copy_that_loses_its_manifest_keeps_its_result`, in `agent/src/archive/simulation/other_attempts.rs`.

A copy that loses its manifest before it is listed looks the same as an unfinished one. Cost: a copy with a damaged manifest is hashed once in each `--keep`, for as long as it stays.
