# X-5 The disks that stand for ext4 lacked a default of ext4, and one finding depended on that

Status: fixed.

By default, ext4 writes a file's data no later than it commits the file's rename over another, or its close after a truncation to nothing. That is `auto_da_alloc`. The `ext4` disk was mounted without it, and `journal` did not model it. So a store that is safe on default ext4 was blamed on the disks that the docs recommend for it.

`ext4` now has the default. `journal` notes each such rename or close, and saves the file's data once that change is durable, whether by a sync or by the draw of a power loss. Saving at once would have been simpler, and would have hidden a crash between the truncation and the close. `own-name` and `strict` are unchanged. `ext4` keeps `commit=3600`, which changes only when the journal is committed, and not what a commit has.

`as_root_a_file_that_is_replaced_without_a_sync_is_never_left_empty_on_a_disk_that_stands_for_ext4` in `sandbox/tests/faults/as_linux.rs` runs one script on real ext4 and on `journal`. Its control, `own-name`, still loses the data.

The README's plans that lose power were run again:

| Plan | Disk | Verdict |
| --- | --- | --- |
| `kafka-transaction-index-lost.toml` | `journal` | Violation, 1 of 1, as before |
| `zookeeper-log-gap.toml` | `journal` | Store failure, 1 of 1, as before |
| `zookeeper-snapshot-overwritten.toml` | `journal` | Pass, 1 of 1. It wrote the snapshot twice, lost power, and loaded it intact |
| The same | `own-name` | Violation on 2 seeds of 3, and a store failure on the other |

So that plan now names `own-name`, and the README's row has the condition. The cost is that the default disk no longer catches a store that replaces a file without syncing it. For that reason the seeded bug `rename-before-sync` is tested under `own-name`.
