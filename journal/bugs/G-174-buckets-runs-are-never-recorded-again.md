# G-174 After etcd had lost its data, a run in a bucket was never listed again

Status: fixed.

An independent test of the operator's tools found it. Only a keeper gave a run its entry back, and a bucket has no keeper.

The fleet's first two machines by name now list the bucket once in each `--keep`, and record the latest finished attempt of each run that has no entry (`agent/src/server/upkeep.rs`). As for a directory, no machine prunes on that entry's word.

Test: `a_run_in_a_bucket_is_recorded_again_by_a_fleet_whose_etcd_is_empty`. It was not run before the fix, since it fails only by waiting in vain.

Cost: two listings of the bucket's runs, and two reads of etcd for each run, in each `--keep`. Two fleets with the same bucket and prefix list each other's runs.
