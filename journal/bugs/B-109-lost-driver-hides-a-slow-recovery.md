# B-109 A lost driver hid a slow recovery

Status: fixed.

An independent check of the promises found it. A store refused every request for 7 s after a heal, against a limit of 2 s, and passed if one driver hung at the time of the fault.
A write that this driver had made before the fault had no end time, and counted as a success at the moment of readiness.

A recovery ends only with a write that is known to have begun after the heal (`verdict/src/availability/recovery.rs`). The case gave a `store-failure` in 4 runs of 4.
The test is "A write that a lost driver never timed may be from before the fault", in the golden `availability/objectives.txt`.
