# G-142 The ZooKeeper adapter ignored garbage that followed a reply

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A proxy followed one reply in 20 with a malformed frame or a second reply, or damaged its error code. Each run passed.
- **Cause.** The client library only logs an error for which no request is waiting. Any unknown code was an ordinary error.
- **Fix.** That log line is reported as a lost reply, as those of NATS and AMQP are. A code outside −200 to −1 is unreadable.
- **Test.** More cases of `zookeeper` in `adapters/tests/broken_frames.rs`, which failed before the fix. The finder's three runs are `invalid`.
- **Cost.** None.
