# X-109 A record was sealed short of what its disks had

Status: fixed.

An independent tester found it. All of a fleet run's roles were killed. The attached command sealed the record with no recorder alive, and about a quarter of the operations were in the fetched folder but in no check or export.

A stream whose recorders don't answer is closed as *unproved*, at the last position that was published. Readers stop at any closure.

The command now keeps its manifest only if that proves every end. Otherwise the record is read to the end of its files and judged as a prefix, as `fleet fetch` would.
A controller that outlives the recorders had the same mistake. It now moves each unproved end to the last frame in the files that it has gathered, and checks those by itself. The rest stays a gap.

Readers could have gone on past an unproved end instead. But the counts of an old result would then disagree with its own record.

Tests: `an_unproved_end_is_moved_to_the_last_frame_on_disk_and_stays_a_gap` in `record`, and `as_root_a_command_seals_no_record_whose_recorders_are_dead` in `e2e::fleet`.

Cost: the outcomes after an extended stream's last exchange of clocks are unknown, since the closure's stamp may be earlier than they are.
