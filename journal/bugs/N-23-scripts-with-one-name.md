# N-23 A step that was never reached was overlooked if two scripts shared a name

Status: fixed.

The runs of a script were found by its name, so a step of one script counted as reached if the same step of its namesake had been.

A script's runs are now its own turn of the schedule and, if it repeats, the episodes with that whole script. Equal names are not refused, since saved
schedules have them.

Test: `a_step_that_is_never_reached_is_named_although_another_script_has_the_same_name` in `crates/run/nemesis/tests`.
