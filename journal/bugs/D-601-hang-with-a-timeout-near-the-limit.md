# D-601 With a timeout of over three quarters of `ready.heal`, a consumer group that hangs until the next fault could pass

Status: fixed.

A review of the fix of [D-600](D-600-reads-and-commits-that-hang.md) found it. A consumer group has at most three members, and each makes one call at a time. If all of them hang, no new call is sent until one times out.
The group was reported as waiting for three quarters of `store.ready.heal`, and the recovery window then ended. If the next fault cured the group, the final reads found nothing. The same held for a group whose only readers all hang.

Up to then the driver sees exactly what it would if a partition had lost those three requests to a correct store. Only a new call can tell the two apart, so the window now waits for one, and that time does not count against the store.
The driver reports a part as *hung* once such a call has been unanswered for half of the limit (`session/hung.rs`). That lasts until the part has a success, or has had no call for a quarter of the limit. At first that included the time for which the driver itself held the next call back, so a hung group could still pass ([D-693](D-693-hang-forgotten-between-probes.md)). The nemesis ends no recovery window while a part is hung.
A call that is sent by the end of the limit may be lost, so the wait lasts for up to two limits and one timeout. The run is then `invalid`. So few calls are no ground to blame the store.

The tests are `a_group_whose_calls_keep_hanging_for_nearly_a_limit_each_does_not_pass` in `nemesis`, with the control `a_window_waits_for_lost_calls_beyond_the_stores_limit_and_passes`. In `driver` they are those of `session/hung.rs`, and `a_group_whose_reads_hang_for_longer_than_the_limit_is_reported_as_hung`.
They replace the known-bug test. That asked for the part to count as waiting from 6 s to 7 s, when the control `lost_calls_that_are_not_retried_do_not_use_up_a_limit` forbids it for the same calls, so no fix could pass both.

A toy store whose commits hung between two kills passed its one run without the fix. With the fix it passed 1 run of 6, in which no member tried a commit between the kills. That test was not kept, since it depends on timing. Its control found [D-690](D-690-lost-requests-hold-every-worker.md).

Cost: if the timeout is over half of the limit, a lost call may extend a window by the timeout and a quarter of the limit. The controller allows the schedule 10 more timeouts. A driver's report has a new field.
As for refused commits, the wait ends if the store withholds every assignment for a quarter of the limit, so that no member tries a commit.
