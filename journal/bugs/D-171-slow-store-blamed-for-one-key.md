# D-171 A correct store that was overloaded could get a store failure for one key, even one that was hardly tried

Status: fixed.

On saturated cores, etcd answered 5 to 60% of all requests within the timeout. One run of `examples/etcd.toml` ended with "no read of k754 succeeded within 30s", although the record has no request for that key for 28 of those seconds.
In a run of `examples/etcd-lock.toml`, 86% of all acquires timed out, and the key that was blamed had 10 tries.

A key's limit ran from its first failure, whether or not the key was tried again, and a retry went only to a lane that was not suspect. And with 32 keys waiting in each driver, some key fails all its tries by chance when most requests fail.

A driver now compares a key's failures in the last `ready.heal` with its other requests of the same kind, by Fisher's exact test (`driver/src/chance.rs`). The store is blamed only if chance is below one in a million. That takes 3 failures
if 200 other requests all succeeded, 22 if half of them did, and 178 if a tenth did. Requests for keys that were already failing are left out of the comparison, or a dead shard's retries would excuse it. If no other request of the kind succeeded, as when the key is
its driver's only one, all kinds are compared. So they are if none failed, since a rare kind has too few successes: at 100 operations a second and a limit of 4 s, a topic's 11 refused commits stood against 4 of
other topics, and a store failure was only `invalid`. A driver that has had no success at all for a whole limit needs no test. The final reads use the same rule, unless that kind of request has failed for every key for a whole limit.

A key that misses its limit still rules out a pass, and the nemesis journals that at once. If the key's failures may be chance, the nemesis waits for up to one more limit and one timeout, for any key to fail often enough. Otherwise the run is `invalid`.
The nemesis keeps the first such key that it sees. It used to look again, and a report in between could have left the run with neither a failure nor a reason to be invalid.

So that a dead key gets those tries, a driver's oldest key goes first once it has used a quarter of its limit. It then gets half of a group model's retries, and in the other models it may take the place of a probe of a suspect node.
While its failures may be chance, each is followed by a retry, up to 100 a second. At 10 a second, a store with nine shards of ten read-only could not be told from an overloaded one.

The tests are `as_root_a_store_that_is_slow_for_every_key_is_not_blamed_for_one`, `a_key_that_misses_its_limit_is_blamed_only_once_chance_is_ruled_out_and_never_passes` in `nemesis/tests/recoveries`, and
`a_final_read_that_keeps_failing_may_be_chance_if_most_others_fail_too` and `a_rare_kind_that_fails_for_no_other_key_is_compared_with_all_requests` in `driver`. The controls are the tests of dead shards of [M-3](M-3-read-only-shard.md) and [C-9](C-9-dead-queue.md), which are unchanged.

Cost: a dead shard in a store that also fails most other requests is now `invalid`, and so is one that holds nearly all of very many keys, or most of them if its requests hang. So is a shard whose requests hang past the limit and then succeed, if `workload.timeout` is longer than that.
So may be a group model's dead shard if a driver sends only about 40 requests in one limit. What was left of the false blame is [D-340](D-340-overload-in-bursts.md).
Each operation of the load costs two more searches of 32 keys. `DriverReport` has a new field.
