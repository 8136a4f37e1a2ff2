# J-11 A full disk excused the exits of a node that had not noticed it

Status: fixed.

A review of the design found three cases in what [D-451](D-451-unnoticed-full-disk.md) left.

- A node that died in an outage was created again with a sound disk, and kept the excuse until 10 s after a later heal. The nemesis logs `Recreating`, which ends it.
- One unanswered probe left every node of the fault excused. Each node is asked alone, for up to 3 s. What a machine knew that stays silent can't be had.
- A store that polls its free space has seen the full disk, and may rightly stop for it. Whether that is why it aborted can't be known.

The tests are `a_node_that_is_created_again_has_not_noticed_a_full_disk` and `a_lost_question_does_not_make_a_node_aware_of_its_full_disk` in `nemesis`. The cost is one new event.

Each new test was seen to fail with the fix taken out.
