# C-14 A run panicked and left no result when the reader of its stderr went away

Status: fixed.

Ctrl-C on `faultline run PLAN 2>&1 | tee log` also ends `tee`. The next line of progress met a closed pipe, `eprintln!` panicked, and the report of that
panic panicked too. The command exited with 101, and a violation that had been confirmed was in no `result.json`. A full disk under stderr did the same.

Every line for stderr now goes through `say!` in `cli/src/output.rs`, which ignores a failure to write. `faultline-verify` had the same fault on both of its
outputs. Both programs deny clippy's `print_stderr` and `print_stdout`, so the standard macros can't return.

Test: `a_run_reaches_its_verdict_although_stderr_can_not_be_written` in `e2e/tests/tools/terminal.rs`.
