# D-215 A correct store was invalid if a wipe was drawn before a declared change of members

Status: fixed.

In the nemesis's simulation, a plan had the kinds `wipe` and `action`, and a store that does not repair its disks. With some seeds the run was invalid, since `remove-member` "was never carried out".

No member is removed while a disk is damaged, and such a disk stays damaged. The first round was shuffled with no regard for that.

If the plan declares a change of members, the first round now has its damage last. Damage also joins no episode that changes members, which a first attempt had missed. The cost is that a seed gives such a plan another schedule than before.
A plan's own script that damages a disk still comes first.

The test is `the_members_are_changed_before_a_disk_is_damaged_for_good` in `nemesis/tests/actions`.
