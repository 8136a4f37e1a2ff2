# G-92 A SIGHUP that the store survived excused a later exit

Status: fixed.

An independent test of the verdict's fixes found it. A store took the host's SIGHUP as a reload, exited with 0 by itself 6 s later, and passed: the fix of G-13 let a SIGHUP or a SIGQUIT account for any orderly exit.

Each accounts only for a death by that signal. The test is `as_root_a_sighup_that_the_store_survived_does_not_account_for_its_exit`.
The cost is that a store which answers the host's SIGHUP or SIGQUIT by exiting with 0 is said to have crashed, as before G-13's fix.
