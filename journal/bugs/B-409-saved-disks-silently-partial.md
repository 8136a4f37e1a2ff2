# B-409 Saved disks silently lacked what was beyond 256 MiB

Status: fixed.

An independent test of the operator's tools found it. A node had a file of 300 MiB. The run with `save_disks` passed and said nothing, and the later run could not start from its disks.

The final disks were written by the code that keeps a failed node's newest files for diagnosis, within `keep_disks`. [B-404](B-404-saved-disks-lose-links.md) and [B-419](B-419-saved-disks-reverse-file-times.md) share that cause. A failure to save was only a note, and a failure to fetch a disk from another machine was only logged.

`sandbox/src/inside/saved_disk/` saves every file, directory, link and pipe with its mode and time, or fails. A sparse file comes back sparse, and one that was allocated ahead does not. A run whose disks were not all saved and fetched is `invalid`.

The tests are `a_saved_disk_is_whole_or_its_run_does_not_pass` and those of that module, one of which unpacks a disk that `54e36c6a` saved. The archive is still tar, with more types of entry and pax times. An agent still copies at most 4 GiB of a node, counting holes, and within 60 s. Extended attributes are not saved, and an image's file that the store deleted comes back.
