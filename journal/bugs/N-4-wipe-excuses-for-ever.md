# N-4 The exemption after a wipe began again at every restart

Status: fixed.

A node was wiped, served for 15 s, was killed, and aborted as it recovered. The run passed. Whether the node had accepted its disk was worked out from
its present process alone, so each start undid it.

The exemption is now an interval in the node's exposure ([N-1](N-1-later-fault-excuses-crash.md)). It gets its end, 10 s ahead, when the store is
ready, and loses it only if the process ends before then. A successor reads it from the coordination store.

Test: `the_excuse_of_a_wipe_ends_for_good_once_a_process_has_run_for_10_s` in `crates/run/nemesis/tests`, with and without a failover, and with a kill
after 5 s as its control.
