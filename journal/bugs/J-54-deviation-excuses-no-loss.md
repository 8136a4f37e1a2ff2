# J-54 A violation stood although the sandbox had departed from Linux

Status: fixed.

A review of the journal found it. A recorded deviation withdrew a crash or a hang. A store that lost data after a write was cut short, or gave up a lease at an early timer, still got a violation.
Only an interrupted sync and a ring's deadline were held to lose data.

An interrupted wait or call, an early timer and an unread ring withdraw the violations that follow them, even after a restart. A pass stands, and so do all violations if one came first.

The tests are "The sandbox had cut a write short, or ended a wait, before the loss" in the golden `attribution/kills.txt`, which was a violation without the fix, and its control after it.

Cost: a real violation after such a deviation is `invalid`, with the deviation as its reason. A store that uses `setitimer` under `clock-rate` is the likely case, and a run without that kind then gives the violation.
