# D-414 A run can pass although a key's writes fail from after the last recovery window until the load ends

Status: fixed.

A run of `as_root_a_shard_that_refuses_only_transactions_is_a_store_failure` on saturated cores found it, at 174 operations a second of the 400 planned. The store refused every transaction of topic k1 from its restart on, which was healed at 7.2 s.
The load sent the first such transaction at 9.7 s, and it and all of the next 48 failed, until the load ended at 13.4 s. The verdict was `pass`.

A recovery window waits only for the keys that were already failing at one of its two samples, and the load may end once any write and any read have succeeded in its last quarter (`Traffic::may_end`). The last window ends with the planned load, or just after the last fault if that is later. So a key that
the load first meets while it is being extended beyond that is retried, and is never waited for. The final reads of a log send no transaction.

After its schedule the nemesis now keeps watching the drivers' keys (`nemesis/src/episode/load_end.rs`). The load may not end while a key has waited for over 250 ms, or has failed too often for chance. Such a key begins one more wait
for service, which is judged like that of a recovery window. A key that begins to fail during that wait begins another.

A correct store that fails some requests may always have some key waiting. So after three waits in a row, each of which the store has passed, the load may end for 2 s. If the controller extends it beyond that, the watch begins again.

The tests are `a_key_that_is_still_failing_when_the_load_ends_does_not_pass` and `the_load_goes_on_until_a_key_that_fails_after_the_last_window_is_served_or_has_had_its_limit` in `nemesis/tests/recoveries`.
The control is `the_load_of_a_store_that_always_has_a_write_in_flight_or_some_key_waiting_ends_and_passes`.

Cost: none if no key lingers, and otherwise up to three waits for service. A load has to end at some time, so this still missed a key that was first tried in the last 250 ms, or first failed during the third wait in a row. That is [D-602](D-602-key-fails-as-the-load-ends.md).
