# D-191 A script counted without one of its overlaps, if the nemesis stalled during an action

Status: fixed.

A script paused n1 from 0 to 1.5 s, restarted n4 from 0.1 to 0.6 s, and killed n2 from 0.9 to 1.3 s. The nemesis stalled for 1.7 s during the restart, n1 was resumed before n2 was killed, and the run was valid.
A restart that was merely slow did the same. So did a stall between steps that count from different moments, such as the script's beginning and an election.

Since [N-12](N-12-stall-merges-steps.md) a heal waits for the steps that overlap its own, but nothing checked that the wait had worked. It left out a step that follows an unfinished action, which may be waiting for that heal, and it ends after 30 s.

Each heal of a plan's script that is not optional now records the steps that have not had half of their planned overlap, whatever the reason. Such an episode is retried, and the run is invalid if the fourth attempt misses one too.
A retry's heals also wait behind an action, so a slow action costs one retry. The check uses the same clock as the wait, so an overlap of 1 ms in a saved schedule is not retried for the clock's error.
`Script::overlap` follows cues through events and other steps.

Two overlaps are not owed: one in a script that the scheduler drew, and one of a step that `store.tolerates`, or a fault that it would hide, leaves no room for.

At first that second exception was too narrow, and a correct store's run was invalid after four waits of 30 s. It missed a step that is cued by one with no room, and a step whose room was being freed when a third took it.
Both are now covered. Of 4,000 random scripts with chains of cues, 9 still had such a wait in the simulation, and each of those has a step whose `until` comes before its `at`.
A retry can't repeat an upgrade, which is [D-320](D-320-retried-upgrade.md).

Cost: a script whose action needs a heal, and whose next step is to come before that heal, can't be run as written. It passed without that overlap, and is now invalid. `a_heal_does_not_wait_for_a_step_that_its_own_fault_holds_up` had such a script, and
expected a valid run. It now expects the first attempt to be on time and confirmed, and to name the overlap that it lost. Format: a journal's fault has `missed_steps`, if there are any.

The tests are in `nemesis/tests/tolerance`: `a_stall_during_an_action_keeps_the_overlap_of_a_later_step`, `a_slow_action_costs_a_retry_and_not_the_overlap_of_a_later_step` with the controls,
`a_stall_keeps_the_overlap_of_steps_that_count_from_an_event`, `a_run_is_invalid_if_every_attempt_loses_an_overlap`, and `no_stall_costs_a_script_an_overlap`, which draws 100 scripts and stalls. The two `no_overlap_is_owed_` tests show the exceptions.
