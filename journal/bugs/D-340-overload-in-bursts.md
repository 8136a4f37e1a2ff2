# D-340 A correct store that fails most requests can still get a store failure, if it fails in bursts or few writes are tried

Status: open.

This is what [D-171's fix](D-171-slow-store-blamed-for-one-key.md) leaves. Both cases were seen with the lock model, 200 operations a second and `ready.heal` at 4 s. Neither run should pass, but both should be `invalid`.

One store refused every request, but for 120 ms in each 1.5 s. The verdict was `store-failure`, "no write of k10 succeeded". The test of chance takes requests to be independent, and its baseline leaves out keys that are already failing.
With few keys, an outage then adds one failure for each key to the baseline, and dozens to the key that is tested.

Real etcd came close, with `examples/etcd-lock.toml --seed 102` on saturated cores. About 90% of a driver's acquires timed out, and the rest came in bursts, yet chance was ruled out for one lock with about 70 failures.
That run was `invalid`, and not a store failure, but not through this test.

The other store answered a random 85% of requests too late. A lock's write needs a grant first, so only 12 were tried within the limit, and all failed. The verdict was `store-failure`, "no write succeeded".
Only a key's failures are tested for chance, and not those of all writes, all reads or one node.

No fix has been built. For the first case, a key's failed retries could join the baseline once that key succeeds, which a dead shard's keys never do. So could every retry that timed out, at some cost to a shard that hangs. Counting at most one failure for each success of another key would be simpler,
but could not show a dead shard at a low rate.

The test, of the first case, is `known_bug_d_340_failures_while_the_whole_store_fails_do_not_single_out_a_key` in `driver`.
