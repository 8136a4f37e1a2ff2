# X-301 A simulated `msync` saved the whole file

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store that synced only its header's page, and never its records, passed.
- **Cause.** The call dropped its range, and the disk model had no sync of a range.
- **Fix.** The model has `Disk::sync_range`, which takes only those pages out of the undo log. Leaving out the other mapped pages would not have been enough, since a `read` moves them into that log too. As in Linux, a mapping of a file that was opened only for reading syncs nothing.
- **Cost.** The model keeps changes of size in order. So a range that needs one, as an append does, still saves the file's earlier writes.
- **Test.** `an_msync_or_a_write_with_o_dsync_saves_only_its_own_pages`, and the property `a_sync_of_a_range_saves_its_pages_and_leaves_others_to_be_lost`.
