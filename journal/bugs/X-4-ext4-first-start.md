# X-4 One plan passed on a machine with FUSE, and blamed its store on a machine without

Status: fixed.

One ZooKeeper server lost power 2 s into the load. On the FUSE disk it passed. On ext4, to which Faultline falls back, the snapshot of its first start was gone, and the run was a `store-failure`. The flush after the first start went only to the FUSE daemon, and on ext4 it was confirmed without doing anything.

The flush now syncs either disk. On FUSE it also saves the pages that the store has written through a mapping, which it had missed, so the two disks agree on those too. The result's note on the saved first start is given for both.

The test is `as_root_a_flush_saves_the_first_start_on_either_disk` in `sandbox/tests/faults/as_linux.rs`.

That test used to fail if anything on the host called `sync`, which saves an ext4 node's unsynced write. A second ext4 node, to which the test does nothing, now shows whether that happened. Only then is the trial void, and one trial must still give the exact result. The test of a file that is replaced without a sync does the same.
