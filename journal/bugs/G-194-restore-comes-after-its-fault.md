# G-194 The reads before a restore put it off until the fault that it was to meet had been healed

Status: fixed.

An independent test of the verdict's fixes found it. It came from the fix of [W-31](W-31-restore-hides-other-losses.md). A script restored 0.5 s into a partition of 3 s, and a store that restores nothing while it is cut off passed.

A restore waits for no reads while another step of its episode is in force or yet to come.

The tests are `a_restore_waits_for_no_reads_while_another_step_is_in_force` in the nemesis's simulation, and `the_keys_count_as_read_only_if_all_were_and_an_urgent_restore_waits_for_none`.

Cost: such a restore hides what other faults have lost since its backup. Those faults don't count.
