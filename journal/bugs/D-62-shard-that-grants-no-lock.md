# D-62 A shard that answers `busy` to every acquire after a heal passes

Status: open.

After a restart, one lock in three was never granted again, with a `ttl` of 1 s and `ready.heal` at 8 s, and the run passed. `busy` is always legal, and a driver takes it to mean that [the shard serves](M-3-read-only-shard.md).

A correct store may extend a lease, for example at each election, so the model has no time by which a held lock must be free. A lock that no acquire can have taken has no such excuse, so a driver could count it as waiting until it is granted.
That has not been tried.

The test is `as_root_known_bug_d_62_a_shard_that_grants_no_lock_is_a_store_failure`.
