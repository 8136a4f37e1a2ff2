# F-12 A damaged copy of an archive was never restored

Status: fixed.

One copy lost its `record/`. A fetch succeeded from the other copy and repaired nothing, and after the loss of that other machine the run was gone. Even a wholly lost copy was restored only by a whole fetch.

Only manifests were counted, and nothing ever read the second copy. Each keeper now checks its copy against the committed manifest, and takes what is missing or damaged from the others (`agent/src/archive/keeper.rs`).
Once in each `--keep` it checks the names of both copies, and it hashes its own once in 24 times that, or 168 times if it hosts a run. If a keeper has been silent for `--keep`, another machine makes a copy.
A whole fetch has both keepers hash their copies at once.

Protocol: agents have two new requests, `ListAttempts` and `RestoreCopy`, and may read each other's archives with the transfer `Replicate`.
Cost: a whole fetch waits until the keepers have hashed their copies. Each archived run costs each keeper about five reads of etcd an hour, and a read of its copy a day.

Tests: `a_damaged_or_lost_copy_is_restored_with_no_fetch` in `agent/src/archive/simulation/cases.rs`; `a_keeper_has_another_machine_replace_a_partner_that_is_gone` and
`a_run_is_pruned_only_once_archived_and_its_archive_survives_damage_to_one_copy` in `e2e/tests/fleet/archives.rs`.

Two changes to tests were checked independently. The last test freezes both keepers while it damages both copies, or one might restore the other in between. A restore needs a hash, a request and a write, so none fits in the delay of the signal.
The simulation does not delete a copy's folders once the other copy is trimmed, since no protocol could then keep them. `a_file_that_one_copy_has_trimmed_and_the_other_has_lost_is_named` covers that case.
