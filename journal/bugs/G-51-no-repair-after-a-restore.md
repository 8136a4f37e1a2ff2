# G-51 An archived run was never repaired once etcd had lost its entry

Status: fixed.

An independent test of the operator's tools found it. etcd was restored from a backup that was older than a finished run. `fleet runs` did not list that run, and the loss of its two copies, six times `--keep` apart, lost its violation.

A keeper ignored a copy that no entry named.

A keeper whose finished copy has had no entry for `--keep` commits one, if the run has ended, the copy's files match its manifest, and it is the attempt that a fetch would take (`agent/src/archive/adoption.rs`).
The entry covers no machine, so none prunes its own files until `fleet fetch --archive` has gathered them.

Test: `a_run_whose_entry_is_lost_is_repaired_again_and_no_machine_prunes_it`.

Cost: one request to each machine, and one read of the copy, for each such run. A run in a bucket, or one whose every copy is damaged, is still not listed again.
