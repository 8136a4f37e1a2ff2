# G-20 The libraries kept a client whose transaction had failed

Status: fixed.

An independent test of the clients found it. The manual said that a client is closed after any error, so a client left its rollback to that. A session's client was kept after `Failed`,
its next transaction committed the failed one's writes, and a healthy PostgreSQL got a violation.

Both libraries now close it, except in `lock`, `log`, `watch` and `weak-reads`, whose sessions must outlive a refusal ([D-550](D-550-session-ended-in-an-outage.md)). The manual names those.

Tests: `test_a_client_whose_transaction_failed_gets_no_other`, and `TestOnlyASessionWithStateKeepsItsClientAfterAFailure`.

Cost: a new connection after each aborted transaction. We did not measure it.
