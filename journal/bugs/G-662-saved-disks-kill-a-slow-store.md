# G-662 `tester.save_disks` killed a store that needed over 10 s to stop, and the next run blamed it

Status: fixed.

An independent test of the operator's tools found it. A store that wrote its data at SIGTERM, in 12 s, passed a rolling restart. It was then killed for its disks after 10 s, without a word, and the run that started from them lost 220 keys.

The controller had a limit of its own, where the nemesis allows `store.ready.heal` if that is longer. At the limit it went on as if the node had stopped.

Both now use `stop_timeout`. If a node still runs then, no disks are saved, and the run is `invalid` with the reason. The plan does not say that the store survives a kill of every node, so no later run could be judged from such disks.

Tests: `a_store_has_as_long_to_stop_for_its_disks_as_in_a_rolling_restart` and `the_disks_of_a_store_that_does_not_stop_are_not_saved`, in `e2e/tests/runs/saved_disks.rs`.

Cost: a store that ignores SIGTERM can save its disks only if its plan may kill every node.
