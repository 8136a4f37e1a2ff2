# D-171 A correct store that is overloaded can get a store failure for one key, even one that was hardly tried

Status: open.

On saturated cores, etcd answered 5 to 60% of all requests within the timeout. One run of `examples/etcd.toml` ended with "no read of k754 succeeded within 30s", although the record has no request for that key for 28 of those seconds.
In a run of `examples/etcd-lock.toml`, 86% of all acquires timed out, and the key that was blamed had 10 tries.

A key's limit runs from its first failure, whether or not the key is tried again. A retry goes only to a lane that is not suspect, and the oldest keys are retried first. And with 32 keys waiting in each driver,
some key fails all its tries by chance when most requests fail.

No fix has been tried. A driver should report a key's failed tries, and how its other requests fared meanwhile. The nemesis should blame the key only if chance can't explain that, and otherwise make the run invalid.
A dead shard must still be caught under a `ready.heal` of a few seconds, and when it is the driver's only one.

The test is `as_root_known_bug_d_171_a_store_that_is_slow_for_every_key_is_not_blamed_for_one`.
