# D-482 An `add-member` was confirmed although its spare never ran

Status: fixed.

A tester of the faults found it. A spare that aborted at every start gave a confirmed `add-member` and a pass. A node may exit while it joins, and the heal removed the spare before any check of readiness, so nothing required that it had joined.

The heal now first waits until the store is ready with the spare, unless another fault is in force, and until the spare has run for 1 s without an exit. If it has not, the action is unconfirmed, or not reached if other faults may be the cause.
A limit that is missed with no other fault in force makes the run `invalid`. That is no store failure, since the exits of a joining node are excused.

The test is `a_spare_that_never_stays_up_has_not_been_added_whatever_other_faults_there_are`, in `nemesis/tests/actions`.

A spare now stays for at least 1 s, and until it has caught up. While another fault is in force, a spare that runs and never serves still counts.
