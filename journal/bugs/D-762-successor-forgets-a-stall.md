# D-762 A correct store can be blamed if the tester delayed its recovery and the nemesis is then lost

Status: open.

A tester of the fixes of [D-726](D-726-stall-of-the-whole-run.md) and [D-727](D-727-late-restart-after-an-expected-exit.md) found it. The whole run was frozen for 7.8 s of a limit of 8 s, and the nemesis was then killed. A store that needs 6 s to start was blamed in 2 runs of 2.
The same happened in 2 runs of 6 after a frozen etcd had delayed a node's restart.

A successor inherits the time at which the wait began, but not the stalls or the late restart, which are only in its predecessor's memory.

One fix was tried and not kept: a successor watched the store for a whole limit before it blamed it. A store that really misses its limit during a failover is then only `invalid`, which the tests of that rule refuse.
What is left to try is to commit the time that was lost with the wait's beginning. That narrows the case to a nemesis that is lost before the commit, which a frozen etcd holds up too.

Test: `known_bug_d_762_a_successor_allows_for_a_stall_that_its_predecessor_saw` in `nemesis/tests/recoveries`.
