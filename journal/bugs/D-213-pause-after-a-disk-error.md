# D-213 A pause that began as a disk error ended could make a correct store's run invalid

Status: fixed.

In the nemesis's simulation a node stopped at a disk error, as it may, and the next step paused it at the moment of the heal. The pause's hold kept the heal from starting the node, so there was nothing to pause, in each of four attempts.

A step that follows a heal by less than 100 ms waited only for that heal to begin. A pause that follows a disk error or a full disk now waits for it to end, which delays the pause by the node's start.

The test is `a_pause_at_the_end_of_a_disk_error_waits_for_the_node_that_the_error_stopped` in `nemesis/tests/tolerance`.
