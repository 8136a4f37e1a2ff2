# M-802 A correct store was `invalid` if one final read failed in a long batch

Status: fixed.

- **Found by** the audit's scenario `night-fleet`.
- **Cause.** A failed read went to the back of its batch of 20,000 keys. If the batch took longer than `store.ready.heal`, the key was served late, by the tester's doing. The drain and the final reads of key groups had the same order.
- **Fix.** Retries have a queue of their own, which takes turns with the rest (`driver/src/backlog.rs`).
- **Not chosen.** Retries first, since those of a shard that stays down would keep the other keys from ever being read.
- **Tests.** The cheat `obligations/control-long-final-reads`, and that file's.
