# V-6 A known missed limit hid a new failure

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. After one known `no-recovery`, the next fault cut off a new `slow-recovery`, and `--allow-known` exited with 0.
The same cause made a known miss inconclusive when it recurred, with exit code 5 (B-207).

After a miss the nemesis held no later window, and the verdict asked for none. Both assumed that the miss fails the run.

If the plan lists `no-recovery`, a miss ends only its own window's waits, and accounts only for that window's reasons. Other reasons go unlisted only behind one that nothing can remove.

Cost: such a run waits a whole limit in each window that the store misses, so it injects fewer faults.

Tests: `availability/known_misses.txt`, and `each_window_is_held_again_after_a_miss_only_if_that_is_known` in `nemesis/tests/runs.rs`.
