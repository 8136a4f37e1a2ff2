# D-170 A power loss that destroyed data was reported as never reached, and left out of `schedule.toml`

Status: fixed.

ZooKeeper lost acknowledged writes in a run of `examples/zookeeper-all.toml`. The power loss that caused it hit a node that had just exited, and lasted 110 ms, so no request overlapped it. The result said that the store never reached it,
and the schedule lacked it, so a replay or a shrink could not find the bug again. The verdict was right.

A fault of an optional script that misses the load counts for nothing. The nemesis recorded that with the flag for a fault that did nothing, and replaced its evidence.

Such a fault now has a mark of its own, `is_forgone`. It still counts for nothing and is listed in `faults_not_reached`, but with what it did, and it is a step of `schedule.toml`. The report's timeline draws only the faults that count.

Cost: a replay retries such a step up to three times if it misses the load again. If it always does, and no other step has its kind, the replay can't pass: it is `invalid`, unless it finds a failure.

The test is `a_fault_that_took_effect_and_met_no_request_keeps_its_evidence_and_is_in_the_schedule` in `nemesis/tests/runs.rs`.

The fix made `the_saved_schedule_runs_the_same_faults_again` fail by chance: a kill of 25 ms met no request in the first run, and was rightly replayed. The test now expects such a fault in the replay too.
