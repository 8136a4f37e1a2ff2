# G-145 `nats-kv` took an empty reply for a status

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A proxy tore one read's reply in 20 to 0 bytes, and the run passed.
- **Cause.** The client library gives the same error for that as for a reply that is only a status, such as 429.
- **Fix.** The adapter makes the request itself, and looks at the status.
- **Test.** `nats` in `adapters/tests/broken_frames.rs` had asserted the wrong outcome for an empty reply with no status. That case is reversed, and failed before the fix. A new one has a real 429.
- **Cost.** None.
