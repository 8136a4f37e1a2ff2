# X-310 A simulated `rename` crossed mounts

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store that drafted in `/tmp` and moved the draft to `/data` passed. On a real node that move is an unsynced copy, and it lost 253 keys.
- **Cause.** `rename` and `link` compared disks. `/data`, `/config`, `/var` and `/tmp` are on one disk, and are four mounts.
- **Fix.** Both compare mounts, and give `EXDEV`. That also parts `/run` from `/dev/shm`.
- **Test.** `no_name_moves_between_mounts_and_a_direct_transfer_must_be_aligned`.
