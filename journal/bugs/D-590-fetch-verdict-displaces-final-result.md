# D-590 A verdict that a fetch had reached displaced the controller's final result

Status: fixed.

A tester of the fleet found it, in the fixes of D-472 and D-541. The leader had written a result, `violation` with every key decided, and had not archived it. etcd was rebuilt while the leader's machine was away, and `fleet fetch --archive` archived an `incomplete` verdict of its own. A second one, after the machine's return, filed the leader's result under `superseded/`, and the machine pruned the run. The archive then said for good that the run had ended with no final result, with 277 of 281 keys unknown.

A fetch looked for the machine with the final result only if the folder had no result at all.

It now also looks, among the machines that the archive lacks, if an earlier fetch reached the folder's verdict. That machine's result, facts and evidence then replace the fetch's. Once etcd has lost the run, a result still counts only if it is the only one, and another machine's under `superseded/` now counts against it.

Test: `a_controllers_result_replaces_the_verdict_that_a_fetch_reached_without_it`, in the archive's simulation. Two tests beside it show which results must not be replaced.

Cost: none. An archive that already has the final result under `superseded/` is not rearranged.
