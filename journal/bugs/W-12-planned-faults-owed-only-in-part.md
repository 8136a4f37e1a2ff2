# W-12 A run passed with only a part of the faults that its plan named

Status: fixed.

A review of the design found it, and listed six ways.

| The run passed with | Outcome |
| --- | --- |
| A kind of `"all"` that never took effect | One fault that was not reached, for any reason, left its kind out: a step that was skipped, one whose nodes another fault had stopped, or one that took effect and met no request. A kind is left out only if none of its faults took effect, and two or more were in place with nothing to act on. Kinds that act on any store, such as `kill`, never are. The nemesis tries each four times |
| A step that just over half of its nodes met | All must. The one exception is a disk fault that a majority of the store met, since the others have no quorum and may never write again. `crash-point` at `all` could otherwise never be met by a correct Raft store |
| A late fault that held for half of its time | That is the nemesis's timing, which has its own entry |
| Other faults that were not reached | Those are the search's own draws. Their kind is still owed |
| An optional script that did nothing | The plan says that it may, and the script's kinds are still owed |
| Later runs of a hunt that lack a kind | A hunt passes only if its first run, which owes every kind, was completed and passed |

The tests are `all_leaves_out_only_a_kind_that_had_nothing_to_act_on_more_than_once` and `a_step_that_only_a_minority_of_the_store_met_is_owed_to_all_of_its_nodes`, in the nemesis's simulation. Both failed without the fix.

Cost: with `scheduler = "rounds"`, each kind that a store never reaches takes up to three more episodes. A step on all three replicas of one shard of a larger store is `invalid` if the third never meets it.
