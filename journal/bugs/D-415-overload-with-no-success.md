# D-415 An overloaded store is blamed if no request at all succeeds for a whole limit, however few were tried

Status: open.

This is what [D-340's fix](D-340-overload-in-bursts.md) leaves. Its own end-to-end test found it, in 1 run of 12 on saturated cores. The store served for 120 ms in each 1.5 s, and the starved drivers sent about 10 requests a second of the 200 planned.
For 4 s none of about 50 requests met a burst, and the verdict was `store-failure`, "no write succeeded". The run should have been `invalid`.

A driver that has had no success in the last `store.ready.heal` has nothing to compare its failures with, and if no driver has, the store counts as dead. The final reads also still take their requests to be independent.

No fix has been tried. A driver could remember the share of failures from before its last success, and ask for as many tries as that share needs. It would have to leave out the failures under a fault, or a store that hangs after one would no longer be blamed.

The test is `known_bug_d_415_a_few_failures_with_no_success_may_be_overload_if_most_failed_before` in `driver`. The two `as_root_known_bug_d_415_` tests run the stores of D-340, and fail only now and then, on a starved machine.
