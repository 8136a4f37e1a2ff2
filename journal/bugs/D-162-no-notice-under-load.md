# D-162 A correct store whose watches never caught up under load was `invalid`

Status: fixed.

The control `watch/one-revision-at-a-time` delivers one revision for each poll, and sends a progress notice only to a watch that has caught up. With seed 11 none did, and the run was `invalid`, since no notice had been tested.
The toy store was first changed to send notices while it was behind, which hid the bug.

Progress was asked for only during the load. Now a final read after the last heal also asks, on a watch that has just delivered its group's marker, until the driver has had a notice in that way.

The test is `as_root_a_store_may_send_progress_notices_only_once_the_load_is_over` in `tests/e2e/tests/cheats/models.rs`. Its control sends no notices at all, and is still `invalid`.

Cost: a few more polls in the final reads, or one for each group if the store never sends a notice.
