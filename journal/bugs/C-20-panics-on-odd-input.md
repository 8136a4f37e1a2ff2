# C-20 Paths that are not UTF-8, and huge values in a plan, ended in panics

Status: fixed.

`init`, `export` and `man` put a path into JSON with a macro that panics if it is not UTF-8. Validation limited only some durations, so a huge `ready.heal` overflowed in the roles,
and `transaction` with a trillion keys aborted each driver on an allocation of 4 TB.

Those three commands now print the path lossily. A command that makes runs refuses such a folder with exit code 2, since its processes and results name it in JSON. Every duration
of a plan is at most 30 days, a duration on the command line is at most 100 years, and `transaction` has at most 100 million keys.

Tests: `a_path_that_is_not_utf_8_is_used_or_refused` in `e2e/tests/tools/folders.rs`, and `no_duration_or_count_is_large_enough_to_overflow` in `plan/tests/errors.rs`.
