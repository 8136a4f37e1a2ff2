# Y-301 A fixed bug stayed known to `run --against`

Status: fixed.

An independent tester found it. A plan shipped no file, `main` lost writes, and a later `main` passed. A commit brought the bug back, and `run --against main --allow-known` exited with 0.

Runs with one name were summed if their digests of shipped files were equal, and two absent digests are equal.

With nothing shipped, only the latest run or batch now stands for the name, as only the latest hunt does. The tester also suspected that the passing seeds of a batch that failed against its own name would become that name. No run of such a batch counts now.

Tests: `runs_that_ship_nothing_are_one_build_only_within_a_batch` and `no_run_of_a_batch_that_failed_against_its_own_name_stands_for_it` in `cli`.

Cost: separate runs of one installed build are no longer summed, so a rare failure that only an earlier one showed counts as new.
