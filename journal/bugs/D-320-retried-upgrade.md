# D-320 A script counted as an upgrade under a fault, although only a plain restart had met that fault

Status: fixed.

A script upgraded n1 while n2 was paused. In the nemesis's simulation the pause did nothing at first, so the script was retried. n1 already ran the last build, so the retry's `upgrade` only restarted it. The run was valid, and listed both steps as confirmed,
though no upgrade had met a pause. An outage or the loss of the nemesis can void the first attempt in the same way.

An upgrade stays, and a store need not survive a downgrade, so the nemesis can't repeat it. The run is now invalid if the attempt that did upgrade the node lacked a fault that the script lays over the upgrade.
A retry for any other step still counts, and so does one of a script that also downgrades the node. Optional and drawn scripts owe no overlap.

Cost: on a shared host about 1 fault in 100 is unconfirmed, and one that was to overlap an upgrade now costs the run.

The test is `a_retry_that_only_restarts_a_node_does_not_make_up_for_a_fault_that_its_upgrade_missed` in `nemesis/tests/actions`, with those two controls.
