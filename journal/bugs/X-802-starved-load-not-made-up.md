# X-802 Load and faults that a busy host spoiled were not made up

Status: fixed in part. With three runs at once on four cores, of which a neighbour took 55%, `as_root_a_recorder_that_nobody_can_reach_loses_nothing` still left 79% of its load unsent and was `invalid`. That was not traced. One of the bounds on the extension probably ended it.
By reading, three kinds of misfire that starvation can cause still have only three retries, since [Y-703](Y-703-broken-fault-was-repeated-for-starvation.md): an operator action that timed out, a probe with no answer, and a clock that the store did not read within 5 s.

- **Found by** CI, and an independent tester with a neighbour that took 55% of each core.
- **How it showed.** A correct store was `invalid`, with 66% of its load unsent, or with a crash point that no node reached in its 300 ms.
- **Cause.** Unsent load was made up only for the tester's own shortfall, and by a quarter at most. A misfire had three retries in the same bad spell, and a fault that was not reached had none.
- **Fix.** The controller logs the load that was unsent in starved time, and puts the end off for that. An episode that misfired in starved time, or a required one that was not reached, is repeated with no retry used. Both come out of `tester.max_extension`. The bounds are in [the account of the load's time](../account-of-time.md).
- **Test.** `a_host_that_is_never_calm_sends_the_whole_load` and its neighbours in the controller's simulation, and `a_fault_that_misses_the_load_keeps_its_retries_on_a_host_that_is_never_calm` and its neighbours in the nemesis's tests.
- **Cost.** A starved run is longer, and one with a fault that is never reached makes 13 attempts in place of 1. Four tests that expect unsent load to be `invalid` now set `max_extension` to 0.
