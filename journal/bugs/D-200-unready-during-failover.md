# D-200 A store that served but was not ready passed if its limit ended while there was no nemesis

Status: fixed.

With `serves = "all"`, a store that answered every request but was not ready until 3 s after `ready.heal` passed if the nemesis was being replaced then. With a nemesis it is a store failure.
[F-2's fix](F-2-failover-restarts-limit.md) let service stand in for readiness. But a Kafka broker serves while its replicas are out of sync, and a plan's `readiness` command may ask for anything.

Making each such run `invalid` would break the promise that a run survives the loss of any one role, since a failover can outlast a limit of a few seconds. So drivers 0 and 1 now watch the nemesis's note of its wait.
From half of the limit on they check readiness as the nemesis does, and note a success within the limit in the coordination store (`driver/src/readiness.rs`). A successor that finds the limit over needs that note, or the run is `invalid`.
The rule is the same for `serves = "leader"`, where such a run was always `invalid` and can now pass.

The test is `a_store_that_serves_must_also_have_been_found_ready_within_its_limit` in `nemesis/tests/recoveries`. It replaces one that required the pass. With real drivers, `runs roles::` has the control
`a_store_that_recovers_in_time_passes_although_no_nemesis_saw_that`, and `cheats clients::` has `as_root_a_store_that_serves_but_is_not_ready_does_not_pass_although_no_nemesis_saw_that`.

Cost: two more watchers of one key, and up to two more copies of an adapter's program while a store takes over half of its limit to be ready.
