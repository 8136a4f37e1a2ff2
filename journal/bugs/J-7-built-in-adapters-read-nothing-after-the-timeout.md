# J-7 A built-in adapter read nothing after its timeout

Status: fixed.

- **Found by** a review of the known limits.
- **How it showed.** A store answered one read 0.5 s after its timeout, with a stale value. Through an adapter program that was a violation, and through `refstore` a pass.
- **Cause.** The driver dropped the call, and so closed its connection.
- **Fix.** The call goes on for up to 3 s, and its reply is recorded as a program's late reply is (`driver/src/overtime.rs`).
- **Keeping A-2 fixed.** Each such call holds a connection. So a node has one for each 8 workers of a driver, and at least one. It has none while the load is paused, when the probes need the connections.
- **Left out.** A log's send is repeated until it is dropped, a group's member holds its partitions, and a late dequeue of an at-least-once queue could hide a message after the drain has waited for it. Those calls, a log's `open` and `commit`, and any beyond the limit still close at the timeout, so no client sees their replies.
- **Tests.** `as_root_a_built_in_adapter_reads_a_stale_value_after_the_timeout`, whose store passed before the fix, and `a_built_in_adapter_keeps_few_connections_past_their_timeout_and_none_past_the_load`.
- **Cost.** An eighth more connections at a slow node. One more allocation for each call, and a copy of its payloads, which we did not time. The load can end up to 3 s later, and an open operation delays the check of its key by as much.

[G-196](G-196-unanswered-calls-hide-late-replies.md) has since given more places to a node that still serves.
