# A-1 A store that stopped writing at a watermark of free space was blamed

Status: fixed.

RabbitMQ stops taking writes with under 50 MB free. When it outgrew `store.disk`, which Faultline had sized, that was a missed recovery. A node's disk counted as full only below 1 MiB.

Under 64 MiB or 15% free is now a problem of its own. It withdraws missed recoveries while it lasts, and nothing else, so the run is `invalid` and names `store.disk`. On a FUSE disk it counts only if the store asks for the free space.

The tests are `as_root_a_disk_below_a_stores_watermark_is_reported` in `sandbox/tests/faults/as_linux.rs`, and three cases in `verdict/tests/golden/scripts/attribution/silence.txt`.

At first an empty disk of 32 MiB counted as low, so no miss on it was ever blamed. A tenth of the disk must now be in use.

Cost: on a small ext4 disk that is a tenth full, every missed recovery is `invalid`. The default is 1 GiB.

A store with a watermark of 25% was still blamed, so the line is now 40%. A black box does not show its watermark, and to excuse every store whose disk has grown would excuse them all.
A plan whose store is set to refuse writes on a disk that is only 60% full must raise `store.disk`.
