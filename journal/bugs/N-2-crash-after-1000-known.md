# N-2 After 1,000 known crashes a new one was dropped, and `--allow-known` exited with 0

Status: fixed. Also reported as C-11.

The journal kept 1,000 failures and only logged the rest, on the belief that they could not change the verdict. They do change the exit code under
`--allow-known`.

After 1,000 the journal now still keeps the first 10 failures with each exit status, so a new `SIGSEGV` or a missed recovery is listed. The rest are
counted. Their messages are not read, so one may be new, and the count gives the run an `unknown` reason that `--allow-known` does not set aside. A
node had a second such cap, of 4 recent exits, which a restart loop could overrun during a failover. It is now 32, and an overrun is counted in the
same way.

Tests: `a_new_crash_is_kept_after_a_thousand_others_and_the_rest_are_counted` and `exits_that_a_node_forgot_before_it_was_asked_are_counted` in
`crates/run/nemesis/tests`, and `known_failures_do_not_excuse_those_that_were_left_out` in `crates/check/verdict/tests/hosts.rs`.

Cost: a run with more than about 1,000 crashes exits with 3 under `--allow-known`, even if all of them were known.
