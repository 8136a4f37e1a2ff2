# M-14 The checkers of transactions and logs ignored the limits on a key's time and memory

Status: fixed.

With limits of 100 MiB and 1 s, a cycle through a list of 12,000 appends aborted `faultline check` at 6 GiB, and a legal log of 160,000 operations took 94 s. The search for the shortest cycle collected a dependency for each pair of appends
without asking the budget. Each poll from offset 0 walked over every expired message, in the checker's rules, in its counts and in the verifier.

The cycle's dependencies are now made one at a time, and each is charged to the budget, so such a group is `unknown` with the limit named. The log's checker and verifier each pass over the expired prefix with one binary search, so that log is decided quickly.

The tests are `a_cycle_through_a_long_list_keeps_to_the_memory_limit` and `polls_from_offset_0_pass_over_what_has_expired`, which takes all three through a log that is too long to walk.
