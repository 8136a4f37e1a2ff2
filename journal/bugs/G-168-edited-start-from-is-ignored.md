# G-168 A changed `start_from` in a saved plan was ignored

Status: fixed.

An independent test of the operator's tools found it. The run started from the first disks, so a release that drops the data of the named ones passed, in 2 tries of 2.

A saved plan lists its disks under `ship`, and `start_from` took any shipped folder with the same last name. That name is always `final`.

A folder that `start_from` names replaces a saved plan's shipped one. Only a bare name with no saved disks beside the plan refers to `ship`. A written plan that ships another folder of that name is refused.

Tests: `a_saved_plan_starts_from_the_disks_that_it_is_changed_to_name` and `no_shipped_folder_stands_in_for_saved_disks_of_the_same_name`. Both failed before the fix.
