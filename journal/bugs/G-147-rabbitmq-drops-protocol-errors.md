# G-147 The RabbitMQ adapter ignored frames that parse and break the protocol

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A proxy moved a delivery's body to another channel, or added a second, corrupt delivery. Each run passed.
- **Cause.** Only the client library's parse errors were reported.
- **Fix.** So are a frame on a channel that was never opened, and a delivery that nobody asked for.
- **Test.** Two more cases of `rabbitmq` in `adapters/tests/broken_frames.rs`, which failed before the fix.
- **Cost.** None.
