# D-614 A crash that follows a kill which the plan does not cover is a store failure

Status: fixed.

A primary kept its data in memory, and a follower aborted if the primary's log went back. The plan killed only followers, or no node at all. The host killed the primary.
The violations were withdrawn, but the verdict was `store-failure` for the followers' crashes. A tester of the fix of [D-553](D-553-outage-killed-the-leader.md) found it.

The verdict's rules for such a kill withdrew only violations. It now also withdraws each store failure that ends after the first such kill by a host or an outage (`first_uncovered_kill`). Earlier ones still count.

Two kinds of kill withdraw violations and no store failures. One is the nemesis's restart after a disk fault: the store had missed a whole limit without it, so if it fails after it too, it has not recovered from a planned fault.
The other, in a plan with no kills, is a crash that the tester may have caused. It may well be the first of a series of real ones, and the later ones are the evidence.

The test is `a_crash_after_a_kill_that_the_plan_does_not_cover_is_not_the_stores`, in `verdict/tests/hosts.rs`.

An older test, `as_root_a_store_that_crashes_for_good_with_no_fault_planned`, failed with this fix. It stood in for a crash with a SIGKILL from the host, which has been no crash of the store's since [N-21](N-21-signal-from-the-host.md), so it demanded this very bug.
It now sends SIGABRT, and expects the same store failure. Its old case is `a_store_that_its_host_kills_for_good_with_no_fault_planned`, which must be `invalid`.

Cost: a real crash or missed limit after such a kill, however much later, makes the run `invalid` and is no store failure. That includes a store that sends itself a SIGKILL, since Linux does not say who sent it.
