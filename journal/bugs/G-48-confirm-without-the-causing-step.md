# G-48 `--confirm` confirmed a fix with runs that never had the failure's cause

Status: fixed.

An independent test of the operator's tools found it. A new build kept the bug, and only reworded the log line that the shrunk plan's second kill waits for. `hunt --confirm` exited with 0 in 2 tries of 3.

A shrunk plan's scripts are optional, so a run passes although a step's event never occurs. Every pass counted towards the confirmation.

A run counts only if each event and each step of each script occurred in one of its episodes. Otherwise another seed takes its place. If as many runs as the fix needs have all missed a step, the hunt ends as `invalid`, and names the step.
The first fix looked only at the steps, and the unfixed build was still confirmed: a step that names its node is injected when the wait for its event times out.
Making the scripts required would have changed how their steps are timed, and made a correct build `invalid` whenever one run missed a rare event.

Test: `a_run_that_missed_a_step_of_the_shrunk_plan_confirms_no_fix`. It covers the counting, and not how a run's journal is read.

Cost: a plan with a rare step needs more runs. One with a step that never takes effect, as an unfinished shrink may leave, confirms nothing until that step is removed.
