# D-762 A correct store could be blamed if the tester delayed its recovery and the nemesis was then lost

Status: fixed.

A tester of the fixes of [D-726](D-726-stall-of-the-whole-run.md) and [D-727](D-727-late-restart-after-an-expected-exit.md) found it. The whole run was frozen for 7.8 s of a limit of 8 s, and the nemesis was then killed. A store that needs 6 s to start was blamed in 2 runs of 2.

A successor inherited the time at which the wait began, but not the stalls, which were only in its predecessor's memory. Time counted as healthy unless somebody remembered otherwise.

Blame now needs an event which says that the cluster was healthy for one whole limit, so there is nothing to inherit ([the design](../availability.md)). A successor still gives the store no new limit for a pass.

Cost: a store that misses its limit during a failover, and serves before the successor has watched it for another, is `invalid` and not a store failure.

Tests: "The whole run was frozen for most of the limit, and its nemesis was then lost" in `verdict/tests/golden/scripts/availability/readiness.txt`, and the nemesis's `a_successor_allows_for_a_stall_that_its_predecessor_saw`.
