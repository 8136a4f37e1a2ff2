# G-212 A saved plan took its run's own `disks` folder for its saved disks

Status: fixed.

An independent test of the fix of G-168 found it, and that fix had caused it. A run started from a folder called `disks`, and its saved plan was refused.

A saved `start_from` is a bare name, and any folder of that name beside the plan replaced the shipped one. A run has a `disks` folder of its own.

Such a folder replaces the shipped one only if it has a `keys.json`.

Test: `a_saved_plan_does_not_take_its_runs_own_folder_for_the_disks_of_that_name`, which failed before the fix.
