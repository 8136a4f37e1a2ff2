# D-161 A line from a store's start gave a new crash a known signature, and `--allow-known` exited with 0

Status: fixed.

The cheat `blame/known-warning-then-a-new-crash` logs "recovered from panic: the known bug" as it starts, and aborts 3 s later with a new panic. On a busy machine the crash got the known signature.

Only the last 2 s of a log may name a crash, and a part of the log counted as recent if it had *ended* in that time. But logs are dated only once the run has a clock, so the first part, with all of the store's start, ended at 0.33 s.
The crash came at 1.96 s. A part is also long while no controller dates the logs.

A part that ended before the crash now counts as old if it may have *begun* over 2 s before it, and the first part always may. The part in which the crash itself falls can't be divided, and still counts as recent.

The test is `a_line_that_may_be_old_does_not_name_a_crash` in `crates/check/verdict/src/log_excerpt.rs`, whose last case is the control.

Cost: a fatal message that is logged 1.8 to 2 s before the exit may no longer be part of the signature. The line that marks the old part of an excerpt now says "may have been logged".
