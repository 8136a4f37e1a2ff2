# X-701 A simulated run used a changed build with no warning

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** After a rebuild, `shrink` tested the new build, and advised more time.
- **Cause.** The controller warns, and in a simulation its warnings go only to the supervisor's log.
- **Fix.** The command gives the same warning once it has pinned the files.
- **Test.** `a_saved_plan_warns_of_a_shipped_file_that_has_changed`.
