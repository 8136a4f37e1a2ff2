# W-9 A damaged disk excuses an abort that it did not cause

Status: fixed.

- **Found by** a review of the documents. Any abort of a node with a corrupted file was excused until the repair, and without `tolerates.repairs` for the whole run.
- **Cause.** Nothing knew whether the node had met its damage.
- **Fix.** Init watches each file that has a flipped bit or a lost write with inotify, while the store lives (`sandbox/src/inside/unread_damage.rs`). An exit says for how long back all damage is unread, and the verdict drops the excuses that began in that time.
- **Why opens, and not reads.** A mapping or a copy needs an open too, and inotify works on every disk. Only FUSE could follow a range of bytes, and readahead would blur that.
- **What counts as read.** A truncation, since `stat` shows it. A file that has been renamed or deleted by the next start. One that init opens while the store runs, as for a flush. All earlier damage of a node that was created again.
- **What can't be known.** If the process got a disk error, or opened the damaged file, a deliberate stop and an unrelated panic have the same status. Most stores open most of their files as they start, so the excuse usually stands.
- **Tests.** `damage_that_a_node_never_read_excuses_no_exit` in `nemesis`, four cases in the golden `attribution/exposure.txt`, and `sandbox/tests/faults/unread_damage.rs`.
- **Cost.** One inotify instance for each node that has unread damage, and one more field in an exit's event.
