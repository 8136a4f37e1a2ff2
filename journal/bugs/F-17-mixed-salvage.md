# F-17 A run that was never archived was fetched with a mix of two controllers' files

Status: fixed.

A controller saved a pass and was lost with the recorders. Its successor found the record incomplete, and could not archive the run. The fetched folder had the second result with the first one's evidence,
since for each name the longest file won. Had the second machine been down, the first result would have been the verdict.

A controller now clears the key `result-machine` before it checks, and sets it once its folder has the result, the record and the evidence. A fetch takes the top-level files and `evidence/` from that machine alone,
and puts those of any other under `superseded/MACHINE/`. If that machine is silent, it takes a finished copy from the archive if there is one, and otherwise decides as for a run that died.
If the key is gone, as after etcd was rebuilt, a result counts only if no other machine has one.

In the case that first showed the bug, the recorders' disks are intact. Since the fix of [F-8](F-8-gap-pruned.md) the second controller reads them, finds the record whole, and reaches a verdict of its own,
which may be a pass. `faultline-verify` confirms the fetched evidence. With every machine's `record/` wiped as well, its verdict is incomplete, and the fetch brings that one.
This was checked independently on 8 machines. The pass had all 3,521 operations that were issued, and only the second controller's files. `faultline check` passed it, and `faultline-verify` confirmed all 545 keys.
So a check that counts any pass here as the bug is wrong.

A first version still mixed one file. If the run was archived while the last controller's machine was away, a later fetch kept the earlier controller's manifest of the record, if that was no shorter. The manifest now comes with the result.

Tests: `a_result_that_arrives_late_brings_its_own_manifest_of_the_record` and `an_unarchived_run_has_its_last_controllers_result_or_none` in `agent/src/archive/simulation/cases.rs`.
