# G-664 A backup changed `/shared` under another node's restore

Status: fixed.

An independent test of the operator's tools found it. On one machine, a backup at n1 replaced the file that a paused n3 was restoring, and a correct etcd got a store failure.

A restore's step ends once the nodes have begun their commands, and an action inside a node waited for no other node. The pin that keeps a running restore's copy guards only against an import from another machine, and not against a restore that begins again.

An action inside a node now first waits until no node has a restore or a repair to finish, for as long as its own limit.

Test: `no_command_begins_inside_a_node_while_another_is_being_restored`, in `nemesis/tests/actions`. The sandbox's test of [G-660](G-660-store-starts-on-a-half-restored-disk.md) covers the node's answer.

Cost: one more request to each node before such an action, if the plan has a restore or a repair.
