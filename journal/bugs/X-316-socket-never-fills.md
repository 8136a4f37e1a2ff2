# X-316 A simulated socket never filled in a partition

Status: fixed.

- **Found by** an independent tester, and by a review as X-957.
- **How it showed.** A quiet connection took 2 MiB while its peer was cut off, and a real one 97,056 bytes. A store that aborts at a short write passed.
- **Cause.** Both buffers had their largest size from the start.
- **Fix.** They begin at 85 KiB and 128 KiB, and grow only while data flows (`net/windows.rs`). So a paused peer fills a socket too. A UDP socket has Linux's 208 KiB. [The journal](../simulator-against-linux.md#tcp) has the options.
- **Cost.** The tests' echo client wrote a megabyte before it read, which deadlocks with buffers of this size. It now reads while it writes.
- **Test.** `a_quiet_connection_soon_fills_when_its_peer_is_cut_off_or_paused`.
