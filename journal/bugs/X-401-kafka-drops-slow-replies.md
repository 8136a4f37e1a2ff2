# X-401, X-402 The Kafka adapter gave up after a third of the timeout

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Ten corrupt replies that came at half of the timeout were never read, and the run passed (X-401). A correct broker that needed 0.4 s of a 1 s timeout got a `store-failure` (X-402).
- **Cause.** Every exchange had a limit of its own, so that three attempts at a send would fit in the timeout. At that limit the connection was closed. A produce request gave the broker the same limit.
- **Fix.** An exchange has no limit, and the broker is told the whole timeout. A write is still repeated after a third of it, but earlier attempts stay open and the first success counts. The other adapters were searched for such a limit. The NATS library's JetStream context had a default timeout, which applied to a leader's reads and to the creation of streams and consumers, and that is now off.
- **Tests.** `only_its_caller_ends_the_wait_for_a_response` and `a_slow_attempt_is_still_heard_and_only_a_lone_one_fails_for_certain`, in `kafka/router.rs`. The change to NATS has no test of its own.
- **Cost and limits.** A poll or a transaction that a silent broker holds now takes the whole timeout and is `unknown`, where it was `failed` sooner. A slow `InitProducerId` may be fenced by its own repetition, which fails that transaction. NATS's `prepare` keeps its limit of 1 to 3 s a request, and a survey of leaders its 500 ms. Both are repeated, and neither carries an operation.
