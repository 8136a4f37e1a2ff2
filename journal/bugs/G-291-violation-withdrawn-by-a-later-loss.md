# G-291 A violation that had been shown was withdrawn for a node that was lost afterwards

Status: fixed.

`as_root_violations_before_and_after_an_incident_both_stand` found it, by failing about once in 35 runs. It kills a node just after a violation is saved, and the first segment's violation was then withdrawn.

The loss of a node is dated from the last time that the nemesis saw the node, and the nemesis polls every 500 ms. A host's problem is likewise dated from the last check of its health, once a second.
A violation that was confirmed since that poll seemed to follow the loss, which excused it.

Before the leading controller has a new failure saved and shown, it now has the nemesis ask after every node, and checks the health of their machines. The nemesis commits the time, so a successor dates no loss before it either.
The controllers' copies wait for the leader's request, for up to 5 s, so that they too hold only what a later incident can't excuse.

Dating the loss from the node's last reply in the record was rejected: an adapter may follow a redirect, so a reply does not show which node gave it. A shorter poll would only narrow the window.

That fix left three races. The nemesis dated its sighting by its own lower bound on the time, which a wide skew could put before the violation. A sighting that failed was taken for one that had succeeded.
And the test waited only for the copy, which is also saved without a look. Now the controller takes a stamp of the reference clock and passes it on, a look that fails is repeated, and the test waits for [the mark](J-52-excuse-lost-with-etcd-and-the-record.md) that it succeeded.

Tests: `no_nemesis_dates_the_loss_of_a_node_before_a_sighting`, `a_violation_that_a_status_has_shown_is_not_excused_by_the_loss_of_a_node` in the controller's simulation, and the test above.

Cost: a violation is shown one round of calls to the agents later, and up to 5 s later if a machine or the nemesis is silent. A violation that is still unsaved is only in etcd and the record for that long.
