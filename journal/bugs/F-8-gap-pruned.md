# F-8 After a gap, pruning deleted acknowledged operations that the archive lacked

Status: fixed.

All of a run's recorders were killed at once, and their disks stayed intact. The disks held 4,221 operations when the run ended. After pruning, they and the archive held 1,127.

The record was collected only through live recorders, and only up to the first frame that none had. The run was archived regardless, and every machine pruned its whole folder.
Now, if the record can't be sealed or has a gap, the controller copies every machine's `record/` through its agent before it checks the run, and again before it archives it.
A machine that does not answer is left out of the archive's coverage, and keeps its files ([F-6](F-6-absent-machine-pruned.md)).
If those files close the gap, the result counts the record as whole.

Cost: the archive of a run with a gap holds up to three copies of its record.

Test: `as_root_the_files_of_recorders_that_died_together_are_archived` in `e2e/tests/fleet/endings.rs`.

That test first expected `incomplete`, which is wrong once the disks close the gap. An independent check found its replacement too weak, since it compared with the count of the first second only.
It now also checks the fetched folder again: any verdict but `incomplete` needs every issued operation, and `faultline-verify`'s confirmation. It still compares each recorder's files with the archive's, byte for byte.
