# Y-310 `shrink --measure` needed files that it does not run

Status: fixed.

An independent tester found it. Once the checkout's copy of a shipped file was gone, `shrink --measure` exited with 2, although it runs only the copies in the run's folder.

It loaded the run's plan and its own draft as a user's plan is loaded, which looks for each shipped file. It now takes what loading would find from the run's pinned inputs. The plan that it writes gets no link to those copies, or `hunt --confirm` would test the old build.

Test: the last step of `a_plan_with_no_rate_gets_one_from_the_kept_programs_although_the_fix_has_been_built`.
