# Y-704 On a starved host, a built-in adapter missed a stale reply that came after its timeout

Status: fixed for probes and stalls. The bounds of [G-196](G-196-unanswered-calls-hide-late-replies.md) remain.

- **Found by** `as_root_a_built_in_adapter_reads_a_stale_value_after_the_timeout`, which once saw a pass with over 90% of the CPU time taken. That run's files were not kept.
- **How it showed.** We ran its plan twice at once on a fifth of one core, with a store that logged what became of its planted reply. Five runs reached their load, and the store planted the reply in each. Four were violations. In the fifth the connection had been closed, and the run was `invalid` only for other reasons.
- **Cause.** The load is paused once the store has used half of `ready.heal` by the wall clock, which on such a host happens to a store that serves. That run was paused for 9 s, the planted read was a probe, and a probe was closed at its timeout.
- **Wrong guesses.** That the reply was never planted, and that the 3 s of reading on had run out. The reply came 1.5 s after its request.
- **Fix.** While a machine is starved, a probe is read on too. It takes one of the spare places, whose calls are closed as soon as the node refuses a connection (`driver/src/engine/overdue_calls.rs`).
- **The same mistake elsewhere.** One stall times out every call in flight, and a node that had just answered nothing had places for an eighth of them. It now has the spare ones on a starved host, where the 3 s also stretch to 5 s.
- **Tests.** `a_probe_is_read_on_after_its_timeout_only_on_a_starved_host` and `a_starved_host_reads_on_after_more_timeouts_and_for_longer`.
- **Cost.** On a starved host, up to twice as many connections to a node that hangs, and a load that ends up to 2 s later.
- **The bound remains.** A call that is in flight as the load is paused is still closed, and so is a probe on a calm host. No client gets such a reply.
