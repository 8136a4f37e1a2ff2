# G-14 `min_success` did not apply to a log's commits and transactions

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A store that refused 90% of them throughout the load passed 2 times of 2.
- **Cause.** The model required only `send` and `poll`, and counted a transaction as a `send`.
- **Fix.** `commit` is required with consumer groups, and `transaction` with transactions. An abort on purpose counts as neither a transaction nor a send.
- **Test.** `as_root_a_log_that_refuses_most_commits_does_not_pass` in `e2e/tests/cheats/final_reads.rs`.
- **Cost.** A run whose consumer groups never commit while no fault is in force is `invalid`.
