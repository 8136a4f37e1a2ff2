# B-1 A drain gave up if each attempt had an unknown dequeue

Status: fixed.

- **Found by** a run of `nats-power-loss.toml`, which was `invalid` once in 9. An independent test of the core found it again as G-131, with 2% of requests timing out, and that run passes.
- **Cause.** A queue started again unless a canary had followed its last unknown dequeue, and 10 attempts were the limit. That held even if no message was missing.
- **Fix.** After 3 attempts the drain closes its consumers and ends. Each attempt has had its canaries redelivered, and two clean sweeps. If a message is then missing, the search lasts as long as any canary may take, and is `invalid` if dequeues stay unknown.
- **Test.** `a_drain_ends_although_every_attempt_has_an_unknown_dequeue`, which failed before the fix with the same reason. The NATS run was not reproduced.
- **Cost.** In such a queue, a message is awaited for the plan's limit, and not until a later canary has come back.
