# D-113 A key passed if its final read failed for longer than `ready.heal`, and then succeeded

Status: fixed.

A retired lock refused reads for 20 s after a restart, with `ready.heal` at 4 s, and the run passed. The load no longer asked for that lock, and [the final reads](C-9-dead-queue.md) were judged only once they had been given up.
That takes `final_reads_timeout` with no progress on any key.

A store that hung for 24 s in the final reads passed too, if `workload.timeout` was 30 s.

Each driver now remembers the request that had failed, or waited, for longest when it succeeded. If that is `ready.heal` or more, and no node has had an outage or a restart since the last heal, the run is `invalid`.
The store is not blamed, since nobody checked the client and its network while it failed.

The tests are `as_root_a_final_read_that_succeeds_only_after_the_limit_is_no_pass` and `a_slow_success_counts_for_at_most_its_timeout`. The control is `as_root_a_new_controller_does_not_drain_queues_that_are_drained`, whose store refuses a final read for 5 s.
That test had a limit of 4 s and so relied on this bug. Its limit is now 10 s.

Cost: one more request to each driver at the end of a run.
