# D-10 A hunt overflowed a plan's prior count of crashes

Status: fixed.

A hunt adds each run's crashes to `faults.prior.crash_points`. With a count of 4,294,967,295 in the plan, a debug build panicked and a release build
wrapped to a small count. The scheduler's own sums had been made to saturate, and this one had been missed. It now saturates too.

Test: `a_prior_count_of_crashes_does_not_overflow` in `crates/run/nemesis/tests`.
