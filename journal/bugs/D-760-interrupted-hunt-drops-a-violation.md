# D-760 An interrupt during a slow fetch made a fleet's hunt delete a violation

Status: fixed.

A tester of the operator's tools found it. A hunt's run had ended with a violation, and one SIGTERM came while its folder was being fetched. The hunt deleted the folder, named no finding, and exited with 5. The archive still had the run.

The signal ends the fetch after 3 s with an error, and the hunt took any error of a cancelled run to mean that it had found nothing.

The hunt now counts the fetched result if that shows a failure. If there is none yet, but the run's status had shown one, it keeps the folder and reports the error, which says how to attach to the run.

Test: `a_cancelled_run_that_had_failed_is_kept_although_its_fetch_was_cut_short` in `cli/src/hunt/mod.rs`, which fails if every error is dropped.
