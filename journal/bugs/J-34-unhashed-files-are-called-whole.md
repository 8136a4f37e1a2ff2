# J-34 A fetch that reaches no keeper calls damaged logs whole

Status: fixed.

A review of the journal listed it, also as W-42. [The leader's own hashes](D-712-no-keeper-no-hashes.md) left out the logs and the recorders' files, since those may still grow.

`evidence/hashes.json` now has a hash of each such file's beginning, with its length. A fetch checks that much of the file, takes it from another machine or attempt if it differs, and otherwise names it and fails. The hashes of earlier builds are still read.

Tests, in the archive's `simulation/damaged_leader.rs`: `a_damaged_log_is_named`, `a_damaged_copy_of_a_log_is_replaced_by_the_original_although_that_has_grown`, `a_damaged_file_of_a_recorder_is_named` and `the_hashes_of_an_earlier_build_are_read`.

Cost: the leader reads its logs and its own recorder's files once more before it saves the result. An earlier build can't read the new hashes, and fails such a fetch.

Nothing can check what a log gained after it was hashed, or the files of a leader that could not write its hashes. Those are taken as they are, since they may be the only copy. The record's frames have checksums, which `faultline-verify` checks.
