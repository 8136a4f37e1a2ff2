# A-13 A node's orderly end could lose mapped pages, and count as a kill

Status: fixed.

Found by reading. Init cleared [the marker of mapped pages](D-438-mapped-pages-die-with-the-daemon.md) once the store had ended and the daemon still answered. An older Linux lets a process end while
its pages are still on their way to a FUSE daemon, so the disk could lack them and count as intact.

Init now looks for mappings once more as it ends, and clears the marker only after it has synced each file. The cost is that a later power loss can't take back what such a store wrote before its node was created again.

The test is `as_root_a_mapped_page_that_outlasts_the_store_is_written_before_the_node_ends` in `sandbox/tests/faults/recreation.rs`. It holds a dirty page from outside the node, since no older kernel was at hand.
