# L-802 A plan with `faults.first_start` could pass with no crash in the first start

Status: fixed.

- **Found by** the cheat `schedule/first-start-is-not-atomic`. A store that refuses to start from a half-formatted disk passed, and no node had been crashed.
- **Causes.** A plan that only kills got a plain disk, where file operations are not seen. And a start with fewer steps than were drawn was left alone.
- **Fix.** Such a plan gets the FUSE disk. If no node reaches its step, the cluster is [set up again](../first-start.md) with an earlier one, and after four starts the run is `invalid`.
- **Tests.** `a_start_with_few_steps_is_crashed_all_the_same`, `a_start_that_can_never_be_crashed_earns_no_pass` and `the_third_start_crashes_at_the_first_step_of_any_sort`.
- **Cost.** 3 s and a set-up for each start that is too short.
