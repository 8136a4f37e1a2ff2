# D-245 A bucket that stalled on some files held a finished run's machines for a minute for each machine in the fleet

Status: fixed.

[O-6](O-6-silent-bucket.md) ends an attempt once no file has been stored for 100 s. A bucket may take small files and stall on large ones, as behind a link that drops large packets.
Each machine in turn then stored the small files again, which counted as progress, so up to 64 machines were tried for 60 s each.

In a bucket, only a file that the attempt has not stored before now counts.

The test is `a_bucket_that_stalls_on_one_file_is_given_up_after_two_machines`, in `agent/src/archive/simulation/cases.rs`.
