# G-103 A hunt could pass if an agent was restarted just after a node's crash

Status: fixed.

An independent test of the fixes of the fleet found it. A node aborted, and 0.3 s later its machine's agent was restarted. The machine was back at once, but deleted the run, and the hunt passed.
The same test's author saw, by reading, that a cut-off run whose verdict was `unknown` was deleted too.

An agent kept a hunt's run only for what its results and `confirmed.json` showed. A controller saves that file a second or so after a failure.

The agent now also keeps a run whose result is `unknown` or `incomplete`, and one with no result if a node has logged any exit, or if the record has an unreadable reply (`agent/src/server/findings.rs`).
The command that concludes the hunt judges those exits by the verdict's rules, as if they came at the end of the run's events. It deletes the run if the faults explain them all.
Any other exit makes the hunt `invalid`. It is no `store-failure`, since nobody checked the machine's health after the crash.

To blame the store for every logged exit would have been shorter. But a correct store exits at a disk error, so most preempted runs with such faults would have failed their hunt.

Tests: `a_restarted_agent_keeps_the_runs_of_a_hunt_that_may_hold_a_finding` and `as_root_a_hunt_learns_of_a_crash_just_before_its_run_was_cut_off`. Both failed before the fix. The unreadable reply has no test of its own.

Cost: the end of a hunt fetches each preempted or lost run in which a store had exited. Until then, or until `fleet attach` or `fleet delete`, such a run stays on its machine.
