# C-17 An error in a batch hid an earlier violation, and the index showed only passes

Status: fixed.

If a later run could not start, the batch exited with that error's code, printed only the error and sent no webhook, although an earlier run had a violation. The index listed only the folders
that existed, so it said "1 of 1 passed" of a batch or a hunt that had ended early.

Once any run has a verdict, the error goes to stderr and the batch concludes as usual, with the other runs invalid. A batch or a hunt keeps `not-run.json` in its folder for as long as some run has no
verdict, and every index lists those runs. The file is written before the first run, so it is also there after `kill -9`.

Test: `an_error_hides_no_earlier_verdict_and_every_index_lists_the_runs_that_it_prevented` in `e2e/tests/tools/batch.rs`.
