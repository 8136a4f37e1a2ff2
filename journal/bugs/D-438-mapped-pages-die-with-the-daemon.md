# D-438 A node that is killed together with its FUSE daemon loses unsynced mapped pages, and still counts as killed

Status: open.

A review of the limits found it. A page that the store has written through a mapping is in the kernel until it is written back, and with the daemon gone it never is. A kill would keep it. So on a fleet, a store that trusts such a page after a kill can be blamed if its agent's processes are all killed at once.

No process can save the page afterwards, and FUSE does not tell the daemon that a page is dirty. Init could count the disk as lost whenever the store had a shared, writable mapping, as for [D-437](D-437-recreated-node-lacks-shared-memory.md). But SQLite, Kafka and PostgreSQL always have one, and their plans with this disk mostly have power losses, which lose the same pages. A fix should count the outage as a power loss in the nemesis's budget, and that has not been tried.

The test is `as_root_known_bug_d_438_a_node_that_dies_with_its_daemon_has_its_mapped_pages` in `sandbox/tests/faults/recreation.rs`, with a plain kill as its control.
