# D-601 With a timeout of over three quarters of `ready.heal`, a consumer group that hangs until the next fault can pass

Status: open.

A review of the fix of [D-600](D-600-reads-and-commits-that-hang.md) found it. A consumer group has at most three members, and each makes one call at a time. If all of them hang, no new call is sent until one times out.
The group is reported as waiting for three quarters of `store.ready.heal`, and the recovery window then ends. If the next fault cures the group, the final reads find nothing. The same holds for a group whose only readers all hang.

Up to then the driver sees exactly what it would if a partition had lost those three requests to a correct store. To wait for as long as they hang would make that store's run invalid whenever the timeout is longer than the limit.
Only a new call can tell the two apart, and a commit needs a member with an assignment, which a correct store may withhold until the old members' sessions expire. A shorter `workload.timeout` avoids the bug.

The test is `known_bug_d_601_a_part_waits_while_its_calls_keep_hanging_for_nearly_a_limit_each`.
