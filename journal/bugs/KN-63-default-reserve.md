# KN-63 The default reserve is too small for a night

Status: open, with a smaller effect.

A review found it in the manual, which asks for a reserve of a seventh more than a night's record, where the default is at most 5 GiB. So the archive can take the room that the next night needs, and that night then waits for a machine.

A run is now archived by preference on machines that will still have the room that it needed. So no machine is put out of use for such runs while another could have taken the copy.
Once no machine has that room, the archive still takes it, unless `--reserve` is set.

A larger default was not chosen. A tenth with no cap refuses every archive on a disk that is nine tenths full. And a run that no machine will archive stays on its machines, where it takes more room than its archive would.

Tests: `a_machine_that_would_keep_room_for_the_next_run_is_a_better_keeper_than_one_that_has_staged_this_one`, and for what is open `known_bug_kn_63_the_default_reserve_of_a_large_disk_holds_a_night`, both in `agent`.
