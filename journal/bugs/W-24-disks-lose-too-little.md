# W-24 The disks lost less than real ones

Status: open.

A review of the limits found four cases. The last is open.

| Case | Outcome | Test |
| --- | --- | --- |
| Nothing was reordered across a truncation | Fixed. A truncation orders only the sectors that it touches | `a_truncation_does_not_order_the_writes_to_the_rest_of_its_file` |
| With only `power-loss` and no named model, nothing was torn | Fixed. Five draws in 11 tear each file's first unsynced write | `the_default_disk_tears_the_first_unsynced_write_and_keeps_none_whole` |
| `sync`, `syncfs` and mapped pages got no errors | Fixed for `syncfs`. A mapped page did get its error at `msync`. `sync` can't report one, so no store could survive it | `as_root_syncfs_reports_a_failed_sync_and_a_retry_does_not_save_its_pages`, `as_root_msync_reports_a_failed_sync_of_a_mapped_page` |
| A store that trusts cached pages after a failed sync and a restart passes | Open | `as_root_known_bug_w_24_a_failed_syncs_pages_outlast_a_restart_by_default` |

The tests of the three fixes failed before them. The default disk still keeps no whole unsynced write: to draw every style would let a store that never syncs survive some power losses.

Keeping a failed sync's pages until the next power loss was tried on etcd, through `syncs = false`. In 4 runs with a failed sync, a restart and then a power loss, its log showed no damage. It was not made the default.
A store that ignores a failed sync would pass every plan that has kills and no power loss, as the audit's `disk/ignores-sync-error` has. What is left to try is to keep the pages only if the store has not synced that file again,
and to run the other real stores with that, since few of them rewrite their log at a start.
