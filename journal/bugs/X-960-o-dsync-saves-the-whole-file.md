# X-960 A write with `O_DSYNC` saved the whole file, on both engines

Status: fixed.

- **Found by** a review.
- **How it showed.** By reading. It hid a missing sync of the data in a store that writes its commit record to the same file through a second descriptor.
- **Cause.** The disk model had no sync of a range, and FUSE's request has none.
- **Fix.** Both engines use [the sync of a range](X-301-msync-saves-the-whole-file.md). The FUSE daemon takes a thread's next sync to be for the write that it has just made with `O_DSYNC`. Earlier writes with `O_DIRECT` are saved too, since the sync flushes the drive's cache.
- **Cost.** FUSE is not told of `sync_file_range`. A store that relies on a later `O_DSYNC` write to flush such pages, which Linux does not promise, loses them on the real engine alone. And there an `msync` still saves the file's other `write`s.
- **Test.** `an_msync_or_a_write_with_o_dsync_saves_only_its_own_pages`, and `as_root_a_write_with_o_dsync_saves_only_its_own_pages`, whose control is real ext4.
