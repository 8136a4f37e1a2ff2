# G-146 The Kafka adapter ignored bytes on an idle connection, and a success with no offset

Status: fixed.

- **Found by** an independent test of the clients.
- **Cause.** Any readable idle connection was taken to be closed, and an offset of −1 was an ordinary `unknown`. Runs with either passed.
- **Fix.** Both are reported as lost replies.
- **Test.** `bytes_on_an_idle_connection_are_reported`, which was written with the fix. Only the finder's script, with a real broker, covers the offset.
- **Cost.** None. Bytes on a connection that is never used again are still not read.

The finder's script could not set its case up after the fix, so the case of a success at offset -1 is untested.
