# D-401 Directories that stalled on some files held a finished run's machines for two minutes for each machine in the fleet

Status: fixed.

A review of [D-245](D-245-bucket-stalls-on-one-file.md)'s fix found it. That fix covered only a bucket. With directories, each machine in turn stored the small files again, which counted as progress, so up to 64 machines were tried for 120 s each.

For both kinds of archive, a file now counts only if no machine has stored it since the last copy was finished. Three such machines end the attempt, after 6 minutes.

The test is `directories_that_stall_on_one_file_are_given_up_after_three_machines`, in `agent/src/archive/simulation/cases.rs`.

Cost: if two machines in a row fail during their copies, and the second has taken over 5 minutes and got no further than the first, no third is tried. The run stays on its machines, and `fleet fetch --archive` archives it.
