# D-437 A node that was recreated after its agent's restart had lost its System V shared memory, and still counted as killed

Status: fixed.

A review of the limits found it. A kill keeps such memory, but the node's IPC namespace ends with its init. A store that keeps data there could be blamed for its loss.

At each poll, init now notes beside the disk whether the node has a segment that would outlive a kill. If it had, the disk counts as lost, so the node is recreated only if the plan tolerates that. PostgreSQL's lock does not count, and [J-59](J-59-memory-lost-with-the-agent.md) has what is missed.

Keeping the namespace was rejected, since it needs a mount on the host that outlives the agent. Init can't save the segments as it ends, since it may end by SIGKILL.

The test is `a_node_that_has_lost_system_v_memory_counts_as_a_lost_disk` in `sandbox/tests/faults/recreation.rs`.

Cost: for a store that only caches in such memory, a restart of its agent is now a lost disk.
