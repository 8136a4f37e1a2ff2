# G-660 A node whose agent restarted during its restore started the store on the half-restored disk

Status: fixed.

An independent test of the operator's tools found it. The agent was restarted while the plan's `restore` ran, and a correct store got a violation.

Only the node's init knew that its disk awaited a restore, an `init` or a repair. A new init took any disk that was not new for a prepared one.

Init now keeps that in the file `preparation` beside a persistent disk. It notes the work before it begins, and its end before the store starts. A new init repeats an unfinished `init` or restore on an empty disk, and a repair on the disk as it is.

Test: `a_node_that_is_created_again_repeats_a_preparation_only_if_that_was_cut_short`, in the sandbox.

Cost: two or three small writes for each wipe on a fleet.
