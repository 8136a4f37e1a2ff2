# G-169 `save_disks` killed a store that its plan may not kill

Status: fixed.

An independent test of the operator's tools found it. A store that writes its data at SIGTERM passed its rolling restarts, and got a `violation` from its own saved disks, in 2 tries of 2.

The controller sent every node SIGKILL before it copied the disks.

It does so only if one of the plan's faults may kill all nodes at once. Otherwise each node gets SIGTERM, and as long to stop as in a rolling restart. One that is still running then is killed, as there.
SIGTERM for every store was rejected, since a release must also open the disks that its predecessor's crash left.

Test: `the_nodes_are_killed_for_their_disks_only_if_the_plan_kills_them_all`, which failed before the fix.

Cost: a store that ignores SIGTERM is saved 10 s later.
