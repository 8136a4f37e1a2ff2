# B-712 A `syncfs` ended the stall of a slow disk

Status: fixed.

An independent test of the faults found it. One thread of a store called `syncfs` every 0.3 s. A stall of 2 s was confirmed, no sync was held for over 0.3 s, and a store that aborts at a long sync passed.

Init serves `sync` and `syncfs` itself, at once, and needs the inodes that the held syncs have locked.

On a slow disk init leaves such a call unanswered for the fault's latency, or until the heal, and the call counts as meeting the fault. When it completes, so do the syncs in flight, as with one shared flush. The tests are that of [B-708](B-708-hold-saves-a-stalled-sync.md) and `as_root_a_sync_of_everything_on_a_slow_disk_returns_by_itself`.
