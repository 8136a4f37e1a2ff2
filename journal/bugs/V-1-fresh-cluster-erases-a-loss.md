# V-1 A fresh cluster erased a lost transaction

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. A test of the promises found it too (B-101). A store dropped an acknowledged transaction under `snapshot-isolation`, and the final reads missed it. The host then killed a node, and the run passed on a fresh cluster.

`invalid` meant both "too little was tested" and "something suspicious was seen", and reasons were strings. A harmed segment dropped each reason whose text was also in the list for too little load, and that list had all of a model's reasons.

Each reason gets its class where it is made, a shortfall or a suspicion, and a later segment makes up only for shortfalls. A reason in an older result has no class, and is never dropped.
The same sorting by text made two correct runs invalid: [V-11](V-11-check-and-fresh-cluster.md) and [V-14](V-14-unaudited-fault-in-a-harmed-segment.md).

Some reasons have either class. Missing final reads are a shortfall in a run that was cancelled, and otherwise a suspicion. Too few successes are a suspicion from 100 refusals on, unless the cluster was harmed within `store.ready.heal` of its start.

A wrong guess: that the verifier needed no change. It counted a segment's reasons, and allowed only one to be dropped.

Cost: a harmed segment of a correct log or watch store that can't finish its final polls makes the run `invalid`. Before, it only lost its time.

Test: `a_fresh_cluster_makes_up_for_shortfalls_and_for_nothing_else`, in `verdict/tests/golden`.
