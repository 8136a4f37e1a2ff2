# D-653 A fetch's verdict lacked the violations that only an unfinished result had

Status: fixed.

The author of D-651's fix found it while trying to break that fix. The controllers were lost while the run was being saved, before their copies of the confirmed violations had those of the last analysis. The fetch's verdict was `incomplete` with no violated key, and the result under `superseded/` had 3.

A record with no manifest shows no violation again, so that verdict had only those that were confirmed during the run.

A fetch that reaches a verdict now adds the violations of the results under `superseded/`. The rules that excuse a store apply to them as to the others.

Test: `as_root_the_violations_of_a_result_that_was_never_finished_outlive_the_tester`.

Cost: none.
