# D-712 A fetch with no entry and no keeper brought a machine's damaged files, and called them whole

Status: fixed.

This is what [D-650's fix](D-650-damaged-files-replace-the-archive.md) left, and its author found it. It needs three faults: etcd has lost the run's entry, no keeper answers, and a file is damaged on a machine that has yet to prune the run.
The fetch then brought that file, and reported nothing missing. The same held if etcd named the result's machine and had no entry. A test of the fix found a third case: even with the keepers up, a damaged file of the record replaced the attempt's if it was longer.

The hashes were only in an attempt's manifest, so the fetch had nothing to compare the file with. The record's checksums would not have been enough, since the result and the evidence have none.

The leader hashes its files to archive them. It now also writes those hashes to `evidence/hashes.json` on its own machine, before the upload. A result that is withdrawn takes that file with it, and the file is neither archived nor left in a fetched folder.
A fetch compares its folder with the hashes of the machine whose result it has, and takes a file that differs from any attempt or machine that has it intact. Otherwise it names the file, exits with an error and archives nothing. It [leaves no pass](J-26-failed-fetch-leaves-a-pass.md) in the folder.

Tests, in the archive's simulation: `a_fetch_that_reaches_no_keeper_does_not_take_a_damaged_file_for_whole`, and those in `damaged_leader.rs`.
`a_copy_is_kept_if_the_run_was_archived_again_with_a_damaged_file` now removes the hashes first, since only an earlier build's run can still be archived so.

Cost: one more synced file in each run on a fleet, and such a fetch hashes its folder once more. If the hashes themselves are damaged and no whole attempt answers, the fetch fails. A run that was never archived, and whose only copy of a file is damaged, stays on its machines until `fleet delete`.
There are still no hashes of the logs, which grow, or of the recorders' own files, whose frames have checksums. Nor are there any if the leader was of an earlier build, or could not write them. Those files are taken unchecked, since they may be the only copy, and `faultline-verify` shows whether they hold.

A leader that was lost before it began to archive left no hashes either. It now hashes its record and evidence before it saves `result.json`, which costs a fleet's run a second reading of them. The test is `a_damaged_file_is_named_although_the_leader_never_began_to_archive`.
