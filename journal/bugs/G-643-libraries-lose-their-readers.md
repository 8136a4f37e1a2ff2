# G-643 The libraries lost the clients through which a cut-off node served stale reads

Status: fixed.

An independent test of the clients found it. A follower that is cut off lets no new client in, refuses reads for 250 ms, and then answers from its cache. Through the Python library it passed in 8 runs of 8, and the built-in adapter caught it in 8 of 8.

One pool served a node's reads and writes, so writes that hung used up the readers. A client was also closed after `Failed`, and two refusals emptied the pool. For the rest of the cut no read reached the node. The Go library did the same.

Both libraries now reserve a node's two latest readers for reads, and keep a reader after a refusal. `Failed` may also come from a dead connection, or from a read whose reply is still on its way, so:

- A reader is closed if its `Failed` took half of the timeout, or came from an I/O error.
- Refused readers take turns with new clients. The first new client whose read succeeds closes them, and so do 60 s of refusals.

Options that were not taken:

| Option | Why not |
| --- | --- |
| A pool for reads alone | The finder's trial caught 1 run of 4. It also doubles the connections |
| Keeping every client after `Failed` | A dead one would refuse for ever, and a write may leave a transaction open |
| Closing a refused reader once a new client has connected | A cut-off node may accept the connection and answer nothing on it |
| Closing it once a new client is `ready` | A node may serve reads before it is ready, and dead readers would be charged to its recovery |

With the fix the finder's script got a violation in 12 runs of 12, on 18 to 139 keys. On the same 2 cores the old library passed 4 runs of 4, and 1 of 4 when two runs shared them.
Through Go the fix caught 8 runs of 8, against 1 of 8. A Go client that calls the refusals `Unknown` still loses its readers to them, as a built-in adapter would: it caught 3 of 4, against 0 of 4.

Tests: `libraries/python/test_pool.py` and `libraries/go/idle_test.go`.

Cost: up to 2 more connections to each node from each driver, and up to 2 more lost reads after a restart. A client's `read` must now leave its connection fit for another request when it raises `Failed`.

The sessions of group models are unchanged. One that is not of `lock`, `log`, `watch` or `weak-reads` still gets a new client after `Failed`, and no run has tried whether that hides stale reads.
