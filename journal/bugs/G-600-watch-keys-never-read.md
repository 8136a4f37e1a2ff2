# G-600 A `watch` run passed although a node had lost its keys

Status: fixed.

- **Found by** an independent test of the group models.
- **How it showed.** At a restart a store lost about 500 keys of its retired groups, and kept their events. With nothing compacted, the run passed.
- **Cause.** A final read asked a node for the keys only if its replay had been compacted. The one other read came before the marker, and a read that shows no update is legal.
- **Fix.** After the last heal, every node is asked for the keys until it shows the marker, if the adapter has answered any read. A try gave up after 100 reads and the next wrote a new marker, so reads that lagged by over a second could never have finished. That number now doubles each time.
- **Tests.** `as_root_every_node_must_hold_the_keys_of_a_watch_that_was_never_compacted`, and its control `as_root_the_reads_of_a_watchs_keys_may_lag_by_seconds`.
- **Cost.** One more read for each group and node. An adapter that answers reads at only some nodes can't pass.
