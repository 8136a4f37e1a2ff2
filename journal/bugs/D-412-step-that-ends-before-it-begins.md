# D-412 A script was accepted although a step ended before it began, or waited for its own end

Status: fixed.

A review of the code found it. A step's `until` was compared with its `at` only if both counted from the same moment, and the time of `STEP.end` was taken to be that of its `until`, although a step ends only after its `at` too.
With `at = "a.end + 500ms"` and `until = "100ms"`, the steps that followed were planned too early, and another step's heal waited 30 s for their overlap in each attempt. With `at = "a.end"` in step `a` itself, the script never ended.
Neither could give a pass that was not earned.

A plan is now refused if a step's `at` waits for that step, through any chain of cues. A script that is not optional is also refused if an `until` comes no later than its `at` however long the waits take.
Of 1,500 random scripts that these rules accept, two still hung in the nemesis's simulation: a step waited for the heal of one that seemed earlier, and that was waiting for its end. `Script::gap_between` no longer orders such a pair.

The tests are `a_script_is_refused_if_a_step_ends_before_it_begins_or_waits_for_its_own_end` and `a_step_does_not_wait_for_the_heal_of_one_that_waits_for_its_end` in `nemesis`.

Cost: a plan with such a reversed step, which held its fault for as short a time as could be, is now refused.
