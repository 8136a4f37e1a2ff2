# G-164 Saved disks brought back the image's files that the store had removed

Status: fixed.

An independent test of the operator's tools found it. An image seeds a volume, and the store moves the seed into place at its first start. Started from its saved disks it found the seed again, moved it over its data, and got a `violation`.

A saved disk holds the store's changes, and the later node is seeded afresh. A data directory was replaced as a whole, but one that was gone had no entry. Nor had a file that was removed from beside a program.

The archive has an empty entry for each removed path of the image that is in a volume or holds a data directory. An upgrade leaves out the same files. Removed rendered files already had such entries, so the format is unchanged.

Test: `a_seed_that_the_store_has_removed_does_not_come_back_with_its_saved_disk`, which failed before the fix.
