# V-4 One wipe excused every later abort of its node

Status: fixed.

A review of the design found it, and an independent test reproduced it. After one wipe a node aborted each time that it had served for 6 s. All 8 aborts were excused, the last 49 s after the wipe, and the run passed.
Each exit, stop or start within the 10 s of grace began the grace again.

A node has 10 s in all, from when the store is first ready. Its own exits change nothing. A stop by the tester leaves what remains to the next process (`verdict/src/attribution/exposure.rs`).
The same run is a `store-failure`, with one abort excused and 7 crashes.

A fixed deadline alone would blame a node that notices its empty disk and refuses it at every start, which is correct behaviour. So later exits of a node that began to stop within its grace are
inconclusive, until the store is found ready again. That shows that the node runs on the disk, and they become crashes.

The tests are "Its own exits do not prolong those 10 s" and the three cases after it, in the golden `attribution/exposure.txt`.
A corrupted disk still permits any exit until it is repaired, since a store may read the damaged block at any time.
