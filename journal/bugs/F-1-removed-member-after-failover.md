# F-1 A removed member's exit was a crash if the nemesis was replaced

Status: fixed. Also reported as N-13 and P-2.

An etcd member exits when it is removed. The set of nodes that may exit while they leave or join was only in the nemesis's memory, and a successor
polled for exits before it resumed the change. The run was a `store-failure`.

That excuse is now part of the node's exposure ([N-1](N-1-later-fault-excuses-crash.md)). It is written before the change is asked for, and ends when
the store is next ready with its founding members. That covers a node that has joined, too.

Test: `a_successor_knows_that_a_node_may_exit_while_it_leaves` in `crates/run/nemesis/tests`, with an exit of another node as its control.
