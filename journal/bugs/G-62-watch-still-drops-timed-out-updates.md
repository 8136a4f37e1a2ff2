# G-62 With `compact = false`, a watch can drop an update that timed out

Status: open.

An independent test of the fixes of the models found it. A watch store applies timed-out updates and drops their events. It passes if they only delete, although reads showed 9 and 5 of them. It also passes with puts if `compact = false`, which the journal admits.

What it takes: A timeout.

Where the cause is: check/checker/src/watch/reads.rs:25-31 takes only the values that a read has; run/driver/src/workloads/watch/final_read.rs:96. Line numbers are those of the build that was tested.

The case of deletes is fixed: rule 10 covers a delete that a read shows, which `an_unknown_update_that_a_read_shows_owes_its_events` tests. The other needs a read of the keys, which an adapter for a store with no compactions need not answer, and no fix of it has been tried. [Its test](../../tests/known-bugs/model-fixes/known_bug_g_62_watch_still_drops_timed_out_updates.py) is expected to fail.
