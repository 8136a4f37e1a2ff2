# J-48 `zookeeper-repair.toml` gave a violation where a pass was expected

Status: disproved.

- **Found by** two runs of `scripts/stores`.
- **Whose bug it is.** ZooKeeper's. Seeds 1 and 3 of 4 were violations. In both, a server found its newest snapshot damaged, loaded the empty `snapshot.0`, and served. [The finding](../../examples/findings.md#zookeeper-falls-back-to-an-empty-snapshot) has the log.
- **Why it is not the tester's.** In seed 1, which we traced, only n3 had been damaged when it did so. Its `repair` had run after an earlier exit, and it had then caught up. The server logged the bad checksum, and started regardless.
- **Seed 4** was a store failure. A bit of `acceptedEpoch`, which has no checksum, was flipped, and the server refused its leader for good.
- **Change.** `scripts/stores` expects a lost write, on at least one seed in five.
