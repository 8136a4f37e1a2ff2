# D-650 After etcd was rebuilt, a machine's damaged files replaced both good copies of the archive

Status: fixed.

A tester of the fleet found it. A run was archived, and etcd was rebuilt before the machines had pruned it. One bit then flipped in the leader's own evidence, and one in its record. `fleet fetch` brought the damaged files and exited with 0. After `fleet fetch --archive`, the keepers removed both good copies.

There were two causes. With no entry, a fetch preferred the leader's folder, which has no hashes, to a finished attempt. And a keeper took any file of the same name for a copy, `result.json` excepted, because a log grows between attempts.

A fetch with no entry now takes a finished attempt first, and the machines only add to it. The machine that has the same result gives what the attempt lacks, as after trimming. A log replaces only one from which it has grown, and otherwise goes under `superseded/MACHINE/`. Only the logs and the report may differ in a copy that a keeper removes.

Tests, in the archive's simulation: `a_machines_damaged_file_does_not_replace_the_archived_one`, `a_log_is_replaced_only_by_one_that_has_grown_from_it` and `a_copy_is_kept_if_the_run_was_archived_again_with_a_damaged_file`.

Cost: a fetch with no entry names a file that no copy of the attempt has any longer, and fails, as one with an entry does. If no keeper answers, or if etcd names the result's machine and has no entry, that machine's files were still taken unchecked, until [D-712](D-712-no-keeper-no-hashes.md) was fixed.
