# B-510 The NATS adapters are never ready on one server, or on seven

Status: open.

An independent test of the clients found it. The NATS adapters never find seven healthy servers ready ("maximum replicas is 5"), so the brief's 15 nodes can't be tested. On one server `nats-stream` is never ready, and `nats-log` was invalid. No rule or document names a limit.

What it takes: plain use.

Where the cause is: A/nats/mod.rs:113, A/nats/replicas.rs:24, A/nats/log/replica.rs:85. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/clients/known_bug_b_510_nats_node_counts.py) is expected to fail.
