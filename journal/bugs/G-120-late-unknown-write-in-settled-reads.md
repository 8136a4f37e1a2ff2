# G-120 An unknown write that landed during the settled reads got a correct store a violation

Status: fixed.

An independent test of the core found it. A store queued writes past their timeout and applied them during the final reads. It got `divergence` under `eventual`, and `late-expiry` under `ttl`.

Cause: both rules for settled reads assumed that every write had taken effect when the settling time began. An unknown write has no such bound.

Its value now gets the settling time from its first read, in the checker and in the verifier. That alone would pass a replica that never gets such a write, which had been caught. So a driver whose settled reads of a key differ, or under `ttl` find a value,
gives that key the time again and reads it once more. The key goes to the back of the queue, so the waits of many keys overlap.

Tests: `an_unknown_write_that_lands_during_the_settled_reads_gets_its_own_time_to_settle`, which failed before the fix, and `as_root_an_unknown_write_may_land_during_the_settled_reads_but_not_at_one_node_alone`. The brute-force rules changed with the pages.

Cost: a run in which a key has not settled takes one more settling time. A history file whose settled reads differ only in an unknown write's value needs a read `converges_within` later to be a violation.
