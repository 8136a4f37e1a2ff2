# D-191 A script can count without one of its overlaps, if the nemesis stalls during an action

Status: open.

A script pauses n1 from 0 to 1.5 s, restarts n4 from 0.1 to 0.6 s, and kills n2 from 0.9 to 1.3 s. If the nemesis stalls for 1.7 s during the restart, n1 is resumed before n2 is killed, and the run is valid.
The result's `combinations` lists only the overlaps that occurred.

Since [N-12](N-12-stall-merges-steps.md) no heal waits for a step that follows an unfinished action, because the action may be waiting for that heal. The nemesis can't tell such an action from one that is only late.

No fix has been tried. An episode of a script that is not optional could be retried if it lost an overlap and the nemesis had stalled in it.

The test is `known_bug_d_191_a_stall_during_an_action_keeps_the_overlap_of_a_later_step` in `nemesis/tests/tolerance`.
