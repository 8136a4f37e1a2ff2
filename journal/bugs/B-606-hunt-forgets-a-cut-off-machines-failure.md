# B-606 A hunt deleted the failure of a machine that was cut off, and passed

Status: fixed.

An independent test of the fleet found it. A machine was cut off for 30 s, and its run ended as a `store-failure`. The machine came back whole while the hunt still ran. The result was deleted unreported, and the hunt passed.

An agent deleted a hunt's whole folder whenever its loan ended, its hunter was replaced or it was restarted itself. An agent that returns has lost its lease, which ends the loan before the hunter can report.

In all three cases the agent first moves each run that may hold a finding to the machine's other runs (`agent/src/server/hunt_runs.rs`), by the rule that retention uses. That includes a run that had not finished, whose controller has saved its failures.
The command that concludes the hunt asks every machine for such runs, gives each a verdict, and adds its failures. It archives the ones that add a finding, and deletes the others.
A hunter also reports a failure at once, and not with its next report, which was up to 2 s later (J-3).

The first fix asked only the fleet's members, and the script still passed its hunt in 5 tries of 5. The machine had been back for 12 to 19 s, but its connection to etcd had not recovered, so it had not rejoined.
Each hunter therefore records its machine, and the command asks those too.

The agent could have told the coordinator through etcd. That needs a durable queue on each machine, and would not find the runs that [a restored ledger](B-607-hunt-passes-after-a-restore.md) has forgotten.

Tests: `as_root_a_hunt_keeps_a_violation_that_it_cannot_archive`, `a_restarted_agent_keeps_the_runs_of_a_hunt_that_may_hold_a_finding` and `a_failure_stands_although_its_run_turns_up_only_after_the_hunt_has_passed`.

Cost: the end of a hunt takes one or two requests to each machine, and waits up to 25 s for one that is silent. Such a finding shows only at the end, so it does not trigger `--fail-fast`, is not shrunk, and is not recorded for `--build`.
A hunt still passes if the machine is away when it ends. A later `fleet attach` then reports the failure.
