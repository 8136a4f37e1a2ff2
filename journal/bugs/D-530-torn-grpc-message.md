# D-530 A torn or missing gRPC message from etcd was an ordinary unknown outcome

Status: fixed.

A tester of the clients found it, with a proxy that damaged 1 reply in 60. A call that ended with the status OK after part of a message, or after none, was recorded as unknown, and the run passed.
[D-410](D-410-etcd-framing-error.md)'s fix did not know the gRPC library's two errors for that.

Such a reply is now unreadable, which rules out a pass. The library gives the same error for a partial message whatever the status, so our client first fails any body that ends with another status or with none (`etcd/src/reply_body.rs`).
A member that gives up within a reply, a reset and a proxy's error page therefore stay unknown.

The test is `etcd_that_ends_a_call_with_part_of_a_message_or_none` in `adapters/tests/broken_frames.rs`. One case of the test `etcd` there had expected a torn message to be unknown, and now expects it to be unreadable.
