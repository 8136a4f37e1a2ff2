# G-44 An action deleted `/shared` under another machine's restore

Status: fixed.

An independent test of the operators' tools found it, with real etcd on a fleet. A restore's step ends when its commands begin. A later action's copy of `/shared` then replaced the one that a slow restore had mounted,
the restore failed, and the store was blamed.

A restore or a repair now pins its copy, and an import moves a pinned copy aside in place of deleting it. The test is `imports_leave_a_restore_the_copy_that_it_has_mounted`.

Cost: a machine may hold one more copy. It keeps only one, so two repairs on one machine that overlap two actions can still lose the first's.
