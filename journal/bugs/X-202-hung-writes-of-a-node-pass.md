# X-202 A node whose writes hung after a restart passed

Status: fixed.

- **Found by** an independent tester. The node answered reads. The run passed if the next fault, or the load's end, came within `workload.timeout` of the restart.
- **Cause.** A node's wait began only at its first timeout. A recovery window waited only for the requests of its first 100 ms.
- **Fix.** A node waits from when it is sent a write, as a key does. Once all else has been served, the window also waits for every request that was unserved at that moment. So does an episode that ends beside others.
- **Tests.** `the_node_holds_up_the_next_fault_before_any_write_has_timed_out`, `a_node_waits_from_when_it_is_sent_a_write_until_it_answers_that_or_a_later_one` and `the_next_fault_waits_for_a_write_that_was_sent_after_the_sample`.
- **Cost and limits.** Each window lasts for at least one more report of the drivers. Eight simulated runs of 30 s had 139 episodes, against 144 at `82336646`, which lacks other changes too. A node that is sent no write in a window owes none. Writes that begin to hang in the load's last 250 ms, with no fault before them, are not awaited.
