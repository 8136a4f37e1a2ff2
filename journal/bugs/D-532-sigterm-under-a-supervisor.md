# D-532 A SIGTERM from the host to a supervised server got a correct store a violation

Status: fixed.

A tester of the sandbox found it. A store that kept its data in memory ran in a restart loop, in a plan with no kills. The host sent the server SIGTERM, it exited with 0, and its data counted as lost.
Init dropped every orderly exit of a supervised server before it looked at [D-431](D-431-sigterm-from-the-host-handled.md)'s counters.

Init now reports such an exit if the store has handled a SIGTERM from outside its node. The nemesis lists it as an unplanned event and no failure, so a legal history still passes.
If the plan has no kills, violations are withdrawn, unless one was seen before that exit.

The tests are `as_root_a_supervised_servers_orderly_stop_is_reported_only_after_a_sigterm_from_the_host` in `sandbox/tests/faults/exits.rs`, and
`a_supervised_servers_orderly_stop_is_no_failure_and_excuses_lost_data_unless_the_plan_kills` in the nemesis.

The counters missed a signal that ends the server with no handler, which its supervisor may have sent. Since [D-435's fix](D-435-sigterm-that-no-counter-sees.md) init sees the sender, so such a SIGTERM from the host is reported too, and so is a SIGKILL.
The test is `as_root_a_supervised_servers_death_by_a_signal_is_reported_only_if_the_host_sent_it`. Without root or BPF these cases remain, as [D-620](D-620-host-signal-without-bpf.md).
