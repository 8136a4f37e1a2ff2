# G-163 Once the agents had a bucket, the runs in their directories could not be fetched or deleted

Status: fixed.

An independent test of the operator's tools found it. `fleet delete` even exited with 0, and left both copies.

An agent knew one archive. One with a bucket now also reads, repairs, trims and deletes the runs in the last directory that it had, and stores only new runs in the bucket.
It notes each directory in the link `.archive` in its data folder. With no link, as after an earlier version, it takes the default directory.

Test: `a_run_from_before_the_fleet_had_a_bucket_is_fetched_repaired_and_deleted`. It failed before the fix.

Cost: one look at the directory before each read of the bucket.
