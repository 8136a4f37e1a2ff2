# D-600 A recovery window, or the load, could end while a group's reads or commits of offsets hung

Status: fixed.

A tester of D-414's fix noted it with [D-570](D-570-group-writes-that-hang.md), whose fix covers only the writes that a driver can retry. A read, or a commit by a member of a consumer group, counted only once it had ended.
So each recovery window was blind to it for a whole `workload.timeout`. The final reads find a group that stays so, but not one that the next fault cures.

The driver now keeps those calls in flight too (`session/unserved.rs`). A part is reported as waiting once one has been unanswered for 250 ms, unless a later one has succeeded, and its earlier refusals are not forgotten while a call is in flight.
These calls are not retried, and one may only be lost. So no call keeps its part waiting for more than three quarters of `store.ready.heal` from when it was sent. A part misses its limit only if later calls fail or hang too.

The tests are `a_group_whose_reads_hang_is_reported_before_they_time_out`, `a_part_that_is_not_retried_waits_while_its_calls_keep_hanging` and `a_commit_in_flight_is_tracked_as_the_part_whose_refusals_its_consumer_notes`.
The control is `lost_calls_that_are_not_retried_do_not_use_up_a_limit`. All are in `driver`.

Cost: a recovery window, or the end of the load, may wait for a lost read of a group that gets no other, for up to the timeout. [D-601](D-601-hang-with-a-timeout-near-the-limit.md) is what it left.
