# D-414 A run can pass although a key's writes fail from after the last recovery window until the load ends

Status: open.

A run of `as_root_a_shard_that_refuses_only_transactions_is_a_store_failure` on saturated cores found it, at 174 operations a second of the 400 planned. The store refused every transaction of topic k1 from its restart on, which was healed at 7.2 s.
The load sent the first such transaction at 9.7 s, and it and all of the next 48 failed, until the load ended at 13.4 s. The verdict was `pass`.

A recovery window waits only for the keys that were already failing at one of its two samples, and the load may end once any write and any read have succeeded in its last quarter (`Traffic::may_end`). The last window ends with the planned load, or just after the last fault if that is later. So a key that
the load first meets while it is being extended beyond that is retried, and is never waited for. The final reads of a log send no transaction.

No fix has been tried. The load could be held open for one more wait for service, from its real end, which would cost a healthy store a few round trips.

The test is `known_bug_d_414_a_key_that_is_still_failing_when_the_load_ends_does_not_pass` in `nemesis/tests/recoveries`.
