# K-501 A bit flip excused a node's aborts even after a restore

Status: fixed.

The exposure to corruption ends at the repair, and a store that never repairs has none. A restore replaces every disk, and did not end it, so any later abort of that node passed.

A wipe now clears the node's record of damage, so each later exit says that it read none. The test is `a_restore_leaves_no_damage_that_could_excuse_an_exit`.
