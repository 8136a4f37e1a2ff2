# G-311 A new nemesis did not check readiness after its predecessor had resumed a node

Status: fixed.

An independent test of the verdict's fixes found it by reading. Only the lost process knew that a check was owed. Before the first episode its successor made none, so a whole `ready.heal` after the pause escaped the latency limit.

A successor checks readiness once if the journal has any incident. The test is `a_successor_finds_the_store_ready_after_its_predecessor_resumed_a_node`.

Each new test was seen to fail with the fix taken out.
