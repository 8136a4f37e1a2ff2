# J-54 A violation stood although the sandbox had departed from Linux

Status: fixed.

A review of the journal found it. A recorded deviation withdrew a crash or a hang. A store that lost data after a write was cut short still got a violation.
Only an interrupted sync and a ring's deadline were held to lose data.

An interrupted wait or call and an unread ring withdraw the violations that follow them, even after a restart. A pass stands, and so do all violations if one came first.

The tests are "The sandbox had cut a write short, or ended a wait, before the loss" in the golden `attribution/kills.txt`, which was a violation without the fix, and its control after it.

The first fix covered an early timer too. PostgreSQL uses `setitimer`, so with `synchronous_commit = off` a slow clock turned its real violation at a later power loss into `invalid`.
Such a timer ends after its true length, as it would on a node whose clock is right, and a store must be safe with that. So it withdraws no violation, which the last case of that script shows.

Cost: a real violation after one of the other deviations is `invalid`, with the deviation as its reason. One run each of ZooKeeper under all faults and of that PostgreSQL recorded none of them.
