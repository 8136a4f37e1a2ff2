# G-605 A `ttl` run passes although no value expired during its load

Status: fixed.

An independent test of the group models found it. A load of 6 s with a `ttl` of 12 s passed, with 83 reads after an expiry.

The final reads wait for the store to settle, and meanwhile send plain reads, which saw the values expire. A share of the keys now counts such reads only if the first of them began before the last heal (`analysis/src/streaming/groups.rs`).

The test is `an_expiry_counts_only_if_one_was_seen_before_the_last_heal`. `reads_after_expiry` still includes a share's later reads. A plan whose load is shorter than its `ttl` is now `invalid`, as the docs said.
