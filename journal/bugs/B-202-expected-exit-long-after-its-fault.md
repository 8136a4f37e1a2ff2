# B-202 An expected exit was excused long after its fault

Status: fixed.

An independent test of the verdict found it. With `after = ["clock-jump"]`, exits 31 and 41 s after the only jump's heal were excused, and the run passed.
The rule took the faults of the last episode that had begun, however long ago.

The nemesis logs `FaultEnds`, and a fault explains exits from its beginning until 10 s after the store is next found ready (`verdict/src/attribution/recent_faults.rs`).
Counting from the heal itself would blame a store that takes over 10 s to start. If the store is never ready, the time ends `ready.heal` and 10 s after the heal.
A stored run has no `FaultEnds`, and there the cluster's `Healed` ends the fault.

The tests are "But not over 10 s after the store was ready" and the three cases after it, in the golden `attribution/exits.txt`.
The cost is one new kind of event, and that a store which exits later than that by design must declare the exit with no `after`.
