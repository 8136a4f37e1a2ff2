# D-413 With `overlap`, a fault could lose its only turn to one that had stopped its nodes

Status: fixed.

A review of the code found it, in the nemesis's simulation. The `rounds` scheduler may lay a kill or a pause over a power loss of the same node, since a dead node can still lose power. If the power loss came first, the kill had nothing to do.
Only the first round is sure to run, so a short run of a correct store was then invalid: "the store never reached the planned kill". With four kinds and `overlap = 0.8`, that was so for 49 of 150 seeds. No run passed by it.

In the first round, a fault that may stop a node now shares no node with another, unless that one acts on the network. The second fault goes to other nodes, or follows the first. Later rounds are drawn by the old rule.

The test is `no_fault_of_the_first_round_loses_its_only_turn_to_another_that_stopped_its_nodes` in `nemesis/tests/runs.rs`.

Cost: such overlaps on one node begin with the second round, and a seed draws other faults if `overlap` is set.
