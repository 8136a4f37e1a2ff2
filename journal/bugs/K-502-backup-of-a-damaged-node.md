# K-502 A restore could copy one node's damage to every node

Status: fixed.

A backup was kept whichever node made it. After a bit flip there, the restore gave every node the damage, which no plan tolerates, and the failure was blamed on the store.

Such a backup is still carried out, and is then not used. The next restore takes its own from a sound node. The test is `a_restore_never_uses_the_backup_of_a_damaged_node`.
