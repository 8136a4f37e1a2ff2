# D-712 A fetch with no entry and no keeper brings a machine's damaged files, and calls them whole

Status: open.

This is what [D-650's fix](D-650-damaged-files-replace-the-archive.md) leaves, and its author found it. It needs three faults: etcd has lost the run's entry, no keeper answers, and a file is damaged on a machine that has yet to prune the run.
The fetch then brings that file, and reports nothing missing. The same holds if etcd names the result's machine and has no entry. The keepers' good copies stay, and a later fetch brings them.

The hashes are only in an attempt's manifest, so the fetch has nothing to compare the file with. No fix was built. Refusing unhashed files would refuse every run that died before it was archived, whose only copy they are.
What is left to try is a list of hashes that each machine writes beside its own files when the run ends, which changes the format of a run's folder.

Test: `known_bug_d_712_a_fetch_that_reaches_no_keeper_does_not_take_a_damaged_file_for_whole`, in the archive's simulation.
