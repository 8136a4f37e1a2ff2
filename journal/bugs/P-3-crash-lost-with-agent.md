# P-3 A crash was forgotten when the node's agent restarted, and the run passed

Status: fixed.

A node's exits were only in the memory of its init, which dies with the agent. If the agent restarted before the nemesis's next poll, the node was
created again with none.

On a fleet, init now appends each exit to `logs/NODE.exits.jsonl`, and a new init reports those too, with their ids and ages. The file is beside the
log and not beside the disk, since a disk that is not trusted is deleted. An orderly exit, such as status 0 or SIGTERM, is saved only after 1 s:
whatever stops the agent may have stopped the store too, and that must not count against it.

Test: `a_node_that_is_created_again_remembers_its_crashes` in `crates/platform/sandbox/tests/faults/lifecycle.rs`.

An exit is still lost if the machine's disk is lost before the next poll. Nothing can know of that exit, and a run is promised to survive the loss of
a machine.
