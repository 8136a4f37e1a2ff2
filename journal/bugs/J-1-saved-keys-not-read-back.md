# J-1 A release that dropped its old data could pass `start_from`

Status: fixed.

It was known from the design (also W-1), and an independent test of the operators' tools reproduced it and found three more. The nemesis read up to 128 old keys in a check of its own, outside the record:

| Bug | What that check did |
| --- | --- |
| J-1 | It left out each key that had a write with an unknown outcome. With 3 keys and a pause it read none |
| B-402 | It repeated itself for 3 s, so a store passed that called every old key absent for 2 s after each start |
| B-416 | It took an unreadable reply for a refusal, and asked the next node |
| B-405 | It never asked a node again after a refusal, and blamed a correct store that refused 2% of its requests |

The check is gone. `keys.json` lists every key with its allowed values, and the drivers read those keys by recorded operations: 16 at each node that starts or answers again, one operation in 32 of the load,
and all of them in the final reads. A list that can show no loss is refused. An old run's folder keeps its check, in which a wrong value no longer settles.

The checker and the verifier take every key to begin empty. Giving keys initial values would have changed both, the record and every export. Instead the driver, which already turns payloads into values,
records an allowed answer as no value and any other as damaged text. [G-367](G-367-old-key-changes-unseen.md) has what that left.

The list can outgrow etcd's limit on a value, so it is no longer in the plan. The agent copies it from the shipped disks to each driver and controller.

The tests are `a_run_starts_from_saved_disks_and_finds_a_release_that_drops_their_data`, `driver/tests/driver/old_keys.rs`, and those in `controller/src/saved_keys.rs` and `plan/src/saved_disks.rs`.

Cost: the final reads take longer by the number of old keys, and 3% of the load goes to them.
