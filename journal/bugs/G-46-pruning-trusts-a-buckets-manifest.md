# G-46 Machines pruned the last copy of files that the bucket had lost

Status: fixed.

An independent test of the operator's tools found it. A bucket lost a violation's record while the run's machines still had it, and they pruned it all the same. A `fleet fetch --archive` in between took the files from the machines, and did not put them back.

Before it pruned, a machine read only the bucket's manifest, where a directory's keeper looks for every file. And a fetch did not count the files that it had recovered as something to archive.

A machine lists the attempt in the bucket, and prunes only if every file of the manifest is there. So does a keeper before it removes a directory's copy of a run that is in a bucket. A fetch that has recovered a file archives the run again.

Test: `no_machine_prunes_a_file_that_the_bucket_has_lost_and_a_fetch_puts_it_back`.

One machine also hashes every object for all of them, so none prunes a run that the bucket has altered (`no_machine_prunes_a_run_whose_archive_has_a_damaged_file`).

Cost: one listing of the run's objects for each machine that prunes, and one read of them all.
