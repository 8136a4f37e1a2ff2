# B-215 A slow run's headline was a bare pass after a fresh cluster

Status: fixed.

An independent test of the verdict found it. The run's median was 246 of the plan's 700 op/s, and only its last segment was quick.

The headline was the last segment's. It is written again after the segments are joined. Medians can't be added, so the rate is still that of the segment whose load counts for longer.

Test: `the_headline_and_the_notes_of_a_pass_cover_every_segment`, in `verdict/tests/golden`.
