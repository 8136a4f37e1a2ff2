# D-726 A stall of the whole run counted against the store's time to stop and to be ready

Status: fixed.

A tester of the core found it, by freezing every process of a local run for 7 to 25 s. A store that needs 5 s to save its data at SIGTERM was killed before it had, and got a violation. One that needs 5 s to start missed a limit of 8 s, and got a store failure.

Only the wait for service allowed for stalls. The other two waits used the time that had passed.

Both now count the nemesis's own stalls of 1 s or more (`nemesis/src/stalls.rs`). The time to stop leaves them out. A store that is not ready by its limit is waited for as much longer, and is blamed only if it is not ready then either.
If it is, the run is `invalid`, since the store may have been running meanwhile. Shorter stalls are not counted, nor is a stall in that added time.

Cost: if the nemesis alone stalls, a store that is late by less than the stall gives `invalid` and not `store-failure`.

The tests are `a_stall_of_the_nemesis_is_no_part_of_the_time_to_stop` and `a_store_that_misses_its_limit_by_no_more_than_a_stall_of_the_nemesis_is_in_doubt`, in the nemesis's simulation. Both failed without the fix.
