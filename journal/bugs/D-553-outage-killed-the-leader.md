# D-553 An outage that kills the leader counts as planned in a plan that kills only followers

Status: open.

A node that died with its machine is recreated if the plan kills as many nodes. Which nodes it kills is not compared. So a store that keeps its data in its leader's memory can be blamed for a loss that its plan never says it survives.
A review of the code found it during the fix of [D-552](D-552-restart-killed-the-leader.md). It shows against the model cluster, and has not been tried on a fleet.

The cause is `FaultBudget::admit` in `crates/run/nemesis/src/episode/fault_budget.rs`. By reading, the verdict's `allow_for_a_kill` has the same gap for a kill from the host. No fix has been tried. D-552's rule does not carry over as it is: another node may lead by the time the outage is over,
and a refusal would end runs that rightly survive the loss of one machine. A fix should note who led when the outage began, recreate the node, and journal an `excess_kill`.

Test: `known_bug_d_553_an_outage_that_kills_the_leader_is_more_than_a_plan_that_kills_followers_does` in `crates/run/nemesis/tests/runs.rs`.
