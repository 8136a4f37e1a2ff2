# W-26 A store that never synced its first start passed by default

Status: fixed.

A review of the limits found it. Except under `strict`, the disks were saved when the store was first ready, so no power loss could undo a file of the first start.

The default saves them only with `syncs = false`, since that store does not claim to survive such a loss. The test is `as_root_a_sync_that_the_first_start_lacks_is_tested_by_default` in `e2e/tests/runs/disks.rs`. Its control has the earlier default, and passes.

Each of these examples then had one power loss of all nodes at the start of its faults, and passed: etcd (3 seeds), PostgreSQL, ZooKeeper, Redis, two of NATS, Garage, MongoDB, Kafka and Cassandra (1 seed each).
RabbitMQ 3.10.8 did not recover, and did not before this change either: it has [a known bug](../../examples/findings.md#rabbitmq-loses-a-new-queue) at an early crash.
`rabbitmq-hunt.toml` and `zookeeper-snapshot-overwritten.toml` set `save_first_start`, as their published results had it.

Cost: a store that passed may fail at an early power loss. A plan whose first power loss comes after 30 s still does not test the first start, since write-back has saved it.
