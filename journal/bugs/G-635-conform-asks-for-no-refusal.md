# G-635 `conform` asked a group model's client for no refusal and no expiry

Status: fixed.

An independent test of the clients found it. A `cas` that ignored its condition, an acquire that ignored the holder, and a `ttl` in the wrong unit each kept every rule, and a run then blamed a healthy store.

The models' examples had only calls that should succeed. Those of `transaction` and `weak-reads` now end with a swap that is due to be refused, and that of `lock` asks for the lock while it is held.
A plan with `writes = "both"` is played with each kind of write. A `ttl` value is read again after its last moment, if that comes within 2 minutes.

Tests: `a_cas_of_a_group_model_that_ignores_its_condition`, `an_acquire_that_ignores_the_holder` and `a_time_to_live_in_the_wrong_unit`.

Cost: `conform` takes `ttl` and `max_lateness` longer for that model.
