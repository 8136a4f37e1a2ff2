# G-617 `faultline check RUN` gives other figures than the run did

Status: fixed.

An independent test of the models found it. With the reference store's `follower-reads` and pauses, a run counted 80 unobserved writes and `check` counted 75. With etcd's serializable reads, `writes.unobserved` differed in 3 runs of 3 that had violations, and `writes.excused` differed too. With no violation the two agree, and `check` repeats itself exactly.
A passing run of `refstore-own-model.toml` differed in `counts.observed_changes`: 2,433 and 2,416.

A shard added up `writes` as it placed operations, and a violated key stopped at the last round that had been legal. So its part depended on how the record had been batched. `observed_changes` compared reads in the order of their arrival.

The counts are now kept for each key. A key whose incremental check stops is counted again from its whole history, and reads are compared in the order of their starts. In a record of over 5 million operations a violated register
is left out of the count, since it may not be read again.

Test: `the_counts_of_a_violated_registers_writes_do_not_depend_on_its_rounds`, which replaces the script that showed the bug.
