# G-40 A restart of an agent emptied `/shared`, which broke incremental backups

Status: fixed.

An independent test of the operator's tools found it. The next incremental backup succeeded with only its increment, and what the restore then lacked was a `violation`. On more nodes that copy also replaced the other machines' good ones.

A machine's copy was in its agent's scratch folder, and the nemesis only forgot the last backup. On a fleet the copy now lies beside the nodes' disks, and lasts as long.
If a node's disk is lost or can't be trusted, the nemesis copies `/shared` from another machine before it recreates the node (`nemesis/src/executor/shared_folder.rs`). That alone would not have helped a store with one node, or a restart of every agent.

An outage or a failover could also cut the copying after an action short, and the next action on another node then replaced the only whole copy. The nemesis now notes which node has the latest copy, and finishes that copying first. That path has no test of its own.

The same tester read that a copy loses its directories' modes. It does not: `a_copy_has_the_times_and_modes_of_files_and_directories` shows that.

Tests: `as_root_the_shared_folder_outlives_a_restart_of_every_agent` and `as_root_a_machine_that_comes_back_empty_gets_the_shared_folder_again`. Both failed before the fix.

Cost: two writes to etcd for each action inside a node.
