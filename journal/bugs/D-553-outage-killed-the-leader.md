# D-553 An outage that kills the leader counts as planned in a plan that kills only followers

Status: fixed.

A node that died with its machine was recreated if the plan kills as many nodes. Which nodes it kills was not compared. So a store that keeps its data in its leader's memory could be blamed for a loss that its plan never says it survives.
A review of the code found it during the fix of [D-552](D-552-restart-killed-the-leader.md). It shows against the model cluster, and has not been tried on a fleet.

The cause was `FaultBudget::admit`, which only counts. The verdict's `allow_for_a_kill` had a wider gap for a kill from the host: any kill in the plan stood for any nodes, however many.

The node is still recreated, since a refusal would end runs that rightly survive the loss of one machine. But the nemesis first applies D-552's rule, and journals an `excess_kill` if neither the plan's faults nor `store.tolerates` cover the nodes.
The verdict then withdraws the violations, unless one was seen before the nodes were last known to exist. A pass is not affected. A node that lost power needs a power loss in the plan that covers it.

Another node may lead by the time an outage is over, so the nemesis remembers its last 256 changes of leader. The plan must cover a node in the role that it had when it was last seen, and as a leader if it was named as one since.
If no survey of the 3 s before says who led, the plan must cover it in both roles.

The verdict does not know who led, so the nemesis does the same for an exit that the host may have caused, in a plan that has kills. It counts that node together with those that the current episode kills,
and with the other such exits since the last episode began or ended. `allow_for_a_kill` is left for plans with no kills.

The tests are in `crates/run/nemesis/tests/unplanned_kills`. `an_outage_that_kills_a_node_in_a_role_that_the_plan_never_kills_is_journalled` replaces the test of the open bug.

Cost: in a plan that restricts its kills, a real violation that follows such a kill makes the run `invalid`. No role is known after the load has ended, or for a node that died while there was no nemesis.
A successor does not add its predecessor's kills from the host to those that it sees itself.

A kill from the host during an episode counts with all that the episode kills, in any step. So if a script kills n3 and later n2, and the host kills n3 in between, a real violation makes the run `invalid`, as a tester showed.
Comparing with each step in turn would not help soundly: n3 has then had less time to catch up before n2's kill than the script gives it.

The same tester found [D-613](D-613-planned-kill-after-host-kill.md) and [D-614](D-614-crash-after-excess-kill.md).
