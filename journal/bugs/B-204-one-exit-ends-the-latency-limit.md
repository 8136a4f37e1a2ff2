# B-204 One expected exit ended the limit on latency

Status: fixed.

An independent test of the verdict found it. After one declared exit, a store with a median latency of 147 ms passed "90% within 50 ms". `min_success` reads the same intervals.
An unplanned event ended the time "with no fault" until the next episode, since nothing said when the store had recovered from it.

The nemesis checks readiness after each exit between two faults, and only the time until the yes is left out, for `ready.heal` at most. Any other unplanned event has the same bound.
The tests are "But no longer" and the two cases after it in the golden `availability/objectives.txt`, and `the_store_is_found_ready_again_after_an_exit_between_faults` in the nemesis.
