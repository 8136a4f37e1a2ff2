# X-5 The disks that stand for ext4 lacked a default of ext4, and one finding depended on that

Status: fixed.

By default, ext4 begins to write back a file's data when the file is renamed over another, or is closed after a truncation to nothing. That is `auto_da_alloc`. The `ext4` disk was mounted without it, and `journal` did not model it. So a store that is safe on default ext4 was blamed on the disks that the docs recommend for it.

`ext4` now has the default. `journal` notes each such rename or close, and saves the file's data with the sync after the one that commits that change, or if the draw of a power loss keeps the change. Saving at once would have been simpler, and would have hidden a crash between the truncation and the close. `own-name` and `strict` are unchanged. `ext4` keeps `commit=3600`, which changes only when the journal is committed, and not what a commit has.

`as_root_a_file_that_is_replaced_without_a_sync_is_never_left_empty_on_a_disk_that_stands_for_ext4` in `sandbox/tests/faults/as_linux.rs` runs one script on real ext4 and on `journal`. Its control, `own-name`, still loses the data.

The first fix saved the data with the same sync that commits the rename, as ext4's manual promises. That was an unearned pass: a store that wrote a draft, renamed it, synced only the directory and acknowledged passed on `journal`, and lost 79 keys on `ext4`. With its default `dioread_nolock`, ext4 commits without waiting for the write-back, and it begins none for a preallocated file. On a loop device with the default options, each case left a file of zeros in 10 tries of 10. `a_file_that_is_replaced_without_a_sync_is_at_risk_where_it_is_on_ext4` in `sandbox/src/filesystem/tests.rs` has both. The model takes the write-back to last until the next sync, however late that is, so that it needs no clock.

The README's plans that lose power were run again, after the first fix:

| Plan | Disk | Verdict |
| --- | --- | --- |
| `kafka-transaction-index-lost.toml` | `journal` | Violation, 1 of 1, as before |
| `zookeeper-log-gap.toml` | `journal` | Store failure, 1 of 1, as before |
| `zookeeper-snapshot-overwritten.toml` | `journal` | Pass, 1 of 1. It wrote the snapshot twice, lost power, and loaded it intact |
| The same | `own-name` | Violation on 2 seeds of 3, and a store failure on the other |

So that plan now names `own-name`, and the README's row has the condition. The cost is that the default disk catches a store that replaces a file without syncing it only if the power is lost between those two syncs. For that reason the seeded bug `rename-before-sync` is tested under `own-name`.
