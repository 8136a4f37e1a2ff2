# K-400 A Jepsen log of several runs was read as one

Status: fixed.

Jepsen's console output holds several runs under `--test-count` or `test-all`. Each has a fresh store, so two logs that each passed gave `lost-write` when joined.

The table's reader skipped every line that was no operation. It now notes the lines with which Jepsen begins or ends a run, and refuses an operation that follows one which came after an earlier operation.
Checking each run apart was not built: a result has one model and one history, and Jepsen keeps a folder for each run anyway.

Two `history.txt` files that are joined have no such line and no `:index`, so they can't be told from one.

Test: `a_log_of_several_runs_is_refused`.
