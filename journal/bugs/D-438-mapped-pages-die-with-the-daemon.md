# D-438 A node that was killed together with its FUSE daemon lost unsynced mapped pages, and still counted as killed

Status: fixed.

A review of the limits found it. A page that the store has written through a mapping is in the kernel until it is written back, and with the daemon gone it never is. A kill would keep it. So on a fleet, a store that trusts such a page after a kill could be blamed if its agent's processes were all killed at once.

No process can save the page afterwards, and FUSE does not tell the daemon that a page is dirty. So at each poll, init now notes beside the disk whether the store has a shared, writable mapping of it (`sandbox/src/inside/mappings.rs`).
A tester showed that a mapping which is read-only between writes was missed, so such a mapping counts once a poll finds a dirty page in it. Counting every mapping of a file that is open for writing was tried first, and made a store that only reads one, as etcd does, invalid.
Init clears the note if the daemon outlives the store, as when the agent alone dies. If the note is left, the nemesis counts the outage as a power loss. The node is recreated on its old disk if the plan's own power losses hit as many nodes at once,
or `store.tolerates` allows for that many lost disks. Otherwise the run is invalid. A mapping that is first made after the last poll is missed, as in [D-437](D-437-recreated-node-lacks-shared-memory.md).

Counting every such disk as lost was rejected. SQLite, Kafka and PostgreSQL always have such a mapping, and their plans with this disk mostly have power losses, which lose the same pages.

The tests are `as_root_a_node_that_dies_with_its_daemon_has_its_mapped_pages_or_is_not_intact` in `sandbox/tests/faults/recreation.rs`, with a plain kill as its control, and the nemesis's `a_node_is_recreated_only_if_the_plan_could_have_done_as_much_to_it`.

Cost: on a fleet's FUSE disk, each poll reads the memory map of each of the store's processes, until one has such a mapping. With no power loss in the plan, that outage now uses up a lost disk, even if no page was dirty.
