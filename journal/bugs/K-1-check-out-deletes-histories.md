# K-1 `faultline check FILE --out DIR` deleted the user's histories, and could turn a failed night green

Status: fixed. Also reported as C-7.

The check cleared its folder of whatever an earlier check might have left, without asking whether a check had made the folder. In a Jepsen store folder it deleted
`history.edn`, and every `*.bin` and `*.jsonl` under `evidence/`. In the folder of a failed batch it replaced `junit.xml` and `summary.md` with passing ones.

Every command now claims its folder through `cli/src/claim.rs`, which marks it with a file named `.faultline`. A check takes only a folder that is new, empty,
or marked by a check of a file. The marker also has the size and the time of the copy of the history. So even in its own folder a check refuses, with exit code 2,
to replace a history that it did not write, unless that is its input, or to touch other evidence than its own. Two other commands overwrote files that they had not made:
`faultline report DIR` now refuses to replace somebody's `index.html`, and `shrink --out` any file but an earlier shrunk plan.

The cost is that a folder from an earlier version's check has no marker, and must be removed before its name is used again.

Tests: `a_check_replaces_no_file_that_a_check_did_not_write` and `a_report_replaces_only_its_own_index` in `e2e/tests/tools/folders.rs`.

At first a history that the user had put in a check's folder, and checked there, counted as the check's own copy from then on. A later check of another file replaced it.
It now stays the user's. The test is `a_history_that_was_checked_where_it_lies_is_still_the_users`.
