# D-340 A correct store that fails most requests could still get a store failure, if it failed in bursts or few writes were tried

Status: fixed.

This is what [D-171's fix](D-171-slow-store-blamed-for-one-key.md) left. Both cases were seen with the lock model, 200 operations a second and `ready.heal` at 4 s. Neither run should pass, but both should be `invalid`.

One store refused every request, but for 120 ms in each 1.5 s. The verdict was `store-failure`, "no write of k10 succeeded". The test of chance takes requests to be independent, and its baseline leaves out keys that are already failing.
With few keys, an outage then adds one failure for each key to the baseline, and dozens to the key that is tested.

Real etcd came close, with `examples/etcd-lock.toml --seed 102` on saturated cores. About 90% of a driver's acquires timed out, and the rest came in bursts, yet chance was ruled out for one lock with about 70 failures.
That run was `invalid`, and not a store failure, but not through this test.

The other store answered a random 85% of requests too late. A lock's write needs a grant first, so only 12 were tried within the limit, and all failed. The verdict was `store-failure`, "no write succeeded".
Only a key's failures were tested for chance, and not those of all writes, all reads or one node.

**Bursts.** A key must now fail a second test as well (`driver/src/outages.rs`). A driver keeps its outcomes in the order in which the requests were issued, since a timeout is known late, and cuts that order into gaps that each end
with a success. A key's failure counts in full only if no other key began to fail in its gap. The failures in any other gap count as the chance that the success which ended it went to another key, which is at least a half for one success.
This test must put chance below 1 in 10,000. A million was too strict: a read-only shard of the transaction model, whose oldest key gets a twelfth of the writes, reached only 10^-7. The bursty store's keys got as far as 10^-19 in the first test, and 10^-1 in this one.
Adding other keys' retries to the baseline was rejected: a key that is retried 100 times a second through an outage would still have hundreds of failures that count as independent.

**Few writes.** Each kind of request, and each node, now takes both tests in the place of a key (`driver/src/overload.rs`). If some driver has had successes and a tenth or more of its requests have failed, "no write", "no read" and "no operation on n2" are
blamed only once some driver has ruled chance out. Until then the run is invalid, and the nemesis waits for up to one more limit, as for a key. The tenth keeps the blame on a store that answers every write with an abort.
The key of a driver with no success at all also counts as unlucky then.

**The final reads.** With those fixes, 1 run in 7 of the second store was blamed for its last unread key, which had no other requests to be compared with. A final read must now also fail too often for the share of failures among
the tries of those that succeeded in the end.

The tests are `the_last_key_may_be_unlucky_if_the_others_too_succeeded_only_after_many_failures`, `failures_while_the_whole_store_fails_do_not_single_out_a_key`, `a_key_that_misses_every_burst_of_service_is_not_blamed` and those of `overload.rs` in `driver`, and
`no_write_no_read_or_a_silent_node_is_blamed_only_once_overload_is_ruled_out_and_never_passes` in `nemesis/tests/recoveries`.
The control is `a_dead_key_is_blamed_at_a_low_rate_among_other_dead_keys_and_if_the_store_also_has_outages`.
`an_overdue_part_is_retried_after_each_failure_until_chance_is_ruled_out` had all its other requests at one instant, 2 s before the first retry, which now shows nothing. Its load now runs throughout.

Cost: a dead key among others that keep beginning to fail needs 14 or more successes of its kind within one limit, or the run is `invalid`. Each operation updates six ordered maps of at most 65,536 entries. `DriverReport` and `Served` have a new field.

That left [D-415](D-415-overload-with-no-success.md) and [D-610](D-610-final-read-misses-bursts.md).
