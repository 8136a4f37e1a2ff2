# D-62 A shard that answered `busy` to every acquire after a heal passed

Status: fixed.

After a restart, one lock in three was never granted again, with a `ttl` of 1 s and `ready.heal` at 8 s, and the run passed. `busy` is always legal, and a driver took it to mean that [the shard serves](M-3-read-only-shard.md).

Only one driver acquires a lock, so it can know that the lock is free: the lock is new or its last grant was released, and no acquire of it has had an unknown outcome. `busy` for such a lock now makes it wait, like a key whose write failed.
It is retried until it is granted, or until an acquire has an unknown outcome. At first that blamed a correct store if the answer to a grant was lost and `workload.timeout` was longer than `ready.heal`.
So the wait also ends once an acquire has been in flight for 500 ms.

That alone missed the bug in 1 run of 2. Each lock of the shard that was in use had been held, or had had an unknown acquire, when its node was killed, and the 2 s that the load had left made no new lock there in time.
So after the last heal, a lock that its driver knows to be free must also be granted and released before its final read. One that stays busy is [a store failure](C-9-dead-queue.md).

A deadline for a lock that may be held was considered and rejected. etcd extends every lease at each election, a lease that was granted while a clock was ahead outlasts its `ttl` by the jump, and an unknown acquire may take effect at any later time.
A store that keeps one such lease for an hour and one that keeps it for ever give the same answers in a run, so that stays [a limit](../../docs/results/limits.md#a-pass-can-hide-a-bug).

The tests are `as_root_a_shard_that_grants_no_lock_is_a_store_failure` and `as_root_a_retired_lock_that_is_never_granted_again_is_a_store_failure`. The controls are `as_root_a_restart_may_extend_every_lease_beyond_the_limit` and
`as_root_a_lock_may_be_held_by_an_acquire_whose_answer_is_on_its_way`.

Cost: two more calls in the final reads of up to about 1,024 locks for each driver.
