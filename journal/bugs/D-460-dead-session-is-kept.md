# D-460 A program's dead client was kept after `failed`, and a healthy store was blamed

Status: fixed.

A tester of the adapters found it. An adapter for the `transaction` model called any error before the commit `failed`, as it may. After one kill of one etcd node, 1,580 calls failed on connections that the kill had closed,
and the verdict was `store-failure`. PostgreSQL with psycopg2 showed the same.

The libraries keep a session's client after `failed`, since it may hold a consumer. The driver kept the session too, on top of its pool, so it took the node's next request.
[D-73's renewal](D-73-wedged-client-blames-store.md) begins only when nothing succeeds at any node.

The driver now ends a program's session at a failure that comes 1 s or more after its last success. So a client that a fault left dead costs about one failure, as it does with `unknown`. A session that has consumed is exempt,
since the workload drops it when it fails to consume. The rule is in the driver, and so covers any language. Counting failures in a row was rejected: aborted transactions come in runs, and each dead client would cost that many failures.

The test is `a_session_that_fails_a_second_after_its_last_success_is_ended_unless_it_holds_a_consumer`.

Cost: an abort makes a client reconnect if it has had no success for a second. A `weak-reads` session of a program ended then too, which caused [D-550](D-550-session-ended-in-an-outage.md).
