# N-21 A `SIGKILL` from the host was blamed on the store

Status: fixed. Also reported as P-9.

`earlyoom`, `systemd-oomd` or an operator killed a node, and the run was a `store-failure`. Every exit that Faultline had not caused was a crash.

Linux does not tell a parent who sent a signal. So an exit by SIGKILL or SIGTERM, or with 137 or 143, that nothing else accounts for now makes the run
`invalid`, with a reason that says where to look. SIGTERM is included because `earlyoom` sends it first. A kill for `limits.memory` is still a crash.

Test: `a_signal_that_the_host_may_have_sent_is_no_store_failure` in `crates/check/verdict/tests/hosts.rs`, with other exits as its controls.

We first made this judgement in the nemesis. That hid the exit from the live view, and from the rule that names a machine's OOM kill as its cause.
So the nemesis journals a crash, and the verdict withdraws it, as for other trouble on a host.

A store that keeps its data in memory was still blamed for what such a kill lost. If the plan has no kills, violations are now withdrawn unless one came
before the exit (`a_write_that_a_kill_from_the_host_may_have_lost_is_the_stores_only_if_the_plan_kills`).

Cost: a store that kills itself with one of those signals is `invalid`, which is still no pass.
