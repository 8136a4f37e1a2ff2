# A-7 The group that holds the data met almost no fault, and the run passed

Status: fixed.

SeaweedFS keeps its objects on volume servers, which serve no client. They met one of a plan's seven kinds of fault, and the run passed with a note.
[L-1](L-1-sidecar-confirms-a-kind.md) made only the groups that serve owe each kind, because a plan can't show whether a silent group is a sidecar or the store's disks.

That guess favoured a pass, so it is gone. Every group owes every kind, but for `client-cut` where there are no clients and damage where none is tolerated. The nemesis already aims a missing kind at its group.

The cost: a plan that names a disk fault and has a sidecar with no files must now list that kind in the sidecar's `exempt`. With `kinds = "all"` it need not. The load lasts longer by the added faults.

Test: `every_kind_reaches_a_group_that_serves_no_client_unless_it_is_exempt`.
