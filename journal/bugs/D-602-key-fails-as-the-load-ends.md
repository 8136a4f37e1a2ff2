# D-602 A run could pass although a key's writes failed from just before the load ended

Status: fixed.

A tester of [D-414's fix](D-414-key-first-fails-after-the-last-window.md) found it. If some key is always waiting, the load may end after three waits for service. A key that first failed during the third, or in the last 250 ms of any load, was never waited for.

More waits would not help. While the load offers new keys, a correct store that fails some requests always has one that has only just begun to fail, and the nemesis can't tell it from a dead one.

So once the load has stopped, and before the final reads, each driver retries the keys and parts that are still waiting for a write, for up to `store.ready.heal` (`driver/src/last_retries.rs`). If one takes none, the run is invalid.
The store is not blamed, since nobody checks the client and its network meanwhile. The final reads are made even so, and may show a violation. Nothing is retried if the store has already missed a recovery.

The first version of the fix made the run of a correct store invalid if a driver was cut off from it, as `as_root_a_new_controller_waits_for_the_drain_that_the_last_one_asked_for` showed. A driver's keys now count only if some node accepts its connections, before and after the retries.

The tests are `as_root_keys_that_begin_to_fail_as_the_load_ends_rule_out_a_pass`, `a_key_that_fails_as_the_load_ends_is_retried_until_it_is_served_or_has_had_its_limit` and `no_loss_of_roles_hides_a_key_that_took_no_write_after_the_load`.
The control is `as_root_a_store_may_always_have_some_key_waiting`.

Cost: none if no key is waiting, and otherwise up to one `store.ready.heal`. The record may have writes of registers, lists and queues after the load's end. A driver that was lost took its list of keys with it ([D-701](D-701-lost-driver-takes-its-failing-keys.md)).
