# D-592 A log's final reads skipped a group's commit if their time ran out just before it, and the run could pass

Status: fixed.

`as_root_a_shard_that_refuses_every_commit_of_offsets_is_a_store_failure` once got `invalid`. The first guess was that the test's load was too short, and it was made longer. A tester who checked that change found this bug, and the test was restored.
With a last consume of 3 s and a `final_reads_timeout` of 2 s, a store that refused every commit of a topic passed in 3 runs of 3.

The group was marked as delivered, and the end of the phase then cut its commit off. The next try took the group for done. The mark is now removed unless the commit succeeded.
The test is `as_root_a_commit_that_the_final_reads_had_no_time_for_does_not_count_as_made` in `e2e::cheats`. Its run passed without the fix, and is now invalid.
