# X-502 A baseline took its episodes from one hunt and its failures from another

Status: fixed.

An independent tester found it. A long hunt and a short gate of the same files were recorded as `main`. The next gate of those files was stopped for a higher rate: "3 of 3 episodes, and before in 3 of 59".

A coordinator's successor may record a hunt again, so the counts were not summed. The entry kept the larger number of episodes, the later hunt's failures, and the lower pace.

The entry now lists when each of its hunts began. A hunt that is not listed is added in full, and one that is changes nothing. The pace is that of the hunt with the most episodes. A hunt of other files replaces the entry, unless a later one is in it.

Tests: `hunts_of_the_same_files_are_summed_and_any_other_replaces_them` and `a_hunt_is_recorded_once_and_never_over_the_other_files_of_a_later_one` in `hunt`. The first replaces the test of [G-335](G-335-second-hunt-replaces-a-builds-failures.md).

Cost: up to 200 times in each entry. An entry that an earlier build mixed stays so until other files replace it.
