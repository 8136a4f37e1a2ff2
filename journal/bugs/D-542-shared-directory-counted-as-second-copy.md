# D-542 A keeper was replaced by a machine that shared the other keeper's directory, and then deleted the only second copy

Status: fixed.

A tester of the fleet found it, in the fix of D-470. Seven agents shared an archive directory, and the eighth, a keeper, was away for some time. One of the seven took its place and copied nothing. The eighth returned and removed its copy as unused. One damaged file then cost the record of a violation.

Only the first save asked whether two machines share a directory.

A new copy now goes first to a machine that does not already see the manifest. A keeper is taken off the list only by a keeper with a whole copy that has seen, by a probe file, that another whole copy is in another directory. So the one that was away is still a keeper when it returns.

Tests: `a_keeper_that_was_away_keeps_its_copy_if_the_others_share_a_directory` and `a_lost_copy_is_replaced_in_another_directory_if_any_machine_has_one`, in the archive's simulation.

Cost: up to 64 more reads when a copy is replaced. A fetch no longer shortens the list of keepers, which waits for a keeper's next round. If all machines share, a lost keeper stays on the list.
