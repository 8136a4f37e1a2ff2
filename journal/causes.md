# From a witness to its cause

**Problem.** Garage loses an object when a later write of it is interrupted. That write's outcome is unknown, so it proves nothing and is in no witness. The report blamed the kind of fault that most witnesses spanned, a slow disk.
Shrinking began from whole episodes, and went from 52 steps to 25 in three minutes.

**Decision.** `verdict::causes` reads each violated key's requests from the record, and ranks the faults by how they touched those. `shrink` takes its first guesses from it, and no verdict depends on it. The report led with it too, until it blamed clock faults for two races that involve no clock; it now names a cause only [by experiment](experiments.md). The weights were set by hand.
Shrinking alternates its guesses with whole episodes, since a bug may need a fault that touched no request.

A single step of the run was not enough for Garage. The pause that had interrupted the write reproduced the loss once, and then in 0 of 6 fresh runs. So if most violations follow a write that was interrupted at a live node,
and the plan has `connection-reset`, the first guess resets every client's connections. That step may not be one of the run's.
With that guess, two of three shrinks of the same run still ended at 9 or 12 steps. So a lost write now matches a stale read that stopped its run, and a first guess gets three runs. The final code was measured once, on that run.

**Test.** Ten seeded bugs of registers were drawn at random, and each was shrunk for 80 s. Two more were skipped: one did not show in its 60 s run, and shrinking did not reproduce the other. The bugs' names and their own log lines were removed from the pages.
A reader named 10 of 10 (model-labelled). That reader knew the list of about 30 candidates, but not which had been drawn. Four of the ten need no fault.

**Limits.** The record does not say which shard has a key, so a sharded store's roles are counts of the shards that a node leads. A role is the last that the nemesis saw. The record is read up to the last witness, which takes minutes for a night.
