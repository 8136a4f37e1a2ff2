# B-411 One group's upgrade counted for all

Status: fixed.

An independent test of the operator's tools found it. Two groups each had two `builds`, and the second group's new build could not start. In 3 runs of 8 only the first group was upgraded, and the run passed.

An action was owed once, by its name.

Each declared action is owed to each group that has it, unless the group is exempt from `action`. The first round aims it at each of them, so a short run does not miss one by chance. Making that up at the load's end was rejected: no member is removed while a disk is damaged, and some stores never repair one. An action journals the nodes on which it was carried out, so one that was abandoned half way counts only for those.

The test is `an_action_is_owed_to_each_group_that_has_it`. The cost is one more episode in the first round for each further group and action.
