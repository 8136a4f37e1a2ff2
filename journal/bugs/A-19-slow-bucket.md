# A-19 Large files were never archived over a slow link to a healthy bucket

Status: fixed.

Eight files were sent at once, each with eight parts of 10 MiB in flight. At 12.5 MB/s no part arrived within its 30 s. A deposit was also charged 10 MiB of its team's memory, and could hold 80.

A deposit now has one part in flight. That alone would move the failure to links under 4 MB/s, where eight parts take over the 20 s that a sender waits. So the sender has a window (`agent/src/archive/window.rs`), which begins at one part and opens to what the archive takes in 5 s.
Six files of 100 MiB are now archived at 12.5 MB/s. By calculation, the slowest link that works is now 0.53 MB/s. Bytes count as progress, so a failure late in a large file no longer stops the next machine from being tried.

Tests: `a_deposit_has_one_part_in_flight` and `a_slow_link_carries_one_file_at_a_time_and_a_fast_one_all` in `agent`.

Cost: one large file goes no faster than one connection to the bucket. That was not measured.
