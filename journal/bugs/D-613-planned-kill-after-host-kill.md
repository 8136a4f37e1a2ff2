# D-613 A planned kill that closely follows a kill from the host makes a correct store lose data

Status: fixed.

Two nodes kept the data in memory, and a restarted one took 4 s to copy it from the other. The plan killed one node at a time. The host killed n2 about 2 s before the plan killed n1, and the verdict was `violation`, in 3 runs of 3.
A tester of the fix of [D-553](D-553-outage-killed-the-leader.md) found it.

The nemesis forgot the host's kill when the next episode began. And a recovery window waits only for service, so nothing waited for the node to catch up.

The nemesis now remembers such a node until a check that began after its exit finds the store ready. The next episode waits for that, for up to `store.ready.heal`.
If the store is still not ready, the node counts together with those that the episode kills, under D-553's rule. Counting them without the wait would have withdrawn the violations after any kill from the host, however long the store had been whole again.

The test is `a_planned_kill_waits_for_the_store_to_recover_from_a_kill_from_the_host_or_counts_with_it`, in `nemesis/tests/unplanned_kills`.

Cost: after such an exit, the next episode may begin up to one limit late. A successor did not know of the exits that its predecessor saw, which was [D-691](D-691-successor-forgets-a-host-kill.md).
