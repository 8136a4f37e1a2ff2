# R-105 One known miss waived the shards' writes in every window

Status: fixed.

- **Found by** a review. With a known `no-recovery` and `--allow-known`, a shard that took no write after a later fault went unreported.
- **Cause.** One flag for the whole run said that the nemesis might not have waited for the shards.
- **Fix.** Only the window that has the finding is waived.
- **Tests.** The golden case "A later window has no write to some shard" in `known_misses.txt`.
