# Y-713 `selftest` could hang after Ctrl-C

Status: fixed.

- **Found by** a developer who interrupted it.
- **Cause.** It stopped reading a trial's output and waited for the trial to exit. A result that was larger than a pipe kept the trial from exiting.
- **Fix.** The rest of the output is read and dropped.
- **Test.** `a_run_ends_although_its_result_is_larger_than_a_pipe`.
