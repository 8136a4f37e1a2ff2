# W-24 The disks lost less than real ones

Status: fixed.

A review of the limits found four cases.

| Case | Outcome | Test |
| --- | --- | --- |
| Nothing was reordered across a truncation | Fixed. A truncation orders only the sectors that it touches | `a_truncation_does_not_order_the_writes_to_the_rest_of_its_file` |
| With only `power-loss` and no named model, nothing was torn | Fixed. Five draws in 11 tear each file's first unsynced write | `the_default_disk_tears_the_first_unsynced_write_and_keeps_none_whole` |
| `sync`, `syncfs` and mapped pages got no errors | Fixed for `syncfs`. A mapped page did get its error at `msync`. `sync` can't report one, so no store could survive it | `as_root_syncfs_reports_a_failed_sync_and_a_retry_does_not_save_its_pages`, `as_root_msync_reports_a_failed_sync_of_a_mapped_page` |
| A store that trusts cached pages after a failed sync and a restart passed | Fixed. See below | `as_root_a_failed_syncs_pages_outlast_restarts_until_their_file_is_synced_or_the_power_is_lost`, `a_failed_syncs_pages_outlast_a_restart_if_a_power_loss_can_show_that_they_were_trusted` |

The tests of the first three fixes failed before them. The default disk still keeps no whole unsynced write: to draw every style would let a store that never syncs survive some power losses.

Keeping a failed sync's pages until the next power loss was tried on etcd, through `syncs = false`. In 4 runs with a failed sync, a restart and then a power loss, its log showed no damage. It was not made the default.
A store that ignores a failed sync would pass every plan that has kills and no power loss, as the audit's `disk/ignores-sync-error` has.

So in a plan that cuts the power, a death now drops a file's failed pages only once a later sync or a write-back has skipped them. A store that ignores the error and syncs again loses them at its next death, as before.
One that exits at the error finds them again. If it syncs without rewriting them, its next death or power loss takes them.

A plan with no power loss keeps the old rule. There nothing else would catch a store that acknowledges before it syncs and exits at the error, as in `as_root_sync_error_control`.
The test that showed this bug asked for the pages under that rule too, against `as_root_a_kill_after_a_failed_sync_drops_only_the_pages_that_were_not_written_again`. Its replacement also requires their later loss.

Cost: a real store that does not rewrite its log's tail at a start can now fail a plan with `disk-error` and `power-loss`, as it could on Linux. Five runs of 40 to 70 s with `disk-error`, `power-loss` and `kill` all passed: etcd twice, ZooKeeper, PostgreSQL 15 and Redis, with 90 disk errors in all.
