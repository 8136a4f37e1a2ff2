# O-11 An unfinished copy stayed on its machine for ever

Status: fixed.

Three machines' disks filled up during a copy, and the run was archived elsewhere. Retention skipped those folders, which had no manifest, and they kept the disks full.

An agent now removes every copy that the run's entry does not name, once it has not changed for `--keep` and two keepers have good copies. A finished copy is removed only if two are whole.
The agent first rewrites the entry, which fails the commit of an attempt that was merely slow. Copies of a run that is not archived at all are left, since they may be all that there is.

Test: `an_unfinished_copy_is_removed_once_the_run_is_archived_elsewhere` in `agent/src/archive/simulation/cases.rs`.
