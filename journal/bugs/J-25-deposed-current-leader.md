# J-25 A step for `current-leader` may be late, or fall on a deposed leader

Status: cannot be fixed.

A review of the design listed it. The tester knows who leads only from the adapter, which names one node and no term. A node that wakes from a pause and still claims to lead gives the same answer as one that has been elected again.

Only time tells them apart. So a step must either wait, and may miss its moment, or not wait, and may fall on the deposed node: that happened in 7 episodes of 25 ([D-551](D-551-current-leader-was-deposed.md)).
No finite wait excludes an adapter that names a deposed leader for longer. The step does not wait where the node can't have been deposed ([D-665](D-665-fault-after-a-short-kill-delays-the-next.md)), or directly after a `leader-among` or `leader-outside` event.

An independent review found that this argument does not hold for a store with terms, such as etcd. Its adapter could name the claimant with the highest term. That is untried, and is among [the leads](open.md).
