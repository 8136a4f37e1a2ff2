# P-3 A crash was forgotten when the node's agent restarted, and the run passed

Status: fixed.

A node's exits were only in the memory of its init, which dies with the agent. If the agent restarted before the nemesis's next poll, the node was
created again with none.

On a fleet, init now appends each exit to `logs/NODE.exits.jsonl`, and a new init reports those too, with their ids and ages. The file is beside the
log and not beside the disk, since a disk that is not trusted is deleted. An orderly exit, such as status 0 or SIGTERM, is saved only after 1 s:
whatever stops the agent may have stopped the store too, and that must not count against it.

Test: `a_node_that_is_created_again_remembers_its_crashes` in `crates/platform/sandbox/tests/faults/lifecycle.rs`.

An exit is still lost if the machine's disk is lost before the next poll. No tester can know of that exit. Take a store that crashes 1 ms before its
machine is destroyed, and a correct one that dies with the machine: nothing leaves either machine in that time. Calling every such run invalid would break the promise that a
run survives the loss of a machine. The agent [commits each exit](J-16-crash-lost-with-its-disk.md), which narrows that window but can't close it. It is among [the limits](../../docs/results/limits.md).
