# B-510 The NATS adapters were never ready on one server, or on seven

Status: fixed.

- **Found by** an independent test of the clients.
- **Cause.** A single server names no cluster, which was taken for a missing leader. And NATS allows at most 5 replicas.
- **Fix.** One server needs no cluster. A plan with over 5 nodes that serve is refused before it runs.
- **Rejected.** Five replicas on seven servers. A fault on a minority of the nodes could then take a stream's majority, and the store would be blamed.
- **Tests.** `only_a_single_server_may_name_no_cluster`, and a case in `plan/tests/errors.rs`. The finder's run of one server failed before the fix, and passes.
- **Cost.** None.
