# Y-202 The Java library called a reset of an asynchronous channel unreadable

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A correct store was `invalid` under `connection-reset`.
- **Cause.** The JDK reports that as a plain `IOException("Connection reset")`, and the library listed only "Connection reset by peer".
- **Fix.** That text is listed, with those of an unreachable network and an aborted connection.
- **Tests.** `anAsynchronousChannelsResetIsUnknown`.
- **Cost and limits.** None.
