# G-102 After a restore of etcd, an archived run that had lost a file was neither listed nor repaired

Status: fixed.

An independent test of the fixes of the fleet found it. An archived violation had lost one log on both keepers, and never got its entry back after a restore of etcd. So two lost copies, far apart, lost it.

A keeper recorded a run again only if all its files matched the manifest, since nothing else showed that the manifest was undamaged.

It now also does so if every file that is left matches, or if no other holder's manifest matches more of them (`agent/src/archive/adoption.rs`).
To accept every partial copy would be simpler, but a manifest with a damaged hash would then replace the good one of a keeper that is away.
For that reason a copy that disagrees with its manifest still waits while no other holder answers: nothing shows which of the two is wrong.

Tests, in the archive's simulation: `a_run_that_has_lost_a_file_and_its_entry_is_repaired_again`, which failed before the fix, and `a_manifest_with_a_damaged_hash_is_not_adopted`.

Cost: a partial copy with no entry is hashed twice.
