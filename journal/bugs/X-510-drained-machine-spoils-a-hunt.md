# X-510 The documented upgrade made a hunt incomplete

Status: fixed.

An independent tester found it. Two machines were drained with `--wait`, restarted and resumed during a hunt, which was then `incomplete` with 13 passes of 13.

A machine that leaves with runs must say whether any had failed, and only the agent that hosted them can. Nobody asked before the hunt's end, and `drain --wait` waited only for ordinary runs.

The coordinator now asks each machine as soon as it has left the hunt's share and ended its loan, and commits the numbers of the runs that it kept. The command that concludes the hunt then needs those runs, and not that agent. `drain --wait` waits until no hunt's ledger depends on the machines.

The first version also had a machine end those runs if it was still lent. On a busy host the live hunter then gave such a run an `incomplete` result, which the machine kept as a finding.

Tests: `a_hunt_depends_on_a_machine_that_has_left_until_that_has_listed_its_runs` in the hunt's simulation, and `as_root_a_hunt_does_not_miss_a_machine_that_was_drained_before_it_went` in `e2e::fleet`.

Cost: a drain takes some seconds longer. If it takes a hunt's last machine, that hunt has no coordinator to ask. The drain then waits for a minute, and names the hunt.
