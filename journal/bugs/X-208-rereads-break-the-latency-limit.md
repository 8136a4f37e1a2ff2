# X-208 The tester's own rereads made a store miss its latency limit

Status: fixed.

- **Found by** an independent tester. A store that could serve twice the plan's rate got a `latency` failure, since the reads after each heal filled its queue.
- **Cause.** Those reads go ahead of the rate, while probes count.
- **Fix.** In a plan that limits the latency and has a rate, each takes the turn of an ordinary read, and is no probe.
- **Tests.** `rereads_keep_to_the_rate_while_latency_is_measured`.
- **Cost and limits.** In such a plan the rereads take longer, so a node that is stale for only a moment after its restart is asked less often. Leaving out the probes during a burst would have kept their pace, but the tester can't tell when the store's queue has emptied.
