# D-726 A stall of the whole run counted against the store's time to stop and to be ready

Status: fixed.

A tester of the core found it, by freezing every process of a local run for 7 to 25 s. A store that needs 5 s to save its data at SIGTERM was killed before it had, and got a violation. One that needs 5 s to start missed a limit of 8 s, and got a store failure.

Those two waits used the time that had passed. The wait for service allowed only for the part of a stall beyond `workload.timeout`, as a tester of the first fix showed.

All three now count the nemesis's own stalls of 1 s or more (`nemesis/src/stalls.rs`). The time to stop leaves them out. A store that is not ready or serving by its limit is waited for as much longer, and is blamed only if it has not recovered then either.
If it has, the run is `invalid`, since the store may have been running meanwhile. Shorter stalls are not counted, and [a successor does not know of them](D-762-successor-forgets-a-stall.md).

Cost: if the nemesis alone stalls, a store that is late by less than the stall gives `invalid` and not `store-failure`.

The tests are `a_stall_of_the_nemesis_is_no_part_of_the_time_to_stop` and `a_store_that_misses_its_limit_by_no_more_than_a_stall_of_the_nemesis_is_in_doubt`, in the nemesis's simulation, with `a_stall_in_the_time_that_was_added_for_another_is_added_too` and `a_store_that_serves_late_by_no_more_than_a_stall_of_the_nemesis_is_in_doubt`. All failed without the fix.
