# D-482 An `add-member` was confirmed although its spare never ran

Status: fixed.

A tester of the faults found it. A spare that aborted at every start gave a confirmed `add-member` and a pass. A node may exit while it joins, and the heal removed the spare before any check of readiness, so nothing required that it had joined.

The heal now first waits until the store is ready with the spare, unless another fault is in force, and until the spare has run for 1 s without an exit. If it has not, the action is unconfirmed, or not reached if other faults may be the cause.
A limit that is missed with no other fault in force makes the run `invalid`. That is no store failure, since the exits of a joining node are excused.

The test is `a_spare_that_never_stays_up_has_not_been_added_whatever_other_faults_there_are`, in `nemesis/tests/actions`.

A spare now stays for at least 1 s, and until it has caught up.

A second tester broke that fix in two ways.

It made the run of a correct store invalid beside a healed `disk-full`. The node refused to serve until its restart, as it may, and the spare was blamed for the missed readiness.
A restart that was earned in the same episode now counts as another fault in force. The test is `a_spare_is_not_blamed_for_a_node_that_awaits_its_restart_after_a_full_disk`.

And a spare that crashed 1.5 s after each start still passed, since any one second without an exit was accepted, and its exits were excused until its removal.
The step's probes now end that excuse once the spare has run for 1 s and the store is ready with it, so a later exit is a crash.
A spare that has exited must also stay up for twice its longest earlier run, up to 10 s, which covers one that other faults keep from being seen ready.
The test is `a_spare_that_crashes_some_time_after_each_start_does_not_pass`.

The heal of a spare that has exited comes later by that time, and a check of readiness that hangs delays a probe by up to 1 s.

Two cases still count as an added member, and neither is a wrong answer.

- A spare that runs and never serves while another fault is in force until its removal. The store has listed it as a member, and it has run, so the action took place. A correct spare that is cut off from its leader, or lacks a quorum, behaves just the same,
  and no store owes service during a fault. To test that a spare serves, let the `add-member` outlast the other faults.
- A spare that would have exited after its removal. It ran for its whole step, and at least 1 s, with no exit, as a correct one does. A crash that has not happened can't be observed, and a longer step has the same limit.
